package state

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A restore must skip every number that the lost history may have used, and a day of that can exceed 31 bits.
func TestVersionAfterRestoreFits32Bits(t *testing.T) {
	f := newFixture(t)
	f.machine.genesis.Restore = &membership.Restore{Plan: &membership.RestorePlan{RestorePlan: &wire.RestorePlan{TimeNs: f.now.UnixNano()}}}
	version := f.applyOperations(buildPut(testKey, "x")).Operations[0].Version
	knownbugtest.ExpectFailure(t, `^"\d{16}" is not less than or equal`, func(t require.TestingT) {
		require.LessOrEqual(t, version, uint64(math.MaxInt32))
	})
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
