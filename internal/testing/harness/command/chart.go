package command

import (
	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/testing/harness/chart"
	"github.com/rivenmoor/heptad/internal/testing/harness/report"
)

// NewChartCommand returns the subcommand "chart".
func NewChartCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "chart REPORT.json FILE.svg|FILE.png",
		Short: "Draw a report's latency and throughput over time, with its faults",
		Args:  cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, paths []string) error {
			result, err := report.Load(paths[0])
			if err != nil {
				return err
			}
			return chart.Save(result, paths[1])
		},
	}
}
