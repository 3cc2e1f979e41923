package state

import (
	"maps"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// The revocation of a workload's ID makes stale only the data keys that the workload could obtain (S4). Removing a
// grant or adding a block makes a key stale by itself, so those are the keys whose present grants cover the ID.
//
// The revocation visits no namespace. It stores its number under the ID and under each prefix of it, and a namespace
// that is loaded compares the numbers of its grantees with the number at which its data key was installed.

// maxScopedSegmentCount bounds the records of one revocation, and is part of the replicated rules. The revocation of a
// name with more segments makes all data keys of its company stale.
const maxScopedSegmentCount = 16

// listIDPrefixes returns the principals with a trailing slash that cover id.
func listIDPrefixes(id string) (prefixes []string) {
	for index := len(spiffeScheme); index < len(id); index++ {
		if id[index] == '/' {
			prefixes = append(prefixes, id[:index+1])
		}
	}
	return prefixes
}

// saveScopedRevocation saves the revocation of subject's ID at key, unless it must apply to all data keys of the
// company. An operator needs no grant, and the records of new prefixes need quota.
func (e *executor) saveScopedRevocation(subject *membership.Identity, key []byte) (isSaved bool) {
	company, prefixes := e.getCompanyName(subject.Member), listIDPrefixes(subject.ID)
	if !e.rules.Has(rules.ScopedStaleness) || subject.Role != pki.RoleWorkload || len(prefixes) > maxScopedSegmentCount {
		return false
	}
	keys, newKeys := [][]byte{key}, [][]byte(nil)
	for _, prefix := range prefixes {
		prefixKey := buildRevocationKey(company, revokedUnderPrefix, prefix)
		keys = append(keys, prefixKey)
		if e.getBytes(prefixKey) == nil {
			newKeys = append(newKeys, prefixKey)
		}
	}
	if len(newKeys) > 0 && !e.reserveRevocationBytes(company, newKeys...) {
		return false
	}
	e.head.RevocationNumber++ // A rollback leaves a gap.
	number := e.head.RevocationNumber
	for _, key := range keys {
		e.saveAccessRecord(key, &wire.RevocationRecord{Sequence: e.head.Sequence, Number: number})
	}
	e.updateCompanyRecord(company, func(record *wire.CompanyRecord) {
		record.RevocationNumber, record.InvalidationSequence = number, e.head.Sequence
	})
	e.markMemoizedDataKeysStale(append(prefixes, subject.ID))
	return true
}

// markMemoizedDataKeysStale applies a revocation under principals to the namespaces that this block does not load again.
// The first of principals covers the whole trust domain.
func (e *executor) markMemoizedDataKeysStale(principals []string) {
	entries := e.namespaces.entries
	if e.memoBeforeRevocation == nil {
		e.memoBeforeRevocation = maps.Collect(maps.All(entries))
	}
	for name, entry := range entries {
		if entry.access == nil {
			continue
		}
		if entry.access.hasGrantUnder(principals) {
			access := *entry.access
			access.header, access.revocationNumber = access.header.CloneVT(), e.head.RevocationNumber
			access.header.DataKeyStatus.IsStale = true
			entries[name] = memoizedNamespace{access: &access}
		}
	}
}

// hasGrantUnder reports whether the scope can have given its data key to an ID that principals cover. The first of them
// covers the whole trust domain.
func (a *namespaceAccess) hasGrantUnder(principals []string) bool {
	return slices.ContainsFunc(principals, a.isGrantee) || a.hasGroupGrant(principals[0])
}

// isGrantee reports whether exactly principal has a grant and no block.
func (a *namespaceAccess) isGrantee(principal string) bool {
	return a.principals.getAccess(principal).permissions != 0
}

// buildGroupPrefix returns what the IDs of a trust domain's groups start with. domainPrefix ends with a slash.
func buildGroupPrefix(domainPrefix string) string { return domainPrefix + pki.GroupPath[1:] }

// hasGroupGrant reports whether a group under domainPrefix has a grant.
func (a *namespaceAccess) hasGroupGrant(domainPrefix string) bool {
	prefix := buildGroupPrefix(domainPrefix)
	index, _ := findGrant(a.record, prefix)
	return index < len(a.record.Grants) && strings.HasPrefix(a.record.Grants[index].Grant.GetPrincipal(), prefix)
}

// applyScopedRevocations marks the data key in the private header of access stale if a grantee has been revoked since
// its install. The state does not know the members of a group, so any workload of its company counts as one.
func (r *recordReader) applyScopedRevocations(access *namespaceAccess) {
	header, afterNumber := access.header, access.header.RevocationNumber
	if hasScopes(header) {
		afterNumber = 0 // An inner scope's data key can have any age.
	} else if header.DataKeyStatus.IsStale {
		return
	}
	for _, company := range header.RecipientCompanies {
		if r.loadCompany(company).GetRevocationNumber() <= afterNumber {
			continue
		}
		domainPrefix := spiffeScheme + r.members.Members[r.members.FindMember(company)].TrustDomain + "/"
		groupPrefix := buildGroupPrefix(domainPrefix)
		for _, grant := range access.record.Grants {
			principal, kind := grant.Grant.GetPrincipal(), byte(revokedID)
			if !strings.HasPrefix(principal, domainPrefix) || !access.isGrantee(principal) {
				continue
			}
			if strings.HasPrefix(principal, groupPrefix) {
				principal = domainPrefix
			}
			if strings.HasSuffix(principal, "/") {
				kind = revokedUnderPrefix
			}
			var revocation wire.RevocationRecord
			r.loadRecord(buildRevocationKey(company, kind, principal), &revocation)
			access.revocationNumber = max(access.revocationNumber, revocation.Number)
			if revocation.Number > header.RevocationNumber {
				header.DataKeyStatus.IsStale = true
				header.ChangeSequence = max(header.ChangeSequence, revocation.Sequence)
			}
		}
	}
}
