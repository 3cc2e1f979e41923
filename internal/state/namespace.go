package state

import (
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (e *executor) executeCreateNamespace(create *wire.CreateNamespace, result *wire.OperationResult) wire.Code {
	name, access := e.authorizeName(e.signer, operation.ParseNamespace, create.Namespace, permissionOwner)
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
	record.InvalidationSum, record.RevocationSum, _ = e.sumInvalidations(record.RecipientCompanies)
	e.saveAccessRecord(buildKey(tableNamespace, name), record)
}

// saveAccessChange saves a change to who may use a namespace (S4).
func (e *executor) saveAccessChange(name string, record *wire.NamespaceRecord, isWithdrawal bool, result *wire.OperationResult) {
	if isWithdrawal {
		record.WithdrawalSequence = e.head.Sequence
		record.DataKeyStatus.IsStale = true
	}
	record.AccessVersion++
	result.Version = record.AccessVersion
	e.saveNamespace(name, record)
}

// openPrincipalChange returns a private copy of a namespace that the signer administers, and the
// member of the principal.
func (e *executor) openPrincipalChange(namespace, principal string) (record *wire.NamespaceRecord, member int, code wire.Code) {
	_, access := e.authorizeName(e.signer, operation.ParseNamespace, namespace, permissionOwner)
	if access.code != wire.Code_CODE_OK {
		return nil, 0, access.code
	}
	if member = e.findPrincipalMember(principal); member < 0 {
		return nil, 0, wire.Code_CODE_INVALID
	}
	e.addPrincipalWork(access.namespace)
	return access.namespace.CloneVT(), member, wire.Code_CODE_OK
}

func (e *executor) executeSetGrant(set *wire.SetGrant, result *wire.OperationResult) wire.Code {
	principal, permissions := set.Grant.GetPrincipal(), getPermissions(set.Grant)
	record, member, code := e.openPrincipalChange(set.Namespace, principal)
	if code != wire.Code_CODE_OK {
		return code
	}
	if permissions == 0 || !e.members.IsVoter(member) {
		return wire.Code_CODE_INVALID
	}
	index, isFound := findGrant(record, principal)
	if !isFound {
		if len(record.Grants) >= wire.MaxPrincipalCount {
			return wire.Code_CODE_LIMIT_EXCEEDED
		}
		record.Grants = slices.Insert(record.Grants, index, &wire.GrantRecord{})
	}
	company := e.getCompanyName(member)
	if companyIndex, isRecipient := slices.BinarySearch(record.RecipientCompanies, company); !isRecipient {
		if code := e.saveGrantWraps(set, company, record.DataKeyStatus.Version); code != wire.Code_CODE_OK {
			return code
		}
		record.RecipientCompanies = slices.Insert(record.RecipientCompanies, companyIndex, company)
	}
	isWithdrawal := getPermissions(record.Grants[index].Grant)&^permissions != 0
	record.Grants[index] = &wire.GrantRecord{
		Grant:    &wire.Grant{Principal: principal, CanRead: set.Grant.CanRead, CanWrite: set.Grant.CanWrite},
		Sequence: e.head.Sequence,
	}
	e.saveAccessChange(set.Namespace, record, isWithdrawal, result)
	return wire.Code_CODE_OK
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
	domainPrefix := spiffeScheme + e.members.Members[member].TrustDomain + "/"
	hasOtherGrant := slices.ContainsFunc(record.Grants, func(other *wire.GrantRecord) bool {
		return strings.HasPrefix(other.Grant.GetPrincipal(), domainPrefix)
	})
	if !hasOtherGrant && member != e.signer.Member {
		record.RecipientCompanies = slices.DeleteFunc(record.RecipientCompanies, func(company string) bool { return company == e.getCompanyName(member) })
	}
	e.saveAccessChange(remove.Namespace, record, true, result)
	return wire.Code_CODE_OK
}

func (e *executor) executeSetBlock(set *wire.SetBlock, result *wire.OperationResult) wire.Code {
	record, _, code := e.openPrincipalChange(set.Namespace, set.Principal)
	if code != wire.Code_CODE_OK {
		return code
	}
	index, isBlocked := slices.BinarySearch(record.BlockedPrincipals, set.Principal)
	switch {
	case isBlocked == set.IsBlocked:
		result.Version, result.IsUnchanged = record.AccessVersion, true
		return wire.Code_CODE_OK
	case isBlocked:
		record.BlockedPrincipals = slices.Delete(record.BlockedPrincipals, index, index+1)
		record.UnblockSequence = e.head.Sequence
	case len(record.BlockedPrincipals) >= wire.MaxPrincipalCount:
		return wire.Code_CODE_LIMIT_EXCEEDED
	default:
		record.BlockedPrincipals = slices.Insert(record.BlockedPrincipals, index, set.Principal)
	}
	e.saveAccessChange(set.Namespace, record, set.IsBlocked, result)
	return wire.Code_CODE_OK
}
