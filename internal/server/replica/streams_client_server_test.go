//go:build streams

package replica

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (c *testClient) requireBinding() *membership.Binding {
	c.t.Helper()
	binding, err := c.genesis.Epoch.VerifyBinding(c.genesis.ClusterID, c.conn.GetExporterValue(), c.receiveMessage().GetBinding(), time.Now())
	require.NoError(c.t, err)
	return binding
}

func TestBindingAndEpochPrecedeAnswersAndFollowRotation(t *testing.T) {
	f := startFixture(t, testFileLimit)
	company, epoch := f.cluster.Companies[0], f.genesis.Epoch
	client := f.dialWithSession(1)
	client.openSession(2, f.cluster.Companies[2].Operator)
	client.sendRead(1, 1, 0)
	client.sendRead(2, 2, 0)
	first := client.requireBinding()
	require.Equal(t, company.ActiveKey.Identity.PublicKey, first.Signing.PublicKey)
	require.Equal(t, epoch.Encoded, client.receiveMessage().GetEpoch())
	replies := []*wire.ReplicaMessage{client.receiveMessage(), client.receiveMessage()} // Workers finish in any order.
	require.ElementsMatch(t, []uint64{1, 2}, []uint64{replies[0].RequestId, replies[1].RequestId})
	for _, reply := range replies {
		require.Equal(t, f.cluster.Companies[reply.RequestId].Operator.Identity.ID, string(client.requireStatementIn(reply, wire.RefusalReason_REFUSAL_REASON_UNSPECIFIED)))
	}

	f.storeNewCredentials()
	client.sendRead(3, 1, 0)
	require.NotEqual(t, first.Channel.PublicKey, client.requireBinding().Channel.PublicKey)
	client.requireAnswer(3)

	next, err := epoch.BuildNext(9, wire.Digest{9}, epoch.MemberList, epoch.Keys)
	require.NoError(t, err)
	f.script.executedSequence.Store(next.ParentSequence)
	f.setServingState(next, company.StandbyKey)
	client.sendRead(4, 1, 0)
	require.Equal(t, company.StandbyKey.Identity.PublicKey, client.requireBinding().Signing.PublicKey)
	require.Equal(t, next.Encoded, client.receiveMessage().GetEpoch())
	client.requireAnswer(4)
	require.EqualValues(t, 3, f.monitor.handshakeCount.Load(), "one each for the host's connection, the gateway's link and the channel")
}

func TestAnnouncedKeyNeedsNoBindingAtRotation(t *testing.T) {
	f := startFixture(t, testFileLimit)
	company, epoch := f.cluster.Companies[0], f.genesis.Epoch
	client := f.dialWithSession(1)
	client.sendRead(1, 1, 0)
	client.requireBinding()
	require.Equal(t, epoch.Encoded, client.receiveMessage().GetEpoch())
	client.requireAnswer(1)

	serving := f.node.GetServingState()
	f.setServingState(epoch, company.StandbyKey)
	rotated := f.node.GetServingState()
	f.script.serving.Store(serving)
	f.announceBinding(t.Context(), nil, rotated.ActiveKey)
	announced, err := epoch.VerifyBinding(epoch.ClusterID, client.conn.GetExporterValue(), client.receiveMessage().GetNextBinding(), time.Now())
	require.NoError(t, err)
	require.Equal(t, company.StandbyKey.Identity.PublicKey, announced.Signing.PublicKey)
	for requestID, state := range []*node.ServingState{serving, rotated} {
		f.script.serving.Store(state)
		client.sendRead(uint64(2+requestID), 1, 0)
		require.NotNil(t, client.receiveMessage().GetReadReply())
	}
}

func TestRequestsNeedSession(t *testing.T) {
	f := startFixture(t, testFileLimit)
	client := f.dialClient()
	client.sendRead(1, 1, 0)
	client.sendWrite(2, f.signRequest(1).Encoded)
	client.sendMessage(&wire.ClientMessage{RequestId: 3, Body: &wire.ClientMessage_Status{Status: true}})
	for requestID := range uint64(3) {
		client.requireRefusal(requestID+1, wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED)
	}

	replayed := f.dialClient().signSession(1, f.cluster.Companies[1].Operator)
	client.sendMessage(&wire.ClientMessage{RequestId: 4, Body: &wire.ClientMessage_OpenSession{OpenSession: replayed}})
	client.requireRefusal(4, wire.RefusalReason_REFUSAL_REASON_INVALID)
}

func TestSessionEndsWhenClosedReplacedOrExpired(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testFileLimit)
	client, company := f.dialBoundClient(), f.cluster.Companies[2]
	shortLived := company.IssueFor(pki.RoleWorkload, "job", time.Now(), 2*time.Second)
	client.openSession(2, shortLived)
	client.sendRead(2, 2, 0)
	require.Equal(t, shortLived.Identity.ID, string(client.requireAnswer(2)))

	client.openSession(3, company.Operator)
	client.sendMessage(&wire.ClientMessage{Body: &wire.ClientMessage_CloseSession{CloseSession: 3}})
	client.openSession(1, company.ActiveKey)
	client.requireRefusal(0, wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED)
	time.Sleep(time.Until(shortLived.Identity.NotAfter) + time.Millisecond)
	for session := range uint32(3) {
		client.sendRead(7, session+1, 0)
		client.requireStatement(7, wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED)
	}
	client.conn.Close()
	require.Eventually(t, func() bool { return f.counters.SessionCount.Load() == 0 }, testTimeout, pollInterval)
}

func TestReplicaWithoutValidKeyRefusesReadsAndReportsStatus(t *testing.T) {
	f := startFixture(t, testFileLimit)
	client := f.dialWithSession(1)
	f.setServingState(f.genesis.Epoch, f.cluster.Companies[0].Issue(pki.RoleReplicaSigning, "", time.Now().Add(-time.Hour)))
	client.sendRead(1, 1, 0)
	client.requireRefusal(1, wire.RefusalReason_REFUSAL_REASON_NOT_SERVING)
	f.script.serving.Store(&node.ServingState{Epoch: f.genesis.Epoch, Members: f.genesis.Epoch.MemberList})
	client.sendRead(2, 1, 0)
	client.requireRefusal(2, wire.RefusalReason_REFUSAL_REASON_NOT_SERVING)

	client.sendMessage(&wire.ClientMessage{Body: &wire.ClientMessage_Status{Status: true}})
	report := client.receiveMessage().GetStatusReport()
	require.False(t, report.IsServing)
	require.EqualValues(t, 1, report.SessionCount)
	require.Equal(t, "refused.not_serving", report.Counters[0].Name)
	require.EqualValues(t, 2, report.Counters[0].Value)
}

func TestHeldReadIsAnsweredOrTimesOut(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testFileLimit)
	client := f.dialBoundClient()
	client.sendRead(2, 1, 100)
	client.sendRead(3, 1, 5)
	client.sendRead(4, 1, 0)
	client.requireAnswer(4)
	f.script.executedSequence.Store(5)
	f.emitEffects(node.Effects{HasReadStateChanged: true})
	client.requireAnswer(3)
	client.requireRefusal(2, wire.RefusalReason_REFUSAL_REASON_TIMEOUT)
}

func (c *testClient) requireWriteReply(requestID uint64, request *operation.Request) {
	c.t.Helper()
	message := c.receiveMessage()
	require.Equal(c.t, requestID, message.RequestId)
	_, err := operation.VerifyRangeProof(request, message.GetWriteReply().GetProof())
	require.NoError(c.t, err, message)
	require.Equal(c.t, "signature", string(message.GetWriteReply().Signature))
}

func TestWriteIsQueuedOncePerConnectionAndAnsweredOnEach(t *testing.T) {
	f := startFixture(t, testFileLimit)
	first, second, request := f.dialBoundClient(), f.dialBoundClient(), f.signRequest(1)
	first.sendWrite(10, request.Encoded)
	first.sendWrite(11, request.Encoded)
	second.sendWrite(20, request.Encoded)
	first.requirePong()
	second.requirePong()
	waitForEvents[node.RequestReceived](t, f.script, 2)
	f.emitEffects(node.Effects{SignedBlocks: []*node.SignedBlock{buildSignedBlock(f.genesis.Epoch, 1, f.signRequest(2), request)}})
	first.requireWriteReply(11, request)
	second.requireWriteReply(20, request)
	first.requirePong()

	first.sendWrite(12, request.Encoded)
	first.requireWriteReply(12, request)
	require.Len(t, listEvents[node.RequestReceived](f.script), 2)

	f.script.mutex.Lock()
	f.script.admissionErr = state.ErrNotAdmitted
	f.script.mutex.Unlock()
	first.sendWrite(13, request.Encoded)
	first.requireWriteReply(13, request)
	first.sendWrite(14, f.signRequest(3).Encoded)
	first.requireRefusal(14, wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED)
}

func TestRefusedWriteCanBeSentAgain(t *testing.T) {
	f := startFixture(t, testFileLimit)
	client, request := f.dialBoundClient(), f.signRequest(1)
	client.sendWrite(2, request.Encoded)
	waitForEvents[node.RequestReceived](t, f.script, 1)
	f.emitEffects(node.Effects{RefusedRequests: []*operation.Request{request}})
	client.requireRefusal(2, wire.RefusalReason_REFUSAL_REASON_OVERLOADED)
	client.sendWrite(3, request.Encoded)
	waitForEvents[node.RequestReceived](t, f.script, 2)
}

func TestBadInputHarmsNoOtherClient(t *testing.T) {
	f := startFixture(t, testFileLimit)
	bystander, sender := f.dialBoundClient(), f.dialBoundClient()
	for _, frame := range [][]byte{
		{0xff, 0xff, 0xff},
		{0x08, 0x00},
		wire.Encode(&wire.ClientMessage{Body: &wire.ClientMessage_OpenSession{OpenSession: &wire.OpenSession{Session: 2, Chain: f.cluster.Companies[1].Operator.Chain, Signature: make([]byte, 1<<20)}}}),
		wire.Encode(&wire.ClientMessage{Body: &wire.ClientMessage_Write{Write: []byte("garbage")}}),
		wire.Encode(&wire.ClientMessage{Body: &wire.ClientMessage_Read{Read: &wire.ReadFrame{Number: 100}}}),
	} {
		sender.sendMessage(transport.Encoded(frame))
		sender.requireRefusal(0, wire.RefusalReason_REFUSAL_REASON_INVALID)
	}
	_ = sender.conn.Send(transport.Encoded(make([]byte, wire.MaxClientMessageBytes+1))) // The replica may close first.
	requireClosedByReplica(t, sender.conn)

	stranger := f.dialClient()
	_ = stranger.conn.Send(transport.Encoded(make([]byte, 64<<10+1)))
	requireClosedByReplica(t, stranger.conn)

	stranger = f.dialClient()
	const maxFailedAuthentications = 16
	for range maxFailedAuthentications {
		stranger.openSession(1, f.cluster.Companies[1].ActiveKey)
	}
	requireClosedByReplica(t, stranger.conn)

	plain, err := net.Dial("tcp", f.clientAddress)
	require.NoError(t, err)
	defer plain.Close()
	_, err = io.WriteString(plain, "GET / HTTP/1.1\r\n\r\n")
	require.NoError(t, err)
	require.Eventually(t, func() bool { return f.getCounter("tls.failed_handshakes") == 1 }, testTimeout, pollInterval)

	bystander.sendRead(2, 1, 0)
	bystander.requireAnswer(2)
}

func TestSlowReaderDelaysNobodyElseAndLosesNothing(t *testing.T) {
	const readCount = 64
	f := startFixture(t, testFileLimit)
	slow, other, request := f.dialBoundClient(), f.dialBoundClient(), f.signRequest(1)
	f.script.resultBytes.Store(1 << 20)
	slow.sendWrite(1000, request.Encoded)
	for requestID := range uint64(readCount) {
		slow.sendRead(requestID, 1, 0)
	}
	other.sendWrite(2, request.Encoded)
	waitForEvents[node.RequestReceived](t, f.script, 2)
	f.emitEffects(node.Effects{SignedBlocks: []*node.SignedBlock{buildSignedBlock(f.genesis.Epoch, 1, request)}})
	other.requireWriteReply(2, request)
	other.sendRead(3, 1, 0)
	other.requireAnswer(3)

	requestIDs := map[uint64]bool{}
	for range readCount + 1 {
		message := slow.receiveMessage()
		for message.GetPong() { // A blocked connection gets one per blockedPongInterval.
			message = slow.receiveMessage()
		}
		require.Nil(t, message.GetRefusal())
		requestIDs[message.RequestId] = true
	}
	require.Len(t, requestIDs, readCount+1)
}

func TestSilentConnectionsLeaveSpaceForHosts(t *testing.T) {
	t.Parallel()
	const fileLimit = 24
	f := startFixture(t, fileLimit)
	for range computeConnectionLimit(fileLimit) {
		silent, err := net.Dial("tcp", f.clientAddress)
		require.NoError(t, err)
		defer silent.Close()
	}
	f.dialWithSession(2).requirePong()
}

func FuzzClientMessage(f *testing.F) {
	fixture := startFixture(f, testFileLimit)
	client := fixture.dialBoundClient()
	f.Add(wire.Encode(client.buildFrame(1, 3, &wire.Read{Session: 1, Query: &wire.Query{}})))
	f.Add(wire.Encode(&wire.ClientMessage{Body: &wire.ClientMessage_Write{Write: fixture.signRequest(1).Encoded}}))
	f.Add(wire.Encode(&wire.ClientMessage{Body: &wire.ClientMessage_OpenSession{OpenSession: &wire.OpenSession{Chain: fixture.cluster.Companies[1].Operator.Chain}}}))
	f.Add(wire.Encode(&wire.ClientMessage{Body: &wire.ClientMessage_Status{Status: true}}))
	for _, message := range []*wire.ClientMessage{
		{Body: &wire.ClientMessage_Subscribe{Subscribe: &wire.Subscribe{Subscription: 1, Session: 1, KeyOrPrefix: "org2/default/"}}},
		client.buildFrame(2, 0, &wire.Read{WatchReads: []*wire.WatchRead{{Session: 1}}}),
	} {
		f.Add(wire.Encode(message))
	}
	conn := client.conn
	requestID := uint64(1) << 62
	f.Fuzz(func(t *testing.T, frame []byte) {
		requestID++
		require.NoError(t, conn.Send(transport.Encoded(frame), &wire.ClientMessage{RequestId: requestID, Body: &wire.ClientMessage_Ping{Ping: true}}))
		for reply := new(wire.ReplicaMessage); reply.RequestId != requestID; {
			encoded, err := conn.ReadFrame()
			require.NoError(t, err)
			reply.Reset()
			require.NoError(t, reply.UnmarshalVT(encoded))
		}
	})
}
