package gateways

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"testing"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
	"github.com/rivenmoor/heptad/internal/testing/harness/byzantine"
)

const (
	byzantineGatewayCommand = "byzantine-gateway"
	byzantineReplicaCommand = "byzantine-replica"
)

// TestMain also lets the test binary run as: byzantine-gateway|byzantine-replica CONFIG_FILE CONTROL_FILE, or as: fleet.
func TestMain(m *testing.M) {
	switch {
	case len(os.Args) == 4 && os.Args[1] == byzantineGatewayCommand:
		runByzantineServer(config.LoadGateway, byzantine.RunGateway)
	case len(os.Args) == 4 && os.Args[1] == byzantineReplicaCommand:
		runByzantineServer(config.LoadReplica, byzantine.RunReplica)
	case len(os.Args) == 2 && os.Args[1] == fleetCommand:
		exitOnError(runFleet())
	default:
		endtoend.RunTests(m)
	}
}

func runByzantineServer[Config any](
	loadConfig func(string) (Config, error), runServer func(context.Context, Config, *slog.Logger, string) error,
) {
	settings, err := loadConfig(os.Args[2])
	if err == nil {
		ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
		err = runServer(ctx, settings, slog.New(slog.NewTextHandler(os.Stderr, nil)), os.Args[3])
		stop()
	}
	exitOnError(err)
}

func exitOnError(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}
