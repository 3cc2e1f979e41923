package host

import (
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// MaxCheckDelay is how long a watch check waits for the next request, if the host has sent one within that time (H2).
const MaxCheckDelay = 300 * time.Millisecond

var errUnreachable = errors.New("the gateway has no link to the member")

// Call is a request to one member: its status, a check of an issuer or of watches, or a part of an audit log or a
// backup. A refusal or an unreachable member ends it.
type Call struct {
	Operation
	Member int
	// Reply is set at the completion unless Err is. The member chooses its fields.
	Reply *wire.MemberMessage
	// Epoch is set for an issuer admission or a watch status, if the channel is bound to the member's key in it (R6, R10).
	Epoch *membership.Epoch
}

// StartCalls sends control, which has a call or a watch check, to the members of the calls in one request. Without
// either it only proves the session, which is nil for a request that needs none. Several calls must include a quorum.
// The host sets the session number in control.
func (h *Host) StartCalls(now time.Time, session *Session, control *wire.RequestControl, group ...*Call) {
	h.now = now
	b := h.newBatch(h.lanes[calls])
	b.control, b.startTime, b.subscriptionVersion = control, now, h.sessions.subscriptionVersion
	for _, call := range group {
		call.call = call
		h.startOperation(&call.Operation, session, b.lane)
		h.addOperation(b, &call.Operation, 0)
	}
	h.budget.recordFirstCopy()
	if control.WatchCheck != nil {
		h.sessions.lastCheck = control.WatchCheck
	}
	if current := h.gateways.current; control.WatchCheck != nil && current != nil && !h.hasWithheldHints() {
		current.withheldMembers = 0 // The failures of links at different times must not add up.
	}
}

func (b *batch) isSingleCall() bool { return b.control != nil && len(b.operations) == 1 }

func (b *batch) getCalledMembers() (members quorum.MemberSet) {
	for _, o := range b.operations {
		if o != nil {
			members.Add(o.call.Member)
		}
	}
	return members
}

func (b *batch) findCall(member int) *Call {
	for _, o := range b.operations {
		if o != nil && o.call.Member == member {
			return o.call
		}
	}
	return nil
}

// prepareCalls reports whether an unsent batch of calls can be sent now.
func (h *Host) prepareCalls(b *batch) bool {
	if b.isSingleCall() {
		return h.prepareSingleCall(b)
	}
	if !h.gateways.current.isConnected() || !h.hasQuorum(h.channels.open) || h.selectMembers(b) == 0 {
		return false
	}
	if b.control.WatchCheck == nil {
		return true
	}
	isBusy := b.startTime.Sub(h.lanes[gets].sendTime) < MaxCheckDelay
	return !h.hasUnsentChanges() && (!isBusy || h.isDue(b.startTime.Add(MaxCheckDelay)))
}

// prepareSingleCall starts one handshake on each gateway for a member without a channel. Those are part of the call's
// first copy, and their failure ends it.
func (h *Host) prepareSingleCall(b *batch) bool {
	call, g := b.operations[0].call, &h.gateways
	if !g.current.isConnected() {
		if err := h.describeUnreachableGateways(call.startTime); err != nil {
			h.completeOperation(&call.Operation, err)
			h.endBatch(b)
		}
		return false
	}
	if h.channels.getTrusted().Has(call.Member) {
		return true
	}
	first, second := h.findHandshake(g.current, call.Member), h.findHandshake(g.standby, call.Member)
	switch {
	case b.handshakeCount == 0:
		b.handshakeCount++
		if first == nil {
			h.startHandshake(g.current, call.Member)
		}
		h.scheduleDeadline(h.now.Add(handshakeTimeout))
	case first != nil && !h.isDue(first.startTime.Add(handshakeTimeout)):
	case b.handshakeCount == 1 && g.standby.isConnected() && g.standby.linked.Has(call.Member):
		b.handshakeCount++
		if second == nil {
			h.startHandshake(g.standby, call.Member)
		}
	case first != nil || second != nil:
		g.isStandbyNeeded, g.isCallOverdue = true, true
	case h.channels.open.Has(call.Member):
		return true
	default:
		h.completeOperation(&call.Operation, h.channels.members[call.Member].getHandshakeError())
		h.endBatch(b)
	}
	return false
}

func (h *Host) encodeCalls(e *encoder, b *batch, r *request) {
	e.control.Call, e.control.WatchCheck = b.control.Call, b.control.WatchCheck
	if b.isSingleCall() {
		e.request.QuorumSize = 1
	}
	e.request.QuorumSize = min(e.request.QuorumSize, uint32(r.members.GetCount()))
	switch call := b.control.Call.(type) {
	case *wire.RequestControl_AuditFetch:
		call.AuditFetch.Session = b.operations[0].session.credential.number
		e.content.Class = wire.RequestClass_REQUEST_CLASS_BULK
	case *wire.RequestControl_BackupFetch:
		call.BackupFetch.Session = b.operations[0].session.credential.number
		e.content.Class = wire.RequestClass_REQUEST_CLASS_BULK
	case nil:
		if b.control.WatchCheck != nil {
			e.content.Class = wire.RequestClass_REQUEST_CLASS_READ
		} else {
			e.content.AsksForLoad = true // The member may have nothing else to say.
		}
	}
	if r.epoch != nil {
		e.control.EpochDigest = r.epoch.Digest[:]
	}
}

// attachWatchCheck adds a waiting check to the first request of a batch of gets, and returns the check's batch or nil.
func (h *Host) attachWatchCheck(e *encoder, b *batch, r *request) *batch {
	isFirstGet := b.lane.kind == gets && b.state == batchUnsent && r == &b.original && b.probe == nil && !r.isPrelude
	if !isFirstGet || b.isRepetition || h.lanes[calls].batchCount == 0 || h.hasUnsentChanges() {
		return nil
	}
	for _, check := range h.batches {
		if check.state == batchUnsent && check.control.GetWatchCheck() != nil && check.openCount > 0 {
			e.control.WatchCheck = check.control.WatchCheck
			if r.epoch != nil {
				e.control.EpochDigest = r.epoch.Digest[:]
			}
			return check
		}
	}
	return nil
}

// advanceCalls reports whether a sent batch of calls is exempt from F1 for now.
func (h *Host) advanceCalls(b *batch) bool {
	if b.hasProgress { // The calls that remain wait for their members or their callers.
		return true
	}
	if !b.isSingleCall() || !b.original.isEnded && !b.original.needsResend {
		return false
	}
	call, standby := b.operations[0].call, h.gateways.standby
	isUnreachable := b.original.isEnded && b.original.endReason == wire.EndReason_END_REASON_UNREACHABLE
	switch {
	case h.channels.suspect.Has(call.Member) && b.resendCount == 0:
		b.state, b.resendCount, b.handshakeCount = batchUnsent, 1, 0
		h.scheduleDeadline(h.now)
	case b.spare.isPending():
		return b.state != batchOverdue
	case !isUnreachable: // Its timeout or its caller's repetition finds a better gateway.
		return h.failRefusedCall(b, call)
	case b.spare.connection == nil && standby.isConnected() && standby.linked.Has(call.Member):
		h.sendCopy(b, false)
	default:
		h.completeOperation(&call.Operation, errUnreachable)
		h.endBatch(b)
	}
	return true
}

// failRefusedCall reports whether it has ended a call that both gateways have given up.
func (h *Host) failRefusedCall(b *batch, call *Call) bool {
	if !b.spare.isEnded {
		return false
	}
	refusal := &wire.Refusal{Reason: wire.RefusalReason_REFUSAL_REASON_OVERLOADED, Detail: "reported by two gateways"}
	h.completeOperation(&call.Operation, hostapi.RefusalError{Refusal: refusal})
	h.endBatch(b)
	return true
}

// rejectCall takes the gateway's word that the member has not looked at the request.
func (h *Host) rejectCall(b *batch, r *request, member int, rejection wire.Rejection) {
	if b.findCall(member) != nil && b.isSingleCall() {
		r.needsResend = r.needsResend || rejection == wire.Rejection_REJECTION_UNKNOWN_CHANNEL
	}
}

// hasReply reports whether message has what control asks for.
func hasReply(control *wire.RequestControl, message *wire.MemberMessage) bool {
	switch control.Call.(type) {
	case *wire.RequestControl_Status:
		return message.StatusReport != nil
	case *wire.RequestControl_AuditFetch:
		return message.AuditPage != nil
	case *wire.RequestControl_BackupFetch:
		return message.BackupPart != nil
	case *wire.RequestControl_IssuerCheck:
		return len(message.IssuerAdmission) > 0
	}
	if control.WatchCheck != nil {
		return message.WatchStatus != nil
	}
	return message.Load != nil || len(message.Sessions) > 0
}

func (h *Host) handleCallNotice(b *batch, r *request, member int, message *wire.MemberMessage) {
	hasResult := hasReply(b.control, message)
	if !hasResult && message.Refusal == nil {
		return
	}
	epoch, err := h.findCallEpoch(r, member, message)
	if r.answered.Has(member) {
		return
	}
	if b.isSingleCall() || (hasResult && epoch != nil) {
		r.answered.Add(member)
	}
	if b.isSingleCall() { // It says nothing about a quorum.
		r.decided.add(0)
	} else if h.hasQuorum(r.answered) && !r.decided.has(0) {
		h.recordDecision(b, r, 0)
	}
	if status := message.WatchStatus; status != nil && !status.HasEqualSet {
		if b.subscriptionVersion == h.sessions.subscriptionVersion {
			h.scheduleRepair(member)
		}
	}
	if b.control.WatchCheck != nil && reportsLostState(message) {
		h.forgetSessions(member)
		h.scheduleRepair(member)
	}
	call := b.findCall(member)
	if call == nil {
		return
	}
	if hasResult {
		h.recordAnswer(member)
		call.Reply, call.Epoch = message, epoch
	} else {
		err = hostapi.RefusalError{Refusal: h.explainRefusal(r, member, call.session, message.Refusal, message)}
	}
	h.completeOperation(&call.Operation, err)
}

// findCallEpoch returns the epoch that an issuer admission or a watch status names, or why that does not count (R3).
func (h *Host) findCallEpoch(r *request, member int, message *wire.MemberMessage) (*membership.Epoch, error) {
	digest := message.IssuerAdmission
	if len(digest) == 0 {
		digest = message.WatchStatus.GetEpochDigest()
	}
	if len(digest) == 0 {
		return nil, nil
	}
	epoch := r.findEpoch(digest)
	if epoch == nil && len(message.Epoch) > 0 {
		epoch, _ = h.DecodeEpoch(message.Epoch)
	}
	if epoch == nil || string(epoch.Digest[:]) != string(digest) {
		return nil, fmt.Errorf("%w: epoch_digest=%.32x", quorum.ErrWrongEpoch, digest)
	}
	if !h.channels.members[member].channel.isBoundToVoter(h.now, epoch, member) {
		return nil, fmt.Errorf("%w: epoch=%d", quorum.ErrInactiveKey, epoch.Number)
	}
	return epoch, nil
}
