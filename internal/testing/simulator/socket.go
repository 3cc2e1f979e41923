package simulator

import (
	"errors"
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// retransmissionInterval is how often a socket retries data that a blocked path holds up.
	retransmissionInterval = 20 * time.Millisecond
)

var errSocketClosed = errors.New("the connection is closed")

// socket is one end of a host's connection or a gateway's link. Like TCP it delivers encoded messages once
// and in order, so a lost packet delays all that follow it. It implements the Sender of both ends.
type socket struct {
	simulation *Simulation
	peer       *socket
	// owner is nil at a host's end.
	owner *process
	site  int
	// company is set at both ends of a link between two companies.
	company *company
	// isReachable reports whether packets arrive at this end.
	isReachable func() bool
	// isBlocked, if set, stops the reader until the next call of readMessages.
	isBlocked func() bool
	// alterMessage, if set, returns what is sent instead of a message.
	alterMessage  func(encoded []byte) [][]byte
	handleMessage func(encoded []byte)
	handleClose   func()
	// handleProgress, if set, gets the size of each part of a message that a hostLink has not completed.
	handleProgress func(byteCount int)

	// A nil message is the end of the stream.
	queued, unflushed, unread [][]byte
	lastArrivalTime           time.Duration
	isReadScheduled           bool
	isClosed                  bool
}

// newSocketPair takes nil for a host.
func (s *Simulation) newSocketPair(dialer, acceptor *process) (dialed, accepted *socket) {
	dialed, accepted = &socket{simulation: s, owner: dialer}, &socket{simulation: s, owner: acceptor}
	dialed.peer, accepted.peer = accepted, dialed
	for _, end := range []*socket{dialed, accepted} {
		if end.site = s.options.Sites.getSite(end.owner); end.owner != nil {
			end.owner.sockets = append(end.owner.sockets, end)
		}
	}
	return dialed, accepted
}

func (k *socket) Queue(messages ...wire.Encodable) error {
	if k.isClosed {
		return errSocketClosed
	}
	for _, message := range messages {
		k.queued = append(k.queued, wire.AppendEncoded([]byte{}, message, message.SizeVT()))
	}
	return nil
}

// GetQueuedBytes is zero because the simulated network has no bandwidth limit.
func (k *socket) GetQueuedBytes() int { return 0 }

// GetBufferedBytes is zero for the same reason.
func (k *socket) GetBufferedBytes() int { return 0 }

func (k *socket) Flush() {
	// Queue cannot alter them, because its caller holds locks that alterMessage needs.
	for _, encoded := range k.queued {
		messages := [][]byte{encoded}
		if k.alterMessage != nil && encoded != nil {
			messages = k.alterMessage(encoded)
		}
		k.unflushed = append(k.unflushed, messages...)
	}
	if k.queued = nil; len(k.unflushed) == 0 {
		return
	}
	s, faults, messages := k.simulation, k.simulation.network.faults, k.unflushed
	delay := s.drawSiteLatency(k.site, k.peer.site, k.owner, k.peer.owner)
	if s.networkRandom.drawBool(faults.LossProbability) {
		delay += s.networkRandom.drawDuration(0, 10*retransmissionInterval)
	}
	if s.networkRandom.drawBool(faults.DelayProbability) {
		delay += s.networkRandom.drawDuration(0, faults.MaxDelay)
	}
	if k.company != nil {
		delay += k.crossCompanyLinks(messages)
	}
	k.unflushed, k.lastArrivalTime = nil, max(k.lastArrivalTime, s.now+delay)
	s.inFlightMessageCount += len(messages)
	s.scheduleAfter(k.lastArrivalTime-s.now, func() {
		k.peer.unread = append(k.peer.unread, messages...)
		k.peer.readMessages()
	})
}

// companyLink carries the messages between a company's replica or gateways and those of others.
type companyLink struct {
	// bytesPerSecond, if not zero, limits each direction. Its queue is unbounded.
	bytesPerSecond int
	// uplinkIdleTime and downlinkIdleTime are when the queues are empty.
	uplinkIdleTime, downlinkIdleTime time.Duration
	sentBytes                        int
}

// crossCompanyLinks returns the time that messages spend in the sender's uplink and the receiver's downlink.
func (k *socket) crossCompanyLinks(messages [][]byte) time.Duration {
	byteCount, now := 0, k.simulation.now
	for _, message := range messages {
		byteCount += len(message)
	}
	queueBytes := func(idleTime *time.Duration, bytesPerSecond int) time.Duration {
		if bytesPerSecond == 0 {
			return 0
		}
		*idleTime = max(*idleTime, now) + time.Duration(byteCount)*time.Second/time.Duration(bytesPerSecond)
		return *idleTime - now
	}
	sender, receiver := &k.company.link, &k.peer.company.link
	sender.sentBytes += byteCount
	return queueBytes(&sender.uplinkIdleTime, sender.bytesPerSecond) +
		queueBytes(&receiver.downlinkIdleTime, receiver.bytesPerSecond)
}

// Close calls handleClose later, because its caller may be the one that handleClose calls.
func (k *socket) Close() {
	if k.isClosed {
		return
	}
	k.isClosed, k.queued = true, append(k.queued, nil)
	k.Flush()
	k.simulation.scheduleAfter(0, k.readMessages)
}

// readMessages hands over one message, and schedules itself for the next.
func (k *socket) readMessages() {
	s, isOwnerStopped := k.simulation, k.owner != nil && !k.owner.isRunning()
	if k.isClosed {
		s.inFlightMessageCount, k.unread = s.inFlightMessageCount-len(k.unread), nil
	}
	switch {
	case k.isReadScheduled || len(k.unread) == 0 && !k.isClosed:
	case !k.isClosed && (!k.isReachable() || isOwnerStopped && k.owner.process == nil):
		k.isReadScheduled = true
		s.scheduleAfter(retransmissionInterval, func() {
			k.isReadScheduled = false
			if k.peer.isClosed && k.owner != nil { // The sender has stopped retransmitting.
				k.Close()
			}
			k.readMessages()
		})
	case isOwnerStopped: // The machine has restarted, and resets the connection.
		k.Close()
	case k.isBlocked != nil && k.isBlocked():
	case k.owner == nil:
		k.readMessage()
	default:
		k.isReadScheduled = true
		k.owner.runOnCPU(k.readMessage)
	}
}

func (k *socket) readMessage() {
	s := k.simulation
	if k.isClosed {
		if k.isReadScheduled = false; k.handleClose != nil {
			handleClose := k.handleClose
			k.handleClose = nil
			handleClose()
		}
		return
	}
	encoded := k.unread[0]
	k.unread, k.isReadScheduled = k.unread[1:], true
	s.inFlightMessageCount--
	if s.hashEvent(encoded); encoded == nil {
		k.Close()
	} else {
		k.handleMessage(encoded)
	}
	k.isReadScheduled = false
	if !k.isClosed {
		k.readMessages()
	}
}
