package state

import (
	"bytes"
	"slices"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/wire"
)

func buildHoldKey(change *wire.TrustChange) []byte {
	return buildKey(tableHold, restore.BuildKey(change))
}

// updateHolds saves and deletes the company's holds, and returns the namespaces of those that changed. Only a restore
// adds holds, so the size of its approvals bounds them.
func (e *executor) updateHolds(company string, outcome restore.Outcome) (namespaces []string) {
	for _, hold := range outcome.Holds {
		if hold.Change.Company != company || !e.hasHoldTarget(hold.Change) {
			continue
		}
		key, earlier := buildHoldKey(hold.Change), &wire.Hold{}
		e.loadRecord(key, earlier)
		claimants := slices.Compact(slices.Sorted(slices.Values(slices.Concat(earlier.Claimants, hold.Claimants))))
		e.saveRecord(key, &wire.Hold{Change: hold.Change, Claimants: claimants, Sequence: e.head.Sequence})
		namespaces = append(namespaces, hold.Change.Namespace)
	}
	for _, change := range slices.Concat(outcome.Applied, outcome.Cleared) {
		if change.Company == company && change.Key == nil && e.getBytes(buildHoldKey(change)) != nil {
			e.writes.deleteKey(buildHoldKey(change))
			namespaces = append(namespaces, change.Namespace)
		}
	}
	return slices.DeleteFunc(namespaces, func(name string) bool { return name == "" })
}

// hasHoldTarget is false for a change of a namespace, principal or grant that does not exist.
func (e *executor) hasHoldTarget(change *wire.TrustChange) bool {
	if !restore.IsAccessWithdrawal(change) {
		return true
	}
	record := e.loadNamespace(change.Namespace)
	if record == nil || e.findPrincipalMember(change.Principal) < 0 {
		return false
	}
	_, isGranted := findGrant(record, change.Principal)
	return isGranted || change.Kind == wire.TrustKind_TRUST_KIND_BLOCK
}

// scanHolds visits holds in the order of their principals.
func (e *executor) scanHolds(company, namespace string, kind wire.TrustKind, visit func(*wire.Hold) bool) {
	prefix := buildKey(tableHold, restore.BuildKeyPrefix(company, namespace, kind))
	e.scanRange(prefix, buildPrefixEnd(prefix), func(key, value []byte) bool {
		e.writes.workCount++
		hold := &wire.Hold{}
		return e.decodeRecord(key, bytes.Clone(value), hold) && visit(hold)
	})
}

func (e *executor) findHeldCutoff(company string, kind wire.TrustKind) (beforeS int64) {
	e.scanHolds(company, "", kind, func(hold *wire.Hold) bool {
		beforeS = max(beforeS, hold.Change.GetBeforeS())
		return true
	})
	return beforeS
}

// applyHolds copies the stored holds of a namespace into its record, from which each access is decided.
func (e *executor) applyHolds(name string, record *wire.NamespaceRecord) {
	record.HeldPrincipals, record.AreAllGrantsHeld = nil, false
	e.scanHolds(audit.GetOwner(name), name, wire.TrustKind_TRUST_KIND_BLOCK, func(hold *wire.Hold) bool {
		record.AreAllGrantsHeld = len(record.HeldPrincipals) == wire.MaxPrincipalCount
		if !record.AreAllGrantsHeld {
			record.HeldPrincipals = append(record.HeldPrincipals, hold.Change.GetPrincipal())
		}
		return !record.AreAllGrantsHeld
	})
	for _, grant := range record.Grants {
		grant.HeldPermissions = 0
	}
	e.scanHolds(audit.GetOwner(name), name, wire.TrustKind_TRUST_KIND_GRANT_LIMIT, func(hold *wire.Hold) bool {
		index, isFound := findGrant(record, hold.Change.GetPrincipal())
		if isFound && record.Grants[index].Sequence < hold.Sequence {
			holdable := permissionAll | getPermissions(record.Grants[index].Grant)
			record.Grants[index].HeldPermissions |= uint32(holdable) &^ hold.Change.GetPermissions()
		}
		return true
	})
}

// getUnheldPermissions returns the permissions of one of record's grants that no hold withdraws.
func getUnheldPermissions(record *wire.NamespaceRecord, grant *wire.GrantRecord) permission {
	if record.AreAllGrantsHeld {
		return 0
	}
	return getPermissions(grant.Grant) &^ permission(grant.HeldPermissions)
}

// listUnheldGrants returns the grants of record as its holds leave them.
func listUnheldGrants(record *wire.NamespaceRecord) (grants []*wire.Grant) {
	for _, grant := range record.Grants {
		if permissions := getUnheldPermissions(record, grant); permissions == getPermissions(grant.Grant) {
			grants = append(grants, grant.Grant)
		} else if permissions != 0 {
			grants = append(grants, copyGrant(grant.Grant, permissions))
		}
	}
	return grants
}

// listDeniedPrincipals returns, sorted, the principals that a block or a hold denies. The result may be shared.
func listDeniedPrincipals(record *wire.NamespaceRecord) []string {
	if len(record.HeldPrincipals) == 0 {
		return record.BlockedPrincipals
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(record.BlockedPrincipals, record.HeldPrincipals))))
}

func (q *queryEvaluator) listHolds(query *wire.HoldListQuery) *wire.QueryResult {
	company := q.getCompanyName(q.reader.Member)
	trust := q.loadCompany(company).GetRestoredTrust()
	start := buildKey(tableHold, company+"\x00")
	end := buildPrefixEnd(start)
	switch after := query.GetAfter(); {
	case q.reader.Role != pki.RoleOperator:
		return &wire.QueryResult{Code: wire.Code_CODE_DENIED}
	case after != nil && (after.Company != company || after.Key != nil):
		return &wire.QueryResult{Code: wire.Code_CODE_INVALID}
	case after != nil:
		start = append(buildHoldKey(after), 0)
	}
	q.observeChange(trust.GetChangeSequence())
	list := &wire.HoldList{IsConfirmed: !isUnconfirmed(trust)}
	q.scanRange(start, end, func(key, value []byte) bool {
		hold := &wire.Hold{}
		list.Holds = append(list.Holds, hold)
		return q.decodeRecord(key, bytes.Clone(value), hold) && len(list.Holds) < wire.MaxPageCount
	})
	return &wire.QueryResult{Code: wire.Code_CODE_OK, HoldList: list}
}
