package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (f *fixture) buildCommandBlock() *operation.Block {
	return f.buildBlock(f.parent, f.signRequest(&wire.RequestBody{MembershipCommand: []byte{1}}))
}

func (f *fixture) sendBlock(member int, block *operation.Block) {
	f.sendMessage(member, &wire.PeerMessage{Body: &wire.PeerMessage_BlockResponse{BlockResponse: block.Encoded}}, block)
}

func TestO2CommitOfEarlierViewDoesNotReplaceTip(t *testing.T) {
	f := newFixtureWithTip(t)
	committed := f.buildBlock(f.parent)
	f.commitBlock(committed)
	f.enterView(1)
	child := f.buildBlock(committed)
	f.sendProposal(1, child)
	require.False(t, f.hasVoted(preparePhase, 1, child), "O2 violated: prepared a block before the view had a tip")
	f.sendNewView(f.buildNewView(1, f.buildCertificate(preparePhase, 0, committed)))
	require.True(t, f.hasVoted(preparePhase, 1, child))
}

// Retired keys can forge such a tip (K6).
func TestO2TipAfterExecutedBarrierGetsNoVote(t *testing.T) {
	for _, isBarrier := range []bool{false, true} {
		f := newFixtureWithTip(t)
		f.isExecutionHeld = true
		command := f.buildCommandBlock()
		f.commitBlock(command)
		f.core.HandleExecution(command, isBarrier)
		tip := f.buildBlock(command)
		f.enterView(1)
		f.sendNewView(f.buildNewView(1, f.buildCertificate(preparePhase, 0, tip)))
		f.sendBlock(1, tip)
		require.Equal(t, !isBarrier, f.hasVoted(preparePhase, 1, tip), "O2 violated: is_barrier=%t", isBarrier)
	}
}

func TestO3BlockWithCommandsGetsNoChildBeforeItsExecution(t *testing.T) {
	f := newFixtureWithTip(t)
	command := f.buildCommandBlock()
	child := f.buildBlock(command)
	f.sendProposal(0, command)
	f.sendProposal(0, child)
	require.False(t, f.hasVoted(preparePhase, 0, child), "O3 violated: the parent may be a barrier")
	f.commitBlock(command)
	require.True(t, f.hasVoted(preparePhase, 0, child))
}

func TestO4PreparesOfEarlierViewGetNoCommit(t *testing.T) {
	f := newFixtureWithTip(t)
	block := f.buildBlock(f.parent)
	f.sendProposal(0, block)
	f.enterView(1)
	f.sendVotes(preparePhase, 0, block, quorumMembers...)
	require.False(t, f.hasVoted(commitPhase, 0, block), "O4 violated: voted in view 0 after the VIEW-CHANGE for view 1")
}

func TestO4LockedBlockIsLoggedWithoutOwnPrepare(t *testing.T) {
	f := newFixtureWithTip(t)
	f.core.SetPreparesPaused(true)
	block := f.buildBlock(f.parent)
	f.sendProposal(0, block)
	f.sendVotes(preparePhase, 0, block, 1, 2, 3)
	vote := f.signVote(4, buildBallot(preparePhase, 0, block))
	f.core.HandleMessage(4, consensus.Message{PeerMessage: wrapVote(preparePhase, vote)})
	f.core.Advance()
	records := f.outbox.Records
	require.NotEmpty(t, records)
	require.NotNil(t, records[len(records)-1].GetLock())
	require.Equal(t, block.Encoded, records[0].GetBlock(), "O4 violated: the WAL has the lock without its block")
}

func TestO5DecisionIsReleasedBeforeItsSyncOnlyUnderLockOfItsView(t *testing.T) {
	for name, testCase := range map[string]struct {
		commitView                                  uint64
		isAboveLock, hasCommands, isReleaseExpected bool
	}{
		"locked block":           {isReleaseExpected: true},
		"lock of another view":   {commitView: 1},
		"lock below the block":   {isAboveLock: true},
		"block with the command": {hasCommands: true},
	} {
		f := newFixtureWithTip(t)
		block := f.buildBlock(f.parent)
		if testCase.hasCommands {
			block = f.buildCommandBlock()
		}
		f.sendProposal(0, block)
		f.sendVotes(preparePhase, 0, block, quorumMembers...)
		if testCase.isAboveLock {
			block = f.buildBlock(block)
			f.sendProposal(0, block)
		}
		isReleased := false
		f.core.ReleaseDecisions = func(uint64) { isReleased = true }
		for _, vote := range f.signVotes(buildBallot(commitPhase, testCase.commitView, block), quorumMembers...) {
			f.core.HandleMessage(int(vote.Member), consensus.Message{PeerMessage: wrapVote(commitPhase, vote)})
		}
		f.core.Advance()
		require.Equal(t, block.Digest, f.core.GetHead().Digest, name)
		require.Equal(t, testCase.isReleaseExpected, isReleased, "O5 violated: %s", name)
		f.advance()
		require.True(t, isReleased, name)
	}
}

func TestO8PreparesOfOthersExcuseOnlyTheLocalClock(t *testing.T) {
	for name, testCase := range map[string]struct {
		clockStep, blockTimeOffset time.Duration
		hasWrite, isVoteExpected   bool
	}{
		"old time":               {clockStep: time.Hour, isVoteExpected: true},
		"overdue write":          {clockStep: time.Hour, hasWrite: true},
		"time before the parent": {blockTimeOffset: -time.Second},
	} {
		f := newFixtureWithTip(t)
		header := f.buildBlock(f.parent).BlockHeader
		header.Time += int64(testCase.blockTimeOffset)
		var requests []*operation.Request
		if testCase.hasWrite {
			requests = append(requests, f.buildRequest(1))
		}
		block := operation.NewBlock(header, requests)
		f.clock.SetWallOffset(testCase.clockStep)
		f.sendProposal(0, block)
		f.sendVotes(preparePhase, 0, block, 1)
		require.False(t, f.hasVoted(preparePhase, 0, block), "O8 violated: %s, with f PREPAREs", name)
		f.sendVotes(preparePhase, 0, block, 2)
		require.Equal(t, testCase.isVoteExpected, f.hasVoted(preparePhase, 0, block), "O8 violated: %s", name)
	}
}

func TestV3NewViewNeedsEnteredViewAndSignatureOfItsPrimary(t *testing.T) {
	f := newFixture(t)
	f.enterView(memberCount) // It has the primary of view 0.
	f.sendNewView(f.buildNewView(0, nil))
	require.False(t, f.core.HasTip(), "V3 violated: accepted the NEW-VIEW of an earlier view")

	newView := f.buildNewView(memberCount, nil)
	newView.PrimarySignature = f.getSigner(2).Sign(consensus.BuildNewViewBytes(f.epoch.ClusterID, newView))
	f.sendMessage(2, &wire.PeerMessage{Body: &wire.PeerMessage_NewView{NewView: newView}})
	require.False(t, f.core.HasTip(), "V3 violated: accepted the NEW-VIEW of a backup")
	f.sendNewView(newView)
	require.True(t, f.core.HasTip())
}

func TestC1FetchedBlocksMustExtendHead(t *testing.T) {
	f := newFixtureWithTip(t)
	f.commitBlock(f.buildBlock(f.parent))
	forked := f.buildBlock(f.buildBlock(f.parent, f.buildRequest(1)))
	decision := consensus.Decision{Blocks: []*operation.Block{forked}, Commit: f.buildCertificate(commitPhase, 0, forked)}
	require.NoError(t, f.core.VerifyFetchedDecision(decision))
	require.Error(t, f.core.CommitFetchedDecision(decision), "C1 violated: committed a child of another block")
}
