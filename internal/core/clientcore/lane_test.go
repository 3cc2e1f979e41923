package clientcore_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestRequestsBeyondWindowShareFrames(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	requests := slices.Concat(f.startRepeatedly(600, 0, f.startDefaultGet), f.startRepeatedly(600, 0, f.startDefaultWrite))
	require.Equal(t, []int{1, 1}, f.listReadFrameLengths())
	require.Equal(t, []int{1, 1, 1, 1}, f.listWriteFrameLengths())
	f.requireSuccess(requests...)
	require.Equal(t, []int{1, 1, 256, 256, 86}, f.listReadFrameLengths())
	require.Equal(t, []int{1, 1, 1, 1, 256, 256, 84}, f.listWriteFrameLengths())
}

func TestFrameHoldsItsShareOfTheLane(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	writes := f.startRepeatedly(100, 0, f.startDefaultWrite)
	f.runFor(localRoundTrip)
	f.sent = nil
	writes = append(writes, f.startRepeatedly(10, 0, f.startDefaultWrite)...)
	f.requireSuccess(writes...)
	require.Equal(t, []int{10}, f.listWriteFrameLengths())
}

func TestKeyCheckJoinsWaitingGets(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	gets := f.startRepeatedly(3, 0, f.startDefaultGet)
	check := f.startRead(f.session, &wire.Query{Kind: &wire.Query_DataKeyStatus{DataKeyStatus: &wire.DataKeyStatusQuery{Namespace: "org1/default"}}})
	f.requireSuccess(append(gets, check)...)
	require.Equal(t, []int{1, 1, 2}, f.listReadFrameLengths())
}

func TestWindowShrinksWhileFramesAreSlow(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	for _, phase := range []struct {
		delay      time.Duration
		frameCount int
	}{{delay: 100 * time.Millisecond, frameCount: 1}, {delay: 0, frameCount: 4}} {
		f.delayReplies(phase.delay)
		f.requireSuccess(f.startDefaultWrite())
		f.sent = nil
		writes := f.startRepeatedly(10, 0, f.startDefaultWrite)
		require.Len(t, f.listWriteFrames(), phase.frameCount)
		f.requireSuccess(writes...)
	}
}

func TestWindowOfCommandsDoesNotShrink(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	f.delayReplies(100 * time.Millisecond)
	f.requireSuccess(f.startRevocation("unused"))
	f.sent = nil
	revocations := f.startRepeatedly(10, 0, func() *request { return f.startRevocation("unused") })
	require.Len(t, f.listWriteFrames(), 8)
	f.requireSuccess(revocations...)
}

func TestWindowCoversWideAreaRoundTrip(t *testing.T) {
	const roundTrip = 50 * time.Millisecond
	f := newFixture(t, roundTrip)
	reads := f.startRepeatedly(100, 2*time.Millisecond, f.startDefaultGet)
	f.requireSuccess(reads...)
	require.Equal(t, roundTrip, findMaxLatency(reads))

	f = newFixture(t, 10*roundTrip)
	f.startRepeatedly(100, 2*time.Millisecond, f.startDefaultGet)
	require.Len(t, f.listReadFrames(), 32)
}

func TestBusyHostSpreadsItsWindowOverWideAreaRoundTrip(t *testing.T) {
	const roundTrip = 50 * time.Millisecond
	f := newFixture(t, roundTrip)
	reads := f.startRepeatedly(1000, 200*time.Microsecond, f.startDefaultGet)
	f.requireSuccess(reads...)
	require.LessOrEqual(t, findMaxLatency(reads), roundTrip+2*time.Millisecond)
}

func TestL1QueuesOfMostMembersEnlargeWideAreaFrames(t *testing.T) {
	const roundTrip, queueDelay, readCount = 50 * time.Millisecond, 20 * time.Millisecond, 100
	countFrames := func(slowMemberCount int) int {
		f := newFixture(t, roundTrip)
		f.getReplyDelay = func(member int, _ *wire.ClientMessage) time.Duration {
			if member < slowMemberCount {
				return queueDelay
			}
			return 0
		}
		for range 2 { // The first pass trains the latency estimates.
			f.sent = nil
			f.requireSuccess(f.startRepeatedly(readCount, queueDelay/2, f.startDefaultGet)...)
		}
		return len(f.listReadFrames())
	}
	require.Equal(t, readCount, countFrames(2))
	require.Less(t, countFrames(7), readCount*6/10)
}

func TestP2ReadDoesNotJoinSentFrame(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	f.getReplyDelay = func(_ int, request *wire.ClientMessage) time.Duration {
		if request.GetRead() != nil {
			return 10 * time.Millisecond
		}
		return 0
	}
	earlier := f.startRepeatedly(4, 0, func() *request { return f.startValueRead(testKey) })
	f.requireSuccess(f.startWrite(f.session, testKey, "later"))
	later := f.startValueRead(testKey)
	require.Len(t, f.listReadFrames(), len(earlier), "the window is not full")
	for _, read := range earlier {
		f.requireValue(read, "initial")
	}
	f.requireValue(later, "later")
}

func TestAbandonedRequestIsNeverSent(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	reads, writes := f.startRepeatedly(2+3, 0, f.startDefaultGet), f.startRepeatedly(4+3, 0, f.startDefaultWrite)
	reads[2].isAbandoned, writes[4].isAbandoned = true, true
	f.host.CancelRead(reads[3].read)
	f.host.Cancel(&writes[5].write.Operation)
	f.requireSuccess(reads[4], writes[6])
	f.runFor(completionTimeout)
	require.Equal(t, []int{1, 1, 1}, f.listReadFrameLengths())
	require.Equal(t, []int{1, 1, 1, 1, 1}, f.listWriteFrameLengths())
	require.False(t, writes[4].write.WasSent() || writes[5].write.WasSent())
}

func TestRequestsWaitWithoutTrafficUntilQuorumReturns(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	f.stopMembers(4, 5, 6)
	requests := slices.Concat(f.startRepeatedly(300, 10*time.Millisecond, f.startDefaultGet), f.startRepeatedly(300, 10*time.Millisecond, f.startDefaultWrite))
	require.Empty(t, f.sent)
	require.Less(t, f.dialCount, 100)
	f.isDown[5] = false
	recoveryTime := f.now
	f.requireSuccess(requests...)
	require.Less(t, f.now.Sub(recoveryTime), time.Second)
	require.Equal(t, []int{256, 44}, f.listReadFrameLengths())
	require.Equal(t, []int{256, 44}, f.listWriteFrameLengths())
}

func TestIdleHostHasNoTimer(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	require.Zero(t, f.deadline)
	require.Empty(t, f.events)
}

func TestUnresponsiveConnectionIsReplaced(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	f.SetScript(replicatest.DropReplies, 0, 1, 2)
	silentLinks := f.links
	write := f.startDefaultWrite()
	f.runFor(5 * time.Second)
	for member, link := range silentLinks {
		require.Equal(t, member <= 2, link.isClosed, "member=%d", member)
	}
	f.SetScript(nil, 0, 1, 2)
	f.requireSuccess(write)
}

func TestListsAndLargeValuesDelayNoSmallRead(t *testing.T) {
	const largeKey = "org1/default/large"
	queries := map[string]*wire.Query{
		"list":        {Kind: &wire.Query_List{List: &wire.ListQuery{Prefix: "org1/default/"}}},
		"large value": {Kind: &wire.Query_Get{Get: &wire.GetQuery{Key: largeKey}}},
	}
	for name, query := range queries {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, localRoundTrip)
			bulkSession := f.openSession(0, "bulk")
			enlargeValues := replicatest.EditResults(func(read *wire.Read, result *wire.QueryResult) bool {
				result.Code, result.Value = wire.Code_CODE_OK, &wire.KeyValue{Ciphertext: make([]byte, 100<<10)}
				return read.Query.GetGet().GetKey() == largeKey
			})
			f.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
				if replicatest.HasQuery(request, query.EqualVT) { // Three reads fill an answer.
					answer := reply.GetReadReply().Answers[0]
					for position := 3; position < answer.GetStatementCount(); position++ {
						*answer.GetStatement(position) = wire.NewRefusedStatement(wire.RefusalReason_REFUSAL_REASON_SKIPPED)
					}
				}
				return enlargeValues(request, reply)
			}, allMembers...)
			f.requireSuccess(f.startRead(bulkSession, query))
			f.getReplyDelay = func(_ int, request *wire.ClientMessage) time.Duration {
				if replicatest.HasQuery(request, query.EqualVT) {
					return 15 * time.Millisecond
				}
				return 0
			}
			bulkReads := f.startRepeatedly(100, 0, func() *request { return f.startRead(bulkSession, query) })
			smallReads := f.startRepeatedly(20, time.Millisecond, f.startDefaultGet)
			require.False(t, bulkReads[len(bulkReads)-1].isDone)
			f.requireSuccess(slices.Concat(smallReads, bulkReads)...)
			require.Equal(t, localRoundTrip, findMaxLatency(smallReads))
			require.Zero(t, f.host.GetStatistics().WidenedReadCount, "a skipped read was taken for a failure")
		})
	}
}

func TestFloodOfWritesDelaysNoCommandAndNoOtherCompany(t *testing.T) {
	const delay = 10 * time.Millisecond
	f := newFixture(t, localRoundTrip)
	other := f.openSession(1, "other")
	f.delayReplies(delay)
	f.startRepeatedly(500, 0, f.startDefaultWrite)
	requests := []*request{f.startRevocation("unused"), f.startWrite(other, "org2/default/key", "value"), f.startDefaultGet()}
	f.requireSuccess(requests...)
	require.Equal(t, delay+localRoundTrip, findMaxLatency(requests))
}

func TestCloseSessionEndsOnlyItsRequests(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	closed := f.openSession(0, "closed")
	reads := f.startRepeatedly(3, 0, func() *request { return f.startGet(closed) })
	writes := f.startRepeatedly(5, 0, func() *request { return f.startWrite(closed, testKey, "value") })
	others := []*request{f.startDefaultGet(), f.startDefaultWrite()}
	f.host.CloseSession(f.now, closed)
	f.applyEffects()
	for _, ended := range slices.Concat(reads, writes) {
		require.ErrorIs(t, ended.err, clientcore.ErrClosed)
	}
	require.True(t, writes[3].write.WasSent())
	require.False(t, writes[4].write.WasSent())
	f.requireSuccess(others...)
}

func TestReadOfRefusedSessionReportsRefusalOfItsProof(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	read := f.startGet(f.host.NewSession(f.Companies[0].Issue(pki.RoleWorkload, "early", f.now.Add(time.Hour)).Credential))
	f.waitForCompletion(read)
	require.ErrorIs(t, read.err, clientcore.ErrNotAdmitted)
	require.ErrorContains(t, read.err, "reason=not_admitted")
	require.NotContains(t, read.err.Error(), "reason=session_lapsed")
}
