package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// buildPaddedChain returns empty blocks of 2 MiB each. Of two parent digests, the decoder keeps the second.
func (f *fixture) buildPaddedChain(blockCount int) (chain []*operation.Block) {
	parent := f.parent
	for range blockCount {
		encoded := append(wire.Encode(&wire.Block{ParentDigest: make([]byte, 2<<20)}), f.buildBlock(parent).Encoded...)
		block, err := operation.DecodeCommittedBlock(encoded, f.epoch.ClusterID)
		require.NoError(f.t, err)
		chain, parent = append(chain, block), block
	}
	return chain
}

func TestO1WindowBoundsBytesOfPaddedBlocks(t *testing.T) {
	f := newFixtureWithTip(t)
	preparedCount := 0
	for _, block := range f.buildPaddedChain(24) {
		f.sendProposal(0, block)
		if f.hasVoted(preparePhase, 0, block) {
			preparedCount++
		}
	}
	require.Equal(t, 4, preparedCount, "O1 violated: the window holds 8 MiB")
}

// v0.4.0 could lock such a chain. The fetch spans two views.
func TestO7TipIsFetchedWhateverTheSizeOfItsWindow(t *testing.T) {
	f := newFixtureWithTip(t)
	chain := f.buildPaddedChain(24)
	tip := chain[len(chain)-1]
	for index, view := len(chain)-1, uint64(0); index >= 0; index-- {
		if index == len(chain)-1 || index == 4 {
			view++
			f.enterView(view)
			f.sendNewView(f.buildNewView(view, f.buildCertificate(preparePhase, 0, tip)))
		}
		f.advanceClock(5 * time.Millisecond)
		response := &wire.PeerMessage_BlockResponse{BlockResponse: chain[index].Encoded}
		f.sendMessage(0, &wire.PeerMessage{Body: response}, chain[index])
	}
	require.True(t, f.hasVoted(preparePhase, 2, tip), "O7 violated: the replica cannot hold the tip's ancestors")
}
