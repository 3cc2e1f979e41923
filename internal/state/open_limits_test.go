package state

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// putAfterRestore returns the first version of testKey in a restored cluster.
func (f *fixture) putAfterRestore() uint64 {
	plan := &membership.RestorePlan{RestorePlan: &wire.RestorePlan{TimeNs: f.now.UnixNano()}}
	f.machine.genesis.Restore = &membership.Restore{Plan: plan}
	return f.applyOperations(buildPut(testKey, "x")).Operations[0].Version
}

// A restore must skip every number that the lost history may have used, and a day of that can exceed 31 bits.
func TestVersionAfterRestoreFits32Bits(t *testing.T) {
	version := newFixture(t).putAfterRestore()
	knownbugtest.ExpectFailure(t, `^"\d{16}" is not less than or equal`, func(t require.TestingT) {
		require.LessOrEqual(t, version, uint64(math.MaxInt32))
	})
}

func TestVersionAfterRestoreMatchesNoLostVersion(t *testing.T) {
	f := newFixture(t)
	version := f.putAfterRestore()
	require.Greater(t, version, uint64(f.now.UnixMicro()))
	put := buildPut(testKey, "y")
	for _, staleVersion := range []uint64{1, uint64(uint32(version))} { // The second is truncated to 32 bits.
		put.GetPut().ExpectedVersion = &staleVersion
		f.requireWrite(wire.Code_CODE_CONFLICT, f.owner, put)
	}
	put.GetPut().ExpectedVersion = &version
	require.Equal(t, version+1, f.applyOperations(put).Operations[0].Version)
}

func TestEpochsAreBoundedByStorageQuota(t *testing.T) {
	f := newGovernanceFixture(t, 4)
	f.decide(&wire.ClusterChange{Kind: &wire.ClusterChange_SetQuota{SetQuota: &wire.SetQuota{Company: "org1", Quota: &wire.Quota{MaxBytes: 1}}}})
	countRecords := func() int { return f.countRecords(tableEpoch) }
	initialCount := countRecords()
	f.executeBlock(f.signRotation(0))
	finalCount := countRecords()
	knownbugtest.ExpectFailure(t, `expected: 1 actual : 2$`, func(t require.TestingT) {
		require.Equal(t, initialCount, finalCount)
	})
}
