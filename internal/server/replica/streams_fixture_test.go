//go:build streams

package replica

import (
	"context"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/testing/channeltest"
	"github.com/rivenmoor/heptad/internal/wire"
)

type testClient struct {
	*fixture
	conn        *channeltest.Conn
	frameNumber uint64
}

// dialClient opens a channel through the replica's embedded gateway.
func (f *fixture) dialClient() *testClient {
	conn, err := channeltest.Dial(context.Background(), f.clientAddress, f.genesis.Epoch.MemberList, 0)
	require.NoError(f.t, err)
	f.t.Cleanup(conn.Close)
	return &testClient{fixture: f, conn: conn}
}

// dialWithSession opens session 1 for the operator of member, and waits for no reply.
func (f *fixture) dialWithSession(member int) *testClient {
	client := f.dialClient()
	client.openSession(1, f.cluster.Companies[member].Operator)
	return client
}

// dialBoundClient also consumes the first binding and epoch record.
func (f *fixture) dialBoundClient() *testClient {
	client := f.dialWithSession(1)
	client.sendRead(1, 1, 0)
	require.NotNil(f.t, client.receiveMessage().GetBinding())
	require.NotNil(f.t, client.receiveMessage().GetEpoch())
	client.requireAnswer(1)
	return client
}

func (c *testClient) sendMessage(message transport.Message) {
	require.NoError(c.t, c.conn.Send(message))
}

func (c *testClient) signSession(session uint32, key pkitest.Key) *wire.OpenSession {
	return channel.Exporter(
		c.conn.GetExporterValue(),
	).SignSession(
		c.genesis.ClusterID,
		session,
		key.Credential,
		c.cluster.Companies[0].ActiveKey.Signer,
	)
}

func (c *testClient) openSession(session uint32, key pkitest.Key) {
	c.sendMessage(&wire.ClientMessage{Body: &wire.ClientMessage_OpenSession{OpenSession: c.signSession(session, key)}})
}

func (c *testClient) buildFrame(requestID, minSequence uint64, read *wire.Read) *wire.ClientMessage {
	c.frameNumber += 2
	frame := &wire.ReadFrame{
		Number:          c.frameNumber,
		Reads:           wire.AppendPacked(nil, read),
		MinSequence:     minSequence,
		IncludesResults: true,
	}
	return &wire.ClientMessage{RequestId: requestID, Body: &wire.ClientMessage_Read{Read: frame}}
}

func (c *testClient) sendRead(requestID uint64, session uint32, minSequence uint64) {
	c.sendMessage(c.buildFrame(requestID, minSequence, &wire.Read{Session: session, Query: &wire.Query{}}))
}

func (c *testClient) sendWrite(requestID uint64, encoded []byte) {
	c.sendMessage(&wire.ClientMessage{RequestId: requestID, Body: &wire.ClientMessage_Write{Write: encoded}})
}

// requirePong shows that the replica has processed all earlier messages, and replied to none.
func (c *testClient) requirePong() {
	c.t.Helper()
	c.sendMessage(&wire.ClientMessage{Body: &wire.ClientMessage_Ping{Ping: true}})
	require.True(c.t, c.receiveMessage().GetPong())
}

// receiveMessage skips the resumption tokens that acknowledge sessions.
func (c *testClient) receiveMessage() *wire.ReplicaMessage {
	c.t.Helper()
	defer time.AfterFunc(testTimeout, c.conn.Close).Stop()
	for {
		frame, err := c.conn.ReadFrame()
		require.NoError(c.t, err)
		message := &wire.ReplicaMessage{}
		require.NoError(c.t, message.UnmarshalVT(frame))
		if _, isToken := message.Body.(*wire.ReplicaMessage_ResumptionToken); !isToken {
			return message
		}
	}
}

// requireStatement receives the reply to a frame of one read, and returns its result.
func (c *testClient) requireStatement(requestID uint64, reason wire.RefusalReason) []byte {
	c.t.Helper()
	message := c.receiveMessage()
	require.Equal(c.t, requestID, message.RequestId, message.GetRefusal())
	return c.requireStatementIn(message, reason)
}

func (c *testClient) requireStatementIn(message *wire.ReplicaMessage, reason wire.RefusalReason) []byte {
	c.t.Helper()
	require.Len(c.t, message.GetReadReply().GetAnswers(), 1, message.GetRefusal())
	answer := message.GetReadReply().Answers[0]
	require.Equal(c.t, reason, answer.GetStatement(0).GetRefusal())
	results, err := wire.SplitPacked(nil, answer.Results)
	require.NoError(c.t, err)
	return results[0]
}

func (c *testClient) requireAnswer(requestID uint64) []byte {
	c.t.Helper()
	return c.requireStatement(requestID, wire.RefusalReason_REFUSAL_REASON_UNSPECIFIED)
}

func (c *testClient) requireRefusal(requestID uint64, reason wire.RefusalReason) {
	c.t.Helper()
	message := c.receiveMessage()
	if message.GetBinding() != nil && reason.NeedsBinding() {
		message = c.receiveMessage()
	}
	require.Equal(c.t, reason, message.GetRefusal().GetReason(), message)
	require.Equal(c.t, requestID, message.RequestId)
}
