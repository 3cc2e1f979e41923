package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestRebuildingReplicaRefusesRevokedBinding(t *testing.T) {
	const rebuildingMember, revokedMember = 1, 3
	s := startClusterWithCheckpoint(t, fastScrub)
	rebuilding := s.machines[rebuildingMember]
	earlierStore, revoked := rebuilding.disk.store.Clone(), s.machines[revokedMember].process.binding
	s.Kill(revokedMember)
	waitForCode(t, s, s.revokeCertificate(s.companies[revokedMember], revoked.Channel), wire.Code_CODE_OK)
	s.Start(revokedMember)
	for range 3 { // The WAL loses the blocks after earlierStore's checkpoint.
		writeUntilCheckpoint(t, s, 0)
	}
	isBindingAccepted := func() bool {
		rebuilding.process.handleEvent(node.PeerBound{Member: revokedMember, Binding: revoked, IsNewConnection: true})
		return s.GetStatus(rebuildingMember).Peers[revokedMember].IsBound
	}
	require.False(t, isBindingAccepted())

	s.Kill(rebuildingMember)
	rebuilding.disk.store = earlierStore
	dropMessages(s, func(packet Packet) bool { return packet.To == rebuildingMember })
	s.Start(rebuildingMember)
	waitUntil(t, s, func() bool { return hasNotice(s, rebuildingMember, node.NoticeStateDamaged, "C7") })
	isAccepted := isBindingAccepted()
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.False(t, isAccepted) })
}
