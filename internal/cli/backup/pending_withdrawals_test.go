package backup

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestEnterKeepsJournaledRevocationForConfirmation(t *testing.T) {
	c := newTestCluster(t)
	revocation := newRevocation("spiffe://org5.example/revoked")
	revocation.Company = "org5"
	entry := &wire.JournalEntry{Changes: []*wire.TrustChange{revocation}, Sequence: 2}
	require.NoError(t, c.openJournal(lastMember).AppendEntry(entry))
	genesis, trustPath := c.restoreAndReadmitLastMember()
	require.NoError(t, EnterCluster(t.Context(), c.getPath(lastMember), genesis, trustPath, c.now))
	pending, err := c.loadCompany(lastMember).loadPendingWithdrawals()
	require.NoError(t, err)
	require.Len(t, pending, 1)
}

func TestPendingWithdrawalFromOwnDiskIsValidInConfirmation(t *testing.T) {
	c := newTestCluster(t)
	restore := c.planEarlierSource(nil, []*operation.Request{c.signRevocation(stalePrincipal)})
	restore.approveByMembers(1, 2, 3, 4)
	require.NoError(t, restore.applyRestore(0, ApplyOptions{SourcePath: restore.source.GetPath()}))
	pending, err := c.loadCompany(0).loadPendingWithdrawals()
	require.NoError(t, err)
	require.Len(t, pending, 1)
	require.True(t, restore.plan.Members.IsValidChange(pending[0]), "basis=%s", pending[0].Basis)
	require.Equal(t, wire.TrustBasis_TRUST_BASIS_ATTESTED, pending[0].Basis)
}

// listPending returns the basis of each of the member's pending withdrawals, by its description.
func (c *testCluster) listPending(member int) map[string]wire.TrustBasis {
	pending, err := c.loadCompany(member).loadPendingWithdrawals()
	require.NoError(c, err)
	bases := map[string]wire.TrustBasis{}
	for _, change := range pending {
		bases[change.Kind.String()+" "+change.Principal] = change.Basis
	}
	return bases
}

func TestPendingWithdrawalFromLockIsUnverified(t *testing.T) {
	for name, hasSource := range map[string]bool{"with source": true, "without source": false} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			first := c.buildBlock(nil)
			decided := c.buildBlock(first, c.signRevocation(stalePrincipal))
			locked := c.buildBlock(decided, c.signRevocation(savedPrincipal))
			c.writeWAL(0, c.buildDecisionRecords(0, first, decided), c.buildLockRecords(0, locked))
			restore, options := c.planRestore(0, c.exportDisk(0, first.Sequence)), ApplyOptions{}
			if hasSource {
				options.SourcePath = restore.source.GetPath()
			}
			require.NoError(t, restore.approveByMembers(1, 2, 3, 4).applyRestore(0, options))
			require.Equal(t, map[string]wire.TrustBasis{
				"TRUST_KIND_REVOKED_ID " + stalePrincipal: wire.TrustBasis_TRUST_BASIS_ATTESTED,
				"TRUST_KIND_REVOKED_ID " + savedPrincipal: wire.TrustBasis_TRUST_BASIS_UNVERIFIED,
			}, c.listPending(0))
		})
	}
}

func TestPendingWithdrawalWithoutBasisIsUnverified(t *testing.T) {
	c := newTestCluster(t)
	change := newRevocation(stalePrincipal)
	change.Basis = wire.TrustBasis_TRUST_BASIS_UNSPECIFIED
	encoded := wire.Encode(&wire.TrustStatement{Changes: []*wire.TrustChange{change}})
	require.NoError(t, os.WriteFile(c.loadCompany(0).getPendingPath(), encoded, 0o600))
	require.Equal(t, wire.TrustBasis_TRUST_BASIS_UNVERIFIED, c.listPending(0)["TRUST_KIND_REVOKED_ID "+stalePrincipal])
}

func TestEnterKeepsWithdrawalsThatOnlyDiskHolds(t *testing.T) {
	c := newTestCluster(t)
	const revoked, blocked = "spiffe://org5.example/revoked", "spiffe://org5.example/blocked"
	revoke := &wire.Revoke{Target: &wire.Revoke_Id{Id: revoked}}
	block := &wire.SetBlock{Namespace: "org5/default", Principal: blocked, IsBlocked: true}
	first := c.buildBlock(nil)
	c.writeWAL(lastMember, c.buildDecisionRecords(0, first, c.buildBlock(first,
		c.signOperation(lastMember, &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: revoke}}),
		c.signOperation(lastMember, &wire.Operation{Kind: &wire.Operation_SetBlock{SetBlock: block}}))))
	genesis, trustPath := c.restoreAndReadmitLastMember()
	for range 2 {
		require.NoError(t, EnterCluster(t.Context(), c.getPath(lastMember), genesis, trustPath, c.now))
		require.Equal(t, map[string]wire.TrustBasis{
			"TRUST_KIND_REVOKED_ID " + revoked: wire.TrustBasis_TRUST_BASIS_ATTESTED,
			"TRUST_KIND_BLOCK " + blocked:      wire.TrustBasis_TRUST_BASIS_ATTESTED,
		}, c.listPending(lastMember))
	}
}

func TestEnterKeepsRemovedGrantThatOnlyDiskHolds(t *testing.T) {
	c := newTestCluster(t)
	const namespace, prefix = "org5/default", "spiffe://org5.example/"
	signGrant := func(name string, grant *wire.Grant) *operation.Request {
		grant.Principal = prefix + name
		set := &wire.SetGrant{Namespace: namespace, Grant: grant}
		return c.signOperation(lastMember, &wire.Operation{Kind: &wire.Operation_SetGrant{SetGrant: set}})
	}
	cluster, requests := &recordingCluster{}, []*operation.Request{}
	for _, name := range []string{"kept", "reduced", "removed", "shortened"} {
		requests = append(requests, signGrant(name, &wire.Grant{CanRead: true, CanWrite: true}))
		grant := client.Grant{Grantee: prefix + name, Permission: client.PermissionReadWrite}
		cluster.grants = append(cluster.grants, client.ScopedGrant{Scope: namespace, Grant: grant})
	}
	removal := &wire.RemoveGrant{Namespace: namespace, Principal: prefix + "removed"}
	expiring := &wire.Grant{Permissions: uint32(client.PermissionReadWrite), ExpiresAtNs: c.now.Add(time.Hour).UnixNano()}
	first := c.buildBlock(nil, requests...)
	second := c.buildBlock(first, signGrant("reduced", &wire.Grant{CanRead: true}), signGrant("shortened", expiring),
		c.signOperation(lastMember, &wire.Operation{Kind: &wire.Operation_RemoveGrant{RemoveGrant: removal}}))
	c.writeWAL(lastMember, c.buildDecisionRecords(0, first, second))
	genesis, trustPath := c.restoreAndReadmitLastMember()
	for range 2 {
		require.NoError(t, EnterCluster(t.Context(), c.getPath(lastMember), genesis, trustPath, c.now))
	}

	confirmer, err := c.loadCompany(lastMember).NewConfirmer(c.getPath(lastMember, provisioning.RootFile), c.now)
	require.NoError(t, err)
	changes, err := confirmer.ConfirmTrust(t.Context(), cluster, ConfirmOptions{})
	require.NoError(t, err)
	limits := map[string]client.Permission{}
	for _, change := range changes {
		if change.Kind == wire.TrustKind_TRUST_KIND_GRANT_LIMIT {
			limits[strings.TrimPrefix(change.Principal, prefix)] = client.Permission(change.Permissions)
		}
	}
	require.Equal(t, map[string]client.Permission{"reduced": client.PermissionRead, "removed": 0, "shortened": 0}, limits)
	require.Contains(t, cluster.principals, prefix+"removed")
	require.NoFileExists(t, c.getPath(lastMember, provisioning.DiskGrantsFile))
}

// restoreAgain applies r at the first four companies, and returns their next restore, which they have approved.
func (r *testRestore) restoreAgain() *testRestore {
	for _, member := range quorumMembers {
		require.NoError(r, r.applyRestore(member, ApplyOptions{SourcePath: r.source.GetPath()}))
	}
	r.now = r.now.Add(time.Second)
	return r.planRestore(0, r.exportDisk(0, mvcc.Latest)).approveByMembers(quorumMembers...)
}

func TestCompanyThatMissedTwoRestoresAppliesTheLatest(t *testing.T) {
	c := newTestCluster(t)
	revocation := newRevocation("spiffe://org5.example/revoked")
	revocation.Company = "org5"
	entry := &wire.JournalEntry{Changes: []*wire.TrustChange{revocation}, Sequence: 2}
	require.NoError(t, c.openJournal(lastMember).AppendEntry(entry))
	second := c.planEarlierSource(nil, nil).approveByMembers(quorumMembers...).restoreAgain()
	for range 2 {
		require.NoError(t, second.applyRestore(lastMember, ApplyOptions{SourcePath: second.source.GetPath()}))
		require.Equal(t, second.plan.Digest, c.loadCompany(lastMember).genesis.Restore.Plan.Digest)
		require.Len(t, c.listPending(lastMember), 1)
	}
}

func TestCompanyThatMissedRestoreAndChangeOfMembersNeedsCurrentTrustFile(t *testing.T) {
	c := newTestCluster(t)
	addresses := &wire.Member{Name: "org2", ClientAddress: "moved.example:1", PeerAddress: "moved.example:2"}
	decision := c.signDecision(&wire.ClusterChange{Kind: &wire.ClusterChange_SetAddresses{SetAddresses: addresses}})
	second := c.planEarlierSource(nil, decision).copyServerTrust(1, 2, 3).approveByMembers(quorumMembers...).restoreAgain()
	require.ErrorContains(t, second.applyRestore(lastMember, ApplyOptions{}), "has missed an earlier restore")

	require.NoError(t, second.applyRestore(0, ApplyOptions{SourcePath: second.source.GetPath()}))
	trust := readFile(t, c.getPath(0, provisioning.TrustFile))
	require.NoError(t, os.WriteFile(c.getPath(lastMember, provisioning.TrustFile), trust, 0o600))
	require.NoError(t, second.applyRestore(lastMember, ApplyOptions{}))
	require.Equal(t, "org5", c.loadCompany(lastMember).trust.Company)
}
