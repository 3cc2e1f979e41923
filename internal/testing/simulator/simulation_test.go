package simulator

import (
	"fmt"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const fixedSeedCount = 40

func TestFixedSeeds(t *testing.T) {
	t.Parallel()
	var failedOutcomes []Outcome
	statistics := RunSeeds(t.Context(), 1, fixedSeedCount, min(runtime.GOMAXPROCS(0), 4), func(outcome Outcome) {
		if outcome.Failure != nil {
			failedOutcomes = append(failedOutcomes, outcome)
		}
	})
	for _, outcome := range failedOutcomes {
		t.Errorf("seed %d: %v", outcome.Seed, outcome.Failure)
	}
	require.True(t, statistics.HasCoverage(), "%+v", statistics)
	require.Positive(t, min(statistics.LieCount, statistics.GatewayLieCount, statistics.RejectedMessageCount, statistics.RepeatedRequestCount, statistics.CrashCount, statistics.WriteFrameCount, statistics.RejectedReplyCount), "%+v", statistics)
}

// runSeedInParallel requires a run without a failure, in a parallel subtest whose name is options.Seed.
func runSeedInParallel(t *testing.T, options Options) {
	t.Run(fmt.Sprint(options.Seed), func(t *testing.T) {
		t.Parallel()
		require.Nil(t, RunSeed(options).Failure, "seed=%d", options.Seed)
	})
}

func TestFixedSeedsWithSitesAndWithheldBodies(t *testing.T) {
	t.Parallel()
	for seed := uint64(FirstSiteSeed); seed < FirstSiteSeed+12; seed++ {
		runSeedInParallel(t, DrawOptions(seed))
	}
}

func TestFixedSeedsWithIndependentRequests(t *testing.T) {
	t.Parallel()
	for seed := uint64(FirstExchangeSeed); seed < FirstExchangeSeed+16; seed++ {
		runSeedInParallel(t, DrawOptions(seed))
	}
	// These have failed before. journal/testing/2500-independent-requests-in-the-simulator.md gives each cause.
	for _, offset := range []uint64{213, 272, 396, 830, 1335, 1379, 1404, 1554, 10115, 10117, 10517} {
		runSeedInParallel(t, DrawOptions(FirstExchangeSeed+offset))
	}
}

func TestFixedSeedsWithSteeringLies(t *testing.T) {
	t.Parallel()
	options := DefaultOptions(7)
	options.Liars, options.CheckpointIntervalBlocks = []int{0, 3}, 4
	options.Faults, options.FaultInterval = []FaultKind{"rotation", "crash"}, 400*time.Millisecond
	options.FaultDuration = 2 * time.Second
	for seed, lies := range []SteeringLies{
		{SteersCatchUp: true, WithdrawsCheckpoints: true, IgnoresOverdueWrites: true},
		{PadsBlocks: true}, {ClaimsCommands: true}, {FillsEpoch: true}, {SteersCatchUp: true, TimesStatements: true},
	} {
		options.Seed, options.Lies = uint64(seed), Lies{Steering: lies, FallsSilent: true}
		outcome := RunSeed(options)
		require.Nil(t, outcome.Failure, "%+v", lies)
		require.Positive(t, outcome.Statistics.LieCount, "%+v", lies)
	}
}

func TestFixedSeedsBeforeSwitchOfRules(t *testing.T) {
	t.Parallel()
	for seed := uint64(FirstRestoreSeed); seed < FirstRestoreSeed+16; seed++ {
		options := DrawOptions(seed)
		options.HasBaseRules, options.AdmitsWritesBeforeSwitch = true, true
		runSeedInParallel(t, options)
	}
}

// A run with clock steps has no suspensions, so these seeds also run without them.
func TestFixedSeedsWithoutClockSteps(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= fixedSeedCount; seed++ {
		options := DrawOptions(seed)
		if index := slices.Index(options.Faults, "clock_step"); index >= 0 {
			options.Faults = slices.Delete(options.Faults, index, index+1)
			runSeedInParallel(t, options)
		}
	}
}

// Clock steps exclude suspensions, so each needs a run of its own.
func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	for _, omittedFault := range []FaultKind{"clock_step", "suspension"} {
		t.Run("without "+string(omittedFault), func(t *testing.T) {
			t.Parallel()
			requireExactReplay(t, omittedFault)
		})
	}
}

func requireExactReplay(t *testing.T, omittedFault FaultKind) {
	options := DrawOptions(1)
	options.MemberCount, options.Liars, options.Twins, options.Faults = 7, []int{1}, []int{4}, nil
	options.Lies = Lies{Equivocates: true, LiesInStatus: true, LiesInViewChange: true, LiesInCatchUp: true, LiesToClients: true, VariationProbability: 0.1, ReplayProbability: 0.1}
	options.HasByzantineHost = true
	options.FaultDuration, options.FaultInterval = 2*time.Second, 100*time.Millisecond
	for _, kind := range faultKinds {
		if kind.name != omittedFault {
			options.Faults = append(options.Faults, kind.name)
		}
	}
	untraced := RunSeed(options)

	var firstTrace, secondTrace strings.Builder
	options.Trace = &firstTrace
	require.Equal(t, untraced, RunSeed(options))
	options.Trace = &secondTrace
	require.Equal(t, untraced, RunSeed(options))
	require.True(t, firstTrace.String() == secondTrace.String(), "the printed traces differ")
	require.Contains(t, firstTrace.String(), "FAULT")

	options.Trace, options.Seed = nil, 2
	require.NotEqual(t, untraced.TraceHash, RunSeed(options).TraceHash)
}

// runTwinsInPartitions gives each side of a partition one copy of every twin.
func runTwinsInPartitions(memberCount int, twins, firstSide []int) *Simulation {
	options := DefaultOptions(memberCount)
	options.Twins = twins
	s := New(options)
	s.Partition(firstSide...)
	s.StartWorkload()
	_ = s.RunFor(2 * time.Second) // The caller inspects the failure.
	return s
}

func TestCheckerReportsForkWithTooManyTwins(t *testing.T) {
	t.Parallel()
	for _, s := range []*Simulation{runTwinsInPartitions(4, []int{0, 1}, []int{2}), runTwinsInPartitions(7, []int{0, 1, 2}, []int{3, 4})} {
		requireFailure(t, s.GetError(), RuleFork)
	}
}

func TestFaultCountTwinsCannotFork(t *testing.T) {
	t.Parallel()
	for _, s := range []*Simulation{runTwinsInPartitions(4, []int{0}, []int{2}), runTwinsInPartitions(7, []int{0, 1}, []int{3, 4})} {
		require.NoError(t, s.GetError())
		require.Positive(t, s.GetCommittedSequence())
		require.NoError(t, s.Converge())
	}
}

func TestSeparateStreamsKeepTheFaultsWhenTheTrafficChanges(t *testing.T) {
	t.Parallel()
	listFaults := func(clientCount int) []string {
		var trace strings.Builder
		options := DefaultOptions(4)
		options.HasSeparateStreams, options.ClientCount, options.Trace = true, clientCount, &trace
		options.Faults = []FaultKind{"loss", "delay", "pause", "slow_disk"}
		options.FaultDuration, options.FaultInterval = time.Second, 100*time.Millisecond
		require.Nil(t, RunSeed(options).Failure)
		return regexp.MustCompile(`[\d.]+ FAULT \w+`).FindAllString(trace.String(), -1)
	}
	faults := listFaults(1)
	require.Greater(t, len(faults), 5)
	require.Equal(t, faults, listFaults(2))
}

// A host must look for other gateways once more voters fail than a list with an expelled member can spare.
func TestFixedSeedWithExpelledMember(t *testing.T) {
	t.Parallel()
	runSeedInParallel(t, DrawOptions(7000100233))
}
