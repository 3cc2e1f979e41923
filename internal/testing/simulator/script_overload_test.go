package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestV5OverloadedPrimaryIsNotSuspected(t *testing.T) {
	t.Parallel()
	options := DefaultOptions(4)
	options.Seed = 1
	options.ValuePaddingBytes, options.LaneLatencies[node.ExecutionLane] = 250<<10, 60*time.Millisecond
	s := startClusterWithOptions(t, options)
	forwardCount := 0
	observeMessages(s, func(packet Packet) { forwardCount += len(packet.Message.GetForward().GetDigests()) })
	// About 60 MiB/s are offered to replicas that execute about 15 MiB/s.
	var writes []*Write
	for range 110 {
		writes = append(writes, s.PutFromIdleClient(0))
		require.NoError(t, s.RunFor(4*time.Millisecond))
	}
	startTime, timeout := s.GetTime(), s.GetStatus(1).Timeout
	waitUntil(t, s, func() bool { return !slices.ContainsFunc(writes, func(write *Write) bool { return !write.IsDone }) })
	require.Positive(t, forwardCount)
	require.Greater(t, s.GetTime().Sub(startTime), timeout, "the backlog must outlast the timeout")
	require.Empty(t, s.GetNotices(node.NoticePrimarySuspected))
	requireVersion(t, s, 0, uint64(1+len(writes)))
}

// transferLargeWrites saves ten writes from ten hosts, one per writeInterval, over slow connections of the primary.
func transferLargeWrites(t *testing.T, transferTimePerMiB, writeInterval time.Duration) *Simulation {
	options := DefaultOptions(4)
	options.ValuePaddingBytes = 250 << 10
	s := startClusterWithOptions(t, options)
	// Each connection of the primary transfers its messages in order.
	idleTimes := make([]time.Duration, options.MemberCount)
	s.AddFilter(func(packet Packet) bool {
		if packet.From != 0 {
			return true
		}
		idleTimes[packet.To] = max(idleTimes[packet.To], s.now) + transferTimePerMiB*time.Duration(packet.Message.SizeVT())>>20
		s.scheduleAfter(idleTimes[packet.To]-s.now, func() { s.Inject(packet) })
		return false
	})
	var writes []*Write
	for range 10 {
		writes = append(writes, s.PutFromIdleClient(0))
		require.NoError(t, s.RunFor(writeInterval))
	}
	waitUntil(t, s, func() bool { return !slices.ContainsFunc(writes, func(write *Write) bool { return !write.IsDone }) })
	requireVersion(t, s, 0, uint64(1+len(writes)))
	return s
}

func TestO1LaggingCheckpointsSlowLargeWritesWithoutStoppingThem(t *testing.T) {
	t.Parallel()
	options := DefaultOptions(4)
	options.ValuePaddingBytes, options.LaneLatencies[node.CheckpointLane] = 250<<10, 5*time.Second
	s := startClusterWithOptions(t, options)
	measureWrites := func() time.Duration {
		startTime, writes := s.GetTime(), make([]*Write, 10)
		for index := range writes {
			writes[index] = s.PutFromIdleClient(0)
		}
		waitUntil(t, s, func() bool { return !slices.ContainsFunc(writes, func(write *Write) bool { return !write.IsDone }) })
		return s.GetTime().Sub(startTime)
	}
	measureWrites()
	require.Less(t, measureWrites(), 50*time.Millisecond)
	for s.GetStatus(0).ExecutedSequence < 2*options.CheckpointIntervalBlocks {
		measureWrites()
	}
	require.Zero(t, s.GetStatus(0).CheckpointSequence)
	require.InDelta(t, 200, measureWrites().Milliseconds(), 60)
	require.Empty(t, s.GetNotices(node.NoticePrimarySuspected))
}

// Only the primary's checkpoints lag. Every company writes 4 MiB, and company 0 does so in requests of putCount puts.
func TestV5ThrottlingPrimaryIsNotSuspectedForLargeRequests(t *testing.T) {
	t.Parallel()
	for _, putCount := range []int{4, 8} {
		options := buildLocalOptions()
		options.ValuePaddingBytes, options.CheckpointIntervalBlocks = 250<<10, 100
		s := startClusterWithOptions(t, options)
		primary := s.companies[0].machine.process
		primary.laneJobs[node.CheckpointLane] = append(primary.laneJobs[node.CheckpointLane], node.Job{}) // It never ends.
		require.NoError(t, s.RunUntil(time.Minute, func() bool { return s.GetStatus(0).ExecutedSequence >= 2*options.CheckpointIntervalBlocks }))
		startTime, writes := s.now, []*Write{}
		for _, owner := range s.companies[:options.MemberCount] {
			for range 16 / putCount {
				write := s.startWrite(owner.operator, s.buildTransaction(slices.Repeat([]*wire.Operation{s.buildPut(0, nil)}, putCount)...), nil, longDeadline)
				write.transaction, writes = nil, append(writes, write) // The model has no grants, so it cannot predict CODE_DENIED.
			}
			putCount = 1
		}
		waitUntil(t, s, func() bool { return !slices.ContainsFunc(writes, func(write *Write) bool { return !write.IsDone }) })
		require.Empty(t, s.GetNotices(node.NoticePrimarySuspected))
		require.Greater(t, s.now-startTime, 500*time.Millisecond, "the primary must still throttle")
	}
}

func TestV4AllowsTimeToTransferFullBlocks(t *testing.T) {
	t.Parallel()
	require.Empty(t, transferLargeWrites(t, 250*time.Millisecond, 5*time.Millisecond).GetNotices(node.NoticePrimarySuspected))
}

// Simultaneous writes reach the replicas in different orders, so a backup may time the last one in the pipeline.
// At 4 MiB/s that exceeds the bound of V5, which may cost a view change but no write.
func TestV5AllowsTimeToTransferWholePipeline(t *testing.T) {
	t.Parallel()
	require.Empty(t, transferLargeWrites(t, 170*time.Millisecond, 0).GetNotices(node.NoticePrimarySuspected))
	transferLargeWrites(t, 250*time.Millisecond, 0)
}

// countMessagesOfWrites starts a write every millisecond, and counts the proposals and the forwarded requests.
func countMessagesOfWrites(t *testing.T, options Options, proposalDelay time.Duration) (proposalCount, forwardCount int) {
	s := startClusterWithOptions(t, options)
	s.AddFilter(func(packet Packet) bool {
		if forwardCount += len(packet.Message.GetForward().GetRequests()); packet.Message.GetProposal() == nil {
			return true
		}
		proposalCount++
		s.scheduleAfter(proposalDelay, func() { s.Inject(packet) })
		return false
	})
	for range 45 {
		s.PutFromIdleClient(0)
		require.NoError(t, s.RunFor(time.Millisecond))
	}
	return proposalCount, forwardCount
}

func TestV5SaturatedBackupWaitsLongerForPrimary(t *testing.T) {
	t.Parallel()
	for _, isSaturated := range []bool{false, true} {
		options := buildLocalOptions()
		options.IsSaturated = isSaturated
		_, forwardCount := countMessagesOfWrites(t, options, 60*time.Millisecond)
		require.Equal(t, isSaturated, forwardCount == 0, "forward_count=%d", forwardCount)
	}
}

func TestPrimaryWithOneCoreProposesFewerBlocks(t *testing.T) {
	t.Parallel()
	options := buildLocalOptions()
	defaultCount, _ := countMessagesOfWrites(t, options, 0)
	options.CoreCount = 1
	proposalCount, _ := countMessagesOfWrites(t, options, 0)
	require.Less(t, proposalCount, defaultCount*2/3)
	options.IsSaturated = true
	saturatedCount, _ := countMessagesOfWrites(t, options, 0)
	require.Less(t, saturatedCount, proposalCount)
}
