package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestRevocationMakesStaleOnlyObtainableDataKeys(t *testing.T) {
	const domain = "spiffe://org2.example/"
	deepName := strings.Repeat("a/", maxScopedSegmentCount) + "app"
	for _, test := range []struct {
		grantee    string
		revocation *wire.Operation
		isStale    bool
	}{
		{"billing", buildRevokeID(domain + "billing"), true},
		{"", buildRevokeID(domain + "team/a/app"), true},
		{"team/", buildRevokeID(domain + "team/a/app"), true},
		{"a/", buildRevokeID(domain + deepName), true},
		{"billing", buildRevokeID(domain + "heptad/operator/alice"), true},
		{"billing", buildRevokeFingerprint(wire.Digest{1}), true},
		{"billing", buildRevokeID(domain + "other"), false},
		{"billing", buildRevokeID(domain + "billing/app"), false},
		{"team/", buildRevokeID(domain + "team"), false},
		{"team/", buildRevokeID(domain + "team2/app"), false},
	} {
		for _, blockCount := range []int{0, 64} { // A block keeps a large namespace in its namespaceMemo.
			f, message := newFixture(t), fmt.Sprint(test, " block_count=", blockCount)
			f.applyOperations(append(buildOperations(blockCount, func(index int) *wire.Operation {
				return buildSetBlock(fmt.Sprint("spiffe://org3.example/", index), true)
			}), f.buildGrant("org2", domain+test.grantee, permissionRead))...)
			revoker, put := f.Companies[1].Operator, buildPut(testKey, "x")
			f.installDataKey(f.owner, testNamespace)
			put.GetPut().DataKeyVersion = 2
			results := f.executeBlock(
				f.signTransaction(f.owner, put), f.signTransaction(revoker, test.revocation, &wire.Operation{}),
				f.signTransaction(f.owner, put), f.signTransaction(revoker, test.revocation), f.signTransaction(f.owner, put))
			require.Equal(t, wire.Code_CODE_OK, results[2].Code, message)
			require.Equal(t, test.isStale, results[4].Code == wire.Code_CODE_STALE_DATA_KEY, message)
			result, answer := f.readAt(f.owner, buildStatusQuery(), mvcc.Latest)
			require.Equal(t, test.isStale, result.DataKeyStatus.IsStale, message)
			require.Equal(t, test.isStale, answer.LastChange == f.machine.GetHead().Sequence, message)
		}
	}
}

func TestRevocationIsOrderedAmongInstallsOfItsBlock(t *testing.T) {
	f := newFixture(t)
	f.applyOperations(f.buildGrant("org1", "spiffe://org1.example/", permissionRead))
	f.applyOperations(buildRevokeID("spiffe://org1.example/first"), f.buildInstall(f.owner, testNamespace))
	require.False(t, f.readDataKeyStatus().IsStale)
	f.applyOperations(f.buildInstall(f.owner, testNamespace), buildRevokeID("spiffe://org1.example/second"))
	require.True(t, f.readDataKeyStatus().IsStale)
}
