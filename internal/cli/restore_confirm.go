package cli

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/backup"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/wire"
)

// trustChangeRecord is the JSON form of a hold, or of a change in a confirmation.
type trustChangeRecord struct {
	ID          string   `json:"id"`
	Description string   `json:"description"`
	Claimants   []string `json:"claimants,omitempty"`
}

func newTrustChangeRecord(change *wire.TrustChange, claimants []string) trustChangeRecord {
	return trustChangeRecord{ID: restore.ComputeHoldID(change), Description: describeChange(change), Claimants: claimants}
}

func describeChange(change *wire.TrustChange) string {
	if change.Basis == wire.TrustBasis_TRUST_BASIS_CLEARED {
		return "no longer " + restore.FormatChange(change)
	}
	return restore.FormatChange(change)
}

func formatTrustChanges(records []trustChangeRecord) string {
	var lines strings.Builder
	for _, record := range records {
		fmt.Fprintf(&lines, "%s  %s", record.ID, record.Description)
		if len(record.Claimants) > 0 {
			fmt.Fprintf(&lines, ", claimed by %s", strings.Join(record.Claimants, ", "))
		}
		lines.WriteString("\n")
	}
	return lines.String()
}

type rootAction func(ctx context.Context, call *invocation, confirmer *backup.Confirmer, session *client.Session) error

// newRootSessionCommand runs action in the session of a temporary operator that the company's root signs.
func newRootSessionCommand(command *cobra.Command, action rootAction) *cobra.Command {
	var rootPath string
	addRequiredFlag(command, &rootPath, "root", rootUsage)
	timeout := command.Flags().Duration("timeout", time.Minute, "how long to wait for the cluster")
	return newCompanyDirectoryCommand(command, func(call *invocation, company *backup.Company) error {
		confirmer, err := company.NewConfirmer(rootPath, time.Now())
		if err != nil {
			return err
		}
		directory := command.Flag("dir").Value.String()
		settings, err := config.LoadClient(filepath.Join(directory, provisioning.ClientConfigFile))
		if err != nil {
			return newConfigError(err)
		}
		trust, err := client.LoadTrust(settings.TrustFile)
		if err != nil {
			return newConfigError(err)
		}
		host, err := client.New(trust, client.Options{ReplicaAddresses: settings.DialAddresses})
		if err != nil {
			return newConfigError(err)
		}
		defer host.Close()
		session, err := host.NewSession(client.SessionConfig{
			Credential: confirmer.GetCredential(), IssuerAddress: settings.IssuerAddress.String(),
		})
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		return action(ctx, call, confirmer, session)
	})
}

func newListHoldsCommand() *cobra.Command {
	return newRootSessionCommand(&cobra.Command{
		Use:   "holds",
		Short: "List the company's holds in the restored cluster",
		Long: `List the withdrawals of trust that the restore could not verify, and whether the company has confirmed.
Each hold denies access until "heptad restore confirm --clear" ends it.`,
		Example: "  heptad restore holds --dir org1 --root offline/root.pem",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, call *invocation, confirmer *backup.Confirmer, session *client.Session) error {
		list, err := backup.ListHolds(ctx, session)
		if err != nil {
			return err
		}
		unsent, err := confirmer.ListUnsentWithdrawals(ctx, session, list)
		if err != nil {
			return err
		}
		holds, status := []trustChangeRecord{}, "has confirmed the restore"
		for _, hold := range list.Holds {
			holds = append(holds, newTrustChangeRecord(hold.Change, hold.Claimants))
		}
		if !list.IsConfirmed {
			status = "has no access until it runs `heptad restore confirm`"
		}
		if len(unsent) > 0 {
			status = "needs no confirmation for its access"
		}
		err = call.printResult(map[string]any{"is_confirmed": list.IsConfirmed, "holds": holds},
			"%s%s has %d holds, and %s.", formatTrustChanges(holds), session.GetCompany(), len(holds), status)
		if err == nil && len(unsent) > 0 {
			return confirmer.NewUnsentError(unsent)
		}
		return err
	})
}

func newConfirmRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm",
		Short: "Confirm the company's trust in the restored cluster, and clear holds",
		Long: `Name the company's CAs, wrapping keys and withdrawals of trust with its root, once the restored cluster serves.
Until then a company that has not confirmed in its approval has no access. The withdrawals are those that "restore apply"
found on its disks, and those given here. Run it again to name another CA or to clear holds.`,
		Example: "  heptad restore confirm --dir org1 --root offline/root.pem",
		Args:    cobra.NoArgs,
	}
	var options backup.ConfirmOptions
	parseStatement, flags := addStatementFlags(command, &options.StatementOptions), command.Flags()
	flags.StringArrayVar(&options.ClearedIDs, "clear", nil,
		"the `ID` of a hold to end, or of a withdrawal to leave out; repeatable")
	flags.StringArrayVar(&options.ClearedClaimants, "clear-from", nil,
		"end the holds that only this `COMPANY` claims; repeatable")
	flags.BoolVar(&options.IsDryRun, "dry-run", false, "print the confirmation, but do not send it")
	return newRootSessionCommand(command,
		func(ctx context.Context, call *invocation, confirmer *backup.Confirmer, session *client.Session) error {
			if err := parseStatement(confirmer.GetMembers()); err != nil {
				return err
			}
			changes, err := confirmer.ConfirmTrust(ctx, session, options)
			if err != nil {
				return err
			}
			records, verb := []trustChangeRecord{}, "Confirmed"
			for _, change := range changes {
				records = append(records, newTrustChangeRecord(change, nil))
			}
			if options.IsDryRun {
				verb = "Would confirm"
			}
			return call.printResult(map[string]any{"changes": records},
				"%s%s the restore for %s.", formatTrustChanges(records), verb, session.GetCompany())
		})
}
