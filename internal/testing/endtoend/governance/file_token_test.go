package governance_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// A new root revokes every certificate under the previous one, and so the agent's first credential.
func TestNewRootEndsFileTokens(t *testing.T) {
	const member, secretPath = 2, "org3/data/default/agent"
	c, tokenPath := startCluster(t, endtoend.Options{}), filepath.Join(t.TempDir(), "token")
	previous := agenttest.StartAgent(t, agent.Config{ClientConfigPath: c.Companies[member].ClientConfigPath, TokenPath: tokenPath, Timeout: endtoend.OperationTimeout})
	previous.Require(t, http.StatusOK, http.MethodPut, secretPath, `{"data":{"a":"b"}}`)

	c.replaceRoot(member)
	endtoend.WaitUntil(t, func() error {
		response, err := previous.WithToken(agenttest.ReadFile(t, tokenPath)).Send(t.Context(), http.MethodGet, secretPath, "")
		if err == nil && response.Status != http.StatusOK {
			err = fmt.Errorf("status=%d body=%s, expected a read under the new root", response.Status, response.Body)
		}
		return err
	})
	previous.Require(t, http.StatusForbidden, http.MethodGet, secretPath, "")
}
