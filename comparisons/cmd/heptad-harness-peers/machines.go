package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/comparisons/floor"
	"github.com/rivenmoor/heptad/comparisons/localcluster"
	"github.com/rivenmoor/heptad/comparisons/target"
	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/testing/harness/command"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

func newServeCommand() *cobra.Command {
	var targetName, clusterDirectory, logDirectory string
	var replica int
	serve := &cobra.Command{
		Use:   "serve WORKLOAD.json --target etcd|floor --cluster DIRECTORY --replica INDEX",
		Short: "Run one server of etcd or the floor on its own machine, until SIGINT or SIGTERM",
		Args:  cobra.ExactArgs(1),
		RunE: func(subcommand *cobra.Command, arguments []string) error {
			buildCommand := map[string]localcluster.BuildCommand{"etcd": target.BuildEtcdCommand, "floor": floor.BuildServerCommand}[targetName]
			if buildCommand == nil {
				return fmt.Errorf("--target is %q, expected etcd or floor", targetName)
			}
			definition, err := command.LoadSharedWorkload(arguments[0])
			if err != nil {
				return err
			}
			if err := target.CheckMachineFaults(definition); err != nil {
				return err
			}
			cluster, err := localcluster.Attach(clusterDirectory, definition.ReplicaCount)
			if err != nil {
				return err
			}
			return cluster.Serve(subcommand.Context(), replica, logDirectory, buildCommand)
		},
	}
	flags := serve.Flags()
	flags.StringVar(&targetName, "target", "", "etcd or floor")
	flags.StringVar(&clusterDirectory, "cluster", "", "this machine's copy of the provisioned `directory`, which also receives the data")
	flags.IntVar(&replica, "replica", 0, "the `index` of this machine's server, from 0")
	flags.StringVar(&logDirectory, "directory", "", "append the log to a file in this `directory`")
	command.RequireFlags(serve, "target", "cluster", "replica", "directory")
	return serve
}

func newCheckCommand() *cobra.Command {
	var targetName string
	check := command.NewCheckCommand(func(operations []history.Operation, options checker.Options) checker.Result {
		if targetName == "etcd" {
			return target.CheckRevisions(operations, options)
		}
		return checker.Check(operations, options)
	})
	check.PreRunE = func(*cobra.Command, []string) error {
		if targetName != "heptad" && targetName != "etcd" {
			return fmt.Errorf("--target is %q, expected heptad or etcd", targetName)
		}
		return nil
	}
	check.Flags().StringVar(&targetName, "target", "heptad", "the system that produced the histories: heptad or etcd")
	return check
}
