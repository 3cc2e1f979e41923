package consensus_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

func listPermutations(names ...string) [][]string {
	if len(names) == 1 {
		return [][]string{names}
	}
	var permutations [][]string
	for index, first := range names {
		for _, rest := range listPermutations(slices.Delete(slices.Clone(names), index, index+1)...) {
			permutations = append(permutations, append([]string{first}, rest...))
		}
	}
	return permutations
}

func TestEveryDirectThresholdNeedsExactlyAQuorum(t *testing.T) {
	f := newFixtureWithTip(t)
	block := f.buildBlock(f.parent)
	// The primary's proposal and the replica's own votes count too.
	f.sendProposal(0, block)
	f.sendVotes(preparePhase, 0, block, 1, 2, 2, 0)
	require.False(t, f.hasVoted(commitPhase, 0, block), "O4 violated: locked on q-1 PREPAREs")
	f.sendVotes(preparePhase, 0, block, 3)
	require.True(t, f.hasVoted(commitPhase, 0, block))

	f.sendVotes(commitPhase, 0, block, 0, 1, 2, 2)
	f.sendVotes(commitPhase, 1, block, 3)
	require.Empty(t, f.committed, "O5 violated: committed on q-1 COMMITs of one view")
	f.sendVotes(commitPhase, 0, block, 3)
	require.Len(t, f.committed, 1)

	status := &wire.Status{Epoch: f.epoch.Number, RequestedView: self}
	f.sendStatus(status, 0, 1)
	require.Zero(t, f.core.GetRequestedView(), "V1 violated: echoed f members")
	f.sendStatus(status, 2)
	require.EqualValues(t, self, f.core.GetRequestedView())
	require.Zero(t, f.core.GetView(), "V1 violated: entered a view that q-1 members ask for")
	f.sendStatus(status, 3)
	require.EqualValues(t, self, f.core.GetView())

	for _, member := range []int{0, 1, 2, 2} {
		f.sendViewChange(member, self, nil)
	}
	require.False(t, f.core.HasTip(), "V3 violated: announced a view on q-1 VIEW-CHANGEs")
	f.sendViewChange(3, self, nil)
	require.True(t, f.core.HasTip())
}

func TestInvalidDirectVoteDoesNotCompleteQuorum(t *testing.T) {
	f := newFixtureWithTip(t)
	block := f.buildBlock(f.parent)
	ballot := buildBallot(commitPhase, 0, block)
	f.sendProposal(0, block)
	f.sendVotes(commitPhase, 0, block, 0, 2, 3, 4)
	signWithKey := func(key membership.Credential) *wire.Vote {
		return membership.SignBallot(f.epoch.ClusterID, rotatedMember, key.Signer, ballot)
	}
	for _, testCase := range []struct {
		name, expectedRule string
		vote               *wire.Vote
	}{
		{"a retired key", "K5", signWithKey(f.Companies[rotatedMember].ActiveKey.Credential)},
		{"another member's key", "K5", signWithKey(f.Companies[5].ActiveKey.Credential)},
		{"a PREPARE", "K5", f.signVote(rotatedMember, buildBallot(preparePhase, 0, block))},
		{"a relayed vote", "K6", f.signVote(5, ballot)},
		{"member index n", "K6", &wire.Vote{Ballot: ballot, Member: memberCount}},
		{"the largest member index", "K6", &wire.Vote{Ballot: ballot, Member: math.MaxUint32}},
	} {
		f.outbox.Notices = nil
		f.sendMessage(rotatedMember, wrapVote(commitPhase, testCase.vote))
		require.Empty(t, f.committed, "P3 violated: %s completed a quorum", testCase.name)
		f.requireNotice(consensus.NoticeMessageRejected, testCase.expectedRule, "")
	}
	f.sendVotes(commitPhase, 0, block, rotatedMember)
	require.Len(t, f.committed, 1)
}

func TestVotesDoNotOutliveTheirBinding(t *testing.T) {
	f := newFixtureWithTip(t)
	block := f.buildBlock(f.parent)
	f.sendProposal(0, block)
	f.sendVotes(commitPhase, 0, block, 0, 1, 2, 3)
	f.core.ForgetMember(3, false)
	f.sendVotes(commitPhase, 0, block, 4)
	require.Empty(t, f.committed, "K6 violated: a vote of an ended binding counted")
	f.sendVotes(commitPhase, 0, block, 3)
	require.Len(t, f.committed, 1)
}

func TestO2ProposalWithUnpreparedParentGetsNoVote(t *testing.T) {
	f := newFixtureWithTip(t)
	prepared, unchecked := f.buildBlock(f.parent), f.buildBlock(f.parent, f.buildRequest(1))
	f.sendProposal(0, prepared)
	require.True(t, f.hasVoted(preparePhase, 0, prepared))

	child := f.buildBlock(unchecked)
	grandchild := f.buildBlock(child)
	f.sendProposal(0, grandchild)
	f.sendProposal(0, child)
	require.False(t, f.hasVoted(preparePhase, 0, child) || f.hasVoted(preparePhase, 0, grandchild), "O2 violated: prepared a descendant of a block that the replica never checked")
	f.requireNotice(consensus.NoticeMessageRejected, "O2", "not a child")
	f.requireNotice(consensus.NoticePrimarySuspected, "O2", "invalid block")
}

func TestBlockOfEndedEpochIsNotCommitted(t *testing.T) {
	f := newFixtureWithTip(t)
	header := f.buildBlock(f.parent).BlockHeader
	header.Epoch = 0
	block := operation.NewBlock(header, nil)
	// Members 0 and 2 to 5 have the same keys in both epochs, so this certificate is valid in epoch 0.
	signers, ballot := []int{0, 2, 3, 4, 5}, buildBallot(commitPhase, 0, block)
	certificate := assembleCertificate(ballot, f.signVotes(ballot, signers...))
	require.NoError(t, f.Genesis.Epoch.VerifyCertificate(nil, certificate, commitPhase))

	f.sendProposal(0, block)
	f.sendVotes(preparePhase, 0, block, signers...)
	f.sendVotes(commitPhase, 0, block, signers...)
	require.Empty(t, f.committed, "M1 violated: committed a block of an ended epoch")
	require.False(t, f.hasVoted(preparePhase, 0, block))
	require.ErrorContains(t, f.core.VerifyFetchedDecision(consensus.Decision{Blocks: []*operation.Block{block}, Commit: certificate}), "has epoch 0, expected 1")
	f.commitBlock(f.buildBlock(f.parent))
}

func TestPhasesOfOneBlockArriveInEveryOrder(t *testing.T) {
	for _, order := range listPermutations("NEW-VIEW", "proposal", "PREPAREs", "COMMITs") {
		f := newFixture(t)
		block := f.buildBlock(f.parent, f.buildRequest(1))
		steps := map[string]func(){
			"NEW-VIEW": func() { f.sendNewView(f.buildNewView(0, nil)) },
			"proposal": func() { f.sendProposal(0, block) },
			"PREPAREs": func() { f.sendVotes(preparePhase, 0, block, quorumMembers...) },
			"COMMITs":  func() { f.sendVotes(commitPhase, 0, block, quorumMembers...) },
		}
		for _, name := range order {
			steps[name]()
		}
		require.Equal(t, []*operation.Block{block}, f.committed, order)
		child := f.buildBlock(block)
		f.sendProposal(0, child)
		require.True(t, f.hasVoted(preparePhase, 0, child), "the replica stopped voting after order=%v", order)
		require.Empty(t, f.listNotices(consensus.NoticeMessageRejected), order)
	}
}

func TestTimerCommitAndCatchUpInEveryOrder(t *testing.T) {
	for _, order := range listPermutations("timeout", "proposal", "COMMITs", "catch-up", "NEW-VIEW") {
		f := newFixtureWithTip(t)
		block := f.buildBlock(f.parent, f.buildRequest(1))
		steps := map[string]func(){
			"timeout": func() {
				f.advanceClock(1200 * time.Millisecond)
				f.requireNotice(consensus.NoticePrimarySuspected, "V4", "timeout")
				f.enterView(2)
			},
			"proposal": func() { f.sendProposal(0, block) },
			"COMMITs":  func() { f.sendVotes(commitPhase, 0, block, quorumMembers...) },
			"catch-up": func() {
				require.NoError(t, f.core.CommitFetchedDecision(consensus.Decision{Blocks: []*operation.Block{block}, Commit: f.buildCertificate(commitPhase, 0, block)}))
				f.advance()
			},
			"NEW-VIEW": func() { f.sendNewView(f.buildNewView(2, f.buildCertificate(preparePhase, 0, block))) },
		}
		for _, name := range order {
			steps[name]()
		}
		require.Equal(t, []*operation.Block{block}, f.committed, order)
		require.True(t, f.hasVoted(preparePhase, 2, block), "V3 violated: no vote for the executed tip after order=%v", order)
		child := f.buildBlock(block)
		f.sendProposal(2, child)
		require.True(t, f.hasVoted(preparePhase, 2, child), "the replica stopped voting after order=%v", order)
	}
}

func TestM2ReplicaVotesOnlyForBarrierUntilQuorumHasExecutedIt(t *testing.T) {
	f := newFixtureWithTip(t)
	f.isExecutionHeld = true
	barrier := f.buildBlock(f.parent, f.signRequest(&wire.RequestBody{MembershipCommand: []byte{1}}))
	child := f.buildBlock(barrier)
	f.commitBlock(barrier)
	f.sendProposal(0, child)
	f.core.HandleExecution(barrier, true)
	f.sendVotes(preparePhase, 0, child, quorumMembers...)
	f.sendVotes(commitPhase, 0, child, quorumMembers...)
	require.False(t, f.hasVoted(preparePhase, 0, child) || f.hasVoted(commitPhase, 0, child), "O2 violated: voted beyond the barrier")
	require.Len(t, f.committed, 1, "M1 violated: committed a block after the barrier")

	f.enterView(2)
	f.sendNewView(f.buildNewView(2, f.buildCertificate(preparePhase, 0, barrier)))
	f.sendVotes(preparePhase, 2, barrier, quorumMembers...)
	require.True(t, f.hasVoted(commitPhase, 2, barrier), "M2 violated: the others may need this vote")

	executed := &wire.Status{Epoch: f.epoch.Number, ExecutedSequence: barrier.Sequence}
	f.sendStatus(executed, 0, 1, 2)
	require.False(t, f.core.CanStartNextEpoch(f.epoch.MemberList, false),
		"M2 violated: q-1 members have executed the barrier")
	f.sendStatus(executed, 3)
	require.True(t, f.core.CanStartNextEpoch(f.epoch.MemberList, false))

	started := &wire.Status{Epoch: f.epoch.Number + 1}
	f.sendStatus(started, 0, 1)
	require.False(t, f.core.CanStartNextEpoch(f.epoch.MemberList, false),
		"M2 violated: only f members state a later epoch")
	f.sendStatus(started, 2)
	require.True(t, f.core.CanStartNextEpoch(f.epoch.MemberList, false))
}

func TestO8TimeGoesBackwardOnlyIfLocalClockIsFarBehindParent(t *testing.T) {
	for step, isVoteExpected := range map[time.Duration]bool{-20 * time.Second: false, -time.Minute: true} {
		f := newFixtureWithTip(t)
		f.clock.SetWallOffset(step)
		header := f.buildBlock(f.parent).BlockHeader
		header.Time = f.parent.Time - int64(45*time.Second)
		block := operation.NewBlock(header, nil)
		f.sendProposal(0, block)
		require.Equal(t, isVoteExpected, f.hasVoted(preparePhase, 0, block), "step=%s", step)
	}
}
