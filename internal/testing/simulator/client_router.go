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
	s, sender, target := r.simulation, r.client, r.findGateway(dial)
	r.dialCount++
	end := func(cause error) {
		s.tracef("%s has no connection to %s: %v", sender.name, target.name, cause)
		r.HandleGatewayEnded(s.GetTime(), dial, cause)
		s.flushClient(sender)
	}
	s.dialGateway(sender, target, end, func(g *gatewayProcess) {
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
	})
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
	return s.startHostHandshake(r.client, handshake.Member,
		func(token []byte) { r.SendHandshake(s.GetTime(), handshake, token) },
		func(exporter channel.Exporter, err error) { r.EndHandshake(s.GetTime(), handshake, exporter, err) })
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
