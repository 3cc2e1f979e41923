package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConnectionEndsBeforeItsKeyUsageLimit(t *testing.T) {
	client, server := connectPair(t, largeOptions, largeOptions)
	for _, conn := range []*Conn{client, server} {
		require.InDelta(t, 3<<36, conn.socket.remainingKeyBytes, 1<<36)
	}
	require.NotEqual(t, client.socket.remainingKeyBytes, server.socket.remainingKeyBytes)

	client.socket.remainingKeyBytes = 2500
	message := make(Encoded, 1000)
	for range 2 {
		require.NoError(t, client.Send(message))
		require.Len(t, requireFrame(t, server), len(message))
	}
	require.NoError(t, client.Send(message))
	_, err := server.ReadFrame()
	require.Error(t, err)
	require.ErrorIs(t, client.Send(message), errKeyUsageLimit)
}
