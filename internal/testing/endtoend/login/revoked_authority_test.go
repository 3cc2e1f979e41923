package login

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func TestWatchOfLoginContinuesAfterItsAuthorityIsRevoked(t *testing.T) {
	provider := jwtlogintest.NewProvider(t)
	cluster := startCluster(t, endtoend.Options{JWTLogins: []config.JWTLogin{provider.BuildRule("ci/{sub}")}})
	configPath, jwtPath := writeLoginConfig(t, cluster, "")
	writeFile(t, jwtPath, provider.SignToken(nil))
	session, err := client.Open(configPath)
	require.NoError(t, err)
	defer session.Close()
	watcher, err := session.Watch(endtoend.NewContext(t), secretKey, client.WatchOptions{})
	require.NoError(t, err)

	directory, oldAuthorityPath := cluster.Companies[0].Directory, filepath.Join(t.TempDir(), "old-authority.pem")
	oldAuthority, err := os.ReadFile(filepath.Join(directory, provisioning.IssuerAuthorityFile))
	require.NoError(t, err)
	writeFile(t, oldAuthorityPath, string(oldAuthority))
	cluster.RequireCommand(0, "company", "reissue", "--dir", directory, "--root", filepath.Join(directory, provisioning.RootFile))
	cluster.KillIssuers(0)
	cluster.StartIssuers(0)
	cluster.RequireCommand(0, "company", "revoke-certificate", oldAuthorityPath)
	cluster.RequireCommand(0, "kv", "put", secretKey, "changed")

	changes, err := watcher.Next(endtoend.NewContext(t))
	require.NoError(t, err)
	require.Len(t, changes, 1)
	endtoend.RequireValue(t, session, secretKey, []byte("changed"))
}
