package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/reload"
	"github.com/rivenmoor/heptad/internal/server/rotator"
)

func newRotatorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotator",
		Short: "Rotate database passwords on a schedule",
		Long: `Rotate the credentials of the configuration's [[rotation]] tables until SIGINT or SIGTERM. Each has two
users that take turns, so the previous password stays valid for one period. A new password is published only
after a test login.

Run several rotators with the same file for availability. They coordinate through the store, and have no local state.`,
		Example: "  heptad rotator --config rotator.toml",
	}
	command.AddCommand(newRotatorRotateCommand(), newRotatorStatusCommand())
	isReload := false
	prepare := func(settings *config.Rotator, logger *slog.Logger) (reload.RunFunc, error) {
		defer func() { isReload = true }()
		return prepareRotator(command, settings, isReload, logger)
	}
	return newServerCommand(config.LoadRotator, prepare, command)
}

// prepareRotator keeps the parsed client configuration, because a refused reload leaves a changed file behind.
func prepareRotator(
	command *cobra.Command, settings *config.Rotator, isReload bool, logger *slog.Logger,
) (reload.RunFunc, error) {
	clientConfig, err := config.LoadClient(settings.ClientConfig)
	if err != nil {
		return nil, newConfigError(err)
	}
	if err := checkClientFiles(clientConfig, true); err != nil {
		return nil, err
	}
	if isReload { // At a first start, the trust file may predate the credential's root.
		if err := verifyCredentialFile(clientConfig); err != nil {
			return nil, newConfigError(err)
		}
	}
	call := &invocation{
		command: command, configPath: settings.ClientConfig, timeout: defaultTimeout, retriesFirstLogin: true,
	}
	return func(ctx context.Context) error {
		// The client configuration may be what has changed.
		reload.SetHandler(ctx, func(*config.Rotator) error { return reload.ErrRestartRequired })
		return rotator.Serve(settings, logger, func(run func(context.Context, *client.Session) error) error {
			action := func(ctx context.Context, session *client.Session, _ *invocation) error { return run(ctx, session) }
			return call.runLongSession(config.WithLoadedClient(ctx, clientConfig), action)
		})
	}, nil
}

// newCredentialsCommand makes command run action on the credentials that its arguments name, or on all.
func newCredentialsCommand(command *cobra.Command, action func(*invocation, []*rotator.Credential) error) *cobra.Command {
	var configPath string
	addRequiredFlag(command, &configPath, "config", "the rotator's configuration `FILE`")
	call := newInvocation(command)
	command.RunE = func(_ *cobra.Command, keys []string) error {
		settings, err := config.LoadRotator(configPath)
		if err != nil {
			return newConfigError(err)
		}
		call.configPath = settings.ClientConfig
		return call.runSession(func(_ context.Context, session *client.Session, call *invocation) error {
			instance := rotator.New(settings, session, call.timeout, slog.New(slog.DiscardHandler))
			defer instance.Close()
			credentials, err := instance.SelectCredentials(keys...)
			if err != nil {
				return newUsageError("%s: %w", configPath, err)
			}
			return action(call, credentials)
		})
	}
	return command
}

// rotateRecord is the JSON output of `heptad rotator rotate`.
type rotateRecord struct {
	RotatedCount int `json:"rotated_count"`
	// Failures maps keys to errors.
	Failures map[string]string `json:"failures"`
}

func newRotatorRotateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate [KEY...]",
		Short: "Rotate credentials now",
		Long: `Rotate the credentials with these keys, or all, and wait until their new passwords are published. This
command does the work itself, with or without running rotators, so it must reach the databases.

The password that was published until now stays valid, and the one before it ends. With --revoke-previous both
end, so a consumer's logins fail until it has read the new value. Open database sessions are not closed.`,
		Example: `  heptad rotator rotate --config rotator.toml org1/default/billing-db
  heptad rotator rotate --config rotator.toml --all --revoke-previous`,
	}
	selectsAll := command.Flags().Bool("all", false, "rotate every credential of the configuration")
	revokesPrevious := command.Flags().Bool("revoke-previous", false, "after a breach: also end every earlier password")
	var showsProgress bool
	addProgressFlag(command, &showsProgress)
	command.Args = func(_ *cobra.Command, keys []string) error {
		if *selectsAll == (len(keys) > 0) {
			return errors.New("expected either keys or --all")
		}
		return nil
	}
	return newCredentialsCommand(command, func(call *invocation, credentials []*rotator.Credential) error {
		// RotateNow reports a failed read for each key.
		if err := rotator.CheckSharedUsers(command.Context(), credentials); errors.Is(err, config.ErrInvalid) {
			return newConfigError(err)
		}
		record, bar := rotateRecord{Failures: map[string]string{}}, newProgressBar("Credentials", len(credentials), showsProgress)
		var firstError error
		rotator.RotateNow(command.Context(), credentials, *revokesPrevious, func(result rotator.Result) {
			if result.Err == nil {
				record.RotatedCount++
			} else {
				record.Failures[result.Key] = result.Err.Error()
				firstError = cmp.Or(firstError, fmt.Errorf("%s: %w", result.Key, result.Err))
			}
			_ = bar.Add(1) // A failed write to the terminal must not stop the rotations.
		})
		if showsProgress {
			fmt.Fprintln(command.ErrOrStderr())
		}
		err := call.printResult(record, "Rotated %d of %d credentials", record.RotatedCount, len(credentials))
		if firstError == nil {
			return err
		}
		err = fmt.Errorf("%d failed, first %w", len(record.Failures), firstError)
		if errors.Is(err, config.ErrInvalid) && record.RotatedCount == 0 {
			return newConfigError(err)
		}
		return addHint(err, "Running rotators finish the rotations that had started. `heptad rotator status` shows them; repeat this command for the others.")
	})
}

func newRotatorStatusCommand() *cobra.Command {
	return newCredentialsCommand(&cobra.Command{
		Use:     "status [KEY...]",
		Short:   "Show when each credential was rotated, and its last error",
		Example: "  heptad rotator status --config rotator.toml",
		Args:    cobra.ArbitraryArgs,
	}, func(call *invocation, credentials []*rotator.Credential) error {
		statuses, err := rotator.ReadStatuses(call.command.Context(), credentials)
		if err != nil {
			return err
		}
		var text strings.Builder
		table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
		fmt.Fprint(table, "KEY\tSTATE\tUSERNAME\tROTATED\tDUE\tLAST ERROR")
		for _, status := range statuses {
			fmt.Fprintf(table, "\n%s\t%s\t%s\t%s\t%s\t%s", status.Key, status.State, cmp.Or(status.Username, "-"),
				formatOptionalTime(status.RotatedAt, "never"), formatOptionalTime(status.DueAt, "now"), cmp.Or(status.LastError, "-"))
		}
		_ = table.Flush() // A strings.Builder never fails.
		return call.printResult(statuses, "%s", text.String())
	})
}

func formatOptionalTime(value time.Time, zeroText string) string {
	if value.IsZero() {
		return zeroText
	}
	return formatLogTime(value)
}
