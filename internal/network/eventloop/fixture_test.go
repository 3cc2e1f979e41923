package eventloop

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/network/transport"
)

// testTimeout bounds a wait for something that must happen.
const testTimeout = time.Minute

var largeOptions = transport.Options{MaxFrameBytes: 8 << 20, MaxBulkBytes: 32 << 20, MaxQueuedBytes: 64 << 20}

// fixture is a running loop.
type fixture struct {
	t                          testing.TB
	loop                       *Loop
	stop                       func()
	serverConfig, clientConfig *tls.Config
	connectTCP                 func() (client, server net.Conn)
	// endTurn, if not nil, is the handler. It belongs to the loop.
	endTurn HandlerFunc
}

// buildTLSConfigs returns configurations that match those of any other call with the same clusterTime.
func buildTLSConfigs(clusterTime time.Time) (serverConfig, clientConfig *tls.Config) {
	cluster := pkitest.NewCluster(pkitest.Options{Time: clusterTime})
	key := cluster.Companies[0].Issue(pki.RoleReplicaChannel, "", time.Now())
	certificate := transport.NewCertificate(key.PrivateKey, key.Chain)
	return transport.NewServerConfig(transport.PeerProtocol, func() *tls.Certificate { return certificate }),
		transport.NewClientConfig(transport.PeerProtocol, cluster.Genesis.Epoch.MemberList, 0)
}

func newFixture(t testing.TB, options Options) *fixture {
	loop, err := New(options)
	require.NoError(t, err)
	f := &fixture{t: t, loop: loop}
	f.serverConfig, f.clientConfig = buildTLSConfigs(time.Now())
	f.connectTCP = f.connectLoopback
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { loop.Run(ctx, f) })
	f.stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(f.stop)
	return f
}

// runWithEachPoller runs test with the system's poller and with the portable one.
func runWithEachPoller(t *testing.T, test func(*testing.T, *fixture)) {
	for name, isPortable := range map[string]bool{"system": false, "portable": true} {
		t.Run(name, func(t *testing.T) { test(t, newFixture(t, Options{IsPortable: isPortable})) })
	}
}

func (f *fixture) EndTurn(now time.Time) time.Time {
	if f.endTurn == nil {
		return time.Time{}
	}
	return f.endTurn(now)
}

// runOnLoop returns when function has run.
func (f *fixture) runOnLoop(function func()) {
	isDone := make(chan struct{})
	require.True(f.t, f.loop.Post(func() {
		defer close(isDone)
		function()
	}))
	receiveValue(f.t, isDone)
}

func (f *fixture) connectLoopback() (client, server net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	defer listener.Close()
	client, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(f.t, err)
	server, err = listener.Accept()
	require.NoError(f.t, err)
	return client, server
}

func (f *fixture) connectTLS(clientOptions, serverOptions transport.Options) (client, server *transport.Conn) {
	clientTCP, serverTCP := f.connectTCP()
	var serverErr error
	var handshake sync.WaitGroup
	handshake.Go(func() {
		limiter := transport.NewHandshakeLimiter(1)
		server, serverErr = transport.Accept(f.t.Context(), serverTCP, f.serverConfig, limiter, serverOptions)
	})
	client, err := transport.Connect(f.t.Context(), clientTCP, f.clientConfig, clientOptions)
	handshake.Wait()
	require.NoError(f.t, err)
	require.NoError(f.t, serverErr)
	f.t.Cleanup(client.Close)
	return client, server
}

// testReceiver echoes messages, unless it has onMessage.
type testReceiver struct {
	conn      *Conn
	onMessage func(conn *Conn, message []byte)
	opened    chan struct{}
	closeErrs chan error
}

func newTestReceiver(onMessage func(*Conn, []byte)) *testReceiver {
	return &testReceiver{onMessage: onMessage, opened: make(chan struct{}), closeErrs: make(chan error, 1)}
}

func (r *testReceiver) open(conn *Conn) Receiver {
	r.conn = conn
	close(r.opened)
	return r
}

func (r *testReceiver) HandleMessage(message []byte) {
	if r.onMessage != nil {
		r.onMessage(r.conn, message)
	} else if err := r.conn.Send(message); err != nil {
		r.conn.Close(err)
	}
}

func (r *testReceiver) HandleClose(cause error) {
	r.closeErrs <- cause
	close(r.closeErrs) // A second call panics.
}

func (f *fixture) adoptConn(server *transport.Conn, onMessage func(*Conn, []byte)) *testReceiver {
	receiver := newTestReceiver(onMessage)
	require.NoError(f.t, f.loop.Adopt(server, receiver.open))
	receiveValue(f.t, receiver.opened)
	return receiver
}

// connectClient returns a client, and the receiver of the other end, which has options.
func (f *fixture) connectClient(
	options transport.Options, onMessage func(*Conn, []byte),
) (*transport.Conn, *testReceiver) {
	client, server := f.connectTLS(largeOptions, options)
	return client, f.adoptConn(server, onMessage)
}

func receiveValue[Value any](t testing.TB, values <-chan Value) (value Value) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(testTimeout):
		t.Fatal("no value has arrived within testTimeout")
	}
	return value
}

// buildMessage returns bytes that depend on index and on their offset.
func buildMessage(index, byteCount int) transport.Encoded {
	message := make([]byte, 0, byteCount+4)
	for len(message) < byteCount {
		message = binary.LittleEndian.AppendUint32(message, uint32(index+31*len(message)))
	}
	return message[:byteCount]
}

type frameReader interface{ ReadFrame() ([]byte, error) }

func requireMessage(t testing.TB, conn frameReader, expected []byte) {
	t.Helper()
	message, err := conn.ReadFrame()
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, message), "received %d bytes, expected %d", len(message), len(expected))
}

func requireEcho(t testing.TB, client *transport.Conn, message transport.Encoded) {
	t.Helper()
	require.NoError(t, client.Send(message))
	requireMessage(t, client, message)
}
