package connpool

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoundTripExcludesDelaysOfTheProcess(t *testing.T) {
	listener, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	tcp, err := (&net.Dialer{}).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer tcp.Close()

	roundTrip := measureRoundTrip(tcp, time.Now().Add(-time.Hour))
	require.Positive(t, roundTrip)
	require.Less(t, roundTrip, time.Hour)
}
