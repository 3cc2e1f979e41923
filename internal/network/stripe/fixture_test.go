package stripe

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/network/transport"
)

var linkOptions = transport.Options{
	MaxFrameBytes: 8 << 20, MaxBulkBytes: 32 << 20, IdleTimeout: time.Minute, KeepaliveInterval: time.Second,
}

// endpoints is a listener and its dialer.
type endpoints struct {
	registry                   Registry
	serverConfig, clientConfig *tls.Config
	serverOptions              transport.Options
	dialTCP                    func(context.Context) (net.Conn, error)
	acceptedLinks              chan *Link
	joinErrors                 chan error
}

func newEndpoints() *endpoints {
	cluster := pkitest.NewCluster(pkitest.Options{Time: time.Now()})
	key := cluster.Companies[0].Issue(pki.RoleReplicaChannel, "", time.Now())
	certificate := transport.NewCertificate(key.PrivateKey, key.Chain)
	return &endpoints{
		serverConfig:  transport.NewServerConfig(transport.PeerProtocol, func() *tls.Certificate { return certificate }),
		clientConfig:  transport.NewClientConfig(transport.PeerProtocol, cluster.Genesis.Epoch.MemberList, 0),
		serverOptions: linkOptions, acceptedLinks: make(chan *Link, 1), joinErrors: make(chan error, 1000),
	}
}

// serveConnection takes any first frame other than a join request for an authentication.
func (e *endpoints) serveConnection(tcp net.Conn) {
	conn, err := transport.Accept(context.Background(), tcp, e.serverConfig, transport.NewHandshakeLimiter(1), e.serverOptions)
	if err != nil {
		return
	}
	switch frame, err := conn.ReadFrame(); {
	case err != nil:
	case IsJoinRequest(frame):
		if err := e.registry.ServeStripe(conn, frame, func() {}); err != nil {
			e.joinErrors <- err
		}
	default:
		e.acceptedLinks <- e.registry.UpgradeAccepted(conn)
	}
}

func (e *endpoints) dialTLS(ctx context.Context, options transport.Options) (*transport.Conn, error) {
	tcp, err := e.dialTCP(ctx)
	if err != nil {
		return nil, err
	}
	return transport.Connect(ctx, tcp, e.clientConfig, options)
}

// dialBase returns an authenticated connection that is not upgraded, and the other end's link.
func (e *endpoints) dialBase(t testing.TB) (*transport.Conn, *Link) {
	conn, err := e.dialTLS(t.Context(), linkOptions)
	require.NoError(t, err)
	require.NoError(t, conn.Send(transport.Encoded("authentication")))
	accepted := <-e.acceptedLinks
	t.Cleanup(conn.Close)
	t.Cleanup(accepted.Close)
	return conn, accepted
}

func (e *endpoints) openLink(t testing.TB) (dialed, accepted *Link) {
	conn, accepted := e.dialBase(t)
	dialed = UpgradeDialed(conn, e.dialTLS)
	t.Cleanup(dialed.Close)
	return dialed, accepted
}

// simulatedNetwork connects endpoints by pipes with a delay, in the virtual time of package synctest.
type simulatedNetwork struct {
	*endpoints
	oneWayDelay  time.Duration
	refusesDials atomic.Bool

	mutex       sync.Mutex
	connections []*simulatedConnection // In the order of their dials.
}

type simulatedConnection struct {
	// stallEnd, in Unix nanoseconds, delays all data until then, as a lost packet does.
	stallEnd atomic.Int64
	abort    context.CancelFunc
}

func (c *simulatedConnection) stallFor(duration time.Duration) {
	c.stallEnd.Store(time.Now().Add(duration).UnixNano())
}

func runOnSimulatedNetwork(t *testing.T, roundTrip time.Duration, test func(*testing.T, *simulatedNetwork)) {
	synctest.Test(t, func(t *testing.T) {
		network := &simulatedNetwork{endpoints: newEndpoints(), oneWayDelay: roundTrip / 2}
		network.dialTCP = func(context.Context) (net.Conn, error) { return network.dialPipe(t.Context()) }
		t.Cleanup(func() { time.Sleep(time.Second) })
		test(t, network)
	})
}

func (n *simulatedNetwork) dialPipe(ctx context.Context) (net.Conn, error) {
	if n.refusesDials.Load() {
		return nil, errors.New("connection refused")
	}
	client, clientRelay := net.Pipe()
	server, serverRelay := net.Pipe()
	connection := &simulatedConnection{}
	ctx, connection.abort = context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _, _ = clientRelay.Close(), serverRelay.Close() })
	go n.relayBytes(ctx, connection, clientRelay, serverRelay)
	go n.relayBytes(ctx, connection, serverRelay, clientRelay)
	go n.serveConnection(server)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.connections = append(n.connections, connection)
	return client, nil
}

func (n *simulatedNetwork) listConnections() []*simulatedConnection {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.connections
}

func (n *simulatedNetwork) relayBytes(ctx context.Context, connection *simulatedConnection, input, output net.Conn) {
	type packet struct {
		data        []byte
		arrivalTime time.Time
	}
	const windowPacketCount, packetBytes = 256, 1448
	packets := make(chan packet, windowPacketCount)
	go func() {
		defer close(packets)
		for {
			data := make([]byte, packetBytes)
			count, err := input.Read(data)
			if err != nil {
				return
			}
			packets <- packet{data[:count], time.Now().Add(n.oneWayDelay)}
		}
	}()
	defer connection.abort()
	for next := range packets {
		time.Sleep(time.Until(next.arrivalTime))
		if stall := time.Until(time.Unix(0, connection.stallEnd.Load())); stall > 0 {
			select {
			case <-time.After(stall):
			case <-ctx.Done():
				continue
			}
		}
		if _, err := output.Write(next.data); err != nil {
			connection.abort()
		}
	}
}

// linkReader is the goroutine that calls ReadFrame.
type linkReader struct {
	arrivals chan arrival // Closed when the link has ended.
	err      error
}

type arrival struct {
	message []byte
	time    time.Time
}

func startReader(link *Link) *linkReader {
	reader := &linkReader{arrivals: make(chan arrival, 100_000)}
	go func() {
		defer close(reader.arrivals)
		for {
			message, err := link.ReadFrame()
			if err != nil {
				reader.err = err
				return
			}
			reader.arrivals <- arrival{message, time.Now()}
		}
	}()
	return reader
}

// waitForEnd returns the number of unread messages and the cause of the link's end.
func (r *linkReader) waitForEnd() (messageCount int, err error) {
	for range r.arrivals {
		messageCount++
	}
	return messageCount, r.err
}
