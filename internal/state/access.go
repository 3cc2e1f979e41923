package state

import (
	"math"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/wire"
)

// permission is a set of which an identity needs at least one. The owner's operators need none.
type permission uint8

const (
	permissionOwner permission = 0
	permissionRead  permission = restore.PermissionRead
	permissionWrite permission = restore.PermissionWrite
	permissionPut   permission = restore.PermissionPut
	permissionAny              = permissionRead | permissionWrite | permissionPut
)

func getPermissions(grant *wire.Grant) permission { return permission(restore.GetPermissions(grant)) }

// namespaceAccess is a namespace's record, with its recipients' invalidations, and an index of its principals.
type namespaceAccess struct {
	record *wire.NamespaceRecord
	// header is the stored record without its grants and blocks.
	header       *wire.NamespaceRecord
	decodingWork int64
	principals   map[string]principalAccess
	// principalLengths has the bit of each principal's length modulo 64, which spares most lookups.
	principalLengths uint64
	owner            string
	// ownerTrust is nil unless the cluster is a restored one.
	ownerTrust *wire.RestoredTrust
}

type principalAccess struct {
	permissions   permission
	isBlocked     bool
	grantSequence uint64
}

// loadNamespace returns a shared record that includes its recipients' invalidations, or nil.
func (r *recordReader) loadNamespace(name string) *wire.NamespaceRecord {
	return r.loadNamespaceAccess(name).getRecord()
}

func (a *namespaceAccess) getRecord() *wire.NamespaceRecord {
	if a == nil {
		return nil
	}
	return a.record
}

func (r *recordReader) loadCachedNamespace(name string) *namespaceAccess {
	return loadCached(r, r.scratch.buildKey(tableNamespace, name), func(key, value []byte) *namespaceAccess {
		header := &wire.NamespaceRecord{DataKeyStatus: &wire.DataKeyStatus{}}
		r.decodeRecord(key, value, header)
		record := &wire.NamespaceRecord{Grants: header.Grants, BlockedPrincipals: header.BlockedPrincipals}
		header.Grants, header.BlockedPrincipals = nil, nil
		access := namespaceAccess{
			record: record, header: header, decodingWork: int64(computePrincipalBytes(record) / principalBytesPerWork),
			owner:      audit.GetOwner(string(key[1:])),
			principals: make(map[string]principalAccess, len(record.Grants)+len(record.BlockedPrincipals)),
		}
		for _, grant := range record.Grants {
			permissions := getUnheldPermissions(header, grant)
			access.addPrincipal(grant.Grant.GetPrincipal(), principalAccess{permissions: permissions, grantSequence: grant.Sequence})
		}
		for _, principal := range slices.Concat(record.BlockedPrincipals, header.HeldPrincipals) {
			access.addPrincipal(principal, principalAccess{isBlocked: true})
		}
		r.applyScopedRevocations(&access)
		return r.applyInvalidations(access)
	})
}

// applyInvalidations returns access with a record that reflects the current records of its recipients.
func (r *recordReader) applyInvalidations(access namespaceAccess) *namespaceAccess {
	record := access.header.CloneVT()
	record.Grants, record.BlockedPrincipals = access.record.Grants, access.record.BlockedPrincipals
	if sum, revocationSum, sequence := r.sumInvalidations(record.RecipientCompanies); sum != record.InvalidationSum {
		record.AccessVersion += sum - record.InvalidationSum - (revocationSum - record.RevocationSum)
		record.InvalidationSum, record.RevocationSum = sum, revocationSum
		record.DataKeyStatus.IsStale = true
		record.ChangeSequence = max(record.ChangeSequence, sequence)
	}
	access.record, access.ownerTrust = record, r.loadCompany(access.owner).GetRestoredTrust()
	return &access
}

func (a *namespaceAccess) addPrincipal(principal string, access principalAccess) {
	a.principals[principal] = access
	a.principalLengths |= 1 << (len(principal) % 64)
}

func (r *recordReader) sumInvalidations(companies []string) (sum, revocationSum, lastSequence uint64) {
	for _, name := range companies {
		company := r.loadCompany(name)
		sum += company.GetInvalidationCount()
		revocationSum += company.GetRevocationCount()
		lastSequence = max(lastSequence, company.GetInvalidationSequence())
	}
	return sum, revocationSum, lastSequence
}

// accessDecision is the verdict on one identity in one namespace.
type accessDecision struct {
	code wire.Code
	// namespace and permissions, which are all that the identity has there, are set only with CODE_OK.
	namespace   *wire.NamespaceRecord
	permissions permission
	// lastChange is a sequence number since which the verdict has held (R4).
	lastChange uint64
}

// authorizeAccess decides for an identity that is known not to be revoked.
func (r *recordReader) authorizeAccess(identity *membership.Identity, name operation.Key, required permission) accessDecision {
	access := r.loadNamespaceAccess(name.Namespace)
	namespace := access.getRecord()
	if r.isOwnerOperator(identity, name) {
		if namespace == nil {
			return accessDecision{code: wire.Code_CODE_NAMESPACE_NOT_FOUND}
		}
		return accessDecision{code: wire.Code_CODE_OK, namespace: namespace, permissions: permissionAny, lastChange: namespace.CreatedSequence}
	}
	if namespace != nil && isUnconfirmed(access.ownerTrust) { // The restore may have lost the removal of any grant (C5).
		return accessDecision{code: wire.Code_CODE_DENIED, lastChange: access.ownerTrust.ChangeSequence}
	}
	if namespace != nil && canHoldGrant(identity.Role) {
		if sequence, permissions := access.findSufficientGrant(identity.ID, required); permissions&required != 0 {
			sequence = max(sequence, access.ownerTrust.GetChangeSequence())
			return accessDecision{code: wire.Code_CODE_OK, namespace: namespace, permissions: permissions, lastChange: max(sequence, namespace.UnblockSequence)}
		}
	}
	return accessDecision{code: wire.Code_CODE_DENIED, lastChange: namespace.GetWithdrawalSequence()}
}

func (r *recordReader) isOwnerOperator(identity *membership.Identity, name operation.Key) bool {
	return identity.Role == pki.RoleOperator && r.getCompanyName(identity.Member) == name.Company
}

// findSufficientGrant returns the sequence number of the oldest grant that gives id the required permission, and
// all permissions of id, which are none if it is blocked. It tries the ID and each of its prefixes that ends with a slash.
func (a *namespaceAccess) findSufficientGrant(id string, required permission) (sequence uint64, permissions permission) {
	sequence = math.MaxUint64
	for principal := id; len(principal) > len(spiffeScheme); principal = principal[:strings.LastIndexByte(principal[:len(principal)-1], '/')+1] {
		if a.principalLengths>>(len(principal)%64)&1 == 0 {
			continue
		}
		access := a.principals[principal]
		if access.isBlocked {
			return 0, 0
		}
		if permissions |= access.permissions; access.permissions&required != 0 {
			sequence = min(sequence, access.grantSequence)
		}
	}
	return sequence, permissions
}

func findGrant(namespace *wire.NamespaceRecord, principal string) (index int, isFound bool) {
	return slices.BinarySearchFunc(namespace.Grants, principal, func(record *wire.GrantRecord, principal string) int {
		return strings.Compare(record.Grant.GetPrincipal(), principal)
	})
}

// nameParser is one of the Parse functions of package operation.
type nameParser func(name string) (operation.Key, error)

func (r *recordReader) authorizeName(identity *membership.Identity, parse nameParser, name string, required permission) (operation.Key, accessDecision) {
	parsed, err := parse(name)
	if err != nil {
		return parsed, accessDecision{code: wire.Code_CODE_INVALID}
	}
	return parsed, r.authorizeAccess(identity, parsed, required)
}

// authorizeSigner decides for the signer of the current request.
func (e *executor) authorizeSigner(parse nameParser, name string, required permission) (operation.Key, accessDecision) {
	return e.authorizeName(e.signer, parse, name, required)
}
