package router

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
)

const (
	minRedialDelay = 10 * time.Millisecond
	maxRedialDelay = 500 * time.Millisecond
	// The standby is dialed too once the dial of the preferred gateway has taken parallelDialDelay.
	parallelDialDelay = 300 * time.Millisecond
	// While requests fail, the standby is replaced at intervals that double from minRotationInterval.
	minRotationInterval = 300 * time.Millisecond
	maxRotationInterval = 4 * time.Second
)

var (
	errRotated     = errors.New("the host has replaced its standby gateway")
	errUnreachable = errors.New("the gateway has no connection to the replica")
)

// slotIndex selects one of a host's two connections.
type slotIndex int

const (
	preferredSlot slotIndex = iota
	standbySlot
	slotCount
)

func (i slotIndex) getOther() slotIndex { return standbySlot - i }

// NoMember is the Member of a Dial of a configured gateway.
const NoMember = -1

// Dial is one connection to a gateway: the one that Member embeds, or the configured one at Index. Its address identifies it.
type Dial struct {
	Member, Index int
	Members       *membership.MemberList
	// Cancel, if the driver sets it in DialGateway, is called when the Router abandons the dial or the connection.
	Cancel func()
}

type gatewaySlot struct {
	// position is in the order of the gateways. That of the preferred slot is always 0.
	position int
	// dial is nil between connections, and sink until dial has succeeded.
	dial *Dial
	sink channel.Sink
	// reachable is what the gateway states, and all members until it does.
	reachable   quorum.MemberSet
	lastSerial  uint64
	isUnflushed bool

	dialTime, redialTime time.Time
	// failureCount counts the connections in a row that failed or were short, the last with err.
	failureCount int
	err          error
}

func (g *gatewaySlot) canReach(member int) bool { return g.sink != nil && g.reachable.Has(member) }

// rotation is the state of the standby's replacement.
type rotation struct {
	// firstVoter spreads the hosts over the other members' embedded gateways.
	firstVoter int
	interval   time.Duration
	dueTime    time.Time
}

func (r *Router) getGatewayCount() int {
	return r.config.GatewayCount + r.host.GetMembers().GetVoterCount()
}

// buildDial orders the gateways: the configured ones, the embedded one of the host's company, and those of the other voters.
func (r *Router) buildDial(position int) *Dial {
	dial := &Dial{Member: NoMember, Index: position, Members: r.host.GetMembers()}
	if position -= r.config.GatewayCount; position >= 0 {
		voters := dial.Members.GetVoters()
		first := r.rotation.firstVoter % len(voters)
		order := slices.Concat(voters[first:], voters[:first])
		if index := slices.Index(order, r.host.FindOwnMember()); index >= 0 {
			order[0], order[index] = order[index], order[0]
		}
		dial.Member = order[position%len(order)]
	}
	return dial
}

// connectGateway dials unless the slot is in use or must wait. With isNeeded, it schedules the end of that wait.
func (r *Router) connectGateway(index slotIndex, isNeeded bool) {
	slot := &r.gateways[index]
	if slot.dial == nil && (!r.now.Before(slot.redialTime) || isNeeded && r.isDue(slot.redialTime)) {
		slot.dial, slot.dialTime = r.buildDial(slot.position), r.now
		r.config.Driver.DialGateway(slot.dial)
	}
}

// isExhausted reports a slot that has tried all of its gateways in vain, and is not trying another.
func (r *Router) isExhausted(index slotIndex) bool {
	slot := &r.gateways[index]
	return slot.dial == nil && r.now.Before(slot.redialTime)
}

// chooseGateway returns a connected gateway that reaches member, first if possible. Without one, it dials, and returns an error
// once no dial can help.
func (r *Router) chooseGateway(member int, first slotIndex) (chosen slotIndex, isFound bool, err error) {
	for _, index := range [...]slotIndex{first, first.getOther()} {
		slot := &r.gateways[index]
		if r.connectGateway(index, true); slot.canReach(member) {
			return index, true, nil
		}
		if isPromising := slot.dial != nil && slot.sink == nil && slot.failureCount == 0; isPromising && index == first && !r.isDue(slot.dialTime.Add(parallelDialDelay)) {
			return 0, false, nil
		}
	}
	switch preferred, standby := &r.gateways[preferredSlot], &r.gateways[standbySlot]; {
	case standby.sink != nil || preferred.sink != nil && r.isExhausted(standbySlot):
		return 0, false, errUnreachable
	case r.isExhausted(standbySlot) && preferred.err != nil:
		return 0, false, fmt.Errorf("no gateway is reachable: %w", preferred.err)
	}
	return 0, false, nil
}

func (r *Router) findSlot(dial *Dial) (index slotIndex, isCurrent bool) {
	if r.gateways[standbySlot].dial == dial {
		return standbySlot, true
	}
	return preferredSlot, r.gateways[preferredSlot].dial == dial
}

// HandleGatewayConnected returns false if the driver must close the connection.
func (r *Router) HandleGatewayConnected(now time.Time, dial *Dial, sink channel.Sink) bool {
	r.now = now
	index, isCurrent := r.findSlot(dial)
	if isCurrent {
		r.gateways[index].sink, r.gateways[index].reachable = sink, ^quorum.MemberSet(0)
	}
	return isCurrent
}

// HandleGatewayEnded reports that a dial has failed or its connection has ended.
func (r *Router) HandleGatewayEnded(now time.Time, dial *Dial, cause error) {
	r.now = now
	index, isCurrent := r.findSlot(dial)
	if !isCurrent {
		return
	}
	slot := &r.gateways[index]
	if slot.sink != nil && now.Sub(slot.dialTime) > 2*maxRedialDelay {
		slot.failureCount = 0
	}
	r.closeGateway(index, cause)
	slot.failureCount, slot.err = slot.failureCount+1, cause
	// The standby tries each of its gateways before it waits.
	roundCount, choiceCount := slot.failureCount, r.getGatewayCount()-1
	if index == standbySlot {
		if slot.position = slot.position%choiceCount + 1; slot.failureCount%choiceCount != 0 {
			return
		}
		roundCount /= choiceCount
	}
	slot.redialTime = r.drawTime(min(minRedialDelay<<min(roundCount, 16), maxRedialDelay))
}

func (r *Router) closeGateway(index slotIndex, cause error) {
	slot := &r.gateways[index]
	if slot.sink != nil {
		slot.sink.Flush() // Closing records may wait.
		slot.sink.Close()
	}
	if slot.dial != nil && slot.dial.Cancel != nil {
		slot.dial.Cancel()
	}
	slot.dial, slot.sink = nil, nil
	r.detachUnreachable(index, cause)
}

func (r *Router) detachUnreachable(index slotIndex, cause error) {
	for _, current := range r.channels {
		if current.hasRoute && current.slot == index && !r.gateways[index].canReach(current.member) {
			current.handleLostRoute(cause)
		}
	}
}

// HandlePacket does not retain the body. It returns an error if the driver must close the connection.
func (r *Router) HandlePacket(now time.Time, dial *Dial, packet channel.Packet) error {
	r.now = now
	switch index, isCurrent := r.findSlot(dial); {
	case !isCurrent:
		return errRotated
	case packet.Kind == channel.ReachablePacket && len(packet.Body) == 8:
		r.gateways[index].reachable = quorum.MemberSet(binary.BigEndian.Uint64(packet.Body))
		r.detachUnreachable(index, errUnreachable)
	case packet.Kind > channel.ClosePacket:
		return fmt.Errorf("%w: kind=%d with %d bytes from a gateway", channel.ErrInvalidPacket, packet.Kind, len(packet.Body))
	case packet.GetMember() < len(r.channels):
		r.channels[packet.GetMember()].handlePacket(index, packet)
	}
	return nil
}

// maintainGateways keeps a configured standby connected, replaces one that does not help, and closes an embedded one that is unused.
func (r *Router) maintainGateways() {
	members, standby := r.host.GetMembers(), &r.gateways[standbySlot]
	troubledCount, settledCount, activeCount := 0, 0, 0
	for _, current := range r.channels {
		if current.state != idle {
			activeCount++
		}
		switch {
		case !members.IsVoter(current.member):
		case current.isTroubled():
			troubledCount++
		case current.slot == preferredSlot && current.failureCount == 0:
			settledCount++
		}
	}
	if activeCount == 0 && !r.host.HasDemand() {
		return
	}
	// Up to f members may be down. Beside liars, a gateway needs to block fewer than that.
	if troubledCount > members.GetFaultCount() || troubledCount > 0 && r.host.IsStalled(r.now) || standby.dial != nil && standby.sink == nil {
		r.rotateStandby()
		return
	}
	r.rotation.interval = 0
	if settledCount == members.GetVoterCount() && settledCount == activeCount && standby.position >= r.config.GatewayCount && standby.dial != nil {
		r.closeGateway(standbySlot, errRotated)
		standby.position, standby.failureCount = 1, 0
	}
	// A command that ends at once needs no standby, and one that has failed is tried again only now and then.
	preferred := &r.gateways[preferredSlot]
	if standby.position < r.config.GatewayCount && r.now.Sub(preferred.dialTime) > time.Second && r.now.Sub(standby.dialTime) > maxRotationInterval {
		r.connectGateway(standbySlot, false)
	}
}

func (r *Router) rotateStandby() {
	state, standby := &r.rotation, &r.gateways[standbySlot]
	if state.interval == 0 || standby.dial == nil {
		state.interval = max(state.interval, minRotationInterval)
		state.dueTime = r.now.Add(state.interval)
	}
	// A dial, and the handshakes through it, take a few round trips.
	if standby.dial == nil || !r.isDue(state.dueTime) || !r.isDue(standby.dialTime.Add(2*state.interval)) {
		return
	}
	r.closeGateway(standbySlot, errRotated)
	standby.position = standby.position%(r.getGatewayCount()-1) + 1
	state.interval = min(state.interval*3/2, maxRotationInterval)
	state.dueTime = r.now.Add(state.interval)
	r.connectGateway(standbySlot, true)
	for _, current := range r.channels {
		current.preferStandby()
	}
	r.scheduleDeadline(r.now)
}
