package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/cli/vaultaccess"
	"github.com/rivenmoor/heptad/internal/server/leases"
)

const leaseConnectionHelp = "Each connection's key, COMPANY/NAMESPACE-keys/connections/NAME, must hold the " +
	"administrator's URL."

func newPutLeaseRoleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put-role COMPANY/NAMESPACE ROLE --connection NAME --creation-statement SQL",
		Short: "Create or replace a role of a database mount",
		Long: `Create or replace the role whose leases an agent serves at MOUNT/creds/ROLE. The statements can use {{name}},
{{password}} and {{expiration}}. The role is the key COMPANY/NAMESPACE-keys/roles/ROLE, which "heptad kv" can
show and delete.

` + leaseConnectionHelp,
		Example: `  heptad lease put-role org1/database billing --connection postgres \
    --creation-statement "CREATE ROLE {{name}} LOGIN PASSWORD '{{password}}' IN ROLE billing_reader"`,
		Args: cobra.ExactArgs(2),
	}
	var role leases.Role
	flags := command.Flags()
	addRequiredFlag(command, &role.Connection, "connection", "the connection's `NAME`")
	flags.StringArrayVar(&role.CreationStatements, "creation-statement", nil,
		"`SQL` that creates the user and grants its privileges; may be repeated (required)")
	_ = command.MarkFlagRequired("creation-statement") // Fails only for an undefined flag.
	flags.StringArrayVar(&role.RevocationStatements, "revocation-statement", nil,
		"`SQL` that runs before the user's drop; may be repeated")
	flags.DurationVar(&role.DefaultTTL.Duration, "default-ttl", time.Hour, "a lease's lifetime, and a renewal's default")
	flags.DurationVar(&role.MaxTTL.Duration, "max-ttl", 24*time.Hour, "a lease's lifetime with all renewals")
	return newClientCommand(command, func(call *invocation) error {
		namespace, name := call.arguments[0], call.arguments[1]
		return call.runLeaseManager(namespace, func(ctx context.Context, manager *leases.Manager) error {
			if err := manager.PutRole(ctx, name, role); err != nil {
				return err
			}
			return call.printResult(role, "Saved the role. A grant of read on %s/creds/%s allows its leases.", namespace, name)
		})
	})
}

// leaseImportRecord is the result of `lease import-vault`.
type leaseImportRecord struct {
	vaultaccess.Report
	Roles []string `json:"roles"`
}

func newImportLeaseRolesCommand() *cobra.Command {
	const permissionHelp = "The token needs read on sys/mounts/MOUNT/tune, and read and list on the mount's roles/*, " +
		"static-roles and config/*."
	command := &cobra.Command{
		Use:   "import-vault COMPANY/NAMESPACE --mount PATH",
		Short: "Copy the roles of Vault's database engine",
		Long: `Copy the dynamic roles for PostgreSQL, MySQL and MariaDB from a running Vault, with their statements and
lifetimes. It changes nothing in Vault, and can be repeated. An unsupported role is an error, with exit status 2.

` + leaseConnectionHelp + "\nVault does not export it.\n" + permissionHelp,
		Example: "  heptad lease import-vault org1/database --mount database",
		Args:    cobra.ExactArgs(1),
	}
	var mountPath string
	var showsProgress bool
	addRequiredFlag(command, &mountPath, "mount", "the engine's `PATH` in Vault")
	skipsUnsupported := command.Flags().Bool("skip-unsupported", false, "omit each unsupported role")
	addProgressFlag(command, &showsProgress)
	options := addVaultFlags(command)
	return newClientCommand(command, func(call *invocation) error {
		source := vaultaccess.Source{Progress: func(stage string, totalCount int) func() {
			return startProgress(stage, totalCount, showsProgress)
		}}
		var err error
		if source.Vault, err = options.buildClient(call); err != nil {
			return err
		}
		roles, report, err := source.ReadDatabaseRoles(command.Context(), strings.Trim(mountPath, "/"))
		if err != nil {
			return explainVaultAccessError(err, permissionHelp)
		}
		if len(report.Unsupported) > 0 && !*skipsUnsupported {
			err := newUsageError("these roles cannot be imported:\n- %s", strings.Join(report.Unsupported, "\n- "))
			return addHint(err, "Nothing was written. Change them in Vault, or pass --skip-unsupported to omit them.")
		}
		record := leaseImportRecord{Report: report, Roles: append([]string{}, slices.Sorted(maps.Keys(roles))...)}
		return call.runLeaseManager(call.arguments[0], func(ctx context.Context, manager *leases.Manager) error {
			addItem := source.Progress("Roles", len(roles))
			for _, name := range record.Roles {
				if err := manager.PutRole(ctx, name, roles[name]); err != nil {
					return fmt.Errorf("role %s: %w", name, err)
				}
				addItem()
			}
			return call.printResult(record, "%sImported roles: %d", record.Format(""), len(roles))
		})
	})
}
