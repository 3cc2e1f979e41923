package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

const (
	// shareReportTimeout exceeds the longest interval between an issuer's polls.
	shareReportTimeout  = 5 * time.Second
	shareReportInterval = 100 * time.Millisecond
)

func newEscrowCommand() *cobra.Command {
	return newGroupCommand("escrow", "Hold secrets that no company can read alone, and release them after approvals",
		newEscrowPutCommand(), newEscrowRequestCommand(), newEscrowApproveCommand(), newEscrowGetCommand(),
		newEscrowListCommand(), newEscrowShowCommand(), newEscrowRefuseCommand(), newEscrowCancelCommand(),
		newEscrowReplaceCommand(), newEscrowDestroyCommand())
}

// newEscrowClientCommand is newClientCommand with the next steps for escrow's errors. The general ones concern grants.
func newEscrowClientCommand(command *cobra.Command, run func(call *invocation) error) *cobra.Command {
	return newClientCommand(command, func(call *invocation) error {
		err := run(call)
		_, hasHint := errors.AsType[hintedError](err)
		switch {
		case hasHint || errors.Is(err, client.ErrOutcomeUnknown):
			return err
		case errors.Is(err, client.ErrEscrowPending):
			return addHint(err, "Nothing is released yet. `heptad escrow show %s` shows the approvals.", call.arguments[0])
		case errors.Is(err, client.ErrEscrowInconsistent):
			return addHint(err, "No request can release this version. Replace it with `heptad escrow replace`.")
		case errors.Is(err, client.ErrDenied), errors.Is(err, client.ErrNotFound):
			return addHint(err, "`heptad escrow list` shows an operator the secrets, their policies and the requests.")
		default:
			return err
		}
	})
}

func newEscrowSessionCommand(command *cobra.Command, action sessionAction) *cobra.Command {
	return newEscrowClientCommand(command, func(call *invocation) error { return call.runSession(action) })
}

// addPolicyFlags returns a function that applies to a policy the flags that the command line has.
func addPolicyFlags(command *cobra.Command) func(client.EscrowPolicy) client.EscrowPolicy {
	flags := command.Flags()
	count := flags.Int("approvals", 0, "require the approvals of `K` companies, at least 2")
	delay := flags.Duration("delay", 0, "wait `DURATION` after the last required approval")
	approvers := flags.StringSlice("approver", nil, "let only this `COMPANY` approve; repeatable (default: every company)")
	requesters := flags.StringSlice("requester", nil,
		"let only this `COMPANY` make requests; repeatable (default: every company)")
	hideFlagErrors(command)
	return func(policy client.EscrowPolicy) client.EscrowPolicy {
		if flags.Changed("approvals") {
			policy.ApprovalCount = *count
		}
		if flags.Changed("delay") {
			policy.Delay = *delay
		}
		if flags.Changed("approver") {
			policy.Approvers = *approvers
		}
		if flags.Changed("requester") {
			policy.Requesters = *requesters
		}
		return policy
	}
}

// readEscrowValue returns the second argument, or standard input for "-".
func readEscrowValue(call *invocation) ([]byte, error) {
	if call.arguments[1] == standardInputName {
		return call.readInput(standardInputName, client.MaxEscrowValueBytes)
	}
	return []byte(call.arguments[1]), nil
}

func newEscrowPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put KEY VALUE|- --approvals K",
		Short: "Create an escrowed secret",
		Long: `Encrypt a value of up to 64 KiB, and split its key among the issuers of all companies. KEY is
COMPANY/NAMESPACE/NAME with your own company. Escrowed secrets are separate from those of "heptad kv",
and no grant applies to them. Releasing, replacing or destroying one needs K companies' approvals.

"-" reads standard input, byte for byte. The command waits up to 5 s for the issuers to confirm their shares.`,
		Example: `  heptad escrow put org1/default/settlement-key - --approvals 4 < settlement.key
  heptad escrow put org1/default/recovery-code - --approvals 5 --delay 24h --requester org1 < code`,
		Args: cobra.ExactArgs(2),
	}
	applyFlags := addPolicyFlags(command)
	_ = command.MarkFlagRequired("approvals") // Fails only for an undefined flag.
	return newEscrowClientCommand(command, func(call *invocation) error {
		value, err := readEscrowValue(call)
		if err != nil {
			return err
		}
		return call.runSession(func(ctx context.Context, session *client.Session, call *invocation) error {
			name := call.arguments[0]
			result, err := session.PutEscrow(ctx, name, value, applyFlags(client.EscrowPolicy{}))
			if errors.Is(err, client.ErrConflict) {
				return addHint(err, "Nothing was changed. `heptad escrow replace` requests a new value for an existing secret.")
			} else if err != nil {
				return err
			}
			warnOfEscrowRisks(call, waitForShareReports(ctx, session, name))
			return call.printWrite(result, "Escrowed %s as version %d", name, result.Version)
		})
	})
}

// waitForShareReports returns the last description that it could read, or an empty one.
func waitForShareReports(ctx context.Context, session *client.Session, name string) (secret client.EscrowSecret) {
	ctx, cancel := context.WithTimeout(ctx, shareReportTimeout)
	defer cancel()
	for {
		latest, err := session.GetEscrowSecret(ctx, name)
		if err != nil {
			return secret
		}
		if secret = latest; len(secret.UnreportedHolders) == 0 {
			return secret
		}
		time.Sleep(shareReportInterval)
	}
}

func warnOfEscrowRisks(call *invocation, secret client.EscrowSecret) {
	diagnostics := call.command.ErrOrStderr()
	if secret.Name == "" || len(secret.UnreportedHolders)+len(secret.InvalidHolders) > 0 {
		fmt.Fprintf(diagnostics, "Warning: not every issuer has confirmed its share (no report: %v, invalid: %v). "+
			"Keep your copy of the value until `heptad escrow list` names none.\n",
			secret.UnreportedHolders, secret.InvalidHolders)
	}
	if count := secret.Policy.ApprovalCount; count > 0 && count < secret.Threshold {
		fmt.Fprintf(diagnostics, "Warning: %d companies can approve a release to themselves. The cluster tolerates %d "+
			"faulty ones, and the shares resist %d.\n",
			count, membership.ComputeFaultCount(len(secret.Holders)), secret.Threshold-1)
	}
}

func addRequestFlags(command *cobra.Command) *client.EscrowRequestOptions {
	options := &client.EscrowRequestOptions{}
	addRequiredFlag(command, &options.Reason, "reason", "one line of `TEXT` that every company sees")
	command.Flags().DurationVar(&options.Lifetime, "ttl", 0,
		"let the request expire after `DURATION` (default: the policy's delay plus 24h)")
	return options
}

// printNewRequest prints only the ID to a pipe.
func printNewRequest(call *invocation, request client.EscrowRequest, err error) error {
	if err != nil {
		return err
	}
	if _, isTerminal := call.command.OutOrStdout().(*escapingWriter); !isTerminal {
		return call.printResult(request, "%s", request.ID)
	}
	return call.printResult(request, "%s\n%d companies must run `heptad escrow approve %s`",
		formatEscrowRequest(request), request.RequiredApprovalCount, request.ID)
}

func newEscrowRequestCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "request KEY --reason TEXT",
		Short: "Request the value of an escrowed secret",
		Long: `Log a request for the value, and print its ID. The request counts as no approval.

The command creates a key for this request, and stores it in --key-dir. Only that key can use the released
shares, so run "heptad escrow get" on this machine. Protect the file like the secret itself.`,
		Example: `  heptad escrow request org1/default/settlement-key --reason "Restore the settlement service" --ttl 4h`,
		Args:    cobra.ExactArgs(1),
	}
	options, keys := addRequestFlags(command), addKeyDirectoryFlag(command)
	return newEscrowSessionCommand(command, func(ctx context.Context, session *client.Session, call *invocation) error {
		keys.removeKeys(call)
		options.SaveKey = func(request client.EscrowRequest, key *client.EscrowKey) error {
			return keys.saveKey(call, request, key)
		}
		request, _, err := session.RequestEscrowRelease(ctx, call.arguments[0], *options)
		return printNewRequest(call, request, err)
	})
}

func newEscrowReplaceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replace KEY VALUE|- --reason TEXT",
		Short: "Request a new value or policy for an escrowed secret",
		Long: `Log a request to replace the value, and print its ID. The present policy decides. The decision erases
the earlier value, and voids all other requests for it.

The policy stays as it is, except for the flags that you pass. --approver "" and --requester "" allow every
company again.`,
		Example: `  heptad escrow replace org1/default/settlement-key - --reason "Yearly rotation" < settlement.key`,
		Args:    cobra.ExactArgs(2),
	}
	options, applyFlags := addRequestFlags(command), addPolicyFlags(command)
	return newEscrowClientCommand(command, func(call *invocation) error {
		value, err := readEscrowValue(call)
		if err != nil {
			return err
		}
		return call.runSession(func(ctx context.Context, session *client.Session, call *invocation) error {
			secret, err := session.GetEscrowSecret(ctx, call.arguments[0])
			if err != nil {
				return err
			}
			request, err := session.RequestEscrowReplacement(ctx, secret.Name, value, applyFlags(secret.Policy), *options)
			return printNewRequest(call, request, err)
		})
	})
}

func newEscrowDestroyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "destroy KEY --reason TEXT",
		Short:   "Request the destruction of an escrowed secret",
		Long:    "Log a request to destroy the secret, and print its ID. It needs the same approvals as a release.",
		Example: `  heptad escrow destroy org1/default/settlement-key --reason "The service is retired"`,
		Args:    cobra.ExactArgs(1),
	}
	options := addRequestFlags(command)
	return newEscrowSessionCommand(command, func(ctx context.Context, session *client.Session, call *invocation) error {
		request, err := session.RequestEscrowDestruction(ctx, call.arguments[0], *options)
		return printNewRequest(call, request, err)
	})
}
