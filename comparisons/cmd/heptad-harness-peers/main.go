// Command heptad-harness-peers runs the harness's workloads against Heptad, its agent, Vault, etcd and the transport floor.
package main

import (
	"context"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/server/v3/etcdmain"

	"github.com/rivenmoor/heptad/comparisons/floor"
	"github.com/rivenmoor/heptad/comparisons/localcluster"
	"github.com/rivenmoor/heptad/comparisons/target"
	"github.com/rivenmoor/heptad/internal/base/runtimeconfig"
	"github.com/rivenmoor/heptad/internal/testing/harness/command"
	"github.com/rivenmoor/heptad/internal/testing/harness/fault"
	"github.com/rivenmoor/heptad/internal/testing/harness/flood"
	"github.com/rivenmoor/heptad/internal/testing/harness/heptadtarget"
	"github.com/rivenmoor/heptad/internal/testing/harness/report"
	"github.com/rivenmoor/heptad/internal/testing/harness/runner"
)

const (
	defaultEtcdClientCount = 1
	// etcdHeapReserveBytes makes its collections rare, as a replica's policy does (journal/performance/0083-peer-settings.md).
	etcdHeapReserveBytes = 1536 << 20
)

var targetNames = []string{"heptad", "agent", "vault", "etcd", "floor"}

func checkTargetName(name string) error {
	if !slices.Contains(targetNames, name) {
		return fmt.Errorf("target %q is unknown, expected one of %v", name, targetNames)
	}
	return nil
}

func newRunCommand() *cobra.Command {
	var targetName string
	var etcdClientCount, floorServerCount int
	launcher := &heptadtarget.Launcher{}
	startSystem := func(ctx context.Context, environment runner.Environment) (runner.System, error) {
		switch targetName {
		case "agent":
			return target.StartAgent(ctx, environment, launcher)
		case "vault":
			return target.StartVault(ctx, environment)
		case "etcd":
			return target.StartEtcd(ctx, environment, launcher.ClusterDirectory, etcdClientCount)
		}
		return launcher.Start(ctx, environment)
	}
	run := command.NewCustomRunCommand(func(ctx context.Context, options runner.Options) (*report.Report, error) {
		if targetName == "floor" {
			return floor.Run(ctx, options, launcher.ClusterDirectory, floorServerCount)
		}
		return runner.Run(ctx, options, startSystem)
	})
	run.Args = cobra.MatchAll(run.Args, func(*cobra.Command, []string) error { return checkTargetName(targetName) })
	flags := run.Flags()
	flags.StringVar(&targetName, "target", "heptad", fmt.Sprintf("the system under test, one of %v", targetNames))
	flags.IntVar(&etcdClientCount, "etcd-clients", defaultEtcdClientCount, "etcd clients, each with one connection per member")
	flags.IntVar(&floorServerCount, "floor-servers", 0, "echo servers per request; 1 is the client side of a read through a gateway (default: a quorum)")
	flags.StringVar(&launcher.Binary, "heptad-binary", "", "the heptad executable, from the same commit (default: build it from the current module)")
	flags.StringVar(&launcher.ClusterDirectory, "cluster", "", "on separate machines: a copy of the provisioned `directory`")
	return run
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:               "heptad-harness-peers",
		Short:             "Run the harness's workloads against Heptad and its peers",
		SilenceUsage:      true,
		SilenceErrors:     true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	root.AddCommand(command.NewProvisionCommand(localcluster.Provision), newServeCommand(), newCheckCommand(), command.NewMergeCommand())
	root.AddCommand(newRunCommand(), newBenchCommand(), command.NewReplicaCommand(), command.NewProxyCommand(), &cobra.Command{
		Use: floor.ServerSubcommand + " ADDRESS CERTIFICATE KEY", Hidden: true, Args: cobra.ExactArgs(3),
		RunE: func(command *cobra.Command, arguments []string) error {
			return floor.RunServer(command.Context(), arguments[0], arguments[1], arguments[2])
		},
	})
	root.AddCommand(command.NewSuiteCommand("heptad", "etcd"), flood.Task.NewCommand(), fault.ThrottleTask.NewCommand())
	return root
}

func main() {
	// etcd keeps its own signal handlers.
	if len(os.Args) > 1 && os.Args[1] == target.EtcdSubcommand {
		runtimeconfig.Reserve(etcdHeapReserveBytes)
		etcdmain.Main(os.Args[1:])
		return
	}
	command.ExecuteRoot(newRootCommand())
}
