package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestOutcomesAreBoundedByStorageQuota(t *testing.T) {
	const requestCount = 2 * minRefusedWriteQuota / outcomeOverheadBytes
	expectedCounts := map[rules.Revision]int{rules.Base: requestCount, rules.Current: requestCount / 2}
	for revision, expectedCount := range expectedCounts {
		f := newGovernanceFixture(t, 4)
		f.setMaxBytes(1 << 10)
		f.rules = revision
		recordedCount := 0
		for range requestCount {
			if result := f.executeBlock(f.signTransaction(f.owner, buildPut(testKey, "x")))[0]; result.IsRecorded {
				require.Equal(t, wire.Code_CODE_QUOTA_EXCEEDED, result.Code)
				recordedCount++
			}
		}
		require.InDelta(t, expectedCount, recordedCount, 2)
		f.advanceTime(time.Second)
		require.True(t, f.executeBlock(f.signTransaction(f.owner, buildPut(testKey, "x")))[0].IsRecorded)
	}
}

func TestChangeLogIsBoundedByStorageQuota(t *testing.T) {
	const keyCount, keyBytes = 128, 1000
	f := newGovernanceFixture(t, 4)
	f.setMaxBytes(minSavedWriteQuota)
	creation := &wire.CreateNamespace{Namespace: "org1/other"}
	buildGrant := func(permissions permission, expiresAtNs int64) *wire.Operation {
		grant := f.buildGrant("org1", "spiffe://org1.example/grantee", permissions)
		set := grant.GetSetGrant()
		set.Namespace, set.Grant.ExpiresAtNs, set.Wraps = creation.Namespace, expiresAtNs, nil
		set.Grant.Permissions = uint32(permissions & permissionList)
		return grant
	}
	f.applyOperations(&wire.Operation{Kind: &wire.Operation_CreateNamespace{CreateNamespace: creation}})
	f.applyOperations(buildGrant(permissionAny, 0))
	puts := buildOperations(keyCount, func(index int) *wire.Operation {
		return buildPut(fmt.Sprintf("%s%0*d", testPrefix, keyBytes, index), "x")
	})
	for count, code := 0, wire.Code_CODE_OK; code != wire.Code_CODE_RATE_LIMITED; count++ {
		require.Equal(t, wire.Code_CODE_OK, code)
		require.Less(t, count*keyCount*keyBytes, minSavedWriteQuota*5/4)
		f.advanceTime(100 * time.Millisecond)
		code = f.executeBlock(f.signTransaction(f.owner, puts...))[0].Code
	}
	_, totalBytes := f.measureChangeLog()
	require.InEpsilon(t, minSavedWriteQuota, totalBytes, 0.1)

	revoke := &wire.Revoke{Target: &wire.Revoke_Id{Id: "spiffe://org1.example/workload"}}
	f.applyOperations(&wire.Operation{Kind: &wire.Operation_Revoke{Revoke: revoke}})
	expiresAtNs := f.now.Add(time.Hour).UnixNano()
	f.requireWrite(wire.Code_CODE_RATE_LIMITED, f.owner, buildGrant(permissionRead, 0), puts[0])
	f.applyOperations(buildGrant(permissionRead, 0))
	f.applyOperations(buildGrant(permissionRead, expiresAtNs))
	for _, grant := range []*wire.Operation{
		buildGrant(permissionRead, expiresAtNs), buildGrant(permissionRead, 0), buildGrant(permissionPut, expiresAtNs-1),
	} {
		f.requireWrite(wire.Code_CODE_RATE_LIMITED, f.owner, grant)
	}
	f.requireWrite(wire.Code_CODE_RATE_LIMITED, f.owner, buildGrant(permissionRead|permissionList, expiresAtNs))
	f.applyOperations(buildGrant(permissionList, expiresAtNs))
	f.requireWrite(wire.Code_CODE_RATE_LIMITED, f.owner, buildGrant(permissionRead, expiresAtNs))
	f.advanceTime(10 * time.Second)
	f.applyOperations(puts...)
}
