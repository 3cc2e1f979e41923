package restore

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

const holdIDDomain wire.Domain = "restore-hold"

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

// IsRevocation reports whether change ends identities or certificates. No later write undoes that.
func IsRevocation(change *wire.TrustChange) bool {
	return change.Kind >= wire.TrustKind_TRUST_KIND_REVOKED_ID && change.Kind <= wire.TrustKind_TRUST_KIND_OPERATOR_CUTOFF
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

// ComputeHoldID returns the name by which an operator selects the hold of change.
func ComputeHoldID(change *wire.TrustChange) string {
	return fmt.Sprintf("%.24s", wire.ComputeDigest(holdIDDomain, []byte(BuildKey(change))).String())
}

// CopyChange returns change with another basis, and without unknown fields.
func CopyChange(change *wire.TrustChange, basis wire.TrustBasis) *wire.TrustChange {
	return &wire.TrustChange{
		Kind: change.Kind, Basis: basis, Company: change.Company, Namespace: change.Namespace, Principal: change.Principal,
		Fingerprint: change.Fingerprint, BeforeS: change.BeforeS, Permissions: change.Permissions, Key: change.Key,
	}
}

// CompactChanges returns one change per key, in the order of their first occurrence. Of two with the same key, an
// unverified one gives way.
func CompactChanges(changes []*wire.TrustChange) (compacted []*wire.TrustChange) {
	indexes := map[string]int{}
	for _, change := range changes {
		key := BuildKey(change)
		if index, isListed := indexes[key]; !isListed {
			indexes[key] = len(compacted)
			compacted = append(compacted, change)
		} else if compacted[index].Basis == wire.TrustBasis_TRUST_BASIS_UNVERIFIED {
			compacted[index] = change
		}
	}
	return compacted
}

// FormatChange describes a change in one line.
func FormatChange(change *wire.TrustChange) string {
	cutoff := time.Unix(change.BeforeS, 0).UTC().Format(time.RFC3339)
	switch permissions := change.Permissions; change.Kind {
	case wire.TrustKind_TRUST_KIND_REVOKED_ID:
		return fmt.Sprintf("revoked: %q", change.Principal)
	case wire.TrustKind_TRUST_KIND_REVOKED_CERTIFICATE:
		return fmt.Sprintf("revoked: \"%s:%x\"", change.Company, change.Fingerprint)
	case wire.TrustKind_TRUST_KIND_WORKLOAD_CUTOFF:
		return fmt.Sprintf("revoked: the workloads of %s from before %s", change.Company, cutoff)
	case wire.TrustKind_TRUST_KIND_OPERATOR_CUTOFF:
		cutoff = time.Unix(change.BeforeS, 0).Add(RootBackdating).UTC().Format(time.RFC3339)
		return fmt.Sprintf("revoked: the operators of %s from before %s", change.Company, cutoff)
	case wire.TrustKind_TRUST_KIND_BLOCK:
		return fmt.Sprintf("blocked: %q in %q", change.Principal, change.Namespace)
	case wire.TrustKind_TRUST_KIND_GRANT_LIMIT:
		if permissions == 0 {
			return fmt.Sprintf("grant removed: %q in %q", change.Principal, change.Namespace)
		}
		return fmt.Sprintf("grant limited to read=%t write=%t put=%t%s: %q in %q", permissions&PermissionRead != 0,
			permissions&PermissionWrite != 0, permissions&PermissionPut != 0, FormatDelegations(permissions),
			change.Principal, change.Namespace)
	case wire.TrustKind_TRUST_KIND_OWN_SUSPENSION:
		return "suspended by itself: " + change.Company
	case wire.TrustKind_TRUST_KIND_SUSPENSION:
		return "suspended by other companies: " + change.Company
	case wire.TrustKind_TRUST_KIND_AUTHORITY:
		return fmt.Sprintf("valid CA: \"%s:%x\"", change.Company, change.Fingerprint)
	default:
		isRecovery := change.Kind == wire.TrustKind_TRUST_KIND_RECOVERY_KEY
		return fmt.Sprintf("wrapping key replaced: %q is_recovery=%t", change.Company, isRecovery)
	}
}
