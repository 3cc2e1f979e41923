package channeltest

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/network/gatewaynet"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const pollInterval = 5 * time.Millisecond

// gatewayClient is a host's end of the connection to one gateway. It dials again when the
// gateway closes the connection, as that does after 10 s unless f+1 members have reported the host's account.
type gatewayClient struct {
	// ctx ends with the client, and has the cause.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	address string
	members *membership.MemberList
	conn    atomic.Pointer[transport.Conn]
	// handleItem takes each item but those of handshakes, on one goroutine.
	handleItem func(kind exchange.Kind, payload []byte)

	mutex  sync.Mutex
	linked quorum.MemberSet
	// pipes holds the handshakes in progress, by member.
	pipes map[int]*gatewaynet.Pipe
}

func dialGateway(
	ctx context.Context, address string, members *membership.MemberList, handleItem func(exchange.Kind, []byte),
) (*gatewayClient, error) {
	g := &gatewayClient{
		address: address, members: members, handleItem: handleItem, pipes: map[int]*gatewaynet.Pipe{},
	}
	g.ctx, g.cancel = context.WithCancelCause(ctx)
	if err := g.connect(); err != nil {
		g.cancel(err)
		return nil, err
	}
	go func() {
		for g.ctx.Err() == nil {
			g.receiveItems(g.conn.Load())
			if err := g.connect(); err != nil {
				g.cancel(err)
			}
		}
	}()
	return g, nil
}

func (g *gatewayClient) connect() error {
	const maxBytes = 256 << 20
	ctx, cancel := context.WithTimeout(g.ctx, handshakeTimeout)
	defer cancel()
	config := transport.NewClientConfig(transport.GatewayProtocol, g.members, transport.AnyMember)
	conn, err := transport.Dial(ctx, g.address, config, transport.Options{
		MaxFrameBytes: exchange.MaxReplyMessageBytes, MaxQueuedBytes: maxBytes, MaxBulkBytes: maxBytes,
	})
	if err == nil {
		g.conn.Store(conn)
	}
	return err
}

// receiveItems returns at the end of conn or of the client.
func (g *gatewayClient) receiveItems(conn *transport.Conn) {
	defer conn.Close()
	defer context.AfterFunc(g.ctx, conn.Close)()
	for {
		message, err := conn.ReadFrame()
		for err == nil && len(message) > 0 {
			var kind exchange.Kind
			var payload []byte
			if kind, payload, message, err = exchange.CutItem(message); err == nil {
				g.dispatchItem(kind, payload)
			}
		}
		if err != nil {
			return
		}
	}
}

func (g *gatewayClient) dispatchItem(kind exchange.Kind, payload []byte) {
	var part wire.HandshakePart
	var report wire.Reachability
	g.mutex.Lock()
	if kind == exchange.KindHandshake && part.UnmarshalVT(payload) == nil {
		if pipe := g.pipes[int(part.Member)]; pipe != nil && len(part.Data) == 0 {
			pipe.Abort()
		} else if pipe != nil {
			pipe.Deliver(part.Data)
		}
	}
	if kind == exchange.KindReachability && report.UnmarshalVT(payload) == nil {
		g.linked = quorum.MemberSet(report.LinkedMembers)
	}
	g.mutex.Unlock()
	g.handleItem(kind, payload)
}

// sendItems calls add to fill an outbox. A connection that has ended loses the items.
func (g *gatewayClient) sendItems(add func(outbox *exchange.Outbox)) {
	outbox := exchange.Outbox{Sink: connSink{g.conn.Load()}}
	add(&outbox)
	outbox.Flush()
}

// runHandshake waits until the gateway has a link to member, and then passes run a pipe to it.
func (g *gatewayClient) runHandshake(member int, run func(*gatewaynet.Pipe) error) error {
	pipe := gatewaynet.NewPipe(g.ctx, handshakeTimeout, g.conn.Load().GetRemoteAddress(), func(sent []byte) {
		g.sendItems(func(outbox *exchange.Outbox) {
			outbox.AddInOrder(exchange.KindHandshake, &wire.HandshakePart{Member: uint32(member), Number: 1, Data: sent})
		})
	})
	defer pipe.Abort()
	for {
		g.mutex.Lock()
		g.pipes[member] = pipe
		isLinked := g.linked.Has(member)
		g.mutex.Unlock()
		if isLinked {
			return run(pipe)
		}
		if !retry.SleepFor(pipe.Context, pollInterval) {
			return errors.Join(errors.New("the gateway has no link to the member"), context.Cause(pipe.Context))
		}
		g.sendItems(func(outbox *exchange.Outbox) { outbox.Add(exchange.KindReachability, exchange.Bytes{}) })
	}
}

// openChannel returns the exporter value of a new channel to member.
func (g *gatewayClient) openChannel(member int) (exporter channel.Exporter, err error) {
	err = g.runHandshake(member, func(pipe *gatewaynet.Pipe) error {
		config := gatewaynet.NewChannelConfig(g.members, member)
		conn, err := transport.Connect(pipe.Context, pipe, config, transport.Options{})
		if err == nil {
			exporter = conn.GetExporterValue()
		}
		return err
	})
	return exporter, err
}
