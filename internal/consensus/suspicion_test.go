package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/consensus"
	"github.com/rivenmoor/heptad/internal/operation"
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
	require.True(t, f.core.EnqueueRequest(0, request))
	f.isExecutionHeld = false
	f.runPrimary(2*time.Second, 100*time.Millisecond, buildNoRequests)
	require.Zero(t, f.core.GetQueuedRequestCount())
	require.False(t, f.hasForwarded())
	require.Empty(t, f.listNotices(consensus.NoticePrimarySuspected))

	// The same schedule does raise a suspicion for a request that is not committed.
	require.True(t, f.core.EnqueueRequest(0, f.buildRequest(1)))
	f.runPrimary(2*time.Second, 100*time.Millisecond, buildNoRequests)
	f.requireNotice(consensus.NoticePrimarySuspected, "V5", "omits a forwarded request")
}

func TestV5StuffedBlocksRaiseSuspicion(t *testing.T) {
	f := newFixtureWithTip(t)
	stuffing := make([]*operation.Request, wire.MaxBlockRequestCount)
	for index := range stuffing {
		stuffing[index] = f.buildRequest(1)
	}
	require.True(t, f.core.EnqueueRequest(2, f.buildRequest(1)))
	f.runPrimary(2*time.Second, 5*time.Millisecond, func() []*operation.Request { return stuffing })
	require.True(t, f.hasForwarded() && f.committed[0].IsFull())
	f.requireNotice(consensus.NoticePrimarySuspected, "V5", "less than their share")
}

func TestV5LateProposalsRaiseSuspicion(t *testing.T) {
	for delay, isSuspicionExpected := range map[time.Duration]bool{40 * time.Millisecond: false, 150 * time.Millisecond: true} {
		f := newFixtureWithTip(t)
		var waiting []*operation.Request
		f.runPrimary(2*time.Second, delay, func() []*operation.Request {
			proposed := waiting
			waiting = []*operation.Request{f.buildRequest(1)}
			require.True(t, f.core.EnqueueRequest(0, waiting[0]))
			return proposed
		})
		require.True(t, f.hasForwarded())
		if isSuspicionExpected {
			f.requireNotice(consensus.NoticePrimarySuspected, "V5", "proposing late")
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
			require.True(t, f.core.EnqueueRequest(2, f.buildRequest(1)))
			f.runPrimary(time.Second, 190*time.Millisecond, func() []*operation.Request {
				return []*operation.Request{builders[len(f.committed)%len(builders)](f)}
			})
			f.requireNotice(consensus.NoticePrimarySuspected, "V5", "")
		})
	}
}

func TestV4FullBlocksRestartTimerOnlyWithinWindow(t *testing.T) {
	const interval = 250 * time.Millisecond
	for requestBytes, expectedBlockCount := range map[int]int{1: 1, wire.FullBlockBytes: 8} {
		f := newFixtureWithTip(t)
		parent, preparedCount := f.parent, 0
		for f.advanceClock(interval); f.core.GetRequestedView() == 0; f.advanceClock(interval) {
			require.LessOrEqual(t, preparedCount, expectedBlockCount)
			parent = f.buildBlock(parent, f.buildRequest(requestBytes))
			if f.sendProposal(0, parent); f.hasVoted(preparePhase, 0, parent) {
				preparedCount++
			}
		}
		require.Equal(t, expectedBlockCount, preparedCount)
		f.requireNotice(consensus.NoticePrimarySuspected, "V4", "no block was committed")
	}
}

func TestV4QueuedFullBlockAddsOneBaseTimeout(t *testing.T) {
	f := newFixtureWithTip(t)
	require.True(t, f.core.EnqueueRequest(0, f.buildRequest(wire.FullBlockBytes)))
	f.advanceClock(2*f.core.GetBaseTimeout() - 10*time.Millisecond)
	require.Empty(t, f.listNotices(consensus.NoticePrimarySuspected))
	f.advanceClock(10 * time.Millisecond)
	f.requireNotice(consensus.NoticePrimarySuspected, "V4", "no block was committed")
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
