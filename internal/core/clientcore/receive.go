package clientcore

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// maxReplyBytes exceeds the longest write reply by half, and is five times that of a full frame's statements.
	maxReplyBytes         = 64 << 10
	maxRefusalDetailBytes = 512
)

var errUnbound = errors.New("the channel has no unexpired binding")

// HandleMessage retains message, which was decoded from byteCount bytes. It returns an error if the driver
// must close the connection.
func (h *Host) HandleMessage(now time.Time, member int, message *wire.ReplicaMessage, byteCount int) error {
	h.now, h.messageBytes = now, byteCount
	l := h.links[member]
	conn := l.conn
	if conn == nil {
		return l.lastErr
	}
	conn.silenceTime, conn.pingTime = time.Time{}, time.Time{}
	if message.RequestId == 0 && message.GetPong() { // The replica has not yet read all that was sent to it.
		conn.progressTime = now
	}
	switch body := message.Body.(type) {
	case *wire.ReplicaMessage_Binding:
		conn.boundKeys = boundKeys{}
		return h.handleBinding(l, body.Binding)
	case *wire.ReplicaMessage_NextBinding:
		return h.handleBinding(l, body.NextBinding)
	case *wire.ReplicaMessage_Epoch:
		if len(body.Epoch) > wire.MaxEpochBytes {
			return fmt.Errorf("%w: %d bytes, limit %d", membership.ErrInvalidEpoch, len(body.Epoch), wire.MaxEpochBytes)
		}
		copy(conn.epochs[1:], conn.epochs[:])
		conn.epochs[0], _ = h.DecodeEpoch(body.Epoch) // Replies that name a nil record do not count (R3).
	case *wire.ReplicaMessage_MemberListUpdate:
		return h.handleMemberListUpdate(l, body.MemberListUpdate)
	case *wire.ReplicaMessage_ReadUpdate:
		h.handleReadUpdate(l, body.ReadUpdate)
	case *wire.ReplicaMessage_Hints:
		if conn.boundKeys.hasAnyKey(now) { // A channel key alone is not the member (K3).
			h.effects.Hints = append(h.effects.Hints, Hints{Member: member, Hints: body.Hints})
		}
	case *wire.ReplicaMessage_DataKeyHint:
		h.effects.DataKeyHints = append(h.effects.DataKeyHints, DataKeyHint{Member: member, DataKeyHint: body.DataKeyHint})
	case *wire.ReplicaMessage_Refusal:
		// Each session keeps its last refusal, which therefore must not retain the message.
		detail := body.Refusal.GetDetail()
		detail = strings.Clone(detail[:min(len(detail), maxRefusalDetailBytes)])
		body.Refusal = &wire.Refusal{Reason: body.Refusal.GetReason(), WriteIndex: body.Refusal.GetWriteIndex(), Detail: detail}
		if body.Refusal.Reason.NeedsBinding() && !conn.boundKeys.hasAnyKey(now) { // A channel key alone must fail no request (K3).
			body.Refusal.Reason = wire.RefusalReason_REFUSAL_REASON_NOT_SERVING
		}
		h.handleReply(l, message)
	default:
		h.handleReply(l, message)
	}
	if len(conn.pending) > 0 {
		conn.silenceTime = now
	}
	return nil
}

func (h *Host) handleReply(l *link, message *wire.ReplicaMessage) {
	if message.RequestId&openSessionFlag != 0 {
		if session := l.conn.sessions[uint32(message.RequestId>>channel.RequestFlagBitCount)]; session != nil {
			if l.lastErr = session.handleOpenReply(l.member, message); l.lastErr == nil && session.open.Has(l.member) {
				h.authenticated.Add(l.member)
			}
		}
		return
	}
	if message.RequestId&readFlag != 0 {
		h.selectors[message.RequestId/bulkFlag%2].RecordResponse(h.now, l.member)
	}
	handler := l.conn.pending[message.RequestId]
	if handler == nil {
		if message.RequestId&readFlag != 0 && message.GetReadReply() != nil {
			h.recordLateAnswer(l.member, message.RequestId)
		}
		return
	}
	delete(l.conn.pending, message.RequestId)
	if refusal := message.GetRefusal(); refusal != nil {
		if refusal.Reason != wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED || l.lastErr == nil { // The refusal of the proof says more.
			l.lastErr = refusalError{Refusal: refusal}
		}
		handler.handleReply(h, l, nil, refusalError{Refusal: refusal})
	} else {
		handler.handleReply(h, l, message, nil)
	}
}

// checkReplySize rejects the current message if it has more than maxReplyBytes besides resultBytes. A frame
// retains its replies while it waits for others.
func (h *Host) checkReplySize(l *link, resultBytes int) (err error) {
	if h.messageBytes-resultBytes > maxReplyBytes {
		err = fmt.Errorf("%w: %d bytes besides requested results, limit %d", quorum.ErrMalformedReply, h.messageBytes-resultBytes, maxReplyBytes)
		h.recordRejection(l, err)
	}
	return err
}

// handleBinding ends the connection on an invalid binding: the replica would not send another.
func (h *Host) handleBinding(l *link, encoded *wire.Binding) error {
	binding, err := h.verifyBinding(l, encoded)
	if err == nil {
		l.conn.binding = binding
		l.conn.boundKeys.add(binding)
	}
	return err
}

func (h *Host) verifyBinding(l *link, encoded *wire.Binding) (*membership.Binding, error) {
	if !l.bindingLimiter.AllowN(h.now, 1) {
		return nil, fmt.Errorf("the replica sends more than %d bindings per second", bindingsPerSecond)
	}
	binding, err := membership.VerifyRebinding(l.chains, l.conn.binding, h.config.ClusterID, l.conn.Exporter, encoded, h.now)
	if err == nil && binding.Member != l.member {
		return nil, fmt.Errorf("%w: member=%d, expected %d", membership.ErrInvalidBinding, binding.Member, l.member)
	}
	return binding, err
}

// DecodeEpoch decodes an epoch record of this cluster and member list.
func (h *Host) DecodeEpoch(encoded []byte) (*membership.Epoch, error) {
	if last := h.lastEpoch; last != nil && last.MemberList == h.members && string(last.Encoded) == string(encoded) {
		return last, nil
	}
	epoch, err := membership.DecodeEpoch(bytes.Clone(encoded), h.config.ClusterID, h.members) // Receipts must not retain a padded message.
	if err == nil {
		h.lastEpoch = epoch
	}
	return epoch, err
}

// findEpoch returns nil unless the connection has carried the record.
func (c *connection) findEpoch(digest []byte) *membership.Epoch {
	for _, epoch := range c.epochs {
		if epoch != nil && string(epoch.Digest[:]) == string(digest) {
			return epoch
		}
	}
	return nil
}

// recordRejection takes the reason for which a reply on the member's own connection does not count. No
// correct member sends a malformed reply or a wrong signature, whatever its lag.
func (h *Host) recordRejection(l *link, err error) {
	switch l.lastErr = err; {
	case err == nil, errors.Is(err, errUnbound):
	case errors.Is(err, quorum.ErrWrongEpoch):
		h.statistics.WrongEpochReplyCount++
	case errors.Is(err, quorum.ErrInactiveKey):
		h.statistics.InactiveKeyReplyCount++
	case errors.Is(err, membership.ErrInvalidSignature):
		h.statistics.InvalidSignatureReplyCount++
		l.counters.ForgedCount++
	default:
		h.statistics.MalformedReplyCount++
		l.counters.ForgedCount++
	}
}

// DescribeMembers lists the members that have failed or owe a reply, for an error message.
func (h *Host) DescribeMembers() string {
	descriptions := []string{fmt.Sprintf("%d of %d must match", h.members.GetQuorumSize(), h.members.GetVoterCount())}
	if notice := h.describeUnconfirmedList(); notice != "" {
		descriptions = append(descriptions, notice)
	}
	for _, member := range h.members.GetVoters() {
		if l, name := h.links[member], h.members.Members[member].Name; l.lastErr != nil {
			descriptions = append(descriptions, fmt.Sprintf("%s: %v", name, l.lastErr))
		} else if l.conn == nil || !l.conn.silenceTime.IsZero() {
			descriptions = append(descriptions, name+": no reply")
		}
	}
	return strings.Join(descriptions, "; ")
}
