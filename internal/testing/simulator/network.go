package simulator

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// redialInterval is how often a replica retries a connection or an undelivered binding.
	redialInterval = 50 * time.Millisecond
	// idleTimeout is how long a connection survives when its packets are dropped.
	idleTimeout = time.Second
)

// NetworkFaults are applied to each peer message independently. On a socket they only delay the stream.
type NetworkFaults struct {
	LossProbability        float64
	DuplicationProbability float64
	// A delayed message arrives up to MaxDelay late, and later messages overtake it.
	DelayProbability float64
	MaxDelay         time.Duration
}

// Packet is a message between replicas, as a Filter sees it. Message is immutable.
type Packet struct {
	From, To int
	Message  *wire.PeerMessage
}

// Filter reports whether a packet is delivered. It may keep the packet for Simulation.Inject.
type Filter func(packet Packet) (shouldDeliver bool)

// connection carries messages in one direction. The receiver has at most one per member.
type connection struct {
	sender, receiver *process
	// binding is the last binding that the receiver was told of.
	binding *membership.Binding
	// lastReachableTime is when packets could last cross the connection.
	lastReachableTime time.Duration
	// lastArrivalTime keeps the messages that no fault delays in order.
	lastArrivalTime time.Duration
	// On a limited link, queue holds the messages in transit. arrivingBytes have arrived since progressTime.
	queue         []*queuedMessage
	arrivingBytes int
	progressTime  time.Duration
}

type link struct {
	from, to *machine
}

type network struct {
	faults       NetworkFaults
	blockedLinks map[link]bool
	filters      []*Filter
}

// isReachable reports whether packets of sender arrive at receiver. A twin speaks only to the
// machines on its side, and hears every correct machine.
func (s *Simulation) isReachable(sender, receiver *machine) bool {
	return !s.network.blockedLinks[link{sender, receiver}] && (sender.twin == nil || sender.side == receiver.side)
}

// maintainConnections dials, rebinds and times out every connection as the transport would.
func (s *Simulation) maintainConnections() {
	for _, receiver := range s.machines {
		for _, sender := range s.machines {
			if receiver.process != nil && sender.member != receiver.member {
				s.maintainConnection(sender, receiver.process)
			}
		}
	}
}

func (s *Simulation) maintainConnection(senderMachine *machine, receiver *process) {
	current, sender := receiver.inbound[senderMachine.member], senderMachine.process
	isUsable := sender != nil && s.isReachable(senderMachine, receiver.machine)
	switch {
	case isUsable && current != nil && current.sender == sender:
		current.lastReachableTime = s.now
		if current.binding != sender.binding {
			s.scheduleBinding(sender, receiver)
		}
	case isUsable && !s.network.blockedLinks[link{receiver.machine, senderMachine}]:
		s.scheduleBinding(sender, receiver)
	case current != nil && current.sender.machine == senderMachine && s.now-current.lastReachableTime > idleTimeout:
		s.closeConnection(current)
	}
}

// scheduleBinding delivers the sender's binding, on a new connection if it has none.
func (s *Simulation) scheduleBinding(sender, receiver *process) {
	receiver.scheduleAfter(s.networkRandom.drawLatency(s.options.NetworkLatency), func() {
		member, binding := sender.member, sender.binding
		current := receiver.inbound[member]
		isNew := current == nil || current.sender != sender
		if !sender.isRunning() || binding == nil || !s.isReachable(sender.machine, receiver.machine) || !isNew && current.binding == binding {
			return
		}
		if !isBindingValid(binding, receiver.readClock()) || !receiver.isKnownMember(member) || !sender.isKnownMember(receiver.member) {
			return
		}
		if isNew {
			current = &connection{sender: sender, receiver: receiver, lastReachableTime: s.now}
			receiver.inbound[member] = current
		}
		current.binding = binding
		s.tracef("%s binds to %s is_new_connection=%t", sender.name, receiver.name, isNew)
		receiver.handleEvent(node.PeerBound{Member: member, Binding: binding, IsNewConnection: isNew})
	})
}

func (p *process) isKnownMember(member int) bool {
	return member < p.node.GetServingState().Members.GetMemberCount()
}

func isBindingValid(binding *membership.Binding, now time.Time) bool {
	return binding.Channel.CheckValidity(now) == nil && binding.Signing.CheckValidity(now) == nil
}

func (s *Simulation) closeConnection(closed *connection) {
	receiver, member := closed.receiver, closed.sender.member
	if receiver.inbound[member] != closed {
		return
	}
	receiver.inbound[member] = nil
	s.tracef("%s is disconnected from %s", closed.sender.name, receiver.name)
	receiver.handleEvent(node.PeerDisconnected{Member: member})
}

// closeOutboundConnections tells each reachable peer that the sender's sockets have closed.
func (s *Simulation) closeOutboundConnections(sender *process) {
	for _, open := range s.listOutboundConnections(sender, -1) {
		if s.isReachable(sender.machine, open.receiver.machine) {
			delay := max(open.lastArrivalTime-s.now, s.networkRandom.drawLatency(s.options.NetworkLatency))
			open.receiver.scheduleAfter(delay, func() { s.closeConnection(open) })
		}
	}
}

// listOutboundConnections returns the sender's connections to one member, or to all if member is -1.
func (s *Simulation) listOutboundConnections(sender *process, member int) []*connection {
	if sender == nil {
		return nil
	}
	var connections []*connection
	for _, receiver := range s.machines {
		if receiver.process == nil || member >= 0 && receiver.member != member {
			continue
		}
		if open := receiver.process.inbound[sender.member]; open != nil && open.sender == sender {
			connections = append(connections, open)
		}
	}
	return connections
}

// sendMessage passes a message through the filters and the network faults. encoded is its encoding.
func (s *Simulation) sendMessage(sender *process, to int, message *wire.PeerMessage, encoded []byte) {
	packet := Packet{From: sender.member, To: to, Message: message}
	isFiltered := slices.ContainsFunc(s.network.filters, func(filter *Filter) bool { return !(*filter)(packet) })
	if (isFiltered || !s.transmitMessage(sender, to, encoded)) && s.options.Trace != nil {
		s.printTracef("%s -> r%d is lost: %s", sender.name, to, s.formatMessage(message))
	}
}

func (s *Simulation) transmitMessage(sender *process, to int, encoded []byte) (isInTransit bool) {
	for _, open := range s.listOutboundConnections(sender, to) {
		switch {
		case !s.isReachable(sender.machine, open.receiver.machine):
		case s.options.LinkBytesPerSecond > 0:
			message, err := wire.DecodePeerMessage(encoded)
			s.queueMessage(open, encoded, err == nil && node.IsBulkMessage(message))
			isInTransit = true
		case s.transmit(open, func() { s.deliverMessage(open, encoded) }):
			isInTransit = true
		}
	}
	return isInTransit
}

// transmit schedules zero, one or two deliveries on a connection.
func (s *Simulation) transmit(open *connection, deliver func()) (isInTransit bool) {
	faults := s.network.faults
	if s.networkRandom.drawBool(faults.LossProbability) {
		return false
	}
	open.lastArrivalTime = max(open.lastArrivalTime, s.now+s.drawLinkLatency(open.sender, open.receiver))
	delay := open.lastArrivalTime - s.now
	if s.networkRandom.drawBool(faults.DuplicationProbability) {
		s.scheduleAfter(delay+s.networkRandom.drawDuration(0, faults.MaxDelay), deliver)
	}
	if s.networkRandom.drawBool(faults.DelayProbability) {
		delay += s.networkRandom.drawDuration(0, faults.MaxDelay)
	}
	s.scheduleAfter(delay, deliver)
	return true
}

func (s *Simulation) deliverMessage(open *connection, encoded []byte) {
	sender, receiver := open.sender, open.receiver
	receiver.runWhenScheduled(func() {
		if receiver.inbound[sender.member] != open {
			return
		}
		err := s.decodeAndHandleMessage(open, encoded)
		switch {
		case err == nil:
		case sender.isByzantine:
			s.recordNotice(receiver, node.Notice{Kind: node.NoticeMessageRejected, Member: sender.member, Rule: "decode", Detail: err.Error()})
		default:
			s.failf(RuleReplicaFailure, "%s cannot decode a message of correct replica %s: %v", receiver.name, sender.name, err)
		}
	})
}

func (s *Simulation) decodeAndHandleMessage(open *connection, encoded []byte) error {
	sender, receiver := open.sender, open.receiver
	message, err := wire.DecodePeerMessage(encoded)
	if err != nil {
		return err
	}
	s.traceMessage(sender, receiver, message, encoded)
	if s.adversary.isLiar(receiver.member) && !s.adversary.receiveMessage(receiver, sender.member, message) {
		return nil
	}
	event, err := receiver.node.DecodeMessage(sender.member, message)
	if err == nil {
		receiver.handleEvent(event)
	}
	return err
}
