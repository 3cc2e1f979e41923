package agent

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeakedConnectionsMakeRoomAndRequestsInProgressStay(t *testing.T) {
	const limit = 4
	hasStarted, mayFinish := make(chan struct{}), make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if protectConnection(request.Context()); request.URL.Path == "/slow" {
			close(hasStarted)
			select {
			case <-mayFinish:
			case <-t.Context().Done():
			}
		}
	}))
	server.Listener = newConnectionLimiter(server.Listener, limit, slog.New(slog.DiscardHandler))
	server.Config.ConnContext, server.Config.ConnState = attachConnection, recordConnectionState
	server.Start()
	t.Cleanup(server.Close)
	sendRequest := func(path string) net.Conn {
		connection, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		require.NoError(t, connection.SetDeadline(time.Now().Add(30*time.Second)))
		_, err = fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: agent\r\n\r\n", path)
		require.NoError(t, err)
		return connection
	}
	requireResponse := func(connection net.Conn) {
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	slow := sendRequest("/slow")
	<-hasStarted
	var leaked []net.Conn
	for index := range 5 * limit {
		leaked = append(leaked, sendRequest("/"))
		requireResponse(leaked[index])
	}
	_, err := leaked[0].Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	close(mayFinish)
	requireResponse(slow)
}
