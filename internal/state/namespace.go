package state

import (
	"slices"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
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
	record := e.buildScopeRecord(operation.Key{Company: company, Namespace: name})
	if wasDeleted := record.WithdrawalSequence != 0; wasDeleted {
		e.applyHolds(name, record) // Only the root clears a hold.
	}
	e.saveNamespace(name, record)
}

// saveNamespace saves the record of any scope.
func (e *executor) saveNamespace(name string, record *wire.NamespaceRecord) {
	previous := &wire.NamespaceRecord{}
	if !e.loadRecord(buildKey(tableNamespace, name), previous) {
		previous = nil
	}
	e.addNamespaceUsage(name, previous, record)
	e.moveGrantTimer(name, previous, record)
	e.updateGranteeIndex(name, previous, record)
	record.ChangeSequence = e.head.Sequence
	record.IncompleteRecipients = slices.DeleteFunc(record.IncompleteRecipients, func(company string) bool { return !slices.Contains(record.RecipientCompanies, company) })
	record.InvalidationSum, record.RevocationSum, _ = e.sumInvalidations(record.RecipientCompanies)
	scopeCount := len(e.accessScopes)
	e.saveAccessRecord(buildKey(tableNamespace, name), record)
	isInstall := previous != nil && previous.DataKeyStatus.GetVersion() != record.DataKeyStatus.GetVersion()
	if isInstall && previous.AccessVersion == record.AccessVersion { // An install also saves the expiry of grants.
		e.accessScopes = e.accessScopes[:scopeCount]
	}
	e.invalidateMemoizedScope(name)
}

func (e *executor) invalidateMemoizedScope(name string) {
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
		markDataKeysStale(record)
	}
	record.AccessVersion++
	result.Version = record.AccessVersion
}

// markDataKeysStale concerns the scope of record and those inside it.
func markDataKeysStale(record *wire.NamespaceRecord) {
	record.DataKeyStatus.IsStale = true
	addStalenessCount(record, 1)
}

// namespaceChange is a private copy of a namespace's record. Consecutive changes of its grants and blocks
// share it, because copying and saving a large record costs a hundred times more than one of them.
type namespaceChange struct {
	name                 string
	record               *wire.NamespaceRecord
	initialAccessVersion uint64
	mayDenySigner        bool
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

// openPrincipalChange returns the private copy of a scope that the signer administers, and the
// member of the principal.
func (e *executor) openPrincipalChange(
	parse nameParser, namespace, principal string,
) (record *wire.NamespaceRecord, member int, code wire.Code) {
	// A saved change takes effect for an administrator that has blocked itself.
	if e.changedNamespace != nil && (e.changedNamespace.name != namespace || e.changedNamespace.mayDenySigner) {
		e.saveChangedNamespace()
	}
	name, access := e.authorizeSigner(e.selectScopeParser(parse), namespace, permissionAdmin)
	if access.code == wire.Code_CODE_NAMESPACE_NOT_FOUND && operation.IsCompanyScope(namespace) {
		e.saveNewNamespace(namespace, name.Company)
		_, access = e.authorizeSigner(parse, namespace, permissionAdmin)
	}
	access.requireScope(namespace)
	if access.code != wire.Code_CODE_OK {
		return nil, 0, access.code
	}
	if member = e.findPrincipalMember(principal); member < 0 {
		return nil, 0, wire.Code_CODE_INVALID
	}
	if e.changedNamespace == nil {
		shared := access.chain.getInnermost().record
		e.addPrincipalWork(shared)
		e.changedNamespace = &namespaceChange{name: namespace, record: shared.CloneVT(), initialAccessVersion: shared.AccessVersion}
	}
	return e.changedNamespace.record, member, wire.Code_CODE_OK
}

// normalizeGrant returns the stored form of a grant, without the fields that the block's rules ignore.
func (e *executor) normalizeGrant(grant *wire.Grant) *wire.Grant {
	if !e.rules.Has(rules.ExtendedGrants) {
		grant = &wire.Grant{
			Principal: grant.GetPrincipal(), CanRead: grant.GetCanRead(), CanWrite: grant.GetCanWrite(),
			CanPut: grant.GetCanPut() && e.rules.Has(rules.PutPermission),
		}
	}
	known := permissionAll
	if e.rules.Has(rules.ProtocolVersion3) {
		known |= permissionList
	}
	if restore.GetPermissions(grant) > uint32(known) {
		return copyGrant(grant, 0)
	}
	return copyGrant(grant, getPermissions(grant))
}

// isGrantValid takes a valid scope and the member of the grantee. A company delegates admin, audit and backup only to
// its own identities.
func (e *executor) isGrantValid(scope string, grant *wire.Grant, member int) bool {
	name, _ := operation.ParseGrantScope(scope)
	allowed := permissionAny | permissionList
	if operation.IsCompanyScope(scope) {
		allowed = permissionAudit | permissionBackup
	} else if name.Name == "" {
		allowed |= permissionAdmin
	}
	if e.getCompanyName(member) != name.Company {
		allowed &= permissionAny | permissionList
	}
	permissions, isExpired := getPermissions(grant), grant.ExpiresAtNs != 0 && grant.ExpiresAtNs <= e.head.TimeNs
	return permissions != 0 && permissions&^allowed == 0 && !isExpired && e.members.IsVoter(member)
}

// canChangeGrant reports whether the signer, which administers a scope, may give or take permissions there. Only an
// operator appoints administrators, so none can extend its own term.
func (e *executor) canChangeGrant(permissions permission) bool {
	return permissions&permissionAdmin == 0 || e.signer.Role == pki.RoleOperator
}

func (e *executor) executeSetGrant(set *wire.SetGrant, result *wire.OperationResult) wire.Code {
	principal := set.Grant.GetPrincipal()
	grant := e.normalizeGrant(set.Grant)
	record, member, code := e.openPrincipalChange(operation.ParseGrantScope, set.Namespace, principal)
	switch {
	case code != wire.Code_CODE_OK:
		return code
	case !e.isGrantValid(set.Namespace, grant, member):
		return wire.Code_CODE_INVALID
	case !e.canChangeGrant(getPermissions(grant) | findPermissions(record, principal)):
		return wire.Code_CODE_DENIED
	case e.rules.Has(rules.RevokedPrincipals) && e.findPrincipalRevocation(principal) != 0:
		return wire.Code_CODE_PRINCIPAL_REVOKED
	}
	wasBlocked := e.isBlockedRecipient(set.Namespace, record, member)
	index, isFound := findGrant(record, principal)
	if !isFound {
		if len(record.Grants) >= wire.MaxPrincipalCount {
			return e.selectLimitCode(wire.Code_CODE_TOO_MANY_PRINCIPALS)
		}
		record.Grants = slices.Insert(record.Grants, index, &wire.GrantRecord{})
	}
	isWithdrawal := getPermissions(record.Grants[index].Grant)&^getPermissions(grant) != 0
	if isNarrowerGrant(grant, record.Grants[index].Grant) {
		e.narrowingOperations = append(e.narrowingOperations, set)
	}
	record.Grants[index] = &wire.GrantRecord{Grant: grant, Sequence: e.head.Sequence}
	e.recordAccessChange(record, isWithdrawal, result)
	if wasBlocked { // It has received no wraps meanwhile, although updateRecipient sees no change.
		record.IncompleteRecipients = addCompany(record.IncompleteRecipients, e.getCompanyName(member))
	}
	return e.updateRecipient(set.Namespace, record, member, set.Wraps)
}

func (e *executor) executeRemoveGrant(remove *wire.RemoveGrant, result *wire.OperationResult) wire.Code {
	record, member, code := e.openPrincipalChange(operation.ParseGrantScope, remove.Namespace, remove.Principal)
	if code != wire.Code_CODE_OK {
		return code
	}
	index, isFound := findGrant(record, remove.Principal)
	if !isFound {
		return wire.Code_CODE_NOT_FOUND
	}
	if !e.canChangeGrant(getPermissions(record.Grants[index].Grant)) {
		return wire.Code_CODE_DENIED
	}
	record.Grants = slices.Delete(record.Grants, index, index+1)
	e.recordAccessChange(record, true, result)
	return e.updateRecipient(remove.Namespace, record, member, nil)
}

func (e *executor) executeSetBlock(set *wire.SetBlock, result *wire.OperationResult) wire.Code {
	record, member, code := e.openPrincipalChange(operation.ParseNamespace, set.Namespace, set.Principal)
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
		addStalenessCount(record, 1) // The company may become a recipient of inner scopes.
		e.recordUnblock(set.Namespace, record, member)
	case len(record.BlockedPrincipals) >= wire.MaxPrincipalCount:
		return e.selectLimitCode(wire.Code_CODE_TOO_MANY_PRINCIPALS)
	default:
		record.BlockedPrincipals = slices.Insert(record.BlockedPrincipals, index, set.Principal)
		e.changedNamespace.mayDenySigner = e.signer.Role != pki.RoleOperator
	}
	e.recordAccessChange(record, set.IsBlocked, result)
	return e.updateRecipient(set.Namespace, record, member, set.Wraps)
}

func findPermissions(record *wire.NamespaceRecord, principal string) permission {
	if index, isFound := findGrant(record, principal); isFound {
		return getPermissions(record.Grants[index].Grant)
	}
	return 0
}
