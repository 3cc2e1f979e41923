package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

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

// GetNamespace describes a namespace ("company/namespace"), or a scope inside one, to which the session has access.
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
		info.Grants[index] = decodeGrant(grant)
	}
	return info, nil
}

// CreateNamespace creates a namespace of the session's company with its first grants, or returns
// ErrConflict if it exists. It needs an operator of the owner.
func (s *Session) CreateNamespace(ctx context.Context, namespace string, grants ...Grant) (WriteResult, error) {
	if _, err := operation.ParseNamespace(namespace); err != nil {
		return WriteResult{}, newInvalidError(err)
	}
	operations, _, err := s.client.trust.buildGrantOperations(namespace, grants)
	if err != nil {
		return WriteResult{}, err
	}
	return s.writeOperations(ctx, namespace, slices.Insert(operations, 0, buildNamespaceCreation(namespace))...)
}

func buildNamespaceCreation(namespace string) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_CreateNamespace{CreateNamespace: &wire.CreateNamespace{Namespace: namespace}}}
}

// BlockIdentity denies a SPIFFE ID or prefix access to a namespace, whatever its grants. Later writes use
// a data key that a company whose grants are all blocked does not get.
func (s *Session) BlockIdentity(ctx context.Context, namespace, id string) (WriteResult, error) {
	if err := s.client.trust.checkNamespaceAndPrincipal(namespace, id); err != nil {
		return WriteResult{}, err
	}
	if coversGroups(id) {
		return WriteResult{}, fmt.Errorf("%w: %s is a prefix of groups, expected one group, a whole company, or the "+
			"prefix heptad/operator/", ErrInvalid, id)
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
	prepareOpenings := func(record *wire.Namespace) []accessOpening {
		record.BlockedPrincipals = slices.DeleteFunc(record.BlockedPrincipals, func(blocked string) bool { return blocked == id })
		opening := accessOpening{company: company}
		for _, grant := range record.Grants {
			opening.grantees = append(opening.grantees, grant.Principal)
		}
		return []accessOpening{opening}
	}
	return runWrites(ctx, func(ctx context.Context) (WriteResult, error) {
		return s.writeAccessChange(ctx, namespace, batchTimeout, []*wire.Operation{unblock}, prepareOpenings)
	})
}

func (s *Session) readNamespace(ctx context.Context, namespace string) (*wire.Namespace, error) {
	if _, err := operation.ParseScope(namespace); err != nil {
		return nil, newInvalidError(err)
	}
	answer, err := s.read(ctx, namespace, &wire.Query{Kind: &wire.Query_Namespace{Namespace: &wire.NamespaceQuery{Namespace: namespace}}})
	return answer.Result.GetNamespace(), err
}

func (t *Trust) checkNamespaceAndPrincipal(namespace, principal string) error {
	if isInnerScope(namespace) {
		return fmt.Errorf("%w: %q, expected company/namespace, because a block covers a whole namespace", ErrInvalid, namespace)
	}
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
