package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHandlerThatBlocksInPollStallsNoOtherConnection(t *testing.T) {
	poller, options := startPoller(t), Options{MaxFrameBytes: 1, IdleTimeout: 30 * time.Second}
	go poller.BypassStalledPolls(t.Context(), 10*time.Millisecond)
	blocker, blocked := connectPair(t, options, options)
	client, server := connectPair(t, options, options)
	startEchoServer(poller, server)
	requireEchoes := func() {
		for range 20 {
			require.NoError(t, client.Send(Encoded("x")))
			require.Equal(t, "x", string(requireFrame(t, client)))
		}
	}
	requireEchoes()

	wasPolled, released := make(chan bool), make(chan struct{})
	defer close(released)
	go func() {
		_ = poller.Serve(blocked, func(_ []byte, isPolled bool) bool { // It ends with the test.
			if wasPolled <- isPolled; isPolled {
				<-released
			}
			return true
		})
	}()
	for isBlocked := false; !isBlocked; isBlocked = <-wasPolled {
		time.Sleep(time.Millisecond)
		require.NoError(t, blocker.Send(Encoded("x")))
	}
	requireEchoes()
}
