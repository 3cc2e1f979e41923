package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

func TestC5RightDisksResumeAfterStartsOnEmptyDirectories(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 7)
	observeMessages(s, func(packet Packet) {
		require.Nil(t, packet.Message.GetOwnRequest(), "member %d asked for keys that no quorum could order", packet.From)
	})
	putDisksBack := s.StartOnEmptyDirectories(4, 5, 6)
	require.NoError(t, s.RunFor(5*time.Second))
	require.Len(t, s.GetNotices(node.NoticeRecoveryStarted), 3)
	putDisksBack()
	requireSavedPut(t, s, 0)
	require.NoError(t, s.RunFor(time.Second))
	require.Len(t, s.GetNotices(node.NoticeRecoveryStarted), 3)
	require.Len(t, s.GetEpochs(), 1)
}

// The others state a quorum, so the command is sent, but they order nothing until the right disk is back.
func TestC5InstallKeysEndsWithItsProcess(t *testing.T) {
	t.Parallel()
	const misplaced = 3
	s := startCluster(t, 4)
	commandCount := 0
	observeMessages(s, func(packet Packet) {
		if packet.Message.GetOwnRequest() != nil {
			commandCount++
		}
	})
	dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, "proposal", "prepare", "new_view") })
	putDiskBack := s.StartOnEmptyDirectories(misplaced)
	waitUntil(t, s, func() bool { return commandCount > 0 })
	require.NoError(t, s.RunFor(time.Second))
	putDiskBack()
	require.NoError(t, s.RunFor(time.Second))
	s.Heal()
	requireSavedPut(t, s, 0)
	require.NoError(t, s.RunFor(time.Second))
	require.Len(t, s.GetEpochs(), 1)
}

func TestC5ReplicaThatServesAfterRecoverySurvivesCrashBesideLostDisk(t *testing.T) {
	t.Parallel()
	const recovering, lost = 3, 2
	s := startCluster(t, 4)
	s.Wipe(recovering)
	s.SetDiskLatency(recovering, 20*time.Millisecond)
	s.Start(recovering)
	waitUntil(t, s, func() bool {
		status := s.GetStatus(recovering)
		return status.IsVoting || status.Epoch != nil && !status.IsRecovering || hasNotice(s, recovering, node.NoticeRecoveryFinished, "C5")
	})
	s.Crash(recovering)
	s.Wipe(lost)
	s.Start(recovering)
	require.False(t, s.GetStatus(recovering).IsRecovering)
	require.NoError(t, s.Converge())
}

func TestR7ListIsNotSavedBeforeItHasCommittedBlock(t *testing.T) {
	t.Parallel()
	const down, added = 2, 4
	options := DefaultOptions(4)
	options.SpareCount = 1
	s := startClusterWithOptions(t, options)
	_, removeFilter := dropMessages(s, func(packet Packet) bool {
		return packet.From == added && packet.Message.GetOwnRequest() != nil
	})
	s.AddMember(added)
	require.NoError(t, s.RunFor(time.Second))
	waitUntil(t, s, func() bool { return s.GetStatus(added).QueuedRequestCount > 0 })
	s.Kill(down)
	removeFilter()
	waitUntil(t, s, func() bool { return s.GetStatus(0).QueuedRequestCount > 0 })
	s.Kill(added)
	waitUntil(t, s, func() bool { return s.GetStatus(0).Epoch.IsVoter(added) })
	require.NoError(t, s.RunFor(time.Second))

	// Each gets the latest list that a replica has saved or has sent to a client.
	serving := s.companies[0].machine.process.node.GetServingState()
	require.Len(t, serving.MemberListSteps, int(serving.Epoch.Version)-1)
	s.Kill(1)
	for _, member := range []int{down, added} {
		s.installTrustFile(s.companies[member].machine, s.companies[0].machine.trustedMembers)
		s.Start(member)
	}
	requireSavedPut(t, s, 0)
	require.Equal(t, serving.Epoch.Version, s.companies[0].machine.trustedMembers.Version)
}

// Two members have locked a barrier that the other two have executed. Their statements from the empty directories must not
// end the epoch, because afterward only one member could confirm that barrier to them.
func TestM2StatementsFromWrongDirectoriesEndNoEpoch(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	var barrierSequence uint64
	_, repair := dropMessages(s, func(packet Packet) bool {
		if packet.Message.GetOwnRequest() != nil && barrierSequence == 0 {
			barrierSequence = s.GetCommittedSequence() + 1
		}
		return barrierSequence != 0 && packet.To >= 2 && isMessageKind(packet, "commit", "log_response", "snapshot_response")
	})
	s.RequestRotation(1)
	waitUntil(t, s, func() bool {
		return barrierSequence != 0 && len(s.GetEpochs()) == 2 && min(s.GetStatus(0).ExecutedSequence, s.GetStatus(1).ExecutedSequence) == s.GetCommittedSequence()
	})
	putDisksBack := s.StartOnEmptyDirectories(2, 3)
	repair()
	require.NoError(t, s.RunFor(time.Second))
	s.replaceDisk(s.companies[1].machine, &disk{store: mvcc.NewMemoryStore()})
	putDisksBack()
	s.Start(1)
	requireSavedPut(t, s, 0)
}

// If the views advanced meanwhile, only the two members that stay would know the latest, and f+1 are needed to skip to it.
func TestRightDisksRejoinLatestViewBesideStoppedMember(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 7)
	putDisksBack := s.StartOnEmptyDirectories(4, 5, 6)
	s.Put(0)
	require.NoError(t, s.RunFor(time.Minute))
	s.Kill(1)
	s.Kill(2)
	putDisksBack()
	write := s.Put(0)
	require.NoError(t, s.RunFor(10*time.Second))
	require.True(t, write.IsDone)
}

// A member has locked the blocks up to a checkpoint that two others have saved. If its statement from the empty directory made
// them forget the previous checkpoint, no checkpoint would have f+1 statements once one of them has lost its disk.
func TestC2StatementFromWrongDirectoryCertifiesNoCheckpoint(t *testing.T) {
	t.Parallel()
	const restarted, lost, misplaced, lagging = 0, 1, 2, 3
	s := startCluster(t, 4)
	countCheckpoints := func(member int) int {
		return len(slices.DeleteFunc(s.GetNotices(node.NoticeCheckpointSaved), func(notice Notice) bool { return notice.Reporter != member }))
	}
	s.Kill(lagging)
	for countCheckpoints(misplaced) < 10 {
		requireSavedPut(t, s, 0)
	}
	_, repair := dropMessages(s, func(packet Packet) bool {
		return packet.To == misplaced && isMessageKind(packet, "commit", "log_response", "snapshot_response")
	})
	waitUntil(t, s, func() bool {
		return min(countCheckpoints(restarted), countCheckpoints(lost)) > countCheckpoints(misplaced)
	})
	putDiskBack := s.StartOnEmptyDirectories(misplaced)
	repair()
	// The lagging member's requests let the views advance, so the others start a WAL segment, which saves their list of digests.
	_, repair = dropMessages(s, func(packet Packet) bool {
		return packet.To == lagging && isMessageKind(packet, "log_response", "snapshot_response")
	})
	s.Start(lagging)
	require.NoError(t, s.RunFor(3*time.Minute))
	s.Kill(restarted)
	s.Kill(lagging)
	repair()
	s.replaceDisk(s.companies[lost].machine, &disk{store: mvcc.NewMemoryStore()})
	putDiskBack()
	for _, member := range []int{restarted, lost, lagging} {
		s.Start(member)
	}
	requireSavedPut(t, s, 0)
}
