package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

type bindingCheck func(binding *membership.Binding) (isAccepted bool)

// prepareRebuild copies a member's store. startRebuild restarts the member on that copy, and drops messages to it.
func prepareRebuild(
	t *testing.T, s *Simulation, rebuildingMember int, hasEarlierReleasesWAL bool,
) (startRebuild func() (bindingCheck, func())) {
	rebuilding := s.machines[rebuildingMember]
	earlierStore := rebuilding.disk.store.Clone()
	return func() (bindingCheck, func()) {
		for range 3 { // The WAL loses the blocks after earlierStore's checkpoint.
			writeUntilCheckpoint(t, s, 0)
		}
		s.Kill(rebuildingMember)
		rebuilding.disk.store = earlierStore
		for _, record := range rebuilding.disk.records {
			if saved := record.GetReplicaState(); saved != nil && hasEarlierReleasesWAL {
				saved.MemberAuthorities = nil
			}
		}
		_, allowMessages := dropMessages(s, func(packet Packet) bool { return packet.To == rebuildingMember })
		s.Start(rebuildingMember)
		waitUntil(t, s, func() bool { return hasNotice(s, rebuildingMember, node.NoticeStateDamaged, "C7") })
		return func(binding *membership.Binding) bool {
			rebuilding.process.handleEvent(node.PeerBound{Member: binding.Member, Binding: binding})
			return s.GetStatus(rebuildingMember).Peers[binding.Member].IsBound
		}, allowMessages
	}
}

func TestRebuildingReplicaRefusesRevokedBinding(t *testing.T) {
	t.Parallel()
	const rebuildingMember, otherMember, revokedMember = 1, 2, 3
	s := startClusterWithCheckpoint(t, fastScrub)
	revoked := s.machines[revokedMember].process.binding
	startRebuild := prepareRebuild(t, s, rebuildingMember, false)
	s.Kill(revokedMember)
	revokeBothKeys(t, s, revokedMember) // The state then no longer names the member's CA.
	authority := &membership.Identity{Member: revokedMember}
	authority.Fingerprints = revoked.Channel.Fingerprints[1:]
	waitForCode(t, s, s.revokeCertificate(s.companies[revokedMember], authority), wire.Code_CODE_OK)
	waitForCode(t, s, s.RequestRotation(0), wire.Code_CODE_OK)
	isAccepted, allowMessages := startRebuild()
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

// acceptsNewerRevokedAuthority revokes a CA that was never in service, and presents it to a rebuilding replica.
func acceptsNewerRevokedAuthority(t *testing.T, startsEpoch, hasEarlierReleasesWAL bool) bool {
	const rebuildingMember, revokedMember = 1, 3
	s := startClusterWithCheckpoint(t, fastScrub)
	startRebuild := prepareRebuild(t, s, rebuildingMember, hasEarlierReleasesWAL)
	binding, fingerprint := *s.machines[revokedMember].process.binding, wire.Digest{1}
	channel := &membership.Identity{Member: revokedMember, Identity: binding.Channel.Identity}
	channel.RootSigned = &wire.RootSigned{Fingerprint: fingerprint[:], NotBeforeS: channel.RootSigned.NotBeforeS + 1}
	channel.Fingerprints = []wire.Digest{channel.Fingerprints[0], fingerprint}
	binding.Channel = channel
	authority := &membership.Identity{Member: revokedMember}
	authority.Fingerprints = channel.Fingerprints[1:]
	waitForCode(t, s, s.revokeCertificate(s.companies[revokedMember], authority), wire.Code_CODE_OK)
	s.Kill(revokedMember)
	if startsEpoch {
		waitForCode(t, s, s.RequestRotation(0), wire.Code_CODE_OK)
	}
	checkBinding, _ := startRebuild()
	require.False(t, s.GetStatus(rebuildingMember).Peers[revokedMember].IsBound)
	return checkBinding(&binding)
}

func TestRebuildingReplicaRefusesBindingUnderNewerRevokedAuthority(t *testing.T) {
	t.Parallel()
	require.False(t, acceptsNewerRevokedAuthority(t, true, false))
}

func TestRebuildingReplicaRefusesAuthorityRevokedInItsLastEpoch(t *testing.T) {
	t.Parallel()
	require.False(t, acceptsNewerRevokedAuthority(t, false, false))
}

func TestRebuildingReplicaRefusesRevokedAuthorityBesideEarlierReleasesWAL(t *testing.T) {
	t.Parallel()
	isAccepted := acceptsNewerRevokedAuthority(t, true, true)
	knownbugtest.ExpectFailure(t, `^Should be false`, func(t require.TestingT) { require.False(t, isAccepted) })
}
