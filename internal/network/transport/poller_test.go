package transport

import (
	"bytes"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
)

func startPoller(t *testing.T) *Poller {
	poller, err := NewPoller()
	require.NoError(t, err)
	var timeout atomic.Int64
	timeout.Store(int64(time.Hour))
	var group sync.WaitGroup
	group.Go(func() {
		for timeout.Load() != 0 {
			poller.Poll(func() time.Duration { return time.Duration(timeout.Load()) })
		}
	})
	t.Cleanup(func() {
		timeout.Store(0)
		poller.Interrupt()
		group.Wait()
	})
	return poller
}

// startEchoServer ends Serve after every seventh message, and calls it again. It returns the cause of the connection's end.
func startEchoServer(poller *Poller, conn *Conn) <-chan error {
	result := make(chan error, 1)
	go func() {
		var err error
		for messageCount := 0; err == nil; {
			err = poller.Serve(conn, func(frame []byte, _ bool) bool {
				messageCount++
				return conn.Queue(Encoded(frame)) == nil && messageCount%7 != 0
			})
		}
		result <- err
	}()
	return result
}

// The largest messages exceed a turn and the kernel's buffers.
func TestPollerKeepsMessagesInOrder(t *testing.T) {
	poller, options := startPoller(t), Options{MaxFrameBytes: 16 << 20, MaxQueuedBytes: 64 << 20}
	client, server := connectPair(t, options, options)
	result := startEchoServer(poller, server)
	for _, sizes := range [][]int{{1}, {100}, {1, 2, 3, 4, 5, 6, 7, 8, 9}, {16 << 10, 70 << 10, 1}, {16 << 20, 1, 16 << 20}, {1}} {
		for index, size := range sizes {
			require.NoError(t, client.Queue(Encoded(bytes.Repeat([]byte{byte(index)}, size))))
		}
		for index, size := range sizes {
			require.True(t, bytes.Equal(bytes.Repeat([]byte{byte(index)}, size), requireFrame(t, client)), "size=%d", size)
		}
	}
	client.Close()
	require.ErrorIs(t, <-result, io.EOF)
}

func TestServeEndsWithItsConnection(t *testing.T) {
	for name, test := range map[string]struct {
		options  Options
		provoke  func(server *Conn)
		expected error
	}{
		"close":         {Options{MaxFrameBytes: 1}, (*Conn).Close, ErrClosed},
		"idle timeout":  {Options{MaxFrameBytes: 1, IdleTimeout: time.Second}, func(*Conn) {}, os.ErrDeadlineExceeded},
		"write timeout": {Options{MaxFrameBytes: 1, WriteTimeout: 50 * time.Millisecond}, func(server *Conn) { _ = server.Send(make(Encoded, 48<<20)) }, os.ErrDeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			client, server := connectPair(t, largeOptions, test.options)
			result := startEchoServer(startPoller(t), server)
			require.NoError(t, client.Send(Encoded{1}))
			requireFrame(t, client)
			test.provoke(server)
			require.ErrorIs(t, <-result, test.expected)
		})
	}
}

// interruptedReader fails every second call with a temporary error.
type interruptedReader struct {
	input     io.Reader
	hasFailed bool
}

func (r *interruptedReader) Read(buffer []byte) (int, error) {
	if r.hasFailed = !r.hasFailed; r.hasFailed {
		return 0, os.ErrDeadlineExceeded
	}
	return r.input.Read(buffer)
}

func TestFrameContinuesAfterTemporaryError(t *testing.T) {
	input := bytes.Join([][]byte{buildFrame(kindBulkFragment|2, "bu"), buildFrame(kindMessage, ""), buildFrame(kindMessage|4, "vote"), buildFrame(kindLastBulkFragment|2, "lk")}, nil)
	reader := newFrameReader(&interruptedReader{input: iotest.OneByteReader(bytes.NewReader(input))}, 8, true)
	var messages []string
	for range 2 * len(input) {
		if frame, err := reader.readFrame(nil); err == nil {
			messages = append(messages, string(frame))
		}
	}
	require.Equal(t, []string{"vote", "bulk"}, messages)
}
