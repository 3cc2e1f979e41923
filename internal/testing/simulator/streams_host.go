//go:build streams

package simulator

import (
	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/core/host"
	"github.com/rivenmoor/heptad/internal/core/router"
	"github.com/rivenmoor/heptad/internal/core/writeframe"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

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
		if sender.gatewaySockets = append(
			sender.gatewaySockets,
			conn.socket,
		); !r.HandleGatewayConnected(
			s.GetTime(),
			dial,
			hostSink{conn, sender},
		) {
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

// streamHost implements hostPath with clientcore and router.
type streamHost struct {
	*clientcore.Host
	simulation *Simulation
	client     *client
}

func (h streamHost) startRead(read *Read, session int, isExempt bool) {
	read.core = &clientcore.Read{Operation: clientcore.Operation{Owner: read}, Message: wire.Read{Query: read.query}}
	h.StartRead(h.simulation.GetTime(), h.client.sessions[session], read.core, isExempt)
}

func (h streamHost) startWrite(write *Write, session int) {
	write.core.Owner = write
	h.StartWrite(h.simulation.GetTime(), h.client.sessions[session], &write.core)
}

func (h streamHost) cancelWrite(write *Write) { h.Cancel(&write.core.Operation) }

func (h streamHost) startProbe() {
	started := &clientcore.Probe{}
	started.Owner = callbackOwner(func() {})
	h.StartProbe(h.simulation.GetTime(), h.client.sessions[0], started)
}

func (h streamHost) takeEffects() (taken hostEffects) {
	var effects router.Effects
	h.client.router.TakeEffects(h.simulation.GetTime(), &effects)
	for _, unflushed := range effects.UnflushedGateways {
		unflushed.Flush()
	}
	for _, hints := range effects.Hints {
		if h.client.onHints != nil {
			h.client.onHints(hints)
		}
	}
	for _, completed := range effects.Completed {
		taken.completed = append(taken.completed, completed.Owner)
	}
	taken.adoptedMembers, taken.deadline = effects.AdoptedMembers, effects.Deadline
	return taken
}

// registerWrites is registerWrite for an encoded wire.ClientMessage.
func (s *Simulation) registerWrites(sender *client, encoded []byte) {
	message := &wire.ClientMessage{}
	if message.UnmarshalVTUnsafe(encoded) == nil {
		s.registerWrite(sender, message.GetWrite())
	}
}

// streamClient is the part of a client that only streams need.
type streamClient struct {
	host     *clientcore.Host
	sessions []*clientcore.Session // By key.
	router   *clientRouter
	// onHints may be nil.
	onHints func(clientcore.Hints)
}

func (s *Simulation) addStreamHost(added *client, config host.Config) {
	added.host = clientcore.NewHost(clientcore.Config{
		ClusterID: config.ClusterID, Members: config.Members, Seed: config.Seed, HostKey: config.HostKey,
	})
	added.path = streamHost{Host: added.host, simulation: s, client: added}
	for _, key := range added.keys {
		added.sessions = append(added.sessions, added.host.NewSession(key.Credential))
	}
	s.addRouter(added)
}

type streamWrite struct{ core clientcore.Write }

func (w *streamWrite) getStreamFrame() *writeframe.Write { return &w.core.Write }

func (w *streamWrite) getStreamError() error { return w.core.Err }

type streamRead struct{ core *clientcore.Read }

func (r *streamRead) getStreamOutcome() ([]byte, uint64, *membership.Epoch, error) {
	return r.core.Result, r.core.LastChange, r.core.Epoch, r.core.Err
}
