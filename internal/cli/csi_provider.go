package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/network/unixsocket"
	"github.com/rivenmoor/heptad/internal/server/csi"
	"github.com/rivenmoor/heptad/internal/server/reload"
)

func newCSIProviderCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "csi-provider",
		Short: "Serve the Secrets Store CSI driver on a Kubernetes node",
		Long: `Serve the Secrets Store CSI driver until SIGINT or SIGTERM. For each volume, the provider logs in with
the pod's own service account token, and verifies a quorum for every value.

The configuration has the fields of client.toml, and needs no identity. The driver calls the provider
by the name of its socket, so a SecretProviderClass with "provider: heptad" needs heptad.sock.`,
		Example: "  heptad csi-provider --config csi-provider.toml --socket /var/run/secrets-store-csi-providers/heptad.sock --run-as 65532",
	}
	var socketPath string
	addRequiredFlag(command, &socketPath, "socket", "create the Unix socket `FILE`, with mode 0600")
	userID := command.Flags().Uint64("run-as", 0, "if started as root, switch to this user and group `ID` once the socket exists")
	// The socket outlasts reloads, because the process may no longer have the privilege to create it.
	openSocket := sync.OnceValues(func() (*os.File, error) { return openProviderSocket(socketPath, *userID) })
	runProvider := func(ctx context.Context, settings *config.CSIProvider, logger *slog.Logger) error {
		return (&invocation{command: command}).runForEachCluster(ctx, &settings.Client, func(ctx context.Context) error {
			socket, err := openSocket()
			if err != nil {
				return err
			}
			listener, err := net.FileListener(socket)
			if err != nil {
				return err
			}
			return csi.Run(ctx, settings, listener, logger)
		})
	}
	prepare := func(settings *config.CSIProvider, logger *slog.Logger) (reload.RunFunc, error) {
		run := func(ctx context.Context) error { return runProvider(ctx, settings, logger) }
		return run, checkClientFiles(&settings.Client, false)
	}
	return newServerCommand(config.LoadCSIProvider, prepare, command)
}

// openProviderSocket then drops root's privileges, unless userID is 0. The driver's socket directory belongs to root.
func openProviderSocket(path string, userID uint64) (*os.File, error) {
	if userID >= 1<<31 {
		return nil, newUsageError("--run-as is %d, expected an ID below %d", userID, uint64(1<<31))
	}
	listener, err := unixsocket.Listen(path, config.PrivateFileMode)
	if err != nil {
		return nil, err
	}
	listener.SetUnlinkOnClose(false)
	defer listener.Close()
	if userID != 0 && os.Geteuid() == 0 {
		if err := errors.Join(syscall.Setgroups(nil), syscall.Setgid(int(userID)), syscall.Setuid(int(userID))); err != nil {
			return nil, fmt.Errorf("--run-as %d needs the capabilities SETUID and SETGID: %w", userID, err)
		}
	}
	return listener.File()
}
