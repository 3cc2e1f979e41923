package channel

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// A window bounds the fragments that were sent and not consumed. Each counts fragmentOverheadBytes more than its length.
const (
	initialWindowBytes    = 64 << 10
	sessionWindowBytes    = 2 << 20
	fragmentOverheadBytes = 128
	// AcknowledgementBytes is how much a receiver that has nothing to send consumes before it acknowledges.
	AcknowledgementBytes = initialWindowBytes / 2
	// maxIdleFragmentCapacity bounds the memory that an empty queue keeps.
	maxIdleFragmentCapacity = 4
)

// ErrStreamViolation reports an authentic record or message that no correct sender produces. It ends the channel.
var ErrStreamViolation = errors.New("the other end has broken the channel's rules")

type fragment struct {
	data  []byte
	flags Flags
	group byte
}

func (f fragment) getCost() int { return len(f.data) + fragmentOverheadBytes }

type recordPosition struct{ number, sequence, echo uint64 }

// Stream is one end of a channel. It delivers the other end's messages once each and in order, whatever gateways
// do to its records. It is not safe for concurrent use, and must not be copied, because that would repeat nonces.
type Stream struct {
	key recordKey
	end End
	// hasSession selects the larger window in both directions.
	hasSession bool

	lastSentNumber uint64
	// unacknowledged begins at the sequence acknowledgedCount. Its first sentCount fragments were sent on the current route.
	unacknowledged         []fragment
	acknowledgedCount      uint64
	sentCount              int
	sentBytes, queuedBytes int
	// isPartlyAcknowledged reports that the last acknowledged fragment did not end its message.
	isPartlyAcknowledged     bool
	acknowledgedMessageCount uint64

	// latest is the received record with the highest number, and complete the latest before which no fragment is missing.
	latest, complete recordPosition
	// received begins at the sequence consumedCount. early holds the fragments that follow a missing one.
	received      []fragment
	early         map[uint64]fragment
	consumedCount uint64
	receivedBytes int
	// parts are the consumed fragments of an incomplete message.
	parts     [][]byte
	partBytes int
	// These describe what has happened since this end sent a record.
	consumedBytes int
	owesEcho      bool
}

// NewStream returns one end of the channel whose handshake has this exporter value. It is called once per end.
func (e Exporter) NewStream(end End) *Stream { return &Stream{key: e.deriveRecordKey(), end: end} }

// GetID returns the channel's public ID.
func (s *Stream) GetID() uint64 { return s.key.channelID }

// RecordSession is called at the replica's end when the channel has its first session.
func (s *Stream) RecordSession() { s.hasSession = true }

// HasSession reports whether the replica has called RecordSession, as far as this end knows.
func (s *Stream) HasSession() bool { return s.hasSession }

func (s *Stream) getWindowBytes() int {
	if s.hasSession {
		return sessionWindowBytes
	}
	return initialWindowBytes
}

// QueueMessage retains message until the other end has consumed it. group is Packet.Group.
func (s *Stream) QueueMessage(message []byte, group byte) {
	for ; len(message) > MaxFragmentBytes; message = message[MaxFragmentBytes:] {
		s.queueFragment(fragment{data: message[:MaxFragmentBytes], flags: FlagMore})
	}
	if len(message) > 0 {
		s.queueFragment(fragment{data: message, group: group})
	}
}

// OmitLastEcho sets FlagNoEcho in the last fragment. It directly follows QueueMessage.
func (s *Stream) OmitLastEcho() { s.unacknowledged[len(s.unacknowledged)-1].flags |= FlagNoEcho }

// NeedsEcho reports that the fragment that SendNextFragment has just sent lacks FlagNoEcho.
func (s *Stream) NeedsEcho() bool { return s.unacknowledged[s.sentCount-1].flags&FlagNoEcho == 0 }

func (s *Stream) queueFragment(queued fragment) {
	s.unacknowledged, s.queuedBytes = append(s.unacknowledged, queued), s.queuedBytes+queued.getCost()
}

// GetUnsentBytes returns the size of what waits for the window or for a route.
func (s *Stream) GetUnsentBytes() int { return s.queuedBytes - s.sentBytes }

// GetSentBytes returns the size of what was sent and is not acknowledged.
func (s *Stream) GetSentBytes() int { return s.sentBytes }

// GetSentCount returns the number of fragments that were sent and are not acknowledged.
func (s *Stream) GetSentCount() int { return s.sentCount }

// GetBufferedBytes returns the size of all that the stream holds.
func (s *Stream) GetBufferedBytes() int { return s.queuedBytes + s.receivedBytes + s.partBytes }

// HasPartialMessage reports that a long message has arrived in part.
func (s *Stream) HasPartialMessage() bool { return s.partBytes > 0 }

// IsPartlyAcknowledged reports that the other end has consumed a long message in part.
func (s *Stream) IsPartlyAcknowledged() bool { return s.isPartlyAcknowledged }

// GetAcknowledgedMessageCount returns the number of messages that the other end has consumed whole.
func (s *Stream) GetAcknowledgedMessageCount() uint64 { return s.acknowledgedMessageCount }

// GetLastSentNumber returns the number of this end's latest record.
func (s *Stream) GetLastSentNumber() uint64 { return s.lastSentNumber }

// GetEcho returns the number of this end's latest record that is known to have arrived with every fragment before it. A record that
// follows a missing fragment does not count, so a gateway cannot pass on echoes and drop messages.
func (s *Stream) GetEcho() uint64 { return s.complete.echo }

// OwesEcho reports that a fragment or an attachment has arrived since this end sent a record.
func (s *Stream) OwesEcho() bool { return s.owesEcho }

// Rewind makes SendFragments repeat all that is not acknowledged, as a new route needs.
func (s *Stream) Rewind() { s.sentCount, s.sentBytes = 0, 0 }

// SendFragments queues the fragments that the window and sink allow, and reports whether there were any.
func (s *Stream) SendFragments(sink Sink, address uint64) (hasSent bool) {
	isBlocked := func() bool { return s.sentBytes > MaxBackloggedRouteBytes && IsBacklogged(sink, address) }
	for !isBlocked() && s.SendNextFragment(sink, address, sessionWindowBytes) {
		hasSent = true
	}
	return hasSent
}

// SendNextFragment queues one fragment if the window allows it. A fragment that does not end its message also waits
// while limitBytes are not acknowledged. limitBytes must be zero or at least AcknowledgementBytes.
func (s *Stream) SendNextFragment(sink Sink, address uint64, limitBytes int) (hasSent bool) {
	if s.sentCount == len(s.unacknowledged) {
		return false
	}
	next := s.unacknowledged[s.sentCount]
	if isLimited := next.flags&FlagMore != 0 && s.sentBytes >= limitBytes; isLimited || s.sentBytes+next.getCost() > s.getWindowBytes() {
		return false
	}
	s.sendRecord(sink, address, next)
	s.sentCount, s.sentBytes = s.sentCount+1, s.sentBytes+next.getCost()
	return true
}

// OwesAcknowledgement reports that the other end may be waiting for its window.
func (s *Stream) OwesAcknowledgement() bool { return s.consumedBytes >= AcknowledgementBytes }

// SendEmptyRecord queues a record without a fragment, which still acknowledges and echoes.
func (s *Stream) SendEmptyRecord(sink Sink, address uint64, flags Flags) {
	s.sendRecord(sink, address, fragment{flags: flags})
}

// SendIdlePoll queues a request for an echo that a gateway may defer to its next tick.
func (s *Stream) SendIdlePoll(sink Sink, address uint64) {
	s.sendRecord(sink, address, fragment{flags: FlagAttach, group: DeferrableGroup})
}

var recordBuffers = sync.Pool{New: func() any { return new([MaxRoutedBodyBytes]byte) }}

// SendProbe queues a record with FlagProbe. echo is zero at the host, and the number of the host's probe in the reply.
func (s *Stream) SendProbe(sink Sink, address, echo uint64) {
	s.queueRecord(sink, address, 0, record{flags: FlagProbe, echo: echo})
}

func (s *Stream) sendRecord(sink Sink, address uint64, sent fragment) {
	s.consumedBytes, s.owesEcho = 0, false
	s.queueRecord(sink, address, sent.group, record{
		flags: sent.flags, sequence: s.acknowledgedCount + uint64(s.sentCount),
		consumedCount: s.consumedCount, echo: s.complete.number, fragment: sent.data,
	})
}

func (s *Stream) queueRecord(sink Sink, address uint64, group byte, sent record) {
	if s.hasSession && s.end == ReplicaEnd {
		sent.flags |= FlagHasSession
	}
	s.lastSentNumber++
	sent.number = s.lastSentNumber
	buffer := recordBuffers.Get().(*[MaxRoutedBodyBytes]byte)
	defer recordBuffers.Put(buffer)
	sink.QueuePacket(Packet{Kind: RecordPacket, Address: address, Group: group, Body: s.key.encodeRecord(buffer[:], s.end, sent)})
}

// Arrival describes an authentic record.
type Arrival struct {
	Flags        Flags
	Number, Echo uint64
	// IsNewFragment is false for a duplicate, and for a record without a fragment.
	IsNewFragment bool
}

// HandleRecord does not retain encoded. ErrForgedRecord leaves the stream as it was.
func (s *Stream) HandleRecord(encoded []byte) (Arrival, error) {
	r, err := s.key.decodeRecord(ReplicaEnd-s.end, encoded)
	if err != nil {
		return Arrival{}, err
	}
	if s.end == HostEnd && r.flags&FlagHasSession != 0 {
		s.hasSession = true
	}
	arrival := Arrival{Flags: r.flags, Number: r.number, Echo: r.echo}
	if r.flags&FlagProbe != 0 {
		return arrival, nil
	}
	if arrival.IsNewFragment, err = s.storeFragment(r); err != nil {
		return arrival, err
	}
	position, previousNumber := recordPosition{number: r.number, sequence: r.sequence, echo: r.echo}, s.complete.number
	if r.number > s.latest.number {
		s.latest = position
	}
	for _, candidate := range [...]recordPosition{position, s.latest} {
		if candidate.number > s.complete.number && candidate.sequence <= s.getNextSequence() {
			s.complete = candidate
		}
	}
	requestsEcho := (len(r.fragment) > 0 && r.flags&FlagNoEcho == 0) || r.flags&FlagAttach != 0
	s.owesEcho = s.owesEcho || (s.complete.number > previousNumber && requestsEcho)
	return arrival, s.applyAcknowledgement(r.consumedCount)
}

func (s *Stream) getNextSequence() uint64 { return s.consumedCount + uint64(len(s.received)) }

func (s *Stream) storeFragment(r record) (isNew bool, err error) {
	if _, isEarly := s.early[r.sequence]; len(r.fragment) == 0 || r.sequence < s.getNextSequence() || isEarly {
		return false, nil
	}
	next := fragment{data: bytes.Clone(r.fragment), flags: r.flags}
	if s.receivedBytes += next.getCost(); s.receivedBytes > s.getWindowBytes() {
		return false, fmt.Errorf("%w: %d bytes are not consumed, window %d", ErrStreamViolation, s.receivedBytes, s.getWindowBytes())
	}
	if r.sequence > s.getNextSequence() {
		if s.early == nil {
			s.early = map[uint64]fragment{}
		}
		s.early[r.sequence] = next
		return true, nil
	}
	for hasNext := true; hasNext; next, hasNext = s.early[s.getNextSequence()] {
		delete(s.early, s.getNextSequence())
		s.received = append(s.received, next)
	}
	if len(s.early) == 0 {
		s.early = nil
	}
	return true, nil
}

func (s *Stream) applyAcknowledgement(consumedCount uint64) error {
	if consumedCount <= s.acknowledgedCount {
		return nil
	}
	count := consumedCount - s.acknowledgedCount
	if count > uint64(len(s.unacknowledged)) {
		return fmt.Errorf("%w: it acknowledges %d fragments of %d", ErrStreamViolation, count, len(s.unacknowledged))
	}
	for _, acknowledged := range s.unacknowledged[:count] {
		if s.queuedBytes -= acknowledged.getCost(); s.sentCount > 0 {
			s.sentCount, s.sentBytes = s.sentCount-1, s.sentBytes-acknowledged.getCost()
		}
		if acknowledged.flags&FlagMore == 0 {
			s.acknowledgedMessageCount++
		}
	}
	s.isPartlyAcknowledged = s.unacknowledged[count-1].flags&FlagMore != 0
	s.unacknowledged, s.acknowledgedCount = dropFragments(s.unacknowledged, int(count)), consumedCount
	return nil
}

// dropFragments removes the first count fragments. A short queue keeps its memory, and an empty long one does not.
func dropFragments(queue []fragment, count int) []fragment {
	switch {
	case cap(queue) <= maxIdleFragmentCapacity:
		return slices.Delete(queue, 0, count)
	case cap(queue)-count <= maxIdleFragmentCapacity || count == len(queue):
		return append([]fragment(nil), queue[count:]...)
	}
	clear(queue[:count])
	return queue[count:]
}

// TakeMessage consumes fragments up to the end of a message, which the caller then owns. It returns nil if none is complete.
func (s *Stream) TakeMessage(maxBytes int) ([]byte, error) {
	for len(s.received) > 0 {
		next := s.received[0]
		s.received, s.consumedCount = dropFragments(s.received, 1), s.consumedCount+1
		s.receivedBytes, s.consumedBytes = s.receivedBytes-next.getCost(), s.consumedBytes+next.getCost()
		if next.flags&FlagMore == 0 && s.parts == nil {
			return next.data, nil
		}
		if s.partBytes+len(next.data) > maxBytes || next.flags&FlagMore != 0 && len(next.data) < MaxFragmentBytes {
			return nil, fmt.Errorf("%w: a message exceeds %d bytes or has a short fragment", ErrStreamViolation, maxBytes)
		}
		if s.parts, s.partBytes = append(s.parts, next.data), s.partBytes+len(next.data); next.flags&FlagMore == 0 {
			message := bytes.Join(s.parts, nil)
			s.parts, s.partBytes = nil, 0
			return message, nil
		}
	}
	return nil, nil
}
