package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
)

func newMemberCommand() *cobra.Command {
	return newGroupCommand("member", "Change the member list, rotate and revoke signing keys, and suspend members", append(newMemberListCommands(),
		newRotateCommand(), newRevokeKeyCommand(), newSafeToStopCommand(),
		newApprovalCommand((*client.Session).SuspendMember, "Suspended %s by its own decision",
			"Suspended %s by decision of f+1 companies", "Withdrew the approval to lift the suspension of %s",
			"Nothing changed: f+1 companies have already suspended %s", &cobra.Command{
				Use:   "suspend COMPANY",
				Short: "Lock a member out, or approve that",
				Long: `Lock a member out: it has no signing keys and counts as one of the f tolerated faults.

This takes effect at once for your own company, and otherwise when f+1 companies have run it.
At most f members can be suspended.`,
				Example: "  heptad member suspend org3",
			}),
		newApprovalCommand((*client.Session).LiftSuspension, "Lifted any suspension of %s by itself",
			"Lifted the suspension of %s by decision of f+1 companies", "Withdrew the approval to suspend %s",
			"Nothing changed: %s has no suspension by f+1 companies, and you have proposed none", &cobra.Command{
				Use:   "lift COMPANY",
				Short: "Lift a suspension, or approve that",
				Long: `Lift a suspension. The member then installs fresh signing keys and votes again.

A company lifts the suspension that it imposed on itself. One by f+1 companies needs f+1 to lift it.`,
				Example: "  heptad member lift org3",
			}))...)
}

func newRotateCommand() *cobra.Command {
	return newSessionCommand(&cobra.Command{
		Use:   "rotate",
		Short: "Make your company's replica replace its signing keys",
		Long: `Save a request that makes your company's replica replace both signing keys before the next
scheduled rotation. The key generation in "heptad status" increases when it has done so.

That takes about 2 s, and up to 20 s more with thousands of clients, which learn the new key one
after another so that no request is delayed. To end a leaked key at once, use "heptad member revoke".`,
		Example: "  heptad member rotate",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, session *client.Session, call *invocation) error {
		result, err := session.RotateMember(ctx)
		if err != nil {
			return err
		}
		return call.printWrite(result, "Requested new signing keys for %s", session.GetCompany())
	})
}

func newRevokeKeyCommand() *cobra.Command {
	return newSessionCommand(&cobra.Command{
		Use:   "revoke COMPANY",
		Short: "Revoke the active signing key of any member",
		Long: `Revoke the active signing key of a member. Any one company may do this. The standby key takes
over in the same step, and the member installs fresh keys.

A member's last key ends at once too. It then votes with an interim key from its issuer, which
this command revokes in turn. Use "heptad member suspend" to lock a member out.`,
		Example: "  heptad member revoke org3",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, session *client.Session, call *invocation) error {
		company := call.arguments[0]
		result, err := session.RevokeMemberKey(ctx, company)
		if err != nil {
			return err
		}
		return call.printWrite(result, "Revoked the active signing key of %s", company)
	})
}

// approvalRecord is the JSON form of a saved approval.
type approvalRecord struct {
	writeRecord
	IsDecided bool `json:"is_decided"`
	// IsWithdrawal reports that the command has only withdrawn the company's approval of the opposite.
	IsWithdrawal bool `json:"is_withdrawal,omitempty"`
}

// newApprovalCommand returns a command that saves this company's approval of a decision. An
// owner's decision and that of f+1 companies are independent (M9), so the output says which it was.
func newApprovalCommand(
	approve func(*client.Session, context.Context, string) (client.Approval, error),
	ownEffectFormat, jointEffectFormat, withdrawalFormat, unchangedFormat string, command *cobra.Command,
) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	return newSessionCommand(command, func(ctx context.Context, session *client.Session, call *invocation) error {
		company := call.arguments[0]
		approval, err := approve(session, ctx, company)
		if err != nil {
			return err
		}
		record := approvalRecord{writeRecord: buildWriteRecord(approval.WriteResult), IsDecided: approval.IsDecided}
		record.Version = 0 // The client counts approvals in this field, which is no version.
		if !approval.IsDecided {
			return call.printResult(record, "Saved the approval of %s. Not in effect yet: more companies must run `%s %s`",
				session.GetCompany(), command.CommandPath(), company)
		}
		effectFormat := jointEffectFormat
		switch {
		case company == session.GetCompany():
			effectFormat = ownEffectFormat
		case approval.IsUnchanged:
			effectFormat = unchangedFormat
		case approval.Version == 0: // A decision counts its approvals.
			record.IsWithdrawal, effectFormat = true, withdrawalFormat
		}
		return call.printResult(record, effectFormat+" (sequence %d)", company, record.Sequence)
	})
}
