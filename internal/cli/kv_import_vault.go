package cli

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/internal/cli/importexport"
	"github.com/rivenmoor/heptad/internal/cli/secretfile"
	"github.com/rivenmoor/heptad/internal/network/providerhttp"
)

const (
	maxVaultTokenBytes       = 16 << 10
	maxVaultCertificateBytes = 4 << 20
)

// vaultOptions holds the flags that locate a Vault server.
type vaultOptions struct{ address, tokenPath, certificatePath, namespace string }

func addVaultFlags(command *cobra.Command) *vaultOptions {
	vault, flags := &vaultOptions{}, command.Flags()
	flags.StringVar(&vault.address, "address", "", "Vault's `URL` (default $VAULT_ADDR)")
	flags.StringVar(&vault.tokenPath, "token-file", "",
		"read Vault's token from `FILE`, or - (default the value of $VAULT_TOKEN)")
	flags.StringVar(&vault.certificatePath, "ca-cert", "",
		"trust only the PEM certificates in `FILE` (default $VAULT_CACERT)")
	flags.StringVar(&vault.namespace, "vault-namespace", "", "the Vault Enterprise `NAMESPACE` (default $VAULT_NAMESPACE)")
	return vault
}

func newImportVaultCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import-vault PREFIX --mount MOUNT",
		Short: "Copy a Vault KV mount with its history",
		Long: `Copy every key of a Vault KV version 2 mount to PREFIX/NAME, with its versions, version numbers,
expiry times, settings and custom metadata. Vault is only read. The token needs read on MOUNT/config
and MOUNT/data/*, and read and list on MOUNT/metadata/*. Of a version 1 mount, it copies each key's value,
and needs read and list on MOUNT/*.

Running it again continues an interrupted import, and copies later changes. A key that already has
another history is skipped, and the exit status is then 1. --timeout applies to each request.`,
		Example: `  heptad kv import-vault org1/default --mount secret --dry-run
  heptad kv import-vault org1/billing --mount secret --path billing --address https://vault.example:8200 --token-file token`,
		Args: cobra.ExactArgs(1),
	}
	var mount, path string
	addRequiredFlag(command, &mount, "mount", "the `MOUNT` of the KV engine")
	command.Flags().StringVar(&path, "path", "", "copy only the keys under `PATH`, with names relative to it")
	vault := addVaultFlags(command)
	options := addImportFlags(command)
	return newClientCommand(command, func(call *invocation) error {
		store, err := call.parseStore()
		if err != nil {
			return err
		}
		source := &importexport.VaultSource{
			Mount: strings.Trim(mount, "/"), Path: strings.TrimPrefix(strings.Trim(path, "/")+"/", "/"),
		}
		if source.VaultClient, err = vault.buildClient(call); err != nil {
			return err
		}
		if err := source.DetectVersion(command.Context()); err != nil {
			return explainVaultError(err)
		}
		if options.showsProgress {
			fmt.Fprintln(command.ErrOrStderr(), "Listing the keys in Vault")
		}
		names, err := source.ListNames(command.Context())
		if err != nil {
			return explainVaultError(err)
		}
		return options.runImport(call, store, len(names), func(importer *importexport.Importer) error {
			return importer.ImportVault(command.Context(), source, names)
		})
	})
}

func (o vaultOptions) buildClient(call *invocation) (*importexport.VaultClient, error) {
	address, err := url.Parse(cmp.Or(o.address, os.Getenv("VAULT_ADDR")))
	if err != nil || address.Host == "" || address.Scheme != "http" && address.Scheme != "https" {
		return nil, newUsageError("--address or $VAULT_ADDR must be a URL such as https://vault.example:8200")
	}
	token := []byte(os.Getenv("VAULT_TOKEN"))
	if o.tokenPath != "" {
		if token, err = call.readInput(o.tokenPath, maxVaultTokenBytes); err != nil {
			return nil, err
		}
		if token, err = secretfile.DecodeText(token); err != nil {
			return nil, newUsageError("%s: %w", o.tokenPath, err)
		}
	}
	var authorities *x509.CertPool
	var certificates []byte
	if path := cmp.Or(o.certificatePath, os.Getenv("VAULT_CACERT")); path != "" {
		if certificates, err = call.readInput(path, maxVaultCertificateBytes); err != nil {
			return nil, err
		}
		if certificates, err = secretfile.DecodeText(certificates); err != nil {
			return nil, newUsageError("%s contains no PEM certificate: %w", path, err)
		}
		if authorities = x509.NewCertPool(); !authorities.AppendCertsFromPEM(certificates) {
			return nil, newUsageError("%s contains no PEM certificate", path)
		}
	}
	source := &importexport.VaultClient{
		Transport: providerhttp.NewTransport(authorities), Address: address, Token: strings.TrimSpace(string(token)),
		Namespace: cmp.Or(o.namespace, os.Getenv("VAULT_NAMESPACE")), Timeout: call.timeout,
		CACertificates: certificates,
	}
	if source.Token == "" {
		return nil, newUsageError("no Vault token: pass --token-file or set $VAULT_TOKEN")
	}
	return source, nil
}

// explainVaultError adds the next step to the error of a request to Vault.
func explainVaultError(err error) error {
	switch {
	case errors.Is(err, importexport.ErrVaultDenied):
		return addHint(err, "Check the Vault token. It needs read on MOUNT/config and MOUNT/data/*, and read and list on MOUNT/metadata/*.")
	case errors.Is(err, importexport.ErrVaultNotFound):
		return addHint(err, "Check that --mount is a KV version 2 or 1 engine and has keys under --path.")
	case errors.Is(err, importexport.ErrVaultRateLimited):
		return addHint(err, "Raise Vault's rate limit quota, or set --timeout above its interval and block_interval.")
	case errors.Is(err, importexport.ErrVault):
		return addHint(err, "Check that --address is Vault's active node and that it is unsealed, and --ca-cert.")
	}
	return err
}
