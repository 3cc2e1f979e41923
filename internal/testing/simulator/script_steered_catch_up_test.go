package simulator

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Members 0 to 2 execute a barrier that 3 and 4 miss. Of those three, only 0 executes the next checkpoint, and the
// Byzantine members state it only to 1. If 1 installed it, 3 and 4 would find neither c statements nor c confirmations.
func TestC2UncertifiedCheckpointIsNotInstalled(t *testing.T) {
	t.Parallel()
	const receiver, checkpointSequence = 1, 32
	for _, restartCount := range []int{0, 2} {
		t.Run(fmt.Sprint("restart_count=", restartCount), func(t *testing.T) {
			options := DefaultOptions(7)
			options.Liars, options.CheckpointIntervalBlocks = []int{5, 6}, checkpointSequence
			s := startClusterWithOptions(t, options)
			s.Kill(3)
			s.Kill(4)
			rotateKeys(t, s, 5)
			withholdCommits(s, map[int]uint64{0: math.MaxUint64, 1: checkpointSequence - 1, 2: checkpointSequence - 1})
			rewriteStatuses(s, options.Liars, func(to int, status *wire.Status) {
				if status.LogStartSequence = status.ExecutedSequence + 1; to != receiver {
					status.Checkpoints = nil
				}
			})
			waitUntil(t, s, func() bool { return len(s.machines[receiver].disk.statedCheckpoints) > 0 })
			require.NoError(t, s.RunFor(2*time.Second), "C2 violated")
			require.Less(t, s.GetStatus(receiver).ExecutedSequence, uint64(checkpointSequence))
			s.Kill(5)
			s.Kill(6)
			for range restartCount {
				require.NoError(t, s.RunFor(time.Second))
				s.Kill(receiver)
				s.Start(receiver)
			}
			requireServiceOfCorrectMembers(t, s)
		})
	}
}

// withholdCommits makes members 5 and 6 send each other member no COMMIT beyond its entry of lastCommits, and no block.
func withholdCommits(s *Simulation, lastCommits map[int]uint64) {
	dropMessages(s, func(packet Packet) bool {
		isLateCommit := packet.Message.GetCommit().GetBallot().GetSequence() > lastCommits[packet.To]
		isWithheld := isLateCommit || isMessageKind(packet, "executed_answer", "log_response")
		return packet.From >= 5 && packet.To < 5 && isWithheld
	})
}

// requireServiceOfCorrectMembers starts those of members 0 to 4 that are stopped, and requires a saved put.
func requireServiceOfCorrectMembers(t *testing.T, s *Simulation) {
	t.Helper()
	for member := range 5 {
		s.Start(member)
	}
	write := s.PutFromIdleClient(1)
	require.NoError(t, s.RunUntil(stepTimeout, func() bool { return write.IsDone }), "C10 violated")
	require.Equal(t, wire.Code_CODE_OK, write.Result.GetCode())
}

// While 3 and 4 are down, the Byzantine members state no checkpoint, and lead 0, 1 and 2 to different later ones. They
// then state one that those have long passed, and stop. With many puts, the retention reaches its limit first.
func TestC10LateStatementsLeaveCatchUpPoint(t *testing.T) {
	t.Parallel()
	for _, putCount := range []int{10, 400} {
		t.Run(fmt.Sprint("put_count=", putCount), func(t *testing.T) {
			t.Parallel()
			options := DefaultOptions(7)
			options.Liars, options.CheckpointIntervalBlocks = []int{5, 6}, 2
			s := startClusterWithOptions(t, options)
			s.Kill(3)
			s.Kill(4)
			rotateKeys(t, s, 5)
			statedSequences := map[int]uint64{}
			rewriteStatuses(s, options.Liars, func(to int, status *wire.Status) {
				status.LogStartSequence, status.Checkpoints = status.ExecutedSequence+1, nil
				if entry := s.ledger.findEntry(statedSequences[to]); entry != nil && entry.stateDigest != nil {
					status.Checkpoints = []*wire.Checkpoint{{Sequence: entry.block.Sequence, StateDigest: entry.stateDigest}}
				}
			})
			for range putCount {
				requireSavedPut(t, s, 0)
			}
			withheld := s.GetStatus(0).CheckpointSequence + 2
			withholdCommits(s, map[int]uint64{0: math.MaxUint64, 1: withheld, 2: withheld})
			waitUntil(t, s, func() bool { return s.GetStatus(0).CheckpointSequence >= withheld+10 })
			require.Less(t, len(s.machines[0].disk.statedCheckpoints), 150, "C10 violated: the retention is unbounded")
			statedSequences[1], statedSequences[2] = withheld+6, withheld+8
			require.NoError(t, s.RunFor(time.Second), "C10 violated")
			statedSequences[0], statedSequences[1], statedSequences[2] = withheld, withheld, withheld
			require.NoError(t, s.RunFor(time.Second), "C10 violated")
			s.Kill(5)
			s.Kill(6)
			requireServiceOfCorrectMembers(t, s)
		})
	}
}

// One correct member has released the latest checkpoint and the other lacks it, so only the liar claims to serve it.
func TestC8WithdrawnCheckpointLeadsToAnEarlierOne(t *testing.T) {
	t.Parallel()
	const releasing, liar, lagging = 1, 2, 3
	for name, isDuplicated := range map[string]bool{"duplicate entry": true, "alternating entry": false} {
		t.Run(name, func(t *testing.T) {
			options := DefaultOptions(4)
			options.Liars, options.MaxClockSkew = []int{liar}, 30*time.Second
			s := startClusterWithOptions(t, options)
			s.Kill(lagging)
			rotateKeys(t, s, 0)
			for s.GetStatus(0).CheckpointSequence < 2*options.CheckpointIntervalBlocks {
				requireSavedPut(t, s, 0)
			}
			require.NoError(t, s.RunFor(100*time.Millisecond))
			latestSequence, statusCount := s.GetStatus(0).CheckpointSequence, 0
			earlierCheckpointTime := s.now + 500*time.Millisecond
			dropMessages(s, func(packet Packet) bool {
				return isMessageKind(packet, "log_response") || (packet.From == liar && isMessageKind(packet, "snapshot_response"))
			})
			for sender := range lagging {
				rewriteStatuses(s, []int{sender}, func(to int, status *wire.Status) {
					index := slices.IndexFunc(status.Checkpoints, func(entry *wire.Checkpoint) bool {
						return entry.Sequence >= latestSequence
					})
					if to != lagging {
						return
					}
					served, released := status.Checkpoints[index], status.Checkpoints[index].CloneVT()
					released.IsReleased, status.Checkpoints = true, status.Checkpoints[:index]
					if s.now < earlierCheckpointTime { // The lagging member must first have every status.
						status.Checkpoints = nil
					}
					switch {
					case sender == releasing:
						status.Checkpoints = append(status.Checkpoints, released)
					case sender == liar && isDuplicated:
						status.Checkpoints = append(status.Checkpoints, released, served)
					case sender == liar:
						statusCount++
						status.Checkpoints = append(status.Checkpoints, []*wire.Checkpoint{released, served}[statusCount%2])
					}
				})
			}
			s.Start(lagging)
			hasInstalled := func() bool { return hasNotice(s, lagging, node.NoticeSnapshotInstalled, "C2") }
			require.NoError(t, s.RunUntil(10*time.Second, hasInstalled), "C8 violated")
		})
	}
}

// startClusterWithSkippedCheckpoint returns a cluster in which only members 0 to 2 run. Member 1 has installed a
// checkpoint that 0 has computed and 2 has only echoed, and has skipped the last one of 2. Members 3 and 4 have missed
// a rotation and then putCount puts. With isOverwritten, 0 and 1 go on to checkpoints that only they state.
func startClusterWithSkippedCheckpoint(t *testing.T, putCount int, isOverwritten bool) *Simulation {
	t.Helper()
	const installer = 1
	options := DefaultOptions(7)
	options.Liars, options.CheckpointIntervalBlocks = []int{5, 6}, 1
	s := startClusterWithOptions(t, options)
	s.Kill(3)
	s.Kill(4)
	rotateKeys(t, s, 5)
	for range putCount {
		requireSavedPut(t, s, 0)
	}
	skippedSequence := s.GetCommittedSequence() + 8
	lastCommits := map[int]uint64{0: math.MaxUint64, installer: skippedSequence - 1, 2: skippedSequence}
	withholdCommits(s, lastCommits)
	for _, liar := range options.Liars {
		rewriteStatuses(s, []int{liar}, func(to int, status *wire.Status) {
			status.LogStartSequence = status.ExecutedSequence + 1
			status.Checkpoints = slices.DeleteFunc(status.Checkpoints, func(entry *wire.Checkpoint) bool {
				isHiddenFromEchoer := to == 2 && (liar == 6 || lastCommits[installer] > skippedSequence)
				return entry.Sequence == skippedSequence || (isHiddenFromEchoer && entry.Sequence > skippedSequence)
			})
		})
	}
	waitUntil(t, s, func() bool { return hasNotice(s, installer, node.NoticeSnapshotInstalled, "C2") })
	if isOverwritten {
		lastCommits[installer] = math.MaxUint64
		sequence := s.GetStatus(0).ExecutedSequence + 5
		waitUntil(t, s, func() bool { return s.GetStatus(installer).CheckpointSequence >= sequence })
	}
	require.NoError(t, s.RunFor(200*time.Millisecond))
	require.Equal(t, skippedSequence, s.GetStatus(2).ExecutedSequence)
	s.Kill(5)
	s.Kill(6)
	return s
}

func TestC2InstalledCheckpointIsCertifiedForEveryLaggingMember(t *testing.T) {
	t.Parallel()
	requireServiceOfCorrectMembers(t, startClusterWithSkippedCheckpoint(t, 0, false))
}

// Member 1 loses power after the installation, and member 2 after its echo.
func TestCheckpointStaysStatedAfterPowerLossThatFollowsInstallation(t *testing.T) {
	t.Parallel()
	s := startClusterWithSkippedCheckpoint(t, 0, false)
	s.Crash(1)
	s.Crash(2)
	requireServiceOfCorrectMembers(t, s)
}

// The lagging members start last, so no earlier process of a holder has served them.
func TestCertifiedCheckpointIsServedAfterAllItsHoldersRestart(t *testing.T) {
	t.Parallel()
	for _, restartCount := range []int{1, 3} {
		t.Run(fmt.Sprint("restart_count=", restartCount), func(t *testing.T) {
			s := startClusterWithSkippedCheckpoint(t, 20, true)
			for restartIndex := range restartCount {
				if restartIndex > 0 {
					require.NoError(t, s.RunFor(3*time.Second))
				}
				for member := range 3 {
					s.Kill(member)
				}
				for member := range 3 {
					s.Start(member)
				}
			}
			s.Start(3)
			s.Start(4)
			write := s.PutFromIdleClient(1)
			require.NoError(t, s.RunUntil(stepTimeout, func() bool { return write.IsDone }), "C2 violated")

			for range 2 * 3 { // Twice the recent checkpoints.
				requireSavedPut(t, s, 0)
			}
			require.NoError(t, s.RunFor(3*time.Second))
			for member := range 3 {
				store := s.machines[member].disk.store
				require.Zero(t, store.CountEarlierVersions(), "member=%d", member)
			}
		})
	}
}

// A rebuild (C7) releases the earlier checkpoints too, and v0.4.0 has kept none.
func TestCertifiedCheckpointIsServedAfterAllItsHoldersLoseEarlierVersions(t *testing.T) {
	t.Parallel()
	s := startClusterWithSkippedCheckpoint(t, 20, false)
	for member := range 3 {
		s.Kill(member)
		s.machines[member].disk.store.ReleaseEarlierVersions()
	}
	requireServiceOfCorrectMembers(t, s)
}

// Both members that had the catch-up point have overwritten it, and then lose their earlier checkpoints.
func TestCatchUpPointIsServedAfterEveryCopyIsLost(t *testing.T) {
	t.Parallel()
	s := startClusterWithSkippedCheckpoint(t, 20, true)
	for member := range 2 {
		s.Kill(member)
		s.machines[member].disk.store.ReleaseEarlierVersions()
	}
	for member := range 5 {
		s.Start(member)
	}
	write := s.PutFromIdleClient(1)
	s.runUntil(s.now+stepTimeout, func() bool { return write.IsDone })
	require.NoError(t, s.GetError())
	knownbugtest.ExpectFailure(t, `five correct members saved no put`, func(t require.TestingT) {
		require.True(t, write.IsDone, "five correct members saved no put")
	})
}

// Member 0 has forgotten the digest by the time that it has opened the checkpoint. The statement checker fails then.
func TestC2CheckpointThatIsReopenedTooLateIsNotStated(t *testing.T) {
	t.Parallel()
	options := DefaultOptions(4)
	options.CheckpointIntervalBlocks = 64
	s := startClusterWithOptions(t, options)
	s.Kill(3)
	waitForCheckpoint := func(sequence uint64) {
		for s.GetStatus(0).CheckpointSequence < sequence {
			requireSavedPut(t, s, 0)
		}
	}
	waitForCheckpoint(1)
	require.NoError(t, s.RunFor(time.Second))
	_, allowStatements := dropMessages(s, func(packet Packet) bool {
		return packet.From == 2 && packet.To == 0 && isMessageKind(packet, "status")
	})
	waitForCheckpoint(s.GetStatus(0).CheckpointSequence + 1)
	require.NoError(t, s.RunFor(100*time.Millisecond))
	s.Kill(0)
	s.options.LaneLatencies[node.TransferLane] = 4 * time.Second // A quarter of it follows the job's work.
	dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, "log_response", "snapshot_response") })
	s.Start(0)
	s.Start(3)
	snapshotCount := &s.machines[0].disk.store.OpenSnapshotCount
	initialCount := snapshotCount.Load()
	waitUntil(t, s, func() bool { return snapshotCount.Load() > initialCount })
	allowStatements()
	require.NoError(t, s.RunFor(3*time.Second))
}

func TestC8SourceThatSendsOtherBytesIsNotAskedAgain(t *testing.T) {
	t.Parallel()
	const liar, lagging = 0, 3
	options := DefaultOptions(4)
	options.Liars, options.MaxClockSkew = []int{liar}, 30*time.Second
	s := startClusterWithOptions(t, options)
	s.Kill(liar)
	requireSavedPut(t, s, 0) // The primary is the last choice of a source.
	s.Start(liar)
	s.Kill(lagging)
	rotateKeys(t, s, 1)
	for s.GetStatus(liar).CheckpointSequence < 2*options.CheckpointIntervalBlocks {
		requireSavedPut(t, s, 0)
	}
	dropMessages(s, func(packet Packet) bool {
		return isMessageKind(packet, "log_response") || (packet.From == liar && isMessageKind(packet, "snapshot_response"))
	})
	rewriteStatuses(s, []int{0, 1, 2}, func(_ int, status *wire.Status) {
		status.LogStartSequence = status.ExecutedSequence + 1
	})
	s.Start(lagging)
	s.scheduleEvery(20*time.Millisecond, func() {
		s.companies[lagging].machine.process.handleEvent(node.BytesArriving{Member: liar, ByteCount: 64 << 10})
	})
	hasInstalled := func() bool { return hasNotice(s, lagging, node.NoticeSnapshotInstalled, "C2") }
	require.NoError(t, s.RunUntil(15*time.Second, hasInstalled), "C8 violated")
}

// The liar's bytes hold a request open for longer than a view lasts.
func TestO7EachViewAsksAnotherSourceForLockedBlock(t *testing.T) {
	t.Parallel()
	const liar, lagging = 0, 3
	s := startCluster(t, 4, liar)
	requireSavedPut(t, s, 0)
	s.Kill(lagging)
	_, allowCommits := dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, "commit") })
	var tip *wire.PeerMessage
	observeMessages(s, func(packet Packet) {
		if proposal := packet.Message.GetProposal(); proposal != nil && packet.From == liar {
			tip = &wire.PeerMessage{Body: &wire.PeerMessage_BlockResponse{BlockResponse: proposal.Block}}
		}
	})
	write := s.Put(0)
	require.NoError(t, s.RunFor(50*time.Millisecond))
	s.Put(1)
	require.NoError(t, s.RunFor(50*time.Millisecond))
	// The liar is the first source. It also delivers the tip before the member that was asked.
	hasPushedTip, lockedTip := false, tip // No quorum receives its later proposals.
	dropMessages(s, func(packet Packet) bool {
		if packet.From == lagging && isMessageKind(packet, "block_request") && !hasPushedTip {
			hasPushedTip = true
			s.Inject(Packet{From: liar, To: lagging, Message: lockedTip})
			return true
		}
		return packet.From == liar && !isMessageKind(packet, "status")
	})
	rewriteStatuses(s, []int{liar}, func(_ int, status *wire.Status) { status.RequestedView = status.View + 1 })
	s.Start(lagging)
	s.scheduleEvery(20*time.Millisecond, func() {
		s.companies[lagging].machine.process.handleEvent(node.BytesArriving{Member: liar, ByteCount: 64 << 10})
	})
	require.NoError(t, s.RunFor(100*time.Millisecond))
	allowCommits()
	require.NoError(t, s.RunUntil(10*time.Second, func() bool { return write.IsDone }), "O7 violated")
	require.True(t, hasPushedTip)
}
