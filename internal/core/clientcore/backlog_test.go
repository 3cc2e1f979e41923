package clientcore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/core/clientcore/replicatest"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestSkippedReadOfWatchesKeepsItsPriority(t *testing.T) {
	const sessionCount, frameDuration = 200, 30 * time.Millisecond
	f := newFixture(t, localRoundTrip)
	changes := &wire.Query{Kind: &wire.Query_Changes{Changes: &wire.ChangesQuery{KeyOrPrefix: testKey, IsStart: true}}}
	list := &wire.Query{Kind: &wire.Query_List{List: &wire.ListQuery{Prefix: "org1/default/"}}}
	var sessions []*clientcore.Session
	for index := range sessionCount {
		sessions = append(sessions, f.openSession(0, fmt.Sprint("lister", index)))
	}
	f.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		if replicatest.HasQuery(request, list.EqualVT) { // Three reads fill an answer.
			answer := reply.GetReadReply().Answers[0]
			for position := 3; position < answer.GetStatementCount(); position++ {
				*answer.GetStatement(position) = wire.NewRefusedStatement(wire.RefusalReason_REFUSAL_REASON_SKIPPED)
			}
		}
		return reply
	}, allMembers...)
	f.delayReplies(frameDuration)
	for _, session := range sessions {
		f.startRead(session, list)
	}
	f.runFor(frameDuration + frameDuration/2)
	watchRead := &request{read: &clientcore.Read{Message: wire.Read{Query: changes}}, startTime: f.now}
	f.setOwner(&watchRead.read.Operation, watchRead)
	f.host.StartRead(f.now, f.session, watchRead.read, true)
	f.applyEffects()
	f.requireSuccess(watchRead)
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.Less(t, watchRead.latency, 3*frameDuration) })
}
