package connpool

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// maxWriteLifetime is the distance of a request's deadline (W1). An earlier context deadline
	// shortens it, which frees the replicas' record sooner; deadlineMargin covers clock skew.
	maxWriteLifetime = 2 * time.Minute
	deadlineMargin   = 35 * time.Second

	minWriteRetryInterval = 20 * time.Millisecond
	// A write without a receipt goes to every replica again at these growing intervals.
	minResendInterval = time.Second
	maxResendInterval = 4 * time.Second
	// maxUnansweredResends is how often an attempt that no replica has executed is sent unchanged.
	maxUnansweredResends = 2

	// MaxPayloadBytes is the longest encoded transaction that fits a request with any chain.
	MaxPayloadBytes = wire.MaxRequestBytes - wire.MaxChainLength*wire.MaxCertificateBytes - 1<<10
)

var errPastDeadline = errors.New("the request's deadline has passed")

// Payload is what a request asks for. Exactly one field is set.
type Payload struct {
	Transaction, MembershipCommand []byte
}

// WriteOutcome is a recorded outcome and the attempt that its receipt covers.
type WriteOutcome struct {
	*quorum.WriteOutcome
	Request *operation.Request
}

// writer is the state of one write, over all its attempts.
type writer struct {
	*call
	payload       Payload
	requestNumber uint64
	deadline      time.Time
	collector     *quorum.Write
	attempts      []*operation.Request

	// The rest describes the current attempt.
	request           *operation.Request
	credential        *credentialState
	firstRequestIndex int // In call.requests.
	resendCount       int
	// failed are to be asked again. unknownSigner lack the chain. refusing will never accept it.
	failed, unknownSigner, refusing, notAdmitted quorum.MemberSet
}

// Write sends a request to every replica and returns its recorded outcome, which may be a
// rejection. After ErrOutcomeUnknown the request may have executed, or may until its deadline (W5).
// Any other error means that it was not sent.
func (s *Session) Write(ctx context.Context, payload Payload) (*WriteOutcome, error) {
	if err := s.CheckOpen(); err != nil {
		return nil, err
	}
	if ctx.Err() != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoQuorum, context.Cause(ctx))
	}
	s.pool.counters.writes.Add(1)
	w := &writer{
		call:          s.startCall(),
		payload:       payload,
		requestNumber: s.lastRequestNumber.Add(1),
		deadline:      time.Now().Add(maxWriteLifetime),
	}
	defer w.finish()
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && deadline.Add(deadlineMargin).Before(w.deadline) {
		w.deadline = deadline.Add(deadlineMargin)
	}
	outcome, err := w.collectReceipt(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: %w (%s)", ErrOutcomeUnknown, err, w.describeMembers())
	}
	return outcome, nil
}

func (w *writer) collectReceipt(ctx context.Context) (*WriteOutcome, error) {
	w.startCollection()
	retryInterval, resendInterval := minWriteRetryInterval, minResendInterval
	resendTime := time.Now().Add(resendInterval)
	w.timer.Reset(retryInterval)
	for {
		replies, isTimeout, err := w.waitForReplies(ctx)
		for _, received := range replies {
			w.handleReply(received)
		}
		outcome := w.collector.GetOutcome()
		if outcome != nil && outcome.Result.IsRecorded {
			digest := wire.Digest(outcome.Receipt.Proof.RequestDigest)
			if digest == w.request.Digest {
				w.credential.isInLog.Store(true)
			}
			w.session.pool.counters.outvotedWrites.Add(uint64(w.collector.GetOutvotedMembers().GetCount()))
			index := slices.IndexFunc(w.attempts, func(attempt *operation.Request) bool { return attempt.Digest == digest })
			return &WriteOutcome{WriteOutcome: outcome, Request: w.attempts[index]}, nil
		}
		if err == nil && w.hasOldMembers() {
			w.startCollection()
			retryInterval = minWriteRetryInterval
			w.timer.Reset(retryInterval)
			continue
		}
		if err == nil {
			err = w.handleRejection(outcome)
		}
		if err != nil {
			return nil, err
		}
		if !isTimeout {
			continue
		}
		now := time.Now()
		switch {
		case now.After(w.deadline):
			return nil, errPastDeadline
		case now.After(resendTime):
			w.resendRequest()
			resendInterval = min(2*resendInterval, maxResendInterval)
			resendTime = now.Add(resendInterval)
		default:
			w.sendRequest(w.failed)
		}
		retryInterval = min(2*retryInterval, maxRetryInterval)
		w.timer.Reset(retryInterval)
	}
}

// startCollection signs an attempt under the current member list. The receipt of an earlier attempt
// may belong to an earlier list, and the new one then gives the recorded outcome (W4).
func (w *writer) startCollection() {
	pool := w.session.pool
	members := pool.GetMembers()
	w.reset(members.GetQuorumSize())
	w.setMembers(members)
	w.collector = quorum.NewWrite(pool.config.ClusterID, members, pool.verifier)
	w.startAttempt(false)
}

func (w *writer) handleReply(received reply) {
	member := w.requests[received.index].Member
	if received.err == nil {
		w.lastErrors[member] = w.collector.HandleReply(quorum.WriteReply{
			Member: member, Epoch: received.epoch, Proof: received.write.GetProof(), Signature: received.write.GetSignature(),
		})
		w.session.pool.counters.countRejection(w.lastErrors[member])
		return
	}
	if received.index < w.firstRequestIndex {
		return
	}
	w.failed.Add(member)
	switch getRefusalReason(received.err) {
	case wire.RefusalReason_REFUSAL_REASON_UNKNOWN_SIGNER:
		w.unknownSigner.Add(member)
	case wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED:
		w.notAdmitted.Add(member)
		w.refusing.Add(member)
	case wire.RefusalReason_REFUSAL_REASON_INVALID, wire.RefusalReason_REFUSAL_REASON_PAST_DEADLINE, wire.RefusalReason_REFUSAL_REASON_DEADLINE_TOO_FAR:
		w.refusing.Add(member)
	default:
	}
}

// handleRejection reacts to an outcome that was not recorded, or to refusals by more than f members.
// It starts another attempt if a certificate could help, and otherwise returns why to stop.
func (w *writer) handleRejection(unrecorded *quorum.WriteOutcome) error {
	members := w.members
	lacksChain := w.request.Body.SignerChain == nil
	isNotAdmitted := w.notAdmitted.GetCount() >= members.GetQuorumSize() || unrecorded != nil && unrecorded.Result.Code == wire.Code_CODE_NOT_ADMITTED
	switch {
	case isNotAdmitted && (lacksChain || w.credential != w.session.credential.Load()),
		unrecorded == nil && lacksChain && w.unknownSigner.GetCount() > members.GetFaultCount():
		w.startAttempt(true)
	case isNotAdmitted:
		return ErrNotAdmitted
	case unrecorded != nil:
		return fmt.Errorf("the replicas did not record the request: code=%s", unrecorded.Result.Code)
	case w.refusing.GetCount() >= members.GetQuorumSize():
		return errors.New("a quorum of replicas refused the request")
	}
	return nil
}

// resendRequest signs a new attempt if the original signatures may be out of reach (W4).
func (w *writer) resendRequest() {
	w.session.pool.counters.resends.Add(1)
	if w.collector.GetRepliedMembers(w.request.Digest) != 0 || w.unknownSigner != 0 || w.resendCount == maxUnansweredResends {
		w.startAttempt(w.unknownSigner != 0)
		return
	}
	w.resendCount++
	w.sendRequest(^quorum.MemberSet(0))
}

func (w *writer) startAttempt(requiresChain bool) {
	w.credential = w.session.credential.Load()
	if requiresChain {
		w.credential.isInLog.Store(false)
	}
	body := &wire.RequestBody{
		SessionId:         w.session.id[:],
		RequestNumber:     w.requestNumber,
		DeadlineNs:        w.deadline.UnixNano(),
		Attempt:           uint32(len(w.attempts)),
		Transaction:       w.payload.Transaction,
		MembershipCommand: w.payload.MembershipCommand,
	}
	if requiresChain || !w.credential.isInLog.Load() {
		body.SignerChain = w.credential.Chain
	}
	w.request = operation.SignRequest(w.session.pool.config.ClusterID, w.credential.Signer, body)
	w.collector.AddAttempt(w.request.Digest)
	w.attempts = append(w.attempts, w.request)
	w.firstRequestIndex, w.resendCount = len(w.requests), 0
	w.unknownSigner, w.refusing, w.notAdmitted = 0, 0, 0
	w.sendRequest(^quorum.MemberSet(0))
}

func (w *writer) sendRequest(recipients quorum.MemberSet) {
	now, body := time.Now(), &wire.ClientMessage_Write{Write: w.request.Encoded}
	w.failed = 0
	for _, member := range w.members.GetVoters() {
		if recipients.Has(member) {
			w.send(quorum.ReadRequest{Member: member}, &wire.ClientMessage{Body: body}, now)
		}
	}
}
