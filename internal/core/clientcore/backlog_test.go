package clientcore_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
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
	require.Less(t, watchRead.latency, 3*frameDuration)
}

func TestBacklogOfAnOutageIsNotRefused(t *testing.T) {
	const writeCount, outageDuration = 10 * wire.MaxFrameLength, 31 * time.Second
	f := newFixture(t, localRoundTrip)
	f.callerTimeout = 40 * time.Second
	writes := f.startRepeatedly(writeCount, 0, f.startDefaultWrite)
	f.runFor(2 * localRoundTrip)
	f.stopMembers(4, 5, 6)
	f.runFor(outageDuration)
	f.isDown = [7]bool{}
	f.requireSuccess(writes...)
}

func TestLargeWriteIsNotRepeatedForLaggingMembers(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	f.getReplyDelay = func(member int, request *wire.ClientMessage) time.Duration {
		switch {
		case request.GetWrite() == nil:
			return 0
		case member < 3:
			return 4 * time.Second
		}
		return 7 * time.Second
	}
	f.waitForCompletion(f.startWrite(f.session, testKey, strings.Repeat("v", 100<<10)))
	require.Len(t, f.listWriteFrames(), 1)
}

func TestHopelessBacklogIsRefusedWhileEveryFrameExpires(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	f.callerTimeout = callerTimeout
	f.delayReplies(3 * time.Second)
	reads := f.startRepeatedly(600, 10*time.Millisecond, f.startDefaultGet)
	// The first full frame leaves after 4 s and takes 3 s, which is too late for the reads of the first second.
	require.Empty(t, listAdmitted(t, reads[10:100]))
	require.Len(t, listAdmitted(t, reads[120:]), 480)
}
