package transport

import (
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
