package clientcore

import (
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
	// Above wideAreaRoundTrip, a window is too long to make frames fill.
	wideAreaRoundTrip = 10 * time.Millisecond
	// A frame whose first read has waited for delayedReadAge is part of a backlog (L3).
	delayedReadAge = 250 * time.Millisecond
	// sourceTolerance is how much farther than the nearest member the one that sends the results may be.
	sourceTolerance = 3 * time.Millisecond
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
	// matchCount is the most answers that have matched.
	matchCount int
	wasRetried bool
}

type readState struct {
	frames []*readFrame
	// lastNumbers counts the frames of each lane of reads.
	lastNumbers [bulkReads + 1]uint64
	// firstSpareSource spreads the hosts that cannot take results from their own company's member over the others.
	firstSpareSource int
	// smallFrameCount counts the frames of small reads since the latest connection.
	smallFrameCount int
	spareFrames     []*readFrame
}

// StartRead queues the read for a frame that is sent later, so that its answer
// reflects every write that was saved before now (P2). Only an exempt read is never refused.
func (h *Host) StartRead(now time.Time, session *Session, read *Read, isExempt bool) {
	h.now = now
	kind, query := bulkReads, read.Message.Query
	if query.IsPrerequisite() {
		kind = keyChecks
	} else if query.GetGet() != nil && !session.hasLargeValues {
		kind = smallReads
	}
	isExempt = isExempt || query.GetMembership() != nil // It precedes the revocation of a signing key.
	// A key check needs no frame of its own if gets are about to leave.
	if gets := h.lanes[smallReads]; kind == keyChecks && gets.queuedCount > 0 && gets.queuedCount < wire.MaxFrameLength && !gets.isCongested && !gets.isBlocked {
		kind = smallReads
	}
	// Key checks share the deferrals of gets, so an overload keeps the mix of reads and writes.
	if kind == keyChecks && !isExempt && h.lanes[smallReads].load.isOverloaded() {
		kind = smallReads
	}
	h.statistics.ReadCount++
	read.read, read.isRefusable, read.Message.Session = read, !isExempt, session.number
	read.isUrgent = isExempt && (query == nil || query.GetChanges() != nil)
	h.startOperation(&read.Operation, session, h.lanes[kind])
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

// rankMembers returns the usable members, the best source of results first.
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
		if h.links[member].roundTrip > nearest+sourceTolerance {
			near.Remove(member)
		}
	}
	if home := h.FindOwnMember(); home >= 0 && near.Has(home) { // Its results cross no link between companies.
		order, near, usable = append(order, home), near&^(1<<home), usable&^(1<<home)
	}
	order = selector.RankMembers(order, h.now, near, h.selectNearSource(near))
	return selector.RankMembers(order, h.now, usable&^near, h.reads.firstSpareSource)
}

// selectNearSource spreads the hosts about evenly over near. Counting on from firstSpareSource would give the first of
// two adjacent members nearly all.
func (h *Host) selectNearSource(near quorum.MemberSet) int {
	skippedCount := h.reads.firstSpareSource % max(1, near.GetCount())
	for member := range near.All() {
		if skippedCount == 0 {
			return member
		}
		skippedCount--
	}
	return 0
}

// sendReadFrame sends the waiting reads to every usable member. first is the result of peekOperation.
func (h *Host) sendReadFrame(source *lane, first *Operation) {
	var buffer [wire.MaxMemberCount]int
	order, frame := h.rankMembers(source.kind, buffer[:0]), h.newReadFrame(source)
	h.fillReadFrame(frame, first)
	frame.firstSource, frame.message.IsDelayed = order[0], h.now.Sub(first.startTime) > delayedReadAge
	askedCount := h.selectFirstMembers(frame, order)
	frame.round.Start(h.members, len(frame.reads), order, ^quorum.MemberSet(0))
	if h.isSmallWideAreaFrame(frame) {
		frame.round.AllowSpareSource()
	}
	frame.round.AskMembers(askedCount, frame.message.MinSequence)
	h.sendRoundRequests(frame)
}

// fillReadFrame moves waiting reads into the frame, and proves their sessions.
func (h *Host) fillReadFrame(frame *readFrame, first *Operation) {
	source, usable, maxLength := frame.lane, h.getUsableMembers(), frame.lane.maxFrameLength
	if source.isProbing {
		maxLength = 1
	} else if source.kind == bulkReads {
		maxLength = min(maxLength, maxBulkFrameLength)
	}
	// While no session is likely to keep the connections open, a frame proves only its first of the others.
	isDeferred := func(session *Session) bool {
		return session != first.session && !h.hasQuorum(h.authenticated) && h.isLikelyRefused(h.lastSession) && h.isLikelyRefused(session)
	}
	addSession := func(session *Session) {
		for member := range (usable &^ session.proved).All() {
			h.openSession(h.links[member], session)
		}
	}
	for next := first; next != nil; next = h.peekOperation(source) {
		read, byteCount := next.read, next.read.Message.SizeVT()
		if len(frame.reads) == maxLength || len(frame.reads) > 0 && len(frame.message.Reads)+byteCount > fullReadFrameBytes {
			break
		}
		if isDeferred(read.session) {
			break
		}
		next.takeOperation(byteCount)
		read.frame, frame.reads, frame.message.Reads = frame, append(frame.reads, read), wire.AppendPacked(frame.message.Reads, &read.Message)
		frame.message.MinSequence = max(frame.message.MinSequence, read.Message.ThroughSequence)
		addSession(read.session)
		for _, session := range read.WatchSessions {
			if !session.isClosed && !isDeferred(session) {
				addSession(session)
			}
		}
	}
}
