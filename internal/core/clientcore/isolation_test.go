package clientcore_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// skipLaterReads is a script that sends results, whether asked or not, and skips all reads but the first.
func skipLaterReads(_ *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
	for _, answer := range reply.GetReadReply().GetAnswers() {
		for position := range answer.GetStatementCount() {
			*answer.GetStatement(position) = wire.NewRefusedStatement(wire.RefusalReason_REFUSAL_REASON_SKIPPED)
		}
		*answer.GetStatement(0), answer.Results = wire.NewRefusedStatement(wire.RefusalReason_REFUSAL_REASON_TIMEOUT), make([]byte, answer.GetStatementCount())
	}
	return reply
}

// reconnectNearby gives the member a round trip far below that of the others.
func (f *fixture) reconnectNearby(member int) {
	roundTrip := f.roundTrip
	f.stopMembers(member)
	f.isDown[member], f.roundTrip = false, localRoundTrip
	f.host.Subscribe(f.now, f.session, 1, testKey, 0) // A host dials only on demand.
	f.applyEffects()
	f.runFor(time.Second)
	require.False(f.t, f.links[member].isClosed)
	f.roundTrip = roundTrip
}

// delayAllExcept lets the replies of one member arrive first.
func (f *fixture) delayAllExcept(fastMember int) {
	f.getReplyDelay = func(member int, _ *wire.ClientMessage) time.Duration {
		if member == fastMember {
			return 0
		}
		return localRoundTrip
	}
}

func TestMemberThatSkipsReadsDoesNotThrottleSmallFrames(t *testing.T) {
	const roundTrip = 20 * time.Millisecond
	for _, liar := range allMembers {
		f := newFixture(t, roundTrip)
		f.SetScript(skipLaterReads, liar)
		f.delayAllExcept(liar)
		reads := f.startRepeatedly(500, roundTrip/50, f.startDefaultGet)
		f.requireSuccess(reads...)
		require.Less(t, findMaxLatency(reads[400:]), 3*roundTrip, "liar=%d", liar)
	}
}

func TestNearestSourceIsAvoidedAfterItFails(t *testing.T) {
	const roundTrip, liar = 6 * time.Millisecond, 3
	f := newFixture(t, roundTrip)
	f.reconnectNearby(liar)
	require.Equal(t, liar, f.findSource())
	f.SetScript(replicatest.RefuseRequests, liar)
	f.getReplyDelay = func(member int, _ *wire.ClientMessage) time.Duration {
		if member == liar {
			return 50 * time.Millisecond // Just after the timeout, so that it is hardly ever silent.
		}
		return 0
	}
	reads := f.startRepeatedly(100, 100*time.Millisecond, f.startDefaultGet)
	f.requireSuccess(reads...)
	lateReads := slices.DeleteFunc(reads, func(read *request) bool { return read.latency < 3*roundTrip })
	require.Less(t, len(lateReads), 10, "the longest latency is %s", findMaxLatency(lateReads))
}

func TestBacklogOfRevokedSessionDelaysNoOtherWrite(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	revoked := f.openSession(0, "revoked")
	f.requireSuccess(f.startRevocation("revoked"))
	f.startRepeatedly(300, 0, func() *request { return f.startWrite(revoked, testKey, "value") })
	writes := f.startRepeatedly(100, 0, f.startDefaultWrite)
	f.requireSuccess(writes...)
	require.Less(t, findMaxLatency(writes), 10*localRoundTrip)
}

func TestMemberThatSkipsReadsDoesNotThrottleBulkFrames(t *testing.T) {
	const roundTrip, liar = 20 * time.Millisecond, 3
	f := newFixture(t, roundTrip)
	f.reconnectNearby(liar)
	f.SetScript(skipLaterReads, liar)
	f.delayAllExcept(liar)
	reads := f.startRepeatedly(200, 0, func() *request { return f.startValueRead(testKey) })
	f.requireSuccess(reads...)
	require.Less(t, findMaxLatency(reads), 10*roundTrip)
}

// findSource returns the member that the host asks for results.
func (f *fixture) findSource() int {
	f.sent = nil
	f.requireSuccess(f.startDefaultGet())
	return f.sent[slices.IndexFunc(f.sent, func(message sentMessage) bool { return message.GetRead().GetIncludesResults() })].member
}
