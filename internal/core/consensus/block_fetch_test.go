package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestO9ResentVotesStartFewFetches(t *testing.T) {
	f := newFixtureWithTip(t)
	f.sendStatus(&wire.Status{Epoch: f.epoch.Number}, quorumMembers...)
	block := f.parent
	for range 50 {
		block = f.buildBlock(block)
		f.sendVotes(preparePhase, 0, block, 0)
	}
	f.advanceClock(10 * time.Millisecond)
	requestedSequences := map[uint64]bool{}
	f.findSentMessage(func(message *wire.PeerMessage) bool {
		if request := message.GetBlockRequest(); request != nil {
			requestedSequences[request.Sequence] = true
		}
		return false
	})
	require.Contains(t, requestedSequences, f.parent.Sequence+1)
	require.LessOrEqual(t, len(requestedSequences), 4)
}
