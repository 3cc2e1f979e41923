package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/testing/harness/command"
	"github.com/rivenmoor/heptad/internal/testing/harness/report"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

const benchRowFormat = "%-7s %3v %9s %10s %9s %9s %9s %9s %7v %6s %7s %6s\n"

type benchFlags struct {
	targetNames     []string
	repeatCount     int
	outputDirectory string
}

func newBenchCommand() *cobra.Command {
	var flags benchFlags
	bench := &cobra.Command{
		Use:     "bench WORKLOAD.json [-- FLAGS OF run]",
		Short:   "Run a workload on several targets alternately, and print the results side by side",
		Example: "  heptad-harness-peers bench workloads/capacity-search.json --repeats 3 -- --replica-cores 3 --search-capacity",
		Args:    cobra.MinimumNArgs(1),
		RunE:    flags.runBench,
	}
	bench.Flags().StringSliceVar(&flags.targetNames, "targets", []string{"heptad", "etcd", "floor"}, "the targets; the first is compared with each other one")
	bench.Flags().IntVar(&flags.repeatCount, "repeats", 1, "runs per target")
	bench.Flags().StringVar(&flags.outputDirectory, "output-directory", filepath.Join("bin", "bench"), "write each run's report and chart to this `directory`")
	return bench
}

func (f *benchFlags) runBench(command *cobra.Command, arguments []string) error {
	if f.repeatCount < 1 || len(f.targetNames) == 0 {
		return fmt.Errorf("--repeats is %d and --targets is %v, expected at least one of each", f.repeatCount, f.targetNames)
	}
	definition, err := workload.Load(arguments[0])
	for _, name := range f.targetNames {
		err = errors.Join(err, checkTargetName(name))
	}
	if err != nil {
		return err
	}
	if err := os.MkdirAll(f.outputDirectory, 0o755); err != nil {
		return err
	}
	// The table is printed last, after the progress of all runs, and also after a failed run.
	var table strings.Builder
	defer func() { fmt.Fprint(command.OutOrStdout(), table.String()) }()
	fmt.Fprintf(&table, benchRowFormat, "target", "run", "op/s", "saturation", "read p50", "read p99", "write p50", "write p99", "errors", "cores", "lag p99", "load")
	rates, saturationRates := make([][]float64, len(f.targetNames)), make([][]float64, len(f.targetNames))
	for run := 1; run <= f.repeatCount; run++ {
		for index, name := range f.targetNames {
			result, err := f.runTarget(command, name, run, arguments)
			if err != nil {
				return fmt.Errorf("run %d of target %s: %w", run, name, err)
			}
			step := selectStep(result, definition)
			rates[index] = append(rates[index], step.Rate)
			saturationRate := cmp.Or(result.Capacity, &report.Capacity{}).SaturationRate
			saturationRates[index] = append(saturationRates[index], saturationRate)
			writeRow(&table, name, run, step, saturationRate)
		}
	}
	for index := 1; index < len(rates); index++ {
		if divisor := computeMedian(rates[index]); divisor > 0 {
			fmt.Fprintf(&table, "median op/s, %s / %s: %.2f\n", f.targetNames[0], f.targetNames[index], computeMedian(rates[0])/divisor)
		}
		if divisor := computeMedian(saturationRates[index]); divisor > 0 {
			fmt.Fprintf(&table, "median op/s of %s / saturation of %s: %.2f\n", f.targetNames[0], f.targetNames[index], computeMedian(rates[0])/divisor)
		}
	}
	return nil
}

func (f *benchFlags) runTarget(parent *cobra.Command, name string, run int, arguments []string) (*report.Report, error) {
	basePath := filepath.Join(f.outputDirectory, fmt.Sprintf("%s-%d", name, run))
	if err := command.RunInProcess(parent, basePath, slices.Concat(arguments, []string{"--target", name})); err != nil {
		return nil, err
	}
	return report.Load(basePath + ".json")
}

// selectStep returns the best step of a capacity search, or else the whole run with its rate of answers.
func selectStep(result *report.Report, definition *workload.Workload) report.CapacityStep {
	if result.Capacity != nil && result.Capacity.Best != nil {
		return *result.Capacity.Best
	}
	step := report.CapacityStep{Classes: result.Classes, ReplicaCPUCoresMax: result.ReplicaCPUCoresMax, GeneratorLagP99Ms: result.GeneratorLagP99Ms}
	if result.Capacity == nil || len(result.Capacity.Steps) == 0 {
		step.Rate = float64(result.GetAnsweredCount()) / definition.GetDuration().Seconds()
	}
	return step
}

func writeRow(output io.Writer, name string, run int, step report.CapacityStep, saturationRate float64) {
	formatLatency := func(class report.Latency, milliseconds *float64) string {
		switch {
		case class.Count == 0:
			return "-"
		case milliseconds == nil:
			return "failed"
		}
		return fmt.Sprintf("%.2f", *milliseconds)
	}
	read, write, saturation := step.Read, step.Write, "-"
	if saturationRate > 0 {
		saturation = fmt.Sprintf("%.0f", saturationRate)
	}
	fmt.Fprintf(output, benchRowFormat, name, run, fmt.Sprintf("%.0f", step.Rate), saturation,
		formatLatency(read, read.P50Ms), formatLatency(read, read.P99Ms), formatLatency(write, write.P50Ms), formatLatency(write, write.P99Ms),
		read.ErrorCount+write.ErrorCount, fmt.Sprintf("%.2f", step.ReplicaCPUCoresMax), fmt.Sprintf("%.2f", step.GeneratorLagP99Ms), readLoadAverage())
}

// readLoadAverage returns the one-minute load average, or "-" on a system without /proc.
func readLoadAverage() string {
	content, err := os.ReadFile("/proc/loadavg")
	if err != nil {
		return "-"
	}
	loadAverage, _, _ := strings.Cut(string(content), " ")
	return loadAverage
}

func computeMedian(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}
