package agent

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestNewConnectionIsNotEvictedBeforeMinEvictionAge(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	limiter := newConnectionLimiter(listener, 1, slog.New(slog.DiscardHandler))
	t.Cleanup(func() { _ = limiter.Close() })
	startTime := time.Now()
	for range 2 {
		dialed, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = dialed.Close() })
		accepted, err := limiter.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _ = accepted.Close() })
	}
	require.GreaterOrEqual(t, time.Since(startTime), minEvictionAge)
}

func TestRequestAtConnectionLimitIsProtectedAndEndsKeepAlive(t *testing.T) {
	t.Parallel()
	a := &Agent{logger: slog.New(slog.DiscardHandler), health: healthCache{expiryTime: time.Now().Add(time.Hour)}}
	server := httptest.NewUnstartedServer(http.HandlerFunc(a.handleRequest))
	a.connections = newConnectionLimiter(server.Listener, 1, a.logger)
	server.Listener = a.connections
	server.Config.ConnContext, server.Config.ConnState = attachConnection, recordConnectionState
	server.Start()
	t.Cleanup(server.Close)

	// The handler blocks on health.mutex, and then refuses activecode=1 before it needs a cluster.
	a.health.mutex.Lock()
	connection, err := net.Dial("tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	_, err = io.WriteString(connection, "GET /v1/sys/health?activecode=1 HTTP/1.1\r\nHost: agent\r\n\r\n")
	require.NoError(t, err)
	assert.Eventually(t, func() bool {
		a.connections.mutex.Lock()
		defer a.connections.mutex.Unlock()
		return a.connections.connectionCount == 1 && a.connections.evictable.Len() == 0
	}, 30*time.Second, time.Millisecond, "a connection with a request in progress is evictable")
	a.health.mutex.Unlock()

	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusBadRequest, response.StatusCode)
	require.True(t, response.Close, "expected Connection: close")
}
