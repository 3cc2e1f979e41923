package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func buildGrantOptions(seed uint64) Options {
	options := DefaultOptions(4)
	options.Seed, options.FaultInterval = seed, 500*time.Millisecond
	options.Faults = []FaultKind{
		"loss", "delay", "duplication", "partition", "isolation", "pause", "crash", "connection_reset", "rotation",
	}
	if seed%2 == 1 {
		options.Liars = []int{3}
	}
	return options
}

func TestS6GrantsBesideWritersRevocationsAndFaults(t *testing.T) {
	t.Parallel()
	var total Statistics
	for seed := range uint64(4) {
		w := startClusterWithOptions(t, buildGrantOptions(seed)).startGrantWorkload()
		w.startFaults()
		require.NoError(t, w.RunFor(4*time.Second), "seed=%d", seed)
		w.revokeGrantee(w.grantees[0])
		require.NoError(t, w.RunFor(2*time.Second), "seed=%d", seed)
		w.isStopped = true
		require.NoError(t, w.Converge(), "seed=%d", seed)
		total.Add(w.statistics)
	}
	require.Greater(t, min(total.SecrecyCheckCount, total.GrantedReadCount, total.DeniedReadCount), 20, "%+v", total)
}

// The test runs every seed, so that its output has each kind of violation that a mutant causes.
func TestC5RestoreReturnsNoAccessAndReusesNoVersion(t *testing.T) {
	t.Parallel()
	var total Statistics
	for seed := range uint64(48) {
		options := buildGrantOptions(seed)
		options.HasRestore, options.FaultDuration, options.ClientCount = true, 1500*time.Millisecond, 1
		outcome := RunSeed(options)
		if outcome.Failure != nil {
			t.Errorf("seed=%d: %v", seed, outcome.Failure)
		}
		total.Add(outcome.Statistics)
	}
	require.Equal(t, total.SeedCount, total.RestoreCount)
	require.Greater(t, total.LostWithdrawalCount, 15)
}

func TestFixedSeedsWithRestores(t *testing.T) {
	t.Parallel()
	for seed, restoreCount := uint64(FirstRestoreSeed), 0; restoreCount < 4; seed++ {
		if options := DrawOptions(seed); options.HasRestore {
			outcome := RunSeed(options)
			require.Nil(t, outcome.Failure, "seed=%d", seed)
			if restoreCount++; restoreCount == 1 {
				require.Equal(t, outcome, RunSeed(options), "seed=%d does not replay exactly", seed)
			}
		}
	}
}
