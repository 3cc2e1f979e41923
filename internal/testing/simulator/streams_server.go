//go:build streams

package simulator

import (
	"slices"

	"github.com/rivenmoor/heptad/internal/core/frontend"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/core/watching"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (p *process) scheduleTick() {
	p.scheduleAfter(frontend.TickInterval, func() {
		p.runOnCPU(func() { p.frontend.HandleTick(&p.worker.Effects) })
		p.sockets = slices.DeleteFunc(p.sockets, func(open *socket) bool { return open.isClosed })
		p.scheduleTick()
	})
}

func (p *process) StartWorker() {
	p.runOnCPU(func() {
		if p.frontend.RunNextJob(&p.worker, p.readClock()) {
			p.StartWorker()
		}
	})
}

// clientConnection is a replica's end of a host's connection. It implements frontend.Client.
type clientConnection struct {
	*frontend.Connection
	socket     *socket
	host       *client
	exporter   channel.Exporter
	lies       connectionLies
	subscriber *watching.Subscriber // Nil until the first subscription.
}

// acceptByzantineHost returns the host's end of a new connection, and its exporter value. Such a host chooses its own
// gateway, so its messages reach the front end without one.
func (p *process) acceptByzantineHost(host *client) (*socket, channel.Exporter) {
	s := p.simulation
	dialed, accepted := s.newSocketPair(nil, p)
	secret := s.random.drawSecret()
	c := &clientConnection{socket: accepted, host: host, exporter: secret[:]}
	c.Connection = p.frontend.Accept(accepted, c.exporter, c)
	accepted.isReachable = func() bool { return host.canReach(p.machine) }
	dialed.isReachable, accepted.isBlocked = accepted.isReachable, c.IsBlocked
	p.serveClient(c)
	return dialed, c.exporter
}

func (p *process) serveClient(c *clientConnection) {
	s, accepted := p.simulation, c.socket
	p.clientConnections[c.exporter.DeriveChannelID()] = c
	accepted.handleMessage = func(encoded []byte) {
		if p.cpuCost += s.options.CPUCosts.Message; p.isByzantine {
			s.adversary.observeClientMessage(c, encoded)
		}
		c.HandleMessage(encoded, &p.worker.Effects)
	}
	accepted.handleClose = func() {
		delete(p.clientConnections, c.exporter.DeriveChannelID())
		c.Close()
	}
	if s.adversary.isLiar(p.member) {
		accepted.alterMessage = func(encoded []byte) [][]byte { return s.adversary.alterReplicaMessage(c, encoded) }
	}
}

func (c *clientConnection) Resume() {
	if p, accepted := c.socket.owner, c.socket.channel; accepted != nil {
		p.runOnCPU(func() { accepted.DeliverMessages(&p.worker.Effects) })
	} else {
		c.socket.readMessages()
	}
}

func (c *clientConnection) EndAuthentication(*membership.Identity) {
	if c.socket.channel != nil {
		c.socket.channel.RecordSession()
	}
}

func (c *clientConnection) HandleSessionClosed(uint32) {}

func (c *clientConnection) HandleRequest(message *wire.ClientMessage, effects *frontend.Effects) error {
	watches := c.socket.owner.watches
	if watches == nil || message.GetSubscribe() == nil {
		return service.ErrUnavailable // Statuses, checks of watches, audit logs and backups are internal/server/replica's.
	}
	if c.subscriber == nil {
		c.subscriber = watches.NewSubscriber(c.Connection)
	}
	return c.subscriber.Subscribe(message.GetSubscribe(), effects.Now)
}

// streamServer is the part of a server that only streams need.
type streamServer struct {
	frontend *frontend.Server
	// worker also collects the effects of the readers and timers, which share its core.
	worker frontend.Worker
	links  *linkServer
	// clientConnections holds the open connections, by their channel IDs.
	clientConnections map[uint64]*clientConnection
}

func (p *process) openStreamServer(resumptionKey *channel.ResumptionKey) {
	s := p.simulation
	p.clientConnections = map[uint64]*clientConnection{}
	p.frontend = frontend.NewServer(frontend.Config{
		RequestVerifier: p.simulation.verifier,

		Genesis: s.genesis, Self: p.member, Node: checkedNode{p.node, p}, Driver: p, ResumptionKey: resumptionKey,
		WorkerCount: 1, RunsJobsInline: s.options.CPUCosts == CPUCosts{}, ConnectionLimit: connectionLimit,
	}, p.readClock())
	p.scheduleTick()
	p.openLinkServer()
}

func (p *process) startStreamTask() { p.worker.Now = p.readClock() }

func (p *process) finishStreamTask() { p.worker.Flush(nil) }

func (p *process) handleStreamOutcomes(blocks []*node.SignedBlock, refused []*operation.Request) {
	p.frontend.HandleOutcomes(blocks, refused, &p.worker.Effects)
}

func (p *process) handleStreamStateChange() { p.frontend.HandleReadStateChange(p.readClock()) }

func (p *process) runStreamHintRound() bool { return p.watches.RunRound(&p.worker.Effects) }
