package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A quorum of the new list has executed the promotion. If it went on, the liar and the two members
// that missed the commit would still be a quorum of the old list, and would answer with old values.
func TestM2QuorumOfNewListAloneSavesNoWrite(t *testing.T) {
	t.Parallel()
	const liar, lagging, replaced, added = 1, 2, 3, 4
	options := DefaultOptions(4)
	options.Liars, options.SpareCount = []int{liar}, 1
	s := startClusterWithOptions(t, options)
	reader := connectNewClient(t, s)
	reader.blockedMembers.Add(0)
	_, sendKeys := dropMessages(s, func(packet Packet) bool { return packet.Message.GetOwnRequest() != nil })
	s.AddMember(added, replaced)
	waitUntil(t, s, func() bool { return s.GetStatus(added).QueuedRequestCount > 0 })
	sendKeys()
	dropMessages(s, func(packet Packet) bool {
		isCutOff := s.ledger.getLatestEpoch().IsVoter(added) || s.GetStatus(0).QueuedRequestCount > 0 && isMessageKind(packet, "commit")
		return isCutOff && slices.Contains([]int{lagging, replaced}, packet.To)
	})
	waitUntil(t, s, func() bool { return s.ledger.getLatestEpoch().IsVoter(added) })
	write := s.startWrite(s.clients[1], s.buildTransaction(s.buildPut(0, nil)), nil, longDeadline)
	require.NoError(t, s.RunFor(2*time.Second))
	require.Equal(t, s.GetCommittedSequence(), s.GetStatus(added).ExecutedSequence)

	startCopyingLaggingReplica(t, s)
	read := s.startRead(reader, buildGet(0))
	require.NoError(t, s.RunFor(time.Second), "P2 violated: the old list answered after the new one had saved a write")
	require.Nil(t, write.recordedResult)
	s.Heal()
	reader.blockedMembers = 0
	waitUntil(t, s, func() bool { return write.IsDone && read.Result != nil })
}
