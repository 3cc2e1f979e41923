package login

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func TestR10LoginWithOldTrustFileFollowsMemberListAndSeesRevocation(t *testing.T) {
	provider := jwtlogintest.NewProvider(t)
	cluster := startCluster(t, endtoend.Options{JWTLogins: []config.JWTLogin{provider.BuildRule("ci/{sub}")}})
	company := cluster.Companies[0]
	oldTrust, err := client.LoadTrust(company.TrustPath)
	require.NoError(t, err)
	for member := range 5 {
		cluster.RequireCommand(member, "member", "remove", "org7")
	}
	logIn := func(ctx context.Context) (memberListVersion uint64, err error) {
		host, err := client.New(oldTrust, client.Options{})
		require.NoError(t, err)
		defer host.Close()
		_, err = host.LogIn(ctx, client.LoginConfig{IssuerAddress: company.IssuerAddress, GetJWT: func() (string, error) { return provider.SignToken(nil), nil }})
		return host.GetTrust().GetMemberListVersion(), err
	}
	cluster.RequireCommand(0, "kv", "put", secretKey, "changed")
	version, err := logIn(endtoend.NewContext(t))
	require.NoError(t, err)
	require.EqualValues(t, 1, version)

	// The issuer keeps running under the previous CA.
	oldAuthority, err := os.ReadFile(filepath.Join(company.Directory, provisioning.IssuerAuthorityFile))
	require.NoError(t, err)
	oldAuthorityPath := filepath.Join(t.TempDir(), "old-authority.pem")
	writeFile(t, oldAuthorityPath, string(oldAuthority))
	cluster.RequireCommand(0, "company", "reissue", "--dir", company.Directory, "--root", filepath.Join(company.Directory, provisioning.RootFile))
	cluster.RequireCommand(0, "company", "revoke-certificate", oldAuthorityPath)
	for timeout := 250 * time.Millisecond; ; timeout *= 2 {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		_, err = logIn(ctx)
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
		if strings.Contains(err.Error(), "its CA is revoked") {
			break
		}
		require.Less(t, timeout, endtoend.OperationTimeout, err)
	}
}
