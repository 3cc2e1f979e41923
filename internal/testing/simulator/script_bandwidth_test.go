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

func startClusterOnSlowLinks(t *testing.T, memberCount int, liars ...int) *Simulation {
	t.Helper()
	options := DefaultOptions(memberCount)
	options.Limits, options.CheckpointIntervalBlocks, options.MaxClockSkew = node.DefaultLimits(), 1<<30, 30*time.Second
	options.NetworkLatency, options.Liars = 25*time.Millisecond, liars
	s := startClusterWithOptions(t, options)
	require.NoError(t, s.RunFor(time.Second))
	return s
}

func computeTransferLimit(byteCount, megabits int) time.Duration {
	return 3*time.Duration(byteCount)*time.Second/time.Duration(megabits*bytesPerMegabit) + 5*time.Second
}

func TestO9LargePutCrossesSlowLinksOnce(t *testing.T) {
	t.Parallel()
	const valueBytes, backupCount = 1000 << 10, 6
	for _, megabits := range []int{10, 50} {
		for _, isPrimaryBlocked := range []bool{false, true} {
			t.Run(fmt.Sprintf("mbit=%d,is_primary_blocked=%t", megabits, isPrimaryBlocked), func(t *testing.T) {
				s := startClusterOnSlowLinks(t, 1+backupCount)
				s.options.LinkBytesPerSecond, s.options.ValuePaddingBytes = megabits*bytesPerMegabit, valueBytes
				if isPrimaryBlocked {
					s.BlockClients(0)
				}
				write := s.Put(0)
				require.NoError(t, s.RunUntil(computeTransferLimit(backupCount*valueBytes, megabits), func() bool { return write.IsDone }))
				require.Empty(t, s.GetNotices(node.NoticeViewEntered))
				require.Less(t, s.companies[1].machine.process.receivedBytes, 2*valueBytes)
				require.Less(t, s.companies[0].machine.process.receivedBytes, (backupCount+1)*valueBytes)
			})
		}
	}
}

func TestO9CatchUpOnSlowLinkFetchesLittleTwice(t *testing.T) {
	t.Parallel()
	const lagging, megabits, missedBytes = 3, 10, 20 << 20
	for name, testCase := range map[string]struct {
		blockCount int
		isWiped    bool
		seed       uint64
	}{
		"few blocks": {blockCount: 24}, "many blocks": {blockCount: 200}, "snapshot": {blockCount: 24, isWiped: true},
		"first request times out": {blockCount: 24, seed: 2},
	} {
		t.Run(name, func(t *testing.T) {
			options := DefaultOptions(4)
			options.Seed += testCase.seed
			options.NetworkLatency, options.MaxClockSkew, options.ValuePaddingBytes = 25*time.Millisecond, 30*time.Second, missedBytes/testCase.blockCount
			if !testCase.isWiped {
				options.Limits, options.CheckpointIntervalBlocks = node.DefaultLimits(), 1<<30
			}
			s := startClusterWithOptions(t, options)
			s.Kill(lagging)
			for index := range testCase.blockCount {
				requireSavedPut(t, s, index%KeyCount)
			}
			if testCase.isWiped {
				require.NoError(t, s.RunFor(40*time.Second))
				s.Wipe(lagging)
			}
			s.options.LinkBytesPerSecond = megabits * bytesPerMegabit
			s.Start(lagging)
			sequence := s.GetCommittedSequence()
			require.NoError(t, s.RunUntil(computeTransferLimit(missedBytes, megabits), func() bool { return s.GetStatus(lagging).ExecutedSequence >= sequence }))
			require.Equal(t, testCase.isWiped, hasNotice(s, lagging, node.NoticeSnapshotInstalled, "C2"))
			require.Less(t, s.companies[lagging].machine.process.receivedBytes, missedBytes*3/2)
			require.Empty(t, s.GetNotices(node.NoticeViewEntered))
		})
	}
}

func TestO9PrimaryThatTricklesBytesIsReplaced(t *testing.T) {
	t.Parallel()
	for bytesPerSecond, limit := range map[int]time.Duration{16 << 10: 5 * time.Second, 1 << 20: 25 * time.Second} {
		s := startClusterOnSlowLinks(t, 4, 0)
		dropMessages(s, func(packet Packet) bool { return packet.From == 0 && !isMessageKind(packet, "status") })
		s.scheduleEvery(50*time.Millisecond, func() {
			for _, backup := range s.machines[1:] {
				backup.process.handleEvent(node.BytesArriving{Member: 0, ByteCount: bytesPerSecond / 20})
			}
		})
		write := s.Put(0)
		require.NoError(t, s.RunUntil(limit, func() bool { return write.IsDone }), "bytes_per_second=%d", bytesPerSecond)
	}
}

// Simultaneous writes reach the replicas in different orders, so a backup times the last one in the pipeline.
func TestO9SimultaneousLargeWritesRaiseNoSuspicion(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		megabits, valueBytes int
		latency              time.Duration
	}{{20, 750 << 10, 25 * time.Millisecond}, {100, 1000 << 10, 25 * time.Millisecond}, {100, 250 << 10, time.Millisecond}} {
		options := DefaultOptions(4)
		options.NetworkLatency, options.MaxClockSkew = testCase.latency, 30*time.Second
		s := startClusterWithOptions(t, options)
		s.options.LinkBytesPerSecond, s.options.ValuePaddingBytes = testCase.megabits*bytesPerMegabit, testCase.valueBytes
		var writes []*Write
		for range 10 {
			writes = append(writes, s.PutFromIdleClient(0))
		}
		require.NoError(t, s.RunUntil(time.Minute, func() bool { return !slices.ContainsFunc(writes, func(write *Write) bool { return !write.IsDone }) }))
		require.Empty(t, s.GetNotices(node.NoticePrimarySuspected), "%+v", testCase)
	}
}

// The writes of one transfer exceed the retained log. The link is cut once in the transfer, and once in the replay of the log.
func TestC2TransferThatOutlastsRetainedLogIsTheOnlyOne(t *testing.T) {
	t.Parallel()
	requireSingleTransferAcrossCuts(t, time.Second)
}

func TestC2TransferOutlastsLongCut(t *testing.T) {
	t.Parallel()
	requireSingleTransferAcrossCuts(t, 17*time.Second)
}

func requireSingleTransferAcrossCuts(t *testing.T, firstCutDuration time.Duration) {
	const lagging, megabits = 3, 10
	options := DefaultOptions(4)
	options.NetworkLatency, options.MaxClockSkew, options.ValuePaddingBytes = 5*time.Millisecond, 30*time.Second, 400<<10
	options.Limits.RetainedLogBytes, options.CheckpointIntervalBlocks = 64<<10, 32
	s := startClusterWithOptions(t, options)
	s.Kill(lagging)
	for index := range 10 {
		requireSavedPut(t, s, 1+index%3)
	}
	s.options.ValuePaddingBytes, s.options.LinkBytesPerSecond = 4<<10, megabits*bytesPerMegabit
	s.scheduleEvery(20*time.Millisecond, func() { s.Put(0) })
	require.NoError(t, s.RunFor(3*time.Second))
	s.Start(lagging)
	cutLink := func(duration time.Duration) {
		s.Partition(lagging)
		for _, target := range s.machines {
			for _, open := range s.listOutboundConnections(target.process, -1) {
				if open.sender.member == lagging || open.receiver.member == lagging {
					s.closeConnection(open)
				}
			}
		}
		require.NoError(t, s.RunFor(duration))
		s.Heal()
	}
	var firstCheckpoint uint64
	observeMessages(s, func(packet Packet) {
		if request := packet.Message.GetSnapshotRequest(); request.GetPart() > 2 {
			firstCheckpoint = request.Sequence
		}
	})
	require.NoError(t, s.RunUntil(20*time.Second, func() bool { return firstCheckpoint != 0 }))
	expectedDetail := fmt.Sprintf("sequence=%d ", firstCheckpoint)
	cutLink(firstCutDuration)
	require.NoError(t, s.RunUntil(20*time.Second, func() bool { return hasNotice(s, lagging, node.NoticeSnapshotInstalled, "C2") }))
	require.NoError(t, s.RunFor(100*time.Millisecond))
	cutLink(time.Second)
	require.NoError(t, s.RunUntil(30*time.Second, func() bool { return s.GetStatus(lagging).ExecutedSequence+10 >= s.GetCommittedSequence() }))
	require.Len(t, s.GetNotices(node.NoticeSnapshotInstalled), 1)
	require.Contains(t, s.GetNotices(node.NoticeSnapshotInstalled)[0].Detail, expectedDetail)
}

func TestC2LeaseKeepsLogInProportionToState(t *testing.T) {
	t.Parallel()
	const liar = 3
	s := startCluster(t, 4, liar)
	rewriteStatuses(s, []int{liar}, func(_ int, status *wire.Status) { status.LeasedLogSequence = 1 })
	var logStartSequence uint64
	observeMessages(s, func(packet Packet) {
		if status := packet.Message.GetStatus(); status != nil && packet.From == 0 {
			logStartSequence = status.LogStartSequence
		}
	})
	require.NoError(t, s.RunFor(10*time.Second))
	require.Greater(t, logStartSequence, s.GetCommittedSequence()/2)
}

func TestO9TricklingBytesCauseFewStatuses(t *testing.T) {
	t.Parallel()
	const liar, receiver = 3, 1
	s := startClusterOnSlowLinks(t, 4, liar)
	statusCounts := make([]int, 4)
	observeMessages(s, func(packet Packet) {
		if packet.From == receiver && packet.Message.GetStatus() != nil {
			statusCounts[packet.To]++
		}
	})
	s.scheduleEvery(10*time.Millisecond, func() {
		s.companies[receiver].machine.process.handleEvent(node.BytesArriving{Member: liar, ByteCount: 1})
	})
	require.NoError(t, s.RunFor(time.Second))
	require.LessOrEqual(t, statusCounts[0], 20)
	require.LessOrEqual(t, statusCounts[liar], 40)
	require.Greater(t, statusCounts[liar], statusCounts[0], "the sender of a transfer is told of it at once")
}

// startWithLaggingReplica leaves the last of seven members stopped and writeCount blocks behind.
func startWithLaggingReplica(t *testing.T, writeCount, valueBytes int) (s *Simulation, lagging int) {
	options := buildLocalOptions()
	options.Limits, options.MaxClockSkew, options.ValuePaddingBytes = node.DefaultLimits(), 30*time.Second, valueBytes
	s, lagging = startClusterWithOptions(t, options), 6
	s.Kill(lagging)
	for range writeCount {
		requireSavedPut(t, s, 0)
	}
	return s, lagging
}

// A replica whose log request has failed also asks for votes. On a slow link, they kept every response from arriving.
func TestO7ResentVotesAreLimitedInRate(t *testing.T) {
	t.Parallel()
	s, lagging := startWithLaggingReplica(t, 50, 0)
	dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, "log_response", "block_response") })
	voteCount := 0
	observeMessages(s, func(packet Packet) {
		if packet.From == 1 && packet.To == lagging && isMessageKind(packet, "prepare", "commit") {
			voteCount++
		}
	})
	s.Start(lagging)
	require.NoError(t, s.RunFor(4*time.Second))
	require.Greater(t, voteCount, 200)
	require.Less(t, voteCount, 700)
}

// A log response of the primary looks like a proposal that is arriving.
func TestC1CatchUpFromPrimaryFetchesNoBlockTwice(t *testing.T) {
	t.Parallel()
	const valueCount, valueBytes, megabits = 12, 1000 << 10, 10
	s, lagging := startWithLaggingReplica(t, valueCount, valueBytes)
	s.options.LinkBytesPerSecond = megabits * bytesPerMegabit
	target, hasLogResponse, lateRequestCount := s.GetCommittedSequence(), false, 0
	observeMessages(s, func(packet Packet) {
		hasLogResponse = hasLogResponse || isMessageKind(packet, "log_response")
		if request := packet.Message.GetBlockRequest(); hasLogResponse && request != nil && request.Sequence <= target {
			lateRequestCount++
		}
	})
	s.Start(lagging)
	require.NoError(t, s.RunUntil(computeTransferLimit(valueCount*valueBytes, megabits), func() bool { return s.GetStatus(lagging).ExecutedSequence >= target }))
	require.Zero(t, lateRequestCount)
}

// Each part takes longer than the stall timeout, and the connections stay open while nothing arrives.
func TestC2SilentOutageIsNoStallOfTransfer(t *testing.T) {
	t.Parallel()
	const lagging = 3
	options := DefaultOptions(4)
	options.MaxClockSkew, options.ValuePaddingBytes, options.CheckpointIntervalBlocks = 30*time.Second, 900<<10, 8
	s := startClusterWithOptions(t, options)
	s.Kill(lagging)
	for index := range 16 {
		requireSavedPut(t, s, index%4)
	}
	require.NoError(t, s.RunFor(time.Second))
	s.options.LinkBytesPerSecond = 10 * bytesPerMegabit
	dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, "block_request", "log_request") })
	manifestCount := 0
	observeMessages(s, func(packet Packet) {
		if response := packet.Message.GetSnapshotResponse(); response != nil && response.Part == 0 {
			manifestCount++
		}
	})
	s.Start(lagging)
	require.NoError(t, s.RunFor(2100*time.Millisecond))
	require.Equal(t, 1, manifestCount)
	s.options.LinkBytesPerSecond = 1
	require.NoError(t, s.RunFor(1400*time.Millisecond))
	s.options.LinkBytesPerSecond = 100 * bytesPerMegabit
	require.NoError(t, s.RunUntil(20*time.Second, func() bool { return hasNotice(s, lagging, node.NoticeSnapshotInstalled, "C2") }))
	require.Equal(t, 1, manifestCount)
}

// The host does not reach the primary, so the backups forward the put over the slow links.
func TestLargePutOnVerySlowLinksReplacesNoPrimary(t *testing.T) {
	t.Parallel()
	s := startClusterOnSlowLinks(t, 7)
	s.options.LinkBytesPerSecond, s.options.ValuePaddingBytes = 2*bytesPerMegabit, 1000<<10
	s.BlockClients(0)
	write := s.Put(0)
	require.NoError(t, s.RunUntil(2*time.Minute, func() bool { return write.IsDone }))
	knownbugtest.ExpectFailure(t, `^Should be zero, but was [12]$`, func(t require.TestingT) {
		require.Zero(t, s.GetStatus(1).View)
	})
}

// Known issue: the backups cannot tell this primary from one that imitates a slow link.
func TestO9SmallWritesBehindLargeBodyReplaceNoPrimary(t *testing.T) {
	t.Parallel()
	s := startClusterOnSlowLinks(t, 7)
	writer := startDirectWriter(t, s)
	s.options.LinkBytesPerSecond, s.options.ValuePaddingBytes = 10*bytesPerMegabit, 1000<<10
	writer.isWithheld = func(member int) bool { return member != 0 }
	writer.startPut()
	s.options.ValuePaddingBytes, writer.isWithheld, writer.interval = 0, nil, 100*time.Millisecond
	writer.measureLatencies(t, 6*time.Second)
	knownbugtest.ExpectFailure(t, `^Should be zero, but was [12]$`, func(t require.TestingT) {
		require.Zero(t, s.GetStatus(1).View)
	})
}
