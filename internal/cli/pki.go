package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/importexport"
	"github.com/rivenmoor/heptad/internal/cli/secretfile"
	"github.com/rivenmoor/heptad/internal/crypto/leafca"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

const pkiImportHelp = "The token needs read and list on MOUNT/roles/*, read on sys/mounts/MOUNT/tune,\n" +
	"and update on MOUNT/root/sign-intermediate."

func newPKICommand() *cobra.Command {
	return newGroupCommand("pki", "Manage the CA and the roles with which agents issue certificates",
		newPutPKICommand(), newImportPKICommand())
}

// checkPKIValue returns an error unless an agent can use value as the CA or the role called name.
func checkPKIValue(name string, value []byte) error {
	if role, isRole := strings.CutPrefix(name, leafca.RolePrefix); isRole && role != "" {
		_, err := leafca.ParseRole(value)
		return err
	}
	if name != leafca.CAName {
		return errors.New("expected COMPANY/NAMESPACE-keys/ca or COMPANY/NAMESPACE-keys/roles/ROLE")
	}
	authority, err := leafca.ParseAuthority(value)
	if err == nil && time.Now().After(authority.GetExpiryTime()) {
		return fmt.Errorf("the CA's chain expired at %s", authority.GetExpiryTime().Format(time.RFC3339))
	}
	return err
}

func newPutPKICommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put KEY FILE|-",
		Short: "Check and save a CA or a role",
		Long: `Save the CA or a role for agents with --pki-mount PATH=COMPANY/NAMESPACE. For COMPANY/NAMESPACE-keys/ca, FILE
has the private key, the CA's certificate and its issuers in PEM. For COMPANY/NAMESPACE-keys/roles/ROLE, it is a JSON
object with the fields of a Vault role. An operator's first key also creates both namespaces.`,
		Example: "  heptad pki put org1/pki-keys/ca intermediate.pem\n" +
			"  heptad pki put org1/pki-keys/roles/internal internal.json",
		Args: cobra.ExactArgs(2),
	}
	return newClientCommand(command, func(call *invocation) error {
		key, namespace := call.arguments[0], operation.CutNamespace(call.arguments[0])
		if err := checkMaterialNamespace(namespace); err != nil {
			return err
		}
		value, err := call.readInput(call.arguments[1], client.MaxValueBytes)
		if err != nil {
			return err
		}
		if value, err = secretfile.DecodeText(value); err == nil {
			err = checkPKIValue(strings.TrimPrefix(key, namespace+"/"), value)
		}
		if err != nil {
			return newUsageError("%s: %w", key, err)
		}
		return call.runSession(func(ctx context.Context, session *client.Session, call *invocation) error {
			if err := createEngineNamespaces(ctx, session, namespace); err != nil {
				return err
			}
			result, err := session.Put(ctx, key, value)
			if err != nil {
				return err
			}
			return call.printWrite(result, "Saved %s", key)
		})
	})
}

func newImportPKICommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import-vault COMPANY/NAMESPACE-keys --mount MOUNT",
		Short: "Copy the roles of a Vault PKI mount, and have it sign an intermediate CA",
		Long: `Copy each role of a Vault PKI mount. Vault exports no CA key, so unless the namespace has a CA, the mount's
default issuer signs a new intermediate that lasts as long as it does. Running it again copies later changes of roles.
A role with an unsupported field is named, and the exit status is then 1. --timeout applies to each request.

` + pkiImportHelp,
		Example: "  heptad pki import-vault org1/pki-keys --mount pki",
		Args:    cobra.ExactArgs(1),
	}
	var importer importexport.PKIImporter
	addRequiredFlag(command, &importer.Mount, "mount", "the `MOUNT` of the PKI engine")
	command.Flags().DurationVar(&importer.MaxTTL, "max-ttl", 768*time.Hour, "lower each role's max_ttl to this")
	vault := addVaultFlags(command)
	return newClientCommand(command, func(call *invocation) (err error) {
		importer.Mount, importer.Namespace = strings.Trim(importer.Mount, "/"), call.arguments[0]
		if err := checkMaterialNamespace(importer.Namespace); err != nil {
			return err
		}
		if importer.MaxTTL < time.Second {
			return newUsageError("--max-ttl is %s, expected at least 1s", importer.MaxTTL)
		}
		if importer.Vault, err = vault.buildClient(call); err != nil {
			return err
		}
		var result importexport.PKIResult
		err = call.runSession(func(ctx context.Context, session *client.Session, _ *invocation) (err error) {
			if err = createEngineNamespaces(ctx, session, importer.Namespace); err == nil {
				importer.Session = session
				result, err = importer.ImportMount(command.Context())
			}
			return err
		})
		if errors.Is(err, importexport.ErrVaultNotFound) {
			return addHint(err, "Check that --mount is a PKI engine with a default issuer.")
		}
		if err != nil {
			return explainVaultAccessError(err, pkiImportHelp)
		}
		return printPKIImport(call, result)
	})
}

func printPKIImport(call *invocation, result importexport.PKIResult) error {
	err := call.printResult(result, "%sRoles: %d saved, %d unchanged, %d skipped. The CA expires at %s",
		formatImportRemarks(result.Notices, result.Skipped), result.SavedCount, result.UnchangedCount,
		len(result.Skipped), result.CAExpiryTime.Format(time.RFC3339))
	if err != nil || len(result.Skipped) == 0 {
		return err
	}
	return addHint(fmt.Errorf("%d roles were skipped", len(result.Skipped)),
		"Change them in Vault and repeat the import, or save a role of the same name with `heptad pki put`.")
}
