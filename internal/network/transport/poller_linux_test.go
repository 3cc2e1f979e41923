package transport

import (
	"bytes"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLargeMessageWaitsForItsReadGroupAndSmallOneDoesNot(t *testing.T) {
	var group sync.Mutex
	client, server := connectPair(t, largeOptions, largeOptions)
	server.SetReadGroup(&group)
	poller, polledSizes := startPoller(t), make(chan int, 1)
	go func() {
		_ = poller.Serve(server, func(frame []byte, isPolled bool) bool { // It ends with the test.
			if isPolled || len(frame) > 1 {
				polledSizes <- len(frame)
			} else {
				polledSizes <- 0
			}
			return true
		})
	}()
	for size := 0; size == 0; size = <-polledSizes {
		require.NoError(t, client.Send(Encoded{1}))
	}
	group.Lock()
	require.NoError(t, client.Send(Encoded{1}))
	require.Equal(t, 1, <-polledSizes)
	require.NoError(t, client.Send(make(Encoded, 4*maxBytesPerTurn)))
	require.Never(t, func() bool { return len(polledSizes) > 0 }, 100*time.Millisecond, time.Millisecond)
	group.Unlock()
	require.Equal(t, 4*maxBytesPerTurn, <-polledSizes)
}

// Each connection is closed during its traffic, by either end, so that the next ones reuse its descriptor.
func TestReusedDescriptorCarriesOnlyItsOwnMessages(t *testing.T) {
	var group sync.Mutex
	poller := startPoller(t)
	t.Run("connections", func(t *testing.T) {
		for clientIndex := range 4 {
			t.Run(strconv.Itoa(clientIndex), func(t *testing.T) {
				t.Parallel()
				for round := range 30 {
					client, server := connectPair(t, largeOptions, largeOptions)
					server.SetReadGroup(&group)
					result := startEchoServer(poller, server)
					message := Encoded(bytes.Repeat([]byte{byte(clientIndex), byte(round)}, 1<<(round%18)))
					require.NoError(t, client.Send(message, message))
					for range round % 9 {
						require.NoError(t, client.Send(message))
						require.True(t, bytes.Equal(message, requireFrame(t, client)))
					}
					[]*Conn{client, server}[round%2].Close()
					require.Error(t, <-result)
				}
			})
		}
	})
	require.Eventually(t, func() bool {
		poller.mutex.Lock()
		defer poller.mutex.Unlock()
		return len(poller.sockets) == 0
	}, time.Minute, time.Millisecond)
}
