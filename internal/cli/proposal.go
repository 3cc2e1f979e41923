package cli

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
)

const (
	maxDescriptionBytes = 1 << 20

	proposalHelp = `

This is your company's approval. The change takes effect when q companies have run the same command,
or "heptad proposal approve" with the ID that it prints.`
)

func newProposalCommand() *cobra.Command {
	return newGroupCommand("proposal", "List, approve and withdraw changes that need several companies",
		newListProposalsCommand(), newApproveCommand(), newWithdrawCommand(), newSetQuotaCommand(), newProtocolCommand())
}

// newChangeCommand returns a command that approves the change which buildChange makes of its arguments.
func newChangeCommand(command *cobra.Command, buildChange func(call *invocation) (client.ClusterChange, error)) *cobra.Command {
	command.Long += proposalHelp
	return newClientCommand(command, func(call *invocation) error {
		change, err := buildChange(call)
		if err != nil {
			return err
		}
		return call.runSession(func(ctx context.Context, session *client.Session, call *invocation) error {
			return approveChange(ctx, session, call, change)
		})
	})
}

// proposalRecord is the JSON form of a saved approval of a change.
type proposalRecord struct {
	approvalRecord
	ID            string `json:"id"`
	Description   string `json:"description"`
	ApprovalCount uint64 `json:"approval_count"`
}

func approveChange(ctx context.Context, session *client.Session, call *invocation, change client.ClusterChange) error {
	approval, err := session.ApproveChange(ctx, change)
	if err != nil {
		return err
	}
	record := proposalRecord{
		approvalRecord: approvalRecord{writeRecord: buildWriteRecord(approval.WriteResult), IsDecided: approval.IsDecided},
		ID:             change.GetID(), Description: change.String(), ApprovalCount: approval.Version,
	}
	record.Version = 0
	if approval.IsDecided {
		return call.printResult(record, "Decided by %d companies at sequence %d: %s", record.ApprovalCount, record.Sequence, change)
	}
	return call.printResult(record, "Saved approval %d of the proposal to %s\nNot in effect yet: more companies must run `heptad proposal approve %s`", record.ApprovalCount, change, record.ID)
}

func newListProposalsCommand() *cobra.Command {
	return newSessionCommand(&cobra.Command{
		Use:     "list",
		Short:   "List the proposals that await a decision",
		Long:    "List the proposals that await a decision. Each decision voids all other proposals.",
		Example: "  heptad proposal list",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, session *client.Session, call *invocation) error {
		governance, err := session.GetGovernance(ctx)
		if err != nil {
			return err
		}
		lines := []string{fmt.Sprintf("Pending proposals: %d", len(governance.Proposals))}
		for _, proposal := range governance.Proposals {
			lines = append(lines, fmt.Sprintf("%s  %s\n  %d of %d approvals: %s",
				proposal.ID, proposal.Description, len(proposal.Approvers), proposal.RequiredApprovalCount, strings.Join(proposal.Approvers, ", ")))
		}
		return call.printResult(governance.Proposals, "%s", strings.Join(lines, "\n"))
	})
}

func newApproveCommand() *cobra.Command {
	return newSessionCommand(&cobra.Command{
		Use:     "approve ID",
		Short:   "Approve a pending proposal",
		Long:    "Approve a pending proposal. Its ID is a digest of the whole change, including any root certificate.",
		Example: "  heptad proposal approve 3f1c9a0be2d4477f8a65c0d1b7e39a42",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, session *client.Session, call *invocation) error {
		proposal, err := session.GetProposal(ctx, call.arguments[0])
		if err != nil {
			return err
		}
		return approveChange(ctx, session, call, proposal.Change)
	})
}

func newWithdrawCommand() *cobra.Command {
	return newSessionCommand(&cobra.Command{
		Use:     "withdraw ID",
		Short:   "Withdraw your company's approval of a proposal",
		Example: "  heptad proposal withdraw 3f1c9a0be2d4477f8a65c0d1b7e39a42",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, session *client.Session, call *invocation) error {
		proposal, err := session.GetProposal(ctx, call.arguments[0])
		if err != nil {
			return err
		}
		result, err := session.WithdrawApproval(ctx, proposal.Change)
		if err != nil {
			return err
		}
		return call.printWrite(result, "Withdrew the approval of %s to %s", session.GetCompany(), proposal.Change)
	})
}

func newProtocolCommand() *cobra.Command {
	return newChangeCommand(&cobra.Command{
		Use:   "protocol VERSION",
		Short: "Approve the switch to a later protocol version",
		Long: `Approve the switch to a later protocol version, which your own replica must already support.
Every replica that does not support it stops. There is no way back.`,
		Example: "  heptad proposal protocol 2",
		Args:    cobra.ExactArgs(1),
	}, func(call *invocation) (client.ClusterChange, error) {
		version, err := strconv.ParseUint(call.arguments[0], 10, 32)
		if err != nil {
			return client.ClusterChange{}, newUsageError("VERSION is %q, expected a positive integer", call.arguments[0])
		}
		return client.NewProtocolChange(uint32(version)), nil
	})
}

func newSetQuotaCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "quota COMPANY",
		Short:   "Approve a new quota for a company",
		Long:    "Approve a new quota for a company. An omitted limit is unchanged, and 0 selects its default.",
		Example: "  heptad proposal quota org3 --max-keys 2000000",
		Args:    cobra.ExactArgs(1),
	}
	var quota client.Quota
	command.Flags().Uint64Var(&quota.MaxBytes, "max-bytes", 0, "stored bytes")
	command.Flags().Uint64Var(&quota.MaxKeys, "max-keys", 0, "stored keys")
	command.Flags().Uint64Var(&quota.MaxRequestsPerSecond, "max-requests-per-second", 0, "requests at each replica")
	command.Flags().Uint64Var(&quota.MaxWorkPerSecond, "max-work-per-second", 0, "execution work")
	return newChangeCommand(command, func(call *invocation) (client.ClusterChange, error) {
		getIfSet := func(name string, limit *uint64) *uint64 {
			if command.Flags().Changed(name) {
				return limit
			}
			return nil
		}
		update := client.QuotaUpdate{
			MaxBytes:             getIfSet("max-bytes", &quota.MaxBytes),
			MaxKeys:              getIfSet("max-keys", &quota.MaxKeys),
			MaxRequestsPerSecond: getIfSet("max-requests-per-second", &quota.MaxRequestsPerSecond),
			MaxWorkPerSecond:     getIfSet("max-work-per-second", &quota.MaxWorkPerSecond),
		}
		if update == (client.QuotaUpdate{}) {
			return client.ClusterChange{}, newUsageError("no limit is given; pass --max-keys 0, for example, for that default")
		}
		return client.NewQuotaUpdate(call.arguments[0], update), nil
	})
}
