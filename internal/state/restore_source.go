package state

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/escrowtable"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// openRecords returns a reader of a stored state, which holds the error if that has no member list.
func openRecords(source mvcc.Reader) *recordReader {
	summary, err := readSupportedSummary(source)
	return &recordReader{rules: rules.Current, source: source, members: summary.Members, err: err}
}

// ListSuspensions returns the suspensions in source.
func ListSuspensions(source mvcc.Reader) ([]*wire.TrustChange, error) {
	records := openRecords(source)
	suspensions := records.listSuspensions()
	return suspensions, records.err
}

// ListOwnedAccess returns the company's namespaces in source, and the grants in its scopes that it could give again at
// now: those that are not expired or held, and whose grantees are not revoked.
func ListOwnedAccess(
	source mvcc.Reader, company string, now time.Time,
) (namespaces []string, scopes []*wire.ScopeGrants, err error) {
	records := openRecords(source)
	isEnded := func(grant *wire.Grant) bool {
		isExpired := grant.ExpiresAtNs != 0 && grant.ExpiresAtNs <= now.UnixNano()
		subject, isID := records.parseSubjectID(grant.Principal)
		return isExpired || (isID && records.loadRevocation(subject) != 0)
	}
	scanRecords(records, tableNamespace, func(name string, record *wire.NamespaceRecord) {
		if audit.GetOwner(name) != company {
			return
		}
		if _, err := operation.ParseNamespace(name); err == nil {
			namespaces = append(namespaces, name)
		}
		if grants := slices.DeleteFunc(listUnheldGrants(record), isEnded); len(grants) > 0 {
			scopes = append(scopes, &wire.ScopeGrants{Scope: name, Grants: grants})
		}
	})
	return namespaces, scopes, records.err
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

// ListLaterWrites names up to maxCount of the keys, namespaces, revocations and suspensions with a write after
// sequence, which a restore to sequence would discard, and returns how many there are. A restore keeps member lists,
// and replaces all signing and wrapping keys, so those do not count. All escrowed secrets and requests count as one.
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
		hasGrant := slices.ContainsFunc(
			record.Grants,
			func(grant *wire.GrantRecord) bool { return grant.Sequence > sequence },
		)
		lastChange := max(record.CreatedSequence, record.UnblockSequence, record.WithdrawalSequence)
		addName(name, hasGrant || isPurged[name] || lastChange > sequence)
	})
	scanRecords(records, tableRevocation, func(name string, record *wire.RevocationRecord) {
		// Every other kind ends certificates, of which a restore admits none.
		if _, target, _ := strings.Cut(name, "\x00"); strings.HasPrefix(target, string(rune(revokedID))) {
			addName("the revocation of "+target[1:], record.Sequence > sequence)
		}
	})
	for _, suspension := range records.listSuspensions() {
		addName("the suspension of "+suspension.Company, records.loadMembership().GetChangeSequence() > sequence)
	}
	addName("the escrow", escrowtable.LoadLastChange(escrowStore{reader: records}) > sequence)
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
