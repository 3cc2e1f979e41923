package command

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/testing/harness/report"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// ErrUnmetExpectation reports a failed verdict, or a run of a suite without a report.
var ErrUnmetExpectation = errors.New("an expectation is not met")

type suiteFlags struct {
	casePattern, patch                 string
	outputDirectory, baselineDirectory string
	targetNames                        []string
}

// NewSuiteCommand returns the subcommand "suite". With defaultTargets it has the flag --targets, each
// element of which it passes to "run" as --target.
func NewSuiteCommand(defaultTargets ...string) *cobra.Command {
	values := suiteFlags{targetNames: []string{""}}
	command := &cobra.Command{
		Use:   "suite SUITE.json [-- FLAGS OF run]",
		Short: "Run each case of a suite on a new cluster, and print a verdict on each expectation",
		Args:  cobra.MinimumNArgs(1),
		RunE:  values.runSuite,
	}
	flags := command.Flags()
	flags.StringVar(&values.casePattern, "cases", "", "run only the cases whose name matches this regular `expression`")
	flags.StringVar(&values.patch, "patch", "", "apply this `JSON` object to each case last")
	flags.StringVar(&values.outputDirectory, "output-directory", filepath.Join("bin", "bench"), "write each case's workload, report and chart to this `directory`")
	flags.StringVar(&values.baselineDirectory, "baseline", "", "expect no lower saturation than in the reports in this `directory`")
	if len(defaultTargets) > 0 {
		flags.StringSliceVar(&values.targetNames, "targets", defaultTargets, "the targets; the first one's saturation is compared with each other one's")
	}
	return command
}

// RunInProcess executes the subcommand "run", which writes basePath with the extensions .json and .svg.
// Each run needs a process, because --replica-cores permanently restricts the generator's CPU affinity.
func RunInProcess(parent *cobra.Command, basePath string, arguments []string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	// A failed run must not leave an earlier one's report.
	if err := os.Remove(basePath + ".json"); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	process := exec.CommandContext(parent.Context(), executable, slices.Concat([]string{"run"}, arguments, []string{"--report", basePath + ".json", "--chart", basePath + ".svg"})...)
	process.Stdout, process.Stderr = parent.ErrOrStderr(), parent.ErrOrStderr()
	process.Cancel = func() error { return process.Process.Signal(syscall.SIGTERM) }
	return process.Run()
}

func (f *suiteFlags) runSuite(command *cobra.Command, arguments []string) error {
	if len(f.targetNames) == 0 {
		return errors.New("--targets is empty, expected at least one target")
	}
	cases, err := workload.LoadSuite(arguments[0], f.casePattern, f.patch)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(f.outputDirectory, 0o755); err != nil {
		return err
	}
	// The verdicts are printed last, after the progress of all runs.
	var summary strings.Builder
	defer func() { fmt.Fprint(command.OutOrStdout(), summary.String()) }()
	var failedNames []string
	for _, next := range cases {
		isMet, err := f.runCase(command, next, arguments[1:], &summary)
		if err != nil {
			return err
		}
		if !isMet {
			failedNames = append(failedNames, next.Name)
		}
	}
	if len(failedNames) > 0 {
		return fmt.Errorf("%w in %d of %d cases: %s", ErrUnmetExpectation, len(failedNames), len(cases), strings.Join(failedNames, ", "))
	}
	return nil
}

func (f *suiteFlags) runCase(command *cobra.Command, next workload.Case, runFlags []string, summary io.Writer) (isMet bool, err error) {
	workloadPath := filepath.Join(f.outputDirectory, next.Name+".workload.json")
	if err := os.WriteFile(workloadPath, next.Content, 0o644); err != nil {
		return false, err
	}
	isMet = true
	var firstCapacity *report.Capacity
	for index, target := range f.targetNames {
		name, arguments := next.Name, append([]string{workloadPath}, runFlags...)
		if target != "" {
			name, arguments = name+"."+target, append(arguments, "--target", target)
		}
		runErr := RunInProcess(command, filepath.Join(f.outputDirectory, name), arguments)
		if err := command.Context().Err(); err != nil {
			return false, err
		}
		result, err := report.Load(filepath.Join(f.outputDirectory, name+".json"))
		if err != nil {
			fmt.Fprintf(summary, "%s: FAIL no report: %v\n", name, runErr)
			isMet = false
			continue
		}
		if capacity := result.Capacity; capacity != nil {
			fmt.Fprintf(summary, "%s: saturation %.0f op/s", name, capacity.SaturationRate)
			if index == 0 {
				firstCapacity = capacity
			} else if firstCapacity != nil {
				fmt.Fprintf(summary, "; %s has %.2f times that", f.targetNames[0], firstCapacity.SaturationRate/capacity.SaturationRate)
			}
			fmt.Fprintf(summary, "; %v\n", capacity.SaturationCost)
			if err := f.compareWithBaseline(name, result); err != nil {
				return false, err
			}
		}
		isMet = writeVerdicts(summary, name, result) && isMet
	}
	return isMet, nil
}

func (f *suiteFlags) compareWithBaseline(name string, result *report.Report) error {
	if f.baselineDirectory == "" {
		return nil
	}
	baseline, err := report.Load(filepath.Join(f.baselineDirectory, name+".json"))
	if err == nil && baseline.Capacity == nil {
		err = fmt.Errorf("the report of %s has no saturation", name)
	}
	if err != nil {
		return fmt.Errorf("--baseline: %w", err)
	}
	result.AddVerdict("saturation against the baseline", &result.Capacity.SaturationRate, report.AtLeast, &baseline.Capacity.SaturationRate)
	return nil
}

func writeVerdicts(output io.Writer, name string, result *report.Report) (isMet bool) {
	var kinds []string
	for _, violation := range result.Violations {
		kinds = append(kinds, string(violation.Kind))
	}
	if len(kinds) > 0 {
		fmt.Fprintf(output, "%s: FAIL violations: %s\n", name, strings.Join(slices.Compact(kinds), ", "))
	}
	for _, verdict := range result.Verdicts {
		fmt.Fprintf(output, "%s: %v\n", name, verdict)
	}
	return len(kinds) == 0 && !slices.ContainsFunc(result.Verdicts, func(verdict report.Verdict) bool { return !verdict.IsMet })
}
