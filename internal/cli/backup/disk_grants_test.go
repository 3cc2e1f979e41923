package backup

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// holdingCluster is a recordingCluster with one page of holds.
type holdingCluster struct {
	recordingCluster
	holds []*wire.Hold
}

func (h *holdingCluster) ReadHoldPage(_ context.Context, query []byte) ([]byte, error) {
	if len(query) > 0 {
		return nil, nil
	}
	return wire.Encode(&wire.HoldList{Holds: h.holds}), nil
}

func buildGrantRemoval(principal string) *wire.TrustChange {
	return &wire.TrustChange{
		Kind: wire.TrustKind_TRUST_KIND_GRANT_LIMIT, Basis: wire.TrustBasis_TRUST_BASIS_UNVERIFIED,
		Company: "org1", Namespace: "org1/default", Principal: principal,
	}
}

// saveDiskGrants writes the file of org1 for a disk with grants in its default namespace.
func (c *testCluster) saveDiskGrants(grants ...*wire.Grant) (path string) {
	saved := &wire.QueryResult{ScopeGrants: []*wire.ScopeGrants{{Scope: "org1/default", Grants: grants}}}
	path = c.getPath(0, provisioning.DiskGrantsFile)
	require.NoError(c, os.WriteFile(path, wire.Encode(saved), 0o600))
	return path
}

// planFalseHolds returns a restore, without org1's approval, in which org2 holds a grant of org1 to each principal.
func (c *testCluster) planFalseHolds(lostRequests []*operation.Request, principals ...string) *testRestore {
	var requests []*operation.Request
	var options ApprovalOptions
	for _, principal := range principals {
		requests = append(requests, c.signGrant(principal, true, true))
		options.Changes = append(options.Changes, buildGrantRemoval(principal))
	}
	planned := c.planEarlierSource(requests, lostRequests).approveByMembers(2, 3, 4)
	require.NoError(c, planned.approvePlan(1, options))
	return planned
}

// clearFalseHolds confirms for org1 with --clear-from org2, and returns the permissions that each limit leaves.
func (c *testCluster) clearFalseHolds(principals ...string) (limits map[string]uint32, cleared []string) {
	cluster := &holdingCluster{}
	for _, principal := range principals {
		cluster.holds = append(cluster.holds, &wire.Hold{Change: buildGrantRemoval(principal), Claimants: []string{"org2"}})
	}
	confirmer, err := c.loadCompany(0).NewConfirmer(c.getPath(0, provisioning.RootFile), c.now)
	require.NoError(c, err)
	changes, err := confirmer.ConfirmTrust(c.Context(), cluster, ConfirmOptions{ClearedClaimants: []string{"org2"}})
	require.NoError(c, err)
	limits = map[string]uint32{}
	for _, change := range changes {
		if change.Basis == wire.TrustBasis_TRUST_BASIS_CLEARED {
			cleared = append(cleared, change.Principal)
		} else if change.Kind == wire.TrustKind_TRUST_KIND_GRANT_LIMIT {
			limits[change.Principal] = change.Permissions
		}
	}
	return limits, cleared
}

func TestConfirmationClaimsHeldGrantThatSavedDiskLacks(t *testing.T) {
	c := newTestCluster(t)
	planned := c.planFalseHolds(nil, stalePrincipal, savedPrincipal)
	require.NoError(t, planned.applyRestore(0, ApplyOptions{SourcePath: planned.source.GetPath()}))
	c.saveDiskGrants(&wire.Grant{Principal: savedPrincipal, CanRead: true})
	limits, cleared := c.clearFalseHolds(stalePrincipal, savedPrincipal)
	require.Equal(t, map[string]uint32{stalePrincipal: 0, savedPrincipal: restore.PermissionRead}, limits)
	require.Equal(t, []string{savedPrincipal}, cleared)
}

func TestConfirmationClaimsOwnWithdrawalThatAnotherCompanyHolds(t *testing.T) {
	c := newTestCluster(t)
	removal := []*operation.Request{c.signGrant(stalePrincipal, false, false)}
	planned := c.planFalseHolds(removal, stalePrincipal, savedPrincipal)
	require.NoError(t, planned.applyRestore(0, ApplyOptions{SourcePath: planned.source.GetPath()}))
	limits, cleared := c.clearFalseHolds(stalePrincipal, savedPrincipal)
	require.Equal(t, map[string]uint32{stalePrincipal: 0}, limits)
	require.Equal(t, []string{savedPrincipal}, cleared)
}

func TestFurtherRestoreClaimsHeldGrantThatSavedDiskLacks(t *testing.T) {
	c := newTestCluster(t)
	planned := c.planFalseHolds(nil, stalePrincipal)
	for _, member := range quorumMembers {
		require.NoError(t, planned.applyRestore(member, ApplyOptions{SourcePath: planned.source.GetPath()}))
	}
	path := c.saveDiskGrants()
	c.now = c.now.Add(time.Second)
	next := c.planRestore(1, c.exportDisk(1, mvcc.Latest))
	source, err := c.loadCompany(0).OpenSource(next.source.GetPath())
	require.NoError(t, err)
	defer source.Close()
	removals, err := c.loadCompany(0).listGrantsRemovedFromSource(source.GetReader())
	require.NoError(t, err)
	require.Len(t, removals, 1)
	require.Equal(t, stalePrincipal, removals[0].Principal)

	// The source has org1 as unconfirmed, so its confirmation still needs the file.
	next.approveByMembers(quorumMembers...)
	require.NoError(t, next.applyRestore(0, ApplyOptions{SourcePath: next.source.GetPath()}))
	require.FileExists(t, path)
}

func TestApplyDeletesDiskGrantsOfCompanyThatNeededNoConfirmation(t *testing.T) {
	for name, hasSource := range map[string]bool{"with source": true, "without source": false} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			planned, options := c.planEarlierSource(nil, nil).approveByMembers(1, 2, 3, 4), ApplyOptions{IsDryRun: true}
			if hasSource {
				options.SourcePath = planned.source.GetPath()
			}
			path := c.saveDiskGrants()
			require.NoError(t, planned.applyRestore(0, options))
			require.FileExists(t, path)
			options.IsDryRun = false
			require.NoError(t, planned.applyRestore(0, options))
			require.NoFileExists(t, path)
		})
	}
}
