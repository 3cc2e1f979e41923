package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (f *fixture) getTombstoneBytes() int64 {
	byteCount, err := readLatest(f.machine, func(state *stateView) (int64, error) {
		return state.loadUsage("org1").TombstoneByteCount, nil
	})
	require.NoError(f, err)
	return byteCount
}

const purgeBatchSize = 100

func formatLongKey(index int) string { return fmt.Sprintf("%s%01000d", testPrefix, index) }

// putAndPurgeBatch puts and purges purgeBatchSize keys, whose indexes start at first and wrap at nameCount.
func (f *fixture) putAndPurgeBatch(first, nameCount int) wire.Code {
	return f.executeBlock(f.signTransaction(f.owner, buildOperations(2*purgeBatchSize, func(index int) *wire.Operation {
		key := formatLongKey((first + index/2) % nameCount)
		return []*wire.Operation{buildPut(key, "x"), buildPurge(key)}[index%2]
	})...))[0].Code
}

func TestTombstonesAreBoundedByQuota(t *testing.T) {
	for _, nameCount := range []int{purgeBatchSize, 1 << 30} {
		f := newGovernanceFixture(t, 4)
		f.setMaxBytes(1 << 20)
		f.applyOperations(buildPut(testKey, "x"))
		for first, code := 0, wire.Code_CODE_OK; code != wire.Code_CODE_QUOTA_EXCEEDED; first += purgeBatchSize {
			require.Equal(t, wire.Code_CODE_OK, code)
			require.Less(t, first, minTombstoneQuota/computeRecordBytes(formatLongKey(0)))
			f.advanceTime(time.Second)
			code = f.putAndPurgeBatch(first, nameCount)
		}
		f.applyOperations(buildPut(testKey, "y"), buildPurge(testKey))
		f.advanceTime(time.Hour)
		require.Zero(t, f.getTombstoneBytes())
		f.applyOperations(buildPut(formatLongKey(0), "x"))
	}
}

func TestTombstoneUsageReturnsToZero(t *testing.T) {
	f := newBaseFixture(t)
	cycle := []*wire.Operation{buildPut(testKey, "x"), buildPurge(testKey)}
	f.applyOperations(buildPut(testKey+"earlier", "x"), buildPurge(testKey+"earlier"))
	f.applyOperations(cycle...)
	require.Zero(t, f.getTombstoneBytes())

	// Log time stands still, so all purges of testKey share one timer.
	f.rules = rules.Current
	f.applyOperations(cycle...)
	f.applyOperations(cycle...)
	require.Positive(t, f.getTombstoneBytes())
	f.advanceTime(time.Hour)
	require.Zero(t, f.getTombstoneBytes())
}

func TestTombstonesAreBoundedByQuotaUnderProtocolVersion1(t *testing.T) {
	f := newGovernanceFixture(t, 4)
	f.setMaxBytes(1 << 20)
	f.rules = rules.Base
	code := wire.Code_CODE_OK
	maxPurgeCount := minTombstoneQuota/computeRecordBytes(formatLongKey(0)) + 2*purgeBatchSize
	for first := 0; first < maxPurgeCount && code == wire.Code_CODE_OK; first += purgeBatchSize {
		f.advanceTime(time.Second)
		code = f.putAndPurgeBatch(first, maxPurgeCount)
	}
	require.Contains(t, []wire.Code{wire.Code_CODE_OK, wire.Code_CODE_QUOTA_EXCEEDED}, code)
	knownbugtest.ExpectFailure(t, `expected: 40 actual : 1$`, func(t require.TestingT) {
		require.Equal(t, wire.Code_CODE_QUOTA_EXCEEDED, code)
	})
}
