package assembler

import (
	"fmt"
	"math/bits"
	"time"

	"github.com/rivenmoor/heptad/internal/base/fairqueue"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A request that its members leave undecided ends after readLifetime or, if it is a write or bulk, after
	// writeLifetime. A member holds a write for up to a minute.
	readLifetime  = 10 * time.Second
	writeLifetime = 70 * time.Second
	// bytesPerCost converts a request's size into units of a window.
	bytesPerCost = 4 << 10
	// maxReusedBytes bounds each buffer that an unused slot keeps.
	maxReusedBytes = 2 << 10
)

type requestState uint8

const (
	unused requestState = iota
	// queued waits for room in the windows.
	queued
	// open has been sent, and is undecided.
	open
	// decided and failed have had their reply. They wait for the remaining members, whose answers measure their health.
	decided
	failed
)

type requestKind uint8

const (
	readRequest requestKind = iota
	writeRequest
	// callRequest has only control, so its answers are notices.
	callRequest
)

// request is one slot. Its slices are reused.
type request struct {
	id        uint32
	state     requestState
	isChanged bool
	gateway   *Gateway
	host      *Host
	// share is that of the host at the arrival. openCost is the part of cost that it has been charged.
	share    *share
	openCost int

	// These come from the host.
	kind                          requestKind
	class                         wire.RequestClass
	queue                         queueIndex
	number                        uint64
	digest, epochDigest           wire.Digest
	content, credentials          []byte
	named, avoided                quorum.MemberSet
	quorumSize                    int
	wantsAllResults, isRepetition bool
	// isPlain reports small reads that wait for no block or worker, so their latency is that of the member.
	isPlain bool
	// isSkippable reports reads without control. A member that misses anything else needs a repair, which costs more.
	isSkippable bool
	// noticeBytes is the allowance that each asked member gets.
	noticeBytes, cost, retainedBytes int

	flow       *flow
	queueEntry fairqueue.Entry[*request]
	// maxWait is zero unless the request may wait for long. reportTime is when its host is next told of that.
	maxWait    time.Duration
	reportTime instant

	// endTime is the latest time of the current state. firstAnswerTime is never before that answer.
	arrivalTime, startTime, firstAnswerTime, finishTime, endTime instant
	// members is by member index.
	members []askedMember
	rounds
	sharing
	tally tally
}

// askedMember is one member's part in a request.
type askedMember struct {
	// floor is the block as of which its first answer was evaluated, and updateSequence the last that its updates cover.
	floor, updateSequence, highestAskedSequence uint64
	// askTime is when it was first asked, and resultDeadline when the results that it owes are overdue.
	askTime, resultDeadline instant
	account                 exchange.Account
	// alignedTo has the members as of whose floors it was asked.
	alignedTo                           quorum.MemberSet
	pendingCount, rowCount, updateCount uint8
}

// handleRequest returns an error only if the request has no number by which to refuse it.
func (h *Host) handleRequest(payload []byte) error {
	g := h.gateway
	header, content := &g.scratch.request, &g.scratch.content
	*header = wire.HostRequest{}
	if err := header.UnmarshalVTUnsafe(payload); err != nil {
		return fmt.Errorf("%w: request: %w", exchange.ErrMalformed, err)
	}
	g.statistics.RequestCount++
	readCount, err := exchange.DecodeContent(header.Content, content)
	named, quorumSize := quorum.MemberSet(header.Members), int(header.QuorumSize)
	var r *request
	switch {
	case err != nil && content.Number == 0:
		return err
	case err != nil, len(header.Credentials) != named.GetCount()*exchange.CredentialSize, quorumSize < 1:
		h.sendEnd(content.Number, wire.EndReason_END_REASON_INVALID)
		return nil
	case (named & g.statistics.LinkedMembers).GetCount() < quorumSize:
		h.sendEnd(content.Number, wire.EndReason_END_REASON_UNREACHABLE)
		return nil
	case h.canRetain(len(header.Content)):
		r = g.requests.acquireRequest()
	}
	if r == nil {
		h.sendEnd(content.Number, wire.EndReason_END_REASON_OVERLOADED)
		return nil
	}
	r.initialize(h, header, content, readCount)
	r.admit()
	return nil
}

func (r *request) initialize(h *Host, header *wire.HostRequest, content *wire.RequestContent, readCount int) {
	g := h.gateway
	r.state, r.gateway, r.host, r.rounds = queued, g, h, rounds{source: -1, quorumTime: never}
	r.sharing = sharing{}
	r.class, r.number, r.epochDigest = content.Class, content.Number, wire.Digest{}
	copy(r.epochDigest[:], header.EpochDigest)
	r.content, r.credentials = append(r.content[:0], header.Content...), append(r.credentials[:0], header.Credentials...)
	r.named, r.avoided = quorum.MemberSet(header.Members), quorum.MemberSet(header.AvoidedMembers)
	r.quorumSize, r.wantsAllResults, r.share = int(header.QuorumSize), header.AsksForAllResults, h.share
	if content.MinSequence != 0 && r.class != wire.RequestClass_REQUEST_CLASS_BULK {
		r.class = classWaiting
	} else if header.FetchesKeys && r.class == smallWrites && readCount > 0 {
		r.class = classKeyFetches
	}
	r.isRepetition = header.IsRepetition
	r.applyWaitLimit(header, content)
	if r.queue = queueIndex(r.class); r.isRepetition && r.class == wire.RequestClass_REQUEST_CLASS_READ {
		r.queue = repeatedReads
	} else if r.isRepetition && r.class == smallWrites && readCount > 0 {
		r.queue = repeatedKeyChecks
	}
	r.isPlain = r.class == wire.RequestClass_REQUEST_CLASS_READ && readCount > 0
	r.isSkippable = readCount > 0 && len(content.Control) == 0
	r.noticeBytes = noticeBytesPerRequest + noticeBytesPerControlByte*len(content.Control)
	r.cost = max(1, readCount) + len(r.content)/bytesPerCost
	switch {
	case readCount > 0:
		r.kind = readRequest
	case len(content.Write) > 0:
		r.kind, readCount = writeRequest, 1
	default:
		r.kind = callRequest
	}
	r.arrivalTime, r.firstAnswerTime = g.now, never
	r.members = append(r.members[:0], make([]askedMember, bits.Len64(header.Members))...)
	r.tally.reset(readCount)
	r.recordHeldKeys(header.HeldKeys)
	h.openRequestCount++
	h.share.slotCount++
	r.chargeBytes(len(r.content))
}

func (r *request) markChanged() {
	if !r.isChanged {
		r.isChanged, r.gateway.changedRequests = true, append(r.gateway.changedRequests, r)
	}
}

// advance acts on the request's answers and timers.
func (r *request) advance() {
	r.gateway.requests.cancelWake(r)
	switch r.state {
	case queued:
		r.waitForRoom()
	case open:
		r.advanceOpen()
	case decided, failed:
		r.waitForRemainingMembers()
	case unused:
	}
}

func (r *request) fail(reason wire.EndReason) {
	r.host.sendEnd(r.number, reason)
	r.finish(failed)
}

func (r *request) finish(state requestState) {
	r.state, r.finishTime, r.endTime = state, r.gateway.now, r.gateway.now+maxLatency
	if r.wantsAllResults {
		r.endTime = r.gateway.now + exchange.FloorLifetime
	}
	r.endFetches()
	r.host.openRequestCount--
	r.chargeBytes(-r.retainedBytes)
	r.content, r.tally.data = trimBuffer(r.content), trimBuffer(r.tally.data)
	r.waitForRemainingMembers()
}

// trimBuffer empties a buffer, and drops a large one.
func trimBuffer[Element any](buffer []Element) []Element {
	if cap(buffer) > maxReusedBytes {
		return nil
	}
	return buffer[:0]
}

// waitForRemainingMembers frees the slot once every member has answered, or at endTime.
func (r *request) waitForRemainingMembers() {
	g := r.gateway
	if r.getUnanswered() != 0 && g.now < r.endTime {
		g.requests.wakeAt(r, r.endTime)
		return
	}
	for member := range r.getUnanswered().All() {
		l := g.links[member]
		if l.windows[r.class].openCost -= r.cost; r.isPlain {
			l.health.recordLatency(maxLatency)
		}
	}
	if r.state == decided && r.kind != callRequest {
		agreeing, outvoted := r.tally.compareMembers()
		if r.kind == writeRequest {
			g.statistics.OutvotedWriteCount += uint64(outvoted.GetCount())
		} else {
			g.statistics.OutvotedReadCount += uint64(outvoted.GetCount())
		}
		for member := range r.asked.All() {
			g.links[member].health.recordAgreement(g.now, agreeing.Has(member))
		}
		if r.source >= 0 && r.asked.Has(r.source) && r.delivering.Has(r.source) {
			g.links[r.source].health.recordSource(g.now, true)
		}
	}
	r.tally.releaseMemory()
	r.leaveShare()
	r.state, r.host = unused, nil
	g.requests.releaseRequest(r)
}

// forgetMember takes the end of a member's link. Its statements still count, but it has lost the request's record.
func (r *request) forgetMember(member int) {
	if r.asked.Has(member) {
		for _, set := range [...]*quorum.MemberSet{&r.asked, &r.pending, &r.updating, &r.owing} {
			set.Remove(member)
		}
		r.lost.Add(member)
		r.markChanged()
	}
}

// getCredential returns nil for a member that the request does not name.
func (r *request) getCredential(member int) []byte {
	if !r.named.Has(member) {
		return nil
	}
	rank := (r.named & (1<<member - 1)).GetCount()
	return r.credentials[rank*exchange.CredentialSize:][:exchange.CredentialSize]
}
