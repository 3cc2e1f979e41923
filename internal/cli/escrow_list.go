package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
)

func newEscrowListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "List the escrowed secrets and the requests that have not expired",
		Long: `List the escrowed secrets of all companies, and the requests that have not expired. A secret is marked
WEAKENED if a removed company, or a replaced wrapping key, can open one of its shares.`,
		Example: "  heptad escrow list\n  heptad escrow list --json",
		Args:    cobra.NoArgs,
	}
	keys := addKeyDirectoryFlag(command)
	return newEscrowSessionCommand(command, func(ctx context.Context, session *client.Session, call *invocation) error {
		list, err := session.ListEscrow(ctx)
		if err != nil {
			return err
		}
		keys.removeKeys(call, list.Requests...)
		lines := []string{fmt.Sprintf("Escrowed secrets: %d", len(list.Secrets))}
		for _, secret := range list.Secrets {
			lines = append(lines, formatEscrowSecret(secret))
		}
		lines = append(lines, fmt.Sprintf("\nRequests: %d", len(list.Requests)))
		for _, request := range list.Requests {
			lines = append(lines, formatEscrowRequest(request))
		}
		return call.printResult(list, "%s", strings.Join(lines, "\n"))
	})
}

// listOpenEscrowRequests returns nothing to a workload, and under an earlier protocol version.
func listOpenEscrowRequests(ctx context.Context, session *client.Session) []client.EscrowRequest {
	list, _ := session.ListEscrow(ctx)
	return slices.DeleteFunc(list.Requests, func(request client.EscrowRequest) bool { return !request.IsOpen() })
}

// formatCompanyLine returns nothing without companies, and otherwise starts with a line break.
func formatCompanyLine(label string, companies []string) string {
	if len(companies) == 0 {
		return ""
	}
	return "\n  " + label + ": " + strings.Join(companies, ", ")
}

func formatEscrowPolicy(policy client.EscrowPolicy) string {
	formatCompanies := func(companies []string) string { return cmp.Or(strings.Join(companies, ", "), "any company") }
	return fmt.Sprintf("%d approvals from %s; delay %s; requests from %s",
		policy.ApprovalCount, formatCompanies(policy.Approvers), policy.Delay, formatCompanies(policy.Requesters))
}

func formatEscrowSecret(secret client.EscrowSecret) string {
	return fmt.Sprintf("%s  version %d, %d of %d shares\n  policy: %s",
		secret.Name, secret.Version, secret.Threshold, len(secret.Holders), formatEscrowPolicy(secret.Policy)) +
		formatCompanyLine("released to", secret.ReleasedTo) +
		formatCompanyLine("WEAKENED by the shares of removed members", secret.RemovedHolders) +
		formatCompanyLine("WEAKENED by shares under replaced wrapping keys", secret.RekeyedHolders) +
		formatCompanyLine("INVALID shares", secret.InvalidHolders) +
		formatCompanyLine("shares not confirmed", secret.UnreportedHolders)
}

// formatEscrowRequest quotes the texts that another company has chosen.
func formatEscrowRequest(request client.EscrowRequest) string {
	text := fmt.Sprintf("request %s: %s %q version %d\n  requester: %s\n  reason: %q\n  expires: %s\n  policy: %s",
		request.ID, request.Action, request.Name, request.Version, request.Requester, request.Reason,
		request.ExpiresAt.Format(time.RFC3339), formatEscrowPolicy(request.Policy))
	if request.NewPolicy != nil {
		text += "\n  new policy: " + formatEscrowPolicy(*request.NewPolicy) +
			"\n  The decision erases the present value, and approvers cannot check the new one."
	}
	text += fmt.Sprintf("\n  status: %s, with %d of %d approvals",
		request.Status, len(request.ApprovedBy), request.RequiredApprovalCount)
	if request.Status == client.EscrowApproved && !request.DueAt.IsZero() {
		text += "; the delay ends at " + request.DueAt.Format(time.RFC3339)
	}
	return text + formatCompanyLine("approved by", request.ApprovedBy) +
		formatCompanyLine("refused by", request.RefusedBy) + formatCompanyLine("shares from", request.ReleasedBy)
}
