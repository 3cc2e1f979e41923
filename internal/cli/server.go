package cli

import (
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/issuer"
	"github.com/rivenmoor/heptad/internal/server/reload"
	"github.com/rivenmoor/heptad/internal/server/replica"
)

func newReplicaCommand() *cobra.Command {
	return newServerCommand(config.LoadReplica, replica.Prepare, &cobra.Command{
		Use:   "replica",
		Short: "Run one company's replica",
		Long: `Run one company's replica until SIGINT or SIGTERM. Its issuer must be running. On a signal,
a primary first hands over to another member, for at most 2 seconds.

A replica whose data directory is empty or old catches up and installs fresh keys before it votes or answers.`,
		Example: "  heptad replica --config .heptad/org1/replica.toml",
	})
}

func newIssuerCommand() *cobra.Command {
	return newServerCommand(config.LoadIssuer, issuer.Prepare, &cobra.Command{
		Use:   "issuer",
		Short: "Run one company's issuer",
		Long: `Run one company's issuer until SIGINT or SIGTERM. It certifies the keys of the company's replica
and workloads, stores the replica's WAL position, and unwraps data keys.`,
		Example: "  heptad issuer --config .heptad/org1/issuer.toml",
	})
}

// newServerCommand makes command load a configuration file and run a server until SIGINT or SIGTERM.
// SIGHUP reloads the file.
func newServerCommand[Config any](
	loadConfig func(path string) (Config, error), prepare reload.PrepareFunc[Config], command *cobra.Command,
) *cobra.Command {
	var configPath string
	var logLevel slog.Level
	addRequiredFlag(command, &configPath, "config", "configuration `FILE`, which SIGHUP reloads")
	command.Flags().TextVar(&logLevel, "log-level", slog.LevelInfo, "lowest `LEVEL` to log: debug, info, warn or error")
	logFormat := command.Flags().String("log-format", "json", "`FORMAT` of the log: json or text")
	command.Args = cobra.NoArgs
	command.RunE = func(*cobra.Command, []string) error {
		hangups := subscribeToHangups()
		serverConfig, err := loadConfig(configPath)
		if err != nil {
			return newConfigError(err)
		}
		if *logFormat != "json" && *logFormat != "text" {
			return newUsageError("--log-format is %q, expected json or text", *logFormat)
		}
		logger := startServerLog(command, logLevel, *logFormat == "json")
		server := reload.Server[Config]{
			LoadConfig: func() (Config, error) { return loadConfig(configPath) }, Prepare: prepare, Logger: logger,
		}
		err = server.Serve(command.Context(), serverConfig, hangups)
		if errors.Is(err, config.ErrInvalid) {
			return newConfigError(err)
		}
		return err
	}
	return command
}

// subscribeToHangups lasts until the process exits, because systemd takes death by SIGHUP for a clean exit.
func subscribeToHangups() <-chan os.Signal {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	return hangups
}
