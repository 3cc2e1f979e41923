package responder

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/core/service/servicetest"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

func buildList() *wire.Read {
	query := &wire.Query{Kind: &wire.Query_List{List: &wire.ListQuery{Prefix: servicetest.Namespace + "/"}}}
	return &wire.Read{Session: 1, Query: query}
}

func (f *fixture) putValue(value string) { f.applyOperation(servicetest.BuildPut([]byte(value))) }

func repeatGet(count int) []*wire.Read { return slices.Repeat([]*wire.Read{buildGet(1)}, count) }

func TestOneRefusedReadBlocksNoOther(t *testing.T) {
	f := newFixture(t)
	request := f.connectOperator().buildRequest(classRead, buildGet(2), &wire.Read{Session: 1}, buildGet(1))
	reply := request.exchangeRow()
	require.Equal(t, []byte{0, byte(reasonNoSession), 1, byte(reasonInvalid)}, reply.message.ReadRefusals)
	require.Equal(t, []int{2}, reply.indexes)
}

func TestFullAnswerSkipsRemainingReads(t *testing.T) {
	f := newFixture(t)
	host := f.connectOperator()
	f.applyOperation(servicetest.BuildPut(make([]byte, wire.FullAnswerBytes)))
	reply := host.buildRequest(classRead, repeatGet(2)...).exchangeRow()
	require.Equal(t, wire.RefusalReason_REFUSAL_REASON_SKIPPED, reply.getReadRefusal(1))
}

func TestR5RequestIsAnsweredAsOfItsFloorOrLater(t *testing.T) {
	f := newFixture(t)
	host := f.connectOperator()
	f.putValue("first")
	request := host.buildRequest(classRead, repeatGet(3)...)
	request.row.MinSequence, request.row.Selection = 1000, []byte{9} // They apply only to a later round.
	floor := request.exchangeRow().Sequence
	f.putValue("second")
	require.True(t, host.buildGet().exchangeRow().hasValue("second"), "Q1 violated: an answer was reused")

	reply := request.buildRound(floor-1, 0, 2).exchangeRow()
	require.Equal(t, floor, reply.Sequence, "R5 violated")
	require.True(t, reply.hasValue("first"))
	require.Equal(t, []int{0, 2}, reply.indexes)
	require.True(t, request.buildRound(floor+1).exchangeRow().hasValue("second"))
	require.Equal(t, floor, request.buildRound(0).exchangeRow().Sequence, "a round must not raise the floor")
}

func TestR5LaterRoundNeedsLinkContentCountAndTimeOfItsFirst(t *testing.T) {
	f := newFixture(t)
	host := f.connectOperator()
	for name, edit := range map[string]func(round *testRequest){
		"link":    func(round *testRequest) { round.link = f.addLink(0) },
		"ID":      func(round *testRequest) { round.row.Id += exchange.SlotCount },
		"content": func(round *testRequest) { round.row.Content = host.buildGet().sealRow().row.Content },
		"time":    func(*testRequest) { f.advanceTime(exchange.FloorLifetime) },
		"count": func(round *testRequest) {
			for range exchange.MaxRoundCount - 1 {
				require.Len(t, round.exchangeRow().indexes, 1)
			}
		},
		"write": func(round *testRequest) { round.row.Content = nil },
	} {
		first := host.buildGet()
		first.exchangeRow()
		round := first.buildRound(0)
		edit(round)
		require.Equal(t, rejectionReplay, round.exchangeRow().Rejection, "R5 violated: %s", name)
	}
}

func TestR5RevokedReaderCannotUseFloorOfEarlierRequest(t *testing.T) {
	f := newFixture(t)
	key := f.EnrollReader("app")
	host := f.link.connectHost(key)
	first, held := host.buildGet(), host.buildHeldGet().sendRow()
	require.True(t, first.exchangeRow().hasValue(servicetest.Value))
	f.applyOperation(servicetest.BuildRevocation(key.Identity.ID))
	require.Empty(t, first.buildRound(0).exchangeRow().Statements, "R5 violated")
	require.False(t, held.takeReply().hasValue(servicetest.Value))
	require.Len(t, f.auditedReads, 1)
}

func TestR5LaterRoundsAreChargedToLinkAndCarryNoRefusal(t *testing.T) {
	f := newFixture(t)
	host := f.connectOperator()
	first := host.buildRequest(classRead, repeatGet(8)...)
	first.exchangeRow()
	tokenCount := f.countOperatorTokens()
	f.server.rates.Companies[0].Rounds.SetRate(1) // Its bucket holds 10.
	require.Len(t, first.buildRound(0).exchangeRow().indexes, 8)
	require.InDelta(t, tokenCount, f.countOperatorTokens(), 0.1)
	require.Equal(t, f.auditedReads[:8], f.auditedReads[8:], "every round must name the same reads")

	limited, farAhead := first.buildRound(0).exchangeRow(), first.buildRound(1<<40).exchangeRow()
	future := first.buildRound(f.Node.GetExecutedSequence() + 1).sendRow()
	require.Zero(t, host.getChannel().account.PendingBytes.GetUsed())
	host.requireValue()
	f.advanceTime(HoldTimeout)
	require.Len(t, limited.indexes, 2)
	for _, reply := range []*testReply{limited, farAhead, future.takeReply()} {
		require.Nil(t, reply.message, "Q2 violated: a gateway has caused a refusal")
	}
	f.requireIdle()
}

func TestR5LaterRoundStaysBehindItsFirstRow(t *testing.T) {
	f := newFixture(t)
	host := f.connectOperator()
	host.buildGet().queueRow()
	first := host.buildGet().queueRow()
	round := first.buildRound(0).sendRow()
	require.Len(t, first.takeReply().indexes, 1)
	require.Len(t, round.takeReply().indexes, 1)
}

func TestR5HeldReadIsWokenByItsBlockAndAnsweredAsOfIt(t *testing.T) {
	for _, class := range []wire.RequestClass{classRead, classBulk} {
		f := newFixture(t)
		request := f.connectOperator().buildRequest(class, buildGet(1))
		request.content.MinSequence = f.Node.GetExecutedSequence() + 2
		request.sendRow()
		f.ApplyOperation(servicetest.BuildPut([]byte("early")))
		f.server.HandleReadStateChange()
		require.False(t, f.isWoken)
		f.ApplyOperation(servicetest.BuildPut([]byte("awaited")))
		f.putValue("late")
		require.True(t, request.takeReply().hasValue("awaited"))
		f.requireIdle()
	}
}

func TestHeldReadsAreBoundedPerIdentityAndReleaseTheirQuota(t *testing.T) {
	f := newFixture(t)
	flooder, other := f.link.connectHost(f.EnrollReader("flooder")), f.link.connectHost(f.EnrollReader("other"))
	held := flooder.buildHeldGet().sendRow()
	flooder.getChannel().account.PendingBytes.Limit = 2 * accounting.PendingOverheadBytes
	require.Equal(t, reasonOverloaded, flooder.buildHeldGet().exchangeRow().getRefusal())
	flooder.requireValue()
	require.False(t, other.buildHeldGet().sendRow().hasReply())
	f.advanceTime(HoldTimeout)
	require.Equal(t, reasonTimeout, held.takeReply().getRefusal())
	f.requireIdle()
}

func TestReadsAreHeldWhileStateAndServingEpochDifferAndChargedOnce(t *testing.T) {
	f := newFixture(t)
	host, epoch, otherEpoch := f.connectOperator(), f.Node.Serving.Epoch, *f.Node.Serving.Epoch
	otherEpoch.Digest[0]++
	f.Node.Serving.Epoch = &otherEpoch
	tokenCount := f.countOperatorTokens()
	request := host.buildRequest(classRead, repeatGet(2)...).sendRow()
	require.False(t, request.hasReply())
	f.Node.Serving.Epoch = epoch
	f.server.HandleReadStateChange()
	require.True(t, f.isWoken)
	f.runUntilIdle()
	require.Equal(t, []int{0, 1}, request.takeReply().indexes)
	require.InDelta(t, tokenCount-2, f.countOperatorTokens(), 0.1)
}

func TestR5AnswerIsNotAsOfStateBeforeItsEpoch(t *testing.T) {
	f := newFixture(t)
	host, laterEpoch := f.connectOperator(), *f.Node.Serving.Epoch
	first := host.buildGet()
	floor := first.exchangeRow().Sequence
	f.putValue("barrier")
	laterEpoch.ParentSequence, f.Node.Serving.Epoch = floor+1, &laterEpoch
	require.Equal(t, floor+1, first.buildRound(0).exchangeRow().Sequence)
}

func TestMemberThatDoesNotServeStatesNothing(t *testing.T) {
	for name, stop := range map[string]func(f *fixture){
		"no key":  func(f *fixture) { f.Node.Serving.ActiveKey = nil },
		"expired": func(f *fixture) { f.Credentials.NotAfter = f.Now.Add(-time.Second) },
		"leaving": func(f *fixture) { f.server.StartLeaving() },
	} {
		f := newFixture(t)
		host := f.connectOperator()
		stop(f)
		reply := host.buildGet().exchangeRow()
		require.Equal(t, reasonNotServing, reply.getRefusal(), name)
		require.Empty(t, reply.Statements, name)
	}
}

func TestW7ReadThatOverdueWriteConcernsIsRefused(t *testing.T) {
	f := newFixture(t)
	host := f.connectOperator()
	f.PrepareOperations(servicetest.BuildPut([]byte("overdue")))
	f.advanceTime(2 * time.Minute)
	for _, class := range []wire.RequestClass{classRead, classBulk} {
		require.Equal(t, reasonNotServing, host.buildRequest(class, buildGet(1)).exchangeRow().getReadRefusal(0),
			"W7 violated")
	}
}

func TestL3DelayedReadsUseRateThatWasLeftUnused(t *testing.T) {
	f := newFixture(t)
	host := f.connectOperator()
	f.server.rates.Companies[0].Operators.SetRate(2)
	reply := host.buildRequest(classRead, repeatGet(3)...).exchangeRow()
	require.Equal(t, []byte{2, byte(reasonRateLimited)}, reply.message.ReadRefusals)
	delayed := host.buildRequest(classRead, repeatGet(2*accounting.DelayedRateSeconds)...)
	delayed.content.IsDelayed = true
	require.Len(t, delayed.exchangeRow().indexes, 2*accounting.DelayedRateSeconds-2, "L3 violated")
	f.link.connectHost(f.EnrollReader("app")).requireValue()
}

func TestCostlyReadsLeaveTheLoop(t *testing.T) {
	f := newFixture(t)
	host := f.connectOperator()
	watch := &wire.WatchRead{Session: 1, KeyOrPrefix: servicetest.Key, From: &wire.ChangeCursor{Sequence: 1}}
	watches := &wire.Read{WatchReads: slices.Repeat([]*wire.WatchRead{watch}, 10), ThroughSequence: 1}
	requests := []*testRequest{
		host.buildRequest(classBulk, buildGet(1), buildList()).queueRow(),
		host.buildRequest(classRead, buildGet(1), watches).queueRow(),
	}
	small := host.buildGet().queueRow()
	f.runLoop()
	require.True(t, small.takeReply().hasValue(servicetest.Value))
	require.False(t, slices.ContainsFunc(requests, (*testRequest).hasReply))
	f.runUntilIdle()
	for _, request := range requests {
		require.Equal(t, []int{0, 1}, request.takeReply().indexes)
	}
	f.requireIdle()
}

func TestMissesOfPageCacheDelayNoOtherRequestAndAreBounded(t *testing.T) {
	f := newFixture(t)
	host := f.connectOperator()
	f.Node.IsCold = true
	var requests []*testRequest
	for range maxDiskReadsPerCompany {
		requests = append(requests, host.buildRequest(classRead, repeatGet(2)...).sendRow())
	}
	host.requireValue() // It waits on the worker.
	require.Len(t, f.diskReads, maxDiskReadsPerCompany)
	for ; len(f.diskReads) > 0; f.diskReads = f.diskReads[1:] {
		f.diskReads[0](f.Now)
		f.runUntilIdle()
	}
	for _, request := range requests {
		require.Len(t, request.takeReply().results, 2)
	}
	require.Len(t, f.auditedReads, 2*len(requests)+1)
	f.requireIdle()
}

func TestReadsOfClosedLinkAreNotEvaluated(t *testing.T) {
	f := newFixture(t)
	link := f.addLink(0)
	host := link.connectHost(f.Companies[0].Operator)
	host.buildHeldGet().sendRow()
	host.buildRequest(classBulk, buildList()).queueRow()
	f.runLoop()
	host.buildGet().queueRow()
	link.Close()
	f.putValue("awaited")
	require.Empty(t, f.auditedReads)
	f.requireIdle()
	host.link = f.link
	require.True(t, host.buildGet().exchangeRow().hasValue("awaited"))
}

func (h *testHost) buildUpdatedRequest(reads ...*wire.Read) *testRequest {
	request := h.buildRequest(classRead, reads...)
	request.row.AcceptsUpdates = true
	return request
}

func TestR5UpdatesFollowOnlyPreparedWritesOfTheKey(t *testing.T) {
	f := newFixture(t)
	host := f.connectOperator()
	put, otherPut := servicetest.BuildPut([]byte("updated")), servicetest.BuildPut([]byte("other"))
	otherPut.GetPut().Key += "-other"
	f.PrepareOperations(append([]*wire.Operation{otherPut},
		slices.Repeat([]*wire.Operation{put}, wire.MaxFrameUpdateCount+1)...)...)
	unwrittenGet := &wire.Read{Session: 1, Query: wire.NewGetQuery(servicetest.Key+"-unwritten", 0)}
	require.Zero(t, host.buildGet().exchangeRow().UpdateSequence)
	require.Zero(t, host.buildUpdatedRequest(unwrittenGet).exchangeRow().UpdateSequence)
	request := host.buildUpdatedRequest(buildGet(1), unwrittenGet, buildGet(1))
	first := request.exchangeRow()
	require.Equal(t, first.Sequence+1+wire.MaxFrameUpdateCount, first.UpdateSequence)
	require.Zero(t, request.buildRound(0).exchangeRow().UpdateSequence, "a round must not multiply the updates")

	tokenCount, recordCount := f.countOperatorTokens(), len(f.auditedReads)
	f.applyOperation(otherPut)
	for index := range uint64(wire.MaxFrameUpdateCount) {
		require.False(t, request.hasReply())
		f.applyOperation(put)
		update := request.takeReply()
		require.True(t, update.IsUpdate && update.hasValue("updated"))
		require.Equal(t, first.Sequence+2+index, update.Sequence)
		require.Equal(t, []int{0, 2}, update.indexes)
		require.Equal(t, index == wire.MaxFrameUpdateCount-1, update.UpdateSequence == 0)
	}
	require.Len(t, f.auditedReads, recordCount, "the first answer has recorded the reads")
	require.InDelta(t, tokenCount, f.countOperatorTokens(), 0.1)
	f.requireIdle()
}

func TestDeniedUpdateIsAudited(t *testing.T) {
	f := newFixture(t)
	key, put := f.EnrollReader("reader"), servicetest.BuildPut([]byte("updated"))
	host := f.link.connectHost(key)
	grant := &wire.RemoveGrant{Namespace: servicetest.Namespace, Principal: key.Identity.ID}
	removal := &wire.Operation{Kind: &wire.Operation_RemoveGrant{RemoveGrant: grant}}
	f.PrepareOperations(put)
	request := host.buildUpdatedRequest(buildGet(1))
	require.NotZero(t, request.exchangeRow().UpdateSequence)
	f.applyOperation(removal) // A view change has replaced the block.
	require.True(t, request.takeReply().IsUpdate)
	require.Len(t, f.auditedReads, 2)
}

func TestR5UpdateIsAuthorizedInItsOwnStateOrFails(t *testing.T) {
	f := newFixture(t)
	key, put := f.EnrollReader("reader"), servicetest.BuildPut([]byte("updated"))
	host, denied := f.link.connectHost(key), f.link.connectHost(f.IssueWorkload(1, "denied"))
	revocation := servicetest.BuildRevocation(key.Identity.ID)
	f.PrepareOperations(revocation, put, put)
	require.Zero(t, denied.buildUpdatedRequest(buildGet(1)).exchangeRow().UpdateSequence)
	request := host.buildUpdatedRequest(buildGet(1))
	require.NotZero(t, request.exchangeRow().UpdateSequence)
	f.applyOperation(revocation)
	f.ApplyOperation(servicetest.BuildGrant("spiffe://org1.example/other"))
	f.server.HandleReadStateChange()
	f.advanceTime(0)
	reply := request.takeReply()
	require.Len(t, reply.results, 1)
	require.False(t, reply.hasValue(servicetest.Value))

	f.advanceTime(HoldTimeout) // The last block never commits.
	reply = request.takeReply()
	require.True(t, reply.IsUpdate)
	require.Empty(t, reply.Statements)
	require.Nil(t, reply.message)
	f.requireIdle()
}

func TestPartialAnswerThatWaitsIsCharged(t *testing.T) {
	const valueBytes = 200 << 10
	f := newFixture(t)
	host := f.connectOperator()
	f.applyOperation(servicetest.BuildPut(make([]byte, valueBytes)))
	host.getChannel().account.PendingBytes.Limit = 3 * valueBytes / 2
	watches := &wire.Read{WatchReads: []*wire.WatchRead{{Session: 1, KeyOrPrefix: servicetest.Key}}}
	first := host.buildRequest(classRead, buildGet(1), watches).queueRow()
	second := host.buildRequest(classRead, buildGet(1), watches).sendRow()
	require.Len(t, first.takeReply().results, 2)
	require.Equal(t, reasonOverloaded, second.takeReply().getRefusal())
	f.requireIdle()
}

func TestPartialAnswerKeepsItsResultsWhileTheLoopAnswersOthers(t *testing.T) {
	f := newFixture(t)
	host := f.connectOperator()
	host.buildRequest(classRead, repeatGet(8)...).exchangeRow() // The loop's buffer grows.
	watches := &wire.Read{WatchReads: []*wire.WatchRead{{Session: 1, KeyOrPrefix: servicetest.Key}}}
	waiting := host.buildRequest(classRead, buildGet(1), watches).queueRow()
	host.buildRequest(classRead, &wire.Read{Session: 1, Query: wire.NewGetQuery(servicetest.Key+"-absent", 0)}).sendRow()
	require.True(t, waiting.takeReply().hasValue(servicetest.Value))
}

func TestBulkReadThatIsHeldForHandOverWaitsForNextChange(t *testing.T) {
	f := newFixture(t)
	host, epoch, otherEpoch := f.connectOperator(), f.Node.Serving.Epoch, *f.Node.Serving.Epoch
	otherEpoch.Digest[0]++
	f.Node.Serving.Epoch = &otherEpoch
	queryCount := 0
	f.Node.AfterQuery = func() {
		queryCount++
		require.LessOrEqual(t, queryCount, 2)
	}
	request := host.buildRequest(classBulk, buildList()).queueRow()
	f.runLoop()
	f.server.RunNextJob(&f.worker, f.Now)
	f.server.HandleReadStateChange() // The loop holds nothing yet.
	f.runUntilIdle()
	require.Equal(t, 2, queryCount)
	f.Node.Serving.Epoch, f.Node.AfterQuery = epoch, nil
	f.server.HandleReadStateChange()
	f.runUntilIdle()
	require.Len(t, request.takeReply().results, 1)
}
