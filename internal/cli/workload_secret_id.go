package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/approle"
)

func newSecretIDCommand() *cobra.Command {
	return newGroupCommand("secret-id", "Create, inspect and destroy the secret IDs of an AppRole",
		newCreateSecretIDCommand(), newUnwrapSecretIDCommand(), newListSecretIDsCommand(), newShowSecretIDCommand(),
		newDestroySecretIDCommand())
}

// readCredentialText returns the secret ID or token in a file, or on standard input for "-".
func readCredentialText(call *invocation, path string) (string, error) {
	content, err := call.readInput(path, 4*approle.MaxIDBytes)
	if err != nil {
		return "", err
	}
	if content, err = config.DecodeText(content); err != nil {
		return "", newUsageError("%s: %w", path, err)
	}
	text := strings.TrimSpace(string(content))
	if text == "" {
		return "", newUsageError("%s is empty", path)
	}
	return text, nil
}

// secretIDRecord is the JSON form of a new secret ID, or of its wrapping token.
type secretIDRecord struct {
	SecretID      string           `json:"secret_id,omitempty"`
	WrappingToken string           `json:"wrapping_token,omitempty"`
	Wrapping      *client.Wrapping `json:"wrapping,omitempty"`
	client.SecretIDInfo
}

func formatLimits(info client.SecretIDInfo) string {
	expiry := "never"
	if !info.ExpiresAt.IsZero() {
		expiry = info.ExpiresAt.Format(time.RFC3339)
	}
	return fmt.Sprintf("Accessor:        %s\nExpires:         %s\nRemaining uses:  %s",
		info.Accessor, expiry, formatLimit(info.RemainingUseCount, "unlimited"))
}

// printSecretID prints only the value to standard output, and its description to a terminal's standard error.
func printSecretID(call *invocation, secretID client.SecretID) error {
	record := secretIDRecord{SecretID: secretID.Value, Wrapping: secretID.Wrapping, SecretIDInfo: secretID.Info}
	if secretID.Wrapping != nil {
		record.SecretID, record.WrappingToken = "", secretID.Value
	}
	if !call.isJSON && term.IsTerminal(int(os.Stdout.Fd())) {
		fmt.Fprintln(call.command.ErrOrStderr(), formatLimits(secretID.Info))
	}
	return call.printResult(record, "%s", secretID.Value)
}

func newCreateSecretIDCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create [MOUNT/]ROLE",
		Short: "Create a secret ID",
		Long: `Print a new secret ID. With the role ID, it logs in as the role's workload, so treat it as a secret.
It needs an operator, or the permission put on COMPANY/heptad-approle/MOUNT/role/ROLE/secret-id.`,
		Example: "  heptad workload secret-id create billing --ttl 24h --uses 1 > secret-id\n" +
			"  heptad workload secret-id create billing --wrap-ttl 5m > wrapping-token",
		Args: cobra.ExactArgs(1),
	}
	var options client.SecretIDOptions
	flags := command.Flags()
	ttl := flags.Duration("ttl", 0, "lifetime, or 0 for no limit (default the role's)")
	useCount := flags.Int64("uses", 0, "number of logins, or 0 for no limit (default the role's)")
	pairs := flags.StringArray("metadata", nil, "add `NAME=VALUE` to its metadata; may be repeated")
	customPath := flags.String("secret-id-file", "", "register the secret ID in `FILE`, or -, in place of a random one")
	flags.DurationVar(&options.WrapTTL, "wrap-ttl", 0,
		"print a token that unwraps to the secret ID, once and within this time")
	return newClientCommand(command, func(call *invocation) (err error) {
		copyIfChanged(command, "ttl", &options.TTL, ttl)
		copyIfChanged(command, "uses", &options.UseCount, useCount)
		options.Metadata = map[string]string{}
		for _, pair := range *pairs {
			name, value, isPair := strings.Cut(pair, "=")
			if options.Metadata[name] = value; !isPair {
				return newUsageError("--metadata %q: expected NAME=VALUE", pair)
			}
		}
		if flags.Changed("secret-id-file") {
			if options.CustomValue, err = readCredentialText(call, *customPath); err != nil {
				return err
			}
		}
		return call.runSession(func(ctx context.Context, session *client.Session, call *invocation) error {
			secretID, err := session.CreateSecretID(ctx, call.arguments[0], options)
			if err != nil {
				return explainAppRoleError(err)
			}
			return printSecretID(call, secretID)
		})
	})
}

func newUnwrapSecretIDCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "unwrap TOKEN_FILE|-",
		Short: "Exchange a wrapping token for its secret ID, once",
		Long: `Print the secret ID of a token from "create --wrap-ttl". It needs no identity. The exit status is 3 if the
token has expired or was used. If you have not used it, someone else has the secret ID: destroy it by its accessor.`,
		Example: "  heptad workload secret-id unwrap wrapping-token > secret-id",
		Args:    cobra.ExactArgs(1),
	}
	return newClientCommand(command, func(call *invocation) error {
		token, err := readCredentialText(call, call.arguments[0])
		if err != nil {
			return err
		}
		file, err := config.LoadHostClient(call.configPath)
		if err != nil {
			return newConfigError(err)
		}
		trust, err := client.LoadTrust(file.TrustFile)
		if err != nil {
			return newConfigError(err)
		}
		host, err := client.New(trust,
			client.Options{ReplicaAddresses: file.DialAddresses, GatewayAddresses: file.GatewayAddress})
		if err != nil {
			return newConfigError(err)
		}
		defer host.Close()
		ctx, cancel := context.WithTimeout(command.Context(), call.timeout)
		defer cancel()
		issuers := client.LoginConfig{Company: file.Company, IssuerAddress: file.IssuerAddress.String()}
		secretID, err := host.UnwrapSecretID(ctx, issuers, token)
		if err != nil {
			return explainAppRoleError(err)
		}
		return printSecretID(call, secretID)
	})
}

func newListSecretIDsCommand() *cobra.Command {
	return newAppRoleCommand(&cobra.Command{
		Use:     "list [MOUNT/]ROLE",
		Short:   "List the accessors of a role's secret IDs",
		Example: "  heptad workload secret-id list billing",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, session *client.Session, call *invocation) error {
		return printAppRoleNames(call, session.ListAccessors(ctx, call.arguments[0]))
	})
}

// secretIDMethod is a method of client.Session that takes a secret ID or an accessor.
type secretIDMethod func(s *client.Session, ctx context.Context, roleName, id string) (client.SecretIDInfo, error)

// newSelectingCommand returns a command that names a secret ID by an accessor in its arguments, or by a file.
func newSelectingCommand(
	command *cobra.Command, byAccessor, bySecretID secretIDMethod, format func(client.SecretIDInfo) string,
) *cobra.Command {
	command.Args = cobra.RangeArgs(1, 2)
	path := command.Flags().String("secret-id-file", "", "in place of ACCESSOR, the secret ID in `FILE`, or -")
	return newClientCommand(command, func(call *invocation) (err error) {
		if (*path == "") == (len(call.arguments) == 1) {
			return newUsageError("expected either ACCESSOR or --secret-id-file")
		}
		method, id := byAccessor, call.arguments[len(call.arguments)-1]
		if *path != "" {
			method = bySecretID
			if id, err = readCredentialText(call, *path); err != nil {
				return err
			}
		}
		return call.runSession(func(ctx context.Context, session *client.Session, call *invocation) error {
			info, err := method(session, ctx, call.arguments[0], id)
			if err != nil {
				return explainAppRoleError(err)
			}
			return call.printResult(info, "%s", format(info))
		})
	})
}

func newShowSecretIDCommand() *cobra.Command {
	return newSelectingCommand(&cobra.Command{
		Use:     "show [MOUNT/]ROLE [ACCESSOR]",
		Short:   "Describe a secret ID, without spending a use",
		Example: "  heptad workload secret-id show billing --secret-id-file secret-id",
	}, (*client.Session).LookUpAccessor, (*client.Session).LookUpSecretID, func(info client.SecretIDInfo) string {
		return fmt.Sprintf("%s\nCreated:         %s by %s\nMetadata:        %s", formatLimits(info),
			info.CreatedAt.Format(time.RFC3339), cmp.Or(info.CreatedBy, "Vault"),
			strings.TrimPrefix(fmt.Sprintf("%q", info.Metadata), "map"))
	})
}

func newDestroySecretIDCommand() *cobra.Command {
	return newSelectingCommand(&cobra.Command{
		Use:   "destroy [MOUNT/]ROLE [ACCESSOR]",
		Short: "Deny every later login with a secret ID",
		Long: "Deny every later login with a secret ID. Earlier logins last until their certificates expire;\n" +
			"`heptad workload revoke` ends them at once.",
		Example: "  heptad workload secret-id destroy billing --secret-id-file secret-id",
	}, (*client.Session).DestroyAccessor, (*client.Session).DestroySecretID, func(info client.SecretIDInfo) string {
		return "Destroyed the secret ID with the accessor " + info.Accessor
	})
}
