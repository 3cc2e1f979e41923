package login

import (
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func TestRevokedAuthorityEndsFileTokenOfLogin(t *testing.T) {
	const lookupPath = "auth/token/lookup-self"
	provider := jwtlogintest.NewProvider(t)
	cluster := startCluster(t, endtoend.Options{JWTLogins: []config.JWTLogin{provider.BuildRule("ci/{sub}")}})
	configPath, jwtPath := writeLoginConfig(t, cluster, "")
	writeFile(t, jwtPath, provider.SignToken(nil))
	directory, tokenPath, oldAuthorityPath := cluster.Companies[0].Directory, filepath.Join(t.TempDir(), "token"), filepath.Join(t.TempDir(), "old-authority.pem")
	previous := agenttest.StartAgent(t, agent.Config{ClientConfigPath: configPath, TokenPath: tokenPath, Timeout: endtoend.OperationTimeout})

	writeFile(t, oldAuthorityPath, agenttest.ReadFile(t, filepath.Join(directory, provisioning.IssuerAuthorityFile)))
	cluster.RequireCommand(0, "company", "reissue", "--dir", directory, "--root", filepath.Join(directory, provisioning.RootFile))
	cluster.KillIssuers(0)
	cluster.StartIssuers(0)
	cluster.RequireCommand(0, "company", "revoke-certificate", oldAuthorityPath)
	endtoend.WaitUntil(t, func() error {
		current := previous.WithToken(agenttest.ReadFile(t, tokenPath))
		response, err := current.Send(t.Context(), http.MethodGet, lookupPath, "")
		switch {
		case err != nil:
			return err
		case current.Token == previous.Token:
			return errors.New("the token file is unchanged")
		case response.Status != http.StatusOK:
			return fmt.Errorf("status=%d body=%s, expected the new token to work", response.Status, response.Body)
		}
		return nil
	})
	previous.Require(t, http.StatusForbidden, http.MethodGet, lookupPath, "")
}
