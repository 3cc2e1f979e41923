package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// The lagging member learns a list of six voters while the cluster has seven again.
func TestC9LiarsCannotReportForkUnderSmallerList(t *testing.T) {
	t.Parallel()
	const lagging, returning = 5, 6
	s := startCluster(t, 7)
	s.Kill(lagging)
	s.RemoveMember(returning)
	waitForVoters(t, s, 0, 1, 2, 3, 4, 5)
	s.AddMember(returning)
	waitForVoters(t, s, 0, 1, 2, 3, 4, 5, 6)
	_, allowCatchUp := dropMessages(s, func(packet Packet) bool {
		isLaterStep := packet.Message.GetNextMemberList().GetBaseVersion() > 0
		isCatchUp := isMessageKind(packet, "log_response", "snapshot_response", "block_response", "commit")
		return packet.To == lagging && (isLaterStep || isCatchUp)
	})
	s.Start(lagging)
	require.NoError(t, s.RunFor(time.Second))
	running := s.companies[lagging].machine.process
	require.Equal(t, 6, running.node.GetServingState().Members.GetVoterCount())
	answer := &wire.PeerMessage_ExecutedAnswer{ExecutedAnswer: &wire.BlockReference{
		Sequence: s.GetStatus(lagging).ExecutedSequence, Digest: make([]byte, len(wire.Digest{})),
	}}
	for liar := range 2 {
		s.Inject(Packet{From: liar, To: lagging, Message: &wire.PeerMessage{Body: answer}})
	}
	require.NoError(t, s.RunFor(time.Second))
	require.True(t, running.isRunning(), "C9 violated")
	allowCatchUp()
	require.NoError(t, s.Converge())
}

// The liar sends one more block of a locked chain whenever the lagging member asks another member for it.
func TestO7MemberThatWasNotAskedIsNotAskedNext(t *testing.T) {
	t.Parallel()
	const liar, lagging = 2, 3
	s := startCluster(t, 4, liar)
	requireSavedPut(t, s, 0)
	s.Kill(lagging)
	_, allowCommits := dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, "commit") })
	blocks := map[uint64][]byte{}
	observeMessages(s, func(packet Packet) {
		if proposal := packet.Message.GetProposal(); proposal != nil {
			blocks[proposal.Vote.Ballot.Sequence] = proposal.Block
		}
	})
	write := s.Put(0)
	for key := range 2 {
		require.NoError(t, s.RunFor(30*time.Millisecond))
		s.Put(1 + key)
	}
	require.NoError(t, s.RunFor(30*time.Millisecond))
	pushCount := 0
	dropMessages(s, func(packet Packet) bool {
		request := packet.Message.GetBlockRequest()
		if packet.From != lagging || request == nil {
			isOfFirstView := s.GetStatus(packet.From).View == 0 && isMessageKind(packet, "proposal", "prepare")
			return packet.To == lagging && isOfFirstView
		}
		require.True(t, pushCount == 0 || packet.To != liar, "O7 violated: the liar became the source")
		pushCount++
		response := &wire.PeerMessage_BlockResponse{BlockResponse: blocks[request.Sequence]}
		s.Inject(Packet{From: liar, To: lagging, Message: &wire.PeerMessage{Body: response}})
		return true
	})
	s.Start(lagging)
	waitUntil(t, s, func() bool { return pushCount >= 2 })
	allowCommits()
	waitUntil(t, s, func() bool { return write.IsDone })
}

// The replica misses the expulsion and return of a member, and learns only of the expulsion. f stays 2, so two liars
// cannot make it fetch a checkpoint that no correct member has.
func TestC2LiarsSelectNoCheckpointUnderSmallerList(t *testing.T) {
	t.Parallel()
	const lagging, returning, forgedSequence = 2, 6, 1 << 20
	s := startCluster(t, 7, 0, 1)
	s.Kill(lagging)
	s.RemoveMember(returning)
	waitForVoters(t, s, 0, 1, 2, 3, 4, 5)
	s.AddMember(returning)
	waitForVoters(t, s, 0, 1, 2, 3, 4, 5, 6)
	dropMessages(s, func(packet Packet) bool {
		isLaterStep := packet.Message.GetNextMemberList().GetBaseVersion() > 0
		return packet.To == lagging && (isLaterStep || isMessageKind(packet, "log_response", "snapshot_response", "commit"))
	})
	s.Start(lagging)
	require.NoError(t, s.RunFor(2*time.Second))
	members := s.companies[lagging].machine.process.node.GetServingState().Members
	require.Equal(t, 6, members.GetVoterCount())
	rewriteStatuses(s, []int{0, 1}, func(to int, status *wire.Status) {
		if to == lagging {
			status.ExecutedSequence, status.CommittedSequence = forgedSequence, forgedSequence
			status.LogStartSequence = forgedSequence
			status.Checkpoints = []*wire.Checkpoint{{Sequence: forgedSequence, StateDigest: make([]byte, len(wire.Digest{}))}}
		}
	})
	observeMessages(s, func(packet Packet) {
		require.NotEqualValues(t, forgedSequence, packet.Message.GetSnapshotRequest().GetSequence(), "C2 violated")
	})
	require.NoError(t, s.RunFor(30*time.Second), "C2 violated")
}

// Three liars stand in for correct members whose state differs from member 0's.
func TestC9ContradictedCheckpointIsForkOnlyIfAllWhoContradictItStateLaterList(t *testing.T) {
	t.Parallel()
	for laterListCount, expected := range []error{
		node.ErrStateDiverged, node.ErrStateDiverged, node.ErrStateDiverged, node.ErrForked,
	} {
		s := startCluster(t, 7, 4, 5, 6)
		writeUntilCheckpoint(t, s, 0)
		for index, liar := range s.options.Liars {
			rewriteStatuses(s, []int{liar}, func(to int, status *wire.Status) {
				if to != 0 {
					return
				}
				for _, checkpoint := range status.Checkpoints {
					checkpoint.StateDigest[0] ^= 1
				}
				if index < laterListCount {
					status.MemberListVersion++
				}
			})
		}
		require.ErrorContains(t, s.RunFor(time.Second), "r0 stopped: "+expected.Error(),
			"C9 violated: later_list_count=%d", laterListCount)
	}
}

// putBesideLaggingThird starts a third of the voters, which have missed putCount puts, once another third has stopped.
// Too few members are then ahead to confirm their blocks (C1).
func putBesideLaggingThird(t *testing.T, voterCount, putCount int) *Write {
	t.Helper()
	s, groupSize := startCluster(t, voterCount), voterCount/3
	requireSavedPut(t, s, 0)
	for member := range groupSize {
		s.Kill(voterCount - 1 - member)
	}
	for range putCount {
		requireSavedPut(t, s, 0)
	}
	require.NoError(t, s.RunFor(time.Second))
	for member := range groupSize {
		s.Kill(groupSize + member)
		s.Start(voterCount - 1 - member)
	}
	write := s.PutFromIdleClient(0)
	s.runUntil(s.now+stepTimeout, func() bool { return write.IsDone })
	require.NoError(t, s.GetError())
	return write
}

func TestC4QuorumServesIfFewerThanConfirmationSizeAreAhead(t *testing.T) {
	t.Parallel()
	for _, voterCount := range []int{6, 9} {
		for _, putCount := range []int{1, 3} {
			write := putBesideLaggingThird(t, voterCount, putCount)
			require.True(t, write.IsDone, "voter_count=%d put_count=%d", voterCount, putCount)
		}
	}
}

// The lagging member needs three of its six voters. The list does not shrink until it has left it.
func TestReplicaThatMissesRemovalsFromSixCatchesUp(t *testing.T) {
	t.Parallel()
	const lagging = 1
	s := startCluster(t, 6)
	s.Kill(lagging)
	s.RemoveMember(5)
	waitForVoters(t, s, 0, 1, 2, 3, 4)
	s.RemoveMember(5)
	require.NoError(t, s.RunFor(3*time.Second))
	require.Equal(t, 6, s.ledger.getLatestEpoch().GetSize(), "M11 violated")
	s.Kill(5)
	s.Kill(2)
	s.Start(lagging)
	requireSavedPut(t, s, 1)
}

// Two members are too far ahead for the lagging ones to vote with them, and a fetched block needs three (C1).
func TestTwoLaggingReplicasOfSixCatchUpBesideTwoStoppedVoters(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 6)
	s.Kill(2)
	s.Kill(3)
	requireSavedPut(t, s, 0)
	require.NoError(t, s.RunFor(2*time.Second))
	s.Kill(4)
	s.Kill(5)
	s.Start(2)
	s.Start(3)
	write := s.PutFromIdleClient(1)
	s.runUntil(s.now+stepTimeout, func() bool { return write.IsDone })
	require.NoError(t, s.GetError())
	knownbugtest.ExpectFailure(t, `four of six voters saved no put`, func(t require.TestingT) {
		require.True(t, write.IsDone, "four of six voters saved no put")
	})
	s.Start(4)
	requireSavedPut(t, s, 0)
}
