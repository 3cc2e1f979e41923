package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

// Only a scan of all revoked certificates could show that the latest revocation was an ID's.
func TestRevocationOfIDScansFewRevokedCertificates(t *testing.T) {
	for _, certificateCount := range []int{maxScannedRevocationCount, maxScannedRevocationCount + 1} {
		f := newFixture(t)
		for index := range certificateCount {
			f.applyOperations(buildRevokeFingerprint(wire.Digest{1, byte(index), byte(index >> 8)}))
		}
		previous, err := f.machine.ListMemberAuthorities(nil)
		require.NoError(t, err)
		f.advanceTime(time.Minute)
		f.applyOperations(wrapRevoke(&wire.Revoke{Target: &wire.Revoke_Id{Id: "spiffe://org1.example/app"}}))
		next, err := f.machine.ListMemberAuthorities(previous)
		require.NoError(t, err)
		require.Equal(t, certificateCount > maxScannedRevocationCount, next[0].NotBeforeS > previous[0].NotBeforeS)
	}
}
