package accessfile

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
)

// CanAudit reports whether session sees all grants of its company. The cluster hides the others without an error.
func CanAudit(ctx context.Context, session *client.Session) (bool, error) {
	permissions, err := session.GetPermissions(ctx, session.GetCompany())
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
	access.Grants, err = session.ListGrants(ctx, client.GrantFilter{Scope: session.GetCompany()})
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
		if err := requireAdministrator(ctx, session, namespace); err != nil {
			return Access{}, err
		}
		grants, err := session.ListGrants(ctx, client.GrantFilter{Scope: namespace})
		if err != nil {
			return Access{}, err
		}
		access.Grants = append(access.Grants, grants...)
	}
	return access, nil
}

// MarkIncompleteGrants sets IsIncomplete in those grants of current that the file has, and whose grantees cannot
// decrypt every value that they may read. batchTimeout, if not 0, bounds each batch of reads.
func (f *File) MarkIncompleteGrants(
	ctx context.Context, session *client.Session, current Access, batchTimeout time.Duration,
) error {
	var grants []client.ScopedGrant
	indexes := map[grantID]int{}
	for index, grant := range current.Grants {
		if _, isInFile := f.grantLines[getGrantID(grant)]; isInFile {
			grants, indexes[getGrantID(grant)] = append(grants, grant), index
		}
	}
	incomplete, err := session.FindIncompleteGrants(ctx, grants, batchTimeout)
	for _, grant := range incomplete {
		current.Grants[indexes[getGrantID(grant)]].IsIncomplete = true
	}
	return err
}

func requireAdministrator(ctx context.Context, session *client.Session, namespace string) error {
	permissions, err := session.GetPermissions(ctx, namespace)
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
		return fmt.Errorf("%w: only an operator can create the namespace %s", client.ErrDenied, p.CreatedNamespaces[0])
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	grants, isChecked := slices.Concat(p.AddedGrants, p.IncompleteGrants, p.RemovedGrants), map[string]bool{}
	for _, change := range p.ChangedGrants {
		grants = append(grants, change.ScopedGrant, client.ScopedGrant{Scope: change.Scope, Grant: change.Previous})
	}
	for _, grant := range grants {
		if isDelegation(grant.Permission) {
			return fmt.Errorf("%w: only an operator can change the permission %s on %s", client.ErrDenied, grant.Permission, grant.Scope)
		}
		if namespace := GetNamespace(grant.Scope); !isChecked[namespace] {
			if err := requireAdministrator(ctx, session, namespace); err != nil {
				return err
			}
			isChecked[namespace] = true
		}
	}
	return nil
}
