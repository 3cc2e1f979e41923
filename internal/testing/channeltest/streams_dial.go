//go:build streams

package channeltest

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"github.com/rivenmoor/heptad/internal/network/gatewaynet"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
)

// newPipe returns the pipe of a handshake at address of packets.
func newPipe(ctx context.Context, conn *transport.Conn, packets channel.Sink, address uint64) *gatewaynet.Pipe {
	return gatewaynet.NewPipe(ctx, handshakeTimeout, conn.GetRemoteAddress(), func(sent []byte) {
		channel.QueueHandshake(packets, address, sent)
		packets.Flush()
	})
}

func openRoute(ctx context.Context, gatewayAddress string, members *membership.MemberList, member int,
	runHandshake func(*gatewaynet.Pipe) (*transport.Conn, error),
) (*Conn, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer time.AfterFunc(handshakeTimeout, func() { cancel(context.DeadlineExceeded) }).Stop()
	conn, err := transport.Dial(
		ctx,
		gatewayAddress,
		transport.NewClientConfig(transport.GatewayProtocol, members, transport.AnyMember),
		gatewaynet.HostOptions,
	)
	if err != nil {
		cancel(err)
		return nil, err
	}
	context.AfterFunc(ctx, conn.Close)
	packets, address := gatewaynet.NewHostConn(conn), channel.BuildHostAddress(1, member)
	pipe := newPipe(ctx, conn, packets, address)
	defer pipe.Abort()
	reachable, markReachable := context.WithCancel(ctx)
	var opened *Conn
	isSettled := make(chan struct{})
	defer close(isSettled)
	go func() {
		defer markReachable()
		cancel(packets.ReceiveBatches(func(batch []channel.Packet) error {
			for _, packet := range batch {
				switch packet.Kind {
				case channel.ReachablePacket:
					if quorum.MemberSet(binary.BigEndian.Uint64(packet.Body)).Has(member) {
						markReachable()
					} else if reachable.Err() != nil {
						return io.EOF
					}
				case channel.HandshakePacket:
					pipe.Deliver(packet.Body)
				case channel.RecordPacket:
					if <-isSettled; opened != nil {
						opened.handleRecord(packets, packet, channel.HostEnd)
					}
				default:
					return io.EOF
				}
			}
			return nil
		}))
		if <-isSettled; opened != nil {
			opened.endChannel(context.Cause(ctx))
		}
	}()
	<-reachable.Done()
	handshake, err := runHandshake(pipe)
	if err != nil {
		defer cancel(err)
		return nil, errors.Join(err, context.Cause(ctx))
	}
	opened = newConn(
		handshake.GetExporterValue(),
		channel.HostEnd,
		packets,
		address,
		func() { cancel(transport.ErrClosed) },
	)
	return opened, nil
}
