package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestRebuildingReplicaRefusesRevokedBinding(t *testing.T) {
	const rebuildingMember, otherMember, revokedMember = 1, 2, 3
	s := startClusterWithCheckpoint(t, fastScrub)
	rebuilding := s.machines[rebuildingMember]
	earlierStore, revoked := rebuilding.disk.store.Clone(), s.machines[revokedMember].process.binding
	s.Kill(revokedMember)
	revokeBothKeys(t, s, revokedMember) // The state then no longer names the member's CA.
	authority := &membership.Identity{Member: revokedMember}
	authority.Fingerprints = revoked.Channel.Fingerprints[1:]
	waitForCode(t, s, s.revokeCertificate(s.companies[revokedMember], authority), wire.Code_CODE_OK)
	waitForCode(t, s, s.RequestRotation(0), wire.Code_CODE_OK)
	for range 3 { // The WAL loses the blocks after earlierStore's checkpoint.
		writeUntilCheckpoint(t, s, 0)
	}
	s.Kill(rebuildingMember)
	rebuilding.disk.store = earlierStore
	_, allowMessages := dropMessages(s, func(packet Packet) bool { return packet.To == rebuildingMember })
	s.Start(rebuildingMember)
	waitUntil(t, s, func() bool { return hasNotice(s, rebuildingMember, node.NoticeStateDamaged, "C7") })
	isAccepted := func(binding *membership.Binding) bool {
		rebuilding.process.handleEvent(node.PeerBound{Member: binding.Member, Binding: binding})
		return s.GetStatus(rebuildingMember).Peers[binding.Member].IsBound
	}
	require.False(t, isAccepted(revoked))

	current := s.machines[otherMember].process.binding
	for _, offsetS := range []int64{-1, 1} {
		channel, binding := &membership.Identity{Member: otherMember, Identity: current.Channel.Identity}, *current
		channel.RootSigned = &wire.RootSigned{Fingerprint: []byte("another CA"), NotBeforeS: channel.RootSigned.NotBeforeS}
		channel.RootSigned.NotBeforeS += offsetS
		binding.Channel = channel
		require.Equal(t, offsetS > 0, isAccepted(&binding), "offsetS=%d", offsetS)
	}
	require.True(t, isAccepted(current))
	allowMessages()
	waitUntil(t, s, func() bool { return s.GetStatus(rebuildingMember).IsVoting })
	require.Empty(t, s.GetNotices(node.NoticeRecoveryStarted))
}
