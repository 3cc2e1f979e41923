package cli

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/backup"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/config/keyfile"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
)

const maxKeyFileBytes = 1 << 20

// newCompanyKeyCommands returns the subcommands of `heptad company` that follow the creation of a cluster.
func newCompanyKeyCommands() []*cobra.Command {
	return []*cobra.Command{
		newEnterCommand(), newCreateRootCommand(), newCreateOperatorCommand(), newCreateGatewayCommand(),
		newEncryptKeysCommand(), newDecryptKeysCommand(), newSignWorkloadAuthorityCommand(), newRevokeCertificateCommand(),
		newRevokeIssuedBeforeCommand(), newReplaceWrappingKeyCommand(), newPublishKeysCommand(), newRewrapCommand(),
	}
}

func newEnterCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "enter",
		Short: "Prepare an approved candidate to enter a running cluster",
		Long: `Copy a member's genesis file and its trust file, from after the approval of your company, into your
directory, and print the cluster ID and the digest of the member list. Compare both with more than f
members before you start the issuer and the replica. If the cluster was restored since your company's
removal, the data in your directory is archived as by "heptad restore apply". Then run "heptad company reissue"
before you start the servers, and "heptad company publish-keys" once your replica votes.`,
		Example: "  heptad company enter --dir org8 --genesis genesis.bin --trust trust.toml",
		Args:    cobra.NoArgs,
	}
	var directory, genesisPath, trustPath string
	addRequiredFlag(command, &directory, "dir", "the `DIR` of your company")
	addRequiredFlag(command, &genesisPath, "genesis", "the cluster's genesis `FILE`, with FILE.signatures beside it")
	addRequiredFlag(command, &trustPath, "trust", "a current trust `FILE`")
	return setOfflineAction(command, func([]string) (string, error) {
		genesis, err := config.LoadSignedGenesis(genesisPath)
		if err != nil {
			return "", err
		}
		trust, err := config.LoadTrust(trustPath)
		if err != nil {
			return "", err
		}
		message := fmt.Sprintf("cluster_id=%s member_list_digest=%s", genesis.ClusterID, trust.Members.Digest)
		return message, backup.EnterCluster(command.Context(), directory, genesis, trustPath, time.Now())
	})
}

func newCreateRootCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create-root",
		Short: "Generate a root that replaces a lost or stolen one",
		Long: `Generate a new root and wrapping keys, and all credentials under them, in a separate directory. Once q
companies have run "heptad member replace-root" on its company.json, copy its files over your company's,
run "heptad member list", restart the issuer and the replica, and run "heptad company rewrap". The new
keys have names of their own. Keep the earlier ones, which open the existing data keys and backups.`,
		Example: "  heptad company create-root --dir org3 --output org3-new",
		Args:    cobra.NoArgs,
	}
	var directory, outputDirectory string
	addRequiredFlag(command, &directory, "dir", "the `DIR` of your company")
	addOutputFlag(command, &outputDirectory, "output `DIR`; must not exist")
	encryption := addEncryptionFlags(command)
	return setOfflineAction(command, func([]string) (string, error) {
		encrypter, err := encryption.buildEncrypter()
		if err != nil {
			return "", err
		}
		message := fmt.Sprintf("Created a root. Send %s to the other companies.", filepath.Join(outputDirectory, provisioning.DescriptionFile))
		return message, provisioning.CreateRoot(directory, outputDirectory, encrypter, time.Now())
	})
}

func newCreateOperatorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "create-operator NAME",
		Short:   "Sign an operator's credential with the root",
		Long:    "Sign an operator's credential with the root. That operator can revoke the others and the issuer's CA.",
		Example: "  heptad company create-operator rescue --root /mnt/offline/root.pem --output rescue.pem",
		Args:    cobra.ExactArgs(1),
	}
	var rootPath, outputPath string
	addRequiredFlag(command, &rootPath, "root", "`FILE` with the company's root key")
	addOutputFlag(command, &outputPath, "credential `FILE`; must not exist")
	return setOfflineAction(command, func(arguments []string) (string, error) {
		return fmt.Sprintf("Created %s. Use it as the credential_file of a client.", outputPath), provisioning.CreateOperator(rootPath, arguments[0], outputPath, time.Now())
	})
}

func newSignWorkloadAuthorityCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sign-workload-ca REQUEST",
		Short: "Sign an external CA, such as SPIRE's, that certifies only workloads",
		Long: `Sign a CA's certificate signing request with the root. That CA, and up to two levels of CAs below it,
can certify any workload of your company, and no operator, issuer or replica. Keys are Ed25519, ECDSA P-256,
or RSA with 2048 to 4096 bits.`,
		Example: "  heptad company sign-workload-ca ca.csr --root /mnt/offline/root.pem --output ca.pem",
		Args:    cobra.ExactArgs(1),
	}
	var rootPath, outputPath string
	addRequiredFlag(command, &rootPath, "root", "`FILE` with the company's root key")
	addOutputFlag(command, &outputPath, "certificate `FILE`; must not exist")
	lifetime := command.Flags().Duration("lifetime", 365*24*time.Hour, "how long the CA is valid")
	return setOfflineAction(command, func(arguments []string) (string, error) {
		message := fmt.Sprintf("Created %s. Keep it: `heptad company revoke-certificate` takes it to revoke this CA.", outputPath)
		return message, provisioning.SignWorkloadAuthority(rootPath, arguments[0], outputPath, time.Now(), *lifetime)
	})
}

func newReplaceWrappingKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replace-wrapping-key",
		Short: "Generate a new wrapping key for the issuer",
		Long: `Generate a new wrapping key for the issuer, and update company.json. Earlier keys that still exist are
kept, so that existing secrets stay readable.`,
		Example: "  heptad company replace-wrapping-key --dir org1 --root /mnt/offline/root.pem",
		Args:    cobra.NoArgs,
	}
	var directory, rootPath string
	addRequiredFlag(command, &directory, "dir", "the `DIR` of your company")
	addRequiredFlag(command, &rootPath, "root", "`FILE` with the company's root key")
	return setOfflineAction(command, func([]string) (string, error) {
		message := fmt.Sprintf("Replaced the wrapping key. Restart the issuer, then run `heptad company publish-keys %s`.", filepath.Join(directory, provisioning.DescriptionFile))
		pendingCount, err := provisioning.CheckPendingRevocations(directory)
		if err != nil {
			return "", err
		}
		if pendingCount > 0 {
			message += fmt.Sprintf(" That also revokes %d certificates that an earlier reissue has replaced.", pendingCount)
		}
		return message, provisioning.ReplaceWrappingKey(directory, rootPath, time.Now())
	})
}

func newPublishKeysCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:     "publish-keys DESCRIPTION",
		Short:   "Make writers use the wrapping keys in your company.json",
		Example: "  heptad company publish-keys org1/company.json",
		Args:    cobra.ExactArgs(1),
	}, func(call *invocation) error {
		description, err := call.readInput(call.arguments[0], maxDescriptionBytes)
		if err != nil {
			return err
		}
		return call.runSession(func(ctx context.Context, session *client.Session, call *invocation) error {
			result, revokedCount, err := publishDescription(ctx, session, call.arguments[0], description)
			if err != nil {
				return err
			}
			message := "Published the wrapping keys of " + session.GetCompany()
			if revokedCount > 0 {
				message += fmt.Sprintf(" and revoked %d replaced certificates", revokedCount)
			}
			return call.printWrite(result, "%s", message)
		})
	})
}

func newRevokeCertificateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke-certificate FILE",
		Short: "Revoke a certificate of your company, or a former issuer's CA",
		Long: `Permanently revoke the key of the first certificate in a PEM file, and its renewals. Revoking a CA revokes
all that it has signed, and their renewals. For the issuer's CA or the replica's enrollment certificate, that
includes the replica's signing keys, so first replace it with "heptad company reissue" and restart both servers.`,
		Example: "  heptad company revoke-certificate old-issuer-authority.pem\n  heptad company revoke-certificate billing/credential.pem --ca",
		Args:    cobra.ExactArgs(1),
	}
	selectsAuthority := command.Flags().Bool("ca", false, "revoke the CA that signed the first certificate, which follows it in the file")
	return newClientCommand(command, func(call *invocation) error {
		content, err := call.readInput(call.arguments[0], maxKeyFileBytes)
		if err != nil {
			return err
		}
		certificates, err := selectCertificates(content, *selectsAuthority)
		if err != nil {
			return newUsageError("%s: %w", call.arguments[0], err)
		}
		return call.runSession(func(ctx context.Context, session *client.Session, call *invocation) error {
			certificate := certificates[0]
			result, err := session.RevokeCertificate(ctx, certificate, certificates[1:]...)
			if err != nil {
				return err
			}
			name := certificate.Subject.String()
			if len(certificate.URIs) == 1 {
				name = certificate.URIs[0].String()
			}
			fingerprints := pki.ComputeFingerprint(certificate).String()
			if len(result.Versions) > 1 {
				fingerprints += ", and its series of renewals with fingerprint " + pki.GetFirstKeyFingerprint(certificate).String()
			}
			return call.printWrite(result, "Revoked the certificate of %s with fingerprint %s", name, fingerprints)
		})
	})
}

// selectCertificates returns the certificate to revoke, and then the rest of its chain.
func selectCertificates(content []byte, selectsAuthority bool) ([]*x509.Certificate, error) {
	chain, err := pki.DecodeChain(content)
	if err != nil {
		return nil, err
	}
	index := 0
	if selectsAuthority {
		index = 1
	}
	if index >= len(chain.Certificates) {
		return nil, fmt.Errorf("%d certificates, expected at least %d", len(chain.Certificates), index+1)
	}
	return x509.ParseCertificates(slices.Concat(chain.Certificates[index:]...))
}

// rewrapRecord is the JSON form of the result of `heptad company rewrap`.
type rewrapRecord struct {
	Namespaces   []string `json:"namespaces"`
	DataKeyCount uint64   `json:"data_key_count"`
}

func newRewrapCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rewrap [COMPANY/NAMESPACE...]",
		Short: "Wrap existing data keys to the current wrapping keys",
		Long: `Wrap every data key of the given namespaces to the current wrapping keys of all their recipients. The default
is your company's namespaces, and those of removed companies on which you have a grant. Another company's namespace
needs a grant that covers you. With --recovery-key this restores access after the loss of the issuer's wrapping key.
Without it, it restores the access of a grantee that lost its own. It can be repeated.
--timeout applies to each batch of up to 128 data keys.`,
		Example: "  heptad company rewrap --recovery-key /mnt/offline/recovery-wrapping-key.pem\n  heptad company rewrap org1/shared",
	}
	recoveryPath := command.Flags().String("recovery-key", "", "open the data keys with the recovery keys in `FILE` and in NAME-*.pem beside it, instead of the issuer")
	return newClientCommand(command, func(call *invocation) error {
		recoveryKey, err := call.readRecoveryKey(*recoveryPath)
		if err != nil {
			return err
		}
		return call.runSession(func(ctx context.Context, session *client.Session, call *invocation) error {
			return rewrapNamespaces(ctx, session, call, recoveryKey)
		})
	})
}

// readRecoveryKey returns the decrypted keys of a --recovery-key flag, or nil if path is empty.
func (i *invocation) readRecoveryKey(path string) (recoveryKey []byte, err error) {
	if path == standardInputName {
		recoveryKey, err = i.readInput(path, maxKeyFileBytes)
	} else if path != "" {
		recoveryKey, err = config.ReadKeyFiles(path)
	}
	if err == nil && keyfile.IsEncrypted(recoveryKey) {
		recoveryKey, _, err = provisioning.GetKeyDecrypter().DecryptKeys(path, recoveryKey)
	}
	if err != nil {
		return nil, classifyProvisioningError(err)
	}
	return recoveryKey, nil
}

// listRewrappedScopes returns the scopes in arguments. Without any, these are the session's company's, and those of
// removed companies that it may use, which have no owner to rewrap them. A recovery key opens none of the latter.
func listRewrappedScopes(
	ctx context.Context, session *client.Session, arguments []string, usesRecoveryKey bool,
) (scopes []string, err error) {
	appendScopes := func(outer string) error {
		for scope, err := range session.ListScopes(ctx, outer) {
			if err != nil {
				return err
			}
			scopes = append(scopes, scope)
		}
		return nil
	}
	for _, outer := range arguments {
		previousCount := len(scopes)
		if err := appendScopes(outer); err != nil {
			return nil, err
		}
		if len(scopes) == previousCount {
			scopes = append(scopes, outer) // Its rewrap returns the reason.
		}
	}
	if len(arguments) > 0 {
		return scopes, nil
	}
	if err := appendScopes(session.GetCompany()); err != nil {
		return nil, err
	}
	if len(scopes) == 0 {
		err := fmt.Errorf("%w: %s has access to no namespace of its company", client.ErrDenied, session.GetID())
		return nil, session.RecordDenial(ctx, err, client.DeniedWrite{RewrapScope: session.GetCompany() + "/default"})
	}
	for _, company := range listCompanies(session) { // The read has brought the member list up to date.
		if !company.IsVoter && company.Name != session.GetCompany() && !usesRecoveryKey {
			if err := appendScopes(company.Name); err != nil {
				return nil, err
			}
		}
	}
	return scopes, nil
}

func rewrapNamespaces(ctx context.Context, session *client.Session, call *invocation, recoveryKey []byte) error {
	scopes, err := listRewrappedScopes(ctx, session, call.arguments, recoveryKey != nil)
	if err != nil {
		return err
	}
	record := rewrapRecord{Namespaces: scopes}
	// One namespace that fails must not leave the others unreadable.
	var errs []error
	for _, namespace := range record.Namespaces {
		versionCount, err := session.RewrapDataKeysWithTimeout(call.command.Context(), namespace, recoveryKey, call.timeout)
		if cause := getCause(err); errors.Is(cause, client.ErrNoQuorum) || errors.Is(cause, client.ErrOutcomeUnknown) {
			return err
		}
		isOfRemovedCompany := len(call.arguments) == 0 && !strings.HasPrefix(namespace, session.GetCompany()+"/")
		if isOfRemovedCompany && client.IsUndecryptable(err) { // This company is one of those that need the repair.
			fmt.Fprintf(call.command.ErrOrStderr(), "Another grantee must rewrap %v\n", err)
			err = nil
		}
		record.DataKeyCount, errs = record.DataKeyCount+versionCount, append(errs, err)
	}
	if err := errors.Join(errs...); err != nil && record.DataKeyCount > 0 {
		_, hint := classifyError(err, call.command)
		return addHint(err, "Rewrapped %d data keys despite this error. %s", record.DataKeyCount, hint)
	} else if err != nil {
		return err
	}
	return call.printResult(record, "Rewrapped %d data keys in %d namespaces", record.DataKeyCount, len(record.Namespaces))
}
