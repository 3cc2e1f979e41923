package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/wire"
)

func buildExecutedAnswer(sequence uint64, digest []byte) *wire.PeerMessage {
	answer := &wire.BlockReference{Sequence: sequence, Digest: digest}
	return &wire.PeerMessage{Body: &wire.PeerMessage_ExecutedAnswer{ExecutedAnswer: answer}}
}

func buildExecutedQuery(sequence uint64) *wire.PeerMessage {
	return &wire.PeerMessage{Body: &wire.PeerMessage_ExecutedQuery{ExecutedQuery: sequence}}
}

func TestC1OnlyBoundMembersThatNameTheBlockConfirmIt(t *testing.T) {
	t.Parallel()
	const lagging = 3
	s := startCluster(t, 4)
	var sequence uint64
	dropMessages(s, func(packet Packet) bool {
		if packet.From == lagging && sequence == 0 {
			sequence = packet.Message.GetExecutedQuery()
		}
		return packet.To == lagging && isMessageKind(packet, "commit", "executed_answer")
	})
	requireSavedPut(t, s, 0)
	waitUntil(t, s, func() bool { return sequence != 0 })
	receiver, digest := s.machines[lagging].process, s.GetCommittedBlock(sequence).Digest[:]
	isCommittedAfterAnswer := func(member int, digest []byte) bool {
		s.deliverMessage(receiver.inbound[member], wire.Encode(buildExecutedAnswer(sequence, digest)))
		require.NoError(t, s.RunFor(time.Millisecond))
		return s.GetStatus(lagging).CommittedSequence >= sequence
	}
	require.False(t, isCommittedAfterAnswer(0, digest))
	require.False(t, isCommittedAfterAnswer(1, make([]byte, len(digest))), "C1 violated: another digest has counted")
	receiver.handleEvent(node.PeerBound{Member: 0, Binding: receiver.inbound[0].binding, IsNewConnection: true})
	require.False(t, isCommittedAfterAnswer(1, digest), "K6 violated: a confirmation outlives its binding")
	require.True(t, isCommittedAfterAnswer(2, digest))
}

func TestC1CommittedBlockIsConfirmedOnlyOnceExecuted(t *testing.T) {
	t.Parallel()
	const slow, asking = 1, 2
	s := startCluster(t, 4)
	s.machines[slow].diskHang.isLaneHung[node.ExecutionLane] = true
	sequence := requireSavedPut(t, s, 0).Result.Sequence
	answerCount, _ := dropMessages(s, func(packet Packet) bool {
		return packet.From == slow && isMessageKind(packet, "executed_answer")
	})
	for expectedCount := range 2 {
		require.NoError(t, s.RunFor(50*time.Millisecond))
		require.GreaterOrEqual(t, s.GetStatus(slow).CommittedSequence, sequence)
		s.Inject(Packet{From: asking, To: slow, Message: buildExecutedQuery(sequence)})
		require.NoError(t, s.RunFor(50*time.Millisecond))
		require.Equal(t, expectedCount, *answerCount, "C1 violated")
		s.machines[slow].diskHang = diskHang{}
	}
}

func TestC2SnapshotNeedsCertificationSizeStatements(t *testing.T) {
	t.Parallel()
	const lagging = 6
	s := startCluster(t, 7)
	s.Kill(lagging)
	writeUntilCheckpoint(t, s, 0)
	staterCount := 2
	dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, "commit") && packet.To == lagging })
	for sender := range lagging {
		rewriteStatuses(s, []int{sender}, func(to int, status *wire.Status) {
			if status.LogStartSequence = status.ExecutedSequence + 1; to == lagging && sender >= staterCount {
				status.Checkpoints = nil
			}
		})
	}
	s.Start(lagging)
	hasInstalled := func() bool { return hasNotice(s, lagging, node.NoticeSnapshotInstalled, "C2") }
	require.NoError(t, s.RunFor(time.Second))
	require.False(t, hasInstalled(), "C2 violated: f statements have sufficed")
	require.Empty(t, s.machines[lagging].disk.statedCheckpoints, "C2 violated: f statements were echoed")
	staterCount++
	require.NoError(t, s.RunFor(time.Second))
	require.False(t, hasInstalled(), "C2 violated: 2f statements, with its own echo, have sufficed")
	staterCount++
	waitUntil(t, s, hasInstalled)
}

// The simulator requires each stated checkpoint to be on the disk, and to be stated after the restart too.
func TestC2CheckpointIsOverwrittenOnlyAfterItsDigestIsSynced(t *testing.T) {
	t.Parallel()
	const slow = 1
	options := DefaultOptions(4)
	options.CheckpointIntervalBlocks = 1
	s := startClusterWithOptions(t, options)
	require.NoError(t, s.RunFor(100*time.Millisecond))
	s.Kill(3)
	s.machines[2].diskHang.isLaneHung[node.CheckpointLane] = true // No later checkpoint gets q statements.
	hang := &s.machines[slow].diskHang
	hang.isLaneHung[node.CheckpointLane] = true
	sequence := requireSavedPut(t, s, 0).Result.Sequence
	requireSavedPut(t, s, 0)
	*hang = diskHang{isWALHung: true}
	require.NoError(t, s.RunFor(300*time.Millisecond))
	require.GreaterOrEqual(t, s.GetStatus(slow).CheckpointSequence, sequence)
	s.Crash(slow)
	*hang = diskHang{}
	s.Start(slow)
	require.NoError(t, s.RunFor(300*time.Millisecond), "C2 violated")
}

func TestC4RestartedReplicaServesOnlyOnceItHasCaughtUp(t *testing.T) {
	t.Parallel()
	const restarted = 3
	s := startCluster(t, 4)
	s.Kill(restarted)
	requireSavedPut(t, s, 0)
	_, allowCatchUp := dropMessages(s, func(packet Packet) bool {
		return packet.To == restarted && !isMessageKind(packet, "status")
	})
	s.Start(restarted)
	s.BlockClients(0)
	read := s.Get(1) // The put has not changed this key.
	require.NoError(t, s.RunFor(time.Second))
	require.False(t, s.GetStatus(restarted).IsVoting, "C4 violated")
	require.Nil(t, read.Result, "C4 violated")
	allowCatchUp()
	waitUntil(t, s, func() bool { return read.Result != nil })
}

// The other members' answers stand in for those of a cluster from which the lagging one has forked.
func TestC9ContradictedBlockIsForkOnlyUnderSupersededList(t *testing.T) {
	t.Parallel()
	const lagging = 5
	s := startCluster(t, 7)
	contradictLastBlock := func() error {
		answer := buildExecutedAnswer(s.GetStatus(lagging).ExecutedSequence, make([]byte, len(wire.Digest{})))
		for member := range 3 {
			s.Inject(Packet{From: member, To: lagging, Message: answer})
		}
		return s.RunFor(50 * time.Millisecond)
	}
	require.NoError(t, contradictLastBlock(), "C9 violated: the replica may hold the only true log")

	dropMessages(s, func(packet Packet) bool {
		return packet.To == lagging && !isMessageKind(packet, "status", "next_member_list")
	})
	s.RemoveMember(6)
	running := s.machines[lagging].process.node
	waitUntil(t, s, func() bool { return running.GetServingState().Members.Version > 0 })
	require.False(t, s.GetStatus(lagging).IsVoting, "R7 violated: the replica serves under a superseded list")
	require.ErrorContains(t, contradictLastBlock(), "r5 stopped: "+node.ErrForked.Error(), "C9 violated")
}

func TestR7ReadIsHeldUntilMemberListHasCommittedBlock(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 5)
	_, allowCommits := dropMessages(s, func(packet Packet) bool {
		return packet.Message.GetCommit().GetBallot().GetEpoch() > 0
	})
	s.RemoveMember(4)
	running := s.machines[0].process.node
	waitUntil(t, s, func() bool {
		serving := running.GetServingState()
		return serving.Epoch.Version > 0 && serving.ActiveKey != nil
	})
	readKey := func() error {
		_, err := running.Read(s.clients[0].keys[0].Identity, buildGet(0), running.GetExecutedSequence(), true)
		return err
	}
	require.ErrorIs(t, readKey(), node.ErrReadHeld, "R7 violated")
	allowCommits()
	waitUntil(t, s, func() bool { return readKey() == nil })
}
