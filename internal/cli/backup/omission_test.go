package backup

import (
	"os"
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
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/diskfile/disktest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (c *testCluster) signRevocation(id string) *operation.Request {
	return c.signOperation(0, &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: &wire.Revoke{Target: &wire.Revoke_Id{Id: id}}}})
}

func TestApplyRefusesToLoseWithdrawalsOnOwnDisk(t *testing.T) {
	c := newTestCluster(t)
	const grantee, revokedInSource = "spiffe://org2.example/", "spiffe://org1.example/earlier"
	description, _ := c.replaceWrappingKey(0)
	suspend := &wire.MembershipCommand{Kind: &wire.MembershipCommand_Suspend{Suspend: &wire.Suspend{}}}
	first := c.buildBlock(nil, c.signGrant(grantee, true, true), c.signRevocation(revokedInSource))
	second := c.buildBlock(first, c.signRevocation(stalePrincipal), c.signGrant(grantee, true, false), c.signBlock(grantee+"thief", true), c.signPublication(0, description))
	records := c.buildDecisionRecords(0, first, second, c.buildBlock(second, c.signCommand(0, suspend)))
	c.writeWAL(0, records)
	restore := c.planRestore(0, c.exportDisk(0, first.Sequence)).approveByMembers(1, 2, 3, 4)
	c.writeWAL(1, records) // The replica of org2 has run since its approval.
	withSource := ApplyOptions{SourcePath: restore.source.GetPath()}

	err := restore.applyRestore(1, withSource)
	for _, expected := range []string{`revoked: "` + stalePrincipal, "grant limited", "blocked: ", "suspended", "wrapping key replaced"} {
		require.ErrorContains(t, err, expected)
	}
	// Only an approver that has lost its approval's keys may omit the source.
	keyPaths, err := filepath.Glob(c.getPath(1, "keys", "restore-*.pem"))
	require.NoError(t, err)
	for _, path := range keyPaths {
		require.NoError(t, os.Remove(path))
	}
	err = restore.applyRestore(1, ApplyOptions{})
	require.ErrorContains(t, err, stalePrincipal)
	require.NotContains(t, err.Error(), revokedInSource)
	require.NoError(t, restore.applyRestore(1, ApplyOptions{DiskOptions: DiskOptions{SkipsOwnDisk: true}, IsDryRun: true}))

	restore.approvals = restore.approvals[:3]
	require.NoError(t, restore.approvePlan(4, ApprovalOptions{KnownPaths: []string{c.exportDisk(0, mvcc.Latest)}}))
	require.ErrorContains(t, restore.applyRestore(0, ApplyOptions{}), "Pass --source", "one approver may have omitted some")
	restore.inspectRestoredState(func(machine *state.Machine) {
		query := &wire.Query{Kind: &wire.Query_HoldList{HoldList: &wire.HoldListQuery{}}}
		holds := c.readAsOperator(machine, query).HoldList.Holds
		require.Len(t, holds, 3)
		require.Equal(t, stalePrincipal, holds[0].Change.Principal)
	})
}

func TestApplyRefusesToLoseRemovalOnOwnDisk(t *testing.T) {
	c := newTestCluster(t)
	source := c.planEarlierSource(nil, c.signDecision(&wire.ClusterChange{Kind: &wire.ClusterChange_RemoveMember{RemoveMember: "org5"}})).source
	restore := c.planRestore(1, source.GetPath()).approveByMembers(1, 2, 3, 4)
	require.ErrorContains(t, restore.applyRestore(0, ApplyOptions{}), "this company knows version 1")
}

func TestApplyAcceptsDiskThatApproversHaveOvertaken(t *testing.T) {
	c := newTestCluster(t)
	const grantee = "spiffe://org2.example/"
	first := c.buildBlock(nil, c.signGrant(grantee, true, true))
	second := c.buildBlock(first, c.signGrant(grantee, true, false))
	c.writeWAL(0, c.buildDecisionRecords(0, first, second, c.buildBlock(second, c.signGrant(grantee, false, false))))
	c.writeWAL(lastMember, c.buildDecisionRecords(0, first, second))
	restore := c.planRestore(0, c.exportDisk(0, first.Sequence)).approveByMembers(quorumMembers...)
	require.NoError(t, restore.applyRestore(lastMember, ApplyOptions{SourcePath: restore.source.GetPath()}))
}

func TestApplyAcceptsDiskWithBlockThatApproverKnowsToBeLifted(t *testing.T) {
	c := newTestCluster(t)
	const grantee = "spiffe://org2.example/"
	first := c.buildBlock(nil, c.signGrant(grantee, true, true))
	second := c.buildBlock(first, c.signBlock(grantee+"suspect", true))
	c.writeWAL(0, c.buildDecisionRecords(0, first, second, c.buildBlock(second, c.signBlock(grantee+"suspect", false))))
	c.writeWAL(lastMember, c.buildDecisionRecords(0, first, second))
	restore := c.planRestore(0, c.exportDisk(0, first.Sequence)).approveByMembers(quorumMembers...)
	require.NoError(t, restore.applyRestore(lastMember, ApplyOptions{SourcePath: restore.source.GetPath()}))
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

func TestApplyWithoutSourceLosesNoLaterWithdrawal(t *testing.T) {
	const grantee = "spiffe://org2.example/"
	for name, signWithdrawal := range map[string]func(c *testCluster) *operation.Request{
		"grant": func(c *testCluster) *operation.Request { return c.signGrant(grantee, true, false) },
		"block": func(c *testCluster) *operation.Request { return c.signBlock(grantee+"thief", true) },
		"suspension": func(c *testCluster) *operation.Request {
			return c.signCommand(0, &wire.MembershipCommand{Kind: &wire.MembershipCommand_Suspend{Suspend: &wire.Suspend{}}})
		},
		"wrapping key": func(c *testCluster) *operation.Request {
			description, _ := c.replaceWrappingKey(0)
			return c.signPublication(0, description)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			first := c.buildBlock(nil, c.signGrant(grantee, true, true))
			c.writeWAL(0, c.buildDecisionRecords(0, first, c.buildBlock(first, signWithdrawal(c))))
			restore := c.planRestore(0, c.exportDisk(0, first.Sequence)).approveByMembers(1, 2, 3, 4)
			require.ErrorContains(t, restore.applyRestore(0, ApplyOptions{}), "Pass --source")
		})
	}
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
