package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

const grantedScopeCount = maxScannedRecordCount + 100

func formatScope(index int) string { return fmt.Sprintf("%s%05d/", testPrefix, index) }

// createGrantedScopes creates more scopes than one page scans, each with a grant to getPrincipal(index).
func (f *fixture) createGrantedScopes(getPrincipal func(index int) string) {
	f.applyInBatches(2*grantedScopeCount, 200, func(index int) *wire.Operation {
		if index%2 == 0 {
			return buildCreateScope(formatScope(index / 2))
		}
		return f.buildScopeGrant(formatScope(index/2), getPrincipal(index/2), permissionRead, 0)
	})
}

func formatServiceID(index int) string { return fmt.Sprint("spiffe://org1.example/service", index) }

func buildNamespaceListQuery() *wire.Query {
	return &wire.Query{Kind: &wire.Query_NamespaceList{NamespaceList: &wire.NamespaceListQuery{Company: "org1"}}}
}

// listVisibleGrants returns "scope principal" for each grant of all pages.
func (f *fixture) listVisibleGrants(reader pkitest.Key, scope string) (grants []string) {
	for query := buildGrantListQuery(scope, ""); ; {
		result := f.requireRead(wire.Code_CODE_OK, reader, query)
		for _, entry := range result.ScopeGrants {
			for _, grant := range entry.Grants {
				grants = append(grants, entry.Scope+" "+grant.Principal)
			}
		}
		if query.GetGrantList().After = result.List.NextAfter; result.List.NextAfter == "" {
			return grants
		}
	}
}

// Each event subscription of an agent reads these lists for every company, every 20 s.
func TestListOfOwnGrantsScansNoOtherScopes(t *testing.T) {
	f := newFixture(t)
	f.createGrantedScopes(formatServiceID)
	for reader, expectedCount := range map[*pkitest.Key]int{
		&f.Companies[1].Operator: 0, new(f.issueKey(1, pki.RoleWorkload, "service7")): 0,
		new(f.issueKey(0, pki.RoleWorkload, "service7")): 1,
	} {
		for _, query := range []*wire.Query{buildNamespaceListQuery(), buildGrantListQuery("org1/", "")} {
			result, answer := f.readAt(*reader, query, mvcc.Latest)
			require.Equal(t, wire.Code_CODE_OK, result.Code)
			require.Empty(t, result.List.NextAfter)
			require.Less(t, answer.EvaluatedBytes, 1<<10)
		}
		require.Len(t, f.listVisibleGrants(*reader, "org1/"), expectedCount)
	}
}

func TestListOfOwnGrantsScansNoOtherScopesUnderProtocolVersion1(t *testing.T) {
	f := newBaseFixture(t)
	f.createGrantedScopes(formatServiceID)
	require.Zero(t, f.countRecords(tableGrantee))
	result := f.requireRead(wire.Code_CODE_OK, f.Companies[1].Operator, buildGrantListQuery("org1/", ""))
	require.Empty(t, result.ScopeGrants)
	knownbugtest.ExpectFailure(t, `^Should be empty, but was org1/default/`, func(t require.TestingT) {
		require.Empty(t, result.List.NextAfter)
	})
}

func TestGranteeIndexCoversChangesDuringItsConstruction(t *testing.T) {
	f := newBaseFixture(t)
	reader := f.issueKey(0, pki.RoleWorkload, "team/app")
	principals := []string{reader.Identity.ID, "spiffe://org1.example/team/", "spiffe://org1.example/"}
	f.createGrantedScopes(func(index int) string { return principals[index%len(principals)] })
	f.rules = rules.Current
	for index := 0; f.machine.latest.Load().record.GranteeIndexSequence == 0; index += len(principals) {
		require.Less(t, index, 100)
		for _, scope := range []string{formatScope(index), formatScope((grantedScopeCount/3-1)*3 - index)} {
			grant := f.buildScopeGrant(scope, principals[1], permissionRead, 0)
			f.applyOperations(buildScopeRemoval(scope, principals[0]), grant)
			require.Equal(t, f.listVisibleGrants(f.owner, "org1/"), f.listVisibleGrants(reader, "org1/"))
		}
	}
	require.Equal(t, grantedScopeCount, f.countRecords(tableGrantee))
	require.Len(t, f.listVisibleGrants(reader, "org1/"), grantedScopeCount)
}

func TestGranteeIndexIsChargedAndRefunded(t *testing.T) {
	f := newFixture(t)
	quotaQuery := &wire.Query{Kind: &wire.Query_Quota{Quota: &wire.QuotaQuery{}}}
	getByteCount := func() int { return int(f.readAsOwner(quotaQuery).Quota.ByteCount) }
	scope, principal := testPrefix+strings.Repeat("a", 400)+"/", formatServiceID(0)
	f.applyOperations(buildCreateScope(scope))
	initialByteCount := getByteCount()
	f.applyOperations(f.buildScopeGrant(scope, principal, permissionRead, time.Minute))
	require.Greater(t, getByteCount()-initialByteCount, computeRecordBytes(scope+principal))
	f.advanceTime(time.Minute)
	require.Equal(t, initialByteCount, getByteCount())
	require.Zero(t, f.countRecords(tableGrantee))
}

// It also checks R4: an answer with the same result and last change does not recur after another one.
func TestRandomGrantsAreListedAsByScan(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	scopes := []string{
		testNamespace, testPrefix + "a", testPrefix + "a/", testPrefix + "a/b/", "org1/other", "org1/other/a/",
	}
	principals := []string{
		"spiffe://org1.example/team/", "spiffe://org1.example/team/app", "spiffe://org1.example/team/app2",
		"spiffe://org2.example/", "spiffe://org2.example/app", "spiffe://org2.example/other", "spiffe://org3.example/",
	}
	readers := []pkitest.Key{
		f.issueKey(0, pki.RoleWorkload, "team/app"), f.issueKey(1, pki.RoleWorkload, "app"), f.Companies[1].Operator,
	}
	visiblePrincipals := [][]string{principals[:2], principals[3:5], principals[3:6]}
	history := map[string][]string{}
	for range 600 {
		scope, principal := scopes[random.IntN(len(scopes))], principals[random.IntN(len(principals))]
		f.now = f.now.Add(time.Second)
		grant := f.buildScopeGrant(scope, principal, permissionPut, time.Duration(random.IntN(3))*10*time.Second)
		f.executeBlock(f.signTransaction(f.owner, [][]*wire.Operation{
			{buildCreateNamespace("org1/other")}, {buildCreateScope(scope), grant}, {grant},
			{grant, buildDeleteScope("org1/none")},
			{buildScopeRemoval(scope, principal)}, {buildScopeRemoval(scope, principal)}, {buildDeleteScope(scope)},
		}[random.IntN(7)]...))
		for index, reader := range readers {
			for _, listed := range []string{"org1/", scope} {
				expected := slices.DeleteFunc(f.listVisibleGrants(f.owner, listed), func(grant string) bool {
					return !slices.Contains(visiblePrincipals[index], strings.Fields(grant)[1])
				})
				require.Equal(t, fmt.Sprint(expected), fmt.Sprint(f.listVisibleGrants(reader, listed)))
			}
			var expectedNames []string
			for _, namespace := range []string{testNamespace, "org1/other"} {
				if result, _ := f.readAt(reader, buildPermissionsQuery(namespace), mvcc.Latest); result.Permissions != 0 {
					expectedNames = append(expectedNames, namespace)
				}
			}
			require.Equal(t, expectedNames, f.requireRead(wire.Code_CODE_OK, reader, buildNamespaceListQuery()).List.Names)
			for _, query := range []*wire.Query{buildNamespaceListQuery(), buildGrantListQuery("org1/", "")} {
				_, answer := f.readAt(reader, query, mvcc.Latest)
				name, entry := fmt.Sprint(index, query), fmt.Sprint(answer.LastChange, answer.ResultDigest)
				if position := slices.Index(history[name], entry); position < 0 {
					history[name] = append(history[name], entry)
				} else {
					require.Equal(t, len(history[name])-1, position, "an answer has recurred")
				}
			}
		}
	}
	require.NotZero(t, f.countRecords(tableGrantee))
}

// A grantee cannot decline a grant.
func TestUnsolicitedGrantsDoNotLengthenListOfNamespaces(t *testing.T) {
	f := newFixture(t)
	f.createGrantedScopes(func(int) string { return "spiffe://org2.example/" })
	result := f.requireRead(wire.Code_CODE_OK, f.issueKey(1, pki.RoleWorkload, "app"), buildNamespaceListQuery())
	require.Empty(t, result.List.Names)
	knownbugtest.ExpectFailure(t, `^Should be empty, but was org1/default/`, func(t require.TestingT) {
		require.Empty(t, result.List.NextAfter)
	})
}
