package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
)

func TestC3ReplicaWithSilentIssuerServesUnderNewKeys(t *testing.T) {
	t.Parallel()
	const member = 3
	s := startCluster(t, 4)
	requireSavedPut(t, s, 0)
	s.SilenceIssuer(member)
	s.Crash(member)
	s.Start(member)
	waitUntil(t, s, func() bool { return s.isServing(s.companies[member].machine, 0) })
	require.EqualValues(t, 1, s.GetStatus(member).Epoch.GetMemberKeys(member).Generation)
	s.Crash(0)
	requireSavedPut(t, s, 0)
}

// No quorum can order new keys, so only the issuers can end these recoveries.
func TestC3LateIssuersConfirmIntactDisks(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	requireSavedPut(t, s, 0)
	var repairs []func()
	for member := range 3 {
		repairs = append(repairs, s.SilenceIssuer(member))
		s.Crash(member)
		s.Start(member)
	}
	write := s.Put(0)
	require.NoError(t, s.RunFor(3*time.Second))
	require.False(t, write.IsDone)
	s.Crash(0) // This one hears the answer at its next start.
	repairs[0]()
	repairs[1]()
	s.Start(0)
	require.NoError(t, s.RunUntil(5*time.Second, func() bool { return write.IsDone }))
}

// The old disk passes the issuer's position with the records that it appends while it waits.
func TestC3LateIssuerDetectsOldDisk(t *testing.T) {
	t.Parallel()
	const member = 3
	for _, isRestarted := range []bool{false, true} {
		s := startCluster(t, 4)
		owner := s.companies[member]
		requireSavedPut(t, s, 0)
		oldDisk := owner.machine.disk.copySynced()
		requireSavedPut(t, s, 0)
		waitUntil(t, s, func() bool { return oldDisk.getPosition().IsBefore(owner.issuerPosition) })
		dropMessages(s, func(packet Packet) bool {
			return packet.Message.GetOwnRequest() != nil || isMessageKind(packet, "forward")
		})
		repair := s.SilenceIssuer(member)
		s.replaceDisk(owner.machine, oldDisk)
		s.Start(member)
		waitUntil(t, s, func() bool { return owner.issuerPosition.IsBefore(owner.machine.disk.getPosition()) })
		if isRestarted {
			s.Crash(member)
		}
		repair()
		s.Start(member)
		require.NoError(t, s.RunFor(50*time.Millisecond))
		notices := s.GetNotices(node.NoticeRecoveryStarted)
		require.Len(t, notices, 2, "isRestarted=%t", isRestarted)
		require.Contains(t, notices[1].Detail, "but the issuer has seen")
		require.Empty(t, s.GetNotices(node.NoticeRecoveryFinished))
	}
}

// The issuers were rolled back too, so only the peers can show that the disk is old.
func TestC3PeersShowRollbackWhileIssuerIsSilent(t *testing.T) {
	t.Parallel()
	const member = 3
	s := startCluster(t, 4)
	rollBack, issuerPosition := s.SaveDisk(member), s.companies[member].issuerPosition
	s.BlockClients(2)
	requireSavedPut(t, s, 0)
	s.companies[member].issuerPosition = issuerPosition
	rollBack()
	dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, "own_request", "forward") })
	repair, voteCount := s.SilenceIssuer(member), countVotes(s, member)
	s.Start(member)
	require.NoError(t, s.RunFor(time.Second))
	repair()
	require.NoError(t, s.RunFor(time.Second))
	require.False(t, s.GetStatus(member).IsAwaitingIssuers)
	require.Zero(t, *voteCount)
}
