package monitoring

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/devcluster/porttest"
	"github.com/rivenmoor/heptad/internal/config"
)

func TestSilentConnectionsFailNoProbe(t *testing.T) {
	address, process := porttest.ReserveAddress(t), Process{CheckLiveness: func(context.Context) error { return nil }}
	stop, err := Start(config.Monitoring{MetricsAddress: address}, process, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer stop()
	openConnection := func(host string) net.Conn {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(host)}}
		connection, err := dialer.DialContext(t.Context(), "tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		require.NoError(t, connection.SetDeadline(time.Now().Add(CheckTimeout-time.Second)))
		return connection
	}
	earlierProbe, firstSilent := openConnection("127.0.0.2"), openConnection("127.0.0.1")
	for range 3 * maxConnectionCount {
		openConnection("127.0.0.1")
	}
	for _, probe := range []net.Conn{openConnection("127.0.0.1"), earlierProbe} {
		_, err := io.WriteString(probe, "GET /livez HTTP/1.0\r\n\r\n")
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(probe), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
	}
	_, err = firstSilent.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF, "expected the limit to close it")
}
