package state

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// openRecords returns a reader of a stored state, which holds the error if that has no member list.
func openRecords(source mvcc.Reader) *recordReader {
	summary, err := readSupportedSummary(source)
	return &recordReader{rules: rules.Current, source: source, members: summary.Members, err: err}
}

// ListRevocations returns the revocations in source, in a canonical order.
func ListRevocations(source mvcc.Reader) ([]*wire.TrustChange, error) {
	records := openRecords(source)
	revocations := records.listRevocations(0, records.members)
	return revocations, records.err
}

// ListSuspensions returns the suspensions in source.
func ListSuspensions(source mvcc.Reader) ([]*wire.TrustChange, error) {
	records := openRecords(source)
	suspensions := records.listSuspensions()
	return suspensions, records.err
}

// IsUnconfirmed reports whether, in source, the root of company has yet to confirm the last restore.
func IsUnconfirmed(source mvcc.Reader, company string) (bool, error) {
	records := openRecords(source)
	trust := records.loadCompany(company).GetRestoredTrust()
	return isUnconfirmed(trust), records.err
}

// ReadTrustSequence returns the sequence number of the last restore or confirmation that has changed the trust in
// company, or 0 if there is none.
func ReadTrustSequence(source mvcc.Reader, company string) (uint64, error) {
	records := openRecords(source)
	sequence := records.loadCompany(company).GetRestoredTrust().GetChangeSequence()
	return sequence, records.err
}

// ListWithdrawals returns, without a basis, the changes of trust that known holds and source lacks. known may be the
// earlier state. members includes the member lists of both.
func ListWithdrawals(source, known mvcc.Reader, members *membership.MemberList) ([]*wire.TrustChange, error) {
	before, after := openRecords(source), openRecords(known)
	changes := slices.Concat(
		slices.DeleteFunc(after.listRevocations(0, members), before.hasWithdrawal),
		listAccessWithdrawals(before, after), listPublishedKeys(before, after),
	)
	if after.loadMembership().GetChangeSequence() > before.loadMembership().GetChangeSequence() {
		changes = append(changes, slices.DeleteFunc(after.listSuspensions(), before.hasWithdrawal)...)
	}
	return changes, errors.Join(before.err, after.err)
}

// ListLaterWithdrawals is ListWithdrawals for a source that is not available, and is known's own state at sequence.
// It lists no block or grant: lastAccessWithdrawal is the last block that may have withdrawn one.
func ListLaterWithdrawals(
	known mvcc.Reader, sequence uint64, members *membership.MemberList,
) (changes []*wire.TrustChange, lastAccessWithdrawal uint64, err error) {
	records := openRecords(known)
	changes = records.listRevocations(sequence, members)
	if len(records.listSuspensions()) > 0 {
		lastAccessWithdrawal = records.loadMembership().GetChangeSequence()
	}
	scanRecords(records, tableNamespace, func(_ string, record *wire.NamespaceRecord) {
		lastAccessWithdrawal = max(lastAccessWithdrawal, record.WithdrawalSequence)
	})
	scanRecords(records, tableCompany, func(company string, record *wire.CompanyRecord) {
		if record.InvalidationSequence > sequence && record.InvalidationCount > record.RevocationCount {
			changes = append(changes, listReplacedKeys(company, nil, record)...)
		}
	})
	return changes, lastAccessWithdrawal, records.err
}

// ListLaterBlocks returns, without a basis, all blocks in the company's namespaces with a withdrawal after sequence.
func ListLaterBlocks(known mvcc.Reader, company string, sequence uint64) (changes []*wire.TrustChange, err error) {
	records := openRecords(known)
	scanRecords(records, tableNamespace, func(name string, record *wire.NamespaceRecord) {
		if audit.GetOwner(name) != company || record.WithdrawalSequence <= sequence {
			return
		}
		for _, principal := range record.BlockedPrincipals {
			changes = append(changes, &wire.TrustChange{
				Kind: wire.TrustKind_TRUST_KIND_BLOCK, Company: company, Namespace: name, Principal: principal,
			})
		}
	})
	return changes, records.err
}

// ListOwnedGrants returns the grants in the company's scopes, and the sequence number of source. Unless includesHeld
// is set, they are as the holds leave them.
func ListOwnedGrants(
	source mvcc.Reader, company string, includesHeld bool,
) (scopes []*wire.ScopeGrants, sequence uint64, err error) {
	records := openRecords(source)
	scanRecords(records, tableNamespace, func(name string, record *wire.NamespaceRecord) {
		if audit.GetOwner(name) != company || len(record.Grants) == 0 {
			return
		}
		scope := &wire.ScopeGrants{Scope: name}
		if includesHeld {
			for _, grant := range record.Grants {
				scope.Grants = append(scope.Grants, grant.Grant)
			}
		} else {
			scope.Grants = listUnheldGrants(record)
		}
		scopes = append(scopes, scope)
	})
	sequence = records.loadHead().Sequence
	return scopes, sequence, records.err
}

// ListForeignGrants returns, without a basis, the removal of each grant in source that a removal of member ends.
func ListForeignGrants(source mvcc.Reader, member int) (changes []*wire.TrustChange, err error) {
	records := openRecords(source)
	scanRecords(records, tableNamespace, func(name string, record *wire.NamespaceRecord) {
		owner := audit.GetOwner(name)
		for _, grant := range record.Grants {
			principal := grant.Grant.GetPrincipal()
			if owner != records.getCompanyName(member) && records.findPrincipalMember(principal) == member {
				changes = append(changes, &wire.TrustChange{
					Kind: wire.TrustKind_TRUST_KIND_GRANT_LIMIT, Company: owner, Namespace: name, Principal: principal,
				})
			}
		}
	})
	return changes, records.err
}

// RemoveRedundantChanges drops the withdrawals that are in effect in source.
func RemoveRedundantChanges(source mvcc.Reader, changes []*wire.TrustChange) ([]*wire.TrustChange, error) {
	records := openRecords(source)
	changes = slices.DeleteFunc(changes, func(change *wire.TrustChange) bool {
		return change.Basis != wire.TrustBasis_TRUST_BASIS_CLEARED && records.hasWithdrawal(change)
	})
	return changes, records.err
}

// scanRecords visits each record of a table with its key, less the table's byte.
func scanRecords[T any, P interface {
	*T
	decodable
}](r *recordReader, table byte, visit func(name string, record P)) {
	r.scanRange([]byte{table}, []byte{table + 1}, func(key, value []byte) bool {
		if record := P(new(T)); r.decodeRecord(key, bytes.Clone(value), record) {
			visit(string(key[1:]), record)
		}
		return r.err == nil
	})
}

func (r *recordReader) hasWithdrawal(change *wire.TrustChange) bool {
	if key := buildChangeRevocationKey(change); key != nil {
		return r.getBytes(key) != nil
	}
	if change.BeforeS != 0 {
		return change.BeforeS <= r.loadCutoff(change.Company, cutoffRoles[change.Kind]).GetBeforeS()
	}
	if !restore.IsAccessWithdrawal(change) {
		return slices.ContainsFunc(r.listSuspensions(), func(suspension *wire.TrustChange) bool {
			return suspension.Kind == change.Kind && suspension.Company == change.Company
		})
	}
	record := &wire.NamespaceRecord{}
	if !r.loadRecord(buildKey(tableNamespace, change.Namespace), record) {
		return true
	}
	if change.Kind == wire.TrustKind_TRUST_KIND_BLOCK {
		return slices.Contains(record.BlockedPrincipals, change.Principal)
	}
	return findPermissions(record, change.Principal)&^permission(change.Permissions) == 0
}

func findPermissions(record *wire.NamespaceRecord, principal string) permission {
	if index, isFound := findGrant(record, principal); isFound {
		return getPermissions(record.Grants[index].Grant)
	}
	return 0
}

// listRevocations returns the revocations after sequence that the member list latest neither implies nor voids.
func (r *recordReader) listRevocations(sequence uint64, latest *membership.MemberList) (changes []*wire.TrustChange) {
	scanRecords(r, tableRevocation, func(name string, record *wire.RevocationRecord) {
		company, target, _ := bytes.Cut([]byte(name), []byte{0})
		change := &wire.TrustChange{Company: string(company)}
		member := r.members.FindMember(change.Company)
		if record.Sequence <= sequence || member < 0 || member >= latest.GetMemberCount() || len(target) == 0 {
			return
		}
		switch target[0] {
		case revokedID:
			change.Kind, change.Principal = wire.TrustKind_TRUST_KIND_REVOKED_ID, string(target[1:])
		case revokedFingerprint:
			change.Kind, change.Fingerprint = wire.TrustKind_TRUST_KIND_REVOKED_CERTIFICATE, target[1:]
		case workloadCutoff:
			change.Kind, change.BeforeS = wire.TrustKind_TRUST_KIND_WORKLOAD_CUTOFF, record.BeforeS
		case operatorCutoff:
			change.Kind, change.BeforeS = wire.TrustKind_TRUST_KIND_OPERATOR_CUTOFF, record.BeforeS
		default:
			return
		}
		// A later root has voided the certificates of this one, whose thief may have revoked that later root.
		if change.Principal != "" || latest.GetRootFingerprint(member) == r.members.GetRootFingerprint(member) {
			changes = append(changes, change)
		}
	})
	return slices.DeleteFunc(changes, func(change *wire.TrustChange) bool {
		return r.getBytes(buildRevocationKey(change.Company, replacedRoot, change.Fingerprint)) != nil
	})
}

// listAccessWithdrawals tells a withdrawal from a grant or an unblock that known has not seen by their sequence numbers.
func listAccessWithdrawals(source, known *recordReader) (changes []*wire.TrustChange) {
	scanRecords(source, tableNamespace, func(name string, before *wire.NamespaceRecord) {
		after := &wire.NamespaceRecord{}
		if !known.loadRecord(buildKey(tableNamespace, name), after) {
			parsed, _ := operation.ParseAnyName(name)
			after.WithdrawalSequence = known.loadDeletion(parsed.Namespace).Sequence
		}
		addChange := func(kind wire.TrustKind, principal string, kept permission) {
			changes = append(changes, &wire.TrustChange{
				Kind: kind, Company: audit.GetOwner(name), Namespace: name, Principal: principal, Permissions: uint32(kept),
			})
		}
		for _, grant := range before.Grants {
			kept := findPermissions(after, grant.Grant.GetPrincipal())
			if index, isFound := findGrant(after, grant.Grant.GetPrincipal()); isFound && isShortened(grant, after.Grants[index]) {
				addChange(wire.TrustKind_TRUST_KIND_GRANT_LIMIT, grant.Grant.GetPrincipal(), 0) // A limit has no time.
				continue
			}
			if after.WithdrawalSequence > grant.Sequence && getPermissions(grant.Grant)&^kept != 0 {
				addChange(wire.TrustKind_TRUST_KIND_GRANT_LIMIT, grant.Grant.GetPrincipal(), kept)
			}
		}
		for _, principal := range after.BlockedPrincipals {
			_, isInSource := slices.BinarySearch(before.BlockedPrincipals, principal)
			if !isInSource && after.WithdrawalSequence > max(before.UnblockSequence, before.CreatedSequence) {
				addChange(wire.TrustKind_TRUST_KIND_BLOCK, principal, 0)
			}
		}
	})
	return changes
}

// isShortened reports whether replacement is a later grant than original, and expires earlier.
func isShortened(original, replacement *wire.GrantRecord) bool {
	originalNs := original.Grant.GetExpiresAtNs()
	return replacement.Sequence > original.Sequence &&
		selectEarlierExpiry(originalNs, replacement.Grant.GetExpiresAtNs()) != originalNs
}

func (r *recordReader) listSuspensions() (changes []*wire.TrustChange) {
	statuses := r.loadMembership().GetMembers()
	for member, status := range statuses {
		if member >= r.members.GetMemberCount() {
			break // An export may be forged.
		}
		company := r.getCompanyName(member)
		if status.IsSuspendedByOwner {
			changes = append(changes, &wire.TrustChange{Kind: wire.TrustKind_TRUST_KIND_OWN_SUSPENSION, Company: company})
		}
		if status.IsSuspendedByApproval {
			changes = append(changes, &wire.TrustChange{Kind: wire.TrustKind_TRUST_KIND_SUSPENSION, Company: company})
		}
	}
	return changes
}

func listPublishedKeys(source, known *recordReader) (changes []*wire.TrustChange) {
	scanRecords(known, tableCompany, func(company string, after *wire.CompanyRecord) {
		if before := source.loadCompany(company); after.InvalidationSequence > before.GetInvalidationSequence() {
			changes = append(changes, listReplacedKeys(company, before, after)...)
		}
	})
	return changes
}

func listReplacedKeys(company string, before, after *wire.CompanyRecord) []*wire.TrustChange {
	return slices.DeleteFunc([]*wire.TrustChange{
		{Kind: wire.TrustKind_TRUST_KIND_ISSUER_KEY, Company: company, Key: after.IssuerKey},
		{Kind: wire.TrustKind_TRUST_KIND_RECOVERY_KEY, Company: company, Key: after.RecoveryKey},
	}, func(change *wire.TrustChange) bool {
		return change.Key == nil || change.Key.EqualVT(before.GetIssuerKey()) || change.Key.EqualVT(before.GetRecoveryKey())
	})
}

// ListLaterWrites returns the names of the keys and namespaces with a write after sequence that a restore to sequence
// would discard, up to maxCount of them, and how many there are. A restore keeps withdrawals of trust and member lists,
// and replaces all signing keys, so those do not count.
func ListLaterWrites(known mvcc.Reader, sequence uint64, maxCount int) (names []string, totalCount int, err error) {
	records := openRecords(known)
	addName := func(name string, isLater bool) {
		if isLater {
			totalCount++
			names = append(names, name)[:min(totalCount, maxCount)]
		}
	}
	if records.loadHead().Sequence <= sequence {
		return nil, 0, records.err
	}
	scanRecords(records, tableKey, func(name string, record *wire.KeyRecord) {
		addName(name, record.ChangeSequence > sequence)
	})
	isPurged := map[string]bool{}
	scanRecords(records, tablePurge, func(name string, record *wire.PurgeRecord) {
		if record.Sequence <= sequence {
			return
		}
		isPurged[name] = true
		// A deleted namespace has no record for the scan below.
		namespace, _, _ := strings.Cut(name, "\x00")
		isDeletion := name == string(buildDeletionKey(namespace)[1:])
		addName(namespace, isDeletion && records.getBytes(buildKey(tableNamespace, namespace)) == nil)
	})
	scanRecords(records, tableNamespace, func(name string, record *wire.NamespaceRecord) {
		hasGrant := slices.ContainsFunc(record.Grants, func(grant *wire.GrantRecord) bool { return grant.Sequence > sequence })
		addName(name, hasGrant || isPurged[name] || max(record.CreatedSequence, record.UnblockSequence) > sequence)
	})
	return names, totalCount, records.err
}

// FollowMemberListSteps returns the member list that the steps in source derive from trusted, an earlier one.
func FollowMemberListSteps(
	source mvcc.Reader, clusterID wire.Digest, trusted *membership.MemberList,
) (*membership.MemberList, error) {
	records := openRecords(source)
	for records.err == nil && trusted.Version < records.members.Version {
		step := &wire.MemberListStep{}
		if records.loadRequiredRecord(buildNumberedKey(tableListStep, "", trusted.Version+1), step) {
			trusted, records.err = trusted.VerifyStep(clusterID, step)
		}
	}
	return trusted, records.err
}
