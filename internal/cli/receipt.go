package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
)

func newReceiptCommand() *cobra.Command {
	return newGroupCommand("receipt", "Verify the receipt of a write", newVerifyReceiptCommand())
}

func newVerifyReceiptCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify FILE|-",
		Short: "Verify the signatures and the Merkle path of a receipt",
		Long: `Verify that a quorum of members signed the outcome in a receipt from "heptad kv put --receipt".

This needs no running cluster, and is then only as good as the signing keys of the receipt's epoch.
--online also confirms by a quorum read that this epoch was in force at the receipt's sequence number.`,
		Example: "  heptad receipt verify receipt.json\n  heptad receipt verify receipt.json --online --json",
		Args:    cobra.ExactArgs(1),
	}
	isOnline := command.Flags().Bool("online", false, "also check the receipt's epoch against the cluster")
	return newClientCommand(command, func(call *invocation) error {
		content, err := call.readInput(call.arguments[0], client.MaxReceiptFileBytes)
		if err != nil {
			return err
		}
		// An offline check loads only the trust file, so that it works with an expired credential.
		trust, err := loadConfiguredTrust(call.configPath)
		if err != nil {
			return newConfigError(err)
		}
		info, err := client.VerifyReceiptFile(trust, content)
		if err == nil && *isOnline {
			err = call.runSession(func(ctx context.Context, session *client.Session, _ *invocation) error {
				return session.CheckReceiptEpoch(ctx, info)
			})
		}
		if err != nil {
			return err
		}
		if !*isOnline {
			warnOfUndatedSigners(command, info.UndatedSigners, "Verify it with --online.")
		}
		return call.printResult(info, "Valid receipt: outcome %s for %q at sequence %d in epoch %d, signed by %s",
			info.Outcome, info.Keys, info.RecordedSequence, info.Epoch, strings.Join(listSigners(info), ", "))
	})
}

// warnOfUndatedSigners states what a file proves if the certificates of these companies have no epoch claim (W3).
func warnOfUndatedSigners(command *cobra.Command, companies []string, advice string) {
	if len(companies) > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "Warning: the signing certificates of %s name no epoch, like those of v0.3.0 "+
			"and earlier. Retired keys from unrelated times could have signed this file. %s\n",
			strings.Join(companies, ", "), advice)
	}
}

func loadConfiguredTrust(configPath string) (*client.Trust, error) {
	clientConfig, err := config.LoadClient(configPath)
	if err != nil {
		return nil, err
	}
	return client.LoadTrust(clientConfig.TrustFile)
}
