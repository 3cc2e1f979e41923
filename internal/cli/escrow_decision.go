package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
)

const exampleRequestID = "3f1c9a0be2d4477f8a65c0d1b7e39a42"

// newEscrowIDCommand returns a command that calls action with the ID in its argument, and prints the resulting request.
func newEscrowIDCommand(
	command *cobra.Command, action func(*client.Session, context.Context, string) (client.EscrowRequest, error),
) *cobra.Command {
	command.Args, command.Example = cobra.ExactArgs(1), "  heptad escrow "+command.Name()+" "+exampleRequestID
	return newEscrowSessionCommand(command, func(ctx context.Context, session *client.Session, call *invocation) error {
		request, err := action(session, ctx, call.arguments[0])
		if err != nil {
			return err
		}
		return call.printResult(request, "%s", formatEscrowRequest(request))
	})
}

func newEscrowShowCommand() *cobra.Command {
	return newEscrowIDCommand(&cobra.Command{
		Use: "show ID", Short: "Show a request's secret, requester, reason, expiry and votes",
	}, (*client.Session).GetEscrowRequest)
}

func newEscrowRefuseCommand() *cobra.Command {
	return newEscrowIDCommand(&cobra.Command{
		Use: "refuse ID", Short: "Refuse a request for your company",
		Long: `Refuse a request for your company. That is final, and replaces its approval until the decision.
It is no veto: the request closes only when too few approvers remain.`,
	}, (*client.Session).RefuseEscrowRequest)
}

func newEscrowCancelCommand() *cobra.Command {
	return newEscrowIDCommand(&cobra.Command{
		Use: "cancel ID", Short: "Close a request of your company that is not decided",
	}, (*client.Session).CancelEscrowRequest)
}

func newEscrowApproveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "approve ID",
		Short: "Approve a request for your company",
		Long: `Sign your company's approval of a request. An approval counts once per company. On a terminal, the
command first shows the request and asks. The ID is a digest of what it shows, so a script can rely on
an earlier "heptad escrow show".`,
		Example: "  heptad escrow approve " + exampleRequestID,
		Args:    cobra.ExactArgs(1),
	}
	isConfirmed := command.Flags().Bool("yes", false, "do not ask on a terminal")
	return newEscrowClientCommand(command, func(call *invocation) error {
		if !*isConfirmed && isInteractive() {
			if err := call.runSession(confirmEscrowApproval); err != nil {
				return err
			}
		}
		return call.runSession(func(ctx context.Context, session *client.Session, call *invocation) error {
			request, err := session.ApproveEscrowRequest(ctx, call.arguments[0])
			if err != nil {
				return err
			}
			return call.printResult(request, "%s", formatEscrowRequest(request))
		})
	})
}

func confirmEscrowApproval(ctx context.Context, session *client.Session, call *invocation) error {
	request, err := session.GetEscrowRequest(ctx, call.arguments[0])
	if err != nil {
		return err
	}
	if !askConfirmation(call, formatEscrowRequest(request)+"\nApprove it for "+session.GetCompany()+"?") {
		return addHint(errors.New("the approval was not confirmed"),
			"Nothing was signed. `heptad escrow refuse %s` logs a refusal.", request.ID)
	}
	return nil
}

// escrowValueRecord is the JSON form of a released value. Value is absent if the bytes are not UTF-8.
type escrowValueRecord struct {
	Name        string  `json:"name"`
	Version     uint64  `json:"version"`
	Value       *string `json:"value,omitempty"`
	ValueBase64 []byte  `json:"value_base64"`
}

func newEscrowGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get ID",
		Short: "Print the value that a request has released",
		Long: `Print the bytes of the value. The exit status is 5 until the request is approved and its delay has ended.
The command then waits for the issuers' shares. It needs the key that "heptad escrow request" has stored,
and can be repeated until the request expires.`,
		Example: "  heptad escrow get " + exampleRequestID + " > settlement.key",
		Args:    cobra.ExactArgs(1),
	}
	keys := addKeyDirectoryFlag(command)
	return newEscrowSessionCommand(command, func(ctx context.Context, session *client.Session, call *invocation) error {
		request, err := session.GetEscrowRequest(ctx, call.arguments[0])
		if err != nil {
			return err
		}
		keys.removeKeys(call, request)
		key, keyErr := keys.loadKey(call, request)
		if keyErr != nil && !errors.Is(keyErr, os.ErrNotExist) {
			return keyErr
		}
		value, err := session.GetEscrowValue(ctx, request.ID, key)
		if err != nil && keyErr != nil && request.Status == client.EscrowDecided && request.Action == "release" {
			return addHint(fmt.Errorf("%w: %w", err, keyErr), "Run the command where the request was made, or pass --key-dir.")
		} else if errors.Is(err, client.ErrNoQuorum) {
			return addHint(err, "Check `heptad status`, or raise --timeout. An issuer that withholds its share logs the cause.")
		} else if err != nil {
			return err
		}
		if !call.isJSON {
			return call.printExactBytes(value)
		}
		record := escrowValueRecord{Name: request.Name, Version: request.Version, ValueBase64: append([]byte{}, value...)}
		if utf8.Valid(value) {
			record.Value = new(string(value))
		}
		return call.printResult(record, "")
	})
}
