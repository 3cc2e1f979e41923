package agent

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// isLoginEvicted reports whether a waiting login from validHost loses its connection to logins from 127.0.0.1.
func isLoginEvicted(t *testing.T, validHost string) bool {
	const connectionLimit, validNumber, loginCount = 128, 60, 170
	a, hasEnded := newLoginAgent(connectionLimit), make(chan struct{})
	var arrivedCount atomic.Int64
	var validRequest atomic.Pointer[http.Request]
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == fmt.Sprint("/", validNumber) {
			validRequest.Store(request)
		}
		arrivedCount.Add(1)
		c := &call{agent: a, request: request}
		_ = c.runInLoginQueues(buildJWTSource(buildJWT("provider", request.URL.Path, 0)), func() error {
			<-hasEnded
			return nil
		})
		<-hasEnded // As in a queue that makes progress, no timeout frees the connection.
	}))
	a.connections = newConnectionLimiter(server.Listener, connectionLimit, slog.New(slog.DiscardHandler))
	server.Listener = a.connections
	server.Config.ConnContext, server.Config.ConnState = attachConnection, recordConnectionState
	server.Start()
	defer server.Close()
	defer close(hasEnded)
	for number := range int64(loginCount) {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}}
		if number == validNumber {
			dialer.LocalAddr = &net.TCPAddr{IP: net.ParseIP(validHost)}
		}
		connection, err := dialer.DialContext(t.Context(), "tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		_, err = io.WriteString(connection, fmt.Sprintf("PUT /%d HTTP/1.1\r\nHost: agent\r\n\r\n", number))
		require.NoError(t, err)
		require.Eventually(t, func() bool { return arrivedCount.Load() > number }, time.Minute, time.Millisecond)
	}
	return validRequest.Load().Context().Err() != nil
}

func TestForgedLoginsCloseNoLoginOfAnotherAddress(t *testing.T) {
	t.Parallel()
	require.False(t, isLoginEvicted(t, "127.0.0.2"))
}

func TestForgedLoginsCloseNoLoginOfTheirAddress(t *testing.T) {
	t.Parallel()
	isEvicted := isLoginEvicted(t, "127.0.0.1")
	knownbugtest.ExpectFailure(t, "^Should be false", func(t require.TestingT) { require.False(t, isEvicted) })
}
