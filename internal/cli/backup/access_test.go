package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// planEarlierSource decides two blocks on org1's disk, and plans the restore of the first.
func (c *testCluster) planEarlierSource(sourceRequests, lostRequests []*operation.Request) *testRestore {
	first := c.buildBlock(nil, sourceRequests...)
	c.writeWAL(0, c.buildDecisionRecords(0, first, c.buildBlock(first, lostRequests...)))
	return c.planRestore(0, c.exportDisk(0, first.Sequence))
}

func (c *testCluster) signBlock(principal string, isBlocked bool) *operation.Request {
	return c.signOperation(
		0,
		&wire.Operation{
			Kind: &wire.Operation_SetBlock{
				SetBlock: &wire.SetBlock{Namespace: "org1/default", Principal: principal, IsBlocked: isBlocked},
			},
		},
	)
}

func (c *testCluster) loadDescription(path string) *wire.CompanyDescription {
	description, err := provisioning.LoadDescription(path)
	require.NoError(c, err)
	return description
}

func TestEarlierDiskWithdrawsNothingThatTheSourceRestored(t *testing.T) {
	c := newTestCluster(t)
	first := c.buildBlock(nil, c.signBlock(stalePrincipal, true))
	c.writeWAL(
		0,
		c.buildDecisionRecords(
			0,
			first,
			c.buildBlock(first, c.signBlock(stalePrincipal, false), c.signGrant(savedPrincipal, true, false)),
		),
	)
	c.writeWAL(1, c.buildDecisionRecords(0, first))
	c.planRestore(0, c.exportDisk(0, mvcc.Latest)).approveByMembers(quorumMembers...).requireOnlySavedGrant()
}

// copyServerTrust gives members the runbook's copy of a replica's trust file, with the plan's member list.
func (r *testRestore) copyServerTrust(members ...int) *testRestore {
	trust := *r.loadCompany(0).trust
	trust.Members = r.plan.Members
	encoded, err := trust.Encode()
	require.NoError(r, err)
	for _, member := range members {
		require.NoError(r, os.WriteFile(r.getPath(member, provisioning.ReplicaTrustCopyFile), encoded, 0o600))
	}
	return r
}

func TestRestoreKeepsRemovalThatOnlyDiskHolds(t *testing.T) {
	c := newTestCluster(t)
	restore := c.planEarlierSource(
		nil,
		c.signDecision(&wire.ClusterChange{Kind: &wire.ClusterChange_RemoveMember{RemoveMember: "org5"}}),
	)
	require.ErrorContains(
		t,
		c.planRestore(lastMember, restore.source.GetPath()).approvePlan(0, ApprovalOptions{}),
		"this company knows version 1",
	)
	require.ErrorContains(t, restore.approvePlan(1, ApprovalOptions{}), "by a current trust file")
	restore.copyServerTrust(1, 2).approveByMembers(0, 1, 2).inspectRestoredState(func(machine *state.Machine) {
		require.True(t, machine.GetHead().Epoch.IsRemoved(lastMember))
	})
}

func TestRestoreKeepsNewRootThatThiefRevoked(t *testing.T) {
	c := newTestCluster(t)
	outputDirectory := filepath.Join(t.TempDir(), "root")
	require.NoError(t, provisioning.CreateRoot(c.getPath(lastMember), outputDirectory, nil, c.now))
	description := c.loadDescription(filepath.Join(outputDirectory, provisioning.DescriptionFile))
	change := &wire.ClusterChange{Kind: &wire.ClusterChange_ReplaceRoot{ReplaceRoot: &wire.CompanyEntry{
		Member:              description.Member,
		IssuerWrappingKey:   description.Keys.IssuerWrappingKey,
		RecoveryWrappingKey: description.Keys.RecoveryWrappingKey,
	}}}
	next, err := c.genesis.Epoch.ApplyStep(&wire.MemberListStep{Sequence: 2, Change: wire.Encode(change)})
	require.NoError(t, err)
	root := next.GetRootFingerprint(lastMember)
	revoke := &wire.Operation{
		Kind: &wire.Operation_Revoke{Revoke: &wire.Revoke{Target: &wire.Revoke_Fingerprint{Fingerprint: root[:]}}},
	}
	c.planEarlierSource([]*operation.Request{c.signOperation(lastMember, revoke)}, c.signDecision(change)).
		copyServerTrust(1, 2, 3).approveByMembers(quorumMembers...).inspectRestoredState(func(machine *state.Machine) {
		operator := &membership.Identity{Member: lastMember, Identity: pki.Identity{
			ID: "spiffe://org5.example/heptad/operator/admin", Role: pki.RoleOperator, Fingerprints: []wire.Digest{{1}, root},
		}}
		answer, err := machine.Read(operator, wire.NewGetQuery("org5/default/key", 0), mvcc.Latest)
		require.NoError(t, err)
		require.False(t, answer.IsReaderRevoked)
	})
}

func TestAccessFileHasOnlyGrantsThatCanBeGivenAgain(t *testing.T) {
	c := newTestCluster(t)
	const kept, removedCompany = "spiffe://org2.example/", "spiffe://org5.example/"
	expiring := &wire.Grant{Principal: savedPrincipal, CanRead: true, ExpiresAtNs: c.now.Add(time.Second).UnixNano()}
	setGrant := &wire.Operation_SetGrant{SetGrant: &wire.SetGrant{Namespace: "org1/default", Grant: expiring}}
	restore := c.planEarlierSource([]*operation.Request{
		c.signGrant(kept, true, true),
		c.signGrant(removedCompany, true, false),
		c.signGrant(stalePrincipal, true, false),
		c.signRevocation(
			stalePrincipal,
		),
		c.signBlock(blockedPrincipal, true),
		c.signOperation(0, &wire.Operation{Kind: setGrant}),
	}, c.signDecision(&wire.ClusterChange{Kind: &wire.ClusterChange_RemoveMember{RemoveMember: "org5"}}))
	restore.copyServerTrust(0, 1, 2).approveByMembers(0, 1, 2)
	require.Equal(t, []string{savedPrincipal + " read", kept + " read-write"}, restore.listExportedGrants())
	c.now = c.now.Add(time.Second)
	restore.requireRestoredGrants(kept + " read-write")
	require.Equal(t, []string{blockedPrincipal}, restore.readRestoredNamespace().BlockedPrincipals)

	own, err := c.loadCompany(0).ExportAccess(t.Context(), restore.source.GetPath(), "", c.now)
	require.NoError(t, err)
	fromOther, err := c.loadCompany(1).ExportAccess(t.Context(), restore.source.GetPath(), "org1", c.now)
	require.NoError(t, err)
	require.Equal(t, string(own), string(fromOther))
	_, err = c.loadCompany(1).ExportAccess(t.Context(), restore.source.GetPath(), "org9", c.now)
	require.ErrorIs(t, err, provisioning.ErrInvalidOptions)
}

// buildSuspensionRequests returns the requests of f+1 companies that suspend org5.
func (c *testCluster) buildSuspensionRequests() []*operation.Request {
	suspend := &wire.MembershipCommand{Kind: &wire.MembershipCommand_Suspend{Suspend: &wire.Suspend{Member: lastMember}}}
	return []*operation.Request{c.signCommand(0, suspend), c.signCommand(1, suspend)}
}

func TestRestoreKeepsSuspensionUnlessEnoughApproversLiftIt(t *testing.T) {
	for liftCount := range 3 {
		t.Run(fmt.Sprint(liftCount), func(t *testing.T) {
			c := newTestCluster(t)
			c.writeWAL(0, c.buildDecisionRecords(0, c.buildBlock(nil, c.buildSuspensionRequests()...)))
			restore := c.planRestore(0, c.exportDisk(0, mvcc.Latest)).approveByMembers(quorumMembers[liftCount:]...)
			for _, member := range quorumMembers[:liftCount] {
				require.NoError(t, restore.approvePlan(member, ApprovalOptions{LiftedCompanies: []string{"org5"}}))
			}
			restore.approveByMembers(lastMember).inspectRestoredState(func(machine *state.Machine) {
				require.Equal(t, liftCount < 2, machine.GetHead().Epoch.IsSuspended(lastMember))
			})
		})
	}
}
