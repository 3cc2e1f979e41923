package clientcore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestReadsThatFillEveryAnswerStarveNoOtherSession(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	heavy := f.openSession(0, "heavy")
	f.SetScript(func(_ *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		for _, answer := range reply.GetReadReply().GetAnswers() {
			for position := 1; position < answer.GetStatementCount(); position++ {
				*answer.GetStatement(position) = wire.NewRefusedStatement(wire.RefusalReason_REFUSAL_REASON_SKIPPED)
			}
		}
		return reply
	}, allMembers...)
	query := &wire.Query{Kind: &wire.Query_Metadata{Metadata: &wire.MetadataQuery{Key: testKey}}}
	var startNextRead func()
	startNextRead = func() { f.startRead(heavy, query).onCompletion = startNextRead }
	for range 128 {
		startNextRead()
	}
	for range 5 {
		read := f.startValueRead(testKey)
		f.runFor(10 * localRoundTrip)
		require.True(t, read.isDone)
		require.NoError(t, read.err)
	}
}

// startExpiredSubscribers returns more sessions than a replica refuses before it closes a connection.
func (f *fixture) startExpiredSubscribers() (sessions []*clientcore.Session) {
	for index := range 2 * maxFailedProofCount {
		sessions = append(sessions, f.host.NewSession(f.Companies[0].Issue(pki.RoleOperator, fmt.Sprint(index), f.now.Add(-time.Hour)).Credential))
		f.host.Subscribe(f.now, sessions[index], uint32(index), testKey, 0)
	}
	return sessions
}

func TestExpiredSubscribersKeepNoSessionFromReconnecting(t *testing.T) {
	for _, hasValidSession := range []bool{false, true} {
		f := newFixture(t, localRoundTrip)
		f.host.CloseSession(f.now, f.session)
		f.stopMembers(allMembers...)
		var valid, expired []*request
		sessions := f.startExpiredSubscribers()
		if hasValidSession {
			valid = append(valid, f.startGet(f.host.NewSession(f.Companies[0].Issue(pki.RoleOperator, "valid", f.now).Credential)))
		}
		for _, session := range sessions {
			expired = append(expired, f.startGet(session))
		}
		f.isDown = [7]bool{}
		f.requireSuccess(valid...)
		f.waitForCompletion(expired...)
		for _, read := range expired {
			require.ErrorIs(t, read.err, clientcore.ErrNotAdmitted)
		}
	}
}
