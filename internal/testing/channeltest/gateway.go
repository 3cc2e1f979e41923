package channeltest

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"sync"

	"github.com/rivenmoor/heptad/internal/base/buildinfo"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/network/gatewaynet"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Gateway poses as a gateway, and ends each channel itself in place of the member's replica.
type Gateway struct {
	// Reachable is what the gateway reports to its hosts.
	Reachable quorum.MemberSet
	// GetCertificate returns the certificate for a handshake in member's name.
	GetCertificate func(member int) *tls.Certificate
	// ServeChannel runs on a goroutine of its own. The channel is closed when it returns.
	ServeChannel func(member int, conn *Conn)
	// InterceptHandshake, if set, reports whether it has taken over a handshake. That channel's records are dropped.
	InterceptHandshake func(member int, pipe *gatewaynet.Pipe) bool
	// QuorumSize, unless it is zero, replaces the larger one of each independent request.
	QuorumSize int

	// channels holds each *Conn by its ID, so that a host can attach it on another connection.
	channels   sync.Map
	translated translatedChannels
}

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

// ServeHost takes a connection with transport.GatewayProtocol. It returns once that or ctx has ended, and with
// them the channels that were opened on it.
func (g *Gateway) ServeHost(ctx context.Context, conn *transport.Conn) {
	if buildinfo.UsesExchange {
		g.assembleForHost(ctx, conn)
		return
	}
	host := &hostConn{Gateway: g, conn: conn, packets: gatewaynet.NewHostConn(conn), routes: map[uint64]route{}}
	defer host.servers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, conn.Close)
	conn.SetOptions(gatewaynet.HostOptions)
	host.packets.QueuePacket(channel.Packet{Kind: channel.ReachablePacket, Body: binary.BigEndian.AppendUint64(nil, uint64(g.Reachable))})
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

// acceptHandshake returns the exporter value of a handshake in member's name, or nil if it has failed.
func (g *Gateway) acceptHandshake(member int, pipe *gatewaynet.Pipe) channel.Exporter {
	defer pipe.Abort()
	getCertificate := func() *tls.Certificate { return g.GetCertificate(member) }
	config := transport.NewServerConfig(transport.ClientProtocol, getCertificate)
	handshake, err := transport.Accept(pipe.Context, pipe, config, transport.NewHandshakeLimiter(1), transport.Options{})
	if err != nil {
		return nil
	}
	return handshake.GetExporterValue()
}

// ServeScriptedReplica has replica answer the requests of conn, until that ends.
func ServeScriptedReplica(replica *replicatest.Replica, conn *Conn) {
	connection := replica.Accept(conn.GetExporterValue(), func(message *wire.ReplicaMessage) { _ = conn.Send(message) }) // The next read finds a closed channel.
	for {
		frame, err := conn.ReadFrame()
		request := &wire.ClientMessage{}
		if err != nil || request.UnmarshalVT(frame) != nil {
			return
		}
		connection.HandleMessage(request)
	}
}
