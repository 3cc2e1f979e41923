package command

import (
	"context"
	"errors"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/base/runtimeconfig"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/testing/harness/byzantine"
)

// NewReplicaCommand returns the subcommand "replica".
func NewReplicaCommand() *cobra.Command {
	return runtimeconfig.Replica.AttachTo(newByzantineServerCommand("replica", config.LoadReplica, byzantine.RunReplica))
}

func newByzantineServerCommand[Config any](
	role string, loadConfig func(path string) (Config, error),
	runServer func(ctx context.Context, settings Config, logger *slog.Logger, controlPath string) error,
) *cobra.Command {
	var configPath, controlPath string
	command := &cobra.Command{
		Use:   role + " --config FILE --control-file FILE",
		Short: "Run a " + role + " that a workload's byzantine faults can make misbehave",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if configPath == "" || controlPath == "" {
				return errors.New("--config and --control-file are required")
			}
			settings, err := loadConfig(configPath)
			if err != nil {
				return err
			}
			return runServer(command.Context(), settings, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)), controlPath)
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "the "+role+"'s configuration `file`")
	command.Flags().StringVar(&controlPath, "control-file", "", "write the loopback address that switches the mode to this `file`")
	return command
}
