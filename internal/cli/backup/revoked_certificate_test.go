package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A fingerprint names a leaf, a series of renewals, a CA or an enrollment key alike.
func TestRestoreKeepsRevokedFingerprints(t *testing.T) {
	c := newTestCluster(t)
	inSource, afterSource := wire.Digest{1}, wire.Digest{2}
	signRevocation := func(fingerprint wire.Digest) []*operation.Request {
		revoke := &wire.Revoke{Target: &wire.Revoke_Fingerprint{Fingerprint: fingerprint[:]}}
		return []*operation.Request{c.signOperation(0, &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: revoke}})}
	}
	c.planEarlierSource(signRevocation(inSource), signRevocation(afterSource)).approveByMembers(quorumMembers...).inspectRestoredState(func(machine *state.Machine) {
		require.Subset(t, c.listRevocations(machine), []string{"org1:" + inSource.String(), "org1:" + afterSource.String()})
	})
}
