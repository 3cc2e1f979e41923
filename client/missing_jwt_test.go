package client_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/knownbugtest"
)

// `heptad sync` and `heptad kv watch` exit at ErrInvalid.
func TestBrieflyMissingJWTFileIsNoFinalError(t *testing.T) {
	c, provider, path := startCluster(t), jwtlogintest.NewProvider(t), filepath.Join(t.TempDir(), "jwt")
	c.jwtLogins = []config.JWTLogin{provider.BuildRule("ci")}
	jwt := []byte(provider.SignToken(nil))
	require.NoError(t, os.WriteFile(path, jwt, config.PrivateFileMode))
	readAndRestoreFile := func() (string, error) {
		content, err := client.NewJWTFileReader(path)()
		if writeErr := os.WriteFile(path, jwt, config.PrivateFileMode); writeErr != nil {
			t.Error(writeErr)
		}
		return content, err
	}
	session, err := c.newHost().LogIn(c.ctx, client.LoginConfig{Company: "org1", IssuerAddress: c.getIssuerAddress(0), GetJWT: readAndRestoreFile})
	require.NoError(t, err)

	require.NoError(t, os.Remove(path))
	client.MarkCertificateExpired(session)
	_, errWithoutFile := session.ReadRevocationSequence(c.ctx)
	_, err = session.ReadRevocationSequence(c.ctx)
	require.NoError(t, err)
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.NotErrorIs(t, errWithoutFile, client.ErrInvalid) })
}
