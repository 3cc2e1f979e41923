package cli

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/cli/backup"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

const (
	sourceUsage = "the backup or export `FILE` to restore"
	rootUsage   = "the company's root `FILE`"
	planUsage   = "the plan's `FILE`"
)

// restoreRecord is the JSON form of a step of a restore.
type restoreRecord struct {
	PlanDigest string `json:"plan_digest"`
	Sequence   uint64 `json:"sequence"`
	// NumberFloor is below every new version number.
	NumberFloor uint64 `json:"number_floor"`
	// ProtocolVersion is that of the restored cluster.
	ProtocolVersion uint32 `json:"protocol_version"`
	// Suspended lists the companies whose suspension in the source stays.
	Suspended []string `json:"suspended,omitempty"`
	// Removed lists the removed companies, whose namespaces nobody can use until they return.
	Removed []string `json:"removed,omitempty"`
	// Source is the file that `restore plan` has selected.
	Source string `json:"source,omitempty"`
	// StateDigest is that of Source.
	StateDigest string `json:"state_digest,omitempty"`
	ClusterID   string `json:"cluster_id,omitempty"`
}

func newRestoreRecord(plan *membership.RestorePlan) restoreRecord {
	return restoreRecord{
		PlanDigest: plan.Digest.String(), Sequence: plan.Sequence, NumberFloor: plan.GetNumberFloor(),
		ProtocolVersion: plan.GetRules().GetProtocolVersion(),
	}
}

func addDiskFlags(command *cobra.Command, options *backup.DiskOptions) {
	command.Flags().BoolVar(&options.SkipsOwnDisk, "skip-own-disk", false,
		"do not read the replica's data directory, and lose the writes that only it holds")
	command.Flags().BoolVar(&options.DiscardsLaterWrites, "discard-later-writes", false,
		"lose the writes, blocks and revocations after the source that this company's disk holds")
}

func newRestoreCommand() *cobra.Command {
	return newGroupCommand("restore", "Start a new cluster from a backup or a surviving disk, with q companies' signatures",
		newPlanRestoreCommand(), newApproveRestoreCommand(), newApplyRestoreCommand(),
		newExportRestoredAccessCommand())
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
	addOutputFlag(command, &outputPath, planUsage)
	var options backup.DiskOptions
	addDiskFlags(command, &options)
	return newCompanyDirectoryCommand(command, func(call *invocation, company *backup.Company) error {
		if len(*sourcePaths) == 0 {
			return newUsageError("--source is required")
		}
		plan, source, err := company.WritePlan(outputPath, *sourcePaths, options, time.Now())
		if err != nil {
			return err
		}
		record := newRestoreRecord(plan)
		record.Source, record.StateDigest = source.GetPath(), source.StateDigest
		return call.printResult(record, "Plan %s restores %s to sequence %d of %s, with member list version %d. "+
			"Later writes are lost, and all grants and credentials end. It needs %d approvals."+
			"\nstate digest: %s",
			plan.Digest, record.Source, plan.Sequence, source.Time.Format(time.RFC3339), plan.Members.Version, plan.Members.GetQuorumSize(),
			record.StateDigest)
	})
}

func newApproveRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "approve",
		Short: "Sign a plan with the company's root",
		Long: `Verify the source, generate the replica's next signing keys, and sign the plan with the company's root.
The approval is public.`,
		Example: "  heptad restore approve --dir org1 --root offline/root.pem --plan plan.bin --source monday.backup --output org1.approval",
		Args:    cobra.NoArgs,
	}
	var planPath string
	var options backup.ApprovalOptions
	addRequiredFlag(command, &options.RootPath, "root", rootUsage)
	addRequiredFlag(command, &planPath, "plan", planUsage)
	addRequiredFlag(command, &options.SourcePath, "source", sourceUsage)
	addOutputFlag(command, &options.OutputPath, "the approval's `FILE`")
	flags := command.Flags()
	flags.StringVar(&options.AcceptedDigest, "accept-uncertified", "", "accept an export with this state `DIGEST`")
	addDiskFlags(command, &options.DiskOptions)
	flags.StringArrayVar(&options.LiftedCompanies, "lift", nil,
		"vote to lift the suspension of another `COMPANY`; repeatable")
	return newCompanyDirectoryCommand(command, func(call *invocation, company *backup.Company) error {
		plan, err := config.LoadFile(planPath, membership.DecodeRestorePlan)
		if err != nil {
			return err
		}
		approval, err := company.Approve(command.Context(), plan, options, time.Now(), newByteProgress("verifying"))
		if err != nil {
			return err
		}
		warnOfUndatedSigners(command, approval.Source.UndatedSigners, undatedBackupAdvice)
		if !approval.HasReadDisk && !options.SkipsOwnDisk {
			fmt.Fprintln(command.ErrOrStderr(), "Warning: data_directory is empty. If the replica's disk has survived, move its data there and approve again.")
		}
		record := newRestoreRecord(plan)
		for _, suspension := range approval.Suspensions {
			record.Suspended = slices.Compact(append(record.Suspended, suspension.Company))
		}
		return call.printResult(record, "%sApproved plan %s, which restores to sequence %d of %s.",
			formatLabeledCompanies("Suspended in the source", record.Suspended),
			plan.Digest, plan.Sequence, approval.Source.Time.Format(time.RFC3339))
	})
}

// loadRestoredGenesis reads genesisPath, or builds the same record from a plan and its approvals.
func loadRestoredGenesis(genesisPath, planPath string, approvalPaths []string) (*membership.Genesis, error) {
	if genesisPath != "" && planPath == "" && len(approvalPaths) == 0 {
		genesis, err := config.LoadGenesis(genesisPath)
		if err == nil && genesis.Restore == nil {
			return nil, newUsageError("--genesis: %s is not the genesis file of a restored cluster", genesisPath)
		}
		return genesis, err
	}
	if genesisPath != "" || planPath == "" || len(approvalPaths) == 0 {
		return nil, newUsageError("expected either --plan and at least one APPROVAL_FILE, or --genesis")
	}
	plan, err := config.LoadFile(planPath, membership.DecodeRestorePlan)
	if err != nil {
		return nil, err
	}
	approvals := make([][]byte, len(approvalPaths))
	for index, path := range approvalPaths {
		if approvals[index], err = config.ReadBoundedFile(path, membership.MaxApprovalBytes); err != nil {
			return nil, err
		}
		if _, _, err := plan.VerifyApproval(approvals[index]); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return membership.BuildRestoredGenesis(plan, approvals)
}

func newApplyRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "apply APPROVAL_FILE...",
		Short: "Move the company's stopped replica and issuer to the restored cluster",
		Long: `Verify at least q approvals, write the replica's new data directory, and replace the genesis and trust
files. Every company must pass the same approvals: compare the cluster ID that this prints. A company that
has not approved may omit --source, and its replica then fetches a snapshot. The previous data is renamed.`,
		Example: "  heptad restore apply --dir org1 --plan plan.bin --source monday.backup approvals/*.approval",
		Args:    cobra.ArbitraryArgs,
	}
	var planPath, genesisPath string
	command.Flags().StringVar(&planPath, "plan", "", planUsage)
	command.Flags().StringVar(&genesisPath, "genesis", "",
		"the restored cluster's genesis `FILE`, in place of --plan and the approvals")
	var options backup.ApplyOptions
	command.Flags().StringVar(&options.SourcePath, "source", "", sourceUsage)
	addDiskFlags(command, &options.DiskOptions)
	command.Flags().BoolVar(&options.IsDryRun, "dry-run", false, "make every check and print the result, but replace nothing")
	return newCompanyDirectoryCommand(command, func(call *invocation, company *backup.Company) error {
		genesis, err := loadRestoredGenesis(genesisPath, planPath, call.arguments)
		if err != nil {
			return err
		}
		plan := genesis.Restore.Plan
		if err := waitForResetTime(company.GetResetTime(genesis.Restore), plan); err != nil {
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
			fmt.Fprintln(command.ErrOrStderr(), "Each added issuer needs the new genesis.bin, trust.toml and keys too, "+
				"and an empty data directory. The replica waits for it.")
		}
		record := newRestoreRecord(plan)
		record.ClusterID, record.Suspended = genesis.ClusterID.String(), company.ListSuspendedCompanies(genesis.Restore)
		for member, entry := range plan.Members.Members {
			if plan.Members.IsRemoved(member) {
				record.Removed = append(record.Removed, entry.Name)
			}
		}
		return call.printResult(record, "%s%s%s to sequence %d. New versions continue above %d.\n"+
			"The restored cluster admits no earlier credential and has no grant. Run `heptad company reissue` before "+
			"you start the servers, and then `heptad company publish-keys` and `heptad access apply`.\ncluster ID: %s",
			formatLabeledCompanies("Stays suspended", record.Suspended),
			formatLabeledCompanies("Removed, so nobody can use its namespaces until it returns", record.Removed),
			verb, plan.Sequence, record.NumberFloor, record.ClusterID)
	})
}

// formatLabeledCompanies returns a line of text with label and companies, or "" if there are none.
func formatLabeledCompanies(label string, companies []string) string {
	if len(companies) == 0 {
		return ""
	}
	return label + ": " + strings.Join(companies, ", ") + "\n"
}

// waitForResetTime returns once this machine's clock dates certificates so that the restored cluster admits them.
func waitForResetTime(resetTime time.Time, plan *membership.RestorePlan) error {
	delay := time.Until(resetTime)
	if delay > time.Duration(plan.Parameters.GetMaxClockSkewNs())+time.Second {
		return fmt.Errorf("%w: the approvals are dated %s, which is %s ahead of this machine's clock: correct the clocks, "+
			"and approve again if theirs were wrong", membership.ErrInvalidRestore, resetTime.UTC(), delay.Round(time.Second))
	}
	time.Sleep(delay)
	return nil
}

func newExportRestoredAccessCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export-access",
		Short: "Print the company's grants in the source as an access file",
		Long: `Print the namespaces and grants that a company has in a restore's source. The restore ends all grants,
so review the file, and give it to "heptad access apply". This needs no running cluster.`,
		Example: "  heptad restore export-access --dir org1 --source monday.backup > access.toml",
		Args:    cobra.NoArgs,
	}
	var sourcePath string
	addRequiredFlag(command, &sourcePath, "source", "the restore's source `FILE`")
	owner := command.Flags().String("company", "", "print the grants of another `COMPANY`, which has no source")
	return newCompanyDirectoryCommand(command, func(call *invocation, company *backup.Company) error {
		content, err := company.ExportAccess(command.Context(), sourcePath, *owner, time.Now())
		if err != nil {
			return err
		}
		return call.printResult(map[string]string{"access_file": string(content)}, "%s", bytes.TrimSpace(content))
	})
}
