package eventloop

import (
	"net"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/network/transport"
)

// runInVirtualTime runs test with the portable poller, on pipes.
func runInVirtualTime(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(2 * time.Second) })
		f := newFixture(t, Options{IsPortable: true})
		f.connectTCP = net.Pipe
		test(t, f)
	})
}

func requireTimeout(t *testing.T, receiver *testReceiver, expected time.Duration) {
	t.Helper()
	startTime := time.Now()
	require.ErrorIs(t, receiveValue(t, receiver.closeErrs), os.ErrDeadlineExceeded)
	require.GreaterOrEqual(t, time.Since(startTime), expected)
	require.LessOrEqual(t, time.Since(startTime), expected+expected/32)
}

func TestIdleTimeoutCountsFromTheLastByteOrPause(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		client, receiver := f.connectClient(transport.Options{MaxFrameBytes: 4, IdleTimeout: 10 * time.Second}, nil)
		for range 5 {
			time.Sleep(9 * time.Second)
			requireEcho(t, client, buildMessage(0, 4))
		}
		f.runOnLoop(receiver.conn.PauseReads)
		time.Sleep(time.Minute)
		f.runOnLoop(receiver.conn.ResumeReads)
		requireTimeout(t, receiver, 10*time.Second)
	})
}

func TestKeepalivesHoldAnIdleConnectionOpen(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		options := transport.Options{MaxFrameBytes: 4, IdleTimeout: 3 * time.Second, KeepaliveInterval: time.Second}
		client, server := f.connectTLS(options, options)
		f.adoptConn(server, nil)
		time.AfterFunc(time.Minute, func() { _ = client.Send(buildMessage(0, 4)) })
		requireMessage(t, client, buildMessage(0, 4))
	})
}

func TestWriteTimeoutClosesOnlyAReaderWithoutProgress(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		client, receiver := f.connectClient(transport.Options{MaxFrameBytes: 4, WriteTimeout: 10 * time.Second}, nil)
		f.runOnLoop(func() {
			for index := range 20 {
				require.NoError(t, receiver.conn.Send(buildMessage(index, 50_000)))
			}
		})
		for index := range 10 {
			time.Sleep(9 * time.Second)
			requireMessage(t, client, buildMessage(index, 50_000))
		}
		requireTimeout(t, receiver, 10*time.Second)
	})
}

// measureDelay returns the longest round trip after a warm-up. Each client pauses for interval between its requests.
func measureDelay(f *fixture, clientCount int, interval time.Duration) (maxDelay time.Duration) {
	const warmUpDuration = 200 * time.Millisecond
	var clients sync.WaitGroup
	var mutex sync.Mutex
	startTime := time.Now()
	for index := range clientCount {
		client, _ := f.connectClient(largeOptions, nil)
		clients.Go(func() {
			time.Sleep(interval * time.Duration(index) / time.Duration(clientCount))
			for ; time.Since(startTime) < 2*warmUpDuration; time.Sleep(interval) {
				sendTime := time.Now()
				requireEcho(f.t, client, buildMessage(index, 4))
				mutex.Lock()
				if sendTime.Sub(startTime) > warmUpDuration {
					maxDelay = max(maxDelay, time.Since(sendTime))
				}
				mutex.Unlock()
			}
		})
	}
	clients.Wait()
	return maxDelay
}

func TestClosedLoopCallersWaitForNoTick(t *testing.T) {
	for _, clientCount := range []int{1, 16} {
		runInVirtualTime(t, func(t *testing.T, f *fixture) {
			require.Zero(t, measureDelay(f, clientCount, 500*time.Microsecond))
			require.Zero(t, f.loop.GetStatistics().TickCount)
		})
	}
}

func TestFleetIsServedOnTicksUntilItsLoadEnds(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		maxDelay := measureDelay(f, 100, 20*time.Millisecond)
		require.Positive(t, maxDelay)
		require.LessOrEqual(t, maxDelay, defaultTick)
		require.Greater(t, f.loop.GetStatistics().TickCount, uint64(300))
		time.Sleep(maxLoadTicks * defaultTick)
		idle := f.loop.GetStatistics()
		time.Sleep(time.Minute)
		require.Equal(t, idle, f.loop.GetStatistics())
	})
}
