package state

import (
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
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

	permissionAdmin  permission = restore.PermissionAdmin
	permissionAudit  permission = restore.PermissionAudit
	permissionBackup permission = restore.PermissionBackup
	permissionAll               = permissionAny | permissionAdmin | permissionAudit | permissionBackup

	// permissionList shows names and metadata. Its grantee obtains no data key, so it is in neither set above.
	permissionList permission = restore.PermissionList
	// permissionNames is the set that shows names and metadata.
	permissionNames = permissionRead | permissionList
)

// addImpliedList returns p with permissionList if it has permissionRead, which allows all that the former does.
func (p permission) addImpliedList() permission {
	if p&permissionRead != 0 {
		return p | permissionList
	}
	return p
}

func getPermissions(grant *wire.Grant) permission { return permission(restore.GetPermissions(grant)) }

// namespaceAccess is a scope's record, with its recipients' invalidations, and an index of its principals.
type namespaceAccess struct {
	record *wire.NamespaceRecord
	// header is the stored record without its grants and blocks.
	header       *wire.NamespaceRecord
	decodingWork int64
	principals   principalTable
	// blockedGroups has the elements of pki.Identity.OmittedGroups that a block covers.
	blockedGroups map[uint32]bool
	name, owner   string
	// nextExpiryNs is the earliest expiry time of a grant, or 0. With hasUnsavedExpiry, the stored record has more grants.
	nextExpiryNs     int64
	hasUnsavedExpiry bool
	// revocationNumber is the highest of any grantee's revocation, if there can be scopes inside this one.
	revocationNumber uint64
	// ownerTrust is nil unless the cluster is a restored one.
	ownerTrust *wire.RestoredTrust
}

type principalAccess struct {
	permissions   permission
	isBlocked     bool
	grantSequence uint64
	expiryNs      int64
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

// buildNamespaceAccess takes ownership of header, which is a whole record.
func (r *recordReader) buildNamespaceAccess(name string, header *wire.NamespaceRecord) *namespaceAccess {
	record := &wire.NamespaceRecord{Grants: header.Grants, BlockedPrincipals: header.BlockedPrincipals}
	header.Grants, header.BlockedPrincipals = nil, nil
	access := namespaceAccess{
		record: record, header: header, decodingWork: int64(computePrincipalBytes(record) / principalBytesPerWork),
		name: name, owner: audit.GetOwner(name), nextExpiryNs: findNextGrantExpiry(record),
		principals: newPrincipalTable(len(record.Grants) + len(record.BlockedPrincipals) + len(header.HeldPrincipals)),
	}
	for _, grant := range record.Grants {
		access.principals.setAccess(grant.Grant.GetPrincipal(), principalAccess{
			permissions: getUnheldPermissions(header, grant), grantSequence: grant.Sequence,
			expiryNs: grant.Grant.GetExpiresAtNs(),
		})
	}
	for _, principal := range slices.Concat(record.BlockedPrincipals, header.HeldPrincipals) {
		access.principals.setAccess(principal, principalAccess{isBlocked: true})
		for _, digest := range pki.ListBlockedGroupDigests(principal) {
			if access.blockedGroups == nil {
				access.blockedGroups = map[uint32]bool{}
			}
			access.blockedGroups[digest] = true
		}
	}
	r.applyScopedRevocations(&access)
	return r.applyInvalidations(access)
}

// applyInvalidations returns access with a record that reflects the current records of its recipients.
func (r *recordReader) applyInvalidations(access namespaceAccess) *namespaceAccess {
	record := access.header.CloneVT()
	record.Grants, record.BlockedPrincipals = access.record.Grants, access.record.BlockedPrincipals
	if sum, revocationSum, sequence := r.sumInvalidations(record.RecipientCompanies); sum != record.InvalidationSum {
		record.AccessVersion += sum - record.InvalidationSum - (revocationSum - record.RevocationSum)
		addStalenessCount(record, sum-record.InvalidationSum)
		record.InvalidationSum, record.RevocationSum = sum, revocationSum
		record.DataKeyStatus.IsStale = true
		record.ChangeSequence = max(record.ChangeSequence, sequence)
	}
	access.record, access.ownerTrust = record, r.loadCompany(access.owner).GetRestoredTrust()
	return &access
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

func findGrant(namespace *wire.NamespaceRecord, principal string) (index int, isFound bool) {
	return slices.BinarySearchFunc(namespace.Grants, principal, func(record *wire.GrantRecord, principal string) int {
		return strings.Compare(record.Grant.GetPrincipal(), principal)
	})
}
