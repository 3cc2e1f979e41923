package accessfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/connpool"
)

// CanAudit reports whether session sees all grants of its company. The cluster hides the others without an error.
func CanAudit(ctx context.Context, session *client.Session) (bool, error) {
	permissions, err := getPermissions(ctx, session, session.GetCompany())
	return permissions&client.PermissionAudit != 0, err
}

// ReadCompany returns all namespaces and grants of the company of a session for which CanAudit holds.
func ReadCompany(ctx context.Context, session *client.Session) (access Access, err error) {
	for namespace, err := range session.ListNamespaces(ctx, session.GetCompany()) {
		if err != nil {
			return Access{}, err
		}
		access.Namespaces = append(access.Namespaces, namespace)
	}
	access.Grants, err = ListGrants(ctx, session, session.GetCompany())
	return access, err
}

// ReadCurrent returns the part of the cluster with which the file is compared: the whole company if CanAudit holds,
// and otherwise the file's namespaces, which session must administer.
func (f *File) ReadCurrent(ctx context.Context, session *client.Session) (Access, error) {
	switch canAudit, err := CanAudit(ctx, session); {
	case err != nil:
		return Access{}, err
	case canAudit:
		return ReadCompany(ctx, session)
	}
	namespaces := slices.Clone(f.Namespaces)
	for _, grant := range f.Grants {
		namespaces = append(namespaces, cmp.Or(GetNamespace(grant.Scope), grant.Scope))
	}
	slices.Sort(namespaces)
	access := Access{Namespaces: slices.Compact(namespaces)}
	for _, namespace := range access.Namespaces {
		if err := RequireAdministrator(ctx, session, namespace); err != nil {
			return Access{}, checkError{err, f.findFirstWrite(namespace)}
		}
		grants, err := ListGrants(ctx, session, namespace)
		if err != nil {
			return Access{}, err
		}
		access.Grants = append(access.Grants, grants...)
	}
	return access, nil
}

// findFirstWrite returns the file's first unexpired grant in namespace, or else the creation of namespace.
func (f *File) findFirstWrite(namespace string) client.DeniedWrite {
	for _, grant := range f.Grants {
		hasExpired := !grant.ExpiryTime.IsZero() && !grant.ExpiryTime.After(time.Now())
		if !hasExpired && cmp.Or(GetNamespace(grant.Scope), grant.Scope) == namespace {
			return client.DeniedWrite{Grant: grant}
		}
	}
	return client.DeniedWrite{Namespace: namespace}
}

// checkError is a failed check of the permission for write.
type checkError struct {
	error
	write client.DeniedWrite
}

func (e checkError) Unwrap() error { return e.error }

// RecordDenial returns err. If ReadCurrent or CheckPermissions has returned it for a missing permission, the replicas
// first record the write that needs that permission.
func RecordDenial(ctx context.Context, session *client.Session, err error) error {
	if failure, isCheckError := errors.AsType[checkError](err); isCheckError {
		return session.RecordDenial(ctx, err, failure.write)
	}
	return err
}

// ListGrants returns the grants in scope. Like getPermissions, it waits for the company's request rate, which under a
// low quota the previous list page has exhausted.
func ListGrants(ctx context.Context, session *client.Session, scope string) ([]client.ScopedGrant, error) {
	return connpool.RetryRequest(ctx, client.ErrRateLimited, func() ([]client.ScopedGrant, error) {
		return session.ListGrants(ctx, client.GrantFilter{Scope: scope})
	})
}

func getPermissions(ctx context.Context, session *client.Session, scope string) (client.Permission, error) {
	return connpool.RetryRequest(ctx, client.ErrRateLimited, func() (client.Permission, error) {
		return session.GetPermissions(ctx, scope)
	})
}

// AddIncompleteGrants searches the grants that the plan leaves unchanged for those whose grantees cannot decrypt every
// value that they may read. It appends them to p.IncompleteGrants, and returns them. batchTimeout, if not 0, bounds
// each batch of reads.
func (p *Plan) AddIncompleteGrants(
	ctx context.Context, session *client.Session, batchTimeout time.Duration,
) ([]client.ScopedGrant, error) {
	incomplete, err := session.FindIncompleteGrants(ctx, p.uncheckedGrants, batchTimeout)
	if err != nil {
		return nil, fmt.Errorf("search for grants whose grantees cannot decrypt: %w", err)
	}
	p.IncompleteGrants, p.uncheckedGrants = append(p.IncompleteGrants, incomplete...), nil
	return incomplete, nil
}

// Apply calls beforeChange, makes the plan's changes unless that fails, and repairs the incomplete grants. A withdrawal
// of access never waits for AddIncompleteGrants: if the plan removes or changes a grant, the search follows the
// changes, and lateGrants are its result, which beforeChange has not seen.
func (p *Plan) Apply(
	ctx context.Context, session *client.Session, batchTimeout time.Duration, beforeChange func() error,
) (lateGrants []client.ScopedGrant, err error) {
	if mayWithdrawAccess := len(p.RemovedGrants)+len(p.ChangedGrants) > 0; !mayWithdrawAccess {
		if _, err := p.AddIncompleteGrants(ctx, session, batchTimeout); err != nil {
			return nil, err
		}
	}
	if err := beforeChange(); err != nil || p.CountChanges() == 0 {
		return nil, err
	}
	if err := session.ChangeAccess(ctx, p.BuildChange(batchTimeout)); err != nil {
		return nil, err
	}
	if lateGrants, err = p.AddIncompleteGrants(ctx, session, batchTimeout); err == nil {
		err = session.ChangeAccess(ctx, client.AccessChange{CompleteGrants: lateGrants, BatchTimeout: batchTimeout})
	}
	if err != nil {
		return nil, fmt.Errorf("the plan is applied, but an unchanged grant may be incomplete: %w", err)
	}
	return lateGrants, nil
}

// RequireAdministrator returns client.ErrDenied unless session has the permission admin on namespace.
func RequireAdministrator(ctx context.Context, session *client.Session, namespace string) error {
	permissions, err := getPermissions(ctx, session, namespace)
	if err == nil && permissions&client.PermissionAdmin == 0 {
		return fmt.Errorf("%w: %s does not have the permission admin on %s", client.ErrDenied, session.GetID(), namespace)
	}
	return err
}

// CheckPermissions returns client.ErrDenied if the cluster would refuse a part of the plan to session, so that
// no other part is applied. timeout bounds its reads.
func (p *Plan) CheckPermissions(ctx context.Context, session *client.Session, timeout time.Duration) error {
	_, path, _ := strings.Cut(strings.TrimPrefix(session.GetID(), spiffePrefix), "/")
	if role, _ := pki.ParseRole("/" + path); role == pki.RoleOperator {
		return nil
	}
	if len(p.CreatedNamespaces) > 0 {
		err := fmt.Errorf("%w: only an operator can create the namespace %s", client.ErrDenied, p.CreatedNamespaces[0])
		return checkError{err, client.DeniedWrite{Namespace: p.CreatedNamespaces[0]}}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	grants, isChecked := slices.Concat(p.AddedGrants, p.IncompleteGrants, p.RemovedGrants), map[string]bool{}
	for _, change := range p.ChangedGrants {
		grants = append(grants, change.ScopedGrant, client.ScopedGrant{Scope: change.Scope, Grant: change.Previous})
	}
	for _, grant := range grants {
		if isDelegation(grant.Permission) {
			return checkError{fmt.Errorf("%w: only an operator can change the permission %s on %s",
				client.ErrDenied, grant.Permission, grant.Scope), p.buildDeniedWrite(grant)}
		}
		if namespace := GetNamespace(grant.Scope); !isChecked[namespace] {
			if err := RequireAdministrator(ctx, session, namespace); err != nil {
				return checkError{err, p.buildDeniedWrite(grant)}
			}
			isChecked[namespace] = true
		}
	}
	return nil
}

func (p *Plan) buildDeniedWrite(grant client.ScopedGrant) client.DeniedWrite {
	return client.DeniedWrite{Grant: grant, IsRemoval: slices.Contains(p.RemovedGrants, grant)}
}
