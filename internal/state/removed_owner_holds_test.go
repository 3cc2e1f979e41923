package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const removedOwnersNamespace = "org6/default"

// restoreWithRemovedOwner restores a source in which the removed org6 grants a namespace to org2 and org5. org5 has
// been removed and added since, and org1 claims the removal of both grants.
func restoreWithRemovedOwner(t *testing.T, revision rules.Revision) *fixture {
	f, statements := buildSourceWithRemovedOwner(t, revision)
	f.restoreUnderRules(revision, time.Hour, statements)
	return f
}

func buildSourceWithRemovedOwner(t *testing.T, revision rules.Revision) (*fixture, []*wire.TrustStatement) {
	const namespace = removedOwnersNamespace
	options := pkitest.Options{MemberCount: 6, HasBaseRules: revision == rules.Base}
	f := newEmptyFixture(t, pkitest.NewCluster(options), mvcc.NewMemoryStore())
	f.rules = revision
	statements := f.buildConfirmations()
	statements[4], statements[5] = nil, nil
	for _, company := range []string{"org2", "org5"} {
		principal := "spiffe://" + company + ".example/"
		grant := f.buildGrant(company, principal, permissionRead)
		grant.GetSetGrant().Namespace = namespace
		f.requireWrite(wire.Code_CODE_OK, f.Companies[5].Operator, grant)
		statements[0].Changes = append(statements[0].Changes, &wire.TrustChange{
			Kind: wire.TrustKind_TRUST_KIND_GRANT_LIMIT, Basis: wire.TrustBasis_TRUST_BASIS_ATTESTED,
			Company: "org6", Namespace: namespace, Principal: principal,
		})
	}
	genesis, epoch := *f.Genesis, *f.Genesis.Epoch
	f.decide(buildRemoval("org6"))
	f.executeBlock()
	latest, err := f.machine.GetEpoch(1)
	require.NoError(t, err)
	epoch.MemberList = latest.MemberList
	for _, change := range []*wire.ClusterChange{buildRemoval("org5"), buildAddition(f.Companies[4].BuildEntry(f.now))} {
		epoch.MemberList, err = epoch.ApplyStep(&wire.MemberListStep{Sequence: 100, Change: wire.Encode(change)})
		require.NoError(t, err)
	}
	epoch.Keys = append(epoch.Keys[:4:4], &wire.MemberKeys{}, &wire.MemberKeys{})
	genesis.Epoch, f.Genesis = &epoch, &genesis
	return f, statements
}

func listReadersOfRemovedOwner(t *testing.T, revision rules.Revision) (readers []string) {
	f := restoreWithRemovedOwner(t, revision)
	snapshot := f.machine.database.OpenDurableSnapshot()
	defer snapshot.Release()
	records := openRecords(snapshot)
	for _, grant := range listUnheldGrants(records.loadNamespace(removedOwnersNamespace)) {
		readers = append(readers, grant.Principal)
	}
	return readers
}

func TestRestoreHoldsGrantOfReturnedCompanyInNamespaceOfRemovedOne(t *testing.T) {
	require.Equal(t, []string{"spiffe://org2.example/"}, listReadersOfRemovedOwner(t, rules.Revision4))
	require.Len(t, listReadersOfRemovedOwner(t, rules.Base), 2)
}

func TestReturnedOwnerClearsHoldsAndKeepsItsEarlierCertificates(t *testing.T) {
	const member = 5
	f := restoreWithRemovedOwner(t, rules.Revision4)
	f.decide(buildRemoval("org5")) // Only one company can be a candidate.
	f.decide(buildAddition(f.Companies[member].BuildEntry(f.now)))
	f.requireResult(wire.Code_CODE_OK, f.signRotation(member))
	listHolds := func() []*wire.Hold {
		query := &wire.Query{Kind: &wire.Query_HoldList{HoldList: &wire.HoldListQuery{}}}
		result, _ := f.readAt(f.Companies[member].Operator, query, mvcc.Latest)
		require.Equal(t, wire.Code_CODE_OK, result.Code)
		return result.HoldList.Holds
	}
	holds := listHolds()
	require.Len(t, holds, 1)
	f.requireConfirmation(wire.Code_CODE_OK, member, restore.CopyChange(holds[0].Change, basisCleared))
	require.Empty(t, listHolds())
}
