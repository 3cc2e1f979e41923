package command

import (
	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/base/runtimeconfig"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/testing/harness/byzantine"
)

// NewGatewayCommand returns the subcommand "gateway".
func NewGatewayCommand() *cobra.Command {
	return runtimeconfig.Gateway.AttachTo(newByzantineServerCommand("gateway", config.LoadGateway, byzantine.RunGateway))
}
