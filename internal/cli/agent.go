package cli

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/reload"
)

func newAgentCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "agent",
		Short: "Serve Vault's KV version 2 HTTP API to this host's workloads",
		Long: `Serve Vault's KV version 2 HTTP API on loopback or a Unix socket, until SIGINT or SIGTERM.
Each company is a mount, in which a path is NAMESPACE/NAME. With --mount secret=org1/secret, the Vault
path secret/a is the key org1/secret/a. Every answer is verified against a quorum.

--token-file receives a fresh token for the identity of --config. To serve many workloads, give each a
subdirectory of --credentials-dir with credential.pem (which the agent renews), or with svid.pem and
svid_key.pem, or tls.crt and tls.key (which another PKI renews). Each gets a token in --token-dir, or
logs in with its certificate if the agent has --tls-cert. A workload without any file logs in at
auth/jwt/login or auth/kubernetes/login, under the jwt_login rules of the issuer.

To serve other hosts, add --allow-remote and --tls-cert. Agents behind one load balancer need the same
--token-key-file, such as the output of "openssl rand -hex 32". SIGHUP reloads --config.`,
		Example: `  heptad agent --listen 127.0.0.1:8200 --token-file agent.token
  VAULT_ADDR=http://127.0.0.1:8200 VAULT_TOKEN=$(cat agent.token) vault kv get -mount=org1 default/database-password
  heptad agent --listen unix:/run/heptad/agent.sock --credentials-dir workloads --token-dir tokens`,
		Args: cobra.NoArgs,
	}
	var agentConfig agent.Config
	var logLevel slog.Level
	flags := command.Flags()
	addRequiredFlag(command, &agentConfig.ListenAddress, "listen", "`HOST:PORT`, or unix:PATH")
	flags.BoolVar(&agentConfig.AllowsRemote, "allow-remote", false, "permit a --listen address other than loopback; needs --tls-cert")
	flags.StringVar(&agentConfig.TokenKeyPath, "token-key-file", "", "return batch tokens, which all agents with the keys in `FILE` accept")
	flags.StringVar(&agentConfig.TokenPath, "token-file", "", "write a token for the configuration's identity to `FILE`")
	flags.StringVar(&agentConfig.CredentialsDirectory, "credentials-dir", "", "serve each workload that has a subdirectory of `DIR`")
	flags.StringVar(&agentConfig.TokenDirectory, "token-dir", "", "write a token for each of those workloads to `DIR`")
	flags.StringArrayVar(&agentConfig.Mounts, "mount", nil, "add a mount, as `PATH=COMPANY[/NAMESPACE[/PREFIX]]`; may be repeated")
	flags.StringArrayVar(&agentConfig.KV1Mounts, "kv1-mount", nil,
		"add a KV version 1 mount, as `PATH=COMPANY/NAMESPACE[/PREFIX]`; may be repeated")
	flags.StringArrayVar(&agentConfig.DatabaseMounts, "database-mount", nil,
		"serve PATH/static-creds/NAME, and with --engine-config PATH/creds/ROLE, as `PATH=COMPANY/NAMESPACE[/PREFIX]` "+
			"(default database=COMPANY/default); may be repeated")
	flags.StringArrayVar(&agentConfig.TransitMounts, "transit-mount", nil,
		"serve the transit engine with the keys in NAMESPACE-keys, as `PATH=COMPANY/NAMESPACE`; may be repeated")
	flags.StringArrayVar(&agentConfig.PKIMounts, "pki-mount", nil,
		"issue certificates with the CA and roles in NAMESPACE-keys, as `PATH=COMPANY/NAMESPACE`; may be repeated")
	flags.StringVar(&agentConfig.EngineConfigPath, "engine-config", "",
		"read the secrets engines' keys as the identity of the client configuration in `FILE`")
	flags.BoolVar(&agentConfig.AllowsImportedCAS, "allow-imported-cas", false,
		"accept a cas with Vault's number of a version that was imported after a restore")
	flags.DurationVar(&agentConfig.PollInterval, "poll-interval", agent.DefaultPollInterval, "tell polling clients, such as Vault Agent, to read a secret again after this time; 0 leaves it to them")
	flags.StringVar(&agentConfig.TLSCertificatePath, "tls-cert", "", "serve HTTPS with the certificate in `FILE`")
	flags.StringVar(&agentConfig.TLSKeyPath, "tls-key", "", "`FILE` with the private key of --tls-cert")
	flags.StringVar(&agentConfig.MetricsAddress, "metrics-address", "", "serve /metrics, /livez and /readyz on `HOST:PORT`, without authentication")
	flags.DurationVar(&agentConfig.SettleTimeout, "settle-timeout", agent.DefaultSettleTimeout, "how long a write that was sent waits for its outcome")
	flags.TextVar(&logLevel, "log-level", slog.LevelInfo, "lowest `LEVEL` to log: debug, info, warn or error")
	newClientCommand(command, func(call *invocation) error {
		agentConfig.ClientConfigPath, agentConfig.Timeout = call.configPath, call.timeout
		hangups := subscribeToHangups()
		clientConfig, err := agentConfig.LoadClientConfig()
		if err != nil {
			return newConfigError(err)
		}
		logger := startServerLog(command, logLevel, false)
		runner := &agentRunner{call: call, config: agentConfig}
		server := reload.Server[*config.Client]{
			LoadConfig: agentConfig.LoadClientConfig, Prepare: runner.prepareAgent, Logger: logger,
		}
		return server.Serve(command.Context(), clientConfig, hangups)
	})
	_ = flags.MarkHidden("json") // The agent prints no record. This fails only for an undefined flag.
	return command
}

// agentRunner runs one agent for each configuration and cluster ID. Each inherits the tokens of the token files.
type agentRunner struct {
	call     *invocation
	config   agent.Config
	previous *agent.Agent
}

func (r *agentRunner) prepareAgent(clientConfig *config.Client, logger *slog.Logger) (reload.RunFunc, error) {
	run := func(ctx context.Context) error { return r.runAgent(ctx, clientConfig, logger) }
	if err := checkClientFiles(clientConfig, r.config.TokenPath != ""); err != nil {
		return nil, err
	}
	return run, describeAgentError(r.config.CheckFiles())
}

func describeAgentError(err error) error {
	switch {
	case errors.Is(err, client.ErrDenied):
		return addHint(err, "Obtain a new credential: see `heptad workload enroll --help`.")
	case errors.Is(err, config.ErrInvalid) || errors.Is(err, fs.ErrNotExist):
		return newUsageError("%w", err)
	default:
		return err
	}
}

func (r *agentRunner) runAgent(ctx context.Context, clientConfig *config.Client, logger *slog.Logger) error {
	r.config.ClientConfig = clientConfig
	return r.call.runForEachCluster(ctx, clientConfig, func(ctx context.Context) error {
		server, err := agent.ListenAfter(ctx, r.previous, r.config, logger)
		if err != nil {
			return describeAgentError(err)
		}
		r.previous = server
		r.config.ClientConfig = nil                 // A restore may change the addresses, so the next cluster's agent reads the file.
		if server.GetAddress().Network() == "tcp" { // Port 0 must not select another port.
			r.config.ListenAddress = server.GetAddress().String()
		}
		return server.Serve(ctx)
	})
}
