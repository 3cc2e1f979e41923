// Package command defines the subcommands of heptad-harness, for any system under test.
package command

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/base/runtimeconfig"
	"github.com/rivenmoor/heptad/internal/testing/harness/chart"
	"github.com/rivenmoor/heptad/internal/testing/harness/fault"
	"github.com/rivenmoor/heptad/internal/testing/harness/progress"
	"github.com/rivenmoor/heptad/internal/testing/harness/report"
	"github.com/rivenmoor/heptad/internal/testing/harness/runner"
)

// DefaultReadBackSampleSize is the default of --read-back-sample.
const DefaultReadBackSampleSize = 200_000

// ErrViolation reports a run or a history with at least one violation.
var ErrViolation = errors.New("the check failed")

type runFlags struct {
	runner.Options
	reportPath  string
	chartPath   string
	loadVariant LoadWorkload
}

// PerformRun has the contract of runner.Run.
type PerformRun func(ctx context.Context, options runner.Options) (*report.Report, error)

// NewCustomRunCommand returns the subcommand "run". The caller adds the flags of performRun.
func NewCustomRunCommand(performRun PerformRun) *cobra.Command {
	var values runFlags
	command := &cobra.Command{
		Use:   "run WORKLOAD.json --report REPORT.json",
		Short: "Start a cluster, run a workload with its faults, and check every answer",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := values.loadWorkload(arguments[0]); err != nil {
				return err
			}
			return values.runWorkload(command, performRun)
		},
	}
	flags := command.Flags()
	flags.StringVar(&values.reportPath, "report", "", "write the report to this `file` (required)")
	flags.StringVar(&values.chartPath, "chart", "", "draw latency and throughput over time, with the faults, in this .svg or .png `file`")
	values.loadVariant = AddVariantFlags(command)
	flags.IntVar(&values.ReplicaCores, "replica-cores", 0, "pin each replica to this many cores, and everything else to the other cores")
	flags.IntVar(&values.ReadBackSampleSize, "read-back-sample", DefaultReadBackSampleSize, "read back this many loaded keys in addition to every written key")
	flags.StringVar(&values.HistoryPath, "history", "", "write the history to this `file`")
	flags.StringVar(&values.ProfilePath, "cpu-profile", "", "write a CPU profile of the generator and its clients during the phases to this `file`")
	flags.StringVar(&values.Directory, "directory", "", "create this `directory` for data and logs, and keep it (default: a temporary one, kept after a failure)")
	flags.IntVar(&values.ClosedLoopWorkerCount, "closed-loop", 0, "keep this many requests outstanding instead of following the schedule; the workload's rate must exceed the throughput")
	flags.BoolVar(&values.IsCapacitySearch, "search-capacity", false, "repeat the workload's single phase at other rates, to find the highest with read p99 <= 10 ms and write p99 <= 25 ms")
	values.addShareFlags(command)
	return runtimeconfig.Generator.AttachTo(command)
}

func (f *runFlags) loadWorkload(path string) (err error) {
	if f.reportPath == "" {
		return errors.New("--report is required")
	}
	if f.ReplicaCores < 0 || f.ReadBackSampleSize < 0 {
		return fmt.Errorf("--replica-cores is %d and --read-back-sample is %d, expected no negative number", f.ReplicaCores, f.ReadBackSampleSize)
	}
	if f.Source, f.Workload, err = f.loadVariant(path); err != nil {
		return err
	}
	if err := fault.CheckSupport(f.Workload); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if err := f.CheckLoadMode(); err != nil {
		return err
	}
	if err := f.checkShare(); err != nil {
		return err
	}
	if err := chart.CheckPath(f.chartPath); err != nil && f.chartPath != "" {
		return err
	}
	// A run takes minutes, so a path that cannot receive its results must fail now.
	for _, outputPath := range []string{f.reportPath, f.chartPath, f.HistoryPath, f.ProfilePath} {
		if info, err := os.Stat(filepath.Dir(outputPath)); err != nil || !info.IsDir() {
			return fmt.Errorf("the directory of %s does not exist", outputPath)
		}
	}
	return nil
}

func (f *runFlags) runWorkload(command *cobra.Command, performRun PerformRun) (err error) {
	f.Log = progress.NewLog(command.ErrOrStderr())
	isTemporary := f.Directory == ""
	if isTemporary {
		f.Directory, err = os.MkdirTemp("", "heptad-harness-")
	} else {
		err = os.Mkdir(f.Directory, 0o700)
	}
	if err != nil {
		return err
	}
	defer func() {
		if isTemporary && (err == nil || command.Context().Err() != nil) {
			err = errors.Join(err, os.RemoveAll(f.Directory))
		} else if !isTemporary || os.Remove(f.Directory) != nil { // Remove succeeds if nothing was created.
			f.Log.Printf("data and logs are in %s", f.Directory)
		}
	}()
	result, err := performRun(command.Context(), f.Options)
	if err != nil {
		return err
	}
	result.RateScale = f.Source.Variant.RateScale
	result.WriteSummary(command.OutOrStdout())
	if share := f.Share; share.IsSet() {
		err = result.SaveTimings(f.reportPath, share.Machine, share.MachineCount, share.StartTime)
	}
	if err = errors.Join(err, SaveReport(result, f.reportPath)); f.chartPath != "" {
		err = errors.Join(err, chart.Save(result, f.chartPath))
	}
	return err
}

// SaveReport writes result to path, and returns ErrViolation if it has a violation, and ErrUnmetExpectation if it
// has a failed verdict.
func SaveReport(result *report.Report, path string) (err error) {
	if len(result.Violations) > 0 {
		err = ErrViolation
	}
	for _, verdict := range result.Verdicts {
		if !verdict.IsMet {
			err = errors.Join(err, fmt.Errorf("%w: %v", ErrUnmetExpectation, verdict))
		}
	}
	return errors.Join(err, result.Save(path))
}
