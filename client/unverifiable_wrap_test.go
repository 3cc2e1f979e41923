package client_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
)

// Another company's wrap that differs from the computed one may be a random wrap of an earlier release.
func TestLogCallsOnlyWrapThatDoesNotOpenInvalid(t *testing.T) {
	for victimIndex, isInvalid := range []bool{true, false} {
		c := startCluster(t)
		output, err := os.Create(filepath.Join(t.TempDir(), "log"))
		require.NoError(t, err)
		t.Cleanup(func() { _ = output.Close() })
		owner := c.openSessionWithOptions(0, convertKey(c.Companies[0].Operator), client.Options{Logger: slog.New(slog.NewTextHandler(output, nil))})
		c.requireWritten(owner.Grant(c.ctx, "org1/default", client.Grant{Grantee: "spiffe://org2.example/", Permission: client.PermissionReadPut}))
		c.installPartlyValidKey(owner, c.Companies[1].Issue(pki.RoleWorkload, "author", time.Now()), victimIndex)
		c.requirePut(owner, "value")

		content, err := os.ReadFile(output.Name())
		require.NoError(t, err)
		require.Contains(t, string(content), "replacing a data key")
		if isInvalid {
			require.NotContains(t, string(content), "earlier release")
		} else {
			require.Contains(t, string(content), "normal if an earlier release wrote it")
			require.NotContains(t, string(content), envelope.ErrInvalidWrap.Error())
		}
	}
}
