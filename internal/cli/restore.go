package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/cli/backup"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	sourceUsage      = "the backup or export `FILE` to restore"
	skipOwnDiskUsage = "do not read the replica's data directory, if it is damaged"
	planUsage        = "the plan's `FILE`"
)

// restoreRecord is the JSON form of a step of a restore.
type restoreRecord struct {
	PlanDigest string `json:"plan_digest"`
	Sequence   uint64 `json:"sequence"`
	// NumberFloor is below every new version number.
	NumberFloor uint64 `json:"number_floor"`
	// Revocations holds, by approver, the revocations that the source lacks.
	Revocations map[string][]string `json:"revocations,omitempty"`
	// Withdrawals holds, by approver, the other withdrawals of trust that the source lacks.
	Withdrawals map[string][]string `json:"withdrawals,omitempty"`
	// Source is the file that `restore plan` has selected.
	Source    string `json:"source,omitempty"`
	ClusterID string `json:"cluster_id,omitempty"`
}

func newRestoreRecord(plan *membership.RestorePlan) restoreRecord {
	return restoreRecord{
		PlanDigest: plan.Digest.String(), Sequence: plan.Sequence, NumberFloor: plan.GetNumberFloor(),
		Revocations: map[string][]string{}, Withdrawals: map[string][]string{},
	}
}

// addWithdrawals returns the lines of text for an approval, which may be nil.
func (r restoreRecord) addWithdrawals(approval *wire.RestoreApprovalBody) (text string) {
	var lines strings.Builder
	approver := approval.GetCompany()
	for _, description := range backup.FormatWithdrawals(approval) {
		r.Withdrawals[approver] = append(r.Withdrawals[approver], description)
		fmt.Fprintf(&lines, "Withdrawn, as %s knows: %s\n", approver, description)
	}
	for _, revocation := range approval.GetRevocations() {
		name := backup.FormatRevocation(revocation)
		r.Revocations[approver] = append(r.Revocations[approver], name)
		fmt.Fprintf(&lines, "Revoked, as %s knows: %q\n", approver, name)
	}
	return lines.String()
}

func newRestoreCommand() *cobra.Command {
	return newGroupCommand("restore", "Start a new cluster from a backup or a surviving disk, with q companies' signatures",
		newPlanRestoreCommand(), newApproveRestoreCommand(), newApplyRestoreCommand())
}

func newPlanRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "plan",
		Short: "Write the plan that the companies approve",
		Long: `Select the source that holds every saved write that any of the sources holds, and write the plan to restore it
under the latest member list in the company's trust files and on its stopped replica's disk.`,
		Example: "  heptad restore plan --dir org1 --source monday.backup --output plan.bin\n  heptad restore plan --dir org1 --source org6.backup --source org7.backup --output plan.bin",
		Args:    cobra.NoArgs,
	}
	var outputPath string
	sourcePaths := command.Flags().StringArray("source", nil, "a backup or export `FILE`; required and repeatable")
	addRequiredFlag(command, &outputPath, "output", planUsage)
	skipsOwnDisk := command.Flags().Bool("skip-own-disk", false, skipOwnDiskUsage)
	return newCompanyDirectoryCommand(command, func(call *invocation, company *backup.Company) error {
		if len(*sourcePaths) == 0 {
			return newUsageError("--source is required")
		}
		plan, source, err := company.WritePlan(outputPath, *sourcePaths, *skipsOwnDisk, time.Now())
		if err != nil {
			return err
		}
		record := newRestoreRecord(plan)
		record.Source = source.GetPath()
		return call.printResult(record, "Plan %s restores %s to sequence %d of %s, with member list version %d. Later writes are lost. It needs %d approvals.",
			plan.Digest, record.Source, plan.Sequence, source.Time.Format(time.RFC3339), plan.Members.Version, plan.Members.GetQuorumSize())
	})
}

func newApproveRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "approve",
		Short: "Sign a plan with the company's root",
		Long: `Verify the source, generate the replica's next signing keys, and sign the plan with the company's root.
The approval is public. It carries every revocation, removed grant, block, suspension and replaced wrapping key
that the source lacks and that is on the stopped replica's disk, in a --known file or given with --revoke.`,
		Example: "  heptad restore approve --dir org1 --root offline/root.pem --plan plan.bin --source monday.backup --output org1.approval",
		Args:    cobra.NoArgs,
	}
	var planPath string
	var options backup.ApprovalOptions
	addRequiredFlag(command, &options.RootPath, "root", "the company's root `FILE`")
	addRequiredFlag(command, &planPath, "plan", planUsage)
	addRequiredFlag(command, &options.SourcePath, "source", sourceUsage)
	addRequiredFlag(command, &options.OutputPath, "output", "the approval's `FILE`")
	flags := command.Flags()
	flags.StringVar(&options.AcceptedDigest, "accept-uncertified", "", "accept an export with this state `DIGEST`")
	flags.BoolVar(&options.SkipsOwnDisk, "skip-own-disk", false, skipOwnDiskUsage)
	flags.StringArrayVar(&options.KnownPaths, "known", nil, "another backup or export `FILE` to take withdrawals of trust from; repeatable")
	revoked := flags.StringArray("revoke", nil, "a revoked `IDENTITY`: a SPIFFE ID or COMPANY:FINGERPRINT; repeatable")
	return newCompanyDirectoryCommand(command, func(call *invocation, company *backup.Company) error {
		plan, err := config.LoadFile(planPath, membership.DecodeRestorePlan)
		if err != nil {
			return err
		}
		for _, text := range *revoked {
			revocation, err := backup.ParseRevocation(text, plan.Members)
			if err != nil {
				return err
			}
			options.Revocations = append(options.Revocations, revocation)
		}
		approval, err := company.Approve(command.Context(), plan, options, time.Now(), newByteProgress("verifying"))
		if err != nil {
			return err
		}
		warnOfUndatedSigners(command, approval.Source.UndatedSigners, undatedBackupAdvice)
		if !approval.HasReadDisk && !options.SkipsOwnDisk {
			fmt.Fprintln(command.ErrOrStderr(), "Warning: data_directory is empty. If the replica's disk has survived, move its data there and approve again.")
		}
		if approval.LatestSequence > plan.Sequence {
			fmt.Fprintf(command.ErrOrStderr(), "Warning: this company holds sequence %d, which is later than the plan's. `heptad backup export` writes a disk's state as a source.\n", approval.LatestSequence)
		}
		record := newRestoreRecord(plan)
		return call.printResult(record, "%sApproved plan %s, which restores to sequence %d of %s.",
			record.addWithdrawals(approval.Body), plan.Digest, plan.Sequence, approval.Source.Time.Format(time.RFC3339))
	})
}

func newApplyRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "apply APPROVAL_FILE...",
		Short: "Move the company's stopped replica and issuer to the restored cluster",
		Long: `Verify at least q approvals, write the replica's new data directory, and replace the genesis and trust
files. Every company must pass the same approvals: compare the cluster ID that this prints. A company that
has not approved may omit --source, and its replica then fetches a snapshot. The previous data is renamed.`,
		Example: "  heptad restore apply --dir org1 --plan plan.bin --source monday.backup approvals/*.approval",
		Args:    cobra.MinimumNArgs(1),
	}
	var planPath string
	addRequiredFlag(command, &planPath, "plan", planUsage)
	var options backup.ApplyOptions
	command.Flags().StringVar(&options.SourcePath, "source", "", sourceUsage)
	command.Flags().BoolVar(&options.SkipsOwnDisk, "skip-own-disk", false, "apply although the replica's data directory holds withdrawals of trust that the approvals lack")
	command.Flags().BoolVar(&options.IsDryRun, "dry-run", false, "make every check and print the result, but replace nothing")
	return newCompanyDirectoryCommand(command, func(call *invocation, company *backup.Company) error {
		plan, err := config.LoadFile(planPath, membership.DecodeRestorePlan)
		if err != nil {
			return err
		}
		approvals := make([][]byte, len(call.arguments))
		for index, path := range call.arguments {
			if approvals[index], err = config.ReadBoundedFile(path, membership.MaxApprovalBytes); err != nil {
				return err
			}
			if _, _, err := plan.VerifyApproval(approvals[index]); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
		}
		genesis, err := membership.BuildRestoredGenesis(plan, approvals)
		if err != nil {
			return err
		}
		if err := company.Apply(command.Context(), genesis, options, time.Now(), newByteProgress("restoring")); err != nil {
			return err
		}
		verb := "Restored"
		if options.IsDryRun {
			verb = "Would restore"
		}
		if company.HasAddedIssuers() {
			fmt.Fprintln(command.ErrOrStderr(), "Each added issuer needs the new genesis.bin and trust.toml too, and an empty data directory. The replica waits for it.")
		}
		record, withdrawalLines := newRestoreRecord(plan), ""
		record.ClusterID = genesis.ClusterID.String()
		for _, approval := range genesis.Restore.Approvals {
			withdrawalLines += record.addWithdrawals(approval)
		}
		return call.printResult(record, "%s%s to sequence %d. New versions continue above %d.\n"+
			"If this company has replaced a wrapping key or its root since then, repeat `heptad company publish-keys` and `rewrap` once the cluster serves,\n"+
			"and have the owners of the namespaces that are granted to it run `rewrap` afterwards.\ncluster ID: %s",
			withdrawalLines, verb, plan.Sequence, record.NumberFloor, record.ClusterID)
	})
}
