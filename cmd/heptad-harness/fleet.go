package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/base/runtimeconfig"
	"github.com/rivenmoor/heptad/internal/testing/harness/command"
	"github.com/rivenmoor/heptad/internal/testing/harness/consortium"
	"github.com/rivenmoor/heptad/internal/testing/harness/fleet"
	"github.com/rivenmoor/heptad/internal/testing/harness/heptadtarget"
	"github.com/rivenmoor/heptad/internal/testing/harness/progress"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

func provisionCluster(definition *workload.Workload, directory string, hosts []string, listenHost string, basePort int) error {
	if definition.IsFleet() {
		return consortium.Provision(definition, directory, hosts, listenHost, basePort)
	}
	return heptadtarget.Provision(definition, directory, hosts, listenHost, basePort)
}

func newGeneratorCommand() *cobra.Command {
	return runtimeconfig.Generator.AttachTo(&cobra.Command{
		Use: consortium.GeneratorSubcommand, Hidden: true, Args: cobra.NoArgs,
		RunE: func(subcommand *cobra.Command, _ []string) error {
			log := progress.NewLog(subcommand.ErrOrStderr())
			return fleet.Serve(subcommand.Context(), subcommand.InOrStdin(), subcommand.OutOrStdout(), log)
		},
	})
}

func newMachineCommand() *cobra.Command {
	return &cobra.Command{
		Use: consortium.MachineSubcommand, Hidden: true, Args: cobra.NoArgs,
		RunE: func(subcommand *cobra.Command, _ []string) error {
			var config consortium.MachineConfig
			if err := json.NewDecoder(subcommand.InOrStdin()).Decode(&config); err != nil {
				return fmt.Errorf("decode the configuration: %w", err)
			}
			return consortium.RunMachine(subcommand.Context(), config, progress.NewLog(subcommand.ErrOrStderr()))
		},
	}
}

func newFleetCommand() *cobra.Command {
	parent := &cobra.Command{Use: "fleet", Short: "Run a workload with a fleet on separate machines"}
	parent.AddCommand(newFleetListCommand(), newFleetServeCommand(), newFleetMergeCommand())
	return parent
}

func newFleetListCommand() *cobra.Command {
	list := &cobra.Command{Use: "list WORKLOAD.json", Short: "Print the name of each process", Args: cobra.ExactArgs(1)}
	loadWorkload := command.AddVariantFlags(list)
	list.RunE = func(_ *cobra.Command, arguments []string) error {
		_, definition, err := loadWorkload(arguments[0])
		if err != nil {
			return err
		}
		for _, placement := range fleet.ListPlacements(definition) {
			fmt.Fprintln(list.OutOrStdout(), placement.Name)
		}
		return nil
	}
	return list
}

func newFleetServeCommand() *cobra.Command {
	config := consortium.MachineConfig{WaitsForSignal: true}
	serve := &cobra.Command{
		Use:   "serve WORKLOAD.json --cluster DIRECTORY --processes EXPRESSION [--start-time TIME]",
		Short: "Run this machine's servers and hosts, and apply their faults, until SIGINT or SIGTERM",
		Args:  cobra.ExactArgs(1),
	}
	loadWorkload := command.AddVariantFlags(serve)
	serve.RunE = func(_ *cobra.Command, arguments []string) error {
		source, definition, err := loadWorkload(arguments[0])
		if err != nil {
			return err
		}
		if !definition.IsFleet() {
			return errors.New("the workload has no fleet; use `heptad-harness serve`")
		}
		if err := definition.CheckSeparateMachines(); err != nil {
			return err
		}
		if err := os.Mkdir(config.Directory, 0o700); err != nil {
			return err
		}
		config.Source = source
		return consortium.RunMachine(serve.Context(), config, progress.NewLog(serve.ErrOrStderr()))
	}
	flags := serve.Flags()
	flags.StringVar(&config.Launcher.ClusterDirectory, "cluster", "", "this machine's copy of the provisioned `directory`")
	flags.StringVar(&config.ProcessPattern, "processes", "", "run the processes whose names match this regular `expression`")
	flags.StringVar(&config.Launcher.Binary, "heptad-binary", "", "the heptad executable, from the same commit")
	flags.StringVar(&config.Directory, "directory", "", "create this `directory` for logs and measurements")
	flags.IntVar(&config.ReadBackSampleSize, "read-back-sample", command.DefaultReadBackSampleSize,
		"read back this many loaded keys in addition to every written key")
	command.AddStartTimeFlag(serve, &config.StartTime)
	command.RequireFlags(serve, "cluster", "processes", "heptad-binary", "directory")
	return serve
}

func newFleetMergeCommand() *cobra.Command {
	var reportPath string
	var clockError time.Duration
	merge := &cobra.Command{
		Use:   "merge DIRECTORY... --report REPORT.json",
		Short: "Check the measurements of all machines of one run, and write its report",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(subcommand *cobra.Command, directories []string) error {
			if clockError < 0 {
				return fmt.Errorf("--clock-error is %v, expected no negative duration", clockError)
			}
			merged, err := consortium.Merge(subcommand.Context(), directories, clockError, progress.NewLog(subcommand.ErrOrStderr()))
			if err != nil {
				return err
			}
			merged.WriteSummary(subcommand.OutOrStdout())
			return command.SaveReport(merged, reportPath)
		},
	}
	merge.Flags().StringVar(&reportPath, "report", "", "write the report to this `file`")
	merge.Flags().DurationVar(&clockError, "clock-error", consortium.LocalClockError,
		"the largest difference between the clocks of two machines")
	command.RequireFlags(merge, "report")
	return merge
}
