package transport

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
)

var testCluster = pkitest.NewCluster(pkitest.Options{Time: time.Now()})

var largeOptions = Options{MaxFrameBytes: 64 << 20, MaxBulkBytes: 64 << 20}

func newServerConfig(protocol Protocol, key pkitest.Key) *tls.Config {
	return NewServerConfig(protocol, func() *tls.Certificate { return NewCertificate(key.PrivateKey, key.Chain) })
}

func issueChannelKey(member int) pkitest.Key {
	return testCluster.Companies[member].Issue(pki.RoleReplicaChannel, "", time.Now())
}

func newClientConfig(protocol Protocol) *tls.Config {
	return NewClientConfig(protocol, testCluster.Genesis.Epoch.MemberList, 0)
}

func connectTCP(t testing.TB) (client, server net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return client, server
}

func connectPair(t testing.TB, clientOptions, serverOptions Options) (client, server *Conn) {
	clientTCP, serverTCP := connectTCP(t)
	return connectPairOver(t, clientTCP, serverTCP, NewHandshakeLimiter(1), clientOptions, serverOptions)
}

func connectPairOver(t testing.TB, clientTCP, serverTCP net.Conn, limiter HandshakeLimiter, clientOptions, serverOptions Options) (client, server *Conn) {
	var serverErr error
	var group sync.WaitGroup
	group.Go(func() {
		server, serverErr = Accept(t.Context(), serverTCP, newServerConfig(ClientProtocol, issueChannelKey(0)), limiter, serverOptions)
	})
	client, err := Connect(t.Context(), clientTCP, newClientConfig(ClientProtocol), clientOptions)
	group.Wait()
	require.NoError(t, err)
	require.NoError(t, serverErr)
	t.Cleanup(client.Close)
	t.Cleanup(server.Close)
	return client, server
}

func requireFrame(t testing.TB, conn *Conn) []byte {
	frame, err := conn.ReadFrame()
	require.NoError(t, err)
	return frame
}

func TestHandshakeRejectsWrongServer(t *testing.T) {
	company := testCluster.Companies[0]
	otherCluster := pkitest.NewCluster(pkitest.Options{Seed: 1, Time: time.Now()})
	channelKey := issueChannelKey(0)
	withoutProtocol := &tls.Config{Certificates: []tls.Certificate{*NewCertificate(channelKey.PrivateKey, channelKey.Chain)}}
	for name, test := range map[string]struct {
		config   *tls.Config
		expected error
	}{
		"another member":  {newServerConfig(ClientProtocol, issueChannelKey(1)), ErrWrongMember},
		"another root":    {newServerConfig(ClientProtocol, otherCluster.Companies[0].Issue(pki.RoleReplicaChannel, "", time.Now())), pki.ErrUntrustedChain},
		"signing key":     {newServerConfig(ClientProtocol, company.ActiveKey), pki.ErrWrongRole},
		"expired":         {newServerConfig(ClientProtocol, company.Issue(pki.RoleReplicaChannel, "", time.Now().Add(-time.Hour))), pki.ErrExpired},
		"no ALPN support": {withoutProtocol, ErrWrongProtocol},
	} {
		t.Run(name, func(t *testing.T) {
			clientTCP, serverTCP := connectTCP(t)
			go func() { _, _ = Accept(t.Context(), serverTCP, test.config, NewHandshakeLimiter(1), Options{}) }()
			_, err := Connect(t.Context(), clientTCP, newClientConfig(ClientProtocol), Options{})
			require.ErrorIs(t, err, test.expected)
		})
	}
}

func TestHandshakeRejectsAnotherProtocol(t *testing.T) {
	clientTCP, serverTCP := connectTCP(t)
	go func() { _, _ = Connect(t.Context(), clientTCP, newClientConfig(PeerProtocol), Options{}) }()
	_, err := Accept(t.Context(), serverTCP, newServerConfig(ClientProtocol, issueChannelKey(0)), NewHandshakeLimiter(1), Options{})
	require.ErrorIs(t, err, ErrWrongProtocol)
}

func TestExporterValueIsSharedOnlyByBothEnds(t *testing.T) {
	client, server := connectPair(t, Options{}, Options{})
	_, otherServer := connectPair(t, Options{}, Options{})
	require.Len(t, client.GetExporterValue(), 32)
	require.Equal(t, client.GetExporterValue(), server.GetExporterValue())
	require.NotEqual(t, client.GetExporterValue(), otherServer.GetExporterValue())
}

func TestConcurrentSendersKeepTheirOrder(t *testing.T) {
	const senderCount, messageCount = 8, 300
	client, server := connectPair(t, Options{MaxQueuedBytes: 256 << 20}, largeOptions)
	buildMessage := func(sender, index int) []byte {
		return append([]byte{byte(sender)}, bytes.Repeat([]byte{byte(index)}, index*index*index%100_003/(1+index%7*100))...)
	}
	for sender := range senderCount {
		go func() {
			for index := range messageCount {
				if client.Send(Encoded(buildMessage(sender, index))) != nil {
					client.Close()
				}
			}
		}()
	}
	var nextIndexes [senderCount]int
	for range senderCount * messageCount {
		frame := requireFrame(t, server)
		require.True(t, bytes.Equal(buildMessage(int(frame[0]), nextIndexes[frame[0]]), frame))
		nextIndexes[frame[0]]++
	}
}

func TestSendToStalledReceiverFillsQueueAndResumes(t *testing.T) {
	client, server := connectPair(t, Options{MaxQueuedBytes: 1 << 20, WriteTimeout: time.Minute}, largeOptions)
	message := make([]byte, 10_000)
	var sentCount uint32
	for ; ; sentCount++ {
		binary.BigEndian.PutUint32(message, sentCount)
		if err := client.Send(Encoded(message)); err != nil {
			require.ErrorIs(t, err, ErrQueueFull)
			break
		}
	}
	for index := range sentCount {
		require.Equal(t, index, binary.BigEndian.Uint32(requireFrame(t, server)))
	}
	client.WaitForSpace(0)
	require.NoError(t, client.Send(Encoded("last")))
	require.Equal(t, "last", string(requireFrame(t, server)))
}

func TestWriteTimeoutClosesConnection(t *testing.T) {
	client, _ := connectPair(t, Options{WriteTimeout: 50 * time.Millisecond}, largeOptions)
	var err error
	for err == nil {
		client.WaitForSpace(0)
		err = client.Send(Encoded(make([]byte, 1<<20)))
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestMessageOvertakesBulkData(t *testing.T) {
	client, server := connectPair(t, Options{MaxBulkBytes: 32 << 20}, largeOptions)
	bulk := bytes.Repeat([]byte("0123456"), 4<<20) // More than the kernel buffers.
	require.NoError(t, client.SendBulk(bulk))
	require.ErrorIs(t, client.SendBulk(bulk), ErrQueueFull)
	require.NoError(t, client.Send(Encoded("vote")))
	require.True(t, bytes.Equal([]byte("vote"), requireFrame(t, server)))
	require.True(t, bytes.Equal(bulk, requireFrame(t, server)))
}

type writeCountingConn struct {
	net.Conn
	writeCount atomic.Int64
}

func (c *writeCountingConn) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

func TestRepliesToOneBatchShareOneWrite(t *testing.T) {
	clientTCP, serverTCP := connectTCP(t)
	counter := &writeCountingConn{Conn: serverTCP}
	client, server := connectPairOver(t, clientTCP, counter, NewHandshakeLimiter(1), largeOptions, largeOptions)
	counter.writeCount.Store(0)
	go echoFrames(server)
	for range 100 {
		require.NoError(t, client.Queue(Encoded("request")))
	}
	for range 100 {
		require.Equal(t, "request", string(requireFrame(t, client)))
	}
	require.EqualValues(t, 1, counter.writeCount.Load())
}

func TestFrameIsReadIntoBufferIfItFits(t *testing.T) {
	client, server := connectPair(t, largeOptions, largeOptions)
	require.NoError(t, client.Send(Encoded("fits"), Encoded("does not fit")))
	buffer := make([]byte, 4)
	for _, expected := range []string{"fits", "does not fit"} {
		frame, err := server.ReadFrameInto(buffer)
		require.NoError(t, err)
		require.Equal(t, expected, string(frame))
		require.Equal(t, "fits", string(buffer))
	}
}

func echoFrames(conn *Conn) {
	for {
		frame, err := conn.ReadFrame()
		if err != nil || conn.Queue(Encoded(frame)) != nil {
			return
		}
	}
}

func TestIdleTimeoutNeedsSilence(t *testing.T) {
	options := Options{MaxFrameBytes: 16, IdleTimeout: 500 * time.Millisecond}
	client, server := connectPair(t, Options{KeepaliveInterval: 10 * time.Millisecond}, options)
	time.AfterFunc(2*options.IdleTimeout, func() { _ = client.Send(Encoded("late")) })
	require.Equal(t, "late", string(requireFrame(t, server)))

	_, server = connectPair(t, Options{}, options)
	_, err := server.ReadFrame()
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestUnexpectedKeepaliveEndsConnection(t *testing.T) {
	client, server := connectPair(t, Options{}, Options{MaxFrameBytes: 16})
	require.NoError(t, client.Send(Encoded(nil), Encoded("message")))
	_, err := server.ReadFrame()
	require.ErrorIs(t, err, ErrInvalidFrame)
}

func buildFrame(header uint32, payload string) []byte {
	return append(binary.BigEndian.AppendUint32(nil, header), payload...)
}

func TestInvalidFramesAreRejected(t *testing.T) {
	for name, test := range map[string]struct {
		input       []byte
		acceptsBulk bool
	}{
		"too long":           {input: buildFrame(9, "")},
		"long control frame": {input: buildFrame(kindControl|(maxControlBytes+1), "x"), acceptsBulk: true},
		"unexpected bulk":    {input: buildFrame(kindLastBulkFragment|1, "x")},
		"fragments too long": {input: bytes.Repeat(buildFrame(kindBulkFragment|5, "12345"), 2), acceptsBulk: true},
	} {
		reader := newFrameReader(bytes.NewReader(test.input), 8, test.acceptsBulk)
		_, err := reader.readFrame(nil)
		require.ErrorIs(t, err, ErrInvalidFrame, name)
	}
}

func TestClaimedLengthIsNotAllocated(t *testing.T) {
	reader := newFrameReader(bytes.NewReader(buildFrame(kindBulkFragment|lengthMask, "x")), lengthMask, true)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := reader.readFrame(nil)
	runtime.ReadMemStats(&after)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(lengthMask/100))
}

func FuzzFrameReader(f *testing.F) {
	f.Add(buildFrame(3, "abc"))
	f.Add(bytes.Join([][]byte{buildFrame(kindBulkFragment|1, "a"), buildFrame(0, ""), buildFrame(1, "v"), buildFrame(kindLastBulkFragment|1, "b")}, nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		const maxFrameBytes = 64
		reader := newFrameReader(bytes.NewReader(input), maxFrameBytes, true)
		consumedBytes := 0
		for frame, err := reader.readFrame(nil); err == nil; frame, err = reader.readFrame(nil) {
			require.NotEmpty(t, frame)
			require.LessOrEqual(t, len(frame), maxFrameBytes)
			consumedBytes += headerSize + len(frame)
		}
		require.LessOrEqual(t, consumedBytes, len(input))
	})
}

func TestBufferedBytesCoverMessageUntilItIsReceived(t *testing.T) {
	const messageBytes = 48 << 20 // More than the kernel buffers.
	client, server := connectPair(t, largeOptions, largeOptions)
	require.NoError(t, server.Send(make(Encoded, messageBytes)))
	server.WaitForSpace(0)
	require.Equal(t, headerSize+messageBytes, server.GetBufferedBytes())
	requireFrame(t, client)
	require.Equal(t, messageBytes, client.GetBufferedBytes())
	require.NoError(t, server.Send(Encoded("small")))
	requireFrame(t, client)
	require.Zero(t, client.GetBufferedBytes())
	require.Eventually(t, func() bool { return server.GetBufferedBytes() == 0 }, time.Minute, time.Millisecond)
}
