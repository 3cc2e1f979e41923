package host

import (
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// slotSet is a set of slots of a batch.
type slotSet [wire.MaxFrameLength / 64]uint64

func (s *slotSet) add(slot int)      { s[slot/64] |= 1 << (slot % 64) }
func (s *slotSet) has(slot int) bool { return s[slot/64]>>(slot%64)&1 == 1 }

// request is one transmission of a batch (Q1).
type request struct {
	// connection is nil unless the request was sent, and its connection has not ended.
	connection *Connection
	number     uint64
	digest     wire.Digest
	class      wire.RequestClass
	// members were asked, on the channels that they still have.
	members quorum.MemberSet
	// avoidedCount is how many members it has asked the gateway to avoid.
	avoidedCount int
	// epoch is the one that the request names, or nil.
	epoch     *membership.Epoch
	sendTime  time.Time
	byteCount int
	// maxWait is wire.HostRequest.MaxWaitMs. queuedTime, unless it is zero, is that of the last wire.RequestQueued.
	maxWait    time.Duration
	queuedTime time.Time
	// slots holds the batch's slot for each read of the request.
	slots   []uint8
	decided slotSet
	// refusals holds, for each read in turn, a wire.RefusalReason per member. It is nil before the first.
	refusals []uint8
	// answered have replied to a call on a bound channel.
	answered quorum.MemberSet

	// isEnded and endReason are the gateway's word.
	endReason wire.EndReason
	isEnded   bool
	// wasShed is its word that a member has rejected the request for its load.
	wasShed bool
	// needsResend is set if a request with another number, proofs or avoided members may succeed.
	needsResend bool
	hasProofs   bool
	// isPrelude is set if the request only proves sessions, because members take no large one without a session.
	isPrelude bool
}

func (r *request) isPending() bool { return r.connection != nil && !r.isEnded }

func (r *request) isRefused() bool {
	return r.isEnded && r.endReason == wire.EndReason_END_REASON_OVERLOADED
}

// encoder holds the parts of one request. Hosts of one process share encoders, which makes each smaller.
type encoder struct {
	content wire.RequestContent
	control wire.RequestControl
	request wire.HostRequest
	// proofBytes is the size of control.Sessions.
	proofBytes int
	// subscriptionBytes is the size of control.Subscriptions.
	subscriptionBytes           int
	reads, encoded, credentials []byte
}

// maxPooledBytes keeps the buffer of a large write from staying in memory.
const maxPooledBytes = exchange.MaxSmallContentBytes

var encoders = sync.Pool{New: func() any { return &encoder{} }}

func acquireEncoder() *encoder { return encoders.Get().(*encoder) }

func (e *encoder) release() {
	if cap(e.encoded) <= maxPooledBytes {
		heldKeys := e.request.HeldKeys[:0]
		*e = encoder{reads: e.reads[:0], encoded: e.encoded[:0], credentials: e.credentials[:0]}
		e.request.HeldKeys = heldKeys
		encoders.Put(e)
	}
}

// selectMembers returns those that a request for the batch would ask now.
func (h *Host) selectMembers(b *batch) quorum.MemberSet {
	if b.control != nil {
		return b.getCalledMembers() & h.channels.open
	}
	return h.channels.open & h.voters
}

// sendRequest overwrites r with a request for the open operations of the batch.
func (h *Host) sendRequest(b *batch, r *request, connection *Connection) {
	e := acquireEncoder()
	defer e.release()
	isRepeated := b.isRepetition || b.original.number != 0 && !b.race.isSample
	followsPrelude := r.isPrelude && !b.isRepetition
	*r = request{connection: connection, members: h.selectMembers(b), epoch: h.epoch, sendTime: h.now, slots: r.slots[:0]}
	e.content.Class, e.content.IsDelayed, e.content.AsksForLoad = laneLimits[b.lane.kind].class, b.isDelayed, r == &b.spare
	e.request.QuorumSize, e.request.AsksForAllResults = uint32(h.members.GetQuorumSize()), b.probe != nil
	e.request.IsRepetition, e.request.FetchesKeys = isRepeated, b.lane.kind == keyFetches
	h.proveSessions(e, b, r.members, false)
	if isRepeated || b.control != nil || b.probe != nil { // The answer may depend on any of the members.
		h.proveSessions(e, b, r.members, true)
	}
	switch {
	case b.attempt != nil:
		h.encodeWrite(e, b, isRepeated && !followsPrelude)
	case b.control != nil:
		h.encodeCalls(e, b, r)
	default:
		h.encodeReads(e, b, r)
	}
	if b.isBacklog && r != &b.spare { // A standby learns of a saturation only from small reads.
		e.content.Class = wire.RequestClass_REQUEST_CLASS_BULK
	}
	r.byteCount = len(e.content.Reads) + len(e.content.Write) + e.proofBytes + e.subscriptionBytes
	if r.byteCount > maxAnonymousBytes && !h.hasQuorum(h.channels.authenticated&r.members) {
		e.content.Reads, e.content.Write, r.byteCount, r.isPrelude = nil, nil, e.proofBytes, true
		e.content.Class, e.control.Subscriptions = wire.RequestClass_REQUEST_CLASS_SESSION, nil
	}
	e.allowWaiting(b, r)
	check := h.attachWatchCheck(e, b, r)
	h.encodeRequest(e, r)
	connection.outbox.Add(exchange.KindRequest, &e.request)
	if check != nil {
		check.original = *r
		check.original.slots = nil
		h.startTimers(check)
	}
}

// maxAnonymousBytes leaves room for the rest of the content.
const maxAnonymousBytes = exchange.MaxAnonymousContentBytes - 2<<10

// encodeRequest completes e.request for the connection and the members of r, and gives r its number and digest.
func (h *Host) encodeRequest(e *encoder, r *request) {
	content := &e.content
	r.hasProofs = len(e.control.Sessions) > 0
	if r.hasProofs {
		h.proveChannels(e, r.members)
		if content.Class == wire.RequestClass_REQUEST_CLASS_READ || content.Class == wire.RequestClass_REQUEST_CLASS_WRITE {
			content.Class = wire.RequestClass_REQUEST_CLASS_SESSION
		}
	}
	if size := e.control.SizeVT(); size > 0 {
		content.Control = wire.AppendEncoded(nil, &e.control, size)
	}
	if len(content.Reads)+len(content.Write)+len(content.Control) > maxAnonymousBytes {
		content.Class = wire.RequestClass_REQUEST_CLASS_BULK
	}
	count := &h.requestCounts[exchange.GetWindowIndex(content.Class)]
	*count++
	content.Number, content.MemberListVersion = exchange.BuildRequestNumber(content.Class, *count), h.members.Version
	content.NamesHintRoute = len(h.sessions.subscriptions) > 0 && r.connection == h.gateways.current
	e.encoded = wire.AppendEncoded(e.encoded, content, content.SizeVT())
	r.number, r.class, r.digest = content.Number, content.Class, exchange.ComputeRequestDigest(e.encoded)
	for member := range r.members.All() {
		c := h.channels.members[member].channel
		e.credentials = c.key.AppendCredential(e.credentials, c.id, c.bindingVersion, &r.digest)
	}
	e.request.Content, e.request.Members, e.request.Credentials = e.encoded, uint64(r.members), e.credentials
	e.request.AvoidedMembers = uint64(r.connection.gateway.getAvoidedMembers(h.now))
	r.avoidedCount = quorum.MemberSet(e.request.AvoidedMembers).GetCount()
	if r.epoch != nil {
		e.request.EpochDigest = r.epoch.Digest[:]
	}
	if content.NamesHintRoute && h.hasQuorum(r.members) {
		r.connection.isHintRoute = true
	}
	if h.hasQuorum(r.members&h.channels.authenticated) || (r.hasProofs && h.hasQuorum(r.members)) {
		r.connection.isAnnounced = true
	}
	h.sendTime = h.now
	h.counters.RequestCount++
}

// findRequest returns the request of the batch with this number, if that can still be answered.
func (b *batch) findRequest(number uint64) *request {
	switch {
	case b.state == batchOver:
		return nil
	case b.original.number == number && b.original.connection != nil:
		return &b.original
	case b.spare.number == number && b.spare.connection != nil:
		return &b.spare
	}
	return nil
}
