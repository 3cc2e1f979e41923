package state

import (
	"slices"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// canReceiveWraps is false for a company that gets no wrap, not even as the owner or for its recovery key. Whatever
// changes the result also calls invalidateDataKeys.
func (r *recordReader) canReceiveWraps(company string) bool {
	record := r.loadCompany(company)
	return !record.GetIsRemoved() && !isUnconfirmed(record.GetRestoredTrust())
}

// awaitsConfirmation reports whether the scopes of owner accept no put or install, because it would get no wrap. A
// removed company cannot confirm, and its scopes stay with their grantees.
func (e *executor) awaitsConfirmation(owner string) bool {
	if e.versionFloor == 0 || !e.rules.Has(rules.RequiredRecipients) { // Only a restored cluster has a floor.
		return false
	}
	record := e.loadCompany(owner)
	return !record.GetIsRemoved() && isUnconfirmed(record.GetRestoredTrust())
}

// excludeRemovedOwners is part of the upgrade. Earlier rules wrapped the data keys of a removed company's namespaces
// to that company.
func (e *executor) excludeRemovedOwners() {
	for member, entry := range e.members.Members {
		if e.members.IsRemoved(member) {
			e.invalidateDataKeys(entry.Name, nil, nil)
		}
	}
}

// shouldReceiveKeys reports whether a member owns the namespace, or has a grant that no block covers (S3).
func (e *executor) shouldReceiveKeys(name string, record *wire.NamespaceRecord, member int) bool {
	if e.getCompanyName(member) == audit.GetOwner(name) {
		return true
	}
	blocked := listDeniedPrincipals(record)
	if !e.rules.Has(rules.BlockedRecipients) {
		blocked = nil
	} else {
		e.writes.workCount += int64((len(record.Grants) + len(blocked)) / comparedPrincipalsPerWork)
	}
	return e.hasUnblockedGrant(record, blocked, member)
}

// hasUnblockedGrant reports whether member votes, and has a grant in record, other than of list alone, that no entry
// of blocked covers.
func (r *recordReader) hasUnblockedGrant(record *wire.NamespaceRecord, blocked []string, member int) bool {
	grantees := func(yield func(string) bool) {
		for _, grant := range record.Grants {
			isHeld := record.AreAllGrantsHeld || (grant.HeldPermissions != 0 && getUnheldPermissions(record, grant) == 0)
			isListOnly := getUnheldPermissions(record, grant) == permissionList
			if !isHeld && !isListOnly && !yield(grant.Grant.GetPrincipal()) {
				return
			}
		}
	}
	return r.members.IsVoter(member) && operation.HasUnblockedPrincipal(r.members.Members[member].TrustDomain, grantees, blocked)
}

// updateRecipient follows every change of a grant or block in the member's trust domain. A company that
// becomes a recipient needs wraps, now or later. One that ceases to be has lost access, so the data key is stale already.
func (e *executor) updateRecipient(name string, record *wire.NamespaceRecord, member int, wraps []*wire.KeyWrap) wire.Code {
	company := e.getCompanyName(member)
	index, isRecipient := slices.BinarySearch(record.RecipientCompanies, company)
	switch {
	case isRecipient == e.shouldReceiveKeys(name, record, member):
		return wire.Code_CODE_OK
	case isRecipient:
		record.RecipientCompanies = slices.Delete(record.RecipientCompanies, index, index+1)
		return wire.Code_CODE_OK
	default:
		record.RecipientCompanies = slices.Insert(record.RecipientCompanies, index, company)
		addStalenessCount(record, 1) // The company has no wrap of an inner scope's key.
		if len(wraps) == 0 && len(record.DataKeyStatus.Commitment) == 0 && !hasScopes(record) {
			return wire.Code_CODE_OK
		}
		if len(wraps) == 0 && e.rules.Has(rules.RepairableWraps) {
			record.DataKeyStatus.IsStale = true // The company has no wrap of the current key.
			record.IncompleteRecipients = addCompany(record.IncompleteRecipients, company)
			return wire.Code_CODE_OK
		}
		return e.saveRecipientWraps(name, wraps, company, record.DataKeyStatus.Version)
	}
}

// addCompany keeps companies sorted and distinct.
func addCompany(companies []string, company string) []string {
	return slices.Compact(slices.Sorted(slices.Values(append(companies, company))))
}

// isBlockedRecipient reports whether record is that of an inner scope, and lists member as a recipient although the
// namespace's blocks cover all its grants there.
func (e *executor) isBlockedRecipient(scope string, record *wire.NamespaceRecord, member int) bool {
	name, _ := operation.ParseGrantScope(scope) // The authorization has validated it.
	company := e.getCompanyName(member)
	if !e.rules.Has(rules.IncompleteUnblocks) || name.Name == "" || company == name.Company ||
		!slices.Contains(record.RecipientCompanies, company) {
		return false
	}
	blocked := listDeniedPrincipals(e.loadNamespace(name.Namespace))
	if len(blocked) == 0 {
		return false
	}
	e.writes.workCount += int64((len(record.Grants) + len(blocked)) / comparedPrincipalsPerWork)
	return !e.hasUnblockedGrant(record, blocked, member)
}

// recordUnblock marks the namespace, because the records of its inner scopes do not reflect blocks.
func (e *executor) recordUnblock(namespace string, record *wire.NamespaceRecord, member int) {
	company := e.getCompanyName(member)
	if e.rules.Has(rules.IncompleteUnblocks) && hasScopes(record) && company != audit.GetOwner(namespace) {
		record.UnblockedCompanies = addCompany(record.UnblockedCompanies, company)
	}
}

// removeBlockedRecipients is part of the upgrade. Under the original rules, a company whose grants were all
// blocked remained a recipient, and thus holds the current data key.
func (e *executor) removeBlockedRecipients() {
	e.scanRange([]byte{tableNamespace}, []byte{tableNamespace + 1}, func(key, _ []byte) bool {
		name := string(key[1:])
		stored := e.loadNamespace(name)
		if len(stored.GetBlockedPrincipals()) == 0 {
			return true
		}
		record := stored.CloneVT()
		record.RecipientCompanies = slices.DeleteFunc(record.RecipientCompanies, func(company string) bool {
			return !e.shouldReceiveKeys(name, stored, e.members.FindMember(company))
		})
		if len(record.RecipientCompanies) < len(stored.RecipientCompanies) {
			e.saveAccessChange(name, record, true, &wire.OperationResult{})
		}
		return true
	})
}
