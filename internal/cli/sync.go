package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/delivery"
)

func newSyncCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sync PREFIX DIRECTORY",
		Short: "Keep one file per key current",
		Long: `Write the value of each key PREFIX/NAME to DIRECTORY/NAME, by default with mode 0600, and replace the file
atomically when the key changes, until SIGINT or SIGTERM. Prints one line per changed file.

A file is removed when its key is deleted. Files that this command did not write are never replaced or
removed. During an outage, and after the command exits, the files stay. If a quorum denies access, or the
namespace is deleted, they are removed. --timeout applies to each request.`,
		Example: `  heptad sync org1/default/billing /run/secrets/billing
  heptad sync org1/default/billing secrets --once --group billing`,
		Args: cobra.ExactArgs(2),
	}
	isOnce := command.Flags().Bool("once", false, "exit when the files are current")
	mode := command.Flags().String("mode", "", "octal `MODE` of the files (default 0600, or 0640 with --group)")
	group := command.Flags().String("group", "", "`GROUP` of the files and of new directories, as a name or a number")
	keyName := addKeyFlag(command)
	return newClientCommand(command, func(call *invocation) error {
		store, err := call.parseReadStore(*keyName)
		if err != nil {
			return err
		}
		access, err := delivery.ParseFileAccess(*mode, *group)
		if err != nil {
			return newUsageError("--%w", err)
		}
		call.retriesFirstLogin = true
		runSession := call.runLongSession
		if *isOnce {
			runSession = call.runSessionInContext
		} else {
			queueAllOutput(command)
		}
		return runSession(command.Context(), func(ctx context.Context, session *client.Session, call *invocation) error {
			store.Session = session
			directory, err := delivery.OpenDirectory(call.arguments[1], store.Prefix, access)
			if err != nil {
				return addHint(newUsageError("%w", err), "Give each prefix a writable directory of its own, and run one `heptad sync` on it.")
			}
			defer directory.Close()
			for _, path := range directory.ListBlockingDirectories() {
				fmt.Fprintf(command.ErrOrStderr(), "Warning: the directory %s keeps out readers of its files; change its mode or group.\n", path)
			}
			return synchronizeFiles(ctx, call, delivery.Source{Store: store}, directory, *isOnce)
		})
	})
}

// synchronizeFiles removes a file only if a quorum reports that its key has no value, or that the access has ended.
func synchronizeFiles(
	ctx context.Context, call *invocation, source delivery.Source, directory *delivery.Directory, isOnce bool,
) error {
	directory.SelectKey(source.KeyName)
	printer := &fileEventPrinter{call: call}
	applyUpdate := func(update delivery.Update) { printer.printEvents(directory.Apply(update)) }
	removeFilesIfWithdrawn := func(err error) (isWithdrawn bool) {
		if isWithdrawn = isAccessWithdrawn(err, source.Session.GetExpiryTime()); isWithdrawn {
			applyUpdate(delivery.Update{IsComplete: true})
		}
		return isWithdrawn
	}
	if isOnce {
		_, err := source.ApplySnapshot(call.command.Context(), 0, applyUpdate)
		if removeFilesIfWithdrawn(err); err == nil && len(printer.failedNames) > 0 {
			return addHint(fmt.Errorf("files not updated: %d", len(printer.failedNames)),
				"Correct the causes above, then run the command again. The other files are current.")
		}
		return err
	}
	return delivery.FollowPrefix(ctx, source, applyUpdate, func(err error) error {
		isWithdrawn, consequence := removeFilesIfWithdrawn(err), "The files stay unchanged"
		switch {
		case isWithdrawn && errors.Is(err, client.ErrRejected):
			return err
		case isWithdrawn:
			consequence = "The files are removed until a new login succeeds"
		case errors.Is(err, client.ErrDataKey):
			consequence = "The files of unreadable keys stay unchanged"
		case errors.Is(err, client.ErrInvalid), errors.Is(err, client.ErrDenied) && !call.awaitsFreshJWT(err):
			return err
		}
		fmt.Fprintf(call.command.ErrOrStderr(), "%s; retrying: %v\n", consequence, err)
		return nil
	})
}

// fileEventPrinter prints a failure once, although every update repeats it.
type fileEventPrinter struct {
	call        *invocation
	failedNames map[string]bool
}

func (p *fileEventPrinter) printEvents(events []delivery.FileEvent) {
	failedNames := map[string]bool{}
	for _, event := range events {
		switch {
		case event.Err != nil:
			if failedNames[event.Name] = true; !p.failedNames[event.Name] {
				fmt.Fprintf(p.call.command.ErrOrStderr(), "Cannot update %s: %v\n", event.Name, event.Err)
			}
		case p.call.isJSON:
			line, _ := json.Marshal(map[string]string{"action": string(event.Action), "name": event.Name}) // Strings always encode.
			fmt.Fprintf(p.call.command.OutOrStdout(), "%s\n", line)
		default:
			fmt.Fprintln(p.call.command.OutOrStdout(), event.Action, event.Name)
		}
	}
	p.failedNames = failedNames
}
