package databases

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// proxyDelay lengthens each attempt, so that most faults interrupt one.
const proxyDelay = 20 * time.Millisecond

// databaseProxy is the network between the rotators and one server.
type databaseProxy struct {
	address string
	// serverAddress is the target of new connections.
	serverAddress atomic.Pointer[string]
	// isPaused holds bytes back. They arrive afterwards, even if their sender has closed its connection.
	isPaused atomic.Bool
	// isDown closes every connection.
	isDown atomic.Bool
}

func startProxy(t *testing.T, serverAddress string) *databaseProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	p := &databaseProxy{address: listener.Addr().String()}
	p.serverAddress.Store(&serverAddress)
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go p.serveConnection(t.Context(), connection, *p.serverAddress.Load())
		}
	}()
	return p
}

func (p *databaseProxy) serveConnection(ctx context.Context, downstream net.Conn, serverAddress string) {
	defer downstream.Close()
	upstream, err := net.Dial("tcp", serverAddress)
	if err != nil {
		return
	}
	defer upstream.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	copyBytes := func(destination, source net.Conn) {
		defer cancel()
		buffer := make([]byte, 4096)
		for {
			count, readErr := source.Read(buffer)
			for time.Sleep(proxyDelay); p.isPaused.Load() && ctx.Err() == nil; {
				time.Sleep(proxyDelay)
			}
			if _, err := destination.Write(buffer[:count]); err != nil || readErr != nil {
				return
			}
		}
	}
	go copyBytes(upstream, downstream)
	go copyBytes(downstream, upstream)
	for ctx.Err() == nil && !p.isDown.Load() {
		time.Sleep(proxyDelay)
	}
}
