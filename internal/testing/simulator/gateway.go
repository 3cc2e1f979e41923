package simulator

import (
	"fmt"
	"slices"
	"time"
)

// linkIdleTimeout is that of gatewaynet's links.
const linkIdleTimeout = 3 * time.Second

// gatewayMachine is one gateway, over all its runs. A separate one is on the hosts' site, and shares the partitions of its company's replica.
type gatewayMachine struct {
	name    string
	replica *machine
	// site is that of a separate gateway.
	site int
	// hasOwnAddress exempts it from the partitions of its replica.
	hasOwnAddress bool
	// running is nil while a separate gateway is stopped. That of an embedded one ends with its owner.
	running *gatewayProcess
	// tamperItem makes the gateway Byzantine.
	tamperItem itemTamperFunc
	// uplink, if not nil, limits the links that are opened from then on.
	uplink *shaper
}

// gatewayProcess is one run of a gateway.
type gatewayProcess struct {
	*gatewayMachine
	simulation *Simulation
	// owner is nil for a separate gateway.
	owner    *process
	exchange *exchangeGateway
	links    []*gatewayLink // By member.
	sockets  []*socket

	isPaused bool
}

type gatewayLink struct {
	*packetSocket
	lastReachableTime time.Duration
}

// addGateways gives the first company, which owns the clients, its separate gateways, and every replica an embedded one.
func (s *Simulation) addGateways() {
	s.handshakeFlights = map[string]*handshakeFlight{}
	for _, owner := range s.companies {
		for range s.listOwnGatewayIndexes(owner.Index) {
			s.addSeparateGateway(owner)
		}
	}
	for _, target := range s.machines {
		target.gateway = &gatewayMachine{name: target.name + "/gateway", replica: target}
	}
	s.scheduleEvery(redialInterval, s.maintainGatewayLinks)
}

func (s *Simulation) maintainGatewayLinks() {
	for _, current := range s.listGateways() {
		if g := current.findProcess(); g != nil {
			g.maintainLinks()
		}
	}
}

// listOwnGatewayIndexes returns the separate gateways of a company, the preferred one first.
func (s *Simulation) listOwnGatewayIndexes(member int) (indexes []int) {
	options := s.options.Gateways
	for index := 0; (member == 0 || options.IsPerCompany) && index < options.SeparateCount; index++ {
		indexes = append(indexes, member*options.SeparateCount+index)
	}
	return indexes
}

func (s *Simulation) addSeparateGateway(owner *company) {
	added := &gatewayMachine{name: fmt.Sprintf("g%d", len(s.gateways)), replica: owner.machine}
	added.site = s.getHostSite(owner.Index)
	if options := s.options.Gateways; options.HasSecondSite {
		index := len(s.gateways) % options.SeparateCount
		added.hasOwnAddress = index > 0
		if index%2 == 1 {
			added.site = s.options.Sites.findNearestSite(added.site)
		}
	}
	s.gateways = append(s.gateways, added)
	s.startGateway(added, nil)
}

func (s *Simulation) listGateways() []*gatewayMachine {
	gateways := slices.Clone(s.gateways)
	for _, target := range s.machines {
		gateways = append(gateways, target.gateway)
	}
	return gateways
}

func (s *Simulation) startGateway(target *gatewayMachine, owner *process) {
	if target.findProcess() == nil {
		g := &gatewayProcess{gatewayMachine: target, simulation: s, owner: owner}
		target.running, g.links = g, make([]*gatewayLink, len(s.companies))
		g.exchange = newExchangeGateway(g)
	}
}

// killGateway ends a separate gateway, whose connections close.
func (s *Simulation) killGateway(target *gatewayMachine) {
	if g := target.running; g != nil {
		s.tracef("%s is killed", target.name)
		target.running, g.isPaused = nil, false
		for _, open := range g.sockets {
			open.Close()
		}
	}
}

// pause freezes a separate gateway. Until the machine restarts, a power loss looks the same to others.
func (g *gatewayProcess) pause() (resume func()) {
	g.isPaused = true
	return func() {
		g.isPaused = false
		for _, open := range g.sockets {
			open.readMessages()
		}
	}
}

// findProcess returns nil if the gateway is stopped.
func (m *gatewayMachine) findProcess() *gatewayProcess {
	if m.running == nil || (m.running.owner != nil && !m.running.owner.isRunning()) {
		return nil
	}
	return m.running
}

func (g *gatewayProcess) isFrozen() bool { return g.isPaused || (g.owner != nil && g.owner.isPaused) }

// adoptSocket takes the gateway's end of a connection.
func (g *gatewayProcess) adoptSocket(end *socket) *packetSocket {
	g.sockets = append(slices.DeleteFunc(slices.Clone(g.sockets), func(open *socket) bool { return open.handleClose == nil }), end)
	end.isBlocked = func() bool { return g.isPaused }
	if g.owner == nil {
		end.site = g.site
	}
	return &packetSocket{socket: end}
}

func (g *gatewayProcess) canReach(target *machine) bool {
	s := g.simulation
	return target == g.replica || g.hasOwnAddress || (s.isReachable(g.replica, target) && s.isReachable(target, g.replica))
}

func (g *gatewayProcess) maintainLinks() {
	s := g.simulation
	for member, current := range g.links {
		target := s.companies[member].machine
		if target.twin != nil && target.side != g.replica.side {
			target = target.twin
		}
		isUsable := target.process != nil && !target.process.isPaused && g.canReach(target)
		switch {
		case g.isFrozen():
		case current == nil && isUsable:
			g.openLink(target.process)
		case current == nil:
		case isUsable && current.peer.owner == target.process:
			current.lastReachableTime = s.now
		case (isUsable && current.peer.owner.machine == target) || s.now-current.lastReachableTime > linkIdleTimeout:
			current.Close() // A restarted machine resets the link at its next keepalive.
		}
	}
}

func (g *gatewayProcess) openLink(target *process) {
	s := g.simulation
	dialed, accepted := s.newSocketPair(g.owner, target)
	dialed.isReachable = func() bool { return g.canReach(target.machine) }
	accepted.isReachable = dialed.isReachable
	link := g.adoptSocket(dialed)
	link.shaper = g.uplink
	forgetLink := func() {
		s.tracef("%s loses its link to %s", g.name, target.name)
		g.links[target.member] = nil
	}
	s.tracef("%s links to %s", g.name, target.name)
	g.links[target.member] = &gatewayLink{packetSocket: link, lastReachableTime: s.now}
	if target.company != g.replica.company {
		dialed.company, accepted.company = g.replica.company, target.company
	}
	link.handleClose = forgetLink
	target.exchange.acceptLink(accepted, g.replica.member)
	g.exchange.adoptLink(link, target.member)
}

func (g *gatewayProcess) newHostSockets() (dialed, accepted *socket) {
	dialed, accepted = g.simulation.newSocketPair(nil, g.owner)
	dialed.isReachable = func() bool { return true }
	accepted.isReachable = dialed.isReachable
	return dialed, g.adoptSocket(accepted).socket
}
