package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/accessfile"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const accessFileHeader = `# The grants of %s at %s, the time of a restore's source.
# Delete each grant that was removed or narrowed since. Repeat the later blocks and revocations before you apply this.

`

// ExportAccess returns the namespaces and grants of owner in the source at sourcePath as an access file. An empty owner
// is the company itself. The source belongs to the company's cluster, or to the one before its last restore.
func (c *Company) ExportAccess(ctx context.Context, sourcePath, owner string, now time.Time) ([]byte, error) {
	owner = cmp.Or(owner, c.replica.Company)
	source, genesis, err := c.openPresentOrPreviousSource(sourcePath)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	if c.trust.Members.FindMember(owner) < 0 {
		return nil, fmt.Errorf("%w: company %q is no member", provisioning.ErrInvalidOptions, owner)
	}
	var access accessfile.Access
	var scopes []*wire.ScopeGrants
	err = c.useLockedState(ctx, source, genesis, func(reader mvcc.Reader) (err error) {
		access.Namespaces, scopes, err = state.ListOwnedAccess(reader, owner, now)
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, scope := range scopes {
		for _, grant := range scope.Grants {
			if c.canHoldGrant(grant.Principal, owner) {
				access.Grants = append(access.Grants, convertGrant(scope.Scope, grant))
			}
		}
	}
	var companies accessfile.Companies
	for _, member := range c.trust.Members.Members {
		companies = append(companies, accessfile.Company{Name: member.Name, TrustDomain: member.TrustDomain})
	}
	content, err := accessfile.Encode(access, companies)
	return append(fmt.Appendf(nil, accessFileHeader, owner, source.Time.Format(time.RFC3339)), content...), err
}

func (c *Company) openPresentOrPreviousSource(path string) (*File, *membership.Genesis, error) {
	source, err := c.OpenSource(path)
	if !errors.Is(err, ErrInvalidBackup) || c.genesis.Restore == nil {
		return source, c.genesis, err
	}
	source, previous, previousErr := c.openRestoredSource(path)
	if previousErr != nil {
		return nil, nil, errors.Join(err, previousErr)
	}
	return source, previous, nil
}

// canHoldGrant reports whether principal belongs to owner, or to a company that votes in the latest member list.
func (c *Company) canHoldGrant(principal, owner string) bool {
	trustDomain, _ := operation.ParsePrincipal(principal)
	members := c.trust.Members
	member := slices.IndexFunc(members.Members, func(entry *wire.Member) bool { return entry.TrustDomain == trustDomain })
	return members.IsVoter(member) || member == members.FindMember(owner)
}

func convertGrant(scope string, grant *wire.Grant) client.ScopedGrant {
	converted := client.Grant{Grantee: grant.Principal, Permission: client.Permission(restore.GetPermissions(grant))}
	if grant.ExpiresAtNs != 0 {
		converted.ExpiryTime = time.Unix(0, grant.ExpiresAtNs)
	}
	return client.ScopedGrant{Scope: scope, Grant: converted}
}
