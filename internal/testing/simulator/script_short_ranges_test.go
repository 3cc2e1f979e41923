package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A range ends with its epoch, so a log of short epochs shows only a small part of the link's rate.
func TestC8DelayedStatusesDoNotStallCatchUpOverShortEpochs(t *testing.T) {
	t.Parallel()
	const lagging, epochCount = 3, 30
	options := DefaultOptions(4)
	options.NetworkLatency, options.CheckpointIntervalBlocks = 25*time.Millisecond, 10_000
	s := startClusterWithOptions(t, options)
	s.Kill(lagging)
	for index := range epochCount {
		rotateKeys(t, s, index%lagging)
	}
	s.Start(lagging)
	waitUntil(t, s, func() bool { return s.GetStatus(lagging).Epoch.Number >= 3 })
	delayStatusEchoes(s, lagging)
	startTime := s.now
	require.NoError(t, s.RunUntil(time.Minute, func() bool { return s.GetStatus(lagging).Epoch.Number >= epochCount }))
	require.Less(t, s.now-startTime, epochCount*4*options.NetworkLatency, "each range takes two round trips")
}

// delayStatusEchoes adds 100 ms to the round trips that member lagging measures to members 0 to 2.
func delayStatusEchoes(s *Simulation, lagging int) {
	rewriteStatuses(s, []int{0, 1, 2}, func(to int, status *wire.Status) {
		if to == lagging && status.EchoTimeNs > int64(100*time.Millisecond) {
			status.EchoTimeNs -= int64(100 * time.Millisecond)
		}
	})
}

// The link has no limit, and the statuses are delayed before the replica has measured any delivery rate.
func TestC8DelayedStatusesDoNotStallCatchUpOverLargeBlocks(t *testing.T) {
	t.Parallel()
	const lagging, blockCount = 3, 30
	options := DefaultOptions(4)
	options.NetworkLatency, options.ValuePaddingBytes = 25*time.Millisecond, 150<<10
	options.Limits, options.CheckpointIntervalBlocks = node.DefaultLimits(), 1<<30
	s := startClusterWithOptions(t, options)
	s.Kill(lagging)
	for index := range blockCount {
		requireSavedPut(t, s, index%KeyCount)
		rotateKeys(t, s, index%lagging)
	}
	sequence := s.GetCommittedSequence()
	dropMessages(s, func(packet Packet) bool { return packet.To == lagging && !isMessageKind(packet, "status") })
	s.Start(lagging)
	require.NoError(t, s.RunFor(500*time.Millisecond))
	s.Heal()
	delayStatusEchoes(s, lagging)
	startTime := s.now
	require.NoError(t, s.RunUntil(2*time.Minute, func() bool { return s.GetStatus(lagging).ExecutedSequence >= sequence }))
	require.Less(t, s.now-startTime, blockCount*12*options.NetworkLatency, "each range takes six round trips")
}
