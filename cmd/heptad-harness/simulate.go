package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/testing/simulator"
)

type simulateFlags struct {
	seed, firstSeed, seedCount uint64
	duration                   time.Duration
	workerCount                int
	isTracing                  bool
}

func newSimulateCommand() *cobra.Command {
	var flags simulateFlags
	command := &cobra.Command{
		Use:   "simulate",
		Short: "Run the deterministic simulator on one seed or a range of seeds",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			isSet := command.Flags().Changed
			switch {
			case isSet("seed"):
				return simulateSeed(command.OutOrStdout(), flags)
			case flags.isTracing:
				return errors.New("--trace requires --seed")
			case flags.workerCount < 1 || flags.duration < 0:
				return fmt.Errorf("--workers=%d must be positive and --duration=%s must not be negative", flags.workerCount, flags.duration)
			case flags.duration > 0 && !isSet("seed-count"):
				flags.seedCount = math.MaxUint64
			}
			return simulateSeedRange(command.Context(), command.OutOrStdout(), flags)
		},
	}
	command.Flags().Uint64Var(&flags.seed, "seed", 0, "run only this seed")
	command.Flags().BoolVar(&flags.isTracing, "trace", false, "print every event of --seed")
	command.Flags().Uint64Var(&flags.firstSeed, "first-seed", 1, "first seed of the range")
	command.Flags().Uint64Var(&flags.seedCount, "seed-count", 1000, "length of the range; unlimited if only --duration is set")
	command.Flags().DurationVar(&flags.duration, "duration", 0, "start no seed after this much real time")
	command.Flags().IntVar(&flags.workerCount, "workers", runtime.GOMAXPROCS(0), "seeds that run at once")
	for _, rangeFlag := range []string{"first-seed", "seed-count", "duration", "workers"} {
		command.MarkFlagsMutuallyExclusive("seed", rangeFlag)
	}
	return command
}

// simulateSeed does not require coverage: one seed enables only some of the faults.
func simulateSeed(output io.Writer, flags simulateFlags) error {
	options := simulator.DrawOptions(flags.seed)
	if flags.isTracing {
		options.Trace = output
	} else {
		fmt.Fprintf(output, "options %v\n", options)
	}
	outcome := simulator.RunSeed(options)
	printSimulationStatistics(output, outcome.Statistics)
	fmt.Fprintf(output, "trace_hash=%s\n", outcome.TraceHash)
	if outcome.Failure != nil {
		return fmt.Errorf("seed %d: %w", flags.seed, outcome.Failure)
	}
	return nil
}

func simulateSeedRange(ctx context.Context, output io.Writer, flags simulateFlags) error {
	if flags.duration > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, flags.duration)
		defer cancel()
	}
	var failedSeeds []uint64
	statistics := simulator.RunSeeds(ctx, flags.firstSeed, flags.seedCount, flags.workerCount, func(outcome simulator.Outcome) {
		if outcome.Failure != nil {
			failedSeeds = append(failedSeeds, outcome.Seed)
			fmt.Fprintf(output, "FAIL seed=%d %v\n", outcome.Seed, outcome.Failure)
		}
	})
	printSimulationStatistics(output, statistics)
	if len(failedSeeds) > 0 {
		slices.Sort(failedSeeds)
		return fmt.Errorf("%d seeds failed: %v; replay one with --seed N --trace", len(failedSeeds), failedSeeds)
	}
	if !statistics.HasCoverage() {
		return errors.New("the count of seeds, view changes, barriers, member list changes, snapshots or recoveries is zero; run more seeds")
	}
	return nil
}

func printSimulationStatistics(output io.Writer, s simulator.Statistics) {
	fmt.Fprintf(output, "seeds=%d view_changes=%d barriers=%d member_list_changes=%d snapshots=%d recoveries=%d\n",
		s.SeedCount, s.ViewChangeCount, s.BarrierCount, s.MemberListChangeCount, s.SnapshotCount, s.RecoveryCount)
	fmt.Fprintf(output, "events=%d blocks=%d writes=%d reads=%d repeated_requests=%d faults=%d crashes=%d lies=%d rejected_messages=%d rejected_replies=%d\n",
		s.EventCount, s.BlockCount, s.WriteCount, s.ReadCount, s.RepeatedRequestCount, s.FaultCount, s.CrashCount, s.LieCount, s.RejectedMessageCount, s.RejectedReplyCount)
	fmt.Fprintf(output, "restores=%d lost_withdrawals=%d granted_reads=%d denied_reads=%d\n",
		s.RestoreCount, s.LostWithdrawalCount, s.GrantedReadCount, s.DeniedReadCount)
	fmt.Fprintf(output, "simulated_time=%s max_convergence_time=%s slowest_seed=%d\n", s.SimulatedTime.Round(time.Millisecond), s.MaxConvergenceTime.Round(time.Millisecond), s.SlowestSeed)
}
