package eventloop

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/network/stripe"
	"github.com/rivenmoor/heptad/internal/network/transport"
)

const (
	oneWayDelay = 5 * time.Millisecond
	// initialStripeCount is what an idle link gets.
	initialStripeCount = 8
)

var linkOptions = transport.Options{
	MaxFrameBytes: 8 << 20, MaxBulkBytes: 32 << 20, MaxQueuedBytes: 128 << 20,
	IdleTimeout: 15 * time.Second, KeepaliveInterval: time.Second, WriteTimeout: time.Minute,
}

// delayedConn is a TCP proxy for one connection, which delays each direction by oneWayDelay.
type delayedConn struct {
	ends [2]net.Conn
	// stallEnd, in Unix nanoseconds, delays all data until then, as a lost packet does.
	stallEnd atomic.Int64
}

func (c *delayedConn) stallFor(duration time.Duration) {
	c.stallEnd.Store(time.Now().Add(duration).UnixNano())
}

func (c *delayedConn) close() { _, _ = c.ends[0].Close(), c.ends[1].Close() }

func (c *delayedConn) relayBytes(ctx context.Context, input, output net.Conn) {
	type packet struct {
		data        []byte
		arrivalTime time.Time
	}
	packets := make(chan packet, 64)
	go func() {
		defer close(packets)
		for buffer := make([]byte, 16<<10); ; {
			byteCount, err := input.Read(buffer)
			if err != nil {
				return
			}
			packets <- packet{bytes.Clone(buffer[:byteCount]), time.Now().Add(oneWayDelay)}
		}
	}()
	defer c.close()
	for next := range packets {
		time.Sleep(time.Until(next.arrivalTime))
		for c.stallEnd.Load() > time.Now().UnixNano() && ctx.Err() == nil {
			time.Sleep(100 * time.Millisecond)
		}
		_, _ = output.Write(next.data) // The other direction detects a failure.
	}
}

// linkFixture has one end of a link on the loop, and a stripe.Link at the other, which has the wire format of peers.
type linkFixture struct {
	*fixture
	peer     *stripe.Link
	receiver *testReceiver
	// arrivals has the messages of peer, and is closed when that has ended.
	arrivals chan []byte

	mutex       sync.Mutex
	connections []*delayedConn // The first is the base connection.
}

// openStripedLink returns a link whose end on the loop echoes messages. Its stripes have not joined yet.
func openStripedLink(f *fixture, isLoopDialer bool) *linkFixture {
	l := &linkFixture{fixture: f, receiver: newTestReceiver(nil), arrivals: make(chan []byte, 100_000)}
	connectDirectly := f.connectTCP
	f.connectTCP = func() (client, server net.Conn) {
		proxy := &delayedConn{}
		client, proxy.ends[0] = connectDirectly()
		proxy.ends[1], server = connectDirectly()
		context.AfterFunc(f.t.Context(), proxy.close)
		go proxy.relayBytes(f.t.Context(), proxy.ends[0], proxy.ends[1])
		go proxy.relayBytes(f.t.Context(), proxy.ends[1], proxy.ends[0])
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.connections = append(l.connections, proxy)
		return client, server
	}
	var registry stripe.Registry
	dial := func(ctx context.Context, options transport.Options) (*transport.Conn, error) {
		client, server := f.connectTCP()
		go func() {
			limiter := transport.NewHandshakeLimiter(1)
			conn, err := transport.Accept(f.t.Context(), server, f.serverConfig, limiter, linkOptions)
			if err == nil {
				frame, _ := conn.ReadFrame()
				_, _ = registry.JoinStripe(conn, frame, func() {}) // The dialer detects a failure.
			}
		}()
		return transport.Connect(ctx, client, f.clientConfig, options)
	}
	client, server := f.connectTLS(linkOptions, linkOptions)
	peerOptions := linkOptions
	peerOptions.IdleTimeout += 5 * time.Second // The loop's timeout expires first.
	if isLoopDialer {
		server.SetOptions(peerOptions)
		l.peer = registry.UpgradeAccepted(server)
		require.NoError(f.t, f.loop.AdoptDialedLink(client, dial, l.receiver.open))
	} else {
		client.SetOptions(peerOptions)
		l.peer = stripe.UpgradeDialed(client, dial)
		require.NoError(f.t, f.loop.AdoptAcceptedLink(server, &registry, l.receiver.open))
	}
	f.t.Cleanup(l.peer.Close)
	go func() {
		defer close(l.arrivals)
		for message, err := l.peer.ReadFrame(); err == nil; message, err = l.peer.ReadFrame() {
			l.arrivals <- message
		}
	}()
	receiveValue(f.t, l.receiver.opened)
	return l
}

func (l *linkFixture) ReadFrame() ([]byte, error) {
	if message := receiveValue(l.t, l.arrivals); message != nil {
		return message, nil
	}
	_, peerErr := l.peer.ReadFrame()
	return nil, fmt.Errorf("peer: %w; loop: %w", peerErr, receiveValue(l.t, l.receiver.closeErrs))
}

func (l *linkFixture) getStatistics() (statistics stripe.Statistics) {
	l.runOnLoop(func() { statistics = l.receiver.conn.GetLinkStatistics() })
	return statistics
}

func (l *linkFixture) listConnections() []*delayedConn {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.connections
}

// requireEchoes sends messageCount messages, one per interval, and checks their echoes.
func (l *linkFixture) requireEchoes(messageCount, messageBytes int, interval time.Duration) {
	for index := range messageCount {
		require.NoError(l.t, l.peer.Send(buildMessage(index, messageBytes)))
		time.Sleep(interval)
	}
	for index := range messageCount {
		requireMessage(l.t, l, buildMessage(index, messageBytes))
	}
}

// waitForStripes checks the order of messages while they move to the stripes.
func (l *linkFixture) waitForStripes() {
	for startTime := time.Now(); l.getStatistics().StripeCount < initialStripeCount; {
		require.Less(l.t, time.Since(startTime), testTimeout)
		l.requireEchoes(20, 100, 10*time.Millisecond)
	}
	l.requireEchoes(20, 100, 10*time.Millisecond)
	require.Positive(l.t, l.getStatistics().SentDataBytes)
}

func runOnStripedLink(t *testing.T, test func(*testing.T, *linkFixture)) {
	for _, isLoopDialer := range []bool{false, true} {
		runInVirtualTime(t, func(t *testing.T, f *fixture) {
			link := openStripedLink(f, isLoopDialer)
			link.waitForStripes()
			test(t, link)
		})
	}
}

func TestStripedLinkCarriesMessagesOverTCP(t *testing.T) {
	for name, isLoopDialer := range map[string]bool{"accepted": false, "dialed": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			link := openStripedLink(newFixture(t, Options{}), isLoopDialer)
			link.waitForStripes()
			link.requireEchoes(300, 3000, time.Millisecond)
			link.requireEchoes(1, 8<<20, 0)
			require.NoError(t, link.peer.SendBulk(buildMessage(1, 1<<20)))
			requireMessage(t, link, buildMessage(1, 1<<20))
			link.listConnections()[3].close()
			require.Error(t, receiveValue(t, link.receiver.closeErrs))
			require.Nil(t, receiveValue(t, link.arrivals))
		})
	}
}

func TestStalledStripeDelaysNoMessageOfALoop(t *testing.T) {
	runOnStripedLink(t, func(t *testing.T, link *linkFixture) {
		for _, connection := range link.listConnections()[:2] {
			connection.stallFor(3 * time.Second)
		}
		for index := range 60 {
			sendTime := time.Now()
			link.requireEchoes(1, 100+1000*(index%3), 0) // Uneven groups keep the stalled stripe from getting only parity.
			require.LessOrEqual(t, time.Since(sendTime), 2*(oneWayDelay+13*time.Millisecond))
		}
		require.Positive(t, link.getStatistics().RecoveredSegmentCount)
		require.Positive(t, link.peer.GetStatistics().RecoveredSegmentCount)
	})
}

func TestPausedLinkFillsItsWindowAndResumes(t *testing.T) {
	runOnStripedLink(t, func(t *testing.T, link *linkFixture) {
		link.runOnLoop(link.receiver.conn.PauseReads)
		for index := range 70 { // More than the window.
			require.NoError(t, link.peer.Send(buildMessage(index, 100_000)))
		}
		time.Sleep(8 * time.Second) // Above the timeout of a missing segment, and below the stripes' write timeout.
		require.Empty(t, link.arrivals)
		link.runOnLoop(link.receiver.conn.ResumeReads)
		for index := range 70 {
			requireMessage(t, link, buildMessage(index, 100_000))
		}
	})
}

func TestBulkMessagesOfALoopOvertakeNoMessage(t *testing.T) {
	runOnStripedLink(t, func(t *testing.T, link *linkFixture) {
		link.runOnLoop(func() {
			link.receiver.onMessage = func(conn *Conn, message []byte) {
				if len(message) > 4 {
					require.NoError(t, conn.SendBulk(bytes.Clone(message)))
				} else {
					require.NoError(t, conn.Send(message))
					for _, connection := range link.listConnections()[1:] {
						connection.stallFor(time.Second)
					}
				}
			}
		})
		for _, connection := range link.listConnections()[1:] {
			connection.stallFor(time.Second)
		}
		require.NoError(t, link.peer.Queue(buildMessage(0, 4)))
		for index := range 3 {
			require.NoError(t, link.peer.SendBulk(buildMessage(index, 100_000)))
		}
		requireMessage(t, link, buildMessage(0, 4))
		for index := range 3 {
			requireMessage(t, link, buildMessage(index, 100_000))
		}
	})
}

func TestIdleLinkOfALoopStaysOpenUntilItIsSilent(t *testing.T) {
	runOnStripedLink(t, func(t *testing.T, link *linkFixture) {
		time.Sleep(time.Minute)
		link.listConnections()[0].stallFor(2 * linkOptions.IdleTimeout)
		time.Sleep(time.Minute)
		link.requireEchoes(1, 4, 0)
		for _, connection := range link.listConnections() {
			connection.stallFor(time.Hour)
		}
		startTime := time.Now()
		require.ErrorIs(t, receiveValue(t, link.receiver.closeErrs), os.ErrDeadlineExceeded)
		require.InEpsilon(t, linkOptions.IdleTimeout, time.Since(startTime), 0.1)
	})
}

func TestSilentStripesCloseTheLinkOfALoop(t *testing.T) {
	runOnStripedLink(t, func(t *testing.T, link *linkFixture) {
		for _, connection := range link.listConnections()[1:] {
			connection.stallFor(time.Hour)
		}
		require.NoError(t, link.peer.Send(buildMessage(0, 4)))
		require.ErrorIs(t, receiveValue(t, link.receiver.closeErrs), stripe.ErrStalled)
	})
}
