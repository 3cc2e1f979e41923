package jwtlogin

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
)

func TestProvidersWithOneIssuerTextShareNoTemplate(t *testing.T) {
	buildRule := func() config.JWTLogin {
		path := filepath.Join(t.TempDir(), "jwks.json")
		require.NoError(t, os.WriteFile(path, jwtlogintest.NewProvider(t).EncodeKeySet(), 0o600))
		return config.JWTLogin{Issuer: "https://kubernetes.default.svc.cluster.local", Audience: "heptad", AllowsAnySubject: true, JWKSFile: path, Workload: "k8s/{sub}"}
	}
	production, staging := buildRule(), buildRule()
	_, err := NewVerifier([]config.JWTLogin{production, staging}, discardLogger)
	require.ErrorContains(t, err, "give each rule its own prefix")

	staging.JWKSFile = production.JWKSFile
	newTestVerifier(t, production, staging)
}
