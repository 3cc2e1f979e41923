package backup

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/storage/diskfile/disktest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (c *testCluster) signRevocation(id string) *operation.Request {
	return c.signOperation(
		0,
		&wire.Operation{Kind: &wire.Operation_Revoke{Revoke: &wire.Revoke{Target: &wire.Revoke_Id{Id: id}}}},
	)
}

func TestNoCommandLosesWithdrawalOnOwnDiskUnlessToldTo(t *testing.T) {
	for name, signWithdrawal := range map[string]func(c *testCluster) []*operation.Request{
		"removed grant": func(c *testCluster) []*operation.Request {
			return []*operation.Request{c.signGrant(grantedPrincipal, false, false)}
		},
		"narrowed grant": func(c *testCluster) []*operation.Request {
			return []*operation.Request{c.signGrant(grantedPrincipal, true, false)}
		},
		"block": func(c *testCluster) []*operation.Request {
			return []*operation.Request{c.signBlock(blockedPrincipal, true)}
		},
		"revocation": func(c *testCluster) []*operation.Request {
			return []*operation.Request{c.signRevocation(stalePrincipal)}
		},
		"suspension": (*testCluster).buildSuspensionRequests,
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			restore := c.planEarlierSource([]*operation.Request{c.signGrant(grantedPrincipal, true, true)}, signWithdrawal(c))
			c.discardsLaterWrites = false
			sourcePath := restore.approveByMembers(1, 2, 3, 4).source.GetPath()
			_, _, planErr := c.loadCompany(0).WritePlan(c.getPath(0, "plan.bin"), []string{sourcePath}, DiskOptions{}, c.now)
			for _, err := range []error{
				planErr, restore.approvePlan(0, ApprovalOptions{}),
				restore.applyRestore(0, ApplyOptions{}), restore.applyRestore(0, ApplyOptions{SourcePath: sourcePath}),
			} {
				require.ErrorContains(t, err, "holds writes after the source")
			}
			require.NoError(t, restore.applyRestore(0, ApplyOptions{DiskOptions: DiskOptions{DiscardsLaterWrites: true}}))
		})
	}
}

func TestApplyRefusesToLoseWriteSinceOwnApproval(t *testing.T) {
	c := newTestCluster(t)
	first := c.buildBlock(nil)
	records := c.buildDecisionRecords(0, first, c.buildBlock(first, c.signRevocation(stalePrincipal)))
	c.writeWAL(0, records)
	restore := c.planRestore(0, c.exportDisk(0, first.Sequence)).approveByMembers(quorumMembers...)
	c.writeWAL(1, records)
	c.discardsLaterWrites = false
	options := ApplyOptions{SourcePath: restore.source.GetPath()}
	require.ErrorContains(t, restore.applyRestore(1, options), stalePrincipal)
	require.NoError(t, restore.applyRestore(0, options), "it has accepted that loss in its approval")
}

func TestApplyRefusesToLoseRemovalOnOwnDisk(t *testing.T) {
	c := newTestCluster(t)
	source := c.planEarlierSource(
		nil,
		c.signDecision(&wire.ClusterChange{Kind: &wire.ClusterChange_RemoveMember{RemoveMember: "org5"}}),
	).source
	restore := c.planRestore(1, source.GetPath()).approveByMembers(1, 2, 3, 4)
	require.ErrorContains(t, restore.applyRestore(0, ApplyOptions{}), "this company knows version 1")
}

func TestApplySkipsDamagedDiskOnlyIfItsOperatorHasChosenTo(t *testing.T) {
	c := newTestCluster(t)
	restore := c.planEarlierSource(nil, nil).approveByMembers(1, 2, 3, 4)
	for _, member := range []int{0, 1} {
		walPath := filepath.Join(c.getPath(member, provisioning.ReplicaDataDirectory), "current", "wal")
		c.damageWAL(walPath, firstSegmentName, firstMirrorName)
	}
	options := ApplyOptions{SourcePath: restore.source.GetPath()}
	require.NoError(t, restore.applyRestore(1, options))
	require.ErrorContains(t, restore.applyRestore(0, options), "--skip-own-disk")
	options.SkipsOwnDisk = true
	require.NoError(t, restore.applyRestore(0, options))
}

func TestApplyDoesNotSkipDiskWithoutSpaceForItsReplay(t *testing.T) {
	c := newTestCluster(t)
	restore, company := c.planEarlierSource(nil, nil).approveByMembers(1, 2, 3, 4), c.loadCompany(0)
	company.storeFileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.Contains(operation.Path, "/replay-") && disktest.NeedsSpace(operation) {
			return syscall.ENOSPC
		}
		return nil
	}))
	genesis, err := membership.BuildRestoredGenesis(restore.plan, restore.approvals)
	require.NoError(t, err)
	require.ErrorIs(t, company.Apply(t.Context(), genesis, ApplyOptions{}, c.now, nil), syscall.ENOSPC)
}
