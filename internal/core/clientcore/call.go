package clientcore

import (
	"cmp"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Call is one request to one member: a status, a ping, a check of an issuer or of watches, or a part of an audit log or a
// backup. It is sent once.
type Call struct {
	Operation
	Member  int
	Message *wire.ClientMessage
	// Reply is set at the completion unless Err is. The member chooses its body.
	Reply *wire.ReplicaMessage
	// Epoch is set if Reply is an issuer_admission or watch_status, and the connection is bound to the member's active key in it (R6, R10).
	Epoch *membership.Epoch

	request []sentRequest
	// requestID is zero unless StartQuorumCalls has chosen it.
	requestID uint64
}

// StartCall dials the member at once if it is not connected. session is nil for a message that needs none.
func (h *Host) StartCall(now time.Time, session *Session, call *Call) {
	if h.now, call.session = now, session; session == nil {
		call.session = &Session{isClosed: true} // It is never proved.
	} else {
		h.recordUse(session)
	}
	h.callCount++
	if l := h.links[call.Member]; l.conn != nil {
		h.sendCall(l, call)
	} else {
		l.calls = append(l.calls, call)
		h.startDial(l)
	}
}

// StartQuorumCalls is StartCall without a session, for one call per voter. A gateway holds the replies until a quorum's have come.
func (h *Host) StartQuorumCalls(now time.Time, calls []*Call) {
	requestID := h.newRequestID(0, h.getUsableMembers().GetCount())
	for _, call := range calls {
		call.requestID = requestID
		h.StartCall(now, nil, call)
	}
}

// IsTransferring reports that parts of a long message are crossing the connection to member.
func (h *Host) IsTransferring(now time.Time, member int) bool {
	h.now = now
	return h.findTransferringMembers(1<<member, progressLifetime) != 0
}

// CancelCall is Cancel for a call.
func (h *Host) CancelCall(call *Call) {
	h.Cancel(&call.Operation)
	h.forgetRequests(call.request)
}

func (h *Host) sendCall(l *link, call *Call) {
	if !call.isDone {
		h.openSession(l, call.session)
		call.request = []sentRequest{h.sendRequest(l, call.Message, cmp.Or(call.requestID, h.newRequestID(0, 1)), call)}
	}
}

func (c *Call) handleReply(h *Host, l *link, message *wire.ReplicaMessage, err error) {
	if GetRefusalReason(err) == wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED && c.session.handleLapse(l.member) != 0 {
		err = refusalError{Refusal: c.session.getLink(l.member).refusal}
	}
	if c.isDone {
		return
	}
	epochDigest := message.GetIssuerAdmission()
	if epochDigest == nil {
		epochDigest = message.GetWatchStatus().GetEpochDigest()
	}
	if c.Reply = message; epochDigest != nil {
		answer := &wire.FrameAnswer{Member: uint32(l.member), EpochDigest: epochDigest}
		epoch := l.conn.findEpoch(answer.EpochDigest)
		if err = quorum.CheckAnswer(h.members, epoch, answer, func() bool { return l.conn.boundKeys.hasKey(epoch, int(answer.Member), h.now) }); err == nil {
			c.Epoch = epoch
		}
	}
	h.completeOperation(&c.Operation, err)
}
