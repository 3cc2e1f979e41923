package main

import (
	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/testing/harness/command"
	"github.com/rivenmoor/heptad/internal/testing/harness/heptadtarget"
	"github.com/rivenmoor/heptad/internal/testing/harness/progress"
	"github.com/rivenmoor/heptad/internal/testing/harness/report"
)

func newServeCommand() *cobra.Command {
	var options heptadtarget.ServeOptions
	var reportPath string
	serve := &cobra.Command{
		Use:   "serve WORKLOAD.json --cluster DIRECTORY --replica INDEX --start-time TIME",
		Short: "Run one company's replica and issuer, and apply their faults, until SIGINT or SIGTERM",
		Args:  cobra.ExactArgs(1),
		RunE: func(subcommand *cobra.Command, arguments []string) (err error) {
			if options.Workload, err = command.LoadSharedWorkload(arguments[0]); err != nil {
				return err
			}
			options.Log = progress.NewLog(subcommand.ErrOrStderr())
			result, err := heptadtarget.Serve(subcommand.Context(), options)
			if err != nil {
				return err
			}
			result.WriteFaults(subcommand.OutOrStdout())
			report.WriteViolations(subcommand.OutOrStdout(), result.Violations)
			return command.SaveReport(result, reportPath)
		},
	}
	flags := serve.Flags()
	flags.StringVar(&options.ClusterDirectory, "cluster", "", "this machine's copy of the provisioned `directory`, which also receives the data")
	flags.IntVar(&options.Replica, "replica", 0, "the `index` of this machine's replica, from 0")
	flags.StringVar(&options.Binary, "heptad-binary", "", "the heptad executable, from the same commit")
	flags.StringVar(&options.Directory, "directory", "", "append the logs to files in this `directory`")
	flags.StringVar(&reportPath, "report", "", "write the faults and violations to this `file` on exit")
	command.AddStartTimeFlag(serve, &options.Share.StartTime)
	command.RequireFlags(serve, "cluster", "replica", "heptad-binary", "directory", "report", "start-time")
	return serve
}
