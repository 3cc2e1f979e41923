package clientcore

import (
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

// Call is one request to one member whose reply counts toward no quorum: a status, a ping, or a part of an
// audit log or a backup. It is sent once.
type Call struct {
	Operation
	Member  int
	Message *wire.ClientMessage
	// Reply is set at the completion unless Err is. The member chooses its body.
	Reply *wire.ReplicaMessage

	request []sentRequest
}

// StartCall dials the member at once if it is not connected.
func (h *Host) StartCall(now time.Time, session *Session, call *Call) {
	h.now, call.session = now, session
	h.recordUse(session)
	h.callCount++
	if l := h.links[call.Member]; l.conn != nil {
		h.sendCall(l, call)
	} else {
		l.calls = append(l.calls, call)
		h.startDial(l)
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
		call.request = []sentRequest{{member: l.member, id: h.sendRequest(l, call.Message, 0, call)}}
	}
}

func (c *Call) handleReply(h *Host, l *link, message *wire.ReplicaMessage, err error) {
	if GetRefusalReason(err) == wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED && c.session.handleLapse(l.member) != 0 {
		err = refusalError{c.session.getLink(l.member).refusal}
	}
	if !c.isDone {
		c.Reply = message
		h.completeOperation(&c.Operation, err)
	}
}
