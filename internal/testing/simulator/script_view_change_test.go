package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestViewChangesAtEveryClusterSize(t *testing.T) {
	t.Parallel()
	for memberCount := 4; memberCount <= 13; memberCount++ {
		t.Run(fmt.Sprint(memberCount), func(t *testing.T) {
			s, faultCount := startCluster(t, memberCount), membership.ComputeFaultCount(memberCount)
			for primary := range faultCount {
				s.Kill(primary)
				requireSavedPut(t, s, 0)
				require.Equal(t, primary+1, s.GetPrimary())
			}
			requireVersion(t, s, 0, uint64(1+faultCount))
		})
	}
}

func TestV4TwoSilentPrimariesCostOneTimeout(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 7)
	requireSavedPut(t, s, 0)
	s.Pause(0)
	s.Pause(1)
	startTime, timeout := s.GetTime(), s.GetStatus(2).Timeout
	write := s.Put(0)
	waitForCode(t, s, write, wire.Code_CODE_OK)
	require.Equal(t, 2, s.GetStatus(2).Primary)
	require.Less(t, s.GetTime().Sub(startTime), 2*timeout)
}

func TestBlockCommittedInTwoViewsHasOneDigest(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	dropMessages(s, func(packet Packet) bool {
		commit := packet.Message.GetCommit()
		return commit != nil && commit.Ballot.View == 0 && packet.To != 3
	})
	write := s.Put(0)
	waitForCode(t, s, write, wire.Code_CODE_OK)
	findCommitBallot := func(member int) *wire.Ballot {
		records := getAppendedRecords(s, member)
		index := slices.IndexFunc(records, func(record *wire.Record) bool {
			return record.GetCommit().GetBallot().GetSequence() >= write.Result.Sequence
		})
		return records[index].GetCommit().Ballot
	}
	waitUntil(t, s, func() bool { return s.GetStatus(1).ExecutedSequence >= write.Result.Sequence })
	// The ledger has compared the digests of both commit records and of all their ancestors.
	require.EqualValues(t, 0, findCommitBallot(3).View)
	require.EqualValues(t, 1, findCommitBallot(1).View)
	requireVersion(t, s, 0, 2)
}

// TestLockSurvivesPowerLossOfAllReplicas lets one replica commit a block, after which only the
// others' locks can tell the next view about it.
func TestLockSurvivesPowerLossOfAllReplicas(t *testing.T) {
	t.Parallel()
	s := New(DefaultOptions(4))
	dropMessages(s, func(packet Packet) bool { return packet.To != 0 && isMessageKind(packet, "commit") })
	write := s.Put(0)
	err := s.RunUntil(stepTimeout, func() bool { return write.recordedResult != nil })
	require.NoError(t, err, "O4 violated: a COMMIT was sent before its lock was durable")
	committedSequence := s.GetCommittedSequence()
	require.Zero(t, s.GetStatus(1).CommittedSequence)
	for member := range 4 {
		s.Crash(member)
	}
	s.Heal()
	for member := 1; member < 4; member++ {
		s.Start(member)
	}
	waitForCode(t, s, write, wire.Code_CODE_OK)
	require.Equal(t, committedSequence, write.Result.Sequence)
}

// The replicas reply without syncing the decision, so after a power loss only their locks show that
// the write was saved.
func TestSavedWriteIsReadAfterEveryReplicaLostItsDecision(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	requireSavedPut(t, s, 0)
	savedSequence := s.GetCommittedSequence()
	for member := range 4 {
		s.Crash(member)
	}
	_, removeFilter := dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, "commit") })
	for member := range 4 {
		s.Start(member)
		require.Less(t, s.GetStatus(member).ExecutedSequence, savedSequence)
	}
	read := s.Get(0)
	require.NoError(t, s.RunFor(time.Second), "O5 violated: a replica answered below its lock")
	require.Nil(t, read.Result)
	removeFilter()
	require.NoError(t, s.RunUntil(stepTimeout, func() bool { return read.Result != nil }))
	require.Equal(t, wire.Code_CODE_OK, read.Result.Code)
}

// The restart finds the disk of a v0.4.0 primary, which sent its proposal before the sync.
func TestPrimaryThatLostItsProposalDoesNotContradictIt(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	requireSavedPut(t, s, 0)
	primary := s.companies[0]
	earlierDisk, earlierPosition := primary.machine.disk.copySynced(), primary.issuerPosition
	write := s.Put(0)
	droppedCount, removeFilter := dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, "proposal") })
	waitUntil(t, s, func() bool { return *droppedCount > 0 })
	s.Crash(0)
	primary.machine.disk, primary.issuerPosition = earlierDisk, earlierPosition
	removeFilter()
	s.Start(0)
	require.NoError(t, s.RunUntil(stepTimeout, func() bool { return write.IsDone }), "O2 violated: the primary signed two blocks at one sequence number")
	require.Equal(t, wire.Code_CODE_OK, write.Result.Code)
}

func TestViewChangeAfterSignerOfLastCommitIsRevoked(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	s.Partition(3)
	revokedKey := s.GetEpochs()[0].GetActiveKey(2)
	s.SetIssuerDown(2, true) // The revocation stays the last commit.
	revocation := s.RevokeKey(1, 2, revokedKey)
	dropMessages(s, func(packet Packet) bool { return packet.Message.GetProposal().GetVote().GetBallot().GetEpoch() > 0 })
	waitForCode(t, s, revocation, wire.Code_CODE_OK)
	require.Equal(t, revocation.Result.Sequence, s.GetCommittedSequence())
	require.NotEqual(t, revokedKey, s.GetEpochs()[1].GetActiveKey(2))

	// Member 3 is now needed, and has to accept a certificate that holds the revoked key.
	s.Kill(0)
	s.Heal()
	requireSavedPut(t, s, 0)
	require.Positive(t, s.GetStatus(3).View)
	require.Empty(t, s.GetNotices(node.NoticeMessageRejected))
}

func TestCatchUpFinishesDuringViewChange(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	s.Partition(3)
	for range 5 {
		requireSavedPut(t, s, 0)
	}
	s.Kill(0)
	s.Heal()
	_, allowNewView := dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, "new_view") })
	_, allowLog := dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, "log_response") })
	waitUntil(t, s, func() bool { return s.GetStatus(3).View > 0 })
	targetSequence := s.GetCommittedSequence()
	require.Less(t, s.GetStatus(3).CommittedSequence, targetSequence)
	allowLog()
	waitUntil(t, s, func() bool { return s.GetStatus(3).ExecutedSequence == targetSequence })
	require.Equal(t, targetSequence, s.GetCommittedSequence(), "the view change is still in progress")
	allowNewView()
	requireSavedPut(t, s, 0)
	// The read needs member 3, and a block that it had executed twice would change its version.
	requireVersion(t, s, 0, 7)
}

func TestLoneSuspicionChangesNoViewAndStopsNoVote(t *testing.T) {
	t.Parallel()
	// A request that waits at member 3 raises V5 before the missing commit raises V4.
	for rule, blockedMembers := range map[string][]int{"V4": {3}, "V5": nil} {
		t.Run(rule, func(t *testing.T) {
			options := DefaultOptions(4)
			// Member 3 catches up from the log. After a snapshot it would vote only from the next commit on (O2).
			options.Limits = node.DefaultLimits()
			s := startClusterWithOptions(t, options)
			s.StartWorkload()
			s.BlockClients(blockedMembers...)
			dropMessages(s, func(packet Packet) bool { return packet.To == 3 && !isMessageKind(packet, "status") })
			s.Put(0) // The workload may write nothing within the timeout.
			require.NoError(t, s.RunFor(time.Second))
			require.True(t, hasNotice(s, 3, node.NoticePrimarySuspected, rule))
			require.EqualValues(t, 1, s.GetStatus(3).RequestedView)

			s.Heal()
			waitUntil(t, s, func() bool { return s.GetStatus(3).CommittedSequence == s.GetCommittedSequence() })
			s.Kill(2)
			requireSavedPut(t, s, 0)
			require.EqualValues(t, 1, s.GetStatus(3).RequestedView, "member 3 voted while it still suspected the primary")
			waitUntil(t, s, func() bool { return s.GetStatus(3).RequestedView == 0 })
			require.Empty(t, s.GetNotices(node.NoticeViewEntered))
		})
	}
}

func TestPrimaryRestartsInMidBlockWithoutFurtherTraffic(t *testing.T) {
	t.Parallel()
	for name, isMatch := range map[string]func(*wire.Record) bool{
		"block":  func(record *wire.Record) bool { return record.GetBlock() != nil },
		"vote":   func(record *wire.Record) bool { return record.GetVotingState() != nil },
		"lock":   func(record *wire.Record) bool { return record.GetLock() != nil },
		"commit": func(record *wire.Record) bool { return record.GetCommit() != nil },
	} {
		t.Run(name, func(t *testing.T) {
			s := startCluster(t, 4)
			s.Kill(3) // Every quorum needs the restarted primary.
			point := &CrashPoint{Member: 0, IsMatch: isMatch, IsRecordSynced: true, RestartDelay: time.Millisecond}
			s.AddCrashPoint(point)
			write := s.Put(0)
			waitUntil(t, s, func() bool {
				return point.HasFired && getWriteCount(s, 1)+getWriteCount(s, 2) == 4
			})
			s.BlockClients(0, 1, 2, 3)
			waitUntil(t, s, func() bool {
				return point.HasFired && write.recordedResult != nil && min(s.GetStatus(0).ExecutedSequence, s.GetStatus(1).ExecutedSequence, s.GetStatus(2).ExecutedSequence) == s.GetCommittedSequence()
			})
			s.Heal()
			requireVersion(t, s, 0, 2)
		})
	}
}

func TestEveryViewChangeMessageIsLost(t *testing.T) {
	t.Parallel()
	for _, kinds := range [][]string{{"view_change"}, {"new_view"}, {"status", "view_change", "new_view"}} {
		s := startCluster(t, 4)
		droppedCount, _ := dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, kinds...) })
		s.Kill(0)
		write := s.Put(0)
		require.NoError(t, s.RunFor(10*time.Second))
		require.Positive(t, *droppedCount, kinds)
		require.False(t, write.IsDone, kinds)
		s.Heal()
		require.NoError(t, s.RunUntil(3*time.Second, func() bool { return write.IsDone }), kinds)
		requireVersion(t, s, 0, 2)
	}
}

func TestCrashAtEveryDurableWriteOfViewChange(t *testing.T) {
	t.Parallel()
	// Member 1 is the next primary, and member 2 a backup.
	for _, member := range []int{1, 2} {
		for _, isRecordSynced := range []bool{false, true} {
			recordCount := 0
			for ; ; recordCount++ {
				s := startCluster(t, 4)
				// The view change has a lock to carry over.
				dropMessages(s, func(packet Packet) bool {
					commit := packet.Message.GetCommit()
					return commit != nil && commit.Ballot.View == 0
				})
				write := s.Put(0)
				require.NoError(t, s.RunFor(20*time.Millisecond))
				s.Kill(0)
				isViewChangeOver := false
				point := &CrashPoint{Member: member, SkipCount: recordCount, IsRecordSynced: isRecordSynced, RestartDelay: 10 * time.Millisecond, IsMatch: func(record *wire.Record) bool {
					isCounted := !isViewChangeOver
					isViewChangeOver = isViewChangeOver || record.GetCommit() != nil
					return isCounted
				}}
				s.AddCrashPoint(point)
				waitForCode(t, s, write, wire.Code_CODE_OK)
				requireVersion(t, s, 0, 2)
				if !point.HasFired {
					break
				}
			}
			require.GreaterOrEqual(t, recordCount, 5, "expected records for the view, the tip, the PREPARE, the lock and the commit")
		}
	}
}

func TestServiceResumesAfterHoursWithoutQuorum(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	s.Crash(0)
	s.Crash(1)
	// Every certificate expires four times over.
	require.NoError(t, s.RunFor(2*time.Hour))
	require.Zero(t, s.GetStatus(2).View, "V1 violated: the view advanced without a quorum")
	require.EqualValues(t, 1, s.GetStatus(2).RequestedView)
	s.Start(1)
	write := s.Put(0)
	require.NoError(t, s.RunUntil(2*time.Second, func() bool { return write.IsDone }), "P4 violated: service did not resume within 2 s")
	requireVersion(t, s, 0, 2)
}

func TestViewChangeSizeDoesNotDependOnLog(t *testing.T) {
	t.Parallel()
	measureSizes := func(committedWriteCount, uncommittedWriteCount int) map[string]int {
		options := DefaultOptions(4)
		options.CheckpointIntervalBlocks, options.ValuePaddingBytes = 1<<20, 1<<10
		s := startClusterWithOptions(t, options)
		for range committedWriteCount {
			requireSavedPut(t, s, 0)
		}
		sizes := map[string]int{}
		observeMessages(s, func(packet Packet) {
			if kind := GetMessageKind(packet.Message); kind == "view_change" || kind == "new_view" {
				sizes[kind] = max(sizes[kind], packet.Message.SizeVT())
			}
		})
		_, allowCommits := dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, "commit") })
		for range uncommittedWriteCount {
			s.Put(1)
			require.NoError(t, s.RunFor(3*time.Millisecond))
		}
		s.Kill(0)
		allowCommits()
		requireSavedPut(t, s, 0)
		require.Zero(t, s.GetStatus(1).CheckpointSequence)
		require.Len(t, sizes, 2)
		return sizes
	}
	shortLogSizes, longLogSizes := measureSizes(0, 0), measureSizes(200, 50)
	for kind, size := range shortLogSizes {
		// A sequence number above 127 takes one more byte in each of at most n+1 ballots, and member
		// index 0 takes two bytes less than another, among the votes and in the certificate.
		require.InDelta(t, size, longLogSizes[kind], 5+2*2, "V2 violated: the size of %s depends on the log", kind)
	}
}
