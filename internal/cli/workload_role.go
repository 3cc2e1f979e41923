package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/rolefile"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
)

// maxRoleFileBytes fits about 100,000 roles.
const maxRoleFileBytes = 32 << 20

func newRoleCommand() *cobra.Command {
	return newGroupCommand("role", "Manage AppRoles, by which workloads log in with a role ID and a secret ID",
		newCreateRoleCommand(), newUpdateRoleCommand(), newApplyRolesCommand(), newShowRoleCommand(),
		newListRolesCommand(), newDeleteRoleCommand())
}

// newAppRoleCommand is newSessionCommand with the next steps for the errors of AppRole calls.
func newAppRoleCommand(command *cobra.Command, action sessionAction) *cobra.Command {
	return newSessionCommand(command, func(ctx context.Context, session *client.Session, call *invocation) error {
		return explainAppRoleError(action(ctx, session, call))
	})
}

// explainAppRoleError replaces the default next steps, which concern keys.
func explainAppRoleError(err error) error {
	if _, hasHint := errors.AsType[hintedError](err); hasHint {
		return err
	}
	switch {
	case errors.Is(err, client.ErrOutcomeUnknown) || errors.Is(err, issuerapi.ErrUnavailable):
		return addHint(err, "Check that your company's issuer is running, and that `heptad status` shows a quorum. "+
			"The command can be repeated.")
	case errors.Is(err, client.ErrRoleNotFound):
		return addHint(err, "`heptad workload role list` prints the roles, and `heptad workload role create` adds one.")
	case errors.Is(err, client.ErrNotFound):
		return addHint(err, "It may have expired, or have been used or destroyed.")
	case errors.Is(err, client.ErrConflict):
		return addHint(err, "Nothing was changed. `heptad workload role show` prints a role, and `role update` changes it.")
	case errors.Is(err, client.ErrDenied):
		return addHint(err, "Use an operator, or have one run `heptad namespace grant` for the key that the error names.")
	}
	return err
}

// addRoleFlags defines the settings of role that can change.
func addRoleFlags(command *cobra.Command, role *client.AppRole) {
	flags := command.Flags()
	flags.StringVar(&role.Workload, "workload", "", "log in as the workload `NAME`")
	flags.StringArrayVar(&role.Groups, "group", nil, "put `GROUP` in each login's certificate; may be repeated")
	flags.DurationVar(&role.SecretIDTTL, "secret-id-ttl", 0,
		"default and longest lifetime of a new secret ID; 0 means no limit")
	flags.Int64Var(&role.SecretIDUseCount, "secret-id-uses", 0,
		"default and largest number of logins of a new secret ID; 0 means no limit")
	flags.DurationVar(&role.TokenTTL, "token-ttl", 0, "how long an agent's token lasts without a renewal; 0 selects 1h")
	flags.DurationVar(&role.TokenMaxTTL, "token-max-ttl", 0,
		"lifetime of a login's certificate; 0 selects 1h, or --token-ttl if that is longer")
}

func formatLimit[Limit int64 | time.Duration](limit Limit, zeroText string) string {
	if limit == 0 {
		return zeroText
	}
	return fmt.Sprint(limit)
}

func printRole(call *invocation, role client.AppRole) error {
	if role.Groups == nil {
		role.Groups = []string{}
	}
	return call.printResult(role,
		"Role:            %s\nRole ID:         %s\nWorkload:        %s\nGroups:          %s\nSecret ID TTL:   %s\n"+
			"Secret ID uses:  %s\nToken TTL:       %s\nToken max TTL:   %s",
		role.Name, cmp.Or(role.RoleID, "hidden"), role.Workload, cmp.Or(strings.Join(role.Groups, ", "), "none"),
		formatLimit(role.SecretIDTTL, "unlimited"), formatLimit(role.SecretIDUseCount, "unlimited"),
		formatLimit(role.TokenTTL, "default"), formatLimit(role.TokenMaxTTL, "default"))
}

func newCreateRoleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create [MOUNT/]ROLE --workload NAME",
		Short: "Create an AppRole, and print its role ID",
		Long: `Create an AppRole. Whoever has its role ID and one of its secret IDs logs in as the workload NAME, with that
workload's grants and those of its groups. An agent serves the login at auth/MOUNT/login, by default auth/approle/login.
The exit status is 4 if the role exists with other settings.`,
		Example: "  heptad workload role create billing --workload billing --secret-id-ttl 720h",
		Args:    cobra.ExactArgs(1),
	}
	var role client.AppRole
	addRoleFlags(command, &role)
	_ = command.MarkFlagRequired("workload") // Fails only for an undefined flag.
	command.Flags().StringVar(&role.RoleID, "role-id", "", "use `ID` in place of a random role ID")
	return newAppRoleCommand(command, func(ctx context.Context, session *client.Session, call *invocation) error {
		role.Name = call.arguments[0]
		created, err := session.CreateAppRole(ctx, role)
		if err != nil {
			return err
		}
		return printRole(call, created)
	})
}

func newUpdateRoleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "update [MOUNT/]ROLE",
		Short: "Change the settings of an AppRole",
		Long: `Change the settings that flags name. --group replaces all groups, and --group "" removes them. Existing
secret IDs keep their limits, and earlier logins their certificates.`,
		Example: "  heptad workload role update billing --group payments --secret-id-uses 1",
		Args:    cobra.ExactArgs(1),
	}
	var given client.AppRole
	addRoleFlags(command, &given)
	return newAppRoleCommand(command, func(ctx context.Context, session *client.Session, call *invocation) error {
		if len(given.Groups) == 1 && given.Groups[0] == "" {
			given.Groups = nil
		}
		role, err := session.UpdateAppRole(ctx, call.arguments[0], func(role *client.AppRole) {
			copyIfChanged(command, "workload", &role.Workload, given.Workload)
			copyIfChanged(command, "group", &role.Groups, given.Groups)
			copyIfChanged(command, "secret-id-ttl", &role.SecretIDTTL, given.SecretIDTTL)
			copyIfChanged(command, "secret-id-uses", &role.SecretIDUseCount, given.SecretIDUseCount)
			copyIfChanged(command, "token-ttl", &role.TokenTTL, given.TokenTTL)
			copyIfChanged(command, "token-max-ttl", &role.TokenMaxTTL, given.TokenMaxTTL)
		})
		if err != nil {
			return err
		}
		return printRole(call, role)
	})
}

func copyIfChanged[Value any](command *cobra.Command, flagName string, destination *Value, value Value) {
	if command.Flags().Changed(flagName) {
		*destination = value
	}
}

func newApplyRolesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "apply FILE",
		Short: "Create or update the AppRoles in a file",
		Long: "Create or update each AppRole in FILE, such as the one from `heptad access import-vault`. " +
			"It deletes no role,\nand can be repeated. --timeout applies to each role.",
		Example: "  heptad workload role apply approles.toml",
		Args:    cobra.ExactArgs(1),
	}
	var showsProgress bool
	addProgressFlag(command, &showsProgress)
	return newClientCommand(command, func(call *invocation) error {
		content, err := call.readInput(call.arguments[0], maxRoleFileBytes)
		if err != nil {
			return err
		}
		roles, err := rolefile.Decode(content)
		if err != nil {
			return newUsageError("%s: %w", call.arguments[0], err)
		}
		return call.runSession(func(_ context.Context, session *client.Session, call *invocation) error {
			addItem := startProgress("AppRoles", len(roles), showsProgress)
			for index, role := range roles {
				ctx, cancel := context.WithTimeout(command.Context(), call.timeout)
				_, err := session.PutAppRole(ctx, role)
				if cancel(); err != nil {
					err = fmt.Errorf("role %s, after %d of %d were applied: %w", role.Name, index, len(roles), err)
					return addHint(err, "Correct that cause, and repeat the command.")
				}
				addItem()
			}
			return call.printResult(map[string]int{"role_count": len(roles)}, "AppRoles applied: %d", len(roles))
		})
	})
}

func newShowRoleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "show [MOUNT/]ROLE",
		Short:   "Print an AppRole, or only its role ID",
		Example: "  heptad workload role show billing --role-id > role-id",
		Args:    cobra.ExactArgs(1),
	}
	showsOnlyRoleID := command.Flags().Bool("role-id", false, "print only the role ID")
	return newAppRoleCommand(command, func(ctx context.Context, session *client.Session, call *invocation) error {
		if *showsOnlyRoleID {
			roleID, err := session.GetRoleID(ctx, call.arguments[0])
			if err != nil {
				return err
			}
			return call.printResult(map[string]string{"role_id": roleID}, "%s", roleID)
		}
		role, err := session.GetAppRole(ctx, call.arguments[0])
		if err != nil {
			return err
		}
		return printRole(call, role)
	})
}

func collectAppRoleNames(sequence iter.Seq2[string, error]) ([]string, error) {
	names := []string{}
	for name, err := range sequence {
		if err != nil {
			return nil, err
		}
		names = append(names, name)
	}
	return names, nil
}

// printAppRoleNames prints one name per line.
func printAppRoleNames(call *invocation, sequence iter.Seq2[string, error]) error {
	names, err := collectAppRoleNames(sequence)
	if err != nil || (len(names) == 0 && !call.isJSON) {
		return err
	}
	return call.printResult(names, "%s", strings.Join(names, "\n"))
}

func newListRolesCommand() *cobra.Command {
	return newAppRoleCommand(&cobra.Command{
		Use:     "list",
		Short:   "List your company's AppRoles",
		Example: "  heptad workload role list",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, session *client.Session, call *invocation) error {
		return printAppRoleNames(call, session.ListAppRoles(ctx, ""))
	})
}

func newDeleteRoleCommand() *cobra.Command {
	return newAppRoleCommand(&cobra.Command{
		Use:   "delete [MOUNT/]ROLE",
		Short: "Delete an AppRole, and destroy its secret IDs",
		Long: "Delete an AppRole, and destroy its secret IDs. Earlier logins last until their certificates expire;\n" +
			"`heptad workload revoke` ends them at once.",
		Example: "  heptad workload role delete billing",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, session *client.Session, call *invocation) error {
		name := call.arguments[0]
		if err := session.DeleteAppRole(ctx, name); err != nil {
			return err
		}
		return call.printResult(map[string]string{"name": name}, "Deleted the role %s and its secret IDs", name)
	})
}
