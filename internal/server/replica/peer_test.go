package replica

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (f *fixture) dialPeer() *transport.Conn {
	return f.dialReplica(transport.PeerProtocol, f.genesis.Epoch.Members[0].PeerAddress, transport.Options{KeepaliveInterval: peerKeepaliveInterval})
}

func (f *fixture) buildBinding(conn *transport.Conn, member int) *wire.PeerMessage {
	credentials := f.issueCredentials(member)
	binding := membership.SignBinding(f.genesis.ClusterID, conn.GetExporterValue(), credentials.Channel, credentials.PeerSigning)
	return &wire.PeerMessage{Body: &wire.PeerMessage_Binding{Binding: binding}}
}

func buildStatus(view uint64) *wire.PeerMessage {
	return &wire.PeerMessage{Body: &wire.PeerMessage_Status{Status: &wire.Status{View: view}}}
}

func TestUnboundPeerDeliversNothing(t *testing.T) {
	f := startFixture(t, testFileLimit)
	for _, buildFirstMessage := range []func(*transport.Conn) transport.Message{
		func(*transport.Conn) transport.Message { return buildStatus(1) },
		func(*transport.Conn) transport.Message { return transport.Encoded{0xff} },
		func(*transport.Conn) transport.Message { return f.buildBinding(f.dialPeer(), 1) },
		func(conn *transport.Conn) transport.Message { return f.buildBinding(conn, 0) },
	} {
		conn := f.dialPeer()
		require.NoError(t, conn.Send(buildFirstMessage(conn), buildStatus(2)))
		requireClosedByReplica(t, conn)
	}
	require.EqualValues(t, 4, f.getCounter("rejected.K3"))
	require.Empty(t, f.script.listMessages())
	require.Empty(t, listEvents[node.Event](f.script))
}

func TestPeerWorksAfterMalformedInput(t *testing.T) {
	f := startFixture(t, testFileLimit)
	conn := f.dialPeer()
	require.NoError(t, conn.Send(f.buildBinding(conn, 1), transport.Encoded{0xff}, f.buildBinding(conn, 2), f.buildBinding(conn, 1), buildStatus(7)))
	waitForEvents[node.MessageReceived](t, f.script, 1)
	require.EqualValues(t, 7, f.script.listMessages()[0].GetStatus().View)
	require.EqualValues(t, 1, f.getCounter("rejected."+malformedRule))
	require.EqualValues(t, 1, f.getCounter("rejected.K3"))
	bindings := listEvents[node.PeerBound](f.script)
	require.Len(t, bindings, 2)
	require.Equal(t, []bool{true, false}, []bool{bindings[0].IsNewConnection, bindings[1].IsNewConnection})

	_ = conn.Send(transport.Encoded(make([]byte, wire.MaxPeerMessageBytes+1))) // The replica may close first.
	requireClosedByReplica(t, conn)
	waitForEvents[node.PeerDisconnected](t, f.script, 1)
	conn = f.dialPeer()
	require.NoError(t, conn.Send(f.buildBinding(conn, 1), buildStatus(8)))
	waitForEvents[node.MessageReceived](t, f.script, 2)
}

func TestNewConnectionReplacesOldOne(t *testing.T) {
	f := startFixture(t, testFileLimit)
	first, second := f.dialPeer(), f.dialPeer()
	require.NoError(t, first.Send(f.buildBinding(first, 1)))
	waitForEvents[node.PeerBound](t, f.script, 1)
	require.NoError(t, second.Send(f.buildBinding(second, 1)))
	requireClosedByReplica(t, first)
	require.NoError(t, second.Send(buildStatus(1)))
	waitForEvents[node.MessageReceived](t, f.script, 1)
	require.Empty(t, listEvents[node.PeerDisconnected](f.script))
}

func TestSilentPeerIsDisconnected(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testFileLimit)
	conn := f.dialReplica(transport.PeerProtocol, f.genesis.Epoch.Members[0].PeerAddress, transport.Options{})
	require.NoError(t, conn.Send(f.buildBinding(conn, 3)))
	require.Equal(t, 3, waitForEvents[node.PeerDisconnected](t, f.script, 1)[0].Member)
}

// acceptLink plays a member's listener, and returns the replica's connection after its binding.
func (f *fixture) acceptLink(member int, options transport.Options) *transport.Conn {
	return f.acceptBoundConnection(member, options, (*wire.PeerMessage).GetBinding)
}

// acceptBoundConnection closes the connections whose first message has another kind of binding.
func (f *fixture) acceptBoundConnection(member int, options transport.Options, getBinding func(*wire.PeerMessage) *wire.Binding) *transport.Conn {
	certificate := f.issueCredentials(member).certificate
	options.MaxFrameBytes, options.MaxBulkBytes, options.IdleTimeout = wire.MaxPeerMessageBytes, maxPeerBulkBytes, testTimeout
	config := transport.NewServerConfig(transport.PeerProtocol, func() *tls.Certificate { return certificate })
	for {
		tcp, err := f.peerListeners[member].Accept()
		require.NoError(f.t, err)
		conn, err := transport.Accept(f.t.Context(), tcp, config, transport.NewHandshakeLimiter(1), options)
		if err != nil { // The handshake timed out in the listener's backlog.
			continue
		}
		f.t.Cleanup(conn.Close)
		if getBinding(f.receivePeerMessage(conn)) != nil {
			return conn
		}
		conn.Close()
	}
}

func (f *fixture) receivePeerMessage(conn *transport.Conn) *wire.PeerMessage {
	frame, err := conn.ReadFrame()
	require.NoError(f.t, err)
	message, err := wire.DecodePeerMessage(frame)
	require.NoError(f.t, err)
	return message
}

func TestHalfOpenLinkIsRedialed(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testFileLimit)
	f.acceptLink(1, transport.Options{}) // It stays open and sends no keepalive.
	conn := f.acceptLink(1, transport.Options{KeepaliveInterval: peerKeepaliveInterval})
	f.storeNewCredentials()
	f.links.rebindAll()
	require.Equal(t, f.credentials.Load().Channel.Chain.Certificates, f.receivePeerMessage(conn).GetBinding().ChannelChain.Certificates)
	f.emitEffects(node.Effects{Messages: []node.Envelope{{Member: 1, Message: buildStatus(4)}, {Member: 2, Message: buildStatus(5)}}})
	require.EqualValues(t, 4, f.receivePeerMessage(conn).GetStatus().View)
}

func TestStalledPeerDelaysNoOtherPeer(t *testing.T) {
	f := startFixture(t, testFileLimit)
	options := transport.Options{KeepaliveInterval: peerKeepaliveInterval}
	stalled, other := f.acceptLink(1, options), f.acceptLink(2, options)
	f.links.rebindAll() // Returns once both links are published.
	require.NotNil(t, f.receivePeerMessage(stalled).GetBinding())
	require.NotNil(t, f.receivePeerMessage(other).GetBinding())

	chunk := &wire.PeerMessage{Body: &wire.PeerMessage_SnapshotResponse{SnapshotResponse: &wire.SnapshotResponse{Data: make([]byte, 1<<20)}}}
	var envelopes []node.Envelope
	for range 2 * maxPeerBulkBytes >> 20 {
		envelopes = append(envelopes, node.Envelope{Member: 1, Message: chunk})
	}
	f.emitEffects(node.Effects{Messages: append(envelopes, node.Envelope{Member: 1, Message: buildStatus(1)}, node.Envelope{Member: 2, Message: buildStatus(2)})})
	require.EqualValues(t, 2, f.receivePeerMessage(other).GetStatus().View)
	require.Positive(t, f.getCounter("peer.dropped_messages"))
	chunkCount := 0
	for f.receivePeerMessage(stalled).GetStatus() == nil {
		chunkCount++
	}
	require.Less(t, chunkCount, maxPeerBulkBytes>>20/2, "the status waited behind the queued chunks")
}

func TestInboxServesEverySourceInEachBatch(t *testing.T) {
	inbox := newInbox(2)
	request := node.RequestReceived{Request: &operation.Request{}}
	for range maxClientInboxEvents {
		require.True(t, inbox.pushRequest(request))
	}
	require.False(t, inbox.pushRequest(request))
	flooder, other := &peerSource{member: 0, closeConnection: func() {}}, &peerSource{member: 1}
	inbox.replaceSource(flooder, node.PeerBound{})
	for range maxPeerInboxEvents - 1 {
		require.True(t, inbox.pushPeerEvent(flooder, node.MessageReceived{}, 0))
	}
	inbox.replaceSource(other, node.PeerBound{Member: 1})
	inbox.pushLocal(node.RecordsSynced{Index: 1})

	batch := inbox.takeBatch(nil)
	require.Len(t, batch, 2+peerEventsPerBatch+clientEventsPerBatch)
	require.Equal(t, node.RecordsSynced{Index: 1}, batch[0])
	require.Contains(t, batch, node.PeerBound{Member: 1})

	inbox.replaceSource(&peerSource{member: 0}, node.PeerBound{IsNewConnection: true})
	require.False(t, inbox.pushPeerEvent(flooder, node.MessageReceived{}, 0))
	require.NotContains(t, inbox.takeBatch(nil), node.MessageReceived{})
}
