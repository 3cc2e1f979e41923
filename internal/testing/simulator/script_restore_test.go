package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
)

// restoreWithAbsentMember returns a restored cluster of four, and the member that has not approved.
func restoreWithAbsentMember(t *testing.T) (restored *Simulation, absentMember int) {
	t.Helper()
	for options := DefaultOptions(4); ; options.Seed++ {
		lost := startClusterWithOptions(t, options)
		lost.startGrantWorkload()
		restored = lost.restoreCluster(lost.GetCommittedSequence())
		require.NoError(t, lost.GetError())
		if absentMember = slices.Index(restored.genesis.Restore.Approvals, nil); absentMember >= 0 {
			return restored, absentMember
		}
	}
}

// Two empty disks meet C4 at sequence 0. No later epoch satisfies the claim of a key that is requested there (W3).
func TestC5AbsentMemberInstallsKeysAfterSynchronizingBeforeTheFirstSnapshot(t *testing.T) {
	t.Parallel()
	s, absentMember := restoreWithAbsentMember(t)
	_, allowSnapshots := dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, "snapshot_response") })
	s.Kill(absentMember)
	require.NoError(t, s.RunFor(time.Second)) // The issuers learn their replicas' positions.
	putDiskBack := s.StartOnEmptyDirectories((absentMember + 1) % 4)
	s.Start(absentMember)
	waitUntil(t, s, func() bool { return hasNotice(s, absentMember, node.NoticeSynchronized, "C4") })
	require.NoError(t, s.RunFor(200*time.Millisecond))
	require.Zero(t, s.GetStatus(absentMember).ExecutedSequence)
	putDiskBack()
	allowSnapshots()
	require.NoError(t, s.waitForPublications())
	require.NoError(t, s.Converge())
}

// The issuer of a restored cluster has no position yet, so only the first snapshot shows that the directory is wrong.
func TestC5EmptyDirectoryAfterRestoreDoesNotOutdateTheRightDisk(t *testing.T) {
	t.Parallel()
	s, absentMember := restoreWithAbsentMember(t)
	approver := (absentMember + 1) % 4
	_, allowSnapshots := dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, "snapshot_response") })
	require.NoError(t, s.RunFor(0))
	putDiskBack := s.StartOnEmptyDirectories(approver)
	require.NoError(t, s.RunFor(time.Second))
	require.Zero(t, s.companies[approver].issuerPosition)
	putDiskBack()
	allowSnapshots()
	require.NoError(t, s.waitForPublications())
	require.NoError(t, s.Converge())
}

// The absent member has no key, so the command would wait for the right disk, which lacks the requested keys.
func TestC5WrongDirectoryAfterRestoreRequestsNoKeysWithoutQuorum(t *testing.T) {
	t.Parallel()
	s, absentMember := restoreWithAbsentMember(t)
	approver, commandCount := (absentMember+1)%4, 0
	dropMessages(s, func(packet Packet) bool {
		return packet.From == absentMember && isMessageKind(packet, "own_request", "forward")
	})
	require.NoError(t, s.RunFor(2*time.Second))
	observeMessages(s, func(packet Packet) {
		if packet.From == approver && packet.Message.GetOwnRequest() != nil {
			commandCount++
		}
	})
	s.StartOnEmptyDirectories(approver)
	require.NoError(t, s.RunFor(2*time.Second))
	require.Len(t, s.GetNotices(node.NoticeRecoveryStarted), 1)
	require.Zero(t, commandCount)
}

// The command of a wrong directory outlasts that directory if no quorum can order it. The right disk then votes for
// keys that it lacks.
func TestC5EmptyDirectoryAfterRestoreCompletesNoVotingQuorum(t *testing.T) {
	t.Parallel()
	s, absentMember := restoreWithAbsentMember(t)
	require.NoError(t, s.waitForPublications())
	require.NoError(t, s.Converge())
	for _, owner := range s.companies {
		owner.issuerPosition = node.Position{} // As before the first report to the restored cluster's issuers.
	}
	recovering, empty := (absentMember+1)%4, (absentMember+2)%4
	synchronizedCount := len(s.GetNotices(node.NoticeSynchronized))
	dropMessages(s, func(packet Packet) bool {
		isAllowed := packet.To == recovering && len(s.GetNotices(node.NoticeSynchronized)) == synchronizedCount+2
		return !isAllowed && isMessageKind(packet, "snapshot_response")
	})
	observeMessages(s, func(packet Packet) {
		require.Nil(t, packet.Message.GetOwnRequest(), "member %d asked for keys that no quorum could order", packet.From)
	})
	s.StartOnEmptyDirectories(recovering, empty)
	require.NoError(t, s.RunFor(3*time.Second))
	require.True(t, s.GetStatus(recovering).IsRecovering)
	require.NotZero(t, s.GetStatus(recovering).ExecutedSequence)
	require.False(t, s.GetStatus(empty).IsRecovering)
}
