package membership_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestLargestEpochClaimFitsInterimSignature(t *testing.T) {
	cluster := pkitest.NewCluster(pkitest.Options{})
	claim := &wire.EpochClaim{ClusterId: cluster.Genesis.ClusterID[:]}
	for range wire.MaxMemberCount {
		state := &wire.KeyState{Generation: math.MaxUint32, AwaitedSinceEpoch: math.MaxUint32, KeyPrefixes: []uint32{1, 2}}
		claim.Members = append(claim.Members, state)
	}
	key := cluster.Companies[0].IssueInterimKey(wire.Digest{1}, claim, cluster.Time)
	require.Len(t, key.Identity.EpochClaim.Members, wire.MaxMemberCount)
	_, _, err := membership.SplitInterimSignature(membership.InterimSigner(key.Credential).Sign(nil))
	require.NoError(t, err)
}
