package simulator

import (
	"time"

	"github.com/rivenmoor/heptad/internal/core/assembler"
)

// exchangeGateway drives an assembler.Gateway, as internal/network/gatewayloop does.
type exchangeGateway struct {
	*assembler.Gateway
	process *gatewayProcess
	turns   turnTimer
}

func newExchangeGateway(g *gatewayProcess) *exchangeGateway {
	s, e := g.simulation, &exchangeGateway{process: g}
	e.turns = turnTimer{simulation: s, runTurn: e.runTurn}
	e.Gateway = assembler.New(assembler.Config{
		Company: g.replica.member, GetMembers: func() assembler.Members { return s.ledger.getLatestEpoch() },
		HandleMemberListStep: func(int, []byte) error { return nil },
	}, s.GetTime())
	return e
}

func (e *exchangeGateway) requestTurn() {
	e.turns.scheduleTurn(e.process.simulation.options.Gateways.Tick)
}

func (e *exchangeGateway) runTurn() {
	g, now := e.process, e.process.simulation.GetTime()
	switch {
	case g.findProcess() != g:
	case g.isFrozen():
		e.turns.scheduleTurn(retransmissionInterval)
	default:
		if deadline := e.FinishTurn(now); !deadline.IsZero() {
			e.turns.scheduleTurn(max(deadline.Sub(now), minTimerDelay))
		}
	}
}

// adoptLink takes the gateway's end of a new link.
func (e *exchangeGateway) adoptLink(link *packetSocket, member int) {
	s, handleClose := e.process.simulation, link.handleClose
	link.handleMessage = func(message []byte) {
		if e.HandleLinkMessage(s.GetTime(), member, message) != nil {
			link.Close()
		}
		e.requestTurn()
	}
	link.handleClose = func() {
		handleClose()
		e.SetLink(s.GetTime(), member, nil)
		e.requestTurn()
	}
	sink := &itemSocket{socket: link.socket}
	if link.shaper != nil {
		sink.limited = link
	}
	e.SetLink(s.GetTime(), member, sink)
	e.requestTurn()
}

// exchangeConnection is a gateway's end of a host's connection.
type exchangeConnection struct {
	*itemSocket
	gateway *exchangeGateway
	client  *client
	core    *assembler.Host
}

// acceptHost returns the host's end of a new connection.
func (e *exchangeGateway) acceptHost(sender *client) *socket {
	g, s := e.process, e.process.simulation
	dialed, accepted := g.newHostSockets()
	dialed.site = s.getHostSite(getClientMember(sender))
	c := &exchangeConnection{itemSocket: &itemSocket{socket: accepted}, gateway: e, client: sender}
	c.hostLink = &sender.exchange.downlink
	c.filter = func(message []byte) []byte { return c.interceptItems(message, toHost) }
	c.core = e.AddHost(s.GetTime(), c.itemSocket)
	c.handleMessage = func(message []byte) {
		s.traceItems(g.name, sender.name, message)
		c.forwardMessage(c.interceptItems(message, toReplica), toReplica)
	}
	c.handleClose = c.core.Close
	s.scheduleAfter(authenticationTimeout, func() {
		if c.core.GetAccount() == 0 && !g.isFrozen() {
			c.Close()
		}
	})
	e.requestTurn()
	return dialed
}

// interceptItems returns what a Byzantine gateway forwards of a message.
func (c *exchangeConnection) interceptItems(message []byte, to direction) []byte {
	tamper := c.gateway.process.tamperItem
	if tamper == nil {
		return message
	}
	return filterItems(message, func(original item) []item {
		if tamper(c, original, to) {
			return []item{original}
		}
		c.simulation.statistics.GatewayLieCount++
		return nil
	})
}

func (c *exchangeConnection) forwardMessage(message []byte, to direction) {
	switch {
	case c.isClosed:
	case to == toHost:
		c.sendUnfiltered(message)
	case c.core.HandleMessage(c.simulation.GetTime(), message) != nil:
		c.Close()
	default:
		c.gateway.requestTurn()
	}
}

// injectItem sends an item after delay, past the itemTamperFunc.
func (c *exchangeConnection) injectItem(delay time.Duration, injected item, to direction) {
	c.simulation.statistics.GatewayLieCount++
	c.simulation.scheduleAfter(delay, func() {
		if g := c.gateway.process; g.findProcess() == g {
			c.forwardMessage(injected.appendTo(nil), to)
		}
	})
}
