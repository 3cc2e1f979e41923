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
	f.advanceTime(10 * time.Second)
	f.applyOperations(puts...)
}
