package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/rivenmoor/heptad/internal/cli/volume"
)

func newVolumeCommand() *cobra.Command {
	return newGroupCommand("volume", "Move a server's files into and out of a container",
		newVolumeExportCommand(), newVolumeImportCommand(), newVolumeWaitCommand(), newVolumeInstallTrustCommand())
}

func newVolumeExportCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "export DIRECTORY",
		Short: "Write a stopped server's data directory to standard output",
		Long: `Write a stopped server's data directory to standard output, as a .tar.gz archive. A replica's
archive holds its signing keys: once it is imported, delete the archive and the original directory.`,
		Example: "  heptad volume export org1/replica | kubectl exec -i heptad-replica-0 -- heptad volume import /var/lib/heptad/replica",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if output, isFile := command.OutOrStdout().(*os.File); isFile && term.IsTerminal(int(output.Fd())) {
				return newUsageError("standard output is a terminal; redirect it, and run kubectl exec without -t")
			}
			return volume.ExportDirectory(arguments[0], command.OutOrStdout())
		},
	}
}

func newVolumeImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "import DIRECTORY",
		Short:   "Create a data directory from an export on standard input",
		Example: "  heptad volume import /var/lib/heptad/replica < replica.tar.gz",
		Args:    cobra.ExactArgs(1),
	}
	mayReplace := command.Flags().Bool("replace", false, "rename an existing directory instead of failing")
	return setOfflineAction(command, func(arguments []string) (string, error) {
		// A signal does not interrupt a read of standard input, and the kill that follows would leave the staged keys.
		input, inputWriter := io.Pipe()
		defer input.Close()
		go func() {
			_, err := io.Copy(inputWriter, command.InOrStdin())
			inputWriter.CloseWithError(err)
		}()
		ctx := command.Context()
		defer context.AfterFunc(ctx, func() { inputWriter.CloseWithError(ctx.Err()) })()
		previousPath, err := volume.ImportDirectory(arguments[0], input, *mayReplace)
		if errors.Is(err, volume.ErrInvalidArchive) && ctx.Err() == nil {
			return "", newUsageError("%w", err)
		}
		if previousPath != "" {
			return fmt.Sprintf("Imported %s. The previous directory is %s.", arguments[0], previousPath), err
		}
		return fmt.Sprintf("Imported %s.", arguments[0]), err
	})
}

func newVolumeWaitCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "wait",
		Short:   "Keep a container running without its server, until SIGINT or SIGTERM",
		Example: "  heptad volume wait",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			fmt.Fprintln(command.ErrOrStderr(), "In maintenance: no server runs in this container.")
			<-command.Context().Done()
			return nil
		},
	}
}

func newVolumeInstallTrustCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "install-trust FILE",
		Short:   "Copy a read-only trust file, unless the copy has a later member list",
		Example: "  heptad volume install-trust /etc/heptad/cluster/trust.toml --output /var/lib/heptad/trust.toml",
		Args:    cobra.ExactArgs(1),
	}
	var outputPath string
	addOutputFlag(command, &outputPath, "the `FILE` that the server keeps current")
	return setOfflineAction(command, func(arguments []string) (string, error) {
		return outputPath + " is current.", volume.InstallTrust(arguments[0], outputPath)
	})
}
