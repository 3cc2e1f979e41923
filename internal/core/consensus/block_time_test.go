package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

// One correct member's clock is 100 ms ahead of the local one. With f liars, it vouches for a block at the
// limit of the allowed skew. Each backward step of log time refills every token bucket in the state.
func TestO8LiarsCannotMoveLogTimeBackwardWhileCorrectClocksAgree(t *testing.T) {
	f := newFixtureWithTip(t)
	header := f.buildBlock(f.parent).BlockHeader
	header.Time += int64(f.core.MaxClockSkew + 100*time.Millisecond)
	early := operation.NewBlock(header, nil)
	f.sendVotes(preparePhase, 0, early, 1, 2)
	f.commitBlock(early)

	backward := f.buildBlock(early)
	f.sendProposal(0, backward)
	require.False(t, f.hasVoted(preparePhase, 0, backward), "O8 violated: log time went backward without a step of any correct clock")
}
