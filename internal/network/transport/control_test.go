package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestControlFrameIsSkippedOnlyWhereKeepalivesAre(t *testing.T) {
	client, server := connectPair(t, largeOptions, largeOptions)
	for range 3 {
		require.NoError(t, client.SendControl([]byte("control")))
		require.NoError(t, client.Send(Encoded("message")))
	}
	for _, expected := range []string{"control", "message"} {
		frame, isControl, err := server.ReadFrameOrControl(nil)
		require.NoError(t, err)
		require.Equal(t, expected, string(frame))
		require.Equal(t, expected == "control", isControl)
	}
	server.SetOptions(Options{MaxFrameBytes: 100, IdleTimeout: time.Minute})
	require.Equal(t, "message", string(requireFrame(t, server)))
	server.SetOptions(largeOptions)
	_, err := server.ReadFrame()
	require.ErrorIs(t, err, ErrInvalidFrame)
}
