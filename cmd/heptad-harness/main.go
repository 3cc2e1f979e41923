// Command heptad-harness runs workloads and faults against a Heptad cluster and checks every answer.
package main

import (
	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/testing/harness/command"
	"github.com/rivenmoor/heptad/internal/testing/harness/fault"
	"github.com/rivenmoor/heptad/internal/testing/harness/flood"
	"github.com/rivenmoor/heptad/internal/testing/harness/heptadtarget"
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
	run := command.NewRunCommand(launcher.Start)
	run.Flags().StringVar(&launcher.Binary, "heptad-binary", "", "the heptad executable, from the same commit (default: build it from the current module)")
	run.Flags().BoolVar(&launcher.HasDirectReads, "direct-reads", false, "send each read to a quorum instead of through a relay")
	run.Flags().StringVar(&launcher.ClusterDirectory, "cluster", "", "on separate machines: a copy of the provisioned `directory`")
	root.AddCommand(command.NewProvisionCommand(heptadtarget.Provision), newServeCommand(), command.NewMergeCommand(), command.NewChartCommand())
	root.AddCommand(run, command.NewCheckCommand(checker.Check), newSimulateCommand(), command.NewReplicaCommand(), command.NewProxyCommand())
	root.AddCommand(command.NewSuiteCommand(), flood.Task.NewCommand(), fault.ThrottleTask.NewCommand())
	return root
}

func main() { command.ExecuteRoot(newRootCommand()) }
