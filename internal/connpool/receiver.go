package connpool

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/transport"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxRetainedFramingBytes bounds the rest of the frame that a result keeps alive. The caller's value
// aliases the result, and one member could pad the frame to megabytes.
const maxRetainedFramingBytes = 4 << 10

var errUnbound = errors.New("the channel has no unexpired binding")

// refusalError is one replica's unsigned refusal.
type refusalError struct{ refusal *wire.Refusal }

func (e refusalError) Error() string {
	reason := strings.ToLower(strings.TrimPrefix(e.refusal.GetReason().String(), "REFUSAL_REASON_"))
	return fmt.Sprintf("refused: reason=%s detail=%.200q", reason, e.refusal.GetDetail())
}

func getRefusalReason(err error) wire.RefusalReason {
	var refused refusalError
	errors.As(err, &refused)
	return refused.refusal.GetReason()
}

// receiver holds the state of one connection that only its reading goroutine uses.
type receiver struct {
	link      *link
	conn      *transport.Conn
	binding   *membership.Binding // The latest.
	boundKeys boundKeys
	// epochs holds the last records received, newest first. A record for another member list is nil.
	epochs [wire.RetainedEpochCount]*membership.Epoch
	// statedMembers is the latest member list to which the replica has sent the steps, or nil.
	statedMembers *membership.MemberList
}

func (r *receiver) receiveFrames() error {
	var message wire.ReplicaMessage
	for {
		frame, err := r.conn.ReadFrame()
		if err != nil {
			return err
		}
		if err := wire.DecodeReplicaMessage(frame, &message); err != nil {
			return fmt.Errorf("decode a frame of %d bytes: %w", len(frame), err)
		}
		if answer := message.GetReadAnswer(); answer != nil && len(frame)-len(answer.Result) > maxRetainedFramingBytes {
			answer.Result = bytes.Clone(answer.Result)
		}
		if err := r.handleMessage(&message, time.Now()); err != nil {
			return err
		}
	}
}

func (r *receiver) handleMessage(message *wire.ReplicaMessage, now time.Time) error {
	var received reply
	switch body := message.Body.(type) {
	case *wire.ReplicaMessage_Binding:
		r.boundKeys = boundKeys{}
		return r.handleBinding(body.Binding, now)
	case *wire.ReplicaMessage_NextBinding:
		return r.handleBinding(body.NextBinding, now)
	case *wire.ReplicaMessage_Epoch:
		epoch, _ := r.link.pool.DecodeEpoch(body.Epoch) // Replies that name a nil record do not count (R3).
		copy(r.epochs[1:], r.epochs[:])
		r.epochs[0] = epoch
		return nil
	case *wire.ReplicaMessage_MemberListUpdate:
		return r.handleMemberListUpdate(body.MemberListUpdate, now)
	case *wire.ReplicaMessage_ResumptionToken:
		r.link.storeResumptionToken(uint32(message.RequestId), body.ResumptionToken)
		return nil
	case *wire.ReplicaMessage_Hints:
		r.link.pool.watches.handleHints(r.link.member, body.Hints)
		return nil
	case *wire.ReplicaMessage_ReadAnswer:
		received = r.buildBoundReply(body.ReadAnswer.GetEpochDigest(), now)
		received.boundKey = r.selectBoundKey(received.epoch, now)
		received.answer, received.relayedAnswers = body.ReadAnswer, message.RelayedAnswers
	case *wire.ReplicaMessage_WriteReply:
		received = r.buildBoundReply(body.WriteReply.GetProof().GetExecuted().GetEpochDigest(), now)
		received.write = body.WriteReply
	case *wire.ReplicaMessage_StatusReport:
		received.status = body.StatusReport
	case *wire.ReplicaMessage_AuditPage:
		received.auditPage = body.AuditPage
	case *wire.ReplicaMessage_BackupPart:
		received.backup = body.BackupPart
	case *wire.ReplicaMessage_Refusal:
		received.err = refusalError{body.Refusal}
	}
	r.deliverReply(message.RequestId, message.GetRefusal(), received, now)
	return nil
}

// handleBinding ends the connection on an invalid binding: the replica would not send another.
func (r *receiver) handleBinding(encoded *wire.Binding, now time.Time) error {
	binding, err := r.verifyBinding(encoded, now)
	if err != nil {
		return err
	}
	r.binding = binding
	r.boundKeys.add(binding)
	r.link.mutex.Lock()
	defer r.link.mutex.Unlock()
	r.link.publishRoute(r.boundKeys)
	return nil
}

func (r *receiver) verifyBinding(encoded *wire.Binding, now time.Time) (*membership.Binding, error) {
	binding, err := membership.VerifyRebinding(r.link.chains, r.binding, r.link.pool.config.ClusterID, r.conn.GetExporterValue(), encoded, now)
	if err == nil && binding.Member != r.link.member {
		return nil, fmt.Errorf("%w: member=%d, expected %d", membership.ErrInvalidBinding, binding.Member, r.link.member)
	}
	return binding, err
}

// buildBoundReply checks the binding, as K3 requires at every message.
func (r *receiver) buildBoundReply(epochDigest []byte, now time.Time) reply {
	if !r.boundKeys.hasAnyKey(now) {
		return reply{err: errUnbound}
	}
	for _, epoch := range r.epochs {
		if epoch != nil && string(epoch.Digest[:]) == string(epochDigest) {
			return reply{epoch: epoch}
		}
	}
	return reply{}
}

// selectBoundKey returns the member's active key in epoch if the connection is bound to it, or nil (R3).
func (r *receiver) selectBoundKey(epoch *membership.Epoch, now time.Time) []byte {
	if epoch == nil || !r.boundKeys.hasKey(epoch.GetActiveKey(r.link.member), now) {
		return nil
	}
	return epoch.GetActiveKey(r.link.member)
}

func (r *receiver) deliverReply(requestID uint64, refusal *wire.Refusal, received reply, now time.Time) {
	l := r.link
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.silentSince, l.pingTime = time.Time{}, time.Time{}
	if requestID == l.sampleID {
		l.sampleID = 0
		if requestID != 0 && received.err == nil {
			l.pool.recordRoundTrip(l.member, now.Sub(l.sampleTime))
		}
	}
	if session, isOpen := l.sessions[uint32(requestID)]; isOpen && requestID&openSessionFlag != 0 {
		// Without a credential, the next request opens the session again.
		session.credential, session.refusal = nil, refusal
		l.sessions[uint32(requestID)] = session
		return
	}
	request, isPending := l.pending[requestID]
	if !isPending {
		return
	}
	delete(l.pending, requestID)
	if refusal.GetReason() == wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED {
		number := request.call.session.number
		if session, isOpen := l.sessions[number]; isOpen {
			if session.refusal != nil {
				received.err = refusalError{session.refusal}
			}
			l.sessions[number] = openedSession{session: session.session, refusal: session.refusal}
		}
	}
	received.index = request.index
	request.call.deliver(received)
}
