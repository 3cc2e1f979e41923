package client_test

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// forwarder relays each new connection to target, or discards its bytes without closing it if that is nil.
type forwarder struct {
	address     string
	target      atomic.Pointer[string]
	connections sync.Map
	// discardedCount is the number of connections that had no target.
	discardedCount atomic.Int64
}

func startForwarder(t *testing.T, target string) *forwarder {
	listener := listenOnLoopback(t)
	f := &forwarder{address: listener.Addr().String()}
	f.target.Store(&target)
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			f.connections.Store(accepted, nil)
			go f.forwardConnection(accepted)
		}
	})
	t.Cleanup(func() {
		_ = listener.Close()
		goroutines.Wait()
		f.closeConnections()
	})
	return f
}

func (f *forwarder) forwardConnection(accepted net.Conn) {
	defer accepted.Close()
	target := f.target.Load()
	if target == nil {
		f.discardedCount.Add(1)
		_, _ = io.Copy(io.Discard, accepted)
		return
	}
	if dialed, err := net.Dial("tcp", *target); err == nil {
		go func() {
			_, _ = io.Copy(dialed, accepted)
			_ = dialed.Close()
		}()
		_, _ = io.Copy(accepted, dialed)
	}
}

func (f *forwarder) closeConnections() {
	for connection := range f.connections.Range {
		_ = connection.(net.Conn).Close()
	}
}

func TestIssuerCallSurvivesSilentlyDroppedConnection(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.requirePut(c.openOperator(0), "value")
	issuerAddress := c.getIssuerAddress(0)
	link := startForwarder(t, issuerAddress)
	link.target.Store(nil)
	c.issuerAddresses[0] = link.address
	reader := c.openOperator(0)
	ctx, cancel := context.WithTimeout(c.ctx, 25*time.Second) // The first connection times out after 30 s.
	defer cancel()
	done := make(chan error, 1)
	go func() {
		_, err := reader.Get(ctx, testKey)
		done <- err
	}()
	require.Eventually(t, func() bool { return link.discardedCount.Load() > 0 }, testTimeout, time.Millisecond)
	link.target.Store(&issuerAddress)
	c.requireNoErrorFrom(done)
}
