package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/cli/backup"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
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
	// Revocations holds, by approver, the revocations that the source lacks.
	Revocations map[string][]string `json:"revocations,omitempty"`
	// Withdrawals holds, by approver, the other withdrawals of trust that the source lacks.
	Withdrawals map[string][]string `json:"withdrawals,omitempty"`
	// Results says what the restore does with each change of trust.
	Results []string `json:"results,omitempty"`
	// Unconfirmed lists the companies that have no access until they run `restore confirm`.
	Unconfirmed []string `json:"unconfirmed,omitempty"`
	// Removed lists the companies that were removed after the source. Their namespaces honor no grant until they return
	// and confirm.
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
		Revocations:     map[string][]string{}, Withdrawals: map[string][]string{},
	}
}

// formatProtocolVersion returns a line of text if the restored cluster lacks this build's latest rules.
func (r *restoreRecord) formatProtocolVersion() string {
	if r.ProtocolVersion == rules.MaxProtocolVersion {
		return ""
	}
	return fmt.Sprintf("The restored cluster runs protocol version %d, even if the companies switched after the source. "+
		"Once it serves, have them run `heptad proposal protocol %d`.\n", r.ProtocolVersion, rules.MaxProtocolVersion)
}

// addStatement returns the lines of text for an approver's statement, which may be nil.
func (r *restoreRecord) addStatement(approver string, statement *wire.TrustStatement) (text string) {
	var lines strings.Builder
	for _, change := range statement.GetChanges() {
		if name := backup.FormatRevocation(change); name != "" && change.Basis != wire.TrustBasis_TRUST_BASIS_CLEARED {
			r.Revocations[approver] = append(r.Revocations[approver], name)
			fmt.Fprintf(&lines, "Revoked, as %s knows: %q\n", approver, name)
		} else if change.Kind == wire.TrustKind_TRUST_KIND_AUTHORITY || change.Basis == wire.TrustBasis_TRUST_BASIS_CLEARED {
			fmt.Fprintf(&lines, "Stated by %s: %s\n", approver, describeChange(change))
		} else {
			r.Withdrawals[approver] = append(r.Withdrawals[approver], describeChange(change))
			fmt.Fprintf(&lines, "Withdrawn, as %s knows: %s\n", approver, describeChange(change))
		}
	}
	return lines.String()
}

// addOutcome returns the lines of text for the holds and the suspensions.
func (r *restoreRecord) addOutcome(outcome restore.Outcome) (text string) {
	addResult := func(format string, arguments ...any) {
		r.Results = append(r.Results, fmt.Sprintf(format, arguments...))
	}
	for _, hold := range outcome.Holds {
		addResult("Held until %s clears it: %s", hold.Change.Company, restore.FormatChange(hold.Change))
	}
	for _, change := range outcome.Applied {
		if restore.IsSuspension(change) {
			addResult("Stays %s", restore.FormatChange(change))
		}
	}
	for _, change := range outcome.Cleared {
		addResult("No longer %s", restore.FormatChange(change))
	}
	for _, claim := range outcome.Ignored {
		addResult("Not %s, because it approves and too few disks attest the claim of %s",
			restore.FormatChange(claim.Change), strings.Join(claim.Claimants, ", "))
	}
	return strings.Join(append(r.Results, ""), "\n")
}

func addDiskFlags(command *cobra.Command, options *backup.DiskOptions) {
	command.Flags().BoolVar(&options.SkipsOwnDisk, "skip-own-disk", false,
		"do not read the replica's data directory, and lose the writes and withdrawals of trust that only it holds")
	command.Flags().BoolVar(&options.DiscardsLaterWrites, "discard-later-writes", false,
		"lose the writes after the source that this company's disk or files hold")
}

// addStatementFlags returns the function that adds the parsed --revoke flags to options.
func addStatementFlags(command *cobra.Command, options *backup.StatementOptions) func(*membership.MemberList) error {
	flags := command.Flags()
	flags.StringArrayVar(&options.AuthorityPaths, "ca", nil,
		"the certificate `FILE` of an external or earlier CA that stays valid besides the issuer's; repeatable")
	flags.StringArrayVar(&options.JournalDirectories, "journal", nil,
		"an added issuer's data `DIR`, or another client's directory, to take withdrawals of trust from; repeatable")
	revoked := flags.StringArray("revoke", nil, "a revoked `IDENTITY`: a SPIFFE ID or COMPANY:FINGERPRINT; repeatable")
	return func(members *membership.MemberList) error {
		for _, text := range *revoked {
			revocation, err := backup.ParseRevocation(text, members)
			if err != nil {
				return err
			}
			options.Changes = append(options.Changes, revocation)
		}
		return nil
	}
}

func newRestoreCommand() *cobra.Command {
	return newGroupCommand("restore", "Start a new cluster from a backup or a surviving disk, with q companies' signatures",
		newPlanRestoreCommand(), newApproveRestoreCommand(), newApplyRestoreCommand(),
		newListHoldsCommand(), newConfirmRestoreCommand())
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
		return call.printResult(record, "%sPlan %s restores %s to sequence %d of %s, with member list version %d. "+
			"Later writes are lost. It needs %d approvals."+
			"\nstate digest: %s",
			record.formatProtocolVersion(),
			plan.Digest, record.Source, plan.Sequence, source.Time.Format(time.RFC3339), plan.Members.Version, plan.Members.GetQuorumSize(),
			record.StateDigest)
	})
}

func newApproveRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "approve",
		Short: "Sign a plan with the company's root",
		Long: `Verify the source, generate the replica's next signing keys, and sign the plan with the company's root.
The approval is public. It carries every revocation, removed grant, block, suspension and replaced wrapping key
that the source lacks and that is on the stopped replica's disk, in the issuer's journal, in a --known file or given
with --revoke. If that journal is complete, the approval also confirms the company's CAs and wrapping keys.`,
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
	flags.StringArrayVar(&options.KnownPaths, "known", nil, "another backup or export `FILE` to take withdrawals of trust from; repeatable")
	parseStatement := addStatementFlags(command, &options.StatementOptions)
	flags.BoolVar(&options.ConfirmsWithoutJournal, "confirm", false,
		"confirm the company's trust although its issuer's journal does not cover the time since the source")
	liftedCompanies := flags.StringArray("lift", nil, "vote to lift the suspension of another `COMPANY`; repeatable")
	return newCompanyDirectoryCommand(command, func(call *invocation, company *backup.Company) error {
		plan, err := config.LoadFile(planPath, membership.DecodeRestorePlan)
		if err != nil {
			return err
		}
		if err := parseStatement(plan.Members); err != nil {
			return err
		}
		for _, name := range *liftedCompanies {
			if plan.Members.FindMember(name) < 0 {
				return newUsageError("--lift: %q is no member", name)
			}
			options.Changes = append(options.Changes, &wire.TrustChange{
				Kind: wire.TrustKind_TRUST_KIND_SUSPENSION, Basis: wire.TrustBasis_TRUST_BASIS_CLEARED, Company: name,
			})
		}
		approval, err := company.Approve(command.Context(), plan, options, time.Now(), newByteProgress("verifying"))
		if err != nil {
			return err
		}
		warnOfUndatedSigners(command, approval.Source.UndatedSigners, undatedBackupAdvice)
		if !approval.HasReadDisk && !options.SkipsOwnDisk {
			fmt.Fprintln(command.ErrOrStderr(), "Warning: data_directory is empty. If the replica's disk has survived, move its data there and approve again.")
		}
		record, body := newRestoreRecord(plan), approval.Body
		if !body.Statement.IsConfirmation {
			record.Unconfirmed = []string{body.Company}
			fmt.Fprintln(command.ErrOrStderr(), "Warning: the issuer's journal does not cover the time since the source, "+
				"so withdrawals of trust may be missing. The company has no access until it approves with --confirm, "+
				"or runs `heptad restore confirm` after the restore.")
		}
		lines := record.addStatement(body.Company, body.Statement)
		for _, suspension := range approval.Suspensions {
			lines += "In the source, " + restore.FormatChange(suspension) + "\n"
		}
		return call.printResult(record, "%sApproved plan %s, which restores to sequence %d of %s.",
			lines+record.formatProtocolVersion(), plan.Digest, plan.Sequence, approval.Source.Time.Format(time.RFC3339))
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
		for member, statement := range restore.ListStatements(genesis.Restore) {
			name := plan.Members.Members[member].Name
			withdrawalLines += record.addStatement(name, statement)
			if plan.HasStatements() && !statement.GetIsConfirmation() && !plan.Members.IsRemoved(member) {
				record.Unconfirmed = append(record.Unconfirmed, name)
			}
			if plan.HasStatements() && plan.Members.Members[member].RemovalSequence > plan.Sequence {
				record.Removed = append(record.Removed, name)
			}
		}
		withdrawalLines += record.addOutcome(company.MergeApprovals(genesis.Restore))
		if len(record.Unconfirmed) > 0 {
			withdrawalLines += "No access until `heptad restore confirm`: " + strings.Join(record.Unconfirmed, ", ") + "\n"
		}
		if len(record.Removed) > 0 {
			withdrawalLines += "Removed after the source, so their namespaces honor no grant until they return and confirm: " +
				strings.Join(record.Removed, ", ") + "\n"
		}
		return call.printResult(record, "%s%s to sequence %d. New versions continue above %d.\n"+
			"If this company has replaced a wrapping key or its root since then, repeat `heptad company publish-keys` and `rewrap` once the cluster serves,\n"+
			"and have the owners of the namespaces that are granted to it run `rewrap` afterwards.\ncluster ID: %s",
			withdrawalLines+record.formatProtocolVersion(), verb, plan.Sequence, record.NumberFloor, record.ClusterID)
	})
}
