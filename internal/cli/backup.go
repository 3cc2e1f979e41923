package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/base/runtimeconfig"
	"github.com/rivenmoor/heptad/internal/cli/backup"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

func newBackupCommand() *cobra.Command {
	return newGroupCommand("backup", "Take and verify backups", runtimeconfig.ShortCommand.AttachTo(newCreateBackupCommand()), newVerifyBackupCommand(), newExportBackupCommand())
}

// newByteProgress returns a progress bar on standard error, or nil if that is not a terminal.
func newByteProgress(description string) backup.Progress {
	if !term.IsTerminal(int(os.Stderr.Fd())) {
		return nil
	}
	return func(totalBytes int64) func(int64) {
		bar := progressbar.DefaultBytes(totalBytes, description)
		return func(byteCount int64) { _ = bar.Add64(byteCount) } // Only the display can fail.
	}
}

const undatedBackupAdvice = "Compare its state digest with the one that `heptad backup create` printed."

func (i *invocation) printBackup(info backup.Info, verb string) error {
	signers := "not certified"
	if len(info.Signers) > 0 {
		signers = "certified by " + strings.Join(info.Signers, ", ")
	}
	lockLine := ""
	if info.LockedSequence != 0 {
		lockLine = fmt.Sprintf("\nlocked:       the blocks up to sequence %d, in view %d", info.LockedSequence, info.LockView)
	}
	return i.printResult(info, "%s %s: sequence %d of %s, %d bytes, %s\ncluster ID:   %s\nstate digest: %s%s",
		verb, i.arguments[0], info.Sequence, info.Time.Format(time.RFC3339), info.ByteCount, signers, info.ClusterID, info.StateDigest, lockLine)
}

func newCreateBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create FILE",
		Short: "Write a backup that a quorum certifies",
		Long: `Have every replica take a checkpoint now, collect a quorum's signatures on it, and stream it from
your company's replica into FILE, which must not exist. It needs an operator or the permission backup.
The cluster keeps serving. --timeout applies to the signatures and to the wait for each next chunk.`,
		Example: "  heptad backup create monday.backup",
		Args:    requireOutputArgument,
	}
	metricsPath := command.Flags().String("metrics-file", "", "after a success, write the backup's time to `FILE` for Prometheus")
	return newSessionCommand(command, func(_ context.Context, session *client.Session, call *invocation) error {
		settings, err := config.LoadClient(call.configPath)
		if err != nil {
			return newConfigError(err)
		}
		info, err := backup.Create(call.command.Context(), session, settings.TrustFile, call.arguments[0], call.timeout, newByteProgress("fetching"))
		if err != nil {
			return classifyProvisioningError(err)
		}
		if err := call.printBackup(info, "Created"); err != nil || *metricsPath == "" {
			return err
		}
		return writeBackupMetrics(*metricsPath, call.arguments[0], info.Time)
	})
}

// writeBackupMetrics writes a file for the textfile collector of node_exporter.
func writeBackupMetrics(path, backupPath string, backupTime time.Time) error {
	const name = "heptad_backup_timestamp_seconds"
	existing, _ := os.Stat(path) // SameFile is false for nil.
	created, _ := os.Stat(backupPath)
	if os.SameFile(existing, created) {
		return newUsageError("--metrics-file %s is the backup, which was kept", path)
	}
	content := fmt.Appendf(nil, "# HELP %[1]s Log time of the last saved backup.\n# TYPE %[1]s gauge\n%[1]s %[2]d\n", name, backupTime.Unix())
	return config.WriteFile(path, content, config.PublicFileMode)
}

func newVerifyBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "verify FILE",
		Short:   "Verify every byte and the signatures of a backup, offline",
		Example: "  heptad backup verify monday.backup --trust trust.toml",
		Args:    cobra.ExactArgs(1),
	}
	call := newOfflineInvocation(command)
	command.Flags().StringVar(&call.configPath, "config", "", "client configuration `FILE` that names the trust file (default $"+configVariable+")")
	trustPath := command.Flags().String("trust", "", "the cluster's trust `FILE`, in place of --config")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		call.arguments = arguments
		configPath := cmp.Or(call.configPath, os.Getenv(configVariable))
		if *trustPath == "" && configPath == "" {
			return newUsageError("no trust file: pass --trust FILE or --config FILE, or set %s", configVariable)
		}
		file, err := openCertifiedBackup(arguments[0], configPath, *trustPath)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := file.VerifyChunks(command.Context(), newByteProgress("verifying")); err != nil {
			return err
		}
		warnOfUndatedSigners(command, file.UndatedSigners, undatedBackupAdvice)
		return call.printBackup(file.Info, "Verified")
	}
	return command
}

// newCompanyDirectoryCommand adds --dir and --json to a command that works on a company's files.
func newCompanyDirectoryCommand(command *cobra.Command, run func(call *invocation, company *backup.Company) error) *cobra.Command {
	var directory string
	call := newOfflineInvocation(command)
	addRequiredFlag(command, &directory, "dir", "the company's `DIR`")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		call.arguments = arguments
		company, err := backup.LoadCompany(directory)
		if err != nil {
			return newConfigError(err)
		}
		if err = run(call, company); errors.Is(err, membership.ErrInvalidRestore) {
			return addHint(err, "Nothing was restored. docs/operations/restore.md describes the procedure.")
		}
		return classifyProvisioningError(err)
	}
	return command
}

func newExportBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export FILE",
		Short: "Write a stopped replica's state as the source of a restore",
		Long: `Replay the stopped replica's checkpoint and WAL to the last decision, and write that state to FILE. No quorum
certifies it. Replicas that export the same sequence number get the same state digest. FILE also holds the
later blocks that the replica has locked, which may be saved writes. The data directory is not changed.`,
		Example: "  heptad backup export survivor.backup --dir org1",
		Args:    requireOutputArgument,
	}
	sequence := command.Flags().Uint64("sequence", 0, "stop at this decided sequence `NUMBER`, and leave out the locked blocks")
	hasLaterBlocks := command.Flags().Bool("with-later-blocks", false,
		"keep all blocks after --sequence under their certificate, for a source that a lagging survivor can confirm")
	restoredSourcePath := command.Flags().String("restored-source", "",
		"read no disk, but derive the restored cluster's first state from the source `FILE` of its restore")
	command.MarkFlagsMutuallyExclusive("restored-source", "sequence")
	return newCompanyDirectoryCommand(command, func(call *invocation, company *backup.Company) (err error) {
		var info backup.Info
		ctx, path, progress := command.Context(), call.arguments[0], newByteProgress("exporting")
		switch lastSequence := cmp.Or(*sequence, mvcc.Latest); {
		case *restoredSourcePath != "":
			info, err = company.ExportFirstState(ctx, path, *restoredSourcePath, progress)
		case *hasLaterBlocks:
			info, err = company.ExportWithLaterBlocks(ctx, path, lastSequence, progress)
		default:
			info, err = company.Export(ctx, path, lastSequence, progress)
		}
		if err != nil {
			return err
		}
		return call.printBackup(info, "Exported")
	})
}
