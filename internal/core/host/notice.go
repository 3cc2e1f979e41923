package host

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

const maxRefusalDetailBytes = 512

// handleNotice applies what a member tells the host. A notice may follow the end of its request, and a gateway may
// replay it. So only a notice of an open request can fail an operation.
func (h *Host) handleNotice(connection *Connection, notice *wire.Notice) {
	if notice.Member >= wire.MaxMemberCount || !h.channels.open.Has(int(notice.Member)) {
		return
	}
	member := int(notice.Member)
	c := h.channels.members[member].channel
	if notice.Rejection != wire.Rejection_REJECTION_NONE {
		h.handleRejection(connection, member, notice)
		return
	}
	if digest := exchange.ComputeNoticeDigest(notice.Number, notice.Message); !c.key.VerifyTag(&digest, notice.Tag) {
		if notice.Number == 0 || c.firstNumbers.precedes(notice.Number) { // Otherwise it is from the previous channel.
			h.statistics.ForgedRecordCount++
		}
		return
	}
	message := &wire.MemberMessage{}
	if err := wire.DecodeBounded(bytes.Clone(notice.Message), message); err != nil {
		h.channels.members[member].lastErr = err
		h.channels.members[member].counters.ForgedCount++
		h.statistics.MalformedReplyCount++
		return
	}
	isLatest := notice.Number != 0 && c.noticeNumbers.advance(notice.Number)
	if message.Bindings != nil {
		h.handleBindings(member, message.Bindings)
	}
	if c.isBound(h.now) {
		h.handleHints(connection, member, message)
	}
	h.limitRefusals(member, message)
	isKnown := false
	for _, b := range h.batches {
		if r := b.findRequest(notice.Number); r != nil && r.members.Has(member) {
			isKnown = true
			h.handleBatchNotice(b, r, member, message)
		}
	}
	h.handleSessionResults(member, message.Sessions, isKnown || isLatest)
	if !isKnown && isLatest && reportsLostState(message) {
		h.forgetSessions(member) // The notice does not say which.
		h.scheduleRepair(member)
	}
	if message.MemberListUpdate != nil {
		h.handleMemberListUpdate(member, message.MemberListUpdate)
	}
}

// handleRejection takes the gateway's word that a member has not looked at a request. The channel stays in use.
func (h *Host) handleRejection(connection *Connection, member int, notice *wire.Notice) {
	state := &h.channels.members[member]
	if !state.channel.firstNumbers.precedes(notice.Number) {
		return
	}
	reason := strings.ToLower(strings.TrimPrefix(notice.Rejection.String(), "REJECTION_"))
	state.lastErr = fmt.Errorf("the gateway reports a rejection: reason=%s", reason)
	if notice.Rejection == wire.Rejection_REJECTION_UNKNOWN_CHANNEL {
		h.channels.suspect.Add(member)
		h.scheduleRepair(member)
	}
	for _, b := range h.batches {
		r := b.findRequest(notice.Number)
		if r == nil || r.connection != connection {
			continue
		}
		r.wasShed = r.wasShed || notice.Rejection == wire.Rejection_REJECTION_OVERLOADED
		if b.control != nil {
			h.rejectCall(b, r, member, notice.Rejection)
		}
	}
}

// limitRefusals replaces the refusals of a message by bounded copies, and disarms those that need a binding (R8).
func (h *Host) limitRefusals(member int, message *wire.MemberMessage) {
	state := &h.channels.members[member]
	limitReason := func(reason wire.RefusalReason) wire.RefusalReason {
		if reason.NeedsBinding() && !state.channel.isBound(h.now) { // A channel key alone must fail no request (K3).
			return wire.RefusalReason_REFUSAL_REASON_NOT_SERVING
		}
		return reason
	}
	limitRefusal := func(refusal *wire.Refusal) *wire.Refusal {
		if refusal == nil {
			return nil
		}
		detail := strings.Clone(refusal.Detail[:min(len(refusal.Detail), maxRefusalDetailBytes)])
		refusal = &wire.Refusal{Reason: limitReason(refusal.Reason), WriteIndex: refusal.WriteIndex, Detail: detail}
		state.recordRefusal(refusal)
		return refusal
	}
	message.ReadRefusals = message.ReadRefusals[:min(len(message.ReadRefusals)&^1, 2*wire.MaxFrameLength)]
	for index := 1; index < len(message.ReadRefusals); index += 2 {
		message.ReadRefusals[index] = byte(limitReason(wire.RefusalReason(message.ReadRefusals[index])))
	}
	if count := len(message.ReadRefusals); count > 0 {
		state.recordRefusal(&wire.Refusal{Reason: wire.RefusalReason(message.ReadRefusals[count-1])})
	}
	message.Refusal = limitRefusal(message.Refusal)
	message.Sessions = message.Sessions[:min(len(message.Sessions), exchange.MaxSessionProofCount)]
	for _, result := range message.Sessions {
		result.Refusal = limitRefusal(result.Refusal)
	}
}

// recordRefusal keeps a refusal for error messages. That of a proof says more than the lapse that follows from it.
func (m *memberState) recordRefusal(refusal *wire.Refusal) {
	isLapse := refusal.Reason == wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED
	if !isLapse || hostapi.GetRefusal(m.lastErr) == nil {
		m.lastErr = hostapi.RefusalError{Refusal: refusal}
	}
}

// reportsLostState reports a member that lacks a session or a subscription which the request did not try to open.
func reportsLostState(message *wire.MemberMessage) bool {
	if len(message.Sessions) > 0 {
		return false
	}
	const lapsed = wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED
	for index := 1; index < len(message.ReadRefusals); index += 2 {
		if wire.RefusalReason(message.ReadRefusals[index]) == lapsed {
			return true
		}
	}
	return message.Refusal.GetReason() == lapsed || message.SubscriptionRefusal.GetReason() == lapsed
}

// explainRefusal returns the member's refusal of an operation of session, or nil. It takes that of the operation
// itself, which may be nil. The refusal of the session's proof in the same notice says more than a lapse.
func (h *Host) explainRefusal(
	r *request, member int, session *Session, refusal *wire.Refusal, message *wire.MemberMessage,
) *wire.Refusal {
	isLapse := refusal.GetReason() == wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED
	if session == nil || (!isLapse && (refusal != nil || !r.isPrelude)) {
		return refusal
	}
	for _, result := range message.Sessions {
		if result.Session == session.credential.number && result.Refusal != nil {
			return result.Refusal
		}
	}
	if isLapse {
		session.credential.open.Remove(member)
	}
	if isLapse && !h.isLikelyRefused(session) {
		h.scheduleRepair(member)
	}
	return refusal
}

func (h *Host) handleBatchNotice(b *batch, r *request, member int, message *wire.MemberMessage) {
	if r == &b.spare && message.Load != nil && h.channels.members[member].channel.isBound(h.now) {
		b.race.recordLoad(member, message.Load, h.getBaseTimeout())
	}
	switch {
	case b.control != nil:
		h.handleCallNotice(b, r, member, message)
	case b.attempt != nil:
		h.applyWriteRefusal(b, member, h.explainRefusal(r, member, b.getWriteSession(), message.Refusal, message))
	default:
		h.handleReadRefusals(b, r, member, message)
	}
}

func (h *Host) handleReadRefusals(b *batch, r *request, member int, message *wire.MemberMessage) {
	record := func(index int, refusal *wire.Refusal) {
		o := b.operations[r.slots[index]]
		if o == nil {
			return
		}
		if refusal = h.explainRefusal(r, member, o.session, refusal, message); refusal != nil {
			h.recordReadRefusal(r, index, member, refusal.Reason)
		}
	}
	for entries := message.ReadRefusals; len(entries) > 0; entries = entries[2:] {
		if index := int(entries[0]); index < len(r.slots) {
			record(index, &wire.Refusal{Reason: wire.RefusalReason(entries[1])})
		}
	}
	for index := 0; index < len(r.slots) && (message.Refusal != nil || r.isPrelude); index++ {
		record(index, message.Refusal)
	}
	h.applyReadRefusals(b, r, false)
}

// handleHints passes on each message with hints once. It also notes a member whose count shows that the current gateway
// has withheld some.
func (h *Host) handleHints(connection *Connection, member int, message *wire.MemberMessage) {
	c, expectedCount := h.channels.members[member].channel, message.HintCount
	if message.Hints != nil {
		if c.hintWindow == nil {
			c.hintWindow = &exchange.ReplayWindows{}
		}
		if !c.hintWindow.Accept(message.HintCount << 1) {
			return
		}
		expectedCount--
		h.effects.Hints = append(h.effects.Hints, Hints{Member: member, Hints: message.Hints})
	}
	if connection != h.gateways.current || (message.Hints == nil && message.WatchStatus == nil) {
		return
	}
	if expectedCount > c.hintCount && connection.hintingMembers.Has(member) {
		connection.withheldMembers.Add(member)
	}
	c.hintCount = max(c.hintCount, message.HintCount)
	connection.hintingMembers.Add(member) // Its earlier hints may have been lost with another connection.
}
