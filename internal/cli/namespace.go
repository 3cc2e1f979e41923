package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/accessfile"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

const spiffePrefix = "spiffe://"

const granteeHelp = `GRANTEE is a SPIFFE ID, or a prefix of IDs that ends in "/". COMPANY/WORKLOAD is short for that
workload's ID, and COMPANY alone for every identity of that company. COMPANY/heptad/group/NAME is a group.`

const scopeHelp = `SCOPE is COMPANY/NAMESPACE, COMPANY/NAMESPACE/PREFIX/ with its trailing slash, one key, or for audit and
backup COMPANY.`

func newNamespaceCommand() *cobra.Command {
	return newGroupCommand("namespace", "Create namespaces and control who can use them",
		newListNamespacesCommand(),
		newCreateNamespaceCommand(), newDeleteNamespaceCommand(), newShowNamespaceCommand(), newGrantCommand(),
		newAccessCommand(applyTotalTimeout((*client.Session).RevokeGrant), "Removed the grant of", &cobra.Command{
			Use:     "revoke SCOPE GRANTEE",
			Short:   "Remove a grant",
			Long:    "Remove a grant. Later writes use a fresh data key. Change the values that the grantee could read.\n\n" + scopeHelp,
			Example: "  heptad namespace revoke org1/payments org2/billing",
		}),
		newAccessCommand(applyTotalTimeout((*client.Session).BlockIdentity), "Blocked", &cobra.Command{
			Use:     "block COMPANY/NAMESPACE GRANTEE",
			Short:   "Deny access whatever the grants say",
			Long:    "Deny access whatever the grants say, for example to one workload of a company that has a grant.\nA company whose grants are all blocked gets no later data key.",
			Example: "  heptad namespace block org1/payments org2/billing",
		}),
		newAccessCommand((*client.Session).UnblockIdentityWithTimeout, "Unblocked", &cobra.Command{
			Use:     "unblock COMPANY/NAMESPACE GRANTEE",
			Short:   "Remove a block",
			Long:    "Remove a block, so that the grants apply again.",
			Example: "  heptad namespace unblock org1/payments org2/billing",
		}))
}

// expandIdentity turns COMPANY and COMPANY/PATH into a SPIFFE ID or prefix, and returns a SPIFFE ID as it is.
func expandIdentity(session *client.Session, identity string) (string, error) {
	id, err := listCompanies(session).ExpandGrantee(identity)
	if err != nil {
		return "", newUsageError("identity %q: %w", identity, err)
	}
	return id, nil
}

func newCreateNamespaceCommand() *cobra.Command {
	return newSessionCommand(&cobra.Command{
		Use:     "create COMPANY/NAMESPACE",
		Short:   "Create a namespace of your company, with its own data key",
		Example: "  heptad namespace create org1/payments",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, session *client.Session, call *invocation) error {
		result, err := session.CreateNamespace(ctx, call.arguments[0])
		if errors.Is(err, client.ErrConflict) {
			return addHint(err, "The namespace exists. `heptad namespace show %s` describes it.", call.arguments[0])
		}
		if err != nil {
			return err
		}
		return call.printWrite(result, "Created namespace %s", call.arguments[0])
	})
}

func newDeleteNamespaceCommand() *cobra.Command {
	return newSessionCommand(&cobra.Command{
		Use:   "delete COMPANY/NAMESPACE",
		Short: "Delete an empty namespace with its grants and data keys",
		Long: "Delete a namespace, or the scope of a prefix or key inside one, with its grants and blocks.\n" +
			"Its data keys follow after 15 minutes. Purge its secrets first.",
		Example: "  heptad namespace delete org1/payments",
		Args:    cobra.ExactArgs(1),
	}, func(_ context.Context, session *client.Session, call *invocation) error {
		result, err := session.DeleteNamespaceWithTimeout(call.command.Context(), call.arguments[0], call.timeout)
		if errors.Is(err, client.ErrConflict) {
			return addHint(err, "`heptad kv purge` removes keys permanently.")
		}
		if err != nil {
			return err
		}
		return call.printWrite(result, "Deleted %s", call.arguments[0])
	})
}

// namespaceRecord is the result of `namespace show`.
type namespaceRecord struct {
	client.NamespaceInfo
	// InnerGrants holds the visible grants on prefixes and keys inside the namespace.
	InnerGrants []client.ScopedGrant `json:"inner_grants,omitempty"`
}

func newShowNamespaceCommand() *cobra.Command {
	return newSessionCommand(&cobra.Command{
		Use:     "show COMPANY/NAMESPACE",
		Short:   "Show the grants and the data key version of a namespace",
		Example: "  heptad namespace show org1/payments",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, session *client.Session, call *invocation) error {
		scope, err := client.NormalizeScope(call.arguments[0])
		if err != nil {
			return err
		}
		info, err := session.GetNamespace(ctx, scope)
		if err != nil {
			return err
		}
		grants, err := session.ListGrants(ctx, client.GrantFilter{Scope: scope})
		if err != nil {
			return err
		}
		grants = slices.DeleteFunc(grants, func(grant client.ScopedGrant) bool { return grant.Scope == scope })
		record := namespaceRecord{NamespaceInfo: info, InnerGrants: grants}
		return call.printResult(record, "%s", formatNamespace(record))
	})
}

func formatNamespace(record namespaceRecord) string {
	var text strings.Builder
	fmt.Fprintf(&text, "Namespace %s, data key version %d", record.Name, record.DataKeyVersion)
	if record.IsDataKeyStale {
		text.WriteString(" (stale: the next write replaces it)")
	}
	for _, grant := range record.Grants {
		fmt.Fprintf(&text, "\n%-10s  %s%s", grant.Permission, grant.Grantee, formatGrantExpiry(grant))
	}
	for _, grant := range record.InnerGrants {
		fmt.Fprintf(&text, "\n%-10s  %s on %s%s", grant.Permission, grant.Grantee, grant.Scope, formatGrantExpiry(grant.Grant))
	}
	for _, blocked := range record.Blocked {
		fmt.Fprintf(&text, "\n%-10s  %s", "blocked", blocked)
	}
	return text.String()
}

func formatGrantExpiry(grant client.Grant) string {
	if grant.ExpiryTime.IsZero() {
		return ""
	}
	return " until " + grant.ExpiryTime.UTC().Format(time.RFC3339)
}

func newGrantCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "grant SCOPE GRANTEE",
		Short: "Give identities of any company access to a namespace, a prefix or a key",
		Long: `Give access to a scope, or replace the grantee's grant there. The grantee's company can then decrypt its values,
and no others. The first grant on a prefix or key saves each of its values as a new version, under a new data key.

list shows names and metadata, and decrypts nothing. It needs protocol version 3.
put only adds versions: it cannot delete, destroy, purge, prune or change a key's settings.
admin, on a namespace, is read-write and can change its blocks and all grants but admin.
audit and backup, on your company, allow ` + "`heptad audit` and `heptad backup create`" + `, and decrypt nothing.
Only identities of your own company can have admin, audit or backup.

` + scopeHelp + "\n\n" + granteeHelp,
		Example: `  heptad namespace grant org1/default/billing/ org1/billing
  heptad namespace grant org1/payments/db-password org2/billing --ttl 8h
  heptad namespace grant org1/payments org3 --permission read-write
  heptad namespace grant org1/payments org1/heptad/group/payments --permission admin
  heptad namespace grant org1 org1/nightly-backup --permission backup`,
		Args: cobra.ExactArgs(2),
	}
	var permission client.Permission
	command.Flags().TextVar(&permission, "permission", client.PermissionRead,
		"`PERMISSION` to give: read, write, read-write, put, read-put, list, list-put, list-write, admin, audit, "+
			"backup or audit-backup")
	lifetime := command.Flags().Duration("ttl", 0, "remove the grant after `DURATION` (default never)")
	isLiteral := command.Flags().Bool("literal", false, `accept a SCOPE whose name has "*", a segment "+" or outer spaces`)
	return newSessionCommand(command, func(_ context.Context, session *client.Session, call *invocation) error {
		if !*isLiteral && accessfile.LooksLikePattern(call.arguments[0]) {
			return newUsageError("%w", accessfile.NewPatternError(call.arguments[0]))
		}
		grantee, err := expandIdentity(session, call.arguments[1])
		if err != nil {
			return err
		}
		grant := client.Grant{Grantee: grantee, Permission: permission}
		if *lifetime > 0 {
			grant.ExpiryTime = time.Now().Add(*lifetime)
		} else if command.Flags().Changed("ttl") {
			return newUsageError("--ttl is %s, expected a positive duration", *lifetime)
		}
		result, err := session.GrantWithTimeout(call.command.Context(), call.arguments[0], call.timeout, grant)
		if err != nil {
			return err
		}
		scope := call.arguments[0]
		if strings.Count(scope, "/") > 1 && !strings.HasSuffix(scope, "/") {
			scope = "the key " + scope // It shows the mistake of a prefix without its slash.
		}
		return call.printWrite(result, "Granted %s on %s to %s%s", permission, scope, grantee, formatGrantExpiry(grant))
	})
}

type accessUpdate func(session *client.Session, ctx context.Context, namespace, grantee string, timeout time.Duration) (client.WriteResult, error)

// applyTotalTimeout adapts an update that is a single write.
func applyTotalTimeout(update func(*client.Session, context.Context, string, string) (client.WriteResult, error)) accessUpdate {
	return func(session *client.Session, ctx context.Context, namespace, grantee string, timeout time.Duration) (client.WriteResult, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return update(session, ctx, namespace, grantee)
	}
}

func addMissingGrantHint(err error, scope, grantee string) error {
	if _, parseErr := operation.ParseNamespace(scope); parseErr == nil {
		return addHint(err, "`heptad namespace show %s` lists the grants and blocks.", quoteForShell(scope))
	}
	return addHint(err, "`heptad access list --grantee %s` lists its grants. A prefix ends with a slash.", quoteForShell(grantee))
}

// newAccessCommand makes command apply update to the namespace and grantee in its arguments.
func newAccessCommand(update accessUpdate, effect string, command *cobra.Command) *cobra.Command {
	command.Args = cobra.ExactArgs(2)
	command.Long += "\n\n" + granteeHelp
	return newSessionCommand(command, func(_ context.Context, session *client.Session, call *invocation) error {
		grantee, err := expandIdentity(session, call.arguments[1])
		if err != nil {
			return err
		}
		result, err := update(session, call.command.Context(), call.arguments[0], grantee, call.timeout)
		if errors.Is(err, client.ErrNotFound) {
			return addMissingGrantHint(err, call.arguments[0], call.arguments[1])
		}
		if err != nil {
			return err
		}
		return call.printWrite(result, "%s %s on %s", effect, grantee, call.arguments[0])
	})
}
