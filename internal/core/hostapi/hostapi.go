// Package hostapi has the errors and counters that a host's core reports to its callers.
package hostapi

import (
	"errors"
	"fmt"
	"strings"

	"github.com/rivenmoor/heptad/internal/wire"
)

// Errors of operations.
var (
	// ErrNoQuorum reports a timeout.
	ErrNoQuorum = errors.New("no quorum of replicas answered")
	// ErrNotAdmitted reports that q replicas refused the session's certificate.
	ErrNotAdmitted = errors.New("the certificate is expired, revoked or untrusted")
	// ErrRefused reports that q replicas refused a write for a lasting reason other than its certificate.
	ErrRefused = errors.New("a quorum of replicas refused the request")
	// ErrOverloaded reports a request that had no effect, because the host starts such requests faster than
	// they complete.
	ErrOverloaded = errors.New("the cluster or this host is overloaded")
	// ErrRateLimited reports that more than f replicas refused a read because of its company's request rate.
	ErrRateLimited = errors.New("the company has exceeded its quota of requests per second")
	// ErrHistoryChanged reports that q replicas refused the session because their cluster ID is new.
	ErrHistoryChanged = errors.New("history changed: the cluster was restored and has a new cluster ID")
	// ErrPinUnavailable reports a read at a pinned point for which no quorum was found, while a member lacks
	// the pin (R9).
	ErrPinUnavailable = errors.New("too few replicas have the pinned state")
	// ErrProbeUnsettled reports a probe for which fewer than q members were connected or agreed.
	ErrProbeUnsettled = errors.New("no quorum of members gave the same answer")
	ErrClosed         = errors.New("the client or session is closed")
)

// RefusalError is one replica's unsigned refusal.
type RefusalError struct{ Refusal *wire.Refusal }

func (e RefusalError) Error() string {
	reason := strings.ToLower(strings.TrimPrefix(e.Refusal.GetReason().String(), "REFUSAL_REASON_"))
	return fmt.Sprintf("refused: reason=%s detail=%.200q", reason, e.Refusal.GetDetail())
}

// GetRefusal returns nil unless err is a replica's refusal.
func GetRefusal(err error) *wire.Refusal {
	refused, _ := errors.AsType[RefusalError](err)
	return refused.Refusal
}

// GetRefusalReason returns zero unless err is a replica's refusal.
func GetRefusalReason(err error) wire.RefusalReason { return GetRefusal(err).GetReason() }

// Statistics converts to client.Statistics, which documents the fields.
type Statistics struct {
	HandshakeCount                                    uint64
	ReadCount                                         uint64
	WidenedReadCount                                  uint64
	SecondRoundCount                                  uint64
	WriteCount                                        uint64
	ResendCount                                       uint64
	MalformedReplyCount, WrongEpochReplyCount         uint64
	InactiveKeyReplyCount, InvalidSignatureReplyCount uint64
	OutvotedReadReplyCount, OutvotedWriteReplyCount   uint64
	UnconfirmedReadCount                              uint64
	UntrustedServerCount, InvalidBindingCount         uint64
	ForgedRecordCount                                 uint64
}

// MemberCounters converts to client.MemberCounters, which documents the fields.
type MemberCounters struct {
	Name                                  string
	OutvotedCount, ForgedCount, LateCount uint64
}

// Owner is the caller of an operation.
type Owner interface {
	// IsAbandoned reports that the caller is about to cancel the operation, so it must not be sent.
	IsAbandoned() bool
}
