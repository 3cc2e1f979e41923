package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

// startCopyingLaggingReplica makes the liars answer reads as the replica that lags most would.
func startCopyingLaggingReplica(t *testing.T, s *Simulation) {
	s.adversary.lies.LiesToClients = true
	s.scheduleEvery(time.Millisecond, func() { s.adversary.replyStrategy = copyLaggingReplica })
	require.NoError(t, s.RunFor(2*time.Millisecond))
}

func TestStaleMinorityCannotAnswerRead(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 7, 6)
	_, reconnect := dropMessages(s, func(packet Packet) bool { return packet.To == 4 || packet.To == 5 })
	// Member 6 signs the receipt and then answers like the two that missed the write.
	requireSavedPut(t, s, 0)
	startCopyingLaggingReplica(t, s)
	s.BlockClients(0, 1, 2, 3)
	// Only one member is asked for a frame's results. Over several frames, that is also one of the stale three.
	var reads []*Read
	for range 7 {
		reads = append(reads, s.Get(0))
		// A host sends few new frames while its replies are late.
		err := s.RunFor(11 * time.Second)
		require.NoError(t, err, "P2 violated: the client accepted the stale answer of f+1 members")
	}
	for _, read := range reads {
		require.Nil(t, read.Result)
	}
	require.Positive(t, s.statistics.LieCount)
	reconnect()
	s.BlockClients()
	for _, read := range reads {
		waitUntil(t, s, func() bool { return read.Result != nil })
		require.EqualValues(t, 2, read.Result.Value.CurrentVersion)
	}
}

// TestR4AbsenceBeforeCreationDoesNotMatchAbsenceAfterDeletion has a client hear "no keys" from a
// replica that missed the creation, a liar, and the only replica that has executed the deletion. If it
// accepted that, a later read from the other replicas would bring the key back.
func TestR4AbsenceBeforeCreationDoesNotMatchAbsenceAfterDeletion(t *testing.T) {
	t.Parallel()
	const deletingMember, laggingMember, liar = 1, 2, 3
	options := DefaultOptions(4)
	options.Liars = []int{liar}
	s := New(options)
	for _, sender := range s.clients {
		s.startRead(sender, buildGet(0)) // Connects it.
	}
	require.NoError(t, s.RunFor(50*time.Millisecond))
	_, reconnect := dropMessages(s, func(packet Packet) bool { return packet.To == laggingMember })
	creation := requireSavedPut(t, s, 0)
	dropMessages(s, func(packet Packet) bool { return packet.To != deletingMember && isMessageKind(packet, "commit") })
	deletion := s.startWrite(s.clients[0], s.buildTransaction(buildDelete(0)), nil, longDeadline)
	waitUntil(t, s, func() bool {
		return deletion.recordedResult != nil && s.GetStatus(deletingMember).ExecutedSequence == s.GetCommittedSequence()
	})
	require.Equal(t, creation.Result.Sequence, s.GetStatus(0).ExecutedSequence)

	list := &wire.Query{Kind: &wire.Query_List{List: &wire.ListQuery{Prefix: namespace + "/"}}}
	startCopyingLaggingReplica(t, s)
	s.BlockClients(0)
	firstRead := s.startRead(s.clients[1], list)
	require.NoError(t, s.RunFor(time.Second))
	require.Positive(t, s.statistics.LieCount)
	wasFirstReadAnswered := firstRead.Result != nil

	s.adversary.lies.LiesToClients = false
	s.BlockClients(deletingMember)
	reconnect()
	waitUntil(t, s, func() bool { return s.GetStatus(laggingMember).ExecutedSequence == creation.Result.Sequence })
	secondRead := s.startRead(s.clients[2], list)
	require.NoError(t, s.RunUntil(stepTimeout, func() bool { return secondRead.Result != nil }), "R4 violated: a read went back in time")
	require.Len(t, secondRead.Result.List.GetNames(), 1)
	require.False(t, wasFirstReadAnswered)
	require.NoError(t, s.Converge())
}
