package client_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
)

// `heptad sync` and `heptad kv watch` exit at a rejection.
func TestBrieflyMissingJWTFileIsNoFinalError(t *testing.T) {
	c, provider, path := startCluster(t), jwtlogintest.NewProvider(t), filepath.Join(t.TempDir(), "jwt")
	c.jwtLogins = []config.JWTLogin{provider.BuildRule("ci")}
	host, jwt := c.newHost(), []byte(provider.SignToken(nil))
	loginConfig := client.LoginConfig{Company: "org1", IssuerAddress: c.getIssuerAddress(0), GetJWT: client.NewJWTFileReader(path)}
	for name, invalidateFile := range map[string]func() error{
		"missing": func() error { return os.Remove(path) },
		"empty":   func() error { return os.Truncate(path, 0) },
	} {
		require.NoError(t, os.WriteFile(path, jwt, config.PrivateFileMode))
		session, err := host.LogIn(c.ctx, loginConfig)
		require.NoError(t, err, name)

		require.NoError(t, invalidateFile())
		client.MarkCertificateExpired(session)
		_, err = session.ReadRevocationSequence(c.ctx)
		require.NotErrorIs(t, err, client.ErrRejected, name)
		require.ErrorContains(t, err, "the JWT", name)
		_, err = host.LogIn(c.ctx, loginConfig)
		require.ErrorIs(t, err, client.ErrRejected, "first login, %s", name)

		require.NoError(t, os.WriteFile(path, jwt, config.PrivateFileMode))
		_, err = session.ReadRevocationSequence(c.ctx)
		require.NoError(t, err, name)
	}
}
