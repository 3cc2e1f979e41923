package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
)

func newAdoptionCommand() *cobra.Command {
	return newGroupCommand("adoption", "Take over the secret IDs that clients have from a running Vault",
		newStartAdoptionCommand(), newAddAdoptionCommand(), newAdoptionStatusCommand(), newStopAdoptionCommand())
}

// explainAdoptionError is explainAppRoleError for a command that needs a running adoption.
func explainAdoptionError(err error) error {
	switch {
	case errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrRoleNotFound):
		return addHint(err, "`heptad workload adoption start` begins an adoption, for roles with Vault's name and role ID.")
	case errors.Is(err, client.ErrInvalid) && strings.Contains(err.Error(), "Vault"):
		return addHint(err, "Check that each issuer reaches Vault's active node, and that the token is valid. "+
			"`heptad workload adoption start` replaces both, and `adoption stop --force` needs no Vault.")
	}
	return explainAppRoleError(err)
}

func newStartAdoptionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "start",
		Short: "Have the issuers adopt each of Vault's secret IDs at its first login",
		Long: `Store Vault's address and token, encrypted, for your company's issuers. Vault cannot export a secret ID, so an
issuer asks it about each unknown one at its first login, and copies it with its expiry and remaining uses. One with
limited uses is then destroyed in Vault. Repeat the command to replace the address or the token.

Under auth/MOUNT/role/+/, the token needs read on role-id, list on secret-id, and update on secret-id/lookup,
secret-id/destroy and secret-id-accessor/lookup. Nothing renews it.`,
		Example: "  heptad workload adoption start --address https://vault.example:8200 --token-file vault-token",
		Args:    cobra.NoArgs,
	}
	options := addVaultFlags(command)
	return newClientCommand(command, func(call *invocation) error {
		vault, err := options.buildClient(call)
		if err != nil {
			return err
		}
		return call.runSession(func(ctx context.Context, session *client.Session, call *invocation) error {
			expiryTime, err := session.StartAdoption(ctx, client.VaultServer{
				Address: vault.Address.String(), Token: vault.Token, Namespace: vault.Namespace,
				CACertificates: vault.CACertificates,
			})
			if err != nil {
				return explainAdoptionError(err)
			}
			record := struct {
				TokenExpiresAt time.Time `json:"token_expires_at,omitzero"`
			}{expiryTime}
			end := "`heptad workload adoption stop`"
			if !expiryTime.IsZero() {
				end += ", or until the token expires at " + expiryTime.Format(time.RFC3339)
			}
			return call.printResult(record, "The issuers adopt secret IDs from %s until %s", vault.Address.Redacted(), end)
		})
	})
}

func newAddAdoptionCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:     "add [MOUNT/]ROLE SECRET_ID_FILE|-",
		Short:   "Adopt one secret ID now, for a client that logs in rarely",
		Example: "  heptad workload adoption add billing secret-id",
		Args:    cobra.ExactArgs(2),
	}, func(call *invocation) error {
		secretID, err := readCredentialText(call, call.arguments[1])
		if err != nil {
			return err
		}
		return call.runSession(func(ctx context.Context, session *client.Session, call *invocation) error {
			info, err := session.AdoptSecretID(ctx, call.arguments[0], secretID)
			if err != nil {
				return explainAdoptionError(err)
			}
			return call.printResult(info, "%s", formatLimits(info))
		})
	})
}

// adoptionStatus is the result of `workload adoption status`.
type adoptionStatus struct {
	UnadoptedCount int `json:"unadopted_count"`
	// Accessors has up to 1,000 for each role.
	Accessors map[string][]string `json:"accessors"`
	text      string
}

// readAdoptionStatus applies --timeout to each role.
func readAdoptionStatus(ctx context.Context, session *client.Session, call *invocation) (adoptionStatus, error) {
	status := adoptionStatus{Accessors: map[string][]string{}}
	names, err := collectAppRoleNames(session.ListAppRoles(ctx, ""))
	if err != nil {
		return status, explainAppRoleError(err)
	}
	var text strings.Builder
	for _, name := range names {
		ctx, cancel := context.WithTimeout(call.command.Context(), call.timeout)
		accessors, count, err := session.ListUnadoptedAccessors(ctx, name)
		if cancel(); err != nil && !errors.Is(err, client.ErrRoleNotFound) {
			return status, explainAdoptionError(err)
		}
		if status.UnadoptedCount += count; count > 0 {
			status.Accessors[name] = accessors
		}
		for _, accessor := range accessors {
			fmt.Fprintf(&text, "%s %q\n", name, accessor)
		}
	}
	status.text = fmt.Sprintf("%sSecret IDs that only Vault has: %d", text.String(), status.UnadoptedCount)
	return status, nil
}

func newAdoptionStatusCommand() *cobra.Command {
	return newSessionCommand(&cobra.Command{
		Use:     "status",
		Short:   "List the secret IDs that only Vault has",
		Long:    "List the role and accessor of each secret ID that only Vault has. The exit status is 4 if there is one.",
		Example: "  heptad workload adoption status",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, session *client.Session, call *invocation) error {
		status, err := readAdoptionStatus(ctx, session, call)
		if err == nil {
			err = call.printResult(status, "%s", status.text)
		}
		if err == nil && status.UnadoptedCount > 0 {
			return commandExitError{status: exitConflict}
		}
		return err
	})
}

func newStopAdoptionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "stop",
		Short:   "End the adoption, and purge Vault's token",
		Long:    "End the adoption, and purge Vault's token. It fails with exit status 4 while only Vault has a secret ID.",
		Example: "  heptad workload adoption stop",
		Args:    cobra.NoArgs,
	}
	isForced := command.Flags().Bool("force", false, "do not ask Vault; the secret IDs that only it has stop working")
	return newSessionCommand(command, func(ctx context.Context, session *client.Session, call *invocation) error {
		if !*isForced {
			status, err := readAdoptionStatus(ctx, session, call)
			if err != nil {
				return err
			}
			if status.UnadoptedCount > 0 {
				return addHint(fmt.Errorf("%w: secret IDs that only Vault has: %d", client.ErrConflict, status.UnadoptedCount),
					"`heptad workload adoption status` lists them. Wait for their logins, or pass --force.")
			}
		}
		ctx, cancel := context.WithTimeout(command.Context(), call.timeout)
		defer cancel()
		if err := session.StopAdoption(ctx); err != nil {
			return explainAdoptionError(err)
		}
		return call.printResult(struct{}{}, "The adoption has ended. The issuers no longer call Vault")
	})
}
