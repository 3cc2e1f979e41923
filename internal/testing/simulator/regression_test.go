package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// regressionSeeds have failed before; journal/testing/0008-simulator.md gives each cause. A change to the
// simulator or to the product's timing changes what a seed does, so prefer a script for the cause.
var regressionSeeds = []uint64{
	154, 339, 664, 1816, 3306, 4175, 10421, 25450, 2002469, 3000320, 4000575,
	// The last failures of the second campaign, with the causes of its earlier ones.
	11032581, 11033505, 11034110, 14028678,
	// An own COMMIT that counted before its lock was synced.
	2031830, 3017945, 4023157,
	// An execution backlog of blocks with one request each.
	1007768, 1024305, 1026914, 1029919, 1034560, 1036001, 1041392, 2008472, 2012281, 2019353, 2028116,
	2028275, 2045876, 2046830, 3010205, 3014771, 3020995, 3025023, 3038617, 4024596, 4036705, 4039245,
	// No checkpoint with f+1 statements.
	1010604, 2008559, 2023660, 2032326, 2032384, 3012488, 3025006, 4035527,
	// More than f members without a vote.
	1009499, 1018909, 1028438, 1030978, 1036898, 1038467, 2003221, 2042063, 3004491, 3031935, 4004043,
	4038905, 4042489,
	// A returning replica whose member list had at most f correct voters left.
	11015968, 11018408, 11024476, 11024623, 12000137, 12002134, 13006243, 13016166, 14021869,
	// A power loss before the end of a recovery was synced, then the loss of another disk.
	11005532,
	// An erased key that a twin had installed.
	920002237,
	// A round of reads that had nobody left to ask, and waited for a silent liar.
	930003988, 930006326,
	// More than f members that distrusted their retired keys, and did not count toward the start of the next epoch.
	1900017929, 1900018751, 1900019856, 1900028924, 1900034566,
	// A second PREPARE at one sequence number after a commit moved the anchor (O2).
	12000849,
	// A rollback that lost keys whose INSTALL-KEYS was ordered after another member's barrier.
	731001513,
}

func TestRegressionSeeds(t *testing.T) {
	t.Parallel()
	for _, seed := range regressionSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := DrawOptions(seed)
			// These were not drawn when the seeds failed.
			options.Faults = slices.DeleteFunc(options.Faults, func(name FaultKind) bool { return slices.Contains(lateFaults[1:], name) })
			options.LinkBytesPerSecond, options.Gateways = 0, GatewayOptions{}
			options.disableStateDamage()
			require.Nil(t, RunSeed(options).Failure)
		})
	}
}

func TestVoteForgedWithRetiredKeyDoesNotHaltTheCluster(t *testing.T) {
	t.Parallel()
	const lagging, liar = 2, 3
	options := DefaultOptions(4)
	options.Liars = []int{liar}
	s := New(options)
	requireSavedPut(t, s, 0)
	s.AddFilter(func(packet Packet) bool { return packet.To != lagging })
	s.RevokeKey(0, lagging, s.GetEpochs()[0].GetActiveKey(lagging))
	require.NoError(t, s.RunUntil(stepTimeout, func() bool { return s.GetStatus(0).Epoch.Number == 1 }))

	vote := s.SignBallot(lagging, &wire.Ballot{Phase: wire.Phase_PHASE_VIEW_CHANGE, View: 100})
	s.Inject(Packet{From: liar, To: lagging, Message: &wire.PeerMessage{Body: &wire.PeerMessage_Status{Status: &wire.Status{HighestVoteOfReceiver: vote}}}})
	require.NoError(t, s.RunUntil(stepTimeout, func() bool { return len(s.GetNotices(node.NoticeKeyDistrusted)) == 1 }))
	s.Crash(liar)
	s.Heal()
	requireSavedPut(t, s, 0)
}

func TestCatchUpTimeoutFollowsLatencyAfterPause(t *testing.T) {
	t.Parallel()
	const paused = 3
	s := New(DefaultOptions(4))
	requireSavedPut(t, s, 0)
	require.NoError(t, s.RunFor(time.Second))
	// The only statuses that wait for the paused replica are old, so its round trips look long.
	resume := s.Pause(paused)
	s.AddFilter(func(packet Packet) bool { return packet.To != paused || packet.Message.GetStatus() != nil })
	require.NoError(t, s.RunFor(500*time.Millisecond))
	s.AddFilter(func(packet Packet) bool { return packet.To != paused })
	require.NoError(t, s.RunFor(2*time.Second))
	source := -1
	s.AddFilter(func(packet Packet) bool {
		if packet.Message.GetLogRequest() != nil {
			source = packet.To
		}
		return packet.Message.GetLogRequest() == nil
	})
	resume()
	require.NoError(t, s.RunUntil(stepTimeout, func() bool { return source >= 0 }))

	s.Kill(source)
	s.Heal()
	write := s.Put(0)
	require.NoError(t, s.RunUntil(3*time.Second, func() bool { return write.IsDone }))
}

func TestViewChangeFetchesFullWindowOnSlowNetwork(t *testing.T) {
	t.Parallel()
	const lagging = 3
	options := DefaultOptions(4)
	options.NetworkLatency, options.DiskLatency = 25*time.Millisecond, 100*time.Microsecond
	s := New(options)
	requireSavedPut(t, s, 0)
	const putInterval = 12 * time.Millisecond
	// The primary proposes a block per 18 ms, and must get writes for 40 of them before the view's timeout.
	for len(s.clients) < 70 {
		s.addClient()
		s.startRead(s.clients[len(s.clients)-1], buildGet(0))
	}
	require.NoError(t, s.RunFor(time.Second))
	var highestCommitSequence uint64
	s.AddFilter(func(packet Packet) bool {
		highestCommitSequence = max(highestCommitSequence, packet.Message.GetCommit().GetBallot().GetSequence())
		return packet.Message.GetCommit() == nil && (packet.To != lagging || packet.Message.GetStatus() != nil)
	})
	for range 70 {
		s.PutFromIdleClient(1)
		require.NoError(t, s.RunFor(putInterval))
	}
	require.NoError(t, s.RunUntil(stepTimeout, func() bool { return highestCommitSequence >= s.GetCommittedSequence()+40 }))

	// The next view needs the vote of the replica that holds no block of the tip.
	s.Kill(0)
	s.Heal()
	view := s.GetStatus(1).View
	s.AddFilter(func(packet Packet) bool {
		return getOwnVote(packet.Message).GetBallot().GetView() > view || getOwnVote(packet.Message) == nil
	})
	write := s.Put(0)
	require.NoError(t, s.RunUntil(2*time.Second, func() bool { return write.IsDone }))
}

func TestSnapshotIsConfirmedAfterRestartOneCheckpointAhead(t *testing.T) {
	t.Parallel()
	const ahead, behind, stopped, lagging = 0, 1, 2, 3
	options := DefaultOptions(4)
	options.CheckpointIntervalBlocks, options.Limits = 3, node.Limits{RetainedLogBytes: 1, SegmentBytes: 1}
	s := New(options)
	s.Partition(lagging)
	requireSavedPut(t, s, 0)
	require.NoError(t, s.RunUntil(stepTimeout, func() bool { return s.GetStatus(behind).CommittedSequence == 20 }))
	s.AddFilter(func(packet Packet) bool {
		return packet.To != behind || packet.Message.GetCommit() == nil && packet.Message.GetLogResponse() == nil
	})
	require.NoError(t, s.RunUntil(stepTimeout, func() bool { return s.GetStatus(ahead).CheckpointSequence == 21 }))
	require.Equal(t, uint64(18), s.GetStatus(behind).CheckpointSequence)

	// The quorum needs the lagging replica, which needs two statements of one checkpoint.
	s.Kill(stopped)
	s.Kill(ahead)
	require.NoError(t, s.RunFor(100*time.Millisecond))
	s.Start(ahead)
	s.Heal()
	requireSavedPut(t, s, 0)
	require.NotEmpty(t, s.GetNotices(node.NoticeSnapshotInstalled))
}

func TestOwnCommitCountsOnlyAfterLockIsSynced(t *testing.T) {
	t.Parallel()
	const liar, slow, locked, excluded = 0, 1, 2, 3
	s := startCluster(t, 4, liar)
	headSequence := s.GetCommittedSequence()
	// Only the slow replica receives COMMITs, and it needs its own for a quorum.
	s.AddFilter(func(packet Packet) bool {
		if packet.To == excluded {
			return packet.Message.GetStatus() != nil
		}
		return packet.To == slow || packet.Message.GetCommit() == nil
	})
	var heldPrepares []Packet
	_, stopHolding := dropMessages(s, func(packet Packet) bool {
		isHeld := packet.From == locked && packet.To == slow && packet.Message.GetPrepare() != nil
		if isHeld {
			heldPrepares = append(heldPrepares, packet)
		}
		return isHeld
	})
	s.Put(0)
	require.NoError(t, s.RunFor(30*time.Millisecond))
	require.NotEmpty(t, heldPrepares)

	s.SetDiskLatency(slow, 100*time.Millisecond)
	stopHolding()
	s.Inject(heldPrepares[0])
	require.NoError(t, s.RunFor(20*time.Millisecond))
	require.True(t, slices.ContainsFunc(getAppendedRecords(s, slow), func(record *wire.Record) bool {
		return record.GetLock().GetBallot().GetSequence() > headSequence
	}))
	require.Equal(t, headSequence, s.GetStatus(slow).CommittedSequence, "O5 violated: a COMMIT counted before its lock was synced")
	waitUntil(t, s, func() bool { return s.GetStatus(slow).CommittedSequence > headSequence })
}

func TestPrimaryBatchesRequestsWhileExecutionLags(t *testing.T) {
	t.Parallel()
	const writeCount = 300
	options := DefaultOptions(4)
	// Execution is limited to about 60 blocks per second, and 400 writes per second arrive.
	options.CheckpointIntervalBlocks, options.LaneLatencies[node.CheckpointLane] = 3, 40*time.Millisecond
	options.NetworkLatency, options.DiskLatency = 200*time.Microsecond, 100*time.Microsecond
	s := startClusterWithOptions(t, options)
	for range writeCount {
		s.Put(1)
		require.NoError(t, s.RunFor(2500*time.Microsecond))
	}
	require.Less(t, s.GetCommittedSequence(), uint64(writeCount/3))
	write := s.Put(0)
	require.NoError(t, s.RunUntil(2*time.Second, func() bool { return write.IsDone }))
	require.Empty(t, s.GetNotices(node.NoticePrimarySuspected))
}

func TestRestartRecordsTheAuditEntriesAfterTheCheckpointAgain(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	requireSavedPut(t, s, 0)
	require.NoError(t, s.RunFor(300*time.Millisecond))
	require.Zero(t, s.GetStatus(1).CheckpointSequence)
	expectedCount := s.companies[1].machine.process.auditEntryCount
	require.Positive(t, expectedCount)
	s.Crash(1)
	s.Start(1)
	require.NoError(t, s.RunFor(time.Second))
	require.Equal(t, expectedCount, s.companies[1].machine.process.auditEntryCount)
}

func TestOldDiskRecordsItsRecoveryBeforeAnythingElse(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	rollBack, savedPosition := s.SaveDisk(1), s.machines[1].disk.getPosition()
	requireSavedPut(t, s, 0)
	waitUntil(t, s, func() bool { return savedPosition.IsBefore(s.companies[1].issuerPosition) })
	rollBack()
	oldCount := len(s.companies[1].machine.disk.records)
	s.Start(1)
	waitUntil(t, s, func() bool { return len(s.companies[1].machine.disk.records) > oldCount })
	require.True(t, s.companies[1].machine.disk.records[oldCount].GetReplicaState().GetIsRecovering(), "C3 violated: a crash here would hide the rollback")
}

func TestLastDecisionIsSyncedWithoutAnotherBlock(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	requireSavedPut(t, s, 0)
	survivor := s.companies[1].machine.process
	waitUntil(t, s, func() bool { return s.GetStatus(1).ExecutedSequence == s.GetCommittedSequence() })
	s.Crash(0)
	s.Crash(2)
	require.Less(t, survivor.durable.committedSequence, s.GetCommittedSequence())
	require.NoError(t, s.RunFor(150*time.Millisecond))
	require.Equal(t, s.GetCommittedSequence(), survivor.durable.committedSequence)
}

// The first statuses name a block whose decision their senders then lose. It commits again only with the
// vote of the replica that has seen those statuses.
func TestC4ReplicaDoesNotWaitForDecisionThatItsPeersLost(t *testing.T) {
	t.Parallel()
	const starting = 3
	s := startCluster(t, 4)
	s.Crash(starting)
	requireSavedPut(t, s, 0)
	_, removeFilter := dropMessages(s, func(packet Packet) bool { return packet.To == starting && packet.Message.GetStatus() == nil })
	waitUntil(t, s, func() bool { return s.GetStatus(1).ExecutedSequence == s.GetCommittedSequence() })
	sequence := s.GetCommittedSequence()
	for member := range starting {
		s.SetDiskLatency(member, time.Minute)
	}
	s.Start(starting)
	waitUntil(t, s, func() bool {
		peers := s.GetStatus(starting).Peers
		return peers[0].Status.GetExecutedSequence() == sequence && peers[1].Status.GetExecutedSequence() == sequence
	})
	for member := range starting {
		s.Crash(member)
		s.SetDiskLatency(member, time.Millisecond)
	}
	removeFilter()
	for member := range 2 {
		s.Start(member)
		require.Less(t, s.GetStatus(member).ExecutedSequence, sequence)
	}
	requireSavedPut(t, s, 1)
}

// These seeds failed with all of their drawn options. The second passes only because its schedule has changed.
func TestWritesSucceedInSeedsWithAllOptions(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{6161100459, 7000100654} {
		require.Nil(t, RunSeed(DrawOptions(seed)).Failure, "seed=%d", seed)
	}
}

// The company is removed and added again. Its replica then fetches the large blocks of 20 epochs a few at a time.
func TestReturningCompanyCatchesUpThroughManyEpochsInTime(t *testing.T) {
	t.Parallel()
	knownbugtest.ExpectFailure(t, `every correct replica to catch up and serve`, buildSeedCheck(8211208))
}

// buildSeedCheck runs a seed, and returns the assertion that it has passed.
func buildSeedCheck(seed uint64) func(require.TestingT) {
	failure := RunSeed(DrawOptions(seed)).Failure
	return func(t require.TestingT) { require.Nil(t, failure, "%v", failure) }
}

func TestWriteIsSavedInTimeBesideFaultyGatewaysAndAByzantineMember(t *testing.T) {
	t.Parallel()
	knownbugtest.ExpectFailure(t, `waiting for a receipt`, buildSeedCheck(2008310260))
	knownbugtest.ExpectFailure(t, `waiting for a receipt`, buildSeedCheck(10008310649))
	knownbugtest.ExpectFailure(t, `waiting for a receipt`, buildSeedCheck(3008311678))
}

func TestSharedNamespaceIsCreatedInTime(t *testing.T) {
	t.Parallel()
	knownbugtest.ExpectFailure(t, `waiting for the shared namespace`, buildSeedCheck(2008311576))
	knownbugtest.ExpectFailure(t, `waiting for the shared namespace`, buildSeedCheck(10008310745))
}

func TestRepairInstallsOnlyACertifiedCheckpoint(t *testing.T) {
	t.Parallel()
	knownbugtest.ExpectFailure(t, `which only 4 correct members state`, buildSeedCheck(3008311039))
}
