package state

import (
	"slices"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (e *executor) executeCreateNamespace(create *wire.CreateNamespace, result *wire.OperationResult) wire.Code {
	name, access := e.authorizeSigner(operation.ParseNamespace, create.Namespace, permissionOwner)
	switch access.code {
	case wire.Code_CODE_OK:
		return wire.Code_CODE_CONFLICT
	case wire.Code_CODE_NAMESPACE_NOT_FOUND:
		e.saveNewNamespace(name.Namespace, name.Company)
		result.Version = 1
		return wire.Code_CODE_OK
	default:
		return access.code
	}
}

func (e *executor) saveNewNamespace(name, company string) {
	e.saveNamespace(name, &wire.NamespaceRecord{
		CreatedSequence:    e.head.Sequence,
		RecipientCompanies: []string{company},
		AccessVersion:      1,
		DataKeyStatus:      &wire.DataKeyStatus{IsStale: true},
	})
}

func (e *executor) saveNamespace(name string, record *wire.NamespaceRecord) {
	e.addNamespaceUsage(name, record)
	record.ChangeSequence = e.head.Sequence
	record.IncompleteRecipients = slices.DeleteFunc(record.IncompleteRecipients, func(company string) bool { return !slices.Contains(record.RecipientCompanies, company) })
	record.InvalidationSum, record.RevocationSum, _ = e.sumInvalidations(record.RecipientCompanies)
	e.saveAccessRecord(buildKey(tableNamespace, name), record)
	e.namespaces.invalidateEntry(name)
	e.savedNamespaces = append(e.savedNamespaces, name)
}

// saveAccessChange saves a change to who may use a namespace (S4).
func (e *executor) saveAccessChange(name string, record *wire.NamespaceRecord, isWithdrawal bool, result *wire.OperationResult) {
	e.recordAccessChange(record, isWithdrawal, result)
	e.saveNamespace(name, record)
}

func (e *executor) recordAccessChange(record *wire.NamespaceRecord, isWithdrawal bool, result *wire.OperationResult) {
	if isWithdrawal {
		record.WithdrawalSequence = e.head.Sequence
		record.DataKeyStatus.IsStale = true
	}
	record.AccessVersion++
	result.Version = record.AccessVersion
}

// namespaceChange is a private copy of a namespace's record. Consecutive changes of its grants and blocks
// share it, because copying and saving a large record costs a hundred times more than one of them.
type namespaceChange struct {
	name                 string
	record               *wire.NamespaceRecord
	initialAccessVersion uint64
}

func isPrincipalChange(entry *wire.Operation) bool {
	return entry.GetSetGrant() != nil || entry.GetRemoveGrant() != nil || entry.GetSetBlock() != nil
}

func (e *executor) saveChangedNamespace() {
	if change := e.changedNamespace; change != nil && change.record.AccessVersion != change.initialAccessVersion {
		e.saveNamespace(change.name, change.record)
	}
	e.changedNamespace = nil
}

// openPrincipalChange returns the private copy of a namespace that the signer administers, and the
// member of the principal.
func (e *executor) openPrincipalChange(namespace, principal string) (record *wire.NamespaceRecord, member int, code wire.Code) {
	if e.changedNamespace != nil && e.changedNamespace.name != namespace {
		e.saveChangedNamespace()
	}
	_, access := e.authorizeSigner(operation.ParseNamespace, namespace, permissionOwner)
	if access.code != wire.Code_CODE_OK {
		return nil, 0, access.code
	}
	if member = e.findPrincipalMember(principal); member < 0 {
		return nil, 0, wire.Code_CODE_INVALID
	}
	if e.changedNamespace == nil {
		e.addPrincipalWork(access.namespace)
		e.changedNamespace = &namespaceChange{name: namespace, record: access.namespace.CloneVT(), initialAccessVersion: access.namespace.AccessVersion}
	}
	return e.changedNamespace.record, member, wire.Code_CODE_OK
}

func (e *executor) executeSetGrant(set *wire.SetGrant, result *wire.OperationResult) wire.Code {
	principal := set.Grant.GetPrincipal()
	grant := &wire.Grant{Principal: principal, CanRead: set.Grant.GetCanRead(), CanWrite: set.Grant.GetCanWrite()}
	grant.CanPut = set.Grant.GetCanPut() && !grant.CanWrite && e.rules.Has(rules.PutPermission)
	record, member, code := e.openPrincipalChange(set.Namespace, principal)
	switch {
	case code != wire.Code_CODE_OK:
		return code
	case getPermissions(grant) == 0 || !e.members.IsVoter(member):
		return wire.Code_CODE_INVALID
	case e.rules.Has(rules.RevokedPrincipals) && e.findPrincipalRevocation(principal) != 0:
		return wire.Code_CODE_PRINCIPAL_REVOKED
	}
	index, isFound := findGrant(record, principal)
	if !isFound {
		if len(record.Grants) >= wire.MaxPrincipalCount {
			return e.selectLimitCode(wire.Code_CODE_TOO_MANY_PRINCIPALS)
		}
		record.Grants = slices.Insert(record.Grants, index, &wire.GrantRecord{})
	}
	isWithdrawal := getPermissions(record.Grants[index].Grant)&^getPermissions(grant) != 0
	record.Grants[index] = &wire.GrantRecord{Grant: grant, Sequence: e.head.Sequence}
	e.recordAccessChange(record, isWithdrawal, result)
	return e.updateRecipient(set.Namespace, record, member, set.Wraps)
}

func (e *executor) executeRemoveGrant(remove *wire.RemoveGrant, result *wire.OperationResult) wire.Code {
	record, member, code := e.openPrincipalChange(remove.Namespace, remove.Principal)
	if code != wire.Code_CODE_OK {
		return code
	}
	index, isFound := findGrant(record, remove.Principal)
	if !isFound {
		return wire.Code_CODE_NOT_FOUND
	}
	record.Grants = slices.Delete(record.Grants, index, index+1)
	e.recordAccessChange(record, true, result)
	return e.updateRecipient(remove.Namespace, record, member, nil)
}

func (e *executor) executeSetBlock(set *wire.SetBlock, result *wire.OperationResult) wire.Code {
	record, member, code := e.openPrincipalChange(set.Namespace, set.Principal)
	if code != wire.Code_CODE_OK {
		return code
	}
	index, isBlocked := slices.BinarySearch(record.BlockedPrincipals, set.Principal)
	switch {
	case !set.IsBlocked && slices.Contains(record.HeldPrincipals, set.Principal):
		return wire.Code_CODE_DENIED // Only the root clears a hold.
	case isBlocked == set.IsBlocked:
		result.Version, result.IsUnchanged = record.AccessVersion, true
		return wire.Code_CODE_OK
	case isBlocked:
		record.BlockedPrincipals = slices.Delete(record.BlockedPrincipals, index, index+1)
		record.UnblockSequence = e.head.Sequence
	case len(record.BlockedPrincipals) >= wire.MaxPrincipalCount:
		return e.selectLimitCode(wire.Code_CODE_TOO_MANY_PRINCIPALS)
	default:
		record.BlockedPrincipals = slices.Insert(record.BlockedPrincipals, index, set.Principal)
	}
	e.recordAccessChange(record, set.IsBlocked, result)
	return e.updateRecipient(set.Namespace, record, member, set.Wraps)
}
