package quorum_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// fixture is a cluster with two epochs. In the second, member 0 has promoted its standby key.
type fixture struct {
	*pkitest.Cluster
	oldEpoch, newEpoch *membership.Epoch
}

func newFixture(t require.TestingT, memberCount int) fixture {
	cluster := pkitest.NewCluster(pkitest.Options{MemberCount: memberCount})
	oldEpoch := cluster.Genesis.Epoch
	keys := slices.Clone(oldEpoch.Keys)
	keys[0] = &wire.MemberKeys{ActiveKey: keys[0].StandbyKey}
	newEpoch, err := oldEpoch.BuildNext(5, wire.Digest{5}, oldEpoch.MemberList, keys)
	require.NoError(t, err)
	return fixture{Cluster: cluster, oldEpoch: oldEpoch, newEpoch: newEpoch}
}

// buildForeignEpoch returns an epoch with the same keys under another member list.
func (f fixture) buildForeignEpoch(t *testing.T) *membership.Epoch {
	members := slices.Clone(f.oldEpoch.Members)
	slices.Reverse(members)
	memberList, err := membership.NewMemberList(members)
	require.NoError(t, err)
	epoch, err := f.oldEpoch.BuildNext(5, wire.Digest{5}, memberList, f.oldEpoch.Keys)
	require.NoError(t, err)
	return epoch
}
