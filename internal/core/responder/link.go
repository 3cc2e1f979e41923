package responder

import (
	"container/list"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// No bulk read with results starts while a link has backlogBytes unread, and no large answer joins MaxUnreadBytes.
	backlogBytes = 8 << 20
	// MaxUnreadBytes plus exchange.MaxReplyMessageBytes is what a Sink must be able to queue besides small answers.
	MaxUnreadBytes = 32 << 20

	recordsPerPage = 256
)

// record is what a member remembers of a request for its later rounds (R5). It holds no pointer.
type record struct {
	digest wire.Digest
	// writeDigest is that of the operation.Request, once the write has been answered.
	writeDigest wire.Digest
	channelID   uint64
	// floor is a block that the member had executed after the request arrived, or zero before the first evaluation. That
	// state holds every write that the member had confirmed when the reads began, which is all that R3 needs. No answer
	// is as of an earlier one, so a revoked reader cannot ask for the past.
	floor    uint64
	deadline time.Duration
	id       uint32
	// roundCount is zero in an unused record.
	roundCount uint8
}

// Link is one gateway's connection.
type Link struct {
	loop    *Loop
	outbox  exchange.Outbox
	company int
	// The loop sets these, and workers read them.
	isClosed, isBacklogged atomic.Bool
	strangerChannels       accounting.Quota

	memberListVersion uint64
	// records is indexed by slot. A page is nil until its first use.
	records    [exchange.SlotCount / recordsPerPage]*[recordsPerPage]record
	handshakes map[uint32]*Handshake
	// strangers holds values of type *stranger, oldest first. Some of their channels have since had a session.
	strangers list.List
	// sentEpochs has the newest first.
	sentEpochs [wire.RetainedEpochCount]wire.Digest
}

// auditedSink passes the loop's audit records on before any statement leaves, and counts the bytes.
type auditedSink struct {
	exchange.Sink
	evaluator *evaluator
	usage     *usageCounters
}

func (s auditedSink) Send(message []byte) {
	s.evaluator.queries.EndBatch()
	s.usage.sentBytes.Add(uint64(len(message)))
	s.Sink.Send(message)
}

func (s auditedSink) SendBulk(message []byte) {
	s.evaluator.queries.EndBatch()
	s.usage.sentBytes.Add(uint64(len(message)))
	s.Sink.SendBulk(message)
}

// AddLink takes the connection of a gateway whose certificate the driver has verified, the member index of its company,
// and wire.LinkRequest.MemberListVersion.
func (l *Loop) AddLink(sink exchange.Sink, company int, memberListVersion uint64) *Link {
	owner := &l.server.companies[company]
	link := &Link{
		loop: l, company: company, memberListVersion: memberListVersion, handshakes: map[uint32]*Handshake{},
		outbox:           exchange.Outbox{Sink: auditedSink{Sink: sink, evaluator: l.evaluator, usage: &owner.usage}},
		strangerChannels: accounting.Quota{Limit: maxStrangersPerLink, Parent: &owner.strangerChannels},
	}
	l.links = append(l.links, link)
	return link
}

// Close follows the end of the connection. The link's channels stay, and its writes are still ordered.
func (k *Link) Close() {
	k.isClosed.Store(true)
	k.abortHandshakes()
	k.strangers.Init()
	k.outbox.Discard()
	k.loop.links = slices.DeleteFunc(k.loop.links, func(other *Link) bool { return other == k })
	k.records = [len(k.records)]*[recordsPerPage]record{} // A channel can refer to the link for minutes.
}

// HandleMessage queues the rows of a message, which it does not retain. After an error, the driver closes the link.
func (k *Link) HandleMessage(message []byte, now time.Time) error {
	k.loop.server.companies[k.company].usage.receivedBytes.Add(uint64(len(message)))
	for len(message) > 0 && !k.isClosed.Load() {
		kind, payload, rest, err := exchange.CutItem(message)
		switch {
		case err != nil:
		case kind == exchange.KindRequestRow:
			err = k.queueRow(payload, now)
		case kind == exchange.KindHandshake:
			err = k.handleHandshakePart(payload, now)
		}
		if err != nil {
			return fmt.Errorf("item of kind %d: %w", message[0], err)
		}
		message = rest
	}
	return nil
}

func (k *Link) queueRow(payload []byte, now time.Time) error {
	l := k.loop
	r := l.newRequest(k, payload, now)
	if err := r.row.UnmarshalVTUnsafe(r.buffer); err != nil {
		l.releaseRequest(r)
		return fmt.Errorf("%w: %w", exchange.ErrMalformed, err)
	}
	switch err := r.decodeContent(); {
	case err != nil:
		l.rejectRow(r, wire.Rejection_REJECTION_MALFORMED)
	case l.queues.isFull(k.company):
		r.queueDelay = MaxRowWait
		l.rejectRow(r, wire.Rejection_REJECTION_OVERLOADED)
	case r.content.Class == wire.RequestClass_REQUEST_CLASS_REVOCATION:
		l.queues.pushRequest(r, laneRevocations, now)
	case r.row.IsLaterRound && k.findRecord(r.row.Id) != nil: // Otherwise it must stay behind its first row.
		l.queues.pushRequest(r, laneContinued, now)
	case len(r.content.Write) > 0 && !r.row.IsLaterRound && !r.isBulk() && l.server.config.IsPrimary():
		l.queues.pushRequest(r, lanePrimaryWrites, now)
	default:
		l.queues.pushRequest(r, laneNew, now)
	}
	return nil
}

// getRecord returns the record of a row's slot, whichever request it belongs to.
func (k *Link) getRecord(id uint32) *record {
	page := &k.records[exchange.GetSlot(id)/recordsPerPage]
	if *page == nil {
		*page = new([recordsPerPage]record)
	}
	return &(*page)[id%recordsPerPage]
}

// peekRecord is getRecord, but returns nil instead of allocating.
func (k *Link) peekRecord(id uint32) *record {
	if page := k.records[exchange.GetSlot(id)/recordsPerPage]; page != nil {
		return &page[id%recordsPerPage]
	}
	return nil
}

// findRecord returns nil unless the slot's latest request has this ID.
func (k *Link) findRecord(id uint32) *record {
	if found := k.peekRecord(id); found != nil && found.id == id && found.roundCount > 0 {
		return found
	}
	return nil
}

// sendEpoch sends the record unless the gateway has it.
func (k *Link) sendEpoch(epoch *membership.Epoch) {
	if slices.Contains(k.sentEpochs[:], epoch.Digest) {
		return
	}
	copy(k.sentEpochs[1:], k.sentEpochs[:])
	k.sentEpochs[0] = epoch.Digest
	k.outbox.AddInOrder(exchange.KindEpoch, exchange.Bytes(epoch.Encoded))
}

// sendMemberListSteps sends the steps that follow the gateway's list, in order (R7).
func (k *Link) sendMemberListSteps() {
	steps := k.loop.server.node.GetServingState().MemberListSteps
	for ; k.memberListVersion < uint64(len(steps)); k.memberListVersion++ {
		k.outbox.AddInOrder(exchange.KindMemberListStep, steps[k.memberListVersion])
	}
}

// updateBacklog sets and returns isBacklogged.
func (k *Link) updateBacklog() bool {
	isBacklogged := k.outbox.Sink.GetQueuedBytes() > backlogBytes
	if isBacklogged != k.isBacklogged.Load() {
		k.isBacklogged.Store(isBacklogged)
		k.loop.checkHeldRequestsSoon()
	}
	return isBacklogged
}
