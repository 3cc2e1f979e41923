package host

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A batch takes no further read once it has fullReadBytes, or maxBulkReadCount reads that may be costly.
	fullReadBytes    = 20 << 10
	maxBulkReadCount = 16
	// largeResultBytes moves a session's next get to the bulk lane.
	largeResultBytes = 32 << 10
)

// Read is one query.
type Read struct {
	Operation
	// The host sets the session numbers of Message.
	Message wire.Read
	// WatchSessions holds the session of each of Message.WatchReads.
	WatchSessions []*Session
	// Subscription, if set, is made as by Subscribe. It travels with the read, and so is repeated with it.
	Subscription *Subscription
	// StartsWatch marks the read that precedes the subscription of a watch of changes.
	StartsWatch bool
	isExempt    bool
	// keyFetcher, unless it is nil, returns in at most one MissingKey, whose version is not among heldKeys.
	keyFetcher KeyFetcher
	heldKeys   exchange.HeldKeys

	// These are set at the completion, unless Err is. Result is an encoded wire.QueryResult that retains nothing else.
	Result     []byte
	LastChange uint64
	Epoch      *membership.Epoch
}

// StartRead queues the read for a request that is sent later, so that its answer reflects every write that was saved
// before now (P2). Only an exempt read is never refused.
func (h *Host) StartRead(now time.Time, session *Session, read *Read, isExempt bool) {
	h.now = now
	kind, query := bulkReads, read.Message.Query
	isSmallGet := query.GetGet() != nil && !session.hasLargeValues
	switch waitingGets := h.lanes[gets]; {
	case read.Subscription != nil:
		kind = firstReads
		h.addSubscription(*read.Subscription)
	case query == nil, isExempt && query.GetHead() != nil, isSmallGet && read.Message.ThroughSequence != 0:
		kind = watchReads
	case read.StartsWatch:
		kind = firstReads
	case isSmallGet:
		kind = gets
	case !query.IsPrerequisite():
	case waitingGets.queuedCount > 0 && waitingGets.batchCount < laneLimits[gets].promptCount: // They are about to leave.
		kind = gets
	case query.GetDataKeyStatus() != nil:
		kind = keyChecks
	default:
		kind = keyFetches
	}
	h.statistics.ReadCount++
	// A read of the membership precedes the revocation of a signing key.
	read.read, read.isExempt = read, isExempt || query.GetMembership() != nil
	read.isRefusable = !read.isExempt
	h.queueOperation(&read.Operation, session, h.lanes[kind])
}

// fillReadBatch takes the result of peekOperation.
func (h *Host) fillReadBatch(b *batch, source *operationFlow, first *Operation) {
	totalBytes, bulkCount, proofs := 0, 0, proofAllowance{}
	isFull := func() bool { return len(b.operations) == wire.MaxFrameLength || bulkCount == maxBulkReadCount }
	for next := first; next != nil && !isFull(); next = h.peekOperation(b.lane, source) {
		if b.lane.kind == bulkReads || next.read.StartsWatch {
			bulkCount++
		}
		byteCount := next.read.Message.SizeVT()
		totalBytes += byteCount
		if canProve := proofs.addSession(h, next.session); next != first && (!canProve || totalBytes > fullReadBytes) {
			break
		}
		h.addOperation(b, next, byteCount)
	}
}

func (h *Host) encodeReads(e *encoder, b *batch, r *request) {
	for slot, o := range b.operations {
		if o == nil {
			continue
		}
		message := &o.read.Message
		message.Session = o.session.credential.number
		for index, session := range o.read.WatchSessions {
			message.WatchReads[index].Session = session.credential.number
		}
		if o.read.Subscription != nil {
			e.addSubscription(o.read.Subscription)
		}
		if o.read.keyFetcher != nil {
			e.request.HeldKeys = exchange.AppendHeldKeys(e.request.HeldKeys, uint8(len(r.slots)), o.read.heldKeys)
		}
		e.reads, r.slots = wire.AppendPacked(e.reads, message), append(r.slots, uint8(slot))
		e.content.MinSequence = max(e.content.MinSequence, message.ThroughSequence)
	}
	e.content.Reads = e.reads
}

// completeRead takes a verified decision.
func (h *Host) completeRead(read *Read, decision *wire.Decision, epoch *membership.Epoch) {
	read.Result, read.LastChange, read.Epoch = bytes.Clone(decision.Result), decision.LastChange, epoch
	if read.Message.Query.GetGet() != nil {
		read.session.hasLargeValues = len(read.Result) > largeResultBytes
	}
	h.completeOperation(&read.Operation, nil)
}

// recordReadRefusal keeps the first reason of a member for the read at index of the request.
func (h *Host) recordReadRefusal(r *request, index, member int, reason wire.RefusalReason) {
	memberCount := h.members.GetMemberCount()
	if r.refusals == nil {
		r.refusals = make([]uint8, len(r.slots)*memberCount)
	}
	if entry := &r.refusals[index*memberCount+member]; *entry == 0 && reason == wire.RefusalReason(uint8(reason)) {
		*entry = uint8(reason)
	}
}

// applyReadRefusals fails the reads that enough members have refused for good, and queues the skipped ones again.
// isOver is set once the host has given up the batch. A gateway's word to that effect fails no read.
func (h *Host) applyReadRefusals(b *batch, r *request, isOver bool) {
	if r.refusals == nil {
		return
	}
	memberCount, quorumSize := h.members.GetMemberCount(), h.members.GetQuorumSize()
	spareCount := h.members.GetVoterCount() - quorumSize
	for index, slot := range slices.Backward(r.slots) {
		o := b.operations[slot]
		if o == nil {
			continue
		}
		count := func(reason wire.RefusalReason) int {
			return bytes.Count(r.refusals[index*memberCount:][:memberCount], []byte{byte(reason)})
		}
		hasNoQuorum := func(reason wire.RefusalReason, isOver bool) bool {
			return count(reason) > spareCount || (isOver && count(reason) > 0)
		}
		switch {
		case count(wire.RefusalReason_REFUSAL_REASON_HISTORY_CHANGED) >= quorumSize:
			h.completeOperation(o, fmt.Errorf("%w (%s)", hostapi.ErrHistoryChanged, h.DescribeMembers()))
		case count(wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED) >= quorumSize:
			h.completeOperation(o, fmt.Errorf("%w (%s)", hostapi.ErrNotAdmitted, h.DescribeMembers()))
		case count(wire.RefusalReason_REFUSAL_REASON_RATE_LIMITED) > spareCount:
			h.completeOperation(o, hostapi.ErrRateLimited)
		// Correct members differ in their pins, so a repetition may never find a quorum.
		case o.read.Message.Query.GetPoint().GetIsPinned() &&
			hasNoQuorum(wire.RefusalReason_REFUSAL_REASON_HISTORY_UNAVAILABLE, isOver):
			h.completeOperation(o, hostapi.ErrPinUnavailable)
		// The rest of an answer that was full is no repetition, because each such request completes a read.
		case b.hasProgress && b.probe == nil && hasNoQuorum(wire.RefusalReason_REFUSAL_REASON_SKIPPED, r.isEnded):
			o.moveToFront(o.getSessionFlow())
			o.flow.MoveToFront() // The first that was skipped leads the next request, so no session starves.
		}
	}
}
