package runner

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/harness/generator"
	"github.com/rivenmoor/heptad/internal/testing/harness/progress"
	"github.com/rivenmoor/heptad/internal/testing/harness/report"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

func TestSearchCapacityFindsHighestRateWithinLimits(t *testing.T) {
	for _, expectedRate := range []float64{0, 300, 2000, 45_000} {
		definition, err := workload.Load("../../../../workloads/smoke.json")
		require.NoError(t, err)
		capacity, err := SearchCapacity(definition, func() (*report.Report, error) {
			writeP99Ms := 25.0
			if definition.Phases[0].Rate > expectedRate {
				writeP99Ms = 25.1
			}
			return &report.Report{Classes: report.Classes{Read: report.Latency{P99Ms: new(10.0)}, Write: report.Latency{P99Ms: &writeP99Ms}}}, nil
		})
		require.NoError(t, err)
		if expectedRate == 0 {
			require.Nil(t, capacity.Best)
			require.Len(t, capacity.Steps, maxSearchStepCount)
			continue
		}
		require.LessOrEqual(t, capacity.Best.Rate, expectedRate)
		require.GreaterOrEqual(t, capacity.Best.Rate*searchPrecision, expectedRate)
	}
}

// closedLoopDuration lets slowSystem answer even if the process stalls. Later answers do not count toward the rate.
const closedLoopDuration = 950 * time.Millisecond

func TestCapacitySearchEndsWithTheSaturationRate(t *testing.T) {
	definition, err := workload.Parse([]byte(testWorkload))
	require.NoError(t, err)
	definition.Faults, definition.Phases[0].Duration.Duration = nil, closedLoopDuration
	definition.Phases[0].Rate, *definition.Phases[0].EndRate = 16, 16
	result, err := Run(t.Context(), Options{Workload: definition, IsCapacitySearch: true, Log: progress.NewLog(io.Discard)}, func(context.Context, Environment) (System, error) {
		return slowSystem{&memorySystem{keys: map[string]storedKey{}}}, nil
	})
	require.NoError(t, err)
	require.Empty(t, result.Violations)
	require.Nil(t, result.Capacity.Best)
	require.Positive(t, result.Capacity.SaturationRate)
	require.Contains(t, saturationWorkerCounts, result.Capacity.SaturationOutstandingCount)
}

// slowSystem exceeds the latency limits at any rate.
type slowSystem struct{ *memorySystem }

func (s slowSystem) Get(ctx context.Context, session int, key string) (generator.Answer, error) {
	time.Sleep(100 * time.Millisecond)
	return s.memorySystem.Get(ctx, session, key)
}

func (s slowSystem) Write(ctx context.Context, session int, writes []generator.Write) (generator.Answer, error) {
	time.Sleep(100 * time.Millisecond)
	return s.memorySystem.Write(ctx, session, writes)
}

func TestPhasesAreScaledToTheSaturationRate(t *testing.T) {
	definition, err := workload.Parse([]byte(testWorkload))
	require.NoError(t, err)
	definition.Faults = nil
	// The first schedule is too short, so the closed loop must be repeated.
	definition.Saturation = &workload.Saturation{Duration: workload.Duration{Duration: closedLoopDuration}, EstimatedRate: 500, OutstandingCounts: []int{200}}
	definition.Phases[0].Rate, *definition.Phases[0].EndRate = 2, 2
	result, err := Run(t.Context(), Options{Workload: definition, Log: progress.NewLog(io.Discard)}, func(context.Context, Environment) (System, error) {
		return slowSystem{&memorySystem{keys: map[string]storedKey{}}}, nil
	})
	require.NoError(t, err)
	require.Empty(t, result.Violations)
	require.LessOrEqual(t, result.Capacity.SaturationRate, 2000.0)
	require.InEpsilon(t, 2*result.Capacity.SaturationRate, result.Phases[0].Rate, 0.3)
}

func TestRewriteGivesEveryKeyANewVersion(t *testing.T) {
	definition, err := workload.Parse([]byte(testWorkload))
	require.NoError(t, err)
	definition.Faults, definition.RewriteWorkerCount, definition.Phases[0].Mix = nil, 8, workload.Mix{Get: 1}
	system := &memorySystem{keys: map[string]storedKey{}}
	result, err := Run(t.Context(), Options{Workload: definition, Log: progress.NewLog(io.Discard)}, func(context.Context, Environment) (System, error) { return system, nil })
	require.NoError(t, err)
	require.Empty(t, result.Violations)
	require.Equal(t, []int{300, 300}, []int{result.Rewrite.SavedKeyCount, result.Coverage.ReadBackWrittenKeyCount})
	for key, stored := range system.keys {
		require.EqualValues(t, 2, stored.version, key)
	}
}
