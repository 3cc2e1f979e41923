package command

import (
	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/testing/harness/proxy"
)

// NewProxyCommand returns the subcommand "proxy".
func NewProxyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "proxy",
		Short: "Run the proxy of a workload's partition and proxy faults; run starts it and controls it on standard input",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return proxy.Serve(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	}
}
