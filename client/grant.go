package client

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/approle"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Permission is what a grant allows. A company with any permission but list, audit and backup can decrypt.
type Permission uint8

// Permissions. A company can give the last four only to its own identities.
const (
	PermissionRead  Permission = restore.PermissionRead
	PermissionWrite Permission = restore.PermissionWrite
	// PermissionPut allows puts alone. They prune no version, so they destroy nothing.
	PermissionPut       Permission = restore.PermissionPut
	PermissionReadWrite            = PermissionRead | PermissionWrite
	PermissionReadPut              = PermissionRead | PermissionPut
	// PermissionList shows names and metadata, as PermissionRead does, and obtains no data key. It needs protocol
	// version 3.
	PermissionList      Permission = restore.PermissionList
	PermissionListPut              = PermissionList | PermissionPut
	PermissionListWrite            = PermissionList | PermissionWrite
	// PermissionAdmin, on a namespace, allows reads, writes and changes of its blocks and of all grants but admin.
	PermissionAdmin Permission = restore.PermissionAdmin
	// PermissionAudit, on a company scope, allows reading the company's audit logs and grants.
	PermissionAudit Permission = restore.PermissionAudit
	// PermissionBackup, on a company scope, allows creating backups.
	PermissionBackup      Permission = restore.PermissionBackup
	PermissionAuditBackup            = PermissionAudit | PermissionBackup
)

var permissionNames = map[Permission]string{
	PermissionRead: "read", PermissionWrite: "write", PermissionReadWrite: "read-write", PermissionPut: "put",
	PermissionReadPut: "read-put", PermissionAdmin: "admin", PermissionAudit: "audit", PermissionBackup: "backup",
	PermissionAuditBackup: "audit-backup", PermissionList: "list", PermissionListPut: "list-put",
	PermissionListWrite: "list-write",
}

// String returns the name that UnmarshalText accepts, such as "read", "read-write" or "list".
func (p Permission) String() string {
	if name, isValid := permissionNames[p.removeImplied()]; isValid {
		return name
	}
	return fmt.Sprintf("Permission(%d)", uint8(p))
}

// removeImplied clears the bits that another bit includes.
func (p Permission) removeImplied() Permission {
	if p&(PermissionRead|PermissionAdmin) != 0 {
		p &^= PermissionList
	}
	switch {
	case p&PermissionAdmin != 0:
		return p &^ (PermissionReadWrite | PermissionPut)
	case p&PermissionWrite != 0:
		return p &^ PermissionPut
	default:
		return p
	}
}

// MarshalText implements encoding.TextMarshaler.
func (p Permission) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Permission) UnmarshalText(text []byte) error {
	var names []string
	for _, permission := range slices.Sorted(maps.Keys(permissionNames)) {
		if permissionNames[permission] == string(text) {
			*p = permission
			return nil
		}
		names = append(names, permissionNames[permission])
	}
	return fmt.Errorf("%w: permission %q, expected one of %q", ErrInvalid, text, names)
}

// Grant gives access to a scope: a namespace ("org1/payments"), a prefix ("org1/payments/cards/"), one key
// ("org1/payments/db"), or for audit and backup a company ("org1/").
type Grant struct {
	// Grantee is a SPIFFE ID, a prefix that ends with a slash, such as "spiffe://org2.example/", or a group, such as
	// "spiffe://org2.example/heptad/group/billing".
	Grantee    string     `json:"grantee"`
	Permission Permission `json:"permission"`
	// ExpiryTime, unless it is zero, is the log time at which the grant is removed.
	ExpiryTime time.Time `json:"expiry_time,omitzero"`
}

// ScopedGrant is a grant with its scope.
type ScopedGrant struct {
	Scope string `json:"scope"`
	Grant
	// IsIncomplete, in a result of ListGrants, reports that the grant, or an unblock, was interrupted before its
	// grantee's company had all data keys. Repeat that. FindIncompleteGrants finds further gaps.
	IsIncomplete bool `json:"is_incomplete,omitempty"`
}

// NormalizeScope validates a scope and returns its canonical form: a company with a trailing slash, and a namespace
// without one.
func NormalizeScope(scope string) (string, error) {
	switch path := strings.TrimSuffix(scope, "/"); strings.Count(path, "/") {
	case 0:
		scope = path + "/"
	case 1:
		scope = path
	}
	if _, err := operation.ParseGrantScope(scope); err != nil {
		return "", newInvalidError(err)
	}
	return scope, nil
}

// CheckGrant returns ErrInvalid for a grant that no cluster accepts, or that covers the records of AppRoles.
func CheckGrant(grant ScopedGrant) error {
	scope, err := NormalizeScope(grant.Scope)
	if err != nil {
		return err
	}
	if _, err := operation.ParsePrincipal(grant.Grantee); err != nil {
		return newInvalidError(err)
	}
	var problem string
	isCompanyPermission := grant.Permission&PermissionAuditBackup != 0
	switch {
	case permissionNames[grant.Permission] == "":
		problem = fmt.Sprintf("has Permission(%d)", uint8(grant.Permission))
	case isInAppRoleRecords(scope):
		problem = "covers the issuers' records, whose writer can log in as any workload; grant a route under " +
			approle.GrantNamespace
	case isPrefixOfGroups(grant.Grantee):
		problem = "names a prefix of groups, expected one group"
	case isCompanyPermission && !operation.IsCompanyScope(scope):
		problem = fmt.Sprintf("has the permission %s, whose scope must be a company", grant.Permission)
	case !isCompanyPermission && operation.IsCompanyScope(scope):
		problem = fmt.Sprintf("has the permission %s, whose scope must start with company/namespace", grant.Permission)
	case grant.Permission == PermissionAdmin && isInnerScope(scope):
		problem = "has the permission admin, whose scope must be a whole namespace"
	case !grant.ExpiryTime.IsZero() && !isLogTime(grant.ExpiryTime):
		problem = "has an expiry time outside the years 1970 to 2262"
	default:
		return nil
	}
	return fmt.Errorf("%w: the grant of %s to %s %s", ErrInvalid, grant.Scope, grant.Grantee, problem)
}

// isPrefixOfGroups reports a principal that matches nobody, because only a group's whole name matches its members.
func isPrefixOfGroups(principal string) bool {
	trustDomain, _ := operation.ParsePrincipal(principal)
	return strings.HasPrefix(principal, pki.BuildGroupID(trustDomain, "")) && strings.HasSuffix(principal, "/")
}

func isLogTime(instant time.Time) bool {
	return instant.After(time.Unix(0, 0)) && !instant.After(time.Unix(0, math.MaxInt64))
}

// isInnerScope reports whether a canonical scope is a prefix or a key.
func isInnerScope(scope string) bool { return strings.Count(scope, "/") > 1 }

// Grant adds or replaces grants on one scope atomically. It needs an operator of the owner or an administrator of the
// namespace. A prefix or key first gets its own data key, under which each of its current values is saved as a new
// version; an imported key's whole history is saved again instead, with its numbers. A company's first grant gives its
// issuer every version of the scope's data keys that the owner can unwrap, in further writes. After ErrOutcomeUnknown,
// repeat the call.
func (s *Session) Grant(ctx context.Context, scope string, grants ...Grant) (WriteResult, error) {
	return s.GrantWithTimeout(ctx, scope, 0, grants...)
}

// GrantWithTimeout is Grant for a scope whose total time is unknown: batchTimeout, if not 0, bounds the change, and each
// batch of up to 128 values or data key versions.
func (s *Session) GrantWithTimeout(
	ctx context.Context, scope string, batchTimeout time.Duration, grants ...Grant,
) (WriteResult, error) {
	if len(grants) == 0 {
		return WriteResult{}, fmt.Errorf("%w: no grant for %s", ErrInvalid, scope)
	}
	scope, err := NormalizeScope(scope)
	if err != nil {
		return WriteResult{}, err
	}
	operations, companies, err := s.client.trust.buildGrantOperations(scope, grants)
	if err != nil {
		return WriteResult{}, err
	}
	if err := s.checkGrantSupport(ctx, operations, batchTimeout); err != nil {
		return WriteResult{}, err
	}
	if operation.IsCompanyScope(scope) {
		ctx, cancel := applyOptionalTimeout(ctx, batchTimeout)
		defer cancel()
		return s.writeOperations(ctx, scope, operations...)
	}
	openings := make([]accessOpening, len(operations))
	for index, company := range companies {
		openings[index] = accessOpening{company: company, grantees: []string{grants[index].Grantee}, isNewGrant: true}
	}
	return runWrites(ctx, func(ctx context.Context) (WriteResult, error) {
		if isInnerScope(scope) {
			if err := s.checkInnerGrant(ctx, scope, operations, companies, batchTimeout); err != nil {
				return WriteResult{}, err
			}
			if err := s.prepareScopes(ctx, []string{scope}, batchTimeout, ignoreSteps); err != nil {
				return WriteResult{}, err
			}
		}
		getOpenings := func(*wire.Namespace) []accessOpening { return openings }
		return s.writeAccessChange(ctx, scope, batchTimeout, operations, getOpenings)
	})
}

// RevokeGrant removes the grant on exactly scope to exactly grantee, or returns ErrNotFound. Later writes use a data
// key that a company without a remaining grant never gets.
func (s *Session) RevokeGrant(ctx context.Context, scope, grantee string) (WriteResult, error) {
	removal, err := s.client.trust.buildGrantRemoval(scope, grantee)
	if err != nil {
		return WriteResult{}, err
	}
	return s.writeOperations(ctx, describeAccessOperation(removal), removal)
}

// GetPermissions returns all permissions of the session on a key, a prefix, a namespace or a company, or 0. Test the
// result with &: it has the bits that a permission includes, such as PermissionPut with PermissionWrite. Only
// a grant of list sets PermissionList, so test for it together with PermissionRead.
func (s *Session) GetPermissions(ctx context.Context, name string) (Permission, error) {
	state, err := s.GetPermissionState(ctx, name)
	return state.Permissions, err
}

// PermissionState is a result of GetPermissionState. If two for one name are equal, Permissions held between them.
type PermissionState struct {
	Permissions Permission
	LastChange  uint64
}

// GetPermissionState is GetPermissions with the last block that may have changed the result.
func (s *Session) GetPermissionState(ctx context.Context, name string) (PermissionState, error) {
	if !strings.Contains(name, "/") {
		name += "/"
	}
	if _, err := operation.ParseAnyName(name); err != nil {
		return PermissionState{}, newInvalidError(err)
	}
	query := &wire.Query{Kind: &wire.Query_Permissions{Permissions: &wire.PermissionsQuery{Name: name}}}
	answer, err := s.read(ctx, name, query)
	return PermissionState{Permissions: Permission(answer.Result.GetPermissions()), LastChange: answer.LastChange}, err
}

// requirePermission returns ErrDenied unless the session is an operator of the owner of scope, or has permission there.
func (s *Session) requirePermission(ctx context.Context, scope string, permission Permission, action string) error {
	if s.isOwnerOperator(scope) {
		return nil
	}
	permissions, err := s.GetPermissions(ctx, scope)
	if err == nil && permissions&permission == 0 {
		owner, _, _ := strings.Cut(scope, "/")
		return fmt.Errorf("%s: %w: only an operator of %s or an identity with the permission %s can %s",
			scope, ErrDenied, owner, permission, action)
	}
	return err
}

// buildGrantOperations returns one SetGrant for each grant on a canonical scope, and its grantee's company.
func (t *Trust) buildGrantOperations(
	scope string, grants []Grant,
) (operations []*wire.Operation, companies []string, err error) {
	if len(grants) > MaxTransactionOperations {
		return nil, nil, fmt.Errorf("%w: %d grants, limit %d", ErrInvalid, len(grants), MaxTransactionOperations)
	}
	for _, grant := range grants {
		if err := CheckGrant(ScopedGrant{Scope: scope, Grant: grant}); err != nil {
			return nil, nil, err
		}
		company, err := t.findPrincipalCompany(grant.Grantee)
		switch isDelegation := grant.Permission&(PermissionAdmin|PermissionAuditBackup) != 0; {
		case err != nil:
			return nil, nil, err
		case isDelegation && !strings.HasPrefix(scope, company+"/"):
			return nil, nil, fmt.Errorf("%w: the grant of %s to %s has the permission %s, whose grantee must belong to the owner",
				ErrInvalid, scope, grant.Grantee, grant.Permission)
		case !grant.ExpiryTime.IsZero() && !grant.ExpiryTime.After(time.Now()):
			return nil, nil, fmt.Errorf("%w: the grant of %s to %s has the expiry time %s, which has passed",
				ErrInvalid, scope, grant.Grantee, grant.ExpiryTime.Format(time.RFC3339))
		}
		set := &wire.SetGrant{Namespace: scope, Grant: encodeGrant(grant)}
		operations = append(operations, &wire.Operation{Kind: &wire.Operation_SetGrant{SetGrant: set}})
		companies = append(companies, company)
	}
	return operations, companies, nil
}

func (t *Trust) buildGrantRemoval(scope, grantee string) (*wire.Operation, error) {
	scope, err := NormalizeScope(scope)
	if err == nil {
		_, err = t.findPrincipalCompany(grantee)
	}
	remove := &wire.RemoveGrant{Namespace: scope, Principal: grantee}
	return &wire.Operation{Kind: &wire.Operation_RemoveGrant{RemoveGrant: remove}}, err
}

func encodeGrant(grant Grant) *wire.Grant {
	message, permission := &wire.Grant{Principal: grant.Grantee}, grant.Permission
	if !grant.ExpiryTime.IsZero() {
		message.Permissions, message.ExpiresAtNs = uint32(permission), grant.ExpiryTime.UnixNano()
		return message
	}
	message.CanRead, message.CanWrite = permission&PermissionRead != 0, permission&PermissionWrite != 0
	message.CanPut = permission&PermissionPut != 0
	message.Permissions = uint32(permission &^ (PermissionReadWrite | PermissionPut))
	return message
}

func decodeGrant(message *wire.Grant) Grant {
	grant := Grant{Grantee: message.Principal, Permission: Permission(restore.GetPermissions(message)).removeImplied()}
	if message.ExpiresAtNs != 0 {
		grant.ExpiryTime = time.Unix(0, message.ExpiresAtNs).UTC()
	}
	return grant
}
