package consensus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestNewViewWithOldViewChangeIsRejected(t *testing.T) {
	for expectedDetail, edit := range map[string]func(*wire.Ballot){
		"VIEW-CHANGE has view 2, expected 3": func(ballot *wire.Ballot) { ballot.View-- },
		membership.ErrInvalidBallot.Error():  func(ballot *wire.Ballot) { ballot.Epoch-- },
	} {
		f := newFixture(t)
		f.enterView(3)
		newView, oldBallot := f.buildNewView(3, nil), f.buildViewChangeBallot(3, nil)
		edit(oldBallot)
		newView.ViewChanges[4] = f.signVote(4, oldBallot)
		f.sendNewView(newView)
		require.False(t, f.core.HasTip())
		f.requireNotice(consensus.NoticeMessageRejected, "V3", expectedDetail)
	}
}

func TestRelayedNewViewDoesNotEnterView(t *testing.T) {
	f := newFixture(t)
	f.sendNewView(f.buildNewView(3, nil))
	require.Zero(t, f.core.GetView(), "K6 violated: entered a view without direct statements")
	f.enterView(3)
	require.True(t, f.core.HasTip())
}

// buildCompetingLocks returns a lock of view 0 at a high sequence number, and a conflicting lock of
// view 2 at a low one. The block of the later lock may be committed.
func (f *fixture) buildCompetingLocks() (earlier, later *wire.Certificate) {
	longChain := f.buildBlock(f.buildBlock(f.buildBlock(f.parent)))
	return f.buildCertificate(preparePhase, 0, longChain), f.buildCertificate(preparePhase, 2, f.buildBlock(f.parent, f.buildRequest(1)))
}

func TestLockOfLaterViewOutranksHigherSequence(t *testing.T) {
	for laterMember := range quorumSize - 1 {
		f := newFixture(t)
		earlier, later := f.buildCompetingLocks()
		f.enterView(self)
		for member := range quorumSize - 1 {
			if member == laterMember {
				f.sendViewChange(member, self, later)
			} else {
				f.sendViewChange(member, self, earlier)
			}
		}
		newView := f.findSentMessage(func(message *wire.PeerMessage) bool { return message.GetNewView() != nil }).GetNewView()
		require.NotNil(t, newView)
		require.True(t, later.EqualVT(newView.Tip), "O4 violated: the primary chose the lock of view=%d over that of view=2", newView.Tip.GetBallot().GetView())
	}

	f := newFixture(t)
	earlier, later := f.buildCompetingLocks()
	f.enterView(3)
	newView := f.buildNewView(3, earlier)
	newView.ViewChanges[2] = f.signVote(2, f.buildViewChangeBallot(3, later))
	for _, tip := range []*wire.Certificate{earlier, nil} {
		newView.Tip = tip
		f.sendNewView(newView)
		require.False(t, f.core.HasTip(), "V3 violated: accepted a tip that is not the highest lock")
		f.requireNotice(consensus.NoticeMessageRejected, "V3", "highest lock")
	}
	newView.Tip = later
	f.sendNewView(newView)
	require.True(t, f.core.HasTip())
}

func TestConflictingProposalsRaiseSuspicionAndArePassedOn(t *testing.T) {
	f := newFixtureWithTip(t)
	first, second := f.buildBlock(f.parent), f.buildBlock(f.parent, f.buildRequest(1))
	f.sendProposal(0, first)
	f.sendProposal(0, second)
	require.False(t, f.hasVoted(preparePhase, 0, second), "O2 violated: two PREPAREs for one sequence number")
	f.requireNotice(consensus.NoticeEquivocation, "V4", "conflicting proposals")
	proof := f.findSentMessage(func(message *wire.PeerMessage) bool { return message.GetEquivocation() != nil })

	receiver := newFixtureWithTip(t)
	forged := proof.CloneVT()
	forged.GetEquivocation().Second = forged.GetEquivocation().First
	receiver.sendMessage(3, forged)
	receiver.requireNotice(consensus.NoticeMessageRejected, "V4", "not two conflicting proposals")
	require.Zero(t, receiver.core.GetRequestedView())
	receiver.sendMessage(3, proof)
	require.EqualValues(t, 1, receiver.core.GetRequestedView())
}

// A quorum may have locked such a block before the upgrade.
func TestW6TipWithInvalidSignatureIsPrepared(t *testing.T) {
	f := newFixture(t)
	block := f.buildBlock(f.parent, f.buildRequest(1))
	block.HasInvalidSignature = true
	f.enterView(1)
	f.sendNewView(f.buildNewView(1, f.buildCertificate(preparePhase, 0, block)))
	f.sendMessage(2, &wire.PeerMessage{Body: &wire.PeerMessage_BlockResponse{BlockResponse: block.Encoded}}, block)
	require.True(t, f.hasVoted(preparePhase, 1, block), "W6 violated")
}
