package simulator

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/responder"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// exchangeServer drives a responder.Server with one loop and one worker, which share the process's core. It implements
// responder.Driver, partly through process.
type exchangeServer struct {
	*process
	core      *responder.Server
	loop      *responder.Loop
	jobWorker responder.Worker
	counters  service.Counters
	turns     turnTimer
	// isTurnQueued is set while a turn waits for the core.
	isTurnQueued bool
	// channels has what a Byzantine member or a script needs to tag for itself, by channel ID.
	channels map[uint64]*serverChannel
}

// serverChannel is a member's end of a channel.
type serverChannel struct {
	host     *client
	exporter channel.Exporter
	key      exchange.Key
}

func (p *process) openExchangeServer(resumptionKey *channel.ResumptionKey) {
	s, e := p.simulation, &exchangeServer{process: p, channels: map[uint64]*serverChannel{}}
	p.exchange, e.turns = e, turnTimer{simulation: s, runTurn: e.queueTurn}
	e.core = responder.NewServer(responder.Config{
		Genesis: s.genesis, Self: p.member, Node: checkedNode{p.node, p}, Driver: e, ResumptionKey: resumptionKey,
		RequestVerifier: s.verifier, Watches: p.watches, Counters: &e.counters, WorkerCount: 1, ChannelLimit: connectionLimit,
		ExtraReadCost: p.getReadCost(), IsPrimary: p.node.IsPrimary,
		GetClockSteps: func() time.Duration { return p.company.wallStep - p.startWallStep },
	}, p.readClock())
	e.loop = e.core.NewLoop(e.requestTurn, p.readClock())
	e.scheduleTick()
	e.requestTurn()
}

func (e *exchangeServer) scheduleTick() {
	e.scheduleAfter(responder.TickInterval, func() {
		e.runOnCPU(func() { e.core.HandleTick(e.readClock()) })
		e.sockets = slices.DeleteFunc(e.sockets, func(open *socket) bool { return open.isClosed })
		e.scheduleTick()
	})
}

func (e *exchangeServer) requestTurn() { e.turns.scheduleTurn(e.simulation.options.Gateways.Tick) }

func (e *exchangeServer) queueTurn() {
	if e.isTurnQueued {
		return
	}
	e.isTurnQueued = true
	e.scheduleAfter(0, func() {
		e.runOnCPU(func() {
			now := e.readClock()
			e.isTurnQueued = false
			e.turns.scheduleTurn(e.loop.EndTurn(now).Sub(now))
		})
	})
}

// exchangeLink is a member's end of a link.
type exchangeLink struct {
	*itemSocket
	server *exchangeServer
	core   *responder.Link
	// rows has the first row of each slot's request, for the adversary.
	rows map[int]*wire.RequestRow
}

func (e *exchangeServer) acceptLink(accepted *socket, company int) *exchangeLink {
	s := e.simulation
	l := &exchangeLink{itemSocket: &itemSocket{socket: accepted}, server: e, rows: map[int]*wire.RequestRow{}}
	l.flush = func() { e.flushAfterTask(accepted) }
	l.filter = func(message []byte) []byte {
		if s.adversary.isLiar(e.member) {
			message = filterItems(message, func(sent item) []item { return s.adversary.alterMemberItem(l, sent) })
		}
		if e.alterItem != nil {
			message = filterItems(message, func(sent item) []item { return e.alterItem(l, sent) })
		}
		return message
	}
	l.core = e.loop.AddLink(l.itemSocket, company, 0)
	accepted.handleMessage, accepted.handleClose = l.handleMessage, l.core.Close
	return l
}

func (l *exchangeLink) handleMessage(message []byte) {
	e := l.server
	message = filterItems(message, func(received item) []item {
		row := decodeItem[wire.RequestRow](received, exchange.KindRequestRow)
		if row == nil {
			return []item{received}
		}
		if c := l.findChannel(row); c != nil && c.host.blockedMembers.Has(e.member) {
			return nil
		}
		if !row.IsLaterRound {
			l.rows[exchange.GetSlot(row.Id)] = row
		}
		if e.isByzantine {
			e.simulation.adversary.observeRow(l, row)
		}
		return []item{received}
	})
	e.cpuCost += e.simulation.options.CPUCosts.Message
	if l.core.HandleMessage(message, e.readClock()) != nil {
		l.Close()
	}
	e.requestTurn()
}

// findChannel returns nil unless the process has opened the channel that row names.
func (l *exchangeLink) findChannel(row *wire.RequestRow) *serverChannel {
	if len(row.GetCredential()) != exchange.CredentialSize {
		return nil
	}
	return l.server.channels[(*exchange.Credential)(row.Credential).GetChannelID()]
}

func (e *exchangeServer) StartWorker() {
	e.runOnCPU(func() {
		if e.core.RunNextJob(&e.jobWorker, e.readClock()) {
			e.StartWorker()
		}
	})
}

func (e *exchangeServer) StartDiskRead(read func(now time.Time)) {
	e.process.StartDiskRead(func() { read(e.readClock()) })
}

func (e *exchangeServer) StartHandshake(handshake *responder.Handshake) channel.Pipe {
	end := &handshakeEnd{simulation: e.simulation, member: e.member, run: e.runOnCPU, send: handshake.Send}
	end.finish = func(flight *handshakeFlight) {
		if flight == nil {
			handshake.End(nil)
			return
		}
		id, key := exchange.DeriveChannel(flight.exporter)
		e.channels[id] = &serverChannel{host: flight.host, exporter: flight.exporter, key: key}
		handshake.End(flight.exporter)
	}
	return end.start(nil)
}

// HandleCall refuses, because statuses, audit logs and backups are internal/server/replica's.
func (e *exchangeServer) HandleCall(
	_ *wire.RequestControl,
	_ *membership.Identity,
	reply func(*wire.MemberMessage, error),
) {
	reply(nil, service.ErrUnavailable)
}

// handleOutcomes takes node.Effects.SignedBlocks and RefusedRequests.
func (p *process) handleOutcomes(blocks []*node.SignedBlock, refused []*operation.Request) {
	p.exchange.core.HandleOutcomes(blocks, refused, p.readClock())
}

func (p *process) handleReadStateChange() { p.exchange.core.HandleReadStateChange() }

// runHintRound reports whether hints wait for another round.
func (p *process) runHintRound() bool { return p.exchange.core.RunHintRound(p.readClock()) }
