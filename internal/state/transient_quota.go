package state

import (
	"math/bits"
	"slices"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A write leaves an outcome, and entries in the change log, for some minutes. Token buckets bound those bytes by the
// company's storage quota. These constants are part of the replicated rules.
const (
	// transientPeriod is the time in which an empty bucket fills.
	transientPeriod = changeLogRetention
	// These are the least capacities, for saved and for refused writes.
	minSavedWriteQuota   = 16 << 20
	minRefusedWriteQuota = 128 << 10
	// The sizes are estimates, beside a change's key and an outcome's results of operations.
	outcomeOverheadBytes = 80
	changeOverheadBytes  = 16
	operationResultBytes = 8
)

// takeTransientBytes charges byteCount to the bucket that is full at refillTimeNs, unless that bucket is empty.
func (e *executor) takeTransientBytes(
	usage *wire.UsageRecord, refillTimeNs *int64, minQuota uint64, byteCount int,
) bool {
	nowNs := e.head.TimeNs
	usage.ChangeSequence = e.head.Sequence
	if *refillTimeNs > nowNs+2*int64(transientPeriod) { // Log time has gone back (O8).
		*refillTimeNs = nowNs
	}
	if *refillTimeNs > nowNs+int64(transientPeriod) {
		return false
	}
	quota := max(getMaxBytes(usage.Quota), minQuota)
	high, low := bits.Mul64(min(uint64(byteCount), quota), uint64(transientPeriod))
	costNs, _ := bits.Div64(high, low, quota)
	*refillTimeNs = max(*refillTimeNs, nowNs) + int64(costNs)
	return true
}

// getTransientUsage keeps workloads apart, so that none of them can delay an operator.
func (e *executor) getTransientUsage() (*wire.UsageRecord, *wire.TransientUsage) {
	usage := e.openAccount(e.getCompanyName(e.signer.Member)).record
	transient := &usage.OperatorTransient
	if e.signer.Role == pki.RoleWorkload {
		transient = &usage.WorkloadTransient
	}
	if *transient == nil {
		*transient = &wire.TransientUsage{}
	}
	return usage, *transient
}

// chargeSavedWrite reports whether a transaction that has succeeded so far may be saved. One that only withdraws access
// always may.
func (e *executor) chargeSavedWrite(operations []*wire.Operation, changes []keyChange) bool {
	if !e.rules.Has(rules.TransientQuota) {
		return true
	}
	byteCount := outcomeOverheadBytes + operationResultBytes*len(operations)
	for _, change := range changes {
		byteCount += changeOverheadBytes + len(change.key)
	}
	usage, transient := e.getTransientUsage()
	return e.takeTransientBytes(usage, &transient.SavedRefillTimeNs, minSavedWriteQuota, byteCount) ||
		!slices.ContainsFunc(operations, func(entry *wire.Operation) bool {
			return e.isLimitedByQuota(entry) && !slices.Contains(e.narrowingOperations, entry.GetSetGrant())
		})
}

// isNarrowerGrant reports whether grant allows less than previous, which may be nil, and nothing more.
func isNarrowerGrant(grant, previous *wire.Grant) bool {
	permissions, previousPermissions := getPermissions(grant).addImpliedList(), getPermissions(previous).addImpliedList()
	isNoLonger := selectEarlierExpiry(grant.ExpiresAtNs, previous.GetExpiresAtNs()) == grant.ExpiresAtNs
	return permissions&^previousPermissions == 0 && isNoLonger &&
		(permissions != previousPermissions || grant.ExpiresAtNs != previous.GetExpiresAtNs())
}

// chargeRefusedWrite reports whether the outcome of a refused transaction may be recorded.
func (e *executor) chargeRefusedWrite() bool {
	if !e.rules.Has(rules.TransientQuota) {
		return true
	}
	usage, transient := e.getTransientUsage()
	return e.takeTransientBytes(usage, &transient.RefusedRefillTimeNs, minRefusedWriteQuota, outcomeOverheadBytes)
}
