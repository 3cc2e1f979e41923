package issuer

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// BenchmarkUnwrapCall measures the caller and the issuer together, without the cluster and the decryption.
func BenchmarkUnwrapCall(b *testing.B) {
	f := newFixture(b)
	f.stopService()
	f.readCluster = func(context.Context, *wire.Query) (*wire.QueryResult, error) {
		return &wire.QueryResult{Code: wire.Code_CODE_OK}, nil
	}
	f.startService(maxConnectionCount)
	workload := f.issueCredential(pki.RoleWorkload, "web")
	b.ReportAllocs()
	for b.Loop() {
		_, err := f.caller.UnwrapStoredKeys(b.Context(), workload, "org1/default")
		require.NoError(b, err)
	}
}

// BenchmarkLogin measures the caller and the issuer together, without the cluster.
func BenchmarkLogin(b *testing.B) {
	f, provider := newFixture(b), jwtlogintest.NewProvider(b)
	f.settings.JWTLogins = []config.JWTLogin{provider.BuildRule("{sub}")}
	f.crashAndRestart()
	token := provider.SignToken(map[string]any{"sub": "job"})
	for _, name := range []string{"running host", "new host"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if name == "new host" {
					f.caller.Close()
					f.caller = f.newCaller(f.company.Name, f.service.clusterID)
				}
				certified, err := f.caller.LogIn(b.Context(), token, "", f.generateSigner())
				require.NoError(b, err)
				_, err = f.caller.UnwrapStoredKeys(b.Context(), certified.Credential, "org1/default")
				require.NoError(b, err)
			}
		})
	}
}
