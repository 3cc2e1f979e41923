package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// requireDeposedUnderV5 requires that every backup of a 4-member cluster that suspected the primary of
// view 0 did so under V5, and that a view change followed.
func requireDeposedUnderV5(t *testing.T, s *Simulation) {
	t.Helper()
	suspicions := s.GetNotices(node.NoticePrimarySuspected)
	require.Greater(t, len(suspicions), 1)
	for _, suspicion := range suspicions {
		require.Equal(t, "V5", suspicion.Rule)
	}
	require.Equal(t, 1, s.GetPrimary())
}

func TestV5CensoringPrimaryIsDeposed(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4, 0)
	s.BlockClients(0)
	dropMessages(s, func(packet Packet) bool { return packet.To == 0 && isMessageKind(packet, "forward") })
	write := s.Put(0)
	require.NoError(t, s.RunUntil(time.Second, func() bool { return write.IsDone }))
	requireDeposedUnderV5(t, s)
}

func TestV5SlowPrimaryIsDeposed(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4, 0)
	s.BlockClients(0)
	// The primary proposes every request, each time shortly before the timeout.
	s.AddFilter(func(packet Packet) bool {
		isDelayed := packet.To == 0 && isMessageKind(packet, "forward")
		if isDelayed {
			s.scheduleAfter(120*time.Millisecond, func() { s.Inject(packet) })
		}
		return !isDelayed
	})
	for range 6 {
		requireSavedPut(t, s, 0)
	}
	requireDeposedUnderV5(t, s)
}

func TestV5ClientThatSkipsPrimaryCausesNoSuspicion(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	s.BlockClients(0)
	forwardCount := 0
	observeMessages(s, func(packet Packet) { forwardCount += len(packet.Message.GetForward().GetRequests()) })
	const writeCount = 60
	for range writeCount {
		requireSavedPut(t, s, 0)
	}
	require.GreaterOrEqual(t, forwardCount, writeCount)
	require.Empty(t, s.GetNotices(node.NoticePrimarySuspected))
}

func TestPrimaryLeavesOutCorrectReplicasWhileLiarsIgnoreClients(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 7, 0, 1)
	s.BlockClients(0, 1)
	droppedCount, _ := dropMessages(s, func(packet Packet) bool {
		return packet.From <= 1 && packet.To >= 5 && !isMessageKind(packet, "status")
	})
	const writeCount = 10
	for range writeCount {
		// The receipt needs the signatures of both replicas that were left out, and must not wait for a retry.
		write := s.Put(0)
		require.NoError(t, s.RunUntil(400*time.Millisecond, func() bool { return write.IsDone }))
	}
	require.Zero(t, s.clients[0].exchange.GetStatistics().ResendCount)
	requireVersion(t, s, 0, 1+writeCount)
	require.Positive(t, *droppedCount)
}

func TestExecutedWriteThatIsOrderedAgainHasNoEffect(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4, 3)
	write := requireSavedPut(t, s, 0)
	orderAgain := func() {
		// The primary orders a forwarded request again if the sender claims to have passed its commit.
		previousCount := s.statistics.RepeatedRequestCount
		forward := &wire.Forward{Requests: [][]byte{write.Request.Encoded}, CommittedSequence: s.GetCommittedSequence()}
		s.Inject(Packet{From: 3, To: s.GetPrimary(), Message: &wire.PeerMessage{Body: &wire.PeerMessage_Forward{Forward: forward}}})
		err := s.RunUntil(stepTimeout, func() bool { return s.statistics.RepeatedRequestCount > previousCount })
		require.NoError(t, err, "P3 violated: a replayed request changed the state")
		repeatSequence := s.GetCommittedSequence()
		waitUntil(t, s, func() bool { return s.GetStatus(2).ExecutedSequence >= repeatSequence })
		s.BlockClients(1) // The read needs member 2.
		requireVersion(t, s, 0, 2)
		s.BlockClients()
	}
	orderAgain()

	s.Crash(2)
	require.NoError(t, s.RunFor(6*time.Second))
	s.Start(2)
	waitUntil(t, s, func() bool { return hasNotice(s, 2, node.NoticeSnapshotInstalled, "C2") })
	orderAgain()

	rotateKeys(t, s, 0, 2)
	orderAgain()
}

func TestPartitionWithoutQuorumCommitsNothing(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{4, 6, 7} {
		s := New(DefaultOptions(memberCount))
		// The primary's side has q-1 members.
		s.Partition([]int{0, 1, 2, 3}[:map[int]int{4: 2, 6: 3, 7: 4}[memberCount]]...)
		write, read := s.Put(0), s.Get(0)
		require.NoError(t, s.RunFor(2*time.Second), "P4 violated: a side with q-1 members made a decision")
		require.Zero(t, s.GetCommittedSequence())
		require.False(t, write.IsDone)
		require.Nil(t, read.Result)
		s.Heal()
		waitForCode(t, s, write, wire.Code_CODE_OK)
	}
}

func TestO2NoSecondPrepareAfterCommitMovesAnchorOffLosingBranch(t *testing.T) {
	t.Parallel()
	const primary, victim, losingBlockCount = 0, 2, 4
	s := startCluster(t, 4, primary)
	head := s.GetCommittedBlock(s.GetStatus(victim).CommittedSequence)
	prepares := map[uint64]wire.Digest{}
	observeMessages(s, func(packet Packet) {
		if ballot := packet.Message.GetPrepare().GetVote().GetBallot(); packet.From == victim && ballot != nil {
			prepares[ballot.Sequence] = wire.Digest(ballot.Digest)
		}
	})
	_, removeFilter := dropMessages(s, func(packet Packet) bool { return packet.From == victim || packet.To == victim })
	losing := head
	for range losingBlockCount {
		losing = operation.NewBlock(operation.BlockHeader{Rules: rules.Current, Sequence: losing.Sequence + 1, Parent: losing.Digest, Time: head.Time}, nil)
		proposal := &wire.Proposal{Vote: s.SignBallot(primary, buildBallot(wire.Phase_PHASE_PREPARE, 0, losing)), Block: losing.Encoded}
		s.Inject(Packet{From: primary, To: victim, Message: &wire.PeerMessage{Body: &wire.PeerMessage_Proposal{Proposal: proposal}}})
	}
	waitUntil(t, s, func() bool { return prepares[losing.Sequence] == losing.Digest })

	// The restart discards the losing proposals, so the victim accepts others at their sequence numbers.
	s.Kill(victim)
	requireSavedPut(t, s, 0)
	removeFilter()
	s.Start(victim)
	waitUntil(t, s, func() bool {
		return s.GetStatus(victim).IsVoting && s.GetStatus(victim).CommittedSequence > head.Sequence
	})
	require.Less(t, s.GetCommittedSequence(), losing.Sequence)
	for s.GetCommittedSequence() <= losing.Sequence {
		requireSavedPut(t, s, 0)
	}
	waitUntil(t, s, func() bool { return prepares[losing.Sequence+1] == s.GetCommittedBlock(losing.Sequence+1).Digest })
	require.Equal(t, losing.Digest, prepares[losing.Sequence])
	require.Zero(t, s.GetStatus(victim).View)
}
