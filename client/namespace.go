package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Permission is what a grant allows. A company with any permission can decrypt.
type Permission uint8

// Permissions.
const (
	PermissionRead Permission = 1 << iota
	PermissionWrite
	// PermissionPut allows puts alone. They prune no version, so they destroy nothing.
	PermissionPut
	PermissionReadWrite = PermissionRead | PermissionWrite
	PermissionReadPut   = PermissionRead | PermissionPut
)

var permissionNames = []string{PermissionRead: "read", PermissionWrite: "write", PermissionReadWrite: "read-write", PermissionPut: "put", PermissionReadPut: "read-put"}

func (p Permission) isValid() bool { return p >= PermissionRead && p <= PermissionReadPut }

// String returns "read", "write", "read-write", "put" or "read-put".
func (p Permission) String() string {
	if !p.isValid() {
		return fmt.Sprintf("Permission(%d)", uint8(p))
	}
	return permissionNames[p]
}

// MarshalText implements encoding.TextMarshaler.
func (p Permission) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Permission) UnmarshalText(text []byte) error {
	index := slices.Index(permissionNames, string(text))
	if index <= 0 {
		return fmt.Errorf("%w: permission %q, expected one of %q", ErrInvalid, text, permissionNames[1:])
	}
	*p = Permission(index)
	return nil
}

// Grant gives access to a namespace.
type Grant struct {
	// Grantee is a SPIFFE ID, or a prefix that ends with a slash, such as "spiffe://org2.example/".
	Grantee    string     `json:"grantee"`
	Permission Permission `json:"permission"`
}

// NamespaceInfo describes a namespace.
type NamespaceInfo struct {
	Name    string   `json:"name"`
	Grants  []Grant  `json:"grants"`
	Blocked []string `json:"blocked"`
	// AccessVersion grows with every change of a grant, a block or a recipient's wrapping key.
	AccessVersion  uint64 `json:"access_version"`
	DataKeyVersion uint64 `json:"data_key_version"`
	// IsDataKeyStale reports that the next write installs a fresh data key.
	IsDataKeyStale bool `json:"is_data_key_stale"`
}

// GetNamespace describes a namespace ("company/namespace") to which the session has access.
func (s *Session) GetNamespace(ctx context.Context, namespace string) (NamespaceInfo, error) {
	record, err := s.readNamespace(ctx, namespace)
	if err != nil {
		return NamespaceInfo{}, err
	}
	info := NamespaceInfo{
		Name:           namespace,
		Grants:         make([]Grant, len(record.GetGrants())),
		Blocked:        append([]string{}, record.GetBlockedPrincipals()...),
		AccessVersion:  record.GetAccessVersion(),
		DataKeyVersion: record.GetDataKeyStatus().GetVersion(),
		IsDataKeyStale: record.GetDataKeyStatus().GetIsStale(),
	}
	for index, grant := range record.GetGrants() {
		info.Grants[index].Grantee = grant.Principal
		if grant.CanRead {
			info.Grants[index].Permission |= PermissionRead
		}
		if grant.CanWrite {
			info.Grants[index].Permission |= PermissionWrite
		}
		if grant.CanPut {
			info.Grants[index].Permission |= PermissionPut
		}
	}
	return info, nil
}

// CreateNamespace creates a namespace of the session's company with its first grants, or returns
// ErrConflict if it exists. Like every change to a namespace, it needs an operator of the owner.
func (s *Session) CreateNamespace(ctx context.Context, namespace string, grants ...Grant) (WriteResult, error) {
	operations, _, err := s.client.trust.buildGrantOperations(namespace, grants)
	if err != nil {
		return WriteResult{}, err
	}
	create := &wire.Operation{Kind: &wire.Operation_CreateNamespace{CreateNamespace: &wire.CreateNamespace{Namespace: namespace}}}
	return s.writeOperations(ctx, namespace, slices.Insert(operations, 0, create)...)
}

// Grant adds or replaces grants atomically. A company's first grant gives its issuer every version
// of the namespace's data key that the owner can unwrap, in further writes. After ErrOutcomeUnknown, repeat the call.
func (s *Session) Grant(ctx context.Context, namespace string, grants ...Grant) (WriteResult, error) {
	return s.GrantWithTimeout(ctx, namespace, 0, grants...)
}

// GrantWithTimeout is Grant for a namespace whose total time is unknown: batchTimeout, if not 0, bounds
// the change, and then each batch of up to 128 versions.
func (s *Session) GrantWithTimeout(ctx context.Context, namespace string, batchTimeout time.Duration, grants ...Grant) (WriteResult, error) {
	if len(grants) == 0 {
		return WriteResult{}, fmt.Errorf("%w: no grant for %s", ErrInvalid, namespace)
	}
	operations, companies, err := s.client.trust.buildGrantOperations(namespace, grants)
	if err != nil {
		return WriteResult{}, err
	}
	openings := make([]accessOpening, len(operations))
	for index, company := range companies {
		openings[index] = accessOpening{company: company, grantees: []string{grants[index].Grantee}, isNewGrant: true}
	}
	return s.writeAccessChange(ctx, namespace, batchTimeout, operations, func(*wire.Namespace) []accessOpening { return openings })
}

// RevokeGrant removes the grant to exactly grantee, or returns ErrNotFound. Later writes use a data
// key that a company without a remaining grant never gets.
func (s *Session) RevokeGrant(ctx context.Context, namespace, grantee string) (WriteResult, error) {
	if err := s.client.trust.checkNamespaceAndPrincipal(namespace, grantee); err != nil {
		return WriteResult{}, err
	}
	remove := &wire.RemoveGrant{Namespace: namespace, Principal: grantee}
	return s.writeOperations(ctx, fmt.Sprintf("grant of %s to %s", namespace, grantee), &wire.Operation{Kind: &wire.Operation_RemoveGrant{RemoveGrant: remove}})
}

// BlockIdentity denies a SPIFFE ID or prefix access to a namespace, whatever its grants. Later writes use
// a data key that a company whose grants are all blocked does not get.
func (s *Session) BlockIdentity(ctx context.Context, namespace, id string) (WriteResult, error) {
	if err := s.client.trust.checkNamespaceAndPrincipal(namespace, id); err != nil {
		return WriteResult{}, err
	}
	block := &wire.SetBlock{Namespace: namespace, Principal: id, IsBlocked: true}
	return s.writeOperations(ctx, namespace, &wire.Operation{Kind: &wire.Operation_SetBlock{SetBlock: block}})
}

// UnblockIdentity undoes BlockIdentity. A company that regains access gets the data keys as with Grant.
func (s *Session) UnblockIdentity(ctx context.Context, namespace, id string) (WriteResult, error) {
	return s.UnblockIdentityWithTimeout(ctx, namespace, id, 0)
}

// UnblockIdentityWithTimeout is UnblockIdentity with the batchTimeout of GrantWithTimeout.
func (s *Session) UnblockIdentityWithTimeout(ctx context.Context, namespace, id string, batchTimeout time.Duration) (WriteResult, error) {
	company, err := s.client.trust.findPrincipalCompany(id)
	if err != nil {
		return WriteResult{}, err
	}
	unblock := &wire.Operation{Kind: &wire.Operation_SetBlock{SetBlock: &wire.SetBlock{Namespace: namespace, Principal: id}}}
	return s.writeAccessChange(ctx, namespace, batchTimeout, []*wire.Operation{unblock}, func(record *wire.Namespace) []accessOpening {
		record.BlockedPrincipals = slices.DeleteFunc(record.BlockedPrincipals, func(blocked string) bool { return blocked == id })
		opening := accessOpening{company: company}
		for _, grant := range record.Grants {
			opening.grantees = append(opening.grantees, grant.Principal)
		}
		return []accessOpening{opening}
	})
}

func (s *Session) readNamespace(ctx context.Context, namespace string) (*wire.Namespace, error) {
	if _, err := operation.ParseNamespace(namespace); err != nil {
		return nil, newInvalidError(err)
	}
	answer, err := s.read(ctx, namespace, &wire.Query{Kind: &wire.Query_Namespace{Namespace: &wire.NamespaceQuery{Namespace: namespace}}})
	return answer.Result.GetNamespace(), err
}

// buildGrantOperations returns one SetGrant for each grant, and its grantee's company.
func (t *Trust) buildGrantOperations(namespace string, grants []Grant) (operations []*wire.Operation, companies []string, err error) {
	if _, err := operation.ParseNamespace(namespace); err != nil {
		return nil, nil, newInvalidError(err)
	}
	if len(grants) > MaxTransactionOperations {
		return nil, nil, fmt.Errorf("%w: %d grants, limit %d", ErrInvalid, len(grants), MaxTransactionOperations)
	}
	for _, grant := range grants {
		company, err := t.findPrincipalCompany(grant.Grantee)
		if err != nil {
			return nil, nil, err
		}
		if !grant.Permission.isValid() {
			return nil, nil, fmt.Errorf("%w: the grant to %s has %s", ErrInvalid, grant.Grantee, grant.Permission)
		}
		message := &wire.Grant{
			Principal: grant.Grantee, CanRead: grant.Permission&PermissionRead != 0,
			CanWrite: grant.Permission&PermissionWrite != 0, CanPut: grant.Permission&PermissionPut != 0,
		}
		operations = append(operations, &wire.Operation{Kind: &wire.Operation_SetGrant{SetGrant: &wire.SetGrant{Namespace: namespace, Grant: message}}})
		companies = append(companies, company)
	}
	return operations, companies, nil
}

func (t *Trust) checkNamespaceAndPrincipal(namespace, principal string) error {
	if _, err := operation.ParseNamespace(namespace); err != nil {
		return newInvalidError(err)
	}
	_, err := t.findPrincipalCompany(principal)
	return err
}

func (t *Trust) findPrincipalCompany(principal string) (string, error) {
	trustDomain, err := operation.ParsePrincipal(principal)
	if err != nil {
		return "", newInvalidError(err)
	}
	return t.findCompany(trustDomain)
}
