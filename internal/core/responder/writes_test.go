package responder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/service/servicetest"
	"github.com/rivenmoor/heptad/internal/core/submission"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (f *fixture) signPut(byteCount int) *operation.Request {
	return f.SignRequest(f.Companies[0].Operator, servicetest.BuildPut(make([]byte, byteCount)))
}

func (h *testHost) requireProof(write *operation.Request, reply *testReply) {
	h.t.Helper()
	require.Len(h.t, reply.results, 1, reply.message)
	require.NotEmpty(h.t, reply.Signature)
	_, err := operation.VerifyRangeProof(write, decodeItem[wire.RangeProof](h.t, reply.results[0]))
	require.NoError(h.t, err)
}

func TestQ3EachCopyOfWriteGetsStatementOnItsProofAndIsQueuedOnce(t *testing.T) {
	f := newFixture(t)
	host, write, tokenCount := f.connectOperator(), f.signPut(1), f.countOperatorTokens()
	original, copied := host.buildWrite(classWrite, write), host.buildWrite(classWrite, write)
	original.row.IncludesResults, copied.link = false, f.addLink(1)
	original.sendRow()
	copied.sendRow()
	require.Len(t, f.submitted, 1)
	require.Equal(t, write.Encoded, f.submitted[0].Encoded)
	f.advanceTime(exchange.FloorLifetime)
	f.executeSubmitted()
	host.requireProof(write, copied.takeReply())

	statement := original.takeReply()
	require.Empty(t, statement.Results)
	round := original.buildRound(0)
	round.row.Content, round.row.IncludesResults = nil, true
	reply := round.exchangeRow()
	host.requireProof(write, reply)
	require.Equal(t, statement.Statements, reply.Statements)

	host.requireProof(write, host.buildWrite(classWrite, write).exchangeRow())
	require.Empty(t, f.submitted, "W4 violated: an executed write was queued again")
	require.InDelta(t, tokenCount, f.countOperatorTokens(), 1.1)
	f.requireIdle()
}

func TestWaitingWriteReleasesItsQuotaHoweverItEnds(t *testing.T) {
	for reason, end := range map[wire.RefusalReason]func(f *fixture){
		reasonTimeout:    func(f *fixture) { f.advanceTime(submission.WaitTimeout + time.Second) },
		reasonOverloaded: func(f *fixture) { f.server.HandleOutcomes(nil, f.submitted, f.Now) },
		reasonNotServing: func(f *fixture) {
			f.Node.Serving.ActiveKey = nil
			f.executeSubmitted()
		},
	} {
		f := newFixture(t)
		request := f.connectOperator().buildWrite(classWrite, f.signPut(1)).sendRow()
		require.True(t, f.server.HasWaitingWrites())
		end(f)
		f.runUntilIdle()
		reply := request.takeReply()
		require.Equal(t, reason, reply.getRefusal())
		require.Empty(t, reply.Signature)
		f.requireIdle()
	}
}

func TestWriteBeyondQuotaIsRefusedButNoOperatorsRevocation(t *testing.T) {
	f := newFixture(t)
	host, operator := f.connectOperator(), f.Companies[0].Operator
	f.server.rates.Companies[0].Operators.SetRate(1)
	host.buildWrite(classWrite, f.signPut(1)).sendRow()
	require.Equal(t, reasonRateLimited, host.buildWrite(classWrite, f.signPut(1)).exchangeRow().getRefusal())
	host.getChannel().account.WaitingWriteCost.Limit = 0
	require.Equal(t, reasonOverloaded, host.buildWrite(classWrite, f.signPut(1)).exchangeRow().getRefusal())
	host.buildWrite(classRevocation, f.SignRequest(operator,
		servicetest.BuildRevocation("spiffe://org1.example/app"))).sendRow()
	require.Len(t, f.submitted, 2)
	f.executeSubmitted()

	forged := f.signPut(1)
	forged.Encoded[len(forged.Encoded)-2] ^= 1
	require.Equal(t, reasonInvalid, host.buildWrite(classWrite, forged).exchangeRow().getRefusal())
	f.requireIdle()
}

func TestWriteWithoutChannelIsSubmittedWithinAllowanceOfItsLinksCompany(t *testing.T) {
	f := newFixture(t)
	host, tokenCount := f.connectOperator(), f.countOperatorTokens()
	host.channelID++
	signer := f.Companies[0].Operator
	sendWrite := func(link *testLink, byteCount int, hasCredential bool) {
		write := f.SignRequest(signer, servicetest.BuildPut(make([]byte, byteCount)))
		request := host.buildWrite(classBulk, write).sealRow()
		if request.link = link; !hasCredential {
			request.row.Credential = nil
		}
		require.Equal(t, rejectionUnknownChannel, request.exchangeRow().Rejection)
	}
	sendWrite(f.link, 1, true)
	sendWrite(f.link, 1, false)
	require.Len(t, f.submitted, 2)
	require.InDelta(t, tokenCount, f.countOperatorTokens(), 0.1, "a gateway can replay such a write")
	for company, expectedHalfCount := range []int{1, 2, 2} { // No signer gets more than half.
		signer = f.Companies[company].Operator
		for range strangerCostPerSecond >> 20 {
			sendWrite(f.link, 1<<20, false)
		}
		require.Len(t, f.submitted, 2+expectedHalfCount*strangerCostPerSecond>>21)
	}
	f.submitted = nil
	sendWrite(f.addLink(1), 1, false)
	require.Len(t, f.submitted, 1)

	stranger := f.link.connectStranger()
	reply := stranger.buildWrite(classWrite, f.signPut(1)).exchangeRow()
	require.Equal(t, rejectionOverloaded, reply.Rejection)
	require.Equal(t, reasonNone, reply.getRefusal(), "Q2 violated: a gateway has caused a refusal")
	f.advanceTime(time.Second)
	write := f.signPut(1)
	request := stranger.buildWrite(classWrite, write).sendRow()
	f.executeSubmitted()
	stranger.requireProof(write, request.takeReply())
	f.requireIdle()
}
