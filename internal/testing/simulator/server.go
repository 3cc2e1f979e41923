package simulator

import (
	"errors"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/frontend"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const connectionLimit = 1 << 12

// server drives the product's front end. With process, it implements frontend.Driver.
type server struct {
	cpu
	frontend    *frontend.Server
	credentials *frontend.Credentials
	// worker also collects the effects of the readers and timers, which share its core.
	worker        frontend.Worker
	relayDeadline time.Time

	links      *linkServer
	sockets    []*socket
	relayLinks []*relayLink // By member.
	// clientConnections holds the open connections, by the ID in their tickets.
	clientConnections map[uint64]*clientConnection
}

// checkedNode checks every answer that a correct replica's front end gets from its node.
type checkedNode struct {
	*node.Node
	owner *process
}

func (n checkedNode) Read(reader *membership.Identity, query *wire.Query, sequence uint64, includesResult bool) (*wire.ReadAnswer, error) {
	p, s := n.owner, n.owner.simulation
	p.cpuCost += s.options.CPUCosts.Read
	answer, err := n.Node.Read(reader, query, sequence, includesResult)
	switch {
	case p.isByzantine:
	case err == nil:
		s.checkExecutionIsDurable(p, answer.ExecutedSequence)
	case !errors.Is(err, node.ErrReadHeld) && !errors.Is(err, node.ErrNotServing) && !errors.Is(err, mvcc.ErrHistoryUnavailable):
		s.failf(RuleReplicaFailure, "%s failed query %v of %s: %v", p.name, query, reader.ID, err)
	}
	return answer, err
}

func (p *process) openFrontend() {
	s := p.simulation
	resumptionKey, err := channel.DeriveResumptionKey(s.genesis.ClusterID, p.company.Operator.PrivateKey)
	if err != nil {
		s.failf(RuleReplicaFailure, "%s: %v", p.name, err)
	}
	p.relayLinks, p.clientConnections = make([]*relayLink, len(s.companies)), map[uint64]*clientConnection{}
	p.frontend = frontend.NewServer(frontend.Config{
		RequestVerifier: p.simulation.verifier,

		Genesis: s.genesis, Self: p.member, Node: checkedNode{p.node, p}, Driver: p, ResumptionKey: resumptionKey,
		WorkerCount: 1, RunsJobsInline: s.options.CPUCosts == CPUCosts{}, ConnectionLimit: connectionLimit,
	}, p.readClock())
	p.scheduleTick()
	if s.options.Gateways.IsEnabled {
		p.openLinkServer()
	}
}

func (p *process) scheduleTick() {
	p.scheduleAfter(frontend.TickInterval, func() {
		p.runOnCPU(func() { p.frontend.HandleTick(&p.worker.Effects) })
		p.sockets = slices.DeleteFunc(p.sockets, func(open *socket) bool { return open.isClosed })
		p.scheduleTick()
	})
}

func (p *process) GetCredentials() *frontend.Credentials { return p.credentials }

func (p *process) SubmitRequest(event node.RequestReceived) bool {
	s := p.simulation
	p.cpuCost += time.Duration(len(event.Request.Writes)) * s.options.CPUCosts.Write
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

func (p *process) ScheduleTimer(deadline time.Time) {
	p.relayDeadline = deadline
	p.scheduleAfter(max(deadline.Sub(p.readClock()), minTimerDelay), func() {
		if p.relayDeadline.Equal(deadline) {
			p.runOnCPU(func() { p.frontend.HandleTimer(&p.worker.Effects) })
		}
	})
}

func (p *process) StartDiskRead(read func()) { p.scheduleAfter(200*time.Microsecond, read) }

func (p *process) RecordRead(time.Time, *membership.Identity, *wire.Query, *wire.ReadAnswer) {}

func (p *process) RecordRefusal(reason wire.RefusalReason, cause error) {
	p.simulation.tracef("%s refuses reason=%s: %v", p.name, reason, cause)
}

// canServe reports whether the replica has keys with which a client would accept its binding (R3).
func (p *process) canServe() bool {
	serving, now := p.node.GetServingState(), p.simulation.GetTime()
	return p.frontend.CheckServing(serving, now) == nil && p.binding.Channel.CheckValidity(now) == nil
}

// clientConnection is a replica's end of a host's connection. It implements frontend.Client.
type clientConnection struct {
	*frontend.Connection
	socket   *socket
	host     *client
	exporter channel.Exporter
	relayKey channel.RelayKey
	lies     connectionLies
}

// acceptClient returns the host's end of a new connection, and its exporter value.
func (p *process) acceptClient(host *client) (*socket, channel.Exporter) {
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
	c.relayKey = c.exporter.DeriveRelayKey()
	p.clientConnections[c.relayKey.ConnectionID] = c
	accepted.handleMessage = func(encoded []byte) {
		if p.cpuCost += s.options.CPUCosts.Message; p.isByzantine {
			s.adversary.observeClientMessage(c, encoded)
		}
		c.HandleMessage(encoded, &p.worker.Effects)
	}
	accepted.handleClose = func() {
		delete(p.clientConnections, c.relayKey.ConnectionID)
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

func (c *clientConnection) HandleRequest(*wire.ClientMessage, *frontend.Effects) error {
	return frontend.ErrUnavailable // Statuses, subscriptions, audit logs and backups are internal/server/replica's.
}

// relayLink is the connection on which a replica relays to another member (R8).
type relayLink struct {
	socket            *socket
	lastReachableTime time.Duration
}

// maintainRelayLink dials or times out the link from relay to the process of target.
func (s *Simulation) maintainRelayLink(relay *process, target *machine) {
	current, member := relay.relayLinks[target.member], target.process
	isUsable := member != nil && s.isReachable(relay.machine, target) && s.isReachable(target, relay.machine)
	switch {
	case current == nil && isUsable && relay.isKnownMember(target.member) && member.isKnownMember(relay.member):
		s.openRelayLink(relay, member)
	case current == nil || current.socket.peer.owner.machine != target:
	case isUsable && current.socket.peer.owner == member:
		current.lastReachableTime = s.now
	case s.now-current.lastReachableTime > idleTimeout:
		current.socket.Close()
	}
}

func (s *Simulation) openRelayLink(relay, member *process) {
	dialed, accepted := s.newSocketPair(relay, member)
	relay.relayLinks[member.member] = &relayLink{socket: dialed, lastReachableTime: s.now}
	dialed.isReachable = func() bool { return s.isReachable(member.machine, relay.machine) }
	accepted.isReachable = func() bool { return s.isReachable(relay.machine, member.machine) }
	checkDecoded := func(sender, receiver *process, err error) {
		if receiver.cpuCost += s.options.CPUCosts.Message; err != nil && !sender.isByzantine {
			s.failf(RuleReplicaFailure, "%s cannot decode a relay message of correct replica %s: %v", receiver.name, sender.name, err)
		}
	}
	dialed.handleMessage = func(encoded []byte) {
		checkDecoded(member, relay, relay.frontend.HandleRelayResponse(member.member, encoded, &relay.worker.Effects))
	}
	dialed.handleClose = func() {
		relay.relayLinks[member.member] = nil
		relay.frontend.SetRelayLink(member.member, nil, &relay.worker.Effects)
	}
	requests := map[uint64]*wire.RelayRequest{} // A liar's, by handle.
	accepted.handleMessage = func(encoded []byte) {
		request := &wire.RelayRequest{}
		if request.UnmarshalVTUnsafe(encoded) == nil {
			s.tracef("%s <- %s relays frame=%d min_sequence=%d", member.name, relay.name, request.Frame.GetNumber(), request.Frame.GetMinSequence())
		}
		if c := member.clientConnections[request.ConnectionId]; c != nil && c.host.isRelayBlocked && !c.host.canReach(member.machine) {
			return
		}
		if accepted.alterMessage != nil {
			requests[request.Handle] = request
		}
		checkDecoded(relay, member, member.frontend.HandleRelayRequest(accepted, encoded, &member.worker.Effects))
	}
	if s.adversary.isLiar(relay.member) {
		dialed.alterMessage = func(encoded []byte) [][]byte { return s.adversary.alterRelayRequest(relay, member.member, encoded) }
	}
	if s.adversary.isLiar(member.member) {
		accepted.alterMessage = func(encoded []byte) [][]byte { return s.adversary.alterRelayResponse(member, requests, encoded) }
	}
	relay.runOnCPU(func() { relay.frontend.SetRelayLink(member.member, dialed, &relay.worker.Effects) })
}
