package state

import (
	"slices"
	"strings"
)

// maxRecentRevocationCount bounds the work to renew one cache entry. An entry that has missed more is loaded again.
const maxRecentRevocationCount = 64

// recentRevocations lists the last revocations of workloads' IDs (S4). Such a revocation changes the admission of one
// ID, and the data keys of the scopes with a grant that covers it. So a cache entry from before it stays valid unless
// it is one of those, which its next user checks. The value is immutable.
type recentRevocations struct {
	// Nothing but entries has changed a reader's admission in the blocks after afterSequence.
	afterSequence uint64
	// entries holds, in their order, the last of the count revocations since the access cache was emptied.
	entries []recentRevocation
	count   uint64
}

type recentRevocation struct {
	sequence uint64
	id       string
	// principals holds each prefix of id, starting with its trust domain's, and id.
	principals []string
}

// addRevocation returns the list after the block at sequence has revoked id.
func (r recentRevocations) addRevocation(id string, sequence uint64) recentRevocations {
	if len(r.entries) == maxRecentRevocationCount {
		r.afterSequence, r.entries = r.entries[0].sequence, r.entries[1:]
	}
	added := recentRevocation{sequence: sequence, id: id, principals: append(listIDPrefixes(id), id)}
	r.entries, r.count = append(slices.Clip(r.entries), added), r.count+1
	return r
}

// getLastSequence returns 0 for an empty list.
func (r *recentRevocations) getLastSequence() uint64 {
	if len(r.entries) == 0 {
		return 0
	}
	return r.entries[len(r.entries)-1].sequence
}

// leavesAdmitted reports whether an identity with id is still admitted if it was in the state at sequence.
func (r *recentRevocations) leavesAdmitted(id string, sequence uint64) bool {
	for index := len(r.entries) - 1; index >= 0 && r.entries[index].sequence > sequence; index-- {
		if r.entries[index].id == id {
			return false
		}
	}
	return sequence >= r.afterSequence
}

// leavesScopeUnchanged reports whether applyScopedRevocations would still give what entry holds.
func (r *recentRevocations) leavesScopeUnchanged(entry cachedScope) bool {
	if entry.revocationCount > r.count || r.count-entry.revocationCount > uint64(len(r.entries)) {
		return false
	}
	access := entry.access
	if access == nil {
		return true
	}
	// Without hasScopes, revocationNumber also depends on others' revocations. Only a prefix can then be an outer scope.
	if strings.HasSuffix(access.name, "/") && !hasScopes(access.header) {
		return false
	}
	later := r.entries[uint64(len(r.entries))-(r.count-entry.revocationCount):]
	return !slices.ContainsFunc(later, func(revocation recentRevocation) bool {
		return access.hasGrantUnder(revocation.principals)
	})
}
