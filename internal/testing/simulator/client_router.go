package simulator

import (
	"errors"
	"time"

	"github.com/rivenmoor/heptad/internal/core/router"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
)

// authenticationTimeout bounds the dial of a gateway, and the life of a connection without a session.
const authenticationTimeout = 10 * time.Second

var errDialTimeout = errors.New("the gateway does not answer")

// clientRouter implements router.Driver, as internal/network/connpool does.
type clientRouter struct {
	*router.Router
	simulation *Simulation
	client     *client
	dialCount  int
}

func (s *Simulation) addRouter(sender *client) {
	sender.router = &clientRouter{simulation: s, client: sender}
	config := router.Config{Host: sender.host, Driver: sender.router, Seed: s.random.Uint64()}
	if sender.keys[0].Identity.Member == 0 {
		config.GatewayCount = s.options.Gateways.SeparateCount
	}
	sender.router.Router = router.New(config)
}

func (r *clientRouter) findGateway(dial *router.Dial) *gatewayMachine {
	if dial.Member == router.NoMember {
		return r.simulation.gateways[dial.Index]
	}
	return r.simulation.findMachine(r.client, dial.Member).gateway
}

func (r *clientRouter) DialGateway(dial *router.Dial) {
	s, target := r.simulation, r.findGateway(dial)
	r.dialCount++
	deadline := s.now + authenticationTimeout
	s.scheduleAfter(4*s.drawLinkLatency(nil, &process{machine: target.replica}), func() { r.connectGateway(dial, target, deadline) })
}

func (r *clientRouter) connectGateway(dial *router.Dial, target *gatewayMachine, deadline time.Duration) {
	s, sender := r.simulation, r.client
	end := func(cause error) {
		s.tracef("%s has no connection to %s: %v", sender.name, target.name, cause)
		r.HandleGatewayEnded(s.GetTime(), dial, cause)
		s.flushClient(sender)
	}
	switch g := target.findProcess(); {
	case g == nil || sender.hasNoRoute || (g.owner != nil && sender.hasOnlySeparateGateways):
		end(errConnectionRefused)
	case g.isFrozen() && s.now < deadline:
		s.scheduleAfter(retransmissionInterval, func() { r.connectGateway(dial, target, deadline) })
	case g.isFrozen():
		end(errDialTimeout)
	default:
		s.tracef("%s connects to %s", sender.name, target.name)
		conn := g.acceptHost(sender)
		conn.isBlocked, conn.handleClose = func() bool { return sender.isPaused }, func() { end(errSocketClosed) }
		conn.receivePackets(func(packet channel.Packet) error {
			if sender.isPacketBlocked(packet) {
				return nil
			}
			return r.HandlePacket(s.GetTime(), dial, packet)
		}, func() { s.flushClient(sender) })
		if sender.gatewaySockets = append(sender.gatewaySockets, conn.socket); !r.HandleGatewayConnected(s.GetTime(), dial, hostSink{conn, sender}) {
			conn.Close()
		}
		s.flushClient(sender)
	}
}

// isPacketBlocked applies blockedMembers to every gateway.
func (c *client) isPacketBlocked(packet channel.Packet) bool {
	return packet.Kind == channel.RecordPacket && c.blockedMembers.Has(packet.GetMember())
}

type hostSink struct {
	*packetSocket
	client *client
}

func (k hostSink) QueuePacket(packet channel.Packet) {
	if !k.client.isPacketBlocked(packet) {
		k.packetSocket.QueuePacket(packet)
	}
}

func (r *clientRouter) StartHandshake(handshake *router.Handshake) channel.Pipe {
	s := r.simulation
	end := &handshakeEnd{simulation: s, member: handshake.Member, run: func(task func()) { s.scheduleAfter(0, task) }}
	end.send = func(token []byte) {
		r.SendHandshake(s.GetTime(), handshake, token)
		s.flushClient(r.client)
	}
	end.finish = func(flight *handshakeFlight) {
		s.tracef("%s ends a handshake with member=%d has_succeeded=%t", r.client.name, handshake.Member, flight != nil)
		if flight == nil {
			r.EndHandshake(s.GetTime(), handshake, nil, errHandshakeFailed)
		} else {
			r.EndHandshake(s.GetTime(), handshake, flight.exporter, nil)
		}
		s.flushClient(r.client)
	}
	return end.start(r.client)
}

// pauseClient freezes a host that uses gateways. Its timer fires before it reads what has arrived meanwhile.
func (s *Simulation) pauseClient(sender *client) (resume func()) {
	sender.isPaused = true
	return func() {
		sender.isPaused = false
		s.flushClient(sender)
		for _, index := range s.random.Perm(len(sender.gatewaySockets)) {
			sender.gatewaySockets[index].readMessages()
		}
	}
}
