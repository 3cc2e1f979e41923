//go:build streams

package simulator

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/frontend"
	"github.com/rivenmoor/heptad/internal/core/terminator"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/wire"
)

// linkServer implements terminator.Driver, as its namesake in internal/server/replica does.
type linkServer struct {
	*terminator.Terminator
	owner *process
	// acceptedHost is the one whose handshake is ending.
	acceptedHost *client
}

func (p *process) openLinkServer() {
	s := p.simulation
	p.links = &linkServer{owner: p}
	p.links.Terminator = terminator.New(p.links, &s.channelCounters)
	p.links.ExtraHostCount = s.options.Gateways.ExtraHostCount
	p.links.scheduleTick()
}

func (l *linkServer) scheduleTick() {
	p := l.owner
	p.scheduleAfter(terminator.TickInterval, func() {
		p.runOnCPU(func() { l.HandleTick(&p.worker.Effects) })
		l.scheduleTick()
	})
}

func (p *process) acceptLink(accepted *packetSocket, company int) {
	link := p.links.AddLink(accepted, company)
	accepted.receivePackets(func(packet channel.Packet) error {
		link.HandlePacket(packet, &p.worker.Effects)
		return nil
	}, func() {})
	accepted.handleClose = func() { link.Close(&p.worker.Effects) }
}

func (l *linkServer) StartHandshake(route *terminator.Route) channel.Pipe {
	p := l.owner
	end := &handshakeEnd{simulation: p.simulation, member: p.member, run: p.runOnCPU, send: route.SendHandshake}
	end.finish = func(flight *handshakeFlight) {
		if flight == nil {
			flight = &handshakeFlight{}
		}
		l.acceptedHost = flight.host
		route.EndHandshake(flight.exporter, &p.worker.Effects)
	}
	return end.start(nil)
}

// AcceptChannel puts a socket between the channel and the front end, where liars and scripts alter messages.
func (l *linkServer) AcceptChannel(accepted *terminator.Channel, exporter channel.Exporter) terminator.Connection {
	p := l.owner
	conn := &socket{simulation: p.simulation, owner: p, streamSocket: streamSocket{accepted}}
	c := &clientConnection{socket: conn, host: l.acceptedHost, exporter: exporter}
	c.Connection = p.frontend.Accept(channelSender{Channel: accepted, socket: c.socket}, exporter, c)
	p.serveClient(c)
	return channelConnection{c}
}

// channelSender bypasses the socket unless that alters messages.
type channelSender struct {
	*terminator.Channel
	socket *socket
}

func (s channelSender) Queue(messages ...wire.Encodable) error {
	if s.socket.alterMessage != nil {
		return s.socket.Queue(messages...)
	}
	return s.Channel.Queue(messages...)
}

func (s channelSender) Flush() {
	s.socket.Flush()
	s.Channel.Flush()
}

type streamCounters struct{ channelCounters terminator.Counters }

// streamSocket is the part of a socket that only streams need. Its channel, if set, replaces the socket's peer.
type streamSocket struct{ channel *terminator.Channel }

// flushToChannel replaces the network for a socket with a channel. It returns false for any other.
func (k *socket) flushToChannel() bool {
	if k.channel == nil {
		return false
	}
	for _, encoded := range k.unflushed {
		if message := (&wire.ReplicaMessage{}); encoded == nil || message.UnmarshalVTUnsafe(encoded) != nil || k.channel.Queue(message) != nil {
			k.channel.Close()
		}
	}
	k.unflushed = nil
	k.channel.Flush()
	return true
}

// channelConnection implements terminator.Connection.
type channelConnection struct{ *clientConnection }

func (c channelConnection) HandleMessage(encoded []byte, _ *frontend.Effects) {
	c.socket.simulation.registerWrites(c.host, encoded)
	c.socket.handleMessage(encoded)
}

// GetReadDelay is zero in a run with clock steps. The product measures the delay on the monotonic clock, which the simulated front end lacks.
func (c channelConnection) GetReadDelay(now time.Time) time.Duration {
	if slices.Contains(c.socket.simulation.options.Faults, "clock_step") {
		return 0
	}
	return c.Connection.GetReadDelay(now)
}

func (c channelConnection) Close() {
	c.socket.isClosed = true
	c.socket.readMessage()
}
