package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
)

const spiffePrefix = "spiffe://"

const granteeHelp = `GRANTEE is a SPIFFE ID, or a prefix of IDs that ends in "/". COMPANY/WORKLOAD is short for that
workload's ID, and COMPANY alone for every identity of that company.`

func newNamespaceCommand() *cobra.Command {
	return newGroupCommand("namespace", "Create namespaces and control who can use them",
		newCreateNamespaceCommand(), newShowNamespaceCommand(), newGrantCommand(),
		newAccessCommand(applyTotalTimeout((*client.Session).RevokeGrant), "Removed the grant of", &cobra.Command{
			Use:     "revoke COMPANY/NAMESPACE GRANTEE",
			Short:   "Remove a grant",
			Long:    "Remove a grant. Later writes use a fresh data key. Change the values that the grantee could read.",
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
	if strings.HasPrefix(identity, spiffePrefix) {
		return identity, nil
	}
	company, path, _ := strings.Cut(identity, "/")
	trustDomain, err := session.GetClient().GetTrust().GetTrustDomain(company)
	if err != nil {
		return "", newUsageError("identity %q: %w", identity, err)
	}
	return spiffePrefix + trustDomain + "/" + pki.EscapeName(path), nil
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

func newShowNamespaceCommand() *cobra.Command {
	return newSessionCommand(&cobra.Command{
		Use:     "show COMPANY/NAMESPACE",
		Short:   "Show the grants and the data key version of a namespace",
		Example: "  heptad namespace show org1/payments",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, session *client.Session, call *invocation) error {
		info, err := session.GetNamespace(ctx, call.arguments[0])
		if err != nil {
			return err
		}
		var text strings.Builder
		fmt.Fprintf(&text, "Namespace %s, data key version %d", call.arguments[0], info.DataKeyVersion)
		if info.IsDataKeyStale {
			text.WriteString(" (stale: the next write replaces it)")
		}
		for _, grant := range info.Grants {
			fmt.Fprintf(&text, "\n%-10s  %s", grant.Permission, grant.Grantee)
		}
		for _, blocked := range info.Blocked {
			fmt.Fprintf(&text, "\n%-10s  %s", "blocked", blocked)
		}
		return call.printResult(info, "%s", text.String())
	})
}

func newGrantCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "grant COMPANY/NAMESPACE GRANTEE",
		Short: "Give identities of any company access to a namespace",
		Long: "Give access to a namespace. With any permission, the grantee's company can decrypt its values.\n" +
			"put only adds versions: it cannot delete, destroy, purge, prune or change a key's settings.\n\n" + granteeHelp,
		Example: `  heptad namespace grant org1/payments org2/billing
  heptad namespace grant org1/payments org3 --permission read-write`,
		Args: cobra.ExactArgs(2),
	}
	var permission client.Permission
	command.Flags().TextVar(&permission, "permission", client.PermissionRead, "`PERMISSION` to give: read, write, read-write, put or read-put")
	return newSessionCommand(command, func(_ context.Context, session *client.Session, call *invocation) error {
		grantee, err := expandIdentity(session, call.arguments[1])
		if err != nil {
			return err
		}
		result, err := session.GrantWithTimeout(call.command.Context(), call.arguments[0], call.timeout, client.Grant{Grantee: grantee, Permission: permission})
		if err != nil {
			return err
		}
		return call.printWrite(result, "Granted %s on %s to %s", permission, call.arguments[0], grantee)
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
			return addHint(err, "`heptad namespace show %s` lists the grants and blocks.", quoteForShell(call.arguments[0]))
		}
		if err != nil {
			return err
		}
		return call.printWrite(result, "%s %s on %s", effect, grantee, call.arguments[0])
	})
}
