// Package submission holds a replica's rules for a client's write before and after its ordering: who pays for it, how
// long it waits, batches of signatures, and recent results. It has no I/O, clock or goroutine.
package submission

import (
	"cmp"
	"errors"
	"time"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// WaitTimeout ends the wait of a write once neither it nor another of its account has executed for that long. Behind
	// a backlog that moves, a refusal would only make its host send it again.
	WaitTimeout = 10 * time.Second
	// MaxWait covers the lifetime that a host signs.
	MaxWait = time.Minute
	// SweepInterval is how often a server calls HasExpired for its waiting writes.
	SweepInterval = time.Second
	// maxExemptRevocationBytes fits a few revocations beside the longest chain.
	maxExemptRevocationBytes = wire.MaxChainLength*wire.MaxCertificateBytes + 2<<10
)

// HasExpired reports whether a write of owner that has waited since startTime is refused at now.
func HasExpired(owner *accounting.Account, startTime, now time.Time) bool {
	waitDuration := now.Sub(startTime)
	idleDuration := now.Sub(time.Unix(0, owner.WriteExecutionTimeNs.Load()))
	return min(waitDuration, idleDuration.Abs()) > WaitTimeout || waitDuration > MaxWait
}

// MayHaveResult reports whether the request is authentic and can have executed. One that executed before it lost its
// admission, as one that revokes its own signer does, has a result. So has one that an earlier release has forwarded.
func MayHaveResult(admission node.Admission) bool {
	err := admission.Err
	return err == nil || errors.Is(err, state.ErrNotAdmitted) || errors.Is(err, state.ErrPastDeadline) ||
		errors.Is(err, state.ErrSwitchRequired)
}

// ComputeWaitingCost returns what a waiting request holds of accounting.Quotas.WaitingWriteCost.
func ComputeWaitingCost(request *operation.Request) int {
	return request.ComputeCost() + accounting.PendingOverheadBytes
}

// IsExemptRevocation reports an admitted request that needs no quota. Operators' revocations have their own part of the
// request queue, which bounds the small ones well enough.
func IsExemptRevocation(admission node.Admission) bool {
	isSmall := len(admission.Request.Encoded) <= maxExemptRevocationBytes
	return admission.Signer.Role == pki.RoleOperator && isSmall && admission.Request.IsRevocation()
}

// ChargeWrites charges an admitted request to its signer if that has a session on the channel. Any replica can replay a
// request, so otherwise the channel's holder pays, unless it is revoked and so no longer speaks for its company.
func ChargeWrites(
	source service.Node, rates *accounting.Rates, admission node.Admission, hasSession bool, holder *membership.Identity,
	now time.Time,
) error {
	payer := admission.Signer
	if !hasSession {
		payer = holder
		if isRevoked, err := service.IsRevoked(source, payer); err != nil || isRevoked {
			return cmp.Or(err, service.ErrNoSession)
		}
	}
	// A stolen key that exhausts the operators' rate must not keep them from revoking it.
	if payer.Role == pki.RoleOperator && IsExemptRevocation(admission) {
		return nil
	}
	return rates.ChargeRequest(payer, len(admission.Request.Writes), now)
}
