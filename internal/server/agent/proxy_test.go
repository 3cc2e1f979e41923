package agent_test

import (
	"context"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
)

func TestHealthCheckNeedsNoHostHeader(t *testing.T) {
	require.NoError(t, agent.CheckLoopback(&http.Request{}))
	require.Error(t, agent.CheckLoopback(&http.Request{Host: "rebound.example"}))
}

func TestServerPairIsReplacedInTwoSteps(t *testing.T) {
	certificatePath, keyPath := agenttest.CreateServerCertificate(t)
	nextCertificatePath, nextKeyPath := agenttest.CreateServerCertificate(t)
	config := agent.BuildTLSConfig(certificatePath, keyPath)
	require.NoError(t, os.Rename(nextKeyPath, keyPath))
	previous, err := config.GetCertificate(nil)
	require.NoError(t, err)
	require.NoError(t, os.Rename(nextCertificatePath, certificatePath))
	next, err := config.GetCertificate(nil)
	require.NoError(t, err)
	require.NotEqual(t, previous.Certificate, next.Certificate)
}

// pipeListener returns conn, and then reports that it is closed.
type pipeListener struct {
	net.Listener
	conn net.Conn
}

func (l *pipeListener) Close() error { return nil }

func (l *pipeListener) Accept() (conn net.Conn, err error) {
	if conn, l.conn = l.conn, nil; conn == nil {
		return nil, net.ErrClosed
	}
	return conn, nil
}

func TestIdleSubscriptionIsPingedWithoutPongs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialed, accepted := net.Pipe()
		_ = http.Serve(&pipeListener{conn: accepted}, http.HandlerFunc(func(writer http.ResponseWriter, r *http.Request) {
			if connection, err := websocket.Accept(writer, r, nil); err == nil {
				agent.SendPings(connection.CloseRead(t.Context()), connection)
			}
		}))
		var pingCount atomic.Int64
		dial := func(context.Context, string, string) (net.Conn, error) { return dialed, nil }
		//nolint:bodyclose // Dial owns it.
		connection, _, err := websocket.Dial(t.Context(), "ws://agent", &websocket.DialOptions{
			HTTPClient:     &http.Client{Transport: &http.Transport{DialContext: dial}},
			OnPingReceived: func(context.Context, []byte) (sendsPong bool) { pingCount.Add(1); return false },
		})
		require.NoError(t, err)
		ctx := connection.CloseRead(t.Context())
		for range 10 {
			pingCount.Store(0)
			time.Sleep(29 * time.Second)
			require.Positive(t, pingCount.Load())
		}
		require.NoError(t, ctx.Err())
	})
}
