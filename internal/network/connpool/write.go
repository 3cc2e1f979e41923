package connpool

import (
	"context"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// No write takes effect later than maxWriteLifetime after it was first sent, although the host's clock may be
	// ahead of the replicas', and they accept a write until one more skew after its signed deadline (W7).
	maxWriteLifetime  = 2 * time.Minute
	maxSignedLifetime = 55 * time.Second
	// A context's deadline shortens the signed one, which frees the replicas' record sooner. deadlineMargin then covers
	// a host's clock that is behind.
	deadlineMargin = 35 * time.Second

	// MaxPayloadBytes is the longest encoded transaction that fits a request with any chain.
	MaxPayloadBytes = wire.MaxRequestBytes - wire.MaxChainLength*wire.MaxCertificateBytes - 1<<10
)

// Payload is what a request asks for. Exactly one of Transaction and MembershipCommand is set.
type Payload struct {
	Transaction, MembershipCommand []byte
	// IsData marks a transaction on keys. It may share a frame, and never delays the other writes.
	IsData bool
	// SettleTimeout, if positive, replaces the context from the moment when the request is first sent.
	SettleTimeout time.Duration
}

// WriteOutcome is a recorded outcome and the signatures on it.
type WriteOutcome struct {
	*quorum.WriteOutcome
	// Index is that of the write in Request.
	Index  int
	Result *wire.Result
}

// Write returns the recorded outcome of a request, which may be a rejection. After ErrOutcomeUnknown the
// request may have executed, or may until its deadline (W5). Any other error means that it was not sent.
func (s *Session) Write(ctx context.Context, payload Payload) (WriteOutcome, error) {
	request := writeRequest{
		Payload: payload, lifetime: maxSignedLifetime, outcomeTimeout: maxWriteLifetime - maxSignedLifetime,
		rewindSequence: s.loadRewindSequence(ctx),
	}
	if deadline, hasDeadline := ctx.Deadline(); payload.SettleTimeout > 0 {
		request.lifetime = min(request.lifetime-deadlineMargin, payload.SettleTimeout) + deadlineMargin
	} else if hasDeadline {
		request.deadline = deadline.Add(deadlineMargin)
	}
	return s.pool.driver.write(ctx, s, request)
}

// describeWriteFailure returns the error of a write that was sent and has failed with cause. code is that of its last
// result, if any.
func (p *Pool) describeWriteFailure(cause error, code wire.Code) error {
	if code == wire.Code_CODE_PAST_DEADLINE {
		p.rewind.isKnown.Store(false)
	}
	return fmt.Errorf("%w: %w (%s)", ErrOutcomeUnknown, cause, p.driver.describeMembers())
}
