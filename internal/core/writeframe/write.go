// Package writeframe has a host's rules for writes (W1 to W5): which share a frame, how an attempt is signed, and what
// its refusals and its outcome mean for each write. It has no I/O and no clock, and does not decide when to send.
package writeframe

import (
	"errors"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// writeOverheadBytes covers the fields of a framed write apart from its transaction and chain.
const writeOverheadBytes = 192

var errPastDeadline = errors.New("the request's deadline has passed")

// Signer is one certificate of a session. Its address identifies it.
type Signer struct {
	membership.Credential
	NotAfter time.Time
	// delegation is signed at its first use.
	delegation operation.Delegation
	// isInLog is set once a write that carried the chain has been recorded (W1).
	isInLog bool
	// isRefused lasts from a write that q replicas did not admit until one is recorded. Its writes travel
	// alone meanwhile, because each would make the replicas refuse a whole frame.
	isRefused bool
}

// Holder is the host's operation that contains a Write.
type Holder interface {
	// GetSigner returns the current certificate of the write's session.
	GetSigner() *Signer
	// IsDone reports that the write has completed or was canceled.
	IsDone() bool
}

// Write is one transaction or membership command, over all its attempts.
type Write struct {
	// Exactly one of these is set.
	Transaction, MembershipCommand []byte
	// Deadline is the last log time at which the write may execute (W1). With a Lifetime it may be zero, and the
	// first attempt moves it to at most that far ahead.
	Deadline time.Time
	Lifetime time.Duration
	// OutcomeTimeout is how long after Deadline new attempts still ask for a recorded outcome (W4).
	OutcomeTimeout time.Duration
	// RewindSequence is wire.RequestBody.RewindSequence, which is the same in every attempt.
	RewindSequence uint64
	// IsCommand gives the write a frame of its own, and selects the lane that no load of other writes delays.
	IsCommand bool
	// OnFirstSend, if set, is called when WasSent becomes true. It must not call the host.
	OnFirstSend func()

	// These are set at a completion without an error. The result is recorded, and may be a rejection.
	Outcome *quorum.WriteOutcome
	// Index is that of the write in Outcome.Request.
	Index  int
	Result wire.Result

	holder Holder
	// id is random, which is all that W2 needs of a session ID and a request number.
	id           [operation.SessionIDSize]byte
	attemptCount uint32
	// expiryIndex is in Ledger.sent.
	expiryIndex int
	// needsOwnFrame is set after a replica refused a frame because of this write.
	needsOwnFrame bool
}

// WasSent reports that the write may have executed, or may until its deadline (W5).
func (w *Write) WasSent() bool { return w.attemptCount > 0 }

// GetHolder returns the argument of Ledger.StartWrite.
func (w *Write) GetHolder() Holder { return w.holder }

// computeDeadline returns the deadline of an attempt at now.
func (w *Write) computeDeadline(now time.Time) time.Time {
	limit := now.Add(w.Lifetime)
	exceedsLimit := w.Deadline.IsZero() || limit.Before(w.Deadline)
	if w.Lifetime > 0 && !w.WasSent() && exceedsLimit {
		return limit
	}
	return w.Deadline
}

func (w *Write) getExpiryTime() time.Time { return w.Deadline.Add(w.OutcomeTimeout) }

// Builder collects the writes of one frame. The zero value is empty.
type Builder struct {
	Writes                    []*Write
	byteCount, operationCount int
	isFull                    bool
}

// AddWrite reports whether write has joined the frame, which fixes its deadline. The first write always does.
func (b *Builder) AddWrite(now time.Time, write *Write) bool {
	signer, deadline := write.holder.GetSigner(), write.computeDeadline(now)
	b.byteCount += len(write.Transaction) + writeOverheadBytes
	if !signer.isInLog {
		b.byteCount += signer.Chain.SizeVT()
	}
	b.operationCount += operation.CountOperations(write.Transaction)
	delegation := operation.Delegation{NotAfterNs: signer.NotAfter.UnixNano()}
	travelsAlone := write.IsCommand || write.needsOwnFrame || signer.isRefused || !delegation.CanSign(deadline.UnixNano())
	exceedsLimits := b.byteCount+writeOverheadBytes > wire.MaxWriteFrameBytes ||
		b.operationCount > wire.MaxOperationCount || len(b.Writes) == wire.MaxFrameLength
	b.isFull = b.isFull || travelsAlone || exceedsLimits
	if b.isFull && len(b.Writes) > 0 {
		return false
	}
	write.Deadline, b.Writes = deadline, append(b.Writes, write)
	return true
}

// IsFull reports that no further write can join.
func (b *Builder) IsFull() bool { return b.isFull }

// StartWrite prepares a write for its first frame.
func (l *Ledger) StartWrite(write *Write, holder Holder) {
	write.holder = holder
	_, _ = l.Random.Read(write.id[:]) // It cannot fail.
}

// EndWrite must follow the completion or cancellation of a write once.
func (l *Ledger) EndWrite(write *Write) {
	if write.WasSent() {
		lastIndex := len(l.sent) - 1
		last := l.sent[lastIndex]
		l.sent[write.expiryIndex], last.expiryIndex = last, write.expiryIndex
		l.sent = slices.Delete(l.sent, lastIndex, lastIndex+1)
	}
}

func (l *Ledger) recordFirstSend(write *Write) {
	if len(l.sent) == 0 || write.getExpiryTime().Before(l.expiryTime) {
		l.expiryTime = write.getExpiryTime()
	}
	write.expiryIndex, l.sent = len(l.sent), append(l.sent, write)
	if write.OnFirstSend != nil {
		write.OnFirstSend()
	}
}

// ExpireWrites fails each sent write at its Deadline plus OutcomeTimeout, whether it is in a frame or queued again.
func (l *Ledger) ExpireWrites(now time.Time) {
	if len(l.sent) == 0 || now.Before(l.expiryTime) {
		return
	}
	l.expiryTime = time.Time{}
	for _, write := range slices.Clone(l.sent) {
		if expiryTime := write.getExpiryTime(); !now.Before(expiryTime) {
			l.CompleteWrite(write, errPastDeadline)
		} else if l.expiryTime.IsZero() || expiryTime.Before(l.expiryTime) {
			l.expiryTime = expiryTime
		}
	}
}

// GetExpiryTime returns when ExpireWrites is next due, if any write was sent.
func (l *Ledger) GetExpiryTime() (expiryTime time.Time, hasSentWrites bool) {
	return l.expiryTime, len(l.sent) > 0
}
