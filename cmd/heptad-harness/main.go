// Command heptad-harness runs workloads and faults against a Heptad cluster and checks every answer.
package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/testing/harness/command"
	"github.com/rivenmoor/heptad/internal/testing/harness/consortium"
	"github.com/rivenmoor/heptad/internal/testing/harness/fault"
	"github.com/rivenmoor/heptad/internal/testing/harness/flood"
	"github.com/rivenmoor/heptad/internal/testing/harness/heptadtarget"
	"github.com/rivenmoor/heptad/internal/testing/harness/report"
	"github.com/rivenmoor/heptad/internal/testing/harness/runner"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:               "heptad-harness",
		Short:             "Run workloads and faults against Heptad, and check every answer",
		SilenceUsage:      true,
		SilenceErrors:     true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	launcher := &heptadtarget.Launcher{}
	run := command.NewCustomRunCommand(func(ctx context.Context, options runner.Options) (*report.Report, error) {
		if options.Workload.IsFleet() {
			return consortium.Run(ctx, options, *launcher, root.ErrOrStderr())
		}
		return runner.Run(ctx, options, launcher.Start)
	})
	run.Flags().StringVar(&launcher.Binary, "heptad-binary", "", "the heptad executable, from the same commit (default: build it from the current module)")
	run.Flags().StringVar(&launcher.ClusterDirectory, "cluster", "", "on separate machines: a copy of the provisioned `directory`")
	root.AddCommand(command.NewProvisionCommand(provisionCluster), newServeCommand(), command.NewMergeCommand(), command.NewChartCommand())
	root.AddCommand(run, command.NewCheckCommand(checker.Check), newSimulateCommand(), command.NewReplicaCommand(), command.NewProxyCommand())
	root.AddCommand(command.NewSuiteCommand(), flood.Task.NewCommand(), fault.ThrottleTask.NewCommand())
	root.AddCommand(newFleetCommand(), newGeneratorCommand(), newMachineCommand(), command.NewGatewayCommand())
	return root
}

func main() { command.ExecuteRoot(newRootCommand()) }
