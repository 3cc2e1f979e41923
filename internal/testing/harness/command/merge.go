package command

import (
	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/testing/harness/report"
)

// NewMergeCommand returns the subcommand "merge".
func NewMergeCommand() *cobra.Command {
	var reportPath string
	command := &cobra.Command{
		Use:   "merge GENERATOR-REPORT.json... --report REPORT.json",
		Short: "Merge the reports of all generators of a run on separate machines",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			merged, err := report.Merge(paths)
			if err != nil {
				return err
			}
			merged.WriteSummary(command.OutOrStdout())
			return SaveReport(merged, reportPath)
		},
	}
	command.Flags().StringVar(&reportPath, "report", "", "write the merged report to this `file`")
	RequireFlags(command, "report")
	return command
}
