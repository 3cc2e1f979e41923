package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

// The member decodes the whole block for each response, so one body must cost as much as the block.
func TestO10RequestForOneBodyIsChargedForItsBlock(t *testing.T) {
	t.Parallel()
	const writeCount, requestCount, servedBytesPerSecond = 64, 2000, 256 << 20
	s := startCluster(t, 4, 1)
	s.options.ValuePaddingBytes = 15 << 10
	doneCount := keepWritesActive(s, writeCount, writeCount)
	waitUntil(t, s, func() bool { return *doneCount == writeCount })
	block := s.GetCommittedBlock(1)
	for sequence := range s.GetCommittedSequence() {
		if other := s.GetCommittedBlock(sequence + 1); len(other.Encoded) > len(block.Encoded) {
			block = other
		}
	}
	require.Greater(t, len(block.Requests), 8)

	responseCount, startTime, endTime := 0, s.now, s.now
	s.AddFilter(func(packet Packet) bool {
		if packet.Message.GetMissingBodies() == nil {
			return true
		}
		responseCount, endTime = responseCount+1, s.now
		return false
	})
	request := &wire.BlockRequest{
		Sequence: block.Sequence, Digest: block.Digest[:], MissingIndexes: []uint32{0}, AcceptsMissingBodies: true,
	}
	message := &wire.PeerMessage{Body: &wire.PeerMessage_BlockRequest{BlockRequest: request}}
	for range requestCount {
		s.Inject(Packet{From: 1, To: 2, Message: message})
	}
	require.NoError(t, s.RunFor(time.Second))
	require.Positive(t, responseCount)
	allowedBytes := wire.MaxPeerMessageBytes + int(servedBytesPerSecond*(endTime-startTime).Seconds())
	require.LessOrEqual(t, (responseCount-1)*len(block.Encoded), allowedBytes, "response_count=%d", responseCount)
}
