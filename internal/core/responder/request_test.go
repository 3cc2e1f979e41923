package responder

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/core/service/servicetest"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (f *fixture) countOperatorTokens() float64 {
	return f.server.rates.Companies[0].Operators.Total.Load().TokensAt(f.Now)
}

func TestAnyLinkCarriesChannelAndGetsOneMessagePerTurn(t *testing.T) {
	f := newFixture(t)
	host, other := f.connectOperator(), f.addLink(1)
	host.link = other
	first, second := host.buildGet().queueRow(), host.buildGet()
	second.row.IncludesResults, second.row.AsksForAccount = false, true
	second.sendRow()
	require.Equal(t, 1, other.messageCount)
	require.Equal(t, [][]byte{f.Genesis.Epoch.Encoded}, other.epochs)

	reply := first.takeReply()
	require.True(t, reply.hasValue(servicetest.Value))
	require.Equal(t, f.Node.GetExecutedSequence(), reply.Sequence)
	require.Nil(t, reply.message)
	reply = second.takeReply()
	require.Equal(t, []int{0}, reply.indexes)
	require.Empty(t, reply.Results)
	require.EqualValues(t, exchange.ComputeAccount(0, f.Companies[0].Operator.Identity.ID), reply.Account)
	require.Len(t, slices.Compact(f.auditedReads), 2)
}

func TestEqualRequestsOfTwoHostsHaveDifferentAuditIDs(t *testing.T) {
	f := newFixture(t)
	other := f.link.connectStranger()
	other.signer = f.Companies[1].ActiveKey.Signer
	require.Equal(t, reasonNone, other.openSession(1, f.Companies[0].Operator))
	first, second := f.connectOperator().buildGet().sendRow(), other.buildGet().sendRow()
	require.Equal(t, first.row.Content, second.row.Content)
	require.Len(t, f.auditedReads, 2)
	require.NotEqual(t, f.auditedReads[0], f.auditedReads[1])
}

func TestQ1ReplaysAndForgeriesCostAndChangeNothing(t *testing.T) {
	f := newFixture(t)
	host := f.connectOperator()
	answered := host.buildGet().sendRow()
	answered.takeReply()
	tokenCount := f.countOperatorTokens()
	for _, link := range []*testLink{f.link, f.addLink(1)} {
		answered.link = link
		require.Equal(t, rejectionReplay, answered.exchangeRow().Rejection, "Q1 violated")
	}

	closing := host.buildControl(classRead, &wire.RequestControl{ClosedSessions: []uint32{1}}, buildGet(1)).sealRow()
	closing.row.Credential[exchange.CredentialSize-1] ^= 1
	require.Equal(t, wire.Rejection_REJECTION_INVALID_TAG, closing.exchangeRow().Rejection, "Q1 violated")
	require.InDelta(t, tokenCount, f.countOperatorTokens(), 0.1)
	require.Len(t, f.auditedReads, 1)
	host.requireValue()
	require.Equal(t, reasonNoSession, closing.sealRow().exchangeRow().getReadRefusal(0),
		"a forgery must not use the number")
	f.requireIdle()
}

func TestQ1StatementsAndNoticesDependOnRequestAndChannel(t *testing.T) {
	f := newFixture(t)
	first, second := f.connectOperator(), f.connectOperator()
	var statements, noticeTags [][]byte
	for _, host := range []*testHost{first, first, second} {
		request := host.buildRequest(classRead, buildGet(1), buildGet(2)).sendRow()
		noticeTags = append(noticeTags, f.link.notices[0].Tag)
		statements = append(statements, request.takeReply().Statements)
	}
	for _, tags := range [][][]byte{statements, noticeTags} {
		slices.SortFunc(tags, bytes.Compare)
		require.Len(t, slices.CompactFunc(tags, bytes.Equal), 3, "Q1 violated: a gateway can replay an answer")
	}
}

func TestMalformedRowIsRejectedAndMalformedItemEndsLink(t *testing.T) {
	f := newFixture(t)
	host := f.connectOperator()
	for name, edit := range map[string]func(*testRequest){
		"credential": func(r *testRequest) { r.row.Credential = r.row.Credential[1:] },
		"content":    func(r *testRequest) { r.row.Content = []byte{0xff} },
		"selection":  func(r *testRequest) { r.row.IsLaterRound, r.row.Selection = true, []byte{1} },
	} {
		request := host.buildGet().sealRow()
		edit(request)
		reply := request.exchangeRow()
		require.Equal(t, wire.Rejection_REJECTION_MALFORMED, reply.Rejection, name)
		require.Nil(t, reply.message, name)
	}
	require.NoError(t, f.link.HandleMessage([]byte{200, 1, 0}, f.Now), "an unknown kind is skipped")
	for _, message := range [][]byte{{byte(exchange.KindRequestRow), 9}, {byte(exchange.KindRequestRow), 1, 0xff}} {
		require.ErrorIs(t, f.link.HandleMessage(message, f.Now), exchange.ErrMalformed)
	}
	f.requireIdle()
}

func TestWorkThatDoesNotFitItsClassIsRefused(t *testing.T) {
	f := newFixture(t)
	host, operator := f.connectOperator(), f.Companies[0].Operator
	put := f.SignRequest(operator, servicetest.BuildPut([]byte("value")))
	largePut := f.SignRequest(operator, servicetest.BuildPut(make([]byte, maxSmallWriteBytes)))
	subscription := &wire.RequestControl{Subscriptions: []*wire.Subscribe{{Session: 1, KeyOrPrefix: servicetest.Key}}}
	for name, request := range map[string]*testRequest{
		"write as read":      host.buildWrite(classRead, put),
		"put as revocation":  host.buildWrite(classRevocation, put),
		"large write":        host.buildWrite(classWrite, largePut),
		"proof as read":      host.buildControl(classRead, host.buildProofControl(host.buildProof(2, operator))),
		"subscription":       host.buildControl(classSession, subscription),
		"call as revocation": host.buildControl(classRevocation, &wire.RequestControl{Call: &wire.RequestControl_Status{}}),
		"audit as session": host.buildControl(classSession,
			&wire.RequestControl{Call: &wire.RequestControl_AuditFetch{AuditFetch: &wire.AuditFetch{Session: 1}}}),
	} {
		require.Equal(t, reasonInvalid, request.exchangeRow().getRefusal(), name)
	}
	require.Empty(t, f.submitted)
	reply := host.buildRequest(classRead, buildList(), buildGet(1)).exchangeRow()
	require.Equal(t, reasonInvalid, reply.getReadRefusal(0))
	require.Equal(t, []int{1}, reply.indexes)
	f.requireIdle()
}

func TestF3RowThatHasWaitedIsRejectedBeforeAnyWork(t *testing.T) {
	f := newFixture(t)
	host := f.connectOperator()
	late := host.buildGet().queueRow()
	f.Now = f.Now.Add(MaxRowWait - 30*time.Millisecond)
	timely := host.buildGet().queueRow()
	f.advanceTime(30 * time.Millisecond)
	reply := late.takeReply()
	require.Equal(t, rejectionOverloaded, reply.Rejection)
	require.EqualValues(t, 100, reply.QueueDelayMs)
	require.EqualValues(t, 30, timely.takeReply().QueueDelayMs)
	require.Len(t, f.auditedReads, 1)
	require.True(t, late.exchangeRow().hasValue(servicetest.Value), "the rejection must not use the number")
}

func TestF3FloodingGatewayDelaysNeitherOtherCompaniesNorRevocations(t *testing.T) {
	f := newFixture(t)
	flooder, other := f.connectOperator(), f.addLink(1).connectHost(f.IssueWorkload(1, "app"))
	const floodCount = maxQueuedBytesPerCompany / accounting.PendingOverheadBytes
	for range floodCount {
		flooder.buildGet().queueRow()
	}
	f.link.outbox.Flush()
	require.Equal(t, rejectionOverloaded, f.link.answers[f.lastNumber][0].Rejection)

	f.link.answerOrder = nil
	f.loop.EndTurn(f.Now)
	require.Less(t, len(f.link.answerOrder), floodCount/8, "a turn must be bounded")
	f.link.answerOrder = nil
	revocation, foreign := flooder.buildRequest(classRevocation, buildGet(1)).queueRow(), other.buildGet().queueRow()
	require.Equal(t, f.Now, f.loop.EndTurn(f.Now), "rows remain")
	require.Contains(t, f.link.answerOrder[:laneCount], revocation.row.Id)
	require.Len(t, foreign.takeReply().indexes, 1)
	f.runUntilIdle()
	f.requireIdle()
}

func TestF3WriteOvertakesQueuedReadsOnlyAtThePrimary(t *testing.T) {
	for _, isPrimary := range []bool{false, true} {
		f := newFixture(t)
		host := f.connectOperator()
		f.isPrimary = isPrimary
		for range 4 * maxTurnCost / readCost {
			host.buildGet().queueRow()
		}
		put := f.SignRequest(f.Companies[0].Operator, servicetest.BuildPut([]byte("value")))
		host.buildWrite(classWrite, put).queueRow()
		f.link.outbox.Flush()
		f.loop.EndTurn(f.Now)
		f.advanceTime(MaxRowWait) // The rows that still wait are rejected.
		require.Equal(t, isPrimary, len(f.submitted) == 1, "is_primary=%t", isPrimary)
	}
}

func (h *testHost) getLoadMs() int {
	request := h.buildRequest(classRead)
	request.content.AsksForLoad = true
	load := request.exchangeRow().message.GetLoad()
	require.NotNil(h.t, load)
	return int(load.DelayMs)
}

func TestF1LoadReportsRecentWaitsAndPauses(t *testing.T) {
	f := newFixture(t)
	host, neighbor := f.connectOperator(), f.link.connectHost(f.IssueWorkload(0, "neighbor"))
	foreign := f.addLink(1).connectHost(f.IssueWorkload(1, "app"))
	listLoads := func() []int { return []int{host.getLoadMs(), neighbor.getLoadMs(), foreign.getLoadMs()} }
	require.Equal(t, []int{0, 0, 0}, listLoads())

	host.buildGet().queueRow()
	f.advanceTime(40 * time.Millisecond)
	require.Equal(t, []int{40, 40, 0}, listLoads(), "a wait for the loop")

	bulk := host.buildRequest(classBulk, buildList()).queueRow()
	f.runLoop()
	f.advanceTime(300 * time.Millisecond)
	require.EqualValues(t, 300, bulk.takeReply().QueueDelayMs)
	require.Equal(t, []int{300, 40, 0}, listLoads(), "a wait for a worker")

	f.advanceTime(2 * time.Second)
	held := host.buildHeldGet().sendRow()
	f.advanceTime(HoldTimeout)
	require.Zero(t, held.takeReply().QueueDelayMs)
	require.Equal(t, []int{0, 0, 0}, listLoads(), "a wait for a block is the host's choice")

	f.Now = f.Now.Add(3 * time.Second)
	require.Equal(t, []int{3000, 3000, 3000}, listLoads(), "F1 violated: the pause is not reported")
}

func TestLargeItemsOfRequestKeepTheirOrder(t *testing.T) {
	f := newFixture(t)
	host := f.connectOperator()
	request := host.buildControl(classSession, &wire.RequestControl{Call: &wire.RequestControl_Status{}}).sendRow()
	require.False(t, request.hasReply())
	f.calls[0](&wire.MemberMessage{StatusReport: &wire.StatusReport{BuildVersion: string(make([]byte, 32<<10))}}, nil)
	f.runUntilIdle()
	require.NotNil(t, request.takeReply().message.GetStatusReport())
	require.Equal(t, []exchange.Kind{exchange.KindNotice, exchange.KindAnswerRow}, f.link.bulkKinds)
}

func TestLinkThatIsNotReadGetsNoLargeResults(t *testing.T) {
	f := newFixture(t)
	host := f.connectOperator()
	f.link.unreadBytes = MaxUnreadBytes + 1
	host.requireValue()
	bulk := host.buildRequest(classBulk, buildList()).sendRow()
	f.applyOperation(servicetest.BuildPut(make([]byte, 32<<10)))
	require.Equal(t, rejectionOverloaded, host.buildGet().exchangeRow().Rejection)
	require.False(t, bulk.hasReply())
	f.link.unreadBytes = 0
	f.runUntilIdle()
	require.Len(t, bulk.takeReply().results, 1)
	f.requireIdle()
}
