package clientcore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// During a shortage, a replica refuses the session of a revoked identity instead of answering it.
func TestRefusalsAndAnswersAddUpForRevokedReader(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	revoked := f.openSession(0, "revoked")
	f.requireSuccess(f.startRevocation("revoked"))
	f.SetScript(replicatest.RefuseRequests, 0, 1, 2)
	read, admittedRead := f.startGet(revoked), f.startDefaultGet()
	f.waitForCompletion(read)
	require.ErrorIs(t, read.err, clientcore.ErrNotAdmitted)
	f.runFor(completionTimeout)
	require.False(t, admittedRead.isDone)
}

func TestR8OnlyDirectRefusalsForRateFailRead(t *testing.T) {
	for _, isDirectRefused := range []bool{false, true} {
		f := newFixture(t, localRoundTrip)
		f.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
			if answers := reply.GetReadReply().GetAnswers(); len(answers) > 0 && (isDirectRefused || request.RequestId == 0) {
				*answers[0].GetStatement(0) = wire.NewRefusedStatement(wire.RefusalReason_REFUSAL_REASON_RATE_LIMITED)
			}
			return reply
		}, allMembers...)
		read := f.startDefaultGet()
		if f.waitForCompletion(read); isDirectRefused {
			require.ErrorIs(t, read.err, clientcore.ErrRateLimited)
		} else {
			require.NoError(t, read.err)
		}
	}
}

func TestCallOutlivesEndOfEarlierConnection(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	startCall := func() *request {
		f.host.CloseConnections(f.now, errConnectionClosed)
		owner, call := &request{}, &clientcore.Call{Message: &wire.ClientMessage{Body: &wire.ClientMessage_Status{Status: true}}}
		call.Owner = owner
		f.host.StartCall(f.now, f.session, call)
		return owner
	}
	f.requireSuccess(startCall())

	f.isDown[0] = true
	failed := startCall()
	f.waitForCompletion(failed)
	require.ErrorIs(t, failed.err, errConnectionClosed)

	closed := startCall()
	f.host.Close(f.now)
	f.applyEffects()
	require.ErrorIs(t, closed.err, clientcore.ErrClosed)
}
