package command

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/testing/harness/report"
)

// NewCheckCommand returns the subcommand "check". checkHistory has the contract of checker.Check.
func NewCheckCommand(checkHistory func([]history.Operation, checker.Options) checker.Result) *cobra.Command {
	var options checker.Options
	command := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Merge the history files of one run and check them",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			if options.ClockError < 0 {
				return fmt.Errorf("--clock-error is %v, expected no negative duration", options.ClockError)
			}
			merged, err := loadHistories(paths)
			if err != nil {
				return err
			}
			result := checkHistory(merged.Operations, options)
			fmt.Fprintf(command.OutOrStdout(), "checked %d operations, and %d keys with Porcupine; %d writes have an unknown outcome\n",
				result.CheckedOperationCount, result.PorcupineKeyCount, result.UnknownWriteCount)
			report.SummarizeWatches(result.WatcherCount, result.DeliveryHistogram).WriteSummary(command.OutOrStdout())
			report.WriteViolations(command.OutOrStdout(), result.Violations)
			if len(result.Violations) > 0 {
				return ErrViolation
			}
			return nil
		},
	}
	command.Flags().DurationVar(&options.ClockError, "clock-error", 0, "the largest difference between the clocks of two machines")
	command.Flags().IntVar(&options.MinOperationCount, "min-operations", 1, "fail if fewer operations were answered")
	return command
}

func loadHistories(paths []string) (*history.History, error) {
	parts := make([]*history.History, len(paths))
	for index, path := range paths {
		var err error
		if parts[index], err = history.Load(path); err != nil {
			return nil, err
		}
	}
	return history.Merge(parts...)
}
