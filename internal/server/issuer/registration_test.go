package issuer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
)

func TestRenewalRegistersItsWorkloadOnce(t *testing.T) {
	f := newFixture(t)
	for range 2 {
		_, err := f.caller.Renew(t.Context(), f.issueCredential(pki.RoleWorkload, "web"), f.generateSigner())
		require.NoError(t, err)
	}
	require.Len(t, f.service.queuedRegistrations, 1)
	require.Equal(t, "spiffe://org1.example/web", <-f.service.queuedRegistrations)
}
