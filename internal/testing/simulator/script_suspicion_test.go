package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// buildLocalOptions returns seven members on a local network.
func buildLocalOptions(liars ...int) Options {
	options := DefaultOptions(7)
	options.Liars, options.CheckpointIntervalBlocks = liars, 1024
	options.NetworkLatency, options.DiskLatency = 250*time.Microsecond, 500*time.Microsecond
	return options
}

// buildUnadmittedRequest returns a request under a key without a certificate, which changes nothing.
func buildUnadmittedRequest(s *Simulation, byteCount int) *operation.Request {
	return signUnadmittedRequest(s, &wire.RequestBody{Transaction: make([]byte, byteCount)})
}

func signUnadmittedRequest(s *Simulation, body *wire.RequestBody) *operation.Request {
	s.valueCount++
	body.SessionId, body.RequestNumber = make([]byte, operation.SessionIDSize), s.valueCount
	request := operation.SignRequest(s.genesis.ClusterID, signature.NewEd25519Signer(s.companies[0].GenerateKey()), body)
	s.model.writes[request.Digest] = &Write{name: "unadmitted", deadline: s.GetTime()}
	return request
}

// measureLongestWrite starts a write every 5 ms for duration, and returns the longest latency.
func measureLongestWrite(t *testing.T, s *Simulation, duration time.Duration) (longest time.Duration) {
	activeCount := 0
	for range duration / (5 * time.Millisecond) {
		startTime := s.now
		activeCount++
		s.PutFromIdleClient(0).onDone = func() { longest, activeCount = max(longest, s.now-startTime), activeCount-1 }
		require.NoError(t, s.RunFor(5*time.Millisecond))
	}
	waitUntil(t, s, func() bool { return activeCount == 0 })
	return longest
}

// keepWritesActive replaces each of activeCount writes when it ends, until totalCount have started.
func keepWritesActive(s *Simulation, activeCount, totalCount int) (doneCount *int) {
	doneCount = new(0)
	var startWrite func()
	startWrite = func() {
		if totalCount--; totalCount >= 0 {
			s.PutFromIdleClient(0).onDone = func() { *doneCount++; startWrite() }
		}
	}
	for range activeCount {
		startWrite()
	}
	return doneCount
}

func TestFailedPrimaryStallsWritesBriefly(t *testing.T) {
	t.Parallel()
	expectedRules := map[string]string{"pause": "V4", "power_loss": "V4", "delay": "V5"}
	for name, fail := range map[string]func(s *Simulation){
		"pause":      func(s *Simulation) { s.Pause(0) },
		"power_loss": func(s *Simulation) { s.Crash(0) },
		"delay": func(s *Simulation) {
			s.AddFilter(func(packet Packet) bool {
				isDelayed := packet.From == 0 && isMessageKind(packet, "proposal")
				if isDelayed {
					s.scheduleAfter(150*time.Millisecond, func() { s.Inject(packet) })
				}
				return !isDelayed
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startClusterWithOptions(t, buildLocalOptions())
			s.scheduleAfter(50*time.Millisecond, func() { fail(s) })
			require.Less(t, measureLongestWrite(t, s, 300*time.Millisecond), 150*time.Millisecond)
			require.Equal(t, 1, s.GetPrimary())
			require.Equal(t, expectedRules[name], s.GetNotices(node.NoticePrimarySuspected)[0].Rule)
		})
	}
}

func TestPauseOfAllReplicasDeposesNobody(t *testing.T) {
	t.Parallel()
	s := startClusterWithOptions(t, buildLocalOptions())
	s.scheduleAfter(50*time.Millisecond, func() {
		// The primary stops first and resumes last.
		s.scheduleAfter(time.Second+30*time.Millisecond, s.Pause(0))
		s.scheduleAfter(10*time.Millisecond, func() {
			for member := 1; member < 7; member++ {
				s.scheduleAfter(time.Second, s.Pause(member))
			}
		})
	})
	measureLongestWrite(t, s, 100*time.Millisecond)
	require.Empty(t, s.GetNotices(node.NoticePrimarySuspected))
}

func TestShortPausesOfPrimaryAreForgotten(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	for range 3 {
		s.scheduleAfter(85*time.Millisecond, s.Pause(0))
		requireSavedPut(t, s, 0)
		require.NoError(t, s.RunFor(time.Second))
	}
	require.Empty(t, s.GetNotices(node.NoticePrimarySuspected))
}

// The primary commits blocks without a break, none of which has room for the correct client's write.
func TestPrimaryThatCensorsBehindFullBlocksIsDeposedWithinSecond(t *testing.T) {
	t.Parallel()
	options := DefaultOptions(4)
	options.Liars = []int{0}
	s := startClusterWithOptions(t, options)
	dropMessages(s, func(packet Packet) bool { return packet.From == 0 && !isMessageKind(packet, "status") })
	require.NoError(t, s.RunFor(20*time.Millisecond))
	block, padding := s.GetCommittedBlock(s.GetCommittedSequence()), buildUnadmittedRequest(s, operation.FullBlockCost)
	firstSequence, write := block.Sequence, s.Put(0)
	for range time.Second / (50 * time.Millisecond) {
		block = operation.NewBlock(operation.BlockHeader{Rules: rules.Current, Sequence: block.Sequence + 1, Parent: block.Digest, Time: s.GetTime().UnixNano()}, []*operation.Request{padding})
		for backup := 1; backup < 4 && !write.IsDone; backup++ {
			s.Inject(Packet{From: 0, To: backup, Message: wrapProposal(s.SignBallot(0, buildBallot(wire.Phase_PHASE_PREPARE, 0, block)), block)})
		}
		require.NoError(t, s.RunFor(50*time.Millisecond))
	}
	require.True(t, s.GetCommittedBlock(firstSequence+5).IsFull())
	require.NotNil(t, write.Result)
	requireDeposedUnderV5(t, s)
}

// The primary alternates a late full block with a timely one, whose command the backups have queued.
func TestPrimaryThatAlternatesPaddedAndTimelyBlocksIsDeposedWithinSecond(t *testing.T) {
	t.Parallel()
	for _, paddingInterval := range []time.Duration{90 * time.Millisecond, 370 * time.Millisecond} {
		t.Run(fmt.Sprint(paddingInterval), func(t *testing.T) {
			options := DefaultOptions(7)
			options.Liars = []int{0}
			s := startClusterWithOptions(t, options)
			dropMessages(s, func(packet Packet) bool { return packet.From == 0 && !isMessageKind(packet, "status") })
			require.NoError(t, s.RunFor(20*time.Millisecond))
			block, padding := s.GetCommittedBlock(s.GetCommittedSequence()), buildUnadmittedRequest(s, operation.FullBlockCost)
			firstSequence, endTime, write := block.Sequence, s.now+time.Second, s.Put(0)
			broadcastMessage := func(message *wire.PeerMessage, delay time.Duration) {
				for backup := 1; backup < options.MemberCount && !write.IsDone; backup++ {
					s.Inject(Packet{From: 0, To: backup, Message: message})
				}
				require.NoError(t, s.RunFor(min(delay, endTime-s.now)))
			}
			proposeBlock := func(request *operation.Request, delay time.Duration) {
				block = operation.NewBlock(operation.BlockHeader{Rules: rules.Current, Sequence: block.Sequence + 1, Parent: block.Digest, Time: s.GetTime().UnixNano()}, []*operation.Request{request})
				broadcastMessage(wrapProposal(s.SignBallot(0, buildBallot(wire.Phase_PHASE_PREPARE, 0, block)), block), delay)
			}
			for s.now < endTime {
				proposeBlock(padding, 30*time.Millisecond)
				command := signUnadmittedRequest(s, &wire.RequestBody{MembershipCommand: []byte{1}})
				broadcastMessage(&wire.PeerMessage{Body: &wire.PeerMessage_OwnRequest{OwnRequest: command.Encoded}}, 5*time.Millisecond)
				proposeBlock(command, paddingInterval)
			}
			require.True(t, s.GetCommittedBlock(firstSequence+1).IsFull())
			require.True(t, s.GetCommittedBlock(firstSequence + 2).Requests[0].IsMembershipCommand())
			require.NotNil(t, write.Result)
			requireDeposedUnderV5(t, s)
		})
	}
}

// The liar fills its own queue at the primary, and is the first to forward a correct client's write.
func TestByzantineForwardsDoNotDeposeCorrectPrimary(t *testing.T) {
	t.Parallel()
	const liar = 6
	options := buildLocalOptions(liar)
	options.LaneLatencies[node.ExecutionLane] = 5 * time.Millisecond
	s := startClusterWithOptions(t, options)
	forward := func(request *operation.Request) {
		s.Inject(Packet{From: liar, To: 0, Message: &wire.PeerMessage{Body: &wire.PeerMessage_Forward{Forward: &wire.Forward{Requests: [][]byte{request.Encoded}}}}})
	}
	for range 2 {
		for range 20 {
			forward(buildUnadmittedRequest(s, wire.FullBlockBytes))
		}
		require.NoError(t, s.RunFor(12*time.Millisecond))
	}
	delayOtherMembers(s, liar, time.Millisecond)
	write := s.Put(0)
	waitUntil(t, s, func() bool { return write.Request != nil })
	forward(write.Request)
	require.NoError(t, s.RunUntil(100*time.Millisecond, func() bool { return write.IsDone }))
	require.NoError(t, s.RunFor(300*time.Millisecond))
	require.Empty(t, s.GetNotices(node.NoticePrimarySuspected))
}

// Two liars state that they are fast, and never vote. So every quorum needs two members with slow disks.
func TestLiarsCannotLowerTimeout(t *testing.T) {
	t.Parallel()
	for _, diskLatency := range []time.Duration{100 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(fmt.Sprint(diskLatency), func(t *testing.T) {
			s := startClusterWithOptions(t, buildLocalOptions(5, 6))
			dropMessages(s, func(packet Packet) bool { return packet.From >= 5 && !isMessageKind(packet, "status") })
			s.SetDiskLatency(3, diskLatency)
			s.SetDiskLatency(4, diskLatency)
			doneCount := keepWritesActive(s, 1, 5)
			require.NoError(t, s.RunUntil(time.Minute, func() bool { return *doneCount == 1 }))
			view := s.GetStatus(0).View
			require.NoError(t, s.RunUntil(time.Minute, func() bool { return *doneCount == 5 }))
			require.Equal(t, view, s.GetStatus(0).View)
		})
	}
}

func TestPrimaryWithExecutionBacklogKeepsProposingInBulkLoad(t *testing.T) {
	t.Parallel()
	options := DefaultOptions(4)
	options.ValuePaddingBytes = 260 << 10
	s := startClusterWithOptions(t, options)
	primary := s.companies[0].machine.process
	// A job that never ends blocks the primary's execution.
	primary.laneJobs[node.ExecutionLane] = append(primary.laneJobs[node.ExecutionLane], node.Job{})
	doneCount := keepWritesActive(s, 8, 64)
	waitUntil(t, s, func() bool { return *doneCount == 64 })
	require.Empty(t, s.GetNotices(node.NoticePrimarySuspected))
}

func TestPrimaryPausedInBulkLoadIsReplaced(t *testing.T) {
	t.Parallel()
	options := DefaultOptions(4)
	options.ValuePaddingBytes = 260 << 10
	s := startClusterWithOptions(t, options)
	doneCount := keepWritesActive(s, 16, 32)
	waitUntil(t, s, func() bool { return *doneCount > 0 })
	s.Pause(0)
	require.NoError(t, s.RunUntil(time.Second, func() bool { return *doneCount == 32 }))
	require.True(t, slices.ContainsFunc(s.GetNotices(node.NoticePrimarySuspected), func(notice Notice) bool { return notice.Member == 0 }))
}

// This is TestLiarsCannotLowerTimeout for a minute, in which commit latencies vary and expire.
func TestLiarsCauseFewViewChangesAtAnyWriteRate(t *testing.T) {
	t.Parallel()
	for _, diskLatency := range []time.Duration{60 * time.Millisecond, 100 * time.Millisecond} {
		for _, writeInterval := range []time.Duration{0, 3 * time.Second} {
			t.Run(fmt.Sprintf("disk_latency=%s,write_interval=%s", diskLatency, writeInterval), func(t *testing.T) {
				require.Less(t, countViewChangesOnSlowDisks(t, 0, diskLatency, writeInterval), uint64(5))
			})
		}
	}
}

// One sync in 50 takes up to 15 s here. The limit must hold for every seed, and about three in ten exceed it.
func TestVerySlowDisksOfBackupsCauseFewViewChanges(t *testing.T) {
	t.Parallel()
	for _, writeInterval := range []time.Duration{0, 3 * time.Second} {
		var viewChangeCount uint64
		for seed := uint64(0); seed < 30 && viewChangeCount < 5; seed++ {
			viewChangeCount = countViewChangesOnSlowDisks(t, seed, 1500*time.Millisecond, writeInterval)
		}
		require.LessOrEqual(t, viewChangeCount, uint64(10))
		knownbugtest.ExpectFailure(t, `is not less than "5"`, func(t require.TestingT) {
			require.Less(t, viewChangeCount, uint64(5))
		})
	}
}

// This keeps the bug of TestVerySlowDisksOfBackupsCauseFewViewChanges from becoming more frequent.
func TestVerySlowDisksOfBackupsCauseFewViewChangesForMostSeeds(t *testing.T) {
	t.Parallel()
	failedSeedCount := 0
	for seed := range uint64(20) {
		if countViewChangesOnSlowDisks(t, seed, 1500*time.Millisecond, 0) >= 5 {
			failedSeedCount++
		}
	}
	require.LessOrEqual(t, failedSeedCount, 6)
}

func countViewChangesOnSlowDisks(t *testing.T, seed uint64, diskLatency, writeInterval time.Duration) uint64 {
	options := DefaultOptions(7)
	options.Seed, options.Liars = seed, []int{5, 6}
	s := startClusterWithOptions(t, options)
	dropMessages(s, func(packet Packet) bool { return packet.From >= 5 && !isMessageKind(packet, "status") })
	s.SetDiskLatency(3, diskLatency)
	s.SetDiskLatency(4, diskLatency)
	require.NoError(t, s.RunFor(5*time.Second))
	initialView, longest := s.GetStatus(0).View, time.Duration(0)
	for endTime := s.now + time.Minute; s.now < endTime; require.NoError(t, s.RunFor(writeInterval)) {
		startTime, write := s.now, s.Put(0)
		require.NoError(t, s.RunUntil(time.Minute, func() bool { return write.IsDone }))
		longest = max(longest, s.now-startTime)
	}
	t.Logf("seed=%d view_change_count=%d longest_write=%s", seed, s.GetStatus(0).View-initialView, longest)
	return s.GetStatus(0).View - initialView
}

// No replica is faulty, and all have the same distribution of checkpoint times.
func TestBulkLoadWithSlowCheckpointsDeposesNobody(t *testing.T) {
	t.Parallel()
	options := DefaultOptions(7)
	options.Seed, options.ValuePaddingBytes, options.CheckpointIntervalBlocks, options.NetworkLatency = 0, 260<<10, 24, 250*time.Microsecond
	options.LaneLatencies[node.ExecutionLane], options.LaneLatencies[node.CheckpointLane] = 5*time.Millisecond, 400*time.Millisecond
	s := startClusterWithOptions(t, options)
	doneCount := keepWritesActive(s, 96, 900)
	require.NoError(t, s.RunUntil(time.Minute, func() bool { return *doneCount == 900 }))
	require.Zero(t, s.GetStatus(0).View)
}

// An outage delays one commit. The next two primaries then send only statuses, which state slow disks.
func TestLiarsCannotKeepTimeoutOfOutage(t *testing.T) {
	t.Parallel()
	liars := []int{0, 1}
	s := startClusterWithOptions(t, buildLocalOptions(liars...))
	rewriteStatuses(s, liars, func(_ int, status *wire.Status) { status.RequestedView, status.DiskLatencyNs = 0, int64(time.Minute) })
	hasOutageBegun := false
	dropMessages(s, func(packet Packet) bool {
		if isMessageKind(packet, "commit") && !hasOutageBegun {
			hasOutageBegun = true
			for member := range 7 {
				s.scheduleAfter(0, func() { s.scheduleAfter(3*time.Second, s.Pause(member)) })
			}
		}
		return hasOutageBegun && slices.Contains(liars, packet.From) && !isMessageKind(packet, "status")
	})
	requireSavedPut(t, s, 0)
	write := s.Put(0)
	require.NoError(t, s.RunUntil(1500*time.Millisecond, func() bool { return write.IsDone }))
	require.EqualValues(t, len(liars), s.GetStatus(6).View)
}
