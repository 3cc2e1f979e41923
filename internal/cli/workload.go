package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
)

const (
	credentialFileName = "credential.pem"

	maxTokenFileBytes = 4 << 10
)

func newWorkloadCommand() *cobra.Command {
	return newGroupCommand("workload", "Enroll, list and revoke your company's workloads, and manage their AppRoles",
		newTokenCommand(), newEnrollCommand(), newListWorkloadsCommand(), newRevokeWorkloadCommand(),
		newRoleCommand(), newSecretIDCommand(), newAdoptionCommand())
}

// tokenRecord is the JSON form of an enrollment token, with the other inputs of `workload enroll`.
type tokenRecord struct {
	Token          string `json:"token"`
	TrustFile      string `json:"trust_file"`
	IssuerAddress  string `json:"issuer_address"`
	GatewayAddress string `json:"gateway_address,omitempty"`
}

func newTokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "token NAME",
		Short:   "Create a one-time enrollment token for a workload of your company",
		Long:    "Print a one-time token. Whoever holds it can enroll as the workload NAME, so treat it as a secret.",
		Example: "  heptad workload token billing > token",
		Args:    cobra.ExactArgs(1),
	}
	lifetime := command.Flags().Duration("lifetime", 10*time.Minute, "how long the token can be used")
	return newSessionCommand(command, func(ctx context.Context, session *client.Session, call *invocation) error {
		clientConfig, err := config.LoadClient(call.configPath)
		if err != nil {
			return newConfigError(err)
		}
		token, err := session.CreateEnrollmentToken(ctx, call.arguments[0], *lifetime)
		if errors.Is(err, client.ErrRejected) {
			return err
		}
		if err != nil {
			return addHint(err, "Check that your company's issuer is running, and that `heptad status` shows a quorum.")
		}
		if !call.isJSON {
			addressFlags := "--issuer " + clientConfig.IssuerAddress.String()
			if len(clientConfig.GatewayAddress) > 0 {
				addressFlags += " --gateway " + clientConfig.GatewayAddress.String()
			}
			fmt.Fprintf(command.ErrOrStderr(), "Within %s, with the token in TOKEN_FILE, run:\n  heptad workload enroll --trust %s %s --token-file TOKEN_FILE --dir DIR\n",
				*lifetime, quoteForShell(clientConfig.TrustFile), addressFlags)
		}
		return call.printResult(tokenRecord{
			Token: token, TrustFile: clientConfig.TrustFile,
			IssuerAddress: clientConfig.IssuerAddress.String(), GatewayAddress: clientConfig.GatewayAddress.String(),
		}, "%s", token)
	})
}

// enrollOptions holds the flags of `workload enroll`.
type enrollOptions struct {
	trustPath, issuerAddress, gatewayAddress, tokenPath, outputDirectory string
}

// enrollmentRecord is the JSON form of an enrolled workload.
type enrollmentRecord struct {
	ID         string `json:"id"`
	ConfigFile string `json:"config_file"`
}

func newEnrollCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "enroll",
		Short: "Exchange a token for a workload's credential and configuration",
		Long: `Generate a private key, have the company's issuer certify it, and write DIR/client.toml with the
files that it names. The private key never leaves this machine.`,
		Example: "  heptad workload enroll --trust trust.toml --issuer issuer.example.com:7402 --token-file token --dir billing",
		Args:    cobra.NoArgs,
	}
	var options enrollOptions
	addRequiredFlag(command, &options.trustPath, "trust", "the cluster's trust `FILE`")
	addRequiredFlag(command, &options.issuerAddress, "issuer", "`HOST:PORT` of the company's issuer, or several separated by commas")
	command.Flags().StringVar(&options.gatewayAddress, "gateway", "", "`HOST:PORT` of the company's gateway, or several separated by commas")
	addRequiredFlag(command, &options.tokenPath, "token-file", "`FILE` with the token, or - for standard input")
	addRequiredFlag(command, &options.outputDirectory, "dir", "output `DIR`; created if it does not exist")
	call := newInvocation(command)
	command.RunE = func(*cobra.Command, []string) error { return options.enrollWorkload(call) }
	return command
}

// enrollWorkload does everything that can fail locally before it spends the token.
func (o *enrollOptions) enrollWorkload(call *invocation) error {
	token, err := call.readInput(o.tokenPath, maxTokenFileBytes)
	if err != nil {
		return err
	}
	issuerAddresses, err := config.ParseAddressList(o.issuerAddress)
	if err != nil {
		return newUsageError("--issuer: %w", err)
	}
	var gatewayAddresses config.AddressList
	if o.gatewayAddress != "" {
		if gatewayAddresses, err = config.ParseAddressList(o.gatewayAddress); err != nil {
			return newUsageError("--gateway: %w", err)
		}
	}
	trustContent, err := config.ReadFile(o.trustPath)
	if err != nil {
		return newUsageError("--trust: %w", err)
	}
	trust, err := client.ParseTrust(trustContent)
	if err != nil {
		return newUsageError("--trust %s: %w", o.trustPath, err)
	}
	configPath, credentialPath := filepath.Join(o.outputDirectory, provisioning.ClientConfigFile), filepath.Join(o.outputDirectory, credentialFileName)
	for _, path := range []string{configPath, credentialPath} {
		if _, err := os.Stat(path); err == nil {
			return addHint(newUsageError("%s already exists", path), "Choose another --dir, or delete this one to replace its credential.")
		}
	}
	if err := os.MkdirAll(o.outputDirectory, config.PrivateDirectoryMode); err != nil {
		return err
	}
	if err := config.WriteFile(filepath.Join(o.outputDirectory, provisioning.TrustFile), trustContent, config.PublicFileMode); err != nil {
		return err
	}

	ctx, cancel := context.WithTimeout(call.command.Context(), call.timeout)
	defer cancel()
	credential, err := client.Enroll(ctx, trust, o.issuerAddress, strings.TrimSpace(string(token)))
	if errors.Is(err, client.ErrDenied) {
		return addHint(err, "A token works once, and expires. An operator creates another with `heptad workload token`.")
	}
	if err != nil {
		return addHint(err, "Check the token, and that --issuer is the issuer of the company that created it.")
	}
	if err := credential.Save(credentialPath); err != nil {
		return err
	}
	if err := config.Save(configPath, &config.Client{
		TrustFile: provisioning.TrustFile, CredentialFile: credentialFileName, IssuerAddress: issuerAddresses, GatewayAddress: gatewayAddresses,
	}); err != nil {
		return err
	}
	session, err := client.Open(configPath)
	if err != nil {
		return err
	}
	defer session.Close()
	return call.printResult(enrollmentRecord{ID: session.GetID(), ConfigFile: configPath},
		"Enrolled %s. Use it with --config %s", session.GetID(), quoteForShell(configPath))
}

func newRevokeWorkloadCommand() *cobra.Command {
	return newSessionCommand(&cobra.Command{
		Use:     "revoke COMPANY/WORKLOAD|SPIFFE_ID",
		Short:   "Permanently revoke a workload of your company, including its open sessions",
		Example: "  heptad workload revoke org1/billing",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, session *client.Session, call *invocation) error {
		id, err := expandIdentity(session, call.arguments[0])
		if err != nil {
			return err
		}
		result, err := session.RevokeWorkload(ctx, id)
		if err != nil {
			return err
		}
		if !isUnknownWorkload(ctx, session, id) {
			return call.printWrite(result, "Revoked %s", id)
		}
		// The revocation stands, because a workload with an external certificate may have only read.
		fmt.Fprintf(call.command.ErrOrStderr(), "The name %s is not in `heptad workload list`; check its spelling. The list also omits a workload "+
			"that has only read with an external certificate or after an enrollment under v0.1.0, and one first seen above the storage quota.\n", id)
		return call.printWrite(result, "Barred %s, which was never seen or not recorded, from any future use", id)
	})
}

// isUnknownWorkload is false after an error, as when an operator has revoked itself.
func isUnknownWorkload(ctx context.Context, session *client.Session, id string) bool {
	_, name, _ := strings.Cut(strings.TrimPrefix(id, spiffePrefix), "/")
	for workload, err := range session.ListWorkloads(ctx, name) {
		return err == nil && workload.ID != id
	}
	return true
}

func newListWorkloadsCommand() *cobra.Command {
	return newSessionCommand(&cobra.Command{
		Use:   "list [NAME_PREFIX]",
		Short: "List your company's workloads and operators",
		Long: `List the identities of your company that have had an enrollment token, a login or a write, with the time
at which each was first seen. One that got its certificate otherwise and has only read is missing.`,
		Example: "  heptad workload list\n  heptad workload list ci/",
		Args:    cobra.MaximumNArgs(1),
	}, func(ctx context.Context, session *client.Session, call *invocation) error {
		workloads, lines := []client.Workload{}, []string{fmt.Sprintf("%-8s %-21s %s", "STATE", "FIRST SEEN", "ID")}
		for workload, err := range session.ListWorkloads(ctx, strings.Join(call.arguments, "")) {
			if err != nil {
				return err
			}
			state := "active"
			if workload.IsRevoked {
				state = "revoked"
			}
			workloads = append(workloads, workload)
			lines = append(lines, fmt.Sprintf("%-8s %-21s %s", state, workload.RegisteredAt.Format(time.RFC3339), workload.ID))
		}
		return call.printResult(workloads, "%s", strings.Join(lines, "\n"))
	})
}
