package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestMemberCannotCauseUnboundedSignatureChecks(t *testing.T) {
	const liar, voteCount = 2, 2000
	f := newFixtureWithTip(t)
	block := f.buildBlock(f.parent)
	forged := wrapVote(commitPhase, &wire.Vote{Ballot: buildBallot(commitPhase, 0, block), Member: liar})
	for range voteCount {
		f.core.ForgetMember(liar, false) // A new connection.
		f.sendMessage(liar, forged)
	}
	// Each check of the forged signature raises one notice.
	require.Len(t, f.listNotices(consensus.NoticeMessageRejected), 1024)

	f.sendProposal(0, block)
	f.sendVotes(commitPhase, 0, block, 0, 1, 3, 4, liar)
	require.Empty(t, f.committed)
	f.advanceClock(5 * time.Millisecond)
	f.sendVotes(commitPhase, 0, block, liar)
	require.Len(t, f.committed, 1)
}
