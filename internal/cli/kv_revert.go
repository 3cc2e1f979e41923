package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/base/runtimeconfig"
	"github.com/rivenmoor/heptad/internal/cli/backup"
	"github.com/rivenmoor/heptad/internal/cli/importexport"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
)

const revertHelp = `A PREFIX without a trailing slash also selects the key of that name. A key that already has its value is
not written, so an interrupted command can be run again. --timeout applies to each request.`

// revertOptions holds the flags that `kv restore` and `kv rollback --at` share.
type revertOptions struct {
	*importOptions
	deletesNewKeys bool
}

func addRevertFlags(command *cobra.Command) *revertOptions {
	options := &revertOptions{importOptions: addImportFlags(command)}
	options.skipHint = "The output gives each reason. `heptad kv restore --from-backup` can recover those values."
	command.Flags().BoolVar(&options.deletesNewKeys, "delete-new", false, "soft-delete the keys that had no value then")
	command.Args, command.ValidArgsFunction = cobra.ExactArgs(1), completeFirstKey
	return options
}

func (o *revertOptions) runRevert(call *invocation, revertKeys func(*importexport.Importer, importexport.Revert) error) error {
	store, err := call.parseStore()
	if err != nil {
		return err
	}
	runtimeconfig.BulkCommand.Apply()
	return o.runImport(call, store, 0, func(importer *importexport.Importer) error {
		return revertKeys(importer, importexport.Revert{Name: call.arguments[0], DeletesNewKeys: o.deletesNewKeys})
	})
}

func newRestoreKeysCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore PREFIX --from-backup FILE",
		Short: "Save the values in a backup as new versions",
		Long: `Save the value that each key under PREFIX has in a backup as a new version. A purged key also regains its
settings and custom metadata. It needs an operator of the keys' company, and no other company.

` + revertHelp,
		Example: `  heptad kv restore org1/default/billing/ --from-backup monday.backup --dry-run
  heptad kv restore org1/default/billing/ --from-backup monday.backup`,
	}
	var backupPath string
	addRequiredFlag(command, &backupPath, "from-backup", "a `FILE` from heptad backup create")
	trustPath := command.Flags().String("backup-trust", "", "the trust `FILE` of the backup, if the cluster was restored since")
	recoveryPath := command.Flags().String("recovery-key", "",
		"open the data keys that the issuer cannot with the recovery keys in `FILE` and in NAME-*.pem beside it")
	options := addRevertFlags(command)
	options.skipHint = "The output gives each reason. After the loss of a wrapping key, pass --recovery-key."
	return newClientCommand(command, func(call *invocation) error {
		recoveryKey, err := call.readRecoveryKey(*recoveryPath)
		if err != nil {
			return err
		}
		file, err := openCertifiedBackup(backupPath, call.configPath, *trustPath)
		if err != nil {
			return err
		}
		defer file.Close()
		warnOfUndatedSigners(command, file.UndatedSigners, undatedBackupAdvice)
		fmt.Fprintf(command.ErrOrStderr(), "The backup is from %s, with the state digest %s\n",
			formatLogTime(file.Time), file.StateDigest)
		return options.runRevert(call, func(importer *importexport.Importer, revert importexport.Revert) error {
			revert.RecoveryKey = recoveryKey
			err := importer.RestoreBackup(command.Context(), revert, file.GetReader())
			if errors.Is(err, envelope.ErrInvalidWrap) && recoveryKey == nil {
				return addHint(err, "Pass your company's recovery key as --recovery-key.")
			}
			return err
		})
	})
}

// openCertifiedBackup verifies a backup's header under trustPath, or if that is empty under the trust file of configPath.
func openCertifiedBackup(path, configPath, trustPath string) (*backup.File, error) {
	if trustPath == "" {
		settings, err := config.LoadClient(configPath)
		if err != nil {
			return nil, newConfigError(err)
		}
		trustPath = settings.TrustFile
	}
	trust, err := config.LoadTrust(trustPath)
	if err != nil {
		return nil, newConfigError(err)
	}
	file, err := backup.Open(path, trust)
	if err != nil {
		return nil, classifyProvisioningError(err)
	}
	if len(file.Signers) == 0 {
		return nil, addHint(errors.Join(fmt.Errorf("%w: %s has no certificate", backup.ErrInvalidBackup, path), file.Close()),
			"An export rests on one replica's word. `heptad restore approve` checks its content.")
	}
	return file, nil
}

func newRollbackCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rollback {KEY --version N | PREFIX --at TIME}",
		Short: "Save earlier values and their expiry as new versions",
		Long: `Save an earlier version of KEY as a new version, or do so for each key under PREFIX with the version that
was current at TIME. A version that was deleted since TIME is undeleted. A purged key needs kv restore.

` + revertHelp,
		Example: `  heptad kv rollback org1/default/database-password --version 1
  heptad kv rollback org1/default/billing/ --at 15m --dry-run
  heptad kv rollback org1/default/billing/ --at 2026-01-31T12:00:00Z`,
	}
	flags := command.Flags()
	version := flags.Uint64("version", 0, "the version `N` whose value becomes current")
	timeText := flags.String("at", "", "a past `TIME` in RFC 3339 form, or how long ago, such as 15m")
	options := addRevertFlags(command)
	return newClientCommand(command, func(call *invocation) error {
		switch {
		case flags.Changed("version") == flags.Changed("at"):
			return newUsageError("expected exactly one of --version and --at")
		case flags.Changed("version") && (options.isDryRun || options.deletesNewKeys):
			return newUsageError("--dry-run and --delete-new need --at")
		case flags.Changed("version"):
			return call.runSession(func(ctx context.Context, session *client.Session, call *invocation) error {
				return rollBackKey(ctx, session, call, *version)
			})
		}
		targetTime, err := parsePastTime(*timeText)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.ErrOrStderr(), "The target time is %s\n", targetTime.UTC().Format(time.RFC3339Nano))
		return options.runRevert(call, func(importer *importexport.Importer, revert importexport.Revert) error {
			return importer.RollBack(command.Context(), revert, targetTime)
		})
	})
}

func parsePastTime(text string) (time.Time, error) {
	parsed, err := time.Parse(time.RFC3339, text)
	if age, durationErr := time.ParseDuration(text); durationErr == nil {
		parsed, err = time.Now().Add(-age), nil
	}
	if err != nil || parsed.After(time.Now()) {
		return time.Time{}, newUsageError("--at is %q, expected a past time such as 2026-01-31T12:00:00Z, or a duration such as 15m", text)
	}
	return parsed, nil
}

func rollBackKey(ctx context.Context, session *client.Session, call *invocation, version uint64) error {
	key := call.arguments[0]
	result, err := session.Rollback(ctx, key, version)
	if errors.Is(err, client.ErrNotFound) {
		return addHint(err, "`heptad kv metadata get %s` lists the versions. A deleted one must be undeleted first.", quoteForShell(key))
	}
	if err != nil {
		return err
	}
	return call.printWrite(result, "Saved version %d of %s as version %d", version, key, result.Version)
}
