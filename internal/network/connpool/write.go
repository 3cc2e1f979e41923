package connpool

import (
	"context"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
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
	rewindSequence := s.loadRewindSequence(ctx)
	pool, owner := s.pool, acquireWaiter(ctx)
	defer owner.release()
	write := &clientcore.Write{
		Transaction: payload.Transaction, MembershipCommand: payload.MembershipCommand, IsCommand: !payload.IsData,
		Lifetime: maxSignedLifetime, OutcomeTimeout: maxWriteLifetime - maxSignedLifetime, RewindSequence: rewindSequence,
	}
	write.CallerDeadline, _ = ctx.Deadline()
	if !write.CallerDeadline.IsZero() && payload.SettleTimeout <= 0 {
		write.Deadline = write.CallerDeadline.Add(deadlineMargin)
	}
	if write.Owner = owner; payload.SettleTimeout > 0 {
		write.Lifetime = min(write.Lifetime-deadlineMargin, payload.SettleTimeout) + deadlineMargin
		var cancel context.CancelFunc
		owner.ctx, cancel = context.WithCancel(ctx)
		defer func() { cancel() }() // The write is done by then, so OnFirstSend cannot run.
		write.OnFirstSend = func() {
			cancel()
			owner.ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), payload.SettleTimeout)
		}
	}
	now := pool.lockHost()
	if err := s.CheckOpen(); err != nil {
		pool.mutex.Unlock()
		return WriteOutcome{}, err
	}
	pool.host.StartWrite(now, s.core, write)
	if err := pool.unlockAndWait(now, owner, func() error {
		pool.host.Cancel(&write.Operation)
		kind := ErrNoQuorum
		if write.WasSent() {
			kind = ErrOutcomeUnknown
		}
		return fmt.Errorf("%w: %w (%s)", kind, DescribeContextEnd(owner.ctx), pool.host.DescribeMembers())
	}); err != nil {
		return WriteOutcome{}, err
	}
	if write.Err == nil {
		return WriteOutcome{WriteOutcome: write.Outcome, Index: write.Index, Result: &write.Result}, nil
	}
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if !write.WasSent() {
		return WriteOutcome{}, write.Err
	}
	if write.Result.Code == wire.Code_CODE_PAST_DEADLINE {
		pool.rewind.isKnown.Store(false)
	}
	return WriteOutcome{}, fmt.Errorf("%w: %w (%s)", ErrOutcomeUnknown, write.Err, pool.host.DescribeMembers())
}
