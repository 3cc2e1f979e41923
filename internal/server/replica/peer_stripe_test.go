package replica

import (
	"context"
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/network/stripe"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/wire"
)

// expectedStripeCount is the count of an idle link between sites.
const expectedStripeCount = 8

var distantPeerOptions = transport.Options{MaxFrameBytes: wire.MaxPeerMessageBytes, KeepaliveInterval: peerKeepaliveInterval}

// distantConn has the round trip of another site.
type distantConn struct{ net.Conn }

func (c distantConn) Write(data []byte) (int, error) {
	time.Sleep(5 * time.Millisecond)
	return c.Conn.Write(data)
}

func waitForStripes(t *testing.T, link *stripe.Link) {
	require.Eventually(t, func() bool { return link.GetStatistics().StripeCount == expectedStripeCount }, testTimeout, pollInterval)
}

// dialStripedLink returns a link of member 1 with its stripes. It returns nil if the test process did not run for so
// long that the replica may have ended the link for peerIdleTimeout.
func dialStripedLink(t *testing.T, f *fixture) *stripe.Link {
	pollTime, wasStalled := time.Now(), false
	dialReplica := func(ctx context.Context, options transport.Options) (*transport.Conn, error) {
		tcp, err := net.Dial("tcp", f.genesis.Epoch.Members[0].PeerAddress)
		if err != nil {
			return nil, err
		}
		return transport.Connect(ctx, distantConn{tcp}, transport.NewClientConfig(transport.PeerProtocol, f.genesis.Epoch.MemberList, 0), options)
	}
	conn, err := dialReplica(t.Context(), distantPeerOptions)
	require.NoError(t, err)
	require.NoError(t, conn.Send(f.buildBinding(conn, 1)))
	link := stripe.UpgradeDialed(conn, dialReplica)
	t.Cleanup(link.Close)
	go func() { _, _ = link.ReadFrame() }()
	require.Eventually(t, func() bool {
		wasStalled, pollTime = time.Since(pollTime) > peerIdleTimeout-peerKeepaliveInterval, time.Now()
		return wasStalled || link.GetStatistics().StripeCount == expectedStripeCount
	}, testTimeout, pollInterval)
	if wasStalled {
		return nil
	}
	return link
}

func TestDistantPeerSendsOverStripes(t *testing.T) {
	t.Parallel()
	var f *fixture
	var link *stripe.Link
	for attemptCount := 0; link == nil; attemptCount++ {
		require.Less(t, attemptCount, 5, "the test process stalled in every attempt")
		f = startFixture(t, testFileLimit)
		link = dialStripedLink(t, f)
	}
	require.NoError(t, link.Send(buildStatus(7)))
	waitForEvents[node.MessageReceived](t, f.script, 1)
	require.EqualValues(t, 7, f.script.listMessages()[0].GetStatus().View)
	link.Close()
	require.Equal(t, 1, waitForEvents[node.PeerDisconnected](t, f.script, 1)[0].Member)
	require.Zero(t, f.getCounter("rejected.K3"))
}

func TestLinkToDistantPeerGetsStripes(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testFileLimit)
	certificate := f.issueCredentials(1).certificate
	config := transport.NewServerConfig(transport.PeerProtocol, func() *tls.Certificate { return certificate })
	var registry stripe.Registry
	links := make(chan *stripe.Link, 1)
	serveConnection := func(tcp net.Conn) {
		conn, err := transport.Accept(t.Context(), distantConn{tcp}, config, transport.NewHandshakeLimiter(1), distantPeerOptions)
		if err != nil {
			return
		}
		context.AfterFunc(t.Context(), conn.Close)
		frame, _ := conn.ReadFrame()
		if stripe.IsJoinRequest(frame) {
			_ = registry.ServeStripe(conn, frame, func() {}) // waitForStripes detects a refusal.
		} else if message, _ := wire.DecodePeerMessage(frame); message.GetBinding() != nil {
			links <- registry.UpgradeAccepted(conn)
		}
	}
	go func() {
		for tcp, err := f.peerListeners[1].Accept(); err == nil; tcp, err = f.peerListeners[1].Accept() {
			go serveConnection(tcp)
		}
	}()
	link, frames := <-links, make(chan []byte, 1)
	defer link.Close()
	go func() {
		frame, _ := link.ReadFrame()
		frames <- frame
	}()
	waitForStripes(t, link)
	require.Eventually(t, func() bool { return f.links.getStatistics(1).StripeCount == expectedStripeCount }, testTimeout, pollInterval)
	f.emitEffects(node.Effects{Messages: []node.Envelope{{Member: 1, Message: buildStatus(4)}}})
	require.Equal(t, wire.Encode(buildStatus(4)), <-frames)
	require.Eventually(t, func() bool { return f.links.getStatistics(1).SentParityBytes > 0 }, testTimeout, pollInterval)
}
