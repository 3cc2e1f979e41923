package host

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

var (
	errInvalidTag = errors.New("its tag was invalid, or the gateway has altered it")
	errUnbound    = errors.New("the channel has no unexpired binding")
)

// HandleMessage takes a message from a gateway. After an error, the driver closes the connection.
func (h *Host) HandleMessage(now time.Time, connection *Connection, message []byte) error {
	h.now, connection.receiveTime = now, now
	for len(message) > 0 && connection.isConnected() {
		kind, payload, rest, err := exchange.CutItem(message)
		if err == nil {
			err = h.handleItem(connection, kind, payload)
		}
		if err != nil {
			return fmt.Errorf("item from the gateway: %w", err)
		}
		message = rest
	}
	return nil
}

func (h *Host) handleItem(connection *Connection, kind exchange.Kind, payload []byte) (err error) {
	switch kind {
	case exchange.KindDecision:
		var decision wire.Decision
		if err = decision.UnmarshalVTUnsafe(payload); err == nil {
			h.handleDecision(connection, &decision)
		}
	case exchange.KindNotice:
		var notice wire.Notice
		if err = notice.UnmarshalVTUnsafe(payload); err == nil {
			h.handleNotice(connection, &notice)
		}
	case exchange.KindMissingKey:
		var missing wire.MissingKey
		if err = missing.UnmarshalVTUnsafe(payload); err == nil {
			h.handleMissingKey(connection, &missing)
		}
	case exchange.KindRequestEnd:
		var end wire.RequestEnd
		if err = end.UnmarshalVTUnsafe(payload); err == nil {
			h.handleRequestEnd(connection, &end)
		}
	case exchange.KindRequestQueued:
		var report wire.RequestQueued
		if err = report.UnmarshalVTUnsafe(payload); err == nil {
			h.handleRequestQueued(connection, &report)
		}
	case exchange.KindReachability:
		var reachability wire.Reachability
		if err = reachability.UnmarshalVTUnsafe(payload); err == nil {
			h.handleReachability(connection, quorum.MemberSet(reachability.LinkedMembers))
		}
	case exchange.KindHandshake:
		var part wire.HandshakePart
		if err = part.UnmarshalVTUnsafe(payload); err == nil {
			h.handleHandshakePart(connection, &part)
		}
	case exchange.KindEpoch:
		if epoch, err := h.DecodeEpoch(payload); err == nil { // A decision that names another record does not count (R3).
			connection.addEpoch(epoch)
		}
	default:
	}
	return err
}

// handleRequestEnd fails nothing and stops no timer (F3).
func (h *Host) handleRequestEnd(connection *Connection, end *wire.RequestEnd) {
	if end.Number == h.sessions.changeNumber && end.Reason == wire.EndReason_END_REASON_OVERLOADED {
		h.sessions.changeNumber = 0
		for member := range (h.channels.open & h.voters).All() {
			h.scheduleRepair(member)
		}
	}
	for _, b := range h.batches {
		if r := b.findRequest(end.Number); r != nil && r.connection == connection && !r.isEnded && !h.renewWait(b, r) {
			if r.isEnded, r.endReason = true, end.Reason; r.isRefused() {
				h.budget.refusalTime = h.now
			}
			if r.isRefused() && !b.isRepetition {
				connection.firstCopyRefusalTime = h.now
			}
			r.needsResend = r.needsResend || end.Reason == wire.EndReason_END_REASON_NO_QUORUM
			h.applyReadRefusals(b, r, false)
		}
	}
}

// DecodeEpoch decodes an epoch record of this cluster and member list. It does not retain encoded.
func (h *Host) DecodeEpoch(encoded []byte) (*membership.Epoch, error) {
	if h.epoch != nil && bytes.Equal(h.epoch.Encoded, encoded) {
		return h.epoch, nil
	}
	if len(encoded) > wire.MaxEpochBytes {
		return nil, fmt.Errorf("%w: %d bytes, limit %d", membership.ErrInvalidEpoch, len(encoded), wire.MaxEpochBytes)
	}
	return membership.DecodeEpoch(bytes.Clone(encoded), h.config.ClusterID, h.members)
}

// findEpoch returns the record with this digest that the request has named or its connection has carried, or nil.
func (r *request) findEpoch(digest []byte) *membership.Epoch {
	if len(digest) == 0 || (r.epoch != nil && bytes.Equal(r.epoch.Digest[:], digest)) {
		return r.epoch
	}
	for _, epoch := range r.connection.epochs {
		if epoch != nil && bytes.Equal(epoch.Digest[:], digest) {
			return epoch
		}
	}
	return nil
}

// adoptEpoch takes one that a quorum has named.
func (h *Host) adoptEpoch(epoch *membership.Epoch) {
	if h.epoch == nil || epoch.Number > h.epoch.Number {
		h.epoch = epoch
	}
}

func (h *Host) handleDecision(connection *Connection, decision *wire.Decision) {
	for _, b := range h.batches {
		r := b.findRequest(decision.Number)
		switch {
		case r == nil, r.connection != connection, r.isPrelude, b.control != nil:
			continue
		case b.attempt != nil:
			h.handleWriteDecision(b, r, decision)
		case decision.Index < uint32(len(r.slots)):
			h.handleReadDecision(b, r, decision)
		}
		return
	}
}

// verifyTags returns the voters whose tags on the decision count, and the epoch that they name (Q2). A read needs a
// binding to the member's voting key in that epoch. A write needs any, because its signature is by that key (Q3).
func (h *Host) verifyTags(r *request, decision *wire.Decision, isWrite bool) (quorum.MemberSet, *membership.Epoch) {
	stating, epoch := quorum.MemberSet(decision.Members), r.findEpoch(decision.EpochDigest)
	if len(decision.Tags) != stating.GetCount()*exchange.TagSize || len(decision.Result) > wire.MaxReplicaMessageBytes {
		h.statistics.MalformedReplyCount++
		return 0, nil
	}
	if epoch == nil {
		h.statistics.WrongEpochReplyCount++
		return 0, nil
	}
	claim := exchange.Claim{
		RequestDigest: r.digest, Index: uint8(decision.Index), EpochDigest: epoch.Digest,
		LastChange: decision.LastChange, ResultDigest: exchange.ComputeResultDigest(decision.Result),
	}
	digest, tags, counted := claim.ComputeDigest(), decision.Tags, quorum.MemberSet(0)
	for member := range stating.All() {
		tag := tags[:exchange.TagSize]
		if tags = tags[exchange.TagSize:]; !(r.members & h.voters).Has(member) {
			continue
		}
		state := &h.channels.members[member]
		switch c := state.channel; {
		case !c.key.VerifyTag(&digest, tag):
			state.lastErr = errInvalidTag
			h.statistics.ForgedRecordCount++
		case !c.isBound(h.now):
			state.lastErr = errUnbound
			h.replaceInvalidBinding(member)
		case !isWrite && !c.isBoundToVoter(h.now, epoch, member):
			state.lastErr = quorum.ErrInactiveKey
			h.statistics.InactiveKeyReplyCount++
			h.replaceInvalidBinding(member)
		case isWrite && c.hasInvalidBinding: // The earlier binding suffices for it, but may not for a read.
			counted.Add(member)
		default:
			h.recordAnswer(member)
			counted.Add(member)
		}
	}
	return counted, epoch
}

// rejectDecision has the request repeated without the members that did not count. That accuses nobody, because the
// gateway may have altered their tags.
func (h *Host) rejectDecision(r *request, uncounted quorum.MemberSet) {
	r.needsResend = true
	h.statistics.UnconfirmedReadCount++
	r.connection.gateway.avoidMembers(h.now, uncounted&r.members, h.members.GetVoterCount()-h.members.GetQuorumSize())
}

func (h *Host) handleReadDecision(b *batch, r *request, decision *wire.Decision) {
	slot := int(r.slots[decision.Index])
	if r.decided.has(slot) && b.probe == nil {
		return
	}
	counted, epoch := h.verifyTags(r, decision, false)
	if b.probe != nil && quorum.MemberSet(decision.Members).GetCount() == 1 {
		b.probe.recordStatement(counted, epoch, decision)
		return
	}
	if !h.hasQuorum(counted) {
		if epoch == nil { // No member's tag was checked.
			counted = ^quorum.MemberSet(0)
		}
		h.rejectDecision(r, quorum.MemberSet(decision.Members)&^counted)
		return
	}
	hadProgress := b.hasProgress
	h.adoptEpoch(epoch)
	h.recordDecision(b, r, slot)
	if o := b.operations[slot]; o != nil && b.probe != nil {
		b.probe.recordQuorum(counted, epoch, decision)
	} else if o != nil {
		h.completeRead(o.read, decision, epoch)
	}
	if !hadProgress { // Skips count only beside progress.
		h.applyReadRefusals(b, r, false)
	}
}

func (h *Host) handleWriteDecision(b *batch, r *request, decision *wire.Decision) {
	if r.decided.has(0) || r.needsResend || decision.Index != 0 { // A gateway must not cause more signature checks.
		return
	}
	counted, epoch := h.verifyTags(r, decision, true)
	stating := quorum.MemberSet(decision.Members)
	switch {
	case epoch == nil:
		h.rejectDecision(r, 0)
	case !h.hasQuorum(counted):
		h.rejectDecision(r, stating&^counted)
	case b.openCount == 0: // The other request of the batch has a receipt.
		h.recordDecision(b, r, 0)
	default:
		outcome, invalid := h.assembleReceipt(b, r, decision, counted)
		if outcome == nil {
			h.rejectDecision(r, invalid)
			return
		}
		h.adoptEpoch(epoch)
		h.recordDecision(b, r, 0)
		h.writes.ApplyOutcome(b.attempt, outcome)
		for _, o := range b.operations {
			if o != nil { // It needs its certificate chain.
				o.moveToFront(o.getSessionFlow())
			}
		}
	}
}

// assembleReceipt returns the outcome (W3), or else the counted members whose signatures are invalid.
func (h *Host) assembleReceipt(
	b *batch, r *request, decision *wire.Decision, counted quorum.MemberSet,
) (outcome *quorum.WriteOutcome, invalid quorum.MemberSet) {
	proof := &wire.RangeProof{}
	if wire.DecodeBounded(bytes.Clone(decision.Result), proof) != nil {
		h.statistics.MalformedReplyCount++
		return nil, 0
	}
	collector := quorum.NewWrite(h.config.ClusterID, h.members, h.verifier, b.attempt.Request)
	epoch := r.findEpoch(proof.GetExecuted().GetEpochDigest())
	signatures, reply := decision.Signatures, wire.WriteReply{Proof: proof}
	for member := range quorum.MemberSet(decision.Members).All() {
		signature, size := protowire.ConsumeBytes(signatures)
		if size < 0 {
			break
		}
		if signatures = signatures[size:]; !counted.Has(member) {
			continue
		}
		reply.Signature = signature
		if rejected, err := collector.HandleReply(member, epoch, &reply); errors.Is(err, membership.ErrInvalidSignature) {
			h.channels.members[rejected].lastErr = err
			h.statistics.InvalidSignatureReplyCount++
			invalid.Add(rejected)
		} else if err != nil {
			h.statistics.MalformedReplyCount++
		}
	}
	return collector.GetOutcome(), invalid
}
