package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
)

// startWithStoppedMember stops the last member before any checkpoint, so that a snapshot has stateBytes that it lacks.
func startWithStoppedMember(t *testing.T, stateBytes int, checkpointIntervalBlocks uint64) (s *Simulation, lagging int) {
	const valueCount = 30
	options := DefaultOptions(4)
	options.Limits, options.MaxClockSkew, options.CheckpointIntervalBlocks = node.DefaultLimits(), 30*time.Second, checkpointIntervalBlocks
	options.NetworkLatency, options.LinkBytesPerSecond = 2*time.Millisecond, 1000*bytesPerMegabit
	s, lagging = startClusterWithOptions(t, options), 3
	s.options.ValuePaddingBytes = stateBytes / valueCount
	for index := range valueCount {
		requireSavedPut(t, s, 1+index%3)
	}
	s.Kill(lagging)
	require.Empty(t, s.GetNotices(node.NoticeCheckpointSaved))
	return s, lagging
}

func forbidChunkRequests(t *testing.T, s *Simulation) {
	observeMessages(s, func(packet Packet) { require.Zero(t, packet.Message.GetSnapshotRequest().GetPart()) })
}

// startWithBacklogOnSlowDownlink writes 4 Mbit/s, and starts the last member after it has missed 10 s of that.
func startWithBacklogOnSlowDownlink(t *testing.T, megabits int) (s *Simulation, lagging int, hasCaughtUp func() bool) {
	s, lagging = startWithStoppedMember(t, 15<<20, 512)
	s.options.ValuePaddingBytes = 10 << 10
	s.companies[lagging].machine.downlinkBytesPerSecond = megabits * bytesPerMegabit
	s.scheduleEvery(20*time.Millisecond, func() { s.Put(0) })
	require.NoError(t, s.RunFor(10*time.Second))
	s.Start(lagging)
	return s, lagging, func() bool { return s.GetStatus(lagging).ExecutedSequence+64 >= s.GetCommittedSequence() }
}

func TestO9LogIsFetchedWithoutProposalsOrSnapshotOnSlowDownlink(t *testing.T) {
	t.Parallel()
	s, _, hasCaughtUp := startWithBacklogOnSlowDownlink(t, 10)
	forbidChunkRequests(t, s)
	require.NoError(t, s.RunUntil(25*time.Second, hasCaughtUp))
}

// The link has no room for the proposals beside the log, or for any block to cross it twice.
func TestReplicaCatchesUpIfDownlinkIsBelowTwiceTheWrites(t *testing.T) {
	t.Parallel()
	s, lagging, hasCaughtUp := startWithBacklogOnSlowDownlink(t, 7)
	require.NoError(t, s.RunFor(40*time.Second))
	require.Less(t, s.GetCommittedSequence()-s.GetStatus(lagging).ExecutedSequence, uint64(500))
	require.True(t, hasCaughtUp())
}

func TestC2LimitedLinkFetchesSmallerOfLogAndSnapshot(t *testing.T) {
	t.Parallel()
	const valueCount, valueBytes = 380, 62 << 10
	for name, testCase := range map[string]struct{ stateBytes, megabits int }{"log": {8 << 20, 75}, "snapshot": {0, 10}} {
		t.Run(name, func(t *testing.T) {
			s, lagging := startWithStoppedMember(t, testCase.stateBytes, 400)
			s.options.ValuePaddingBytes = valueBytes
			for range valueCount {
				requireSavedPut(t, s, 0)
			}
			s.companies[lagging].machine.downlinkBytesPerSecond = testCase.megabits * bytesPerMegabit
			if name == "log" {
				forbidChunkRequests(t, s)
			}
			sequence := s.GetCommittedSequence()
			s.Start(lagging)
			require.NoError(t, s.RunUntil(10*time.Second, func() bool { return s.GetStatus(lagging).ExecutedSequence >= sequence }))
		})
	}
}

// Peers resend their votes when they hear the replica, which can be before it has their statuses.
func TestO9StartingReplicaRequestsNoBlockBeforeItKnowsItsLag(t *testing.T) {
	t.Parallel()
	s, lagging := startWithLaggingReplica(t, 100, 0)
	_, repair := dropMessages(s, func(packet Packet) bool { return packet.To == lagging && isMessageKind(packet, "status") })
	target, voteCount := s.GetCommittedSequence(), 0
	observeMessages(s, func(packet Packet) {
		if packet.To == lagging && isMessageKind(packet, "commit") {
			voteCount++
		}
		require.Nil(t, packet.Message.GetBlockRequest())
	})
	s.Start(lagging)
	require.NoError(t, s.RunFor(100*time.Millisecond))
	require.Greater(t, voteCount, 100)
	repair()
	waitUntil(t, s, func() bool { return s.GetStatus(lagging).ExecutedSequence >= target })
}

// One range of 2 MiB per request and confirmation would be slower than these writes.
func TestC1DistantReplicaCatchesUpUnderLoad(t *testing.T) {
	t.Parallel()
	const roundTrip, writeInterval = 400 * time.Millisecond, 20 * time.Millisecond
	s, lagging := startWithStoppedMember(t, 18<<20, 400)
	s.options.ValuePaddingBytes = 32 << 10
	for range 380 {
		requireSavedPut(t, s, 0)
	}
	s.options.ValuePaddingBytes, s.companies[lagging].machine.downlinkBytesPerSecond = 64<<10, 200*bytesPerMegabit
	s.AddFilter(func(packet Packet) bool {
		if packet.From != lagging && packet.To != lagging {
			return true
		}
		s.scheduleAfter(roundTrip/2, func() { s.Inject(packet) })
		return false
	})
	s.scheduleEvery(writeInterval, func() { s.Put(0) })
	s.Start(lagging)
	require.NoError(t, s.RunUntil(10*time.Second, func() bool {
		return s.GetStatus(lagging).ExecutedSequence+uint64(roundTrip/writeInterval) >= s.GetCommittedSequence()
	}))
}

// The first checkpoint skips less log than it has bytes, and a later one far more.
func TestLaterCheckpointIsComparedWithLogAgain(t *testing.T) {
	t.Parallel()
	s, lagging := startWithStoppedMember(t, 4<<20, 130)
	s.options.ValuePaddingBytes = 32 << 10
	putValues := func(count int) {
		for range count {
			requireSavedPut(t, s, 0)
		}
	}
	putValues(100)
	s.companies[lagging].machine.downlinkBytesPerSecond = 4 * bytesPerMegabit
	manifestCount, chunkCount := 0, 0
	observeMessages(s, func(packet Packet) {
		if request := packet.Message.GetSnapshotRequest(); request.GetPart() > 0 {
			chunkCount++
		} else if request != nil {
			manifestCount++
		}
	})
	s.Start(lagging)
	require.NoError(t, s.RunFor(3*time.Second))
	require.Equal(t, []int{1, 0}, []int{manifestCount, chunkCount})
	putValues(600)
	require.NoError(t, s.RunFor(10*time.Second))
	require.Positive(t, chunkCount)
}

// A response takes less than its round trips, so the link does not count as the limit, although a snapshot fills it.
func TestDistantReplicaFetchesNoSnapshotBesideSmallerLog(t *testing.T) {
	t.Parallel()
	s, lagging := startWithStoppedMember(t, 18<<20, 400)
	s.options.ValuePaddingBytes = 32 << 10
	for range 380 {
		requireSavedPut(t, s, 0)
	}
	s.options.NetworkLatency, s.companies[lagging].machine.downlinkBytesPerSecond = 100*time.Millisecond, 200*bytesPerMegabit
	chunkCount, sequence := 0, s.GetCommittedSequence()
	observeMessages(s, func(packet Packet) { chunkCount += int(min(1, packet.Message.GetSnapshotRequest().GetPart())) })
	s.Start(lagging)
	waitUntil(t, s, func() bool { return s.GetStatus(lagging).ExecutedSequence >= sequence })
	require.Zero(t, chunkCount)
}

// The writes take a sixth of the link. A higher maxSnapshotCount only lengthens the run.
func TestReplicaCatchesUpIfWritesOfTransferExceedLeasedLog(t *testing.T) {
	t.Parallel()
	const lagging, megabits, maxSnapshotCount = 3, 10, 2
	options := DefaultOptions(4)
	options.NetworkLatency, options.MaxClockSkew, options.ValuePaddingBytes = 5*time.Millisecond, 30*time.Second, 400<<10
	options.Limits.RetainedLogBytes, options.CheckpointIntervalBlocks = 64<<10, 8
	s := startClusterWithOptions(t, options)
	s.Kill(lagging)
	for index := range 10 {
		requireSavedPut(t, s, 1+index%3)
	}
	s.options.ValuePaddingBytes, s.options.LinkBytesPerSecond = 4<<10, megabits*bytesPerMegabit
	s.scheduleEvery(20*time.Millisecond, func() { s.Put(0) })
	require.NoError(t, s.RunFor(time.Second))
	s.Start(lagging)
	hasCaughtUp := false
	require.NoError(t, s.RunUntil(time.Minute, func() bool {
		hasCaughtUp = s.GetStatus(lagging).ExecutedSequence+2 >= s.GetCommittedSequence()
		return hasCaughtUp || len(s.GetNotices(node.NoticeSnapshotInstalled)) > maxSnapshotCount
	}))
	require.True(t, hasCaughtUp)
	require.Positive(t, countSpillReads(s))
}
