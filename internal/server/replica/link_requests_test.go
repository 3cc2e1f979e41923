package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestReadOfFutureBlockIsAnsweredOrTimesOut(t *testing.T) {
	t.Parallel()
	f := startResponderFixture(t, testFileLimit)
	link := f.connectHost()
	distantID, nextID := link.sendGet(1, 100), link.sendGet(1, 5)
	link.requireResult(link.sendGet(1, 0))
	f.script.executedSequence.Store(5)
	f.emitEffects(node.Effects{HasReadStateChanged: true})
	link.requireResult(nextID)
	link.requireRefusal(distantID, reasonTimeout)
}

func TestWriteIsQueuedOncePerChannelAndAnsweredForEachCopy(t *testing.T) {
	f := startResponderFixture(t, testFileLimit)
	first, second, request := f.connectHost(), f.connectHost(), f.signRequest(1)
	firstIDs := []uint32{first.sendWrite(request.Encoded), first.sendWrite(request.Encoded)}
	secondID := second.sendWrite(request.Encoded)
	waitForEvents[node.RequestReceived](t, f.script, 2)
	block := buildSignedBlock(f.genesis.Epoch, 1, f.signRequest(2), request)
	f.emitEffects(node.Effects{SignedBlocks: []*node.SignedBlock{block}})
	for _, id := range firstIDs {
		first.requireWriteReply(id, request)
	}
	second.requireWriteReply(secondID, request)
	first.requireWriteReply(first.sendWrite(request.Encoded), request)
	require.Len(t, listEvents[node.RequestReceived](f.script), 2)

	f.script.mutex.Lock()
	f.script.admissionErr = state.ErrNotAdmitted
	f.script.mutex.Unlock()
	first.requireWriteReply(first.sendWrite(request.Encoded), request)
	first.requireRefusal(first.sendWrite(f.signRequest(3).Encoded), reasonNotAdmitted)
}

func TestWriteThatNodeRefusedIsQueuedAgain(t *testing.T) {
	f := startResponderFixture(t, testFileLimit)
	link, request := f.connectHost(), f.signRequest(1)
	id := link.sendWrite(request.Encoded)
	waitForEvents[node.RequestReceived](t, f.script, 1)
	f.emitEffects(node.Effects{RefusedRequests: []*operation.Request{request}})
	link.requireRefusal(id, reasonOverloaded)
	link.sendWrite(request.Encoded)
	waitForEvents[node.RequestReceived](t, f.script, 2)
}

func TestWritesThatWaitForBlockedWorkersAreAllAnswered(t *testing.T) {
	const writeCount = 40
	f := startResponderFixture(t, testFileLimit)
	link := f.connectHost()
	var ids []uint32
	func() {
		f.script.mutex.Lock() // Blocks AdmitRequest.
		defer f.script.mutex.Unlock()
		for range writeCount {
			ids = append(ids, link.sendWrite(make([]byte, 5<<10)))
		}
		link.requireResult(link.sendGet(1, 0))
	}()
	for _, id := range ids {
		link.requireRefusal(id, reasonInvalid)
	}
}

func TestBadRequestsHarmNoOtherLink(t *testing.T) {
	f := startResponderFixture(t, testFileLimit)
	bystander, sender := f.connectHost(), f.connectHost()
	longProof := sender.buildProof(2, f.cluster.Companies[1].Operator)
	longProof.Sessions[0].Signature = make([]byte, exchange.MaxControlBytes/2)
	sender.requireSessionResult(longProof, reasonInvalid)
	sender.requireRefusal(sender.sendWrite([]byte("garbage")), reasonInvalid)
	malformed := []byte{0xff, 0xff, 0xff}
	sender.requireRefusal(sender.sendRequest(&wire.RequestContent{Class: classBulk, Control: malformed}), reasonInvalid)
	for _, content := range []*wire.RequestContent{
		{Reads: malformed}, {Class: classBulk, Control: make([]byte, exchange.MaxControlBytes+1)},
	} {
		answer := sender.receiveReply(sender.sendRequest(content)).answer
		require.Equal(t, wire.Rejection_REJECTION_MALFORMED, answer.Rejection)
	}
	sender.requireResult(sender.sendGet(1, 0))
	_ = sender.conn.SendBulk(make([]byte, exchange.MaxRequestMessageBytes+1)) // The replica may close first.
	requireClosedByReplica(t, sender.conn)

	stranger := f.connectStranger()
	large := &wire.RequestContent{Class: classBulk, Control: make([]byte, exchange.MaxAnonymousContentBytes+1)}
	reply := stranger.receiveReply(stranger.sendRequest(large))
	require.Equal(t, wire.Rejection_REJECTION_MALFORMED, reply.answer.Rejection)
	bystander.requireResult(bystander.sendGet(1, 0))
}

func TestLinkThatIsNotReadDelaysNoOtherAndGetsEveryAnswer(t *testing.T) {
	const readCount = 64
	f := startResponderFixture(t, testFileLimit)
	slow, other, request := f.connectHost(), f.connectHost(), f.signRequest(1)
	f.script.resultBytes.Store(1 << 20)
	writeID := slow.sendWrite(request.Encoded)
	var readIDs []uint32
	for range readCount {
		id := slow.sendGet(1, 0)
		readIDs = append(readIDs, id)
		delete(slow.sentRows, id) // Its rejection is final.
	}
	otherID := other.sendWrite(request.Encoded)
	waitForEvents[node.RequestReceived](t, f.script, 1)
	f.emitEffects(node.Effects{SignedBlocks: []*node.SignedBlock{buildSignedBlock(f.genesis.Epoch, 1, request)}})
	other.requireWriteReply(otherID, request)
	other.requireResult(other.sendGet(1, 0))

	slow.requireWriteReply(writeID, request)
	resultCount := 0
	for _, id := range readIDs { // A replica bounds the bytes that a link has not read, and rejects the excess.
		if slow.receiveReply(id).answer.Rejection != wire.Rejection_REJECTION_OVERLOADED {
			require.Greater(t, len(slow.requireResult(id)), 1<<20)
			resultCount++
		}
	}
	require.Positive(t, resultCount)
}

// FuzzRequestContent requires one answer to each request with a valid tag, and a link that stays open.
func FuzzRequestContent(f *testing.F) {
	fixture := startResponderFixture(f, testFileLimit)
	link := fixture.connectHost()
	subscription := &wire.Subscribe{Subscription: 1, Session: 1, KeyOrPrefix: "org2/default/"}
	f.Add(wire.AppendPacked(nil, buildGet(1)), []byte{}, []byte{})
	f.Add(wire.AppendPacked(nil, &wire.Read{WatchReads: []*wire.WatchRead{{Session: 1}}}), []byte{}, []byte{})
	f.Add([]byte{}, fixture.signRequest(1).Encoded, []byte{})
	for _, control := range []*wire.RequestControl{
		link.buildProof(2, fixture.cluster.Companies[1].Operator),
		{Call: &wire.RequestControl_Status{Status: true}},
		{Subscriptions: []*wire.Subscribe{subscription}},
	} {
		f.Add([]byte{}, []byte{}, wire.Encode(control))
	}
	f.Fuzz(func(t *testing.T, reads, write, control []byte) {
		fixture.t = t
		id := link.sendRequest(&wire.RequestContent{Class: classBulk, Reads: reads, Write: write, Control: control})
		if len(write) > 0 { // The scripted node executes no write, so a valid one has no answer.
			id = link.sendGet(1, 0)
		}
		if link.receiveReply(id).answer.Rejection == wire.Rejection_REJECTION_UNKNOWN_CHANNEL { // A control closed it.
			link.openChannel()
			link.requireSessionResult(link.buildProof(1, fixture.cluster.Companies[1].Operator), reasonNone)
		}
		clear(link.replies)
		clear(link.sentRows)
		link.pushedMessages = nil
	})
}
