package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/wire"
)

func startClusterWithLongLog(t *testing.T, liar int) *Simulation {
	options := DefaultOptions(4)
	options.Liars, options.Limits = []int{liar}, node.DefaultLimits()
	s := startClusterWithOptions(t, options)
	require.NoError(t, s.RunFor(2*time.Second))
	return s
}

// TestLogResponseWithCommittedPrefixIsRejected covers a response whose one new block would keep a
// frame of old blocks in memory.
func TestLogResponseWithCommittedPrefixIsRejected(t *testing.T) {
	t.Parallel()
	s := startClusterWithLongLog(t, 1)
	s.Partition(3)
	require.NoError(t, s.RunFor(500*time.Millisecond))
	s.Heal()
	s.AddFilter(func(packet Packet) bool {
		if packet.To == 1 && packet.Message.GetLogRequest().GetFirstSequence() > 1 {
			packet.Message = packet.Message.CloneVT()
			packet.Message.GetLogRequest().FirstSequence = 1 // The liar's node answers from the first block on.
			s.Inject(packet)
			return false
		}
		return packet.To != 3 || isMessageKind(packet, "status", "executed_answer") || packet.From == 1 && isMessageKind(packet, "log_response")
	})
	waitUntil(t, s, func() bool { return hasNotice(s, 3, node.NoticeMessageRejected, "C1") })
	require.Contains(t, s.GetNotices(node.NoticeMessageRejected)[0].Detail, "starts at block 1")
	require.NoError(t, s.Converge())
}

func TestFloodOfSmallRequestsIsRateLimitedPerMember(t *testing.T) {
	t.Parallel()
	const requestCount = 8000
	s := startClusterWithLongLog(t, 1)
	head := s.GetCommittedBlock(s.GetCommittedSequence() - 1)
	for name, request := range map[string]*wire.PeerMessage{
		"block_response":  {Body: &wire.PeerMessage_BlockRequest{BlockRequest: &wire.BlockRequest{Sequence: head.Sequence, Digest: head.Digest[:], AncestorCount: 10}}},
		"log_response":    {Body: &wire.PeerMessage_LogRequest{LogRequest: &wire.LogRequest{FirstSequence: head.Sequence, LastSequence: head.Sequence}}},
		"executed_answer": {Body: &wire.PeerMessage_ExecutedQuery{ExecutedQuery: head.Sequence}},
	} {
		var responseCounts [4]int
		removeFilter := s.AddFilter(func(packet Packet) bool {
			if packet.From != 2 || !isMessageKind(packet, name) {
				return true
			}
			responseCounts[packet.To]++
			return false
		})
		for range requestCount {
			s.Inject(Packet{From: 1, To: 2, Message: request})
		}
		s.Inject(Packet{From: 3, To: 2, Message: request})
		require.NoError(t, s.RunFor(time.Second))
		removeFilter()
		require.Positive(t, min(responseCounts[1], responseCounts[3]), name)
		require.Less(t, responseCounts[1], requestCount/2, name)
	}
}
