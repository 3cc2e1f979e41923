package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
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

// diskGrantsUpdate replaces DiskGrantsFile with content, or else deletes it if isObsolete. The zero value keeps it.
type diskGrantsUpdate struct {
	content    *wire.QueryResult
	isObsolete bool
	// trustSequence is the result of state.ReadTrustSequence for the state that has determined isObsolete.
	trustSequence uint64
}

// checkDiskGrants marks DiskGrantsFile as obsolete unless the company is unconfirmed in known, which is a state of the
// cluster that it leaves. The file then serves no confirmation, and lacks the grants that were given since.
func (c *Company) checkDiskGrants(known mvcc.Reader) (diskGrantsUpdate, error) {
	isUnconfirmed, err := state.IsUnconfirmed(known, c.replica.Company)
	summary, summaryErr := state.ReadSummary(known) // A replica that has no state yet shows no confirmation.
	trustSequence, trustErr := state.ReadTrustSequence(known, c.replica.Company)
	update := diskGrantsUpdate{isObsolete: !isUnconfirmed && summary.Sequence > 0, trustSequence: trustSequence}
	return update, errors.Join(err, summaryErr, trustErr)
}

// readDiskGrants adds the grants of known to the result of checkDiskGrants, unless known is no later than the source
// at sequence, or still has the grants of a source that the company has not confirmed.
func (c *Company) readDiskGrants(known mvcc.Reader, sequence uint64) (diskGrantsUpdate, error) {
	scopes, knownSequence, err := state.ListOwnedGrants(known, c.replica.Company, false)
	update, trustErr := c.checkDiskGrants(known)
	if knownSequence > sequence && (update.isObsolete || checkAbsent(c.getDiskGrantsPath()) == nil) {
		update.content = &wire.QueryResult{Code: wire.Code_CODE_OK, ScopeGrants: scopes}
	}
	return update, errors.Join(err, trustErr)
}

func (c *Company) updateDiskGrants(update diskGrantsUpdate) error {
	switch {
	case update.content != nil:
		return config.WriteFile(c.getDiskGrantsPath(), wire.Encode(update.content), config.PrivateFileMode)
	case update.isObsolete:
		return os.RemoveAll(c.getDiskGrantsPath())
	}
	return nil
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
		scopes, _, err := state.ListOwnedGrants(source, c.replica.Company, true)
		return scopes, err
	})
}

// listGrantsRemovedFromCluster is listRemovedGrants for the running cluster, which lists a grant only as its holds
// leave it. A held grant therefore counts as having every permission and, unless it is listed, no expiry.
func (c *Company) listGrantsRemovedFromCluster(
	ctx context.Context, cluster Cluster, holds []*wire.Hold,
) ([]*wire.TrustChange, error) {
	return c.listRemovedGrants(func() (scopes []*wire.ScopeGrants, err error) {
		grants := map[[2]string]*wire.Grant{}
		getGrant := func(scope, principal string) *wire.Grant {
			key := [2]string{scope, principal}
			if grants[key] == nil {
				grants[key] = &wire.Grant{Principal: principal}
				scopes = append(scopes, &wire.ScopeGrants{Scope: scope, Grants: []*wire.Grant{grants[key]}})
			}
			return grants[key]
		}
		listed, err := cluster.ListGrants(ctx, client.GrantFilter{Scope: c.replica.Company})
		for _, entry := range listed {
			grant := getGrant(entry.Scope, entry.Grantee)
			grant.Permissions = uint32(entry.Permission)
			if !entry.ExpiryTime.IsZero() {
				grant.ExpiresAtNs = entry.ExpiryTime.UnixNano()
			}
		}
		for _, hold := range holds {
			if change := hold.Change; change.GetKind() == wire.TrustKind_TRUST_KIND_GRANT_LIMIT {
				getGrant(change.Namespace, change.Principal).Permissions = math.MaxUint32
			}
		}
		return scopes, err
	})
}
