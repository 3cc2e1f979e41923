package cli

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
)

// statusRecord adds what the command has verified to the replicas' own statements.
type statusRecord struct {
	client.ClusterStatus
	Members []memberStatusRecord `json:"members"`
	// ProtocolVersion is the one in force, or 0 if no quorum has answered.
	ProtocolVersion uint32 `json:"protocol_version"`
	// DueProtocolVersion is a later version that the replica of every member supports, or 0.
	DueProtocolVersion uint32 `json:"due_protocol_version,omitempty"`
	// Proposals await a decision.
	Proposals []pendingProposalRecord `json:"proposals,omitempty"`
	// EscrowRequests await a decision. Only operators see them.
	EscrowRequests []client.EscrowRequest `json:"escrow_requests,omitempty"`
	// ownCompany is the session's.
	ownCompany string
	// CheckError is why the members' answers could not be compared.
	CheckError string `json:"check_error,omitempty"`
}

type pendingProposalRecord struct {
	client.Proposal
	// IsAgainstOwnCompany reports that the proposal affects the session's company, and lacks its approval.
	IsAgainstOwnCompany bool `json:"is_against_own_company"`
}

type memberStatusRecord struct {
	client.MemberStatus
	IsLying       bool   `json:"is_lying"`
	OutvotedCount uint64 `json:"outvoted_count"`
	ForgedCount   uint64 `json:"forged_count"`
	LateCount     uint64 `json:"late_count"`
}

func newStatusCommand() *cobra.Command {
	return newSessionCommand(&cobra.Command{
		Use:   "status",
		Short: "Show the epoch, view, primary and the state of every replica",
		Long: `Ask every replica for its state. Each row is that replica's own statement; the summary is the
highest that f+1 members state. The exit status is 6 if fewer than a quorum are serving and execute blocks.
With a quorum, the command also compares the replicas' answers to a few reads, and names each member
whose answer is provably false. A proof of equivocation is shown only after its signatures are verified.`,
		Example: "  heptad status\n  heptad status --json",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, session *client.Session, call *invocation) error {
		status, err := session.GetStatus(ctx)
		if err != nil {
			return err
		}
		record := buildStatusRecord(ctx, session, status)
		if err := call.printResult(record, "%s", formatStatus(record)); err != nil {
			return err
		}
		if !status.HasQuorum {
			return addHint(fmt.Errorf("%w: fewer than %d of %d replicas are serving", client.ErrNoQuorum, status.QuorumSize, status.VoterCount),
				"%s", selectNoQuorumHint(status.Members))
		}
		if count := countProgressingVoters(status); count < status.QuorumSize {
			return addHint(fmt.Errorf("%w: %d of %d replicas execute blocks, expected %d", client.ErrNoQuorum, count, status.VoterCount, status.QuorumSize),
				"Check the disks of the stalled replicas, and the links between the replicas.")
		}
		return nil
	})
}

func selectNoQuorumHint(members []client.MemberStatus) string {
	for _, member := range members {
		if hasVersionMismatch(member.Error) {
			return versionMismatchHint
		}
	}
	return "Start the replicas that are unreachable, or check the network path to them."
}

func countProgressingVoters(status client.ClusterStatus) (count int) {
	for _, member := range status.Members {
		if member.Standing == client.StandingVoter && member.IsServing && !member.IsStalled {
			count++
		}
	}
	return count
}

func buildStatusRecord(ctx context.Context, session *client.Session, status client.ClusterStatus) statusRecord {
	record := statusRecord{ClusterStatus: status, ownCompany: session.GetCompany()}
	if !status.HasQuorum {
		record.CheckError = client.ErrNoQuorum.Error()
	} else if err := session.CheckMembers(ctx); err != nil {
		record.CheckError = err.Error()
	} else if governance, err := session.GetGovernance(ctx); err == nil {
		record.ProtocolVersion = governance.ProtocolVersion
		for _, proposal := range governance.Proposals {
			isAgainst := slices.Contains(proposal.AffectedCompanies, record.ownCompany) &&
				!slices.Contains(proposal.Approvers, record.ownCompany)
			record.Proposals = append(record.Proposals, pendingProposalRecord{proposal, isAgainst})
		}
		record.EscrowRequests = listOpenEscrowRequests(ctx, session)
		if supported := findCommonProtocolVersion(status.Members); supported > record.ProtocolVersion {
			record.DueProtocolVersion = supported
		}
	}
	counters := session.GetClient().GetMemberCounters()
	for index, member := range status.Members {
		if counts := counters[index]; member.Standing != client.StandingRemoved {
			record.Members = append(record.Members, memberStatusRecord{
				MemberStatus: member, IsLying: counts.IsLying(), OutvotedCount: counts.OutvotedCount, ForgedCount: counts.ForgedCount, LateCount: counts.LateCount,
			})
		}
	}
	return record
}

// findCommonProtocolVersion returns the highest version that all members' replicas support, or 0 if one is unreachable.
func findCommonProtocolVersion(members []client.MemberStatus) uint32 {
	version := uint32(math.MaxUint32)
	for _, member := range members {
		if member.Standing != client.StandingRemoved {
			version = min(version, member.MaxProtocolVersion)
		}
	}
	return version
}

func formatStatus(status statusRecord) string {
	var text, notes strings.Builder
	fmt.Fprintf(&text, "Epoch %d, view %d, primary %s, sequence %d, quorum %d of %d\nLog time is %+.1f s from this machine's clock\n\n",
		status.Epoch, status.View, status.Primary, status.Sequence, status.QuorumSize, status.VoterCount, status.LogTimeOffset.Seconds())
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "COMPANY\tADDRESS\tSTATE\tEPOCH\tVIEW\tLAG\tACTIVE KEY\tGENERATION\tCERTIFICATE\tCLOCK SKEW\tISSUER\tPROTOCOL\tRESPONSE TIME\tBUILD")
	for _, member := range status.Members {
		if member.IsReachable {
			issuerState := "down"
			if member.IsIssuerReachable {
				issuerState = "ok"
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%d\t%.12s\t%d\t%s\t%s\t%s\t%d\t%s\t%.64s\n", member.Company, member.Address, describeState(member),
				member.Epoch, member.View, member.Lag, cmp.Or(member.ActiveKey, "-"), member.KeyGeneration, member.CertificateTimeLeft.Round(time.Second),
				member.ClockSkew.Round(time.Millisecond), issuerState, member.MaxProtocolVersion, member.RoundTrip.Round(10*time.Microsecond), cmp.Or(member.Build, "-"))
		} else {
			fmt.Fprintf(table, "%s\t%s\tunreachable\t-\t-\t-\t%.12s\t%d\t-\t-\t-\t-\t-\t-\n", member.Company, member.Address, cmp.Or(member.ActiveKey, "-"), member.KeyGeneration)
			fmt.Fprintf(&notes, "\n%s: %q", member.Company, member.Error)
		}
		if member.IsLying {
			fmt.Fprintf(&notes, "\n%s: LYING: of its answers to this command, %d contradict a quorum's for the same state and %d are forged",
				member.Company, member.OutvotedCount, member.ForgedCount)
		} else if member.LateCount > 0 {
			fmt.Fprintf(&notes, "\n%s: left %d reads of this command unanswered", member.Company, member.LateCount)
		}
		for _, alarm := range member.Alarms {
			// Quoted, so that a Byzantine replica cannot send control sequences to the terminal.
			fmt.Fprintf(&notes, "\n%s: alarm: %q", member.Company, alarm)
		}
		if member.HasDeferredRevocation {
			fmt.Fprintf(&notes, "\n%s: ALARM: an earlier release deferred the revocation of its key; revoke it again", member.Company)
		}
		if member.AwaitsKey {
			fmt.Fprintf(&notes, "\n%s: ALARM: its last key was revoked, and it has not installed new keys", member.Company)
		}
		if member.IsKeyOverdue {
			fmt.Fprintf(&notes, "\n%s: ALARM: its keys are older than two rotation intervals", member.Company)
		}
		if proof := member.Equivocation; proof != nil {
			fmt.Fprintf(&notes, "\n%s: PROOF: its key %.12s signed conflicting proposals in epoch %d, view %d. The signatures are verified; --json prints them",
				member.Company, proof.PublicKey, proof.Epoch, proof.View)
		}
	}
	notes.WriteString(formatSlowMembers(status.ClusterStatus))
	notes.WriteString(formatPendingProposals(status))
	for _, request := range status.EscrowRequests {
		notes.WriteString("\nEscrow " + formatEscrowRequest(request))
	}
	if status.DueProtocolVersion != 0 {
		fmt.Fprintf(&notes, "\nThe cluster runs protocol version %d, and every replica supports %d. "+
			"To switch, have %d companies run `heptad proposal protocol %[2]d`",
			status.ProtocolVersion, status.DueProtocolVersion, status.QuorumSize)
	}
	if status.CheckError != "" {
		fmt.Fprintf(&notes, "\nThe members' answers were not compared: %s", status.CheckError)
	}
	_ = table.Flush() // A strings.Builder does not fail.
	return strings.TrimSuffix(text.String()+notes.String(), "\n")
}

// formatPendingProposals starts each line with a line break.
func formatPendingProposals(status statusRecord) string {
	var text strings.Builder
	for _, proposal := range status.Proposals {
		label := "Pending proposal"
		if proposal.IsAgainstOwnCompany {
			label = "PROPOSAL AGAINST " + status.ownCompany
		}
		fmt.Fprintf(&text, "\n%s: %s, with %d of %d approvals (%s)", label, proposal.Description,
			len(proposal.Approvers), proposal.RequiredApprovalCount, strings.Join(proposal.Approvers, ", "))
	}
	return text.String()
}

func describeState(member memberStatusRecord) string {
	switch {
	case member.IsLying:
		return "lying"
	case member.Standing == client.StandingCandidate:
		return "candidate"
	case member.IsSuspended:
		return "suspended"
	case member.IsLeaving:
		return "stopping"
	case member.IsFetchingSnapshot:
		return "fetching snapshot"
	case member.IsRecovering:
		return "recovering"
	case member.IsServing && member.IsStalled:
		return "stalled"
	case member.IsServing:
		return "serving"
	case member.CertificateTimeLeft < 0:
		return "expired"
	default:
		return "starting"
	}
}
