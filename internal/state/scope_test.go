package state

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	testScope     = testPrefix + "pay/"
	testScopedKey = testScope + "db"
)

func TestScopeRejectsOuterDataKeyAndDeniesEarlierVersions(t *testing.T) {
	f := newFixture(t)
	grantee := f.issueKey(0, pki.RoleWorkload, "app")
	f.applyOperations(buildPut(testScopedKey, "earlier"), wrapUpdate(&wire.UpdateMetadata{Key: testScopedKey, MaxVersions: new(uint32(1))}))
	f.applyOperations(buildCreateScope(testScope), f.buildScopeGrant(testScope, grantee.Identity.ID, permissionRead, 0))
	f.installDataKey(f.owner, testScope)

	put := &wire.Put{Key: testScopedKey, Ciphertext: []byte("later"), DataKeyVersion: 1, IsDataKeyFresh: true, KeepsVersions: true}
	f.requireWrite(wire.Code_CODE_STALE_DATA_KEY, f.owner, wrapPut(put))
	put.ScopeLength = uint32(len(testScope))
	f.applyOperations(wrapPut(put))

	f.requireRead(wire.Code_CODE_OK, grantee, buildGet(testScopedKey, 2))
	require.Empty(t, f.requireRead(wire.Code_CODE_DENIED, grantee, buildGet(testScopedKey, 1)).Value.Ciphertext)
	f.readAsOwner(buildGet(testScopedKey, 1))
	f.requireRead(wire.Code_CODE_DENIED, f.issueKey(0, pki.RoleIssuer, ""), buildWrapsQuery(grantee))
}

func TestInvalidScopesAndGrantsAreRejected(t *testing.T) {
	f := newFixture(t)
	f.applyOperations(buildCreateScope(testScope), buildCreateScope(testPrefix+strings.Repeat("a/", wire.MaxScopeDepth)))
	const own, foreign = "spiffe://org1.example/app", "spiffe://org2.example/app"
	for _, invalid := range []*wire.Operation{
		buildCreateScope(testPrefix), buildCreateScope("org1/"), buildCreateScope(testPrefix + strings.Repeat("a/", wire.MaxScopeDepth+1)),
		buildCreateScope(testPrefix + strings.Repeat("a", wire.MaxScopeBytes)), buildDeleteScope(testNamespace), buildDeleteScope("org1/"),
		f.buildScopeGrant(testScope, own, permissionAdmin, 0), f.buildScopeGrant(testNamespace, foreign, permissionAdmin, 0),
		f.buildScopeGrant(testNamespace, own, permissionAudit, 0), f.buildScopeGrant("org1/", own, permissionRead, 0),
		f.buildScopeGrant("org1/", foreign, permissionBackup, 0), f.buildScopeGrant(testScope, own, permissionRead, -time.Second),
		f.buildScopeGrant(testScope, own, permissionRead|permissionList<<1, 0),
	} {
		f.requireWrite(wire.Code_CODE_INVALID, f.owner, invalid)
	}
	f.requireWrite(wire.Code_CODE_NAMESPACE_NOT_FOUND, f.owner, f.buildScopeGrant(testScopedKey, own, permissionRead, 0))
	f.requireWrite(wire.Code_CODE_DENIED, f.Companies[1].Operator, f.buildScopeGrant("org1/", own, permissionAudit, 0))
}

func TestEarlierRulesRejectScopesAndExtendedGrants(t *testing.T) {
	f := newEmptyFixture(t, pkitest.NewCluster(pkitest.Options{}), mvcc.NewMemoryStore())
	f.rules = rules.Revision2
	const id = "spiffe://org1.example/app"
	for _, unknown := range []*wire.Operation{
		buildCreateScope(testScope), buildDeleteScope("org1/other"), f.buildScopeGrant("org1/", id, permissionAudit, 0),
		f.buildScopeGrant(testNamespace, id, permissionRead, time.Hour), f.buildScopeGrant(testNamespace, id, permissionAdmin, 0),
	} {
		f.requireWrite(wire.Code_CODE_INVALID, f.owner, unknown)
	}
}

func TestDeletingNamespaceRestoresUsageAndReusesNoVersion(t *testing.T) {
	f := newFixture(t)
	const namespace, scope, key, id = "org1/team", "org1/team/a/", "org1/team/a/k", "spiffe://org2.example/app"
	quotaQuery := &wire.Query{Kind: &wire.Query_Quota{Quota: &wire.QuotaQuery{}}}
	initialUsage, initialScopeCount := f.readAsOwner(quotaQuery).Quota, f.countRecords(tableNamespace)
	for round := range uint64(3) {
		f.applyOperations(buildCreateNamespace(namespace), buildCreateScope(scope), f.buildScopeGrant(scope, id, permissionRead, 9*time.Hour))
		_, dataKeyVersion := f.putInScope(f.owner, key)
		require.Equal(t, round+1, dataKeyVersion)
		require.Equal(t, round+1, f.readAsOwner(buildGet(key, 0)).Value.CurrentVersion)

		f.requireWrite(wire.Code_CODE_SCOPE_NOT_EMPTY, f.owner, buildDelete(key), buildScopeRemoval(scope, id), buildDeleteScope(namespace))
		f.requireWrite(wire.Code_CODE_SCOPE_NOT_EMPTY, f.owner, buildPurge(key), buildDeleteScope(namespace))
		f.applyOperations(buildPurge(key), buildScopeRemoval(scope, id), buildDeleteScope(namespace))
		f.requireRead(wire.Code_CODE_NAMESPACE_NOT_FOUND, f.owner, buildGet(key, 0))
		if round > 0 { // The second round follows the first while its tombstone and data key remain.
			f.advanceTime(time.Hour)
		}
	}
	require.True(t, initialUsage.EqualVT(f.readAsOwner(quotaQuery).Quota))
	require.Equal(t, initialScopeCount, f.countRecords(tableNamespace))
	require.Equal(t, 1, f.countRecords(tableDataKey))
	require.Zero(t, f.countRecords(tableDataKeyUse))
}

func TestScopeKeepsDataKeyOfEachStoredValue(t *testing.T) {
	f := newFixture(t)
	f.applyOperations(buildPut(testScopedKey, "outer"), buildCreateScope(testScope))
	f.installDataKey(f.owner, testNamespace)
	f.putInScope(f.owner, testScopedKey)
	f.installDataKey(f.owner, testScope)
	f.advanceTime(time.Hour)
	require.Equal(t, []uint64{1, 2}, f.listDataKeyVersions(testNamespace))
	require.Equal(t, []uint64{1, 2}, f.listDataKeyVersions(testScope))
	for range wire.DefaultMaxVersions {
		f.putInScope(f.owner, testScopedKey)
	}
	f.advanceTime(time.Hour)
	require.Equal(t, []uint64{2}, f.listDataKeyVersions(testNamespace))
	require.Equal(t, []uint64{2}, f.listDataKeyVersions(testScope))
}

func TestRemovalOfCompanyEndsItsGrantsOnScopes(t *testing.T) {
	f := newWithdrawalFixture(t, "nothing")
	f.applyOperations(buildCreateScope(testScope), f.buildScopeGrant(testScope, "spiffe://org5.example/", permissionRead, 0))
	f.installDataKey(f.owner, testScope)
	f.decide(buildRemoval("org5"))
	actual := f.readAsOwner(buildNamespaceQuery(testScope)).Namespace
	require.Empty(t, actual.Grants)
	require.True(t, actual.DataKeyStatus.IsStale)
}

func BenchmarkAuthorizedGet(b *testing.B) {
	const serviceCount = 500
	for _, scopeFormat := range []string{"org1/default%.0s", "org1/default/%s/"} {
		f := newFixture(b)
		readers, queries := make([]pkitest.Key, serviceCount), make([]*wire.Query, serviceCount)
		for index := range serviceCount {
			name := fmt.Sprint("service-", index)
			scope := fmt.Sprintf(scopeFormat, name)
			readers[index], queries[index] = f.issueKey(0, pki.RoleWorkload, name), buildGet(testPrefix+name+"/password", 0)
			f.applyOperations(buildCreateScope(scope), f.buildScopeGrant(scope, readers[index].Identity.ID, permissionRead, 0))
			f.putInScope(f.owner, queries[index].GetGet().Key)
		}
		for _, includesResult := range []bool{true, false} {
			b.Run(fmt.Sprintf("is_prefix=%t/includes_result=%t", strings.HasSuffix(scopeFormat, "/"), includesResult), func(b *testing.B) {
				b.ReportAllocs()
				read := f.machine.ReadDigest
				if includesResult {
					read = f.machine.Read
				}
				for index := 0; b.Loop(); index = (index + 1) % serviceCount {
					answer, err := read(readers[index].Identity, queries[index], mvcc.Latest)
					if err != nil || answer.Rejections != nil {
						b.Fatal("the get has failed", err)
					}
				}
			})
		}
	}
}

func TestStoredDataKeysIncludeThatOfTheNamedKey(t *testing.T) {
	f := newFixture(t)
	var expected uint64
	for index := range 2 * wire.MaxStoredDataKeyCount {
		if f.installDataKey(f.owner, testNamespace); index == wire.MaxStoredDataKeyCount {
			_, expected = f.putInScope(f.owner, testKey)
		}
	}
	query := &wire.CommitmentsQuery{StoredNamespace: testNamespace, StoredKey: testKey}
	keys := f.readAsOwner(&wire.Query{Kind: &wire.Query_Commitments{Commitments: query}}).StoredDataKeys
	require.Len(t, keys, wire.MaxStoredDataKeyCount)
	require.Equal(t, expected, keys[len(keys)-2].DataKey.Version)
}

func TestLaterWritesIncludeWithdrawalsByDeletionAndEarlierExpiry(t *testing.T) {
	f := newFixture(t)
	const id, namespace = "spiffe://org1.example/app", "org1/team"
	f.applyOperations(buildCreateNamespace(namespace), buildCreateScope(testScope), buildCreateScope(testKey))
	var sequence uint64
	for _, scope := range []string{namespace, testScope, testKey} {
		sequence = f.applyOperations(f.buildScopeGrant(scope, id, permissionRead, time.Hour)).Sequence
	}
	f.applyOperations(buildScopeRemoval(namespace, id), buildDeleteScope(namespace), buildScopeRemoval(testScope, id),
		buildDeleteScope(testScope), f.buildScopeGrant(testKey, id, permissionRead, time.Minute))
	later, err := f.machine.GetDatabase().Acquire(mvcc.Latest)
	require.NoError(t, err)
	defer later.Release()

	names, _, err := ListLaterWrites(later, sequence, 10)
	require.NoError(t, err)
	require.ElementsMatch(t, []string{testKey, testNamespace, namespace}, names) // The second one for testScope.
}
