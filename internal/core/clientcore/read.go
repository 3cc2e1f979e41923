package clientcore

import (
	"cmp"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A frame takes no further read once it has fullReadFrameBytes, or in the bulk lane maxBulkFrameLength reads.
	fullReadFrameBytes = 64 << 10
	maxBulkFrameLength = 16
	// largeResultBytes moves a session's next get to the bulk lane.
	largeResultBytes = 32 << 10
	// A frame goes to every member at each probeInterval, and after probeFrameCount relayed ones. That
	// measures the other relays, finds dead connections, and shows the host each member's answers.
	probeInterval   = 5 * time.Second
	probeFrameCount = 512
	// On a wide-area network a relay adds a hop, and one lost packet between two replicas delays every
	// read behind it, so a host asks all members itself.
	wideAreaRoundTrip = 10 * time.Millisecond
	// A frame with fewer than minReconnectedSessionCount new sessions does not wait for their proofs.
	minReconnectedSessionCount = 8
	// relayTolerance is how much farther than the nearest member a relay may be.
	relayTolerance = 3 * time.Millisecond
)

// Read is one query.
type Read struct {
	Operation
	// Message has no session number yet.
	Message wire.Read
	// WatchSessions holds the session of each of Message.WatchReads.
	WatchSessions []*Session

	// These are set at the completion, unless Err is. Result is an encoded wire.QueryResult.
	Result []byte
	// IsResultShared reports that Result retains much other memory.
	IsResultShared bool
	LastChange     uint64
	Epoch          *membership.Epoch

	// frame is the one that is expected to answer the read. An earlier, late one still may.
	frame *readFrame
	// needsDirect is set after a relay could not settle the read, and for a read that uses a pin.
	needsDirect bool
	// matchCount is the most answers that have matched.
	matchCount int
}

type readState struct {
	frames []*readFrame
	// lastNumbers counts the frames of each lane of reads.
	lastNumbers [bulkReads + 1]uint64
	// homeRelay is the host's relay whenever that member is healthy, so hosts stay spread evenly. The
	// others follow from spareRelay, so that the hosts of a failed relay do not all move to the same one.
	homeRelay, spareRelay int
	probeTime             time.Time
	relayedFrameCount     int
	// After more than f relayed frames in a row have failed, the host reads directly until directTime.
	relayFailureCount int
	directTime        time.Time
	spareFrames       []*readFrame
}

// StartRead returns ErrOverloaded, or queues the read for a frame that is sent later, so that its answer
// reflects every write that was saved before now (P2). Only an exempt read is never refused.
func (h *Host) StartRead(now time.Time, session *Session, read *Read, isExempt bool) error {
	h.now = now
	kind, query := bulkReads, read.Message.Query
	if query.IsPrerequisite() {
		kind = keyChecks
	} else if query.GetGet() != nil && !session.hasLargeValues {
		kind = smallReads
	}
	isExempt = isExempt || query.GetMembership() != nil // It precedes the revocation of a signing key.
	// A key check is refused whenever a get would be, so an overload keeps the mix of reads and writes.
	if !isExempt {
		if err := cmp.Or(h.checkLoad(h.lanes[kind.getSizeClass()], session), h.checkLoad(h.lanes[kind], session)); err != nil {
			return err
		}
	}
	// A key check needs no frame of its own if gets are about to leave.
	if gets := h.lanes[smallReads]; kind == keyChecks && gets.queuedCount > 0 && gets.queuedCount < wire.MaxFrameLength && !gets.isCongested && !gets.isBlocked {
		kind = smallReads
	}
	h.statistics.ReadCount++
	read.read, read.isRefusable, read.Message.Session = read, !isExempt, session.number
	read.followsCompletion = h.followsCompletion(session)
	read.needsDirect = query.UsesPin() // Every member must keep the pin, or f faulty ones could end it.
	h.startOperation(&read.Operation, session, h.lanes[kind])
	// A read for running watches serves the whole host, so it must not wait for the backlog of the session that carries it.
	if isExempt && (query == nil || query.GetChanges() != nil) {
		read.leaveQueue()
		read.returnToQueue()
		read.getFlow().MoveToFront()
	}
	return nil
}

// CancelRead is Cancel for a read. It returns the most answers that have matched.
func (h *Host) CancelRead(read *Read) (matchCount int) {
	if frame := read.frame; frame != nil && !read.isDone {
		read.matchCount = max(read.matchCount, frame.round.GetLargestMatchCount(slices.Index(frame.reads, read)))
	}
	if read.matchCount > 0 && !read.isDone {
		h.statistics.UnconfirmedReadCount++
	}
	h.Cancel(&read.Operation)
	return read.matchCount
}

// isSilent lets bulk frames learn from the small ones, which are far more frequent.
func (h *Host) isSilent(kind laneKind, member int) bool {
	return h.selectors[smallReads].IsSilent(h.now, member) || kind == bulkReads && h.selectors[kind].IsSilent(h.now, member)
}

// rankMembers returns the usable members, the best relay first.
func (h *Host) rankMembers(kind laneKind, order []int) []int {
	usable, near, nearest := h.getUsableMembers(), quorum.MemberSet(0), time.Duration(1<<62)
	selector := &h.selectors[kind.getSizeClass()]
	for member := range usable.All() { // A penalized member must not come first for being the only near one.
		if !h.isSilent(kind, member) && selector.IsHealthy(h.now, member) {
			nearest = min(nearest, h.links[member].roundTrip)
			near.Add(member)
		}
	}
	for member := range near.All() {
		if h.links[member].roundTrip > nearest+relayTolerance {
			near.Remove(member)
		}
	}
	if home := h.reads.homeRelay; near.Has(home) {
		order, near, usable = append(order, home), near&^(1<<home), usable&^(1<<home)
	}
	return selector.RankMembers(selector.RankMembers(order, h.now, near, h.reads.spareRelay), h.now, usable&^near, h.reads.spareRelay)
}

// sendReadFrame takes the result of peekOperation. It returns false if every relay still owes an answer: another
// frame could only add to the cause.
func (h *Host) sendReadFrame(source *lane, first *Operation) bool {
	var buffer [wire.MaxMemberCount]int
	order, state := h.rankMembers(source.kind, buffer[:0]), &h.reads
	isDirect := h.config.HasDirectReads || h.roundTrip > wideAreaRoundTrip || h.now.Before(state.directTime)
	if !isDirect && h.isSilent(source.kind, order[0]) {
		if isDirect = len(state.frames) == 0; !isDirect { // Without a frame, nothing would end the wait.
			return false
		}
	}
	frame := h.newReadFrame(source)
	open, needsDirect := h.fillReadFrame(frame, first)
	if !isDirect && h.awaitsProofs(frame) {
		h.shortenReadFrame(frame)
	}
	isProbe := source.kind == smallReads && !source.overload.hasRecentlyRefused(h.now) && (!h.now.Before(state.probeTime) || state.relayedFrameCount >= probeFrameCount)
	frame.round.Start(h.members, len(frame.reads), order, ^quorum.MemberSet(0))
	if h.isSmallWideAreaFrame(frame) {
		frame.round.AllowSpareSource()
	}
	// A session that a quorum has not accepted yet follows its proofs on the members' own connections.
	if isDirect || needsDirect || isProbe || !h.hasQuorum(open) || !open.Has(order[0]) {
		if source.kind == smallReads { // Hosts that start together must not probe together.
			state.probeTime, state.relayedFrameCount = h.now.Add(probeInterval-time.Duration(h.random.Int64N(int64(probeInterval/2)))), 0
		}
		frame.firstSource = order[0]
		frame.round.AskMembers(len(order), frame.message.MinSequence)
		h.sendRoundRequests(frame)
		return true
	}
	state.relayedFrameCount++
	frame.relay = order[0]
	frame.message.IncludesResults, frame.message.Tickets = true, h.appendTickets(frame, open)
	h.sendFrameRequest(frame, h.links[frame.relay], h.newFrameRequestID(frame, 1))
	return true
}

// fillReadFrame returns the members that have accepted all of the frame's sessions.
func (h *Host) fillReadFrame(frame *readFrame, first *Operation) (open quorum.MemberSet, needsDirect bool) {
	source, usable, maxLength := frame.lane, h.getUsableMembers(), wire.MaxFrameLength
	if source.isProbing {
		maxLength = 1
	} else if source.kind == bulkReads {
		maxLength = maxBulkFrameLength
	}
	open = usable
	// While no session is likely to keep the connections open, a frame proves only its first of the others.
	isDeferred := func(session *Session) bool {
		return session != first.session && !h.hasQuorum(h.authenticated) && h.isLikelyRefused(h.lastSession) && h.isLikelyRefused(session)
	}
	addSession := func(session *Session) {
		for member := range (usable &^ session.proved).All() {
			h.openSession(h.links[member], session)
		}
		open &= session.open
	}
	for next := first; next != nil; next = h.peekOperation(source) {
		read, byteCount := next.read, next.read.Message.SizeVT()
		if len(frame.reads) == maxLength || len(frame.reads) > 0 && len(frame.message.Reads)+byteCount > fullReadFrameBytes {
			frame.isFull = !source.isProbing // One late relay causes a probe, which says nothing about the load.
			break
		}
		if isDeferred(read.session) {
			break
		}
		next.takeOperation(byteCount)
		read.frame, frame.reads, frame.message.Reads = frame, append(frame.reads, read), wire.AppendPacked(frame.message.Reads, &read.Message)
		frame.message.MinSequence, needsDirect = max(frame.message.MinSequence, read.Message.ThroughSequence), needsDirect || read.needsDirect
		if read.startTime.Before(frame.startTime) {
			frame.startTime = read.startTime
		}
		addSession(read.session)
		for _, session := range read.WatchSessions {
			if !session.isClosed && !isDeferred(session) {
				addSession(session)
			}
		}
	}
	return open, needsDirect
}

// awaitsProofs reports a backlog of sessions that no quorum has accepted yet, as after a reconnect. Refused sessions
// do not suffice: each shortened frame would prove all of them again, and replicas pace a connection's refused proofs (L3).
func (h *Host) awaitsProofs(frame *readFrame) bool {
	readCount, sessions := 0, make([]*Session, 0, minReconnectedSessionCount)
	for _, read := range frame.reads {
		if h.hasQuorum(read.session.open) {
			continue
		}
		if readCount++; len(sessions) < cap(sessions) && !h.isLikelyRefused(read.session) && !slices.Contains(sessions, read.session) {
			sessions = append(sessions, read.session)
		}
	}
	return len(sessions) == cap(sessions) && readCount > len(frame.reads)/2
}

// shortenReadFrame keeps the first read, whose answers follow those to the proofs. The others then go through
// a relay. As a direct frame they would wait at each member for a different time, and see different states.
func (h *Host) shortenReadFrame(frame *readFrame) {
	for _, read := range slices.Backward(frame.reads[1:]) {
		read.frame = nil
		read.returnToQueue()
	}
	clear(frame.reads[1:])
	frame.reads, frame.message.Reads = frame.reads[:1], wire.AppendPacked(frame.message.Reads[:0], &frame.reads[0].Message)
}

// appendTickets leaves out members whose relayed answers did not count, as long as a quorum remains.
func (h *Host) appendTickets(frame *readFrame, open quorum.MemberSet) []byte {
	tickets, digest := frame.message.Tickets[:0], frame.message.ComputeReadsDigest()
	for member := range (open &^ (1 << frame.relay)).All() {
		l := h.links[member]
		if h.now.Before(l.ticketTime) && open.GetCount() > h.members.GetQuorumSize() {
			open.Remove(member)
			frame.omitsMember = true
			continue
		}
		ticket := wire.RelayTicket{Member: uint8(member), ConnectionID: l.conn.relayKey.ConnectionID, MAC: l.conn.relayKey.ComputeTicketMAC(frame.message.Number, digest)}
		tickets = ticket.Append(tickets)
		frame.ticketed.Add(member)
	}
	return tickets
}
