package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (f *fixture) hasForwarded() bool {
	return f.findSentMessage(func(message *wire.PeerMessage) bool { return message.GetForward() != nil }) != nil
}

// runPrimary commits one block per interval until duration has passed or the replica suspects the primary.
func (f *fixture) runPrimary(duration, interval time.Duration, buildRequests func() []*operation.Request) {
	parent := f.parent
	if len(f.committed) > 0 {
		parent = f.committed[len(f.committed)-1]
	}
	for endTime := f.clock.Now.Add(duration); f.clock.Now.Before(endTime) && f.core.GetRequestedView() == 0; {
		f.advanceClock(interval)
		parent = f.buildBlock(parent, buildRequests()...)
		f.commitBlock(parent)
	}
}

func buildNoRequests() []*operation.Request { return nil }

func TestCopyOfCommittedRequestArmsNoTimer(t *testing.T) {
	f := newFixtureWithTip(t)
	request := f.buildRequest(1)
	f.isExecutionHeld = true
	f.commitBlock(f.buildBlock(f.parent, request))
	require.Less(t, f.core.GetExecutedSequence(), f.core.GetHead().Sequence)
	require.True(t, f.core.EnqueueRequest(f.Companies[0].Operator.Identity, 0, request))
	f.isExecutionHeld = false
	f.runPrimary(2*time.Second, 100*time.Millisecond, buildNoRequests)
	require.Zero(t, f.core.GetQueuedRequestCount())
	require.False(t, f.hasForwarded())
	require.Empty(t, f.listNotices(consensus.NoticePrimarySuspected))

	// The same schedule does raise a suspicion for a request that is not committed.
	require.True(t, f.core.EnqueueRequest(f.Companies[0].Operator.Identity, 0, f.buildRequest(1)))
	f.runPrimary(2*time.Second, 100*time.Millisecond, buildNoRequests)
	f.requireNotice(consensus.NoticePrimarySuspected, "V5", "keeps forwarded requests waiting")
}

func TestV5StuffedBlocksRaiseSuspicion(t *testing.T) {
	f := newFixtureWithTip(t)
	stuffing := []*operation.Request{f.buildRequest(operation.FullBlockCost)}
	require.True(t, f.core.EnqueueRequest(f.Companies[2].Operator.Identity, 0, f.buildRequest(1)))
	f.runPrimary(time.Second, 20*time.Millisecond, func() []*operation.Request { return stuffing })
	require.True(t, f.hasForwarded() && f.committed[0].IsFull())
	f.requireNotice(consensus.NoticePrimarySuspected, "V5", "keeps forwarded requests waiting")
}

func TestV5LateProposalsRaiseSuspicion(t *testing.T) {
	for delay, isSuspicionExpected := range map[time.Duration]bool{50 * time.Millisecond: false, 80 * time.Millisecond: true, 150 * time.Millisecond: true} {
		f := newFixtureWithTip(t)
		var waiting []*operation.Request
		f.runPrimary(2*time.Second, delay, func() []*operation.Request {
			proposed := waiting
			waiting = []*operation.Request{f.buildRequest(1)}
			require.True(t, f.core.EnqueueRequest(f.Companies[0].Operator.Identity, 0, waiting[0]))
			return proposed
		})
		require.True(t, f.hasForwarded())
		if isSuspicionExpected {
			f.requireNotice(consensus.NoticePrimarySuspected, "V5", "keeps forwarded requests waiting")
		} else {
			require.Empty(t, f.listNotices(consensus.NoticePrimarySuspected))
		}
	}
}

// TestV5SparseBlocksWithoutRoomRaiseSuspicion commits one block shortly before each timeout. Each
// leaves no room for the forwarded write, so only the primary's idle time shows the censorship.
func TestV5SparseBlocksWithoutRoomRaiseSuspicion(t *testing.T) {
	buildCommand := func(f *fixture) *operation.Request {
		return f.signRequest(&wire.RequestBody{MembershipCommand: []byte{1}})
	}
	buildFullRequest := func(f *fixture) *operation.Request { return f.buildRequest(wire.FullBlockBytes) }
	for name, builders := range map[string][]func(*fixture) *operation.Request{
		"commands":    {buildCommand},
		"full":        {buildFullRequest},
		"alternating": {buildCommand, buildFullRequest},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureWithTip(t)
			require.True(t, f.core.EnqueueRequest(f.Companies[2].Operator.Identity, 0, f.buildRequest(1)))
			f.runPrimary(time.Second, 190*time.Millisecond, func() []*operation.Request {
				return []*operation.Request{builders[len(f.committed)%len(builders)](f)}
			})
			f.requireNotice(consensus.NoticePrimarySuspected, "V5", "")
		})
	}
}

// measureSuspicionDelay returns how long the replica takes to suspect a primary that sends only statuses.
func (f *fixture) measureSuspicionDelay() time.Duration {
	startTime := f.clock.Now
	for f.core.GetRequestedView() == f.core.GetView() && f.clock.Now.Sub(startTime) < time.Minute {
		f.sendStatus(&wire.Status{Epoch: f.epoch.Number}, f.epoch.GetPrimary(f.core.GetView()))
		f.advanceClock(5 * time.Millisecond)
	}
	return f.clock.Now.Sub(startTime)
}

func TestV4ProposalsWithoutCommitDoNotRestartTimer(t *testing.T) {
	f := newFixtureWithTip(t)
	for block := f.parent; f.core.GetRequestedView() == 0; f.advanceClock(100 * time.Millisecond) {
		require.LessOrEqual(t, block.Sequence-f.parent.Sequence, uint64(8))
		block = f.buildBlock(block, f.buildRequest(operation.FullBlockCost))
		f.sendProposal(0, block)
	}
	f.requireNotice(consensus.NoticePrimarySuspected, "V4", "no block was committed")
}

func TestV5IgnoredRequestRaisesSuspicionAfterOneTimeoutOrEightUnderLoad(t *testing.T) {
	for requestBytes, expectedDelay := range map[int]time.Duration{1: 100 * time.Millisecond, operation.FullBlockCost: 800 * time.Millisecond} {
		f := newFixtureWithTip(t)
		require.True(t, f.core.EnqueueRequest(f.Companies[0].Operator.Identity, 0, f.buildRequest(requestBytes)))
		f.advance()
		require.InDelta(t, expectedDelay, f.measureSuspicionDelay(), float64(10*time.Millisecond))
	}
}

func TestV4TimeoutGrowsOnlyAfterMoreThanFViewsHaveFailed(t *testing.T) {
	f := newFixture(t)
	for view, expectedMilliseconds := range []int64{100, 100, 100, 400, 400} {
		require.Equal(t, expectedMilliseconds, f.measureSuspicionDelay().Milliseconds(), "view=%d", view)
		f.enterView(uint64(view + 1))
	}
}

func TestV4OnlyPreparedProposalsCountAsVerificationTime(t *testing.T) {
	f := newFixtureWithTip(t)
	sendProposal := func(member int, block *operation.Block) {
		proposal := wrapProposal(f.signVote(member, buildBallot(preparePhase, 0, block)), block)
		f.core.HandleMessage(member, consensus.Message{PeerMessage: proposal, Blocks: []*operation.Block{block}, VerificationTime: time.Second})
		f.advance()
	}
	block := f.buildBlock(f.parent)
	sendProposal(2, block)
	require.Zero(t, f.core.TakeVerificationTime(), "member 2 is not the primary")
	sendProposal(0, block)
	require.Equal(t, time.Second, f.core.TakeVerificationTime())
	sendProposal(0, block)
	require.Zero(t, f.core.TakeVerificationTime(), "the block was prepared before")
}

func TestLeavingPrimaryIsSuspectedOnlyIfAnotherMemberStays(t *testing.T) {
	f := newFixtureWithTip(t)
	leaving := &wire.Status{Epoch: f.epoch.Number, HasTip: true, IsLeaving: true}
	f.sendStatus(leaving, 0)
	require.Zero(t, f.core.GetRequestedView())
	f.sendStatus(&wire.Status{Epoch: f.epoch.Number, HasTip: true}, rotatedMember)
	f.requireNotice(consensus.NoticePrimarySuspected, "V4", "about to stop")
}
