package frontend

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/submission"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestR5FrameIsAnsweredAsOfItsArrivalOrLater(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(f.Companies[0].Operator)
	frame, floor := client.buildFrame(buildGet()), f.node.GetExecutedSequence()
	frame.MinSequence = floor - 1
	require.Equal(t, floor, client.exchangeFrame(frame).Sequence)
	f.applyOperation(buildPut([]byte("second")))
	f.applyOperation(buildPut([]byte("third")))
	for _, step := range []struct {
		minSequence, expectedSequence uint64
		expectedValue                 string
	}{{floor + 1, floor + 1, "second"}, {0, floor, testValue}} {
		frame.MinSequence = step.minSequence
		answer := client.exchangeFrame(frame)
		require.Equal(t, step.expectedSequence, answer.Sequence)
		require.Contains(t, string(answer.Results), step.expectedValue)
	}
	require.Equal(t, floor+2, client.exchangeFrame(client.buildFrame(buildGet())).Sequence)
}

func TestR5FrameNumberCannotBeReused(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(f.Companies[0].Operator)
	exhausted, changed, displaced := client.buildFrame(buildGet()), client.buildFrame(buildGet()), client.buildFrame(buildGet())
	for range wire.MaxFrameUseCount {
		client.exchangeFrame(exhausted)
	}
	client.exchangeFrame(changed)
	changed.Reads = wire.AppendPacked(changed.Reads, buildGet())
	client.frameNumber += recentFrameCount - 2
	client.requireValue()
	for _, frame := range []*wire.ReadFrame{exhausted, changed, displaced} {
		client.sendMessage(wrapFrame(frame))
		client.requireRefusal(reasonInvalid)
	}
	f.requireIdle()
}

func TestEachReadOfFrameIsAuthorizedAndRefusedByItself(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(f.issueWorkload(1, "stranger"))
	require.Equal(t, reasonNone, client.openSession(2, f.Companies[0].Operator))
	frame := client.buildFrame(buildGet(), &wire.Read{Session: 3, Query: buildGet().Query}, &wire.Read{Session: 2}, &wire.Read{Session: 2, Query: buildGet().Query})
	answer := client.exchangeFrame(frame)
	require.Equal(t, []wire.RefusalReason{reasonNone, reasonSessionEnded, reasonInvalid, reasonNone}, listRefusals(answer))
	results, err := wire.SplitPacked(nil, answer.Results)
	require.NoError(t, err)
	require.Equal(t, 3, slices.IndexFunc(results, func(result []byte) bool { return strings.Contains(string(result), testValue) }))

	frame.Selection, frame.IncludesResults = []byte{3}, false
	selected := client.exchangeFrame(frame)
	require.Equal(t, answer.GetStatement(3)[:], selected.Statements)
	require.Empty(t, selected.Results)
}

func TestFullAnswerSkipsRemainingReads(t *testing.T) {
	f := newFixture(t)
	f.applyOperation(buildPut(make([]byte, wire.FullAnswerBytes/2)))
	client := f.connectClient(f.Companies[0].Operator)
	answer := client.exchangeFrame(client.buildFrame(buildGet(), buildGet(), buildGet()))
	require.Equal(t, []wire.RefusalReason{reasonNone, reasonNone, wire.RefusalReason_REFUSAL_REASON_SKIPPED}, listRefusals(answer))
	require.Len(t, f.auditedReaders, 2)
}

func TestRefusedFrameReleasesItsQuota(t *testing.T) {
	for name, test := range map[string]struct {
		edit     func(*testClient, *wire.ReadFrame)
		expected wire.RefusalReason
	}{
		"no reads":        {func(_ *testClient, frame *wire.ReadFrame) { frame.Reads = nil }, reasonInvalid},
		"truncated reads": {func(_ *testClient, frame *wire.ReadFrame) { frame.Reads = frame.Reads[:3] }, reasonInvalid},
		"too many reads":  {func(_ *testClient, frame *wire.ReadFrame) { frame.Reads = make([]byte, wire.MaxFrameLength+1) }, reasonInvalid},
		"selection":       {func(_ *testClient, frame *wire.ReadFrame) { frame.Selection = []byte{0, 0} }, reasonInvalid},
		"distant block":   {func(_ *testClient, frame *wire.ReadFrame) { frame.MinSequence = 2 * wire.MaxHealthyLag }, reasonNotServing},
		"leaving":         {func(c *testClient, _ *wire.ReadFrame) { c.server.StartLeaving() }, reasonNotServing},
		"no active key":   {func(c *testClient, _ *wire.ReadFrame) { c.node.serving.ActiveKey = nil }, reasonNotServing},
		"expired channel": {func(c *testClient, _ *wire.ReadFrame) { c.credentials.NotAfter = c.now.Add(-1) }, reasonNotServing},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			client := f.connectClient(f.Companies[0].Operator)
			frame := client.buildFrame(buildGet())
			test.edit(client, frame)
			client.sendMessage(wrapFrame(frame))
			client.requireRefusal(test.expected)
			f.requireIdle()
		})
	}
}

func TestHeldFrameReleasesItsQuotaHoweverItEnds(t *testing.T) {
	f := newFixture(t)
	for _, isClosed := range []bool{false, true} {
		for _, isExecuted := range []bool{false, true} {
			client := f.connectClient(f.Companies[0].Operator)
			client.sendMessage(wrapFrame(client.buildHeldFrame(buildGet())))
			f.advanceTime(heldFrameTimeout - 1)
			require.Empty(t, client.messages)
			require.Positive(t, client.connection.account.PendingBytes.GetUsed())
			if isClosed {
				client.closeConnection()
			}
			if isExecuted {
				f.applyOperation(buildPut([]byte(testValue)))
			} else {
				f.advanceTime(1)
			}
			if f.requireIdle(); !isClosed && isExecuted {
				require.Equal(t, f.node.GetExecutedSequence(), client.receiveAnswers()[0].Sequence)
			} else if !isClosed {
				client.requireRefusal(reasonTimeout)
			}
		}
	}
}

func TestHeldFramesAreBoundedPerIdentity(t *testing.T) {
	const readBytes = 256 << 10
	f := newFixture(t)
	flooder, other := f.connectClient(f.enrollReader("flooder")), f.connectClient(f.enrollReader("other"))
	for range accounting.MaxPendingBytesPerIdentity / readBytes {
		require.Empty(t, flooder.messages)
		flooder.sendMessage(wrapFrame(flooder.buildHeldFrame(&wire.Read{Query: wire.NewGetQuery(strings.Repeat("k", readBytes), 0)})))
	}
	flooder.requireRefusal(reasonOverloaded)
	other.sendMessage(wrapFrame(other.buildHeldFrame(buildGet())))
	f.applyOperation(buildPut([]byte(testValue)))
	other.receiveAnswers()
	f.requireIdle()
}

func TestFrameIsHeldWhileStateAndServingEpochDiffer(t *testing.T) {
	f := newFixture(t)
	client, serving := f.connectClient(f.Companies[0].Operator), f.node.serving
	next, err := serving.Epoch.BuildNext(f.node.GetExecutedSequence(), wire.Digest{1}, serving.Members, serving.Epoch.Keys)
	require.NoError(t, err)
	f.node.serving = &node.ServingState{Epoch: next, Members: serving.Members, ActiveKey: serving.ActiveKey}
	client.sendMessage(wrapFrame(client.buildFrame(buildGet())))
	f.advanceTime(time.Millisecond)
	require.Empty(t, client.messages, "an answer named another epoch than that of its state")
	f.node.serving = serving
	f.advanceTime(time.Millisecond)
	require.Empty(t, client.receiveAnswers()[0].EpochDigest)
	require.Equal(t, serving.Epoch.Digest, client.connection.sentEpochs[0])
}

func TestR5AnswerIsNotAsOfStateBeforeItsEpoch(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(f.Companies[0].Operator)
	frame := client.buildFrame(buildGet())
	barrier := client.exchangeFrame(frame).Sequence + 1
	f.executeBlock()
	f.executeBlock()
	f.node.serving.Epoch.ParentSequence = barrier
	require.Equal(t, barrier, client.exchangeFrame(frame).Sequence)
}

// fuzzFixture runs each input on a new connection, and then requires that all quotas are released.
func fuzzFixture(fuzz *testing.F, f *fixture, handleInput func(client *testClient, encoded []byte)) {
	fuzz.Fuzz(func(t *testing.T, encoded []byte) {
		f.t, f.now, f.lastNumber, f.submitted, f.auditedReaders = t, f.Time, 0, nil, nil
		f.server = NewServer(f.server.config, f.now)
		client := f.connectClient(f.Companies[0].Operator)
		handleInput(client, slices.Clone(encoded))
		f.runJobs()
		require.False(t, client.connection.IsBlocked())
		f.advanceTime(2 * submission.WaitTimeout)
		f.requireIdle()
	})
}

func FuzzHandleMessage(fuzz *testing.F) {
	f := newFixture(fuzz)
	f.lastNumber = 0 // The seeds then fit the connection of each input.
	client, operator := f.connectClient(f.Companies[0].Operator), f.Companies[0].Operator
	fuzz.Add(wire.Encode(client.buildOpenSession(2, operator)))
	fuzz.Add(wire.Encode(wrapWrite(f.signRequest(operator, buildPut([]byte(testValue))))))
	fuzz.Add(wire.Encode(wrapFrame(client.buildHeldFrame(buildGet(), buildGet()))))
	for _, read := range f.listReadKinds() {
		fuzz.Add(wire.Encode(wrapFrame(client.buildFrame(read))))
	}
	fuzzFixture(fuzz, f, func(client *testClient, encoded []byte) {
		client.connection.HandleMessage(encoded, f.newEffects())
	})
}

func TestFrameIsHeldWhileItsClientHasUnreadReplies(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(f.Companies[0].Operator)
	client.unreadBytes = maxUnreadBytes + 1
	client.sendMessage(wrapFrame(client.buildFrame(buildGet())))
	f.advanceTime(heldFrameTimeout)
	client.requireRefusal(wire.RefusalReason_REFUSAL_REASON_TIMEOUT)
	client.sendMessage(wrapFrame(client.buildFrame(buildGet())))
	require.Empty(t, f.auditedReaders)
	client.unreadBytes = 0
	f.advanceTime(TickInterval)
	require.Contains(t, string(client.receiveAnswers()[0].Results), testValue)
	f.requireIdle()
}

func TestR5FrameCannotAskForEarlierState(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(f.Companies[0].Operator)
	frame, floor := client.buildFrame(buildGet()), f.node.GetExecutedSequence()
	frame.MinSequence = floor - 1
	for range wire.MaxFrameUseCount {
		require.Equal(t, floor, client.exchangeFrame(frame).Sequence, "R5 violated: the member answered below its floor")
	}
	client.sendMessage(wrapFrame(frame))
	client.requireRefusal(reasonInvalid)
	require.Len(t, f.auditedReaders, wire.MaxFrameUseCount)
	f.requireIdle()
}

func TestAnswerOmitsDigestOfLatestEpochRecord(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(f.Companies[0].Operator)
	require.Empty(t, client.exchangeFrame(client.buildFrame(buildGet())).EpochDigest)
	sent := &client.connection.sentEpochs
	sent[0], sent[1] = wire.Digest{1}, sent[0] // A late write reply has carried an earlier record.
	require.Equal(t, f.Genesis.Epoch.Digest[:], client.exchangeFrame(client.buildFrame(buildGet())).EpochDigest)
}
