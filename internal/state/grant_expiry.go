package state

import (
	"slices"

	"github.com/rivenmoor/heptad/internal/wire"
)

// A grant ends in the first block whose time has reached its expiry. Timers can lag, because their work per block is
// bounded, so each load of a scope applies the expiries, and the scope's timer only saves the result.

// findNextGrantExpiry returns the earliest expiry time of a grant of record, which may be nil, or 0.
func findNextGrantExpiry(record *wire.NamespaceRecord) (expiryNs int64) {
	for _, grant := range record.GetGrants() {
		expiryNs = selectEarlierExpiry(expiryNs, grant.Grant.GetExpiresAtNs())
	}
	return expiryNs
}

// getLogTime returns the time of the state's last block, or of the executing one.
func (r *recordReader) getLogTime() int64 {
	if r.logTimeNs == 0 {
		r.logTimeNs = r.loadHead().TimeNs
	}
	return r.logTimeNs
}

// removeExpiredGrants returns access, which may be nil, as a RemoveGrant for each expired grant would leave it.
func (r *recordReader) removeExpiredGrants(access *namespaceAccess) *namespaceAccess {
	if access == nil || access.nextExpiryNs == 0 || access.nextExpiryNs > r.getLogTime() {
		return access
	}
	record := access.record.CloneVT()
	record.Grants = slices.DeleteFunc(record.Grants, func(grant *wire.GrantRecord) bool {
		if expiryNs := grant.Grant.GetExpiresAtNs(); expiryNs == 0 || expiryNs > r.logTimeNs {
			return false
		}
		// The block of the expiry is not known here. Any number that follows the grant's identifies the denial (R4).
		record.WithdrawalSequence = max(record.WithdrawalSequence, grant.Sequence+1)
		record.AccessVersion++
		markDataKeysStale(record)
		return true
	})
	record.RecipientCompanies = slices.DeleteFunc(record.RecipientCompanies, func(company string) bool {
		return company != access.owner &&
			!r.hasUnblockedGrant(record, listDeniedPrincipals(record), r.members.FindMember(company))
	})
	record.InvalidationSum, record.RevocationSum, _ = r.sumInvalidations(record.RecipientCompanies)
	remaining := r.buildNamespaceAccess(access.name, record)
	remaining.decodingWork, remaining.hasUnsavedExpiry = access.decodingWork, true
	return remaining
}

// saveGrantExpiries stores the removal of a scope's expired grants, if any. scope may be nil.
func (e *executor) saveGrantExpiries(scope *namespaceAccess) {
	if scope != nil && scope.hasUnsavedExpiry {
		e.saveNamespace(scope.name, scope.record.CloneVT())
	}
}

// moveGrantTimer keeps one timer per scope, at its next expiry. It precedes the replacement of previous with next, of
// which either may be nil.
func (e *executor) moveGrantTimer(scope string, previous, next *wire.NamespaceRecord) {
	previousNs, nextNs := findNextGrantExpiry(previous), findNextGrantExpiry(next)
	if previousNs != nextNs && previousNs != 0 {
		e.cancelTimer(buildTimerKey(previousNs, timerGrant, []byte(scope)))
	}
	if previousNs != nextNs && nextNs != 0 {
		e.scheduleTimer(buildTimerKey(nextNs, timerGrant, []byte(scope)), nil)
	}
}
