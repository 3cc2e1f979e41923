package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A removed grant leaves no record. So a company that archives its disk without a source saves the grants that remain
// on it, and its confirmation holds each other grant of the restored cluster.

// maxDiskGrantsBytes holds about ten million grants.
const maxDiskGrantsBytes = 1 << 30

func (c *Company) getDiskGrantsPath() string {
	return filepath.Join(c.directory, provisioning.DiskGrantsFile)
}

// readDiskGrants returns the content of DiskGrantsFile for known, or nil if that file is to stay as it is: known is no
// later than the source at sequence, or still has the grants of a source that the company has not confirmed.
func (c *Company) readDiskGrants(known mvcc.Reader, sequence uint64) (*wire.QueryResult, error) {
	scopes, knownSequence, err := state.ListOwnedGrants(known, c.replica.Company)
	isUnconfirmed, trustErr := state.IsUnconfirmed(known, c.replica.Company)
	if err := errors.Join(err, trustErr); err != nil || knownSequence <= sequence ||
		(isUnconfirmed && checkAbsent(c.getDiskGrantsPath()) != nil) {
		return nil, err
	}
	return &wire.QueryResult{Code: wire.Code_CODE_OK, ScopeGrants: scopes}, nil
}

// listRemovedGrants returns, as unverified, a limit for each grant of listRestored that the saved disk had removed,
// reduced or shortened. It calls listRestored only if the company has saved a disk's grants.
func (c *Company) listRemovedGrants(
	listRestored func() ([]*wire.ScopeGrants, error),
) (changes []*wire.TrustChange, err error) {
	saved := &wire.QueryResult{}
	encoded, err := config.ReadBoundedFile(c.getDiskGrantsPath(), maxDiskGrantsBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err := errors.Join(err, saved.UnmarshalVT(encoded)); err != nil {
		return nil, fmt.Errorf("%s: %w", c.getDiskGrantsPath(), err)
	}
	remaining := map[[2]string]*wire.Grant{}
	for _, scope := range saved.ScopeGrants {
		for _, grant := range scope.Grants {
			remaining[[2]string{scope.Scope, grant.Principal}] = grant
		}
	}
	restored, err := listRestored()
	for _, scope := range restored {
		for _, grant := range scope.Grants {
			var kept uint32
			onDisk := remaining[[2]string{scope.Scope, grant.Principal}]
			// A limit has no time, so it removes a grant that the disk had shortened.
			if expiryNs := onDisk.GetExpiresAtNs(); expiryNs == 0 || (grant.ExpiresAtNs != 0 && grant.ExpiresAtNs <= expiryNs) {
				kept = restore.GetPermissions(onDisk)
			}
			if restore.GetPermissions(grant)&^kept != 0 {
				changes = append(changes, &wire.TrustChange{
					Kind: wire.TrustKind_TRUST_KIND_GRANT_LIMIT, Basis: wire.TrustBasis_TRUST_BASIS_UNVERIFIED,
					Company: c.replica.Company, Namespace: scope.Scope, Principal: grant.Principal, Permissions: kept,
				})
			}
		}
	}
	return changes, err
}

// listGrantsRemovedFromSource is listRemovedGrants for the source of a further restore.
func (c *Company) listGrantsRemovedFromSource(source mvcc.Reader) ([]*wire.TrustChange, error) {
	return c.listRemovedGrants(func() ([]*wire.ScopeGrants, error) {
		scopes, _, err := state.ListOwnedGrants(source, c.replica.Company)
		return scopes, err
	})
}

// listGrantsRemovedFromCluster is listRemovedGrants for the running cluster.
func (c *Company) listGrantsRemovedFromCluster(ctx context.Context, cluster Cluster) ([]*wire.TrustChange, error) {
	return c.listRemovedGrants(func() (scopes []*wire.ScopeGrants, err error) {
		listed, err := cluster.ListGrants(ctx, client.GrantFilter{Scope: c.replica.Company})
		for _, entry := range listed {
			grant := &wire.Grant{Principal: entry.Grantee, Permissions: uint32(entry.Permission)}
			if !entry.ExpiryTime.IsZero() {
				grant.ExpiresAtNs = entry.ExpiryTime.UnixNano()
			}
			scopes = append(scopes, &wire.ScopeGrants{Scope: entry.Scope, Grants: []*wire.Grant{grant}})
		}
		return scopes, err
	})
}
