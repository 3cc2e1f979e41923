package restore

import (
	"encoding/binary"

	"github.com/rivenmoor/heptad/internal/wire"
)

// The bits of wire.TrustChange.Permissions.
const (
	PermissionRead = 1 << iota
	PermissionWrite
	PermissionPut
	PermissionAdmin
	PermissionAudit
	PermissionBackup
	PermissionList
)

// GetPermissions returns the permissions of grant, which may be nil.
func GetPermissions(grant *wire.Grant) (permissions uint32) {
	permissions = grant.GetPermissions()
	if grant.GetCanRead() || permissions&PermissionAdmin != 0 {
		permissions |= PermissionRead
	}
	if grant.GetCanWrite() || permissions&(PermissionAdmin|PermissionWrite) != 0 {
		permissions |= PermissionWrite | PermissionPut
	}
	if grant.GetCanPut() {
		permissions |= PermissionPut
	}
	return permissions
}

// FormatDelegations returns " admin=true", " audit=true", " backup=true" and " list=true" for those in permissions.
func FormatDelegations(permissions uint32) (text string) {
	for index, name := range []string{"admin", "audit", "backup", "list"} {
		if permissions&(PermissionAdmin<<index) != 0 {
			text += " " + name + "=true"
		}
	}
	return text
}

// IsAccessWithdrawal reports whether change is a block or the limit of a grant.
func IsAccessWithdrawal(change *wire.TrustChange) bool {
	return change.Kind == wire.TrustKind_TRUST_KIND_BLOCK || change.Kind == wire.TrustKind_TRUST_KIND_GRANT_LIMIT
}

// IsSuspension reports whether change suspends a replica.
func IsSuspension(change *wire.TrustChange) bool {
	return change.Kind == wire.TrustKind_TRUST_KIND_OWN_SUSPENSION || change.Kind == wire.TrustKind_TRUST_KIND_SUSPENSION
}

// BuildKeyPrefix returns what the keys of all changes with these fields start with.
func BuildKeyPrefix(company, namespace string, kind wire.TrustKind) string {
	return company + "\x00" + namespace + "\x00" + string(byte(kind))
}

// BuildKey returns a string that identifies a valid change, whatever its basis. The state stores holds under it.
func BuildKey(change *wire.TrustChange) string {
	key := []byte(BuildKeyPrefix(change.Company, change.Namespace, change.Kind) + change.Principal + "\x00")
	key = append(append(key, change.Fingerprint...), byte(change.Permissions))
	key = binary.BigEndian.AppendUint64(key, uint64(change.BeforeS))
	if change.Key != nil {
		key = append(key, wire.Encode(change.Key)...)
	}
	return string(key)
}

// CopyChange returns change with another basis, and without unknown fields.
func CopyChange(change *wire.TrustChange, basis wire.TrustBasis) *wire.TrustChange {
	return &wire.TrustChange{
		Kind: change.Kind, Basis: basis, Company: change.Company, Namespace: change.Namespace, Principal: change.Principal,
		Fingerprint: change.Fingerprint, BeforeS: change.BeforeS, Permissions: change.Permissions, Key: change.Key,
	}
}
