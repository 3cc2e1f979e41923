package backup

import (
	"os"
	"path/filepath"
	"testing"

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
	return c.signOperation(0, &wire.Operation{Kind: &wire.Operation_SetBlock{SetBlock: &wire.SetBlock{Namespace: "org1/default", Principal: principal, IsBlocked: isBlocked}}})
}

func (c *testCluster) signPublication(member int, description *wire.CompanyDescription) *operation.Request {
	publish := &wire.PublishWrappingKeys{IssuerKey: description.Keys.IssuerWrappingKey}
	return c.signOperation(member, &wire.Operation{Kind: &wire.Operation_PublishWrappingKeys{PublishWrappingKeys: publish}})
}

func (c *testCluster) loadDescription(path string) *wire.CompanyDescription {
	description, err := provisioning.LoadDescription(path)
	require.NoError(c, err)
	return description
}

func (c *testCluster) requireWrappingKeys(machine *state.Machine, expected *wire.CompanyDescription) {
	query := &wire.Query{Kind: &wire.Query_WrappingKeys{WrappingKeys: &wire.WrappingKeysQuery{Company: expected.Member.Name}}}
	actual := c.readAsOperator(machine, query).WrappingKeys
	require.NotEmpty(c, actual)
	for _, recipient := range actual {
		expectedKeys := map[bool]*wire.WrappingKey{false: expected.Keys.IssuerWrappingKey, true: expected.Keys.RecoveryWrappingKey}
		require.True(c, expectedKeys[recipient.IsRecovery].EqualVT(recipient.Key), "is_recovery=%t", recipient.IsRecovery)
	}
}

func TestRestoreKeepsRemovedGrantsAndBlocks(t *testing.T) {
	c := newTestCluster(t)
	const kept, removed, limited = "spiffe://org2.example/", "spiffe://org3.example/", "spiffe://org4.example/"
	c.planEarlierSource(
		[]*operation.Request{c.signGrant(kept, true, true), c.signGrant(removed, true, true), c.signGrant(limited, true, true)},
		[]*operation.Request{c.signGrant(removed, false, false), c.signGrant(limited, true, false), c.signBlock(kept+"thief", true)},
	).approveByMembers(quorumMembers...).inspectRestoredState(func(machine *state.Machine) {
		require.Equal(t, []string{kept + " read=true write=true", limited + " read=true write=false", kept + "thief blocked"}, c.listAccess(machine))
	})
}

func TestEarlierDiskWithdrawsNothingThatTheSourceRestored(t *testing.T) {
	c := newTestCluster(t)
	first := c.buildBlock(nil, c.signBlock(stalePrincipal, true))
	c.writeWAL(0, c.buildDecisionRecords(0, first, c.buildBlock(first, c.signBlock(stalePrincipal, false), c.signGrant(savedPrincipal, true, false))))
	c.writeWAL(1, c.buildDecisionRecords(0, first))
	c.planRestore(0, c.exportDisk(0, mvcc.Latest)).approveByMembers(quorumMembers...).requireOnlySavedGrant()
}

func TestRestoreKeepsSuspension(t *testing.T) {
	c := newTestCluster(t)
	suspend := &wire.MembershipCommand{Kind: &wire.MembershipCommand_Suspend{Suspend: &wire.Suspend{Member: lastMember}}}
	c.planEarlierSource(nil, []*operation.Request{c.signCommand(0, suspend), c.signCommand(1, suspend)}).
		approveByMembers(quorumMembers...).inspectRestoredState(func(machine *state.Machine) {
		require.True(t, machine.GetHead().Epoch.IsSuspended(lastMember))
	})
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
	restore := c.planEarlierSource(nil, c.signDecision(&wire.ClusterChange{Kind: &wire.ClusterChange_RemoveMember{RemoveMember: "org5"}}))
	require.ErrorContains(t, c.planRestore(lastMember, restore.source.GetPath()).approvePlan(0, ApprovalOptions{}), "this company knows version 1")
	require.ErrorContains(t, restore.approvePlan(1, ApprovalOptions{}), "by a current trust file")
	restore.copyServerTrust(1, 2).approveByMembers(0, 1, 2).inspectRestoredState(func(machine *state.Machine) {
		require.True(t, machine.GetHead().Epoch.IsRemoved(lastMember))
	})
}

func TestRestoreKeepsReplacedWrappingKey(t *testing.T) {
	for name, member := range map[string]int{"other company": lastMember, "approver with an earlier description": 1} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			path := c.getPath(member, provisioning.DescriptionFile)
			earlier := readFile(t, path)
			require.NoError(t, provisioning.ReplaceWrappingKey(c.getPath(member), c.getPath(member, provisioning.RootFile), c.now))
			description := c.loadDescription(path)
			require.NoError(t, os.WriteFile(path, earlier, 0o600))
			c.planEarlierSource(nil, []*operation.Request{c.signPublication(member, description)}).
				approveByMembers(quorumMembers...).inspectRestoredState(func(machine *state.Machine) { c.requireWrappingKeys(machine, description) })
		})
	}
}

func TestRestoreKeepsReplacedWrappingKeyOfRemovedCompany(t *testing.T) {
	c := newTestCluster(t)
	require.NoError(t, provisioning.ReplaceWrappingKey(c.getPath(lastMember), c.getPath(lastMember, provisioning.RootFile), c.now))
	description := c.loadDescription(c.getPath(lastMember, provisioning.DescriptionFile))
	first := c.buildBlock(nil)
	publication := c.buildBlock(first, c.signPublication(lastMember, description))
	removal := c.buildBlock(publication, c.signDecision(&wire.ClusterChange{Kind: &wire.ClusterChange_RemoveMember{RemoveMember: "org5"}})...)
	c.writeWAL(0, c.buildDecisionRecords(0, first, publication, removal))
	c.planRestore(0, c.exportDisk(0, first.Sequence)).copyServerTrust(1, 2).approveByMembers(0, 1, 2).
		inspectRestoredState(func(machine *state.Machine) { c.requireWrappingKeys(machine, description) })
}

func TestRestoreKeepsNewRootThatThiefRevoked(t *testing.T) {
	c := newTestCluster(t)
	outputDirectory := filepath.Join(t.TempDir(), "root")
	require.NoError(t, provisioning.CreateRoot(c.getPath(lastMember), outputDirectory, nil, c.now))
	description := c.loadDescription(filepath.Join(outputDirectory, provisioning.DescriptionFile))
	change := &wire.ClusterChange{Kind: &wire.ClusterChange_ReplaceRoot{ReplaceRoot: &wire.CompanyEntry{
		Member: description.Member, IssuerWrappingKey: description.Keys.IssuerWrappingKey, RecoveryWrappingKey: description.Keys.RecoveryWrappingKey,
	}}}
	next, err := c.genesis.Epoch.ApplyStep(&wire.MemberListStep{Sequence: 2, Change: wire.Encode(change)})
	require.NoError(t, err)
	root := next.GetRootFingerprint(lastMember)
	revoke := &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: &wire.Revoke{Target: &wire.Revoke_Fingerprint{Fingerprint: root[:]}}}}
	c.planEarlierSource([]*operation.Request{c.signOperation(lastMember, revoke)}, c.signDecision(change)).
		copyServerTrust(1, 2, 3).approveByMembers(quorumMembers...).inspectRestoredState(func(machine *state.Machine) {
		c.requireWrappingKeys(machine, description)
		require.NotContains(t, c.listRevocations(machine), "org5:"+root.String())
	})
}

func (c *testCluster) listRevocations(machine *state.Machine) (ids []string) {
	snapshot := machine.GetDatabase().OpenDurableSnapshot()
	defer snapshot.Release()
	revocations, err := state.ListRevocations(snapshot)
	require.NoError(c, err)
	for _, revocation := range revocations {
		ids = append(ids, FormatRevocation(revocation))
	}
	return ids
}

// It becomes a hold: the last disk that holds a revocation cannot be told from a liar.
func TestOneApproverCannotRevokeFalsely(t *testing.T) {
	c := newTestCluster(t)
	restore := c.planEarlierSource(nil, nil).approveByMembers(0, 1, 2)
	require.NoError(t, restore.approvePlan(3, stateChanges(newRevocation(savedPrincipal))))
	restore.inspectRestoredState(func(machine *state.Machine) {
		c.requireOnlyHold(machine, savedPrincipal)
	})
}

// Only the issuer's journal holds the revocation.
func TestRestoreKeepsRevocationThatNoApproverKnows(t *testing.T) {
	c := newTestCluster(t)
	restore := c.planEarlierSource(nil, []*operation.Request{c.signRevocation(stalePrincipal)})
	entry := &wire.JournalEntry{Changes: []*wire.TrustChange{newRevocation(stalePrincipal)}, Sequence: 2}
	require.NoError(t, c.openJournal(0).AppendEntry(entry))
	require.NoError(t, os.RemoveAll(c.getPath(0, provisioning.ReplicaDataDirectory)))
	restore.approveByMembers(quorumMembers...).inspectRestoredState(func(machine *state.Machine) {
		c.requireOnlyHold(machine, stalePrincipal)
	})
}

// requireOnlyHold requires that id, a workload of org1, is not admitted, although nothing is revoked for good.
func (c *testCluster) requireOnlyHold(machine *state.Machine, id string) {
	require.Empty(c, c.listRevocations(machine))
	query := &wire.Query{Kind: &wire.Query_HoldList{HoldList: &wire.HoldListQuery{}}}
	holds := c.readAsOperator(machine, query).HoldList.Holds
	require.Len(c, holds, 1)
	require.Equal(c, id, holds[0].Change.Principal)
	workload := &membership.Identity{Identity: pki.Identity{ID: id, Role: pki.RoleWorkload}}
	answer, err := machine.Read(workload, query, mvcc.Latest)
	require.NoError(c, err)
	require.True(c, answer.IsReaderRevoked)
}

func TestEarlierDiskBlocksNobodyInRecreatedNamespace(t *testing.T) {
	c := newTestCluster(t)
	const namespace = "org1/recreated"
	creation := &wire.CreateNamespace{Namespace: namespace}
	create := &wire.Operation{Kind: &wire.Operation_CreateNamespace{CreateNamespace: creation}}
	setBlock := &wire.SetBlock{Namespace: namespace, Principal: stalePrincipal, IsBlocked: true}
	block := &wire.Operation{Kind: &wire.Operation_SetBlock{SetBlock: setBlock}}
	remove := &wire.Operation{Kind: &wire.Operation_DeleteScope{DeleteScope: &wire.DeleteScope{Scope: namespace}}}
	first := c.buildBlock(nil, c.signOperation(0, create), c.signOperation(0, block))
	c.writeWAL(0, c.buildDecisionRecords(0, first))
	second := c.buildBlock(first, c.signOperation(0, remove), c.signOperation(0, create))
	c.writeWAL(1, c.buildDecisionRecords(0, first, second))
	c.planRestore(1, c.exportDisk(1, mvcc.Latest)).approveByMembers(quorumMembers...).
		inspectRestoredState(func(machine *state.Machine) {
			query := &wire.Query{Kind: &wire.Query_Namespace{Namespace: &wire.NamespaceQuery{Namespace: namespace}}}
			require.Empty(t, c.readAsOperator(machine, query).Namespace.BlockedPrincipals)
		})
}
