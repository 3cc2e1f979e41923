package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/knownbugtest"
	"github.com/rivenmoor/heptad/internal/node"
)

// startWithBacklogOnSlowDownlink writes 4 Mbit/s, and starts the last member after it has missed 10 s of that.
func startWithBacklogOnSlowDownlink(t *testing.T, megabits int) (s *Simulation, lagging int, hasCaughtUp func() bool) {
	options := DefaultOptions(4)
	options.Limits, options.MaxClockSkew, options.ValuePaddingBytes, options.CheckpointIntervalBlocks = node.DefaultLimits(), 30*time.Second, 10<<10, 512
	options.NetworkLatency, options.LinkBytesPerSecond = 2*time.Millisecond, 1000*bytesPerMegabit
	s, lagging = startClusterWithOptions(t, options), 3
	s.Kill(lagging)
	s.companies[lagging].machine.downlinkBytesPerSecond = megabits * bytesPerMegabit
	s.scheduleEvery(20*time.Millisecond, func() { s.Put(0) })
	require.NoError(t, s.RunFor(10*time.Second))
	s.Start(lagging)
	return s, lagging, func() bool { return s.GetStatus(lagging).ExecutedSequence+64 >= s.GetCommittedSequence() }
}

func TestO9LogIsFetchedWithoutProposalsOrSnapshotOnSlowDownlink(t *testing.T) {
	s, _, hasCaughtUp := startWithBacklogOnSlowDownlink(t, 10)
	observeMessages(s, func(packet Packet) { require.Nil(t, packet.Message.GetSnapshotRequest()) })
	require.NoError(t, s.RunUntil(25*time.Second, hasCaughtUp))
}

// Within the blocks that it holds, the replica gets the proposals beside the log.
func TestReplicaCatchesUpIfDownlinkIsBelowTwiceTheWrites(t *testing.T) {
	s, lagging, hasCaughtUp := startWithBacklogOnSlowDownlink(t, 7)
	require.NoError(t, s.RunFor(40*time.Second))
	require.Less(t, s.GetCommittedSequence()-s.GetStatus(lagging).ExecutedSequence, uint64(500))
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.True(t, hasCaughtUp()) })
}

func TestC2NoSnapshotSharesFastLinkThatLimitsLog(t *testing.T) {
	const valueCount, valueBytes, megabits = 150, 256 << 10, 100
	options := buildLocalOptions()
	options.Limits, options.MaxClockSkew, options.ValuePaddingBytes, options.CheckpointIntervalBlocks = node.DefaultLimits(), 30*time.Second, valueBytes, 128
	s, lagging := startClusterWithOptions(t, options), 6
	s.Kill(lagging)
	for range valueCount {
		requireSavedPut(t, s, 0)
	}
	// These keep the lag above 64 blocks until the large values have arrived.
	s.options.ValuePaddingBytes = 0
	for range 70 {
		requireSavedPut(t, s, 1)
	}
	s.options.LinkBytesPerSecond = megabits * bytesPerMegabit
	observeMessages(s, func(packet Packet) { require.Nil(t, packet.Message.GetSnapshotRequest()) })
	sequence := s.GetCommittedSequence()
	s.Start(lagging)
	require.NoError(t, s.RunUntil(computeTransferLimit(valueCount*valueBytes, megabits), func() bool { return s.GetStatus(lagging).ExecutedSequence >= sequence }))
}
