package connpool

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/core/host"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
)

const (
	// maxQueuedBytes covers the largest requests that a host's windows allow.
	maxQueuedBytes = 256 << 20
	// receiveBufferBytes holds a reply to a few gets.
	receiveBufferBytes = 2 << 10
)

// gatewaySink implements exchange.Sink. It queues under the driver's mutex, and writes once that is released.
type gatewaySink struct {
	driver *driver
	conn   *transport.Conn
	// message avoids an allocation.
	message  transport.Encoded
	isClosed atomic.Bool
}

func (s *gatewaySink) Send(message []byte) {
	s.message = message
	err := s.conn.Queue(&s.message)
	s.message = nil
	s.markDue(err != nil)
}

func (s *gatewaySink) SendBulk(message []byte) {
	s.markDue(s.conn.SendBulk(bytes.Clone(message)) != nil)
}

func (s *gatewaySink) GetQueuedBytes() int { return s.conn.GetUnsentBytes() }

func (s *gatewaySink) Close() { s.markDue(true) }

func (s *gatewaySink) markDue(shouldClose bool) {
	if shouldClose {
		s.isClosed.Store(true)
	}
	if !slices.Contains(s.driver.dueSinks, s) {
		s.driver.dueSinks = append(s.driver.dueSinks, s)
	}
}

func (s *gatewaySink) flush() {
	s.conn.Flush()
	if s.isClosed.Load() {
		s.conn.Close()
	}
}

// DialGateway implements host.Driver. It runs under the mutex.
func (d *driver) DialGateway(connection *host.Connection) {
	ctx, cancel := context.WithCancel(d.lifetime)
	connection.Cancel = cancel
	d.startGoroutine(func() {
		defer cancel()
		err := d.serveGateway(ctx, connection)
		d.changeCore(func(now time.Time) {
			d.countUntrustedServer(err)
			d.core.HandleDisconnected(now, connection, err)
		})
	})
}

func (d *driver) countUntrustedServer(handshakeErr error) {
	if isUntrustedServer(handshakeErr) {
		d.core.RecordUntrustedServer()
	}
}

// serveGateway returns why the connection failed or ended.
func (d *driver) serveGateway(ctx context.Context, connection *host.Connection) error {
	conn, err := d.connectGateway(ctx, connection.Members, connection.Member, connection.Index, connection.IsNewHost)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	conn.SetOptions(transport.Options{
		MaxFrameBytes: exchange.MaxReplyMessageBytes, MaxQueuedBytes: maxQueuedBytes, MaxBulkBytes: maxQueuedBytes,
		OnProgress: func(byteCount int) {
			now := d.lockHost()
			defer d.mutex.Unlock()
			d.core.HandleProgress(now, connection, byteCount)
		},
	})
	d.changeCore(func(now time.Time) {
		if sink := (&gatewaySink{driver: d, conn: conn}); !d.core.HandleConnected(now, connection, sink) {
			sink.Close()
		}
	})
	buffer := make([]byte, receiveBufferBytes)
	for err == nil {
		var message []byte
		if message, err = conn.ReadFrameInto(buffer); err == nil {
			now := d.lockHost()
			err = d.core.HandleMessage(now, connection, message)
			d.unlockHost(now)
		}
	}
	return err
}

// StartHandshake implements host.Driver. It runs under the mutex.
func (d *driver) StartHandshake(handshake *host.Handshake) channel.Pipe {
	send := func(_ time.Time, sent []byte) { d.core.SendHandshake(handshake, sent) }
	end := func(now time.Time, exporter channel.Exporter, err error) {
		d.countUntrustedServer(err)
		d.core.EndHandshake(now, handshake, exporter, err)
	}
	return d.runHandshake(handshake.Members, handshake.Chains, handshake.Member, send, end)
}
