package simulator

import (
	"errors"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/frontend"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/core/watching"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const connectionLimit = 1 << 12

// server drives the product's front end. With process, it implements frontend.Driver.
type server struct {
	cpu
	// One of these two is set, by Options.UsesExchange.
	exchange    *exchangeServer
	frontend    *frontend.Server
	credentials *service.Credentials
	// worker also collects the effects of the readers and timers, which share its core.
	worker frontend.Worker

	// watches is nil without Options.ServesWatches.
	watches                              *watching.Tracker
	isHintRoundScheduled, withholdsHints bool

	// alterItem, if set, returns what an exchangeServer sends on a link instead of an item.
	alterItem func(l *exchangeLink, original item) []item

	links   *linkServer
	sockets []*socket
	// clientConnections holds the open connections, by their channel IDs.
	clientConnections map[uint64]*clientConnection
}

// checkedNode checks every answer that a correct replica's front end gets from its node.
type checkedNode struct {
	*node.Node
	owner *process
}

func (n checkedNode) Read(reader *membership.Identity, query *wire.Query, sequence uint64, includesResult bool) (*wire.ReadAnswer, error) {
	answer, err := n.Node.Read(reader, query, sequence, includesResult)
	n.checkAnswer(reader, query, answer, err)
	return answer, err
}

func (n checkedNode) ReadInBatch(
	batch *state.ReadBatch, reader *state.Reader, query *wire.Query, sequence uint64, options state.ReadOptions,
) (*wire.ReadAnswer, error) {
	options.FailsOnCacheMiss = false
	answer, err := n.Node.ReadInBatch(batch, reader, query, sequence, options)
	n.checkAnswer(reader.Identity, query, answer, err)
	return answer, err
}

func (n checkedNode) checkAnswer(reader *membership.Identity, query *wire.Query, answer *wire.ReadAnswer, err error) {
	p, s := n.owner, n.owner.simulation
	p.cpuCost += s.options.CPUCosts.Read
	switch {
	case p.isByzantine:
	case err == nil:
		s.checkExecutionIsDurable(p, answer.ExecutedSequence)
	case !errors.Is(err, node.ErrReadHeld) && !errors.Is(err, node.ErrNotServing) && !errors.Is(err, mvcc.ErrHistoryUnavailable):
		s.failf(RuleReplicaFailure, "%s failed query %v of %s: %v", p.name, query, reader.ID, err)
	}
}

func (p *process) openFrontend() {
	s := p.simulation
	resumptionKey, err := channel.DeriveResumptionKey(s.genesis.ClusterID, p.company.Operator.PrivateKey)
	if err != nil {
		s.failf(RuleReplicaFailure, "%s: %v", p.name, err)
	}
	if s.options.ServesWatches || s.options.UsesExchange {
		p.watches = watching.NewTracker(p.node, p.scheduleHintRound)
	}
	if s.options.UsesExchange {
		p.openExchangeServer(resumptionKey)
	} else {
		p.clientConnections = map[uint64]*clientConnection{}
		p.frontend = frontend.NewServer(frontend.Config{
			RequestVerifier: p.simulation.verifier,

			Genesis: s.genesis, Self: p.member, Node: checkedNode{p.node, p}, Driver: p, ResumptionKey: resumptionKey,
			WorkerCount: 1, RunsJobsInline: s.options.CPUCosts == CPUCosts{}, ConnectionLimit: connectionLimit,
		}, p.readClock())
		p.scheduleTick()
		p.openLinkServer()
	}
	s.startGateway(p.gateway, p)
	s.scheduleAfter(0, s.maintainGatewayLinks) // A gateway serves its first host after its first dials.
}

func (p *process) scheduleTick() {
	p.scheduleAfter(frontend.TickInterval, func() {
		p.runOnCPU(func() { p.frontend.HandleTick(&p.worker.Effects) })
		p.sockets = slices.DeleteFunc(p.sockets, func(open *socket) bool { return open.isClosed })
		p.scheduleTick()
	})
}

func (p *process) scheduleHintRound() {
	if p.isHintRoundScheduled || p.withholdsHints {
		return
	}
	p.isHintRoundScheduled = true
	p.scheduleAfter(watching.RoundInterval, func() {
		p.runOnCPU(func() {
			if p.isHintRoundScheduled = false; p.runHintRound() {
				p.scheduleHintRound()
			}
		})
	})
}

func (p *process) GetCredentials() *service.Credentials { return p.credentials }

func (p *process) SubmitRequest(event node.RequestReceived) bool {
	s := p.simulation
	p.cpuCost += time.Duration(len(event.Request.Writes)) * s.options.CPUCosts.Write
	if event.Request.IsMembershipCommand() {
		s.adversary.claimCommand(p, event.Request.Encoded)
	}
	if !s.adversary.lies.Censors || !s.adversary.isLiar(p.member) {
		s.tracef("%s <- request=%s write_count=%d", p.name, formatDigest(event.Request.Digest[:]), len(event.Request.Writes))
		if probability := s.options.WithholdingProbability; probability > 0 && s.random.drawBool(probability) {
			p.scheduleAfter(withheldBodyDelay, func() { p.handleEvent(event) })
			return true
		}
		p.handleEvent(event)
	}
	return true
}

func (p *process) StartWorker() {
	p.runOnCPU(func() {
		if p.frontend.RunNextJob(&p.worker, p.readClock()) {
			p.StartWorker()
		}
	})
}

func (p *process) StartDiskRead(read func()) { p.scheduleAfter(200*time.Microsecond, read) }

func (p *process) RecordReads(*audit.ReadBuffer) {}

func (p *process) RecordRefusal(reason wire.RefusalReason, cause error) {
	p.simulation.tracef("%s refuses reason=%s: %v", p.name, reason, cause)
}

// canServe reports whether the replica has keys with which a client would accept its binding (R3).
func (p *process) canServe() bool {
	serving, now := p.node.GetServingState(), p.simulation.GetTime()
	return p.credentials.CheckServing(serving, now) == nil && p.binding.Channel.CheckValidity(now) == nil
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
