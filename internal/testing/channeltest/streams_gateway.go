//go:build streams

package channeltest

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync"

	"github.com/rivenmoor/heptad/internal/network/gatewaynet"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
)

// route is an address on a host's connection.
type route struct {
	pipe *gatewaynet.Pipe
	// getConn waits for the end of the handshake, and returns nil if that has failed. It is nil for an intercepted one.
	getConn func() *Conn
}

// hostConn is one host's connection to a Gateway.
type hostConn struct {
	*Gateway
	conn    *transport.Conn
	packets *gatewaynet.PacketConn
	routes  map[uint64]route
	servers sync.WaitGroup
}

// switchForHost is ServeHost for streams.
func switchForHost(ctx context.Context, g *Gateway, conn *transport.Conn) {
	host := &hostConn{Gateway: g, conn: conn, packets: gatewaynet.NewHostConn(conn), routes: map[uint64]route{}}
	defer host.servers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, conn.Close)
	conn.SetOptions(gatewaynet.HostOptions)
	host.packets.QueuePacket(
		channel.Packet{Kind: channel.ReachablePacket, Body: binary.BigEndian.AppendUint64(nil, uint64(g.Reachable))},
	)
	host.packets.Flush()
	_ = host.packets.ReceiveBatches(func(batch []channel.Packet) error { // The host reports the cause of the end.
		for _, packet := range batch {
			host.handlePacket(ctx, packet)
		}
		host.packets.Flush()
		return nil
	})
}

func (h *hostConn) handlePacket(ctx context.Context, packet channel.Packet) {
	current, isKnown := h.routes[packet.Address]
	if packet.Kind == channel.HandshakePacket {
		if !isKnown {
			current = h.startHandshake(ctx, packet.GetMember(), packet.Address)
			h.routes[packet.Address] = current
		}
		current.pipe.Deliver(packet.Body)
	}
	if packet.Kind != channel.RecordPacket || (isKnown && current.getConn == nil) {
		return
	}
	if !isKnown {
		id, _ := channel.PeekChannelID(packet.Body)
		found, _ := h.channels.Load(id)
		attached, _ := found.(*Conn)
		current.getConn = func() *Conn { return attached }
		h.routes[packet.Address] = current
	}
	if opened := current.getConn(); opened != nil {
		opened.handleRecord(h.packets, packet, channel.ReplicaEnd)
	} else {
		h.packets.QueuePacket(channel.Packet{Kind: channel.ClosePacket, Address: packet.Address})
	}
}

func (h *hostConn) startHandshake(ctx context.Context, member int, address uint64) route {
	pipe := newPipe(ctx, h.conn, h.packets, address)
	if h.InterceptHandshake != nil && h.InterceptHandshake(member, pipe) {
		return route{pipe: pipe}
	}
	getConn := sync.OnceValue(func() *Conn {
		exporter := h.acceptHandshake(member, pipe)
		if exporter == nil {
			return nil
		}
		return newConn(exporter, channel.ReplicaEnd, h.packets, address, func() {})
	})
	h.servers.Go(func() {
		opened := getConn()
		if opened == nil {
			return
		}
		h.channels.Store(opened.stream.GetID(), opened)
		defer h.channels.Delete(opened.stream.GetID())
		defer opened.Close()
		defer context.AfterFunc(ctx, opened.Close)()
		h.ServeChannel(member, opened)
	})
	return route{pipe: pipe, getConn: getConn}
}

// handleRecord takes a record that has arrived at packet.Address of source.
func (c *Conn) handleRecord(source channel.Sink, packet channel.Packet, end channel.End) {
	_ = c.useStream(func() { // A channel that has ended ignores records.
		arrival, err := c.stream.HandleRecord(packet.Body)
		switch {
		case errors.Is(err, channel.ErrForgedRecord):
			return
		case err != nil || arrival.Flags&channel.FlagClose != 0:
			c.err = cmp.Or(err, io.EOF)
			return
		case end == channel.HostEnd:
		case arrival.Flags&channel.FlagProbe != 0:
			c.stream.SendProbe(source, packet.Address, arrival.Number)
		case arrival.Flags&channel.FlagAttach != 0:
			c.sink, c.address = source, packet.Address
			c.stream.Rewind()
		}
		if c.stream.SendFragments(c.sink, c.address); end == channel.ReplicaEnd && c.stream.OwesEcho() {
			c.stream.SendEmptyRecord(c.sink, c.address, 0)
		}
	})
}
