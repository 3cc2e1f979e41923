package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/base/atomicfile"
	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
)

const (
	readyFileName   = "ready"
	firstSecretName = "/default/first-secret"
	// executableCopyName is the target of DIR/bin/heptad under `go run`.
	executableCopyName = "heptad-copy"

	devStartTimeout = 2 * time.Minute
	// laggingReplicaTimeout bounds the wait for replicas beyond the quorum; a suspended one never serves.
	laggingReplicaTimeout = 3 * time.Second
)

const devBannerFormat = `Saved and read back %[1]s, with signatures from %[2]d of %[3]d replicas.

Try these in another terminal:

  export PATH=%[4]s/bin:"$PATH" HEPTAD_CONFIG=%[4]s/org1/client.toml
  heptad status
  heptad kv get %[1]s
  heptad kv put org1/default/database-password hunter2 --receipt %[4]s/receipt.json
  heptad receipt verify %[4]s/receipt.json
  heptad namespace grant org1/default/database-password org2
  heptad kv get org1/default/database-password --config %[4]s/org2/client.toml
  heptad member revoke org3

Logs are in %[4]s/orgN/*.log. Press Ctrl-C to stop; the data stays.
`

func newDevCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a whole cluster on this machine",
		Long: `Run one replica, --issuers issuers and --gateways gateways for each of the companies org1, org2, ...
on loopback, until SIGINT or SIGTERM. A process that dies is not restarted.

Run again on the same directory, it resumes the same cluster, and switches it from protocol version 1
to the latest. The directory holds every company's root key, so use this for development only.`,
		Example: "  heptad dev\n  heptad dev --dir /tmp/heptad --replicas 4 --base-port 17400 --rotation-interval 10s",
		Args:    cobra.NoArgs,
	}
	var options devcluster.Options
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", ".heptad", "`DIR` for all keys, configuration and data")
	flags.IntVar(&options.ReplicaCount, "replicas", devcluster.DefaultReplicaCount, "number of companies")
	flags.IntVar(&options.IssuerCount, "issuers", 1, fmt.Sprintf("issuers per company, at most %d; can be raised for an existing cluster", devcluster.MaxIssuerCount))
	flags.IntVar(&options.GatewayCount, "gateways", 0, "gateways per company: at most 4 beside one issuer, and 2 beside two; can be raised")
	flags.IntVar(&options.BasePort, "base-port", 0, "first `PORT` of 10 per company (default: a free range)")
	flags.DurationVar(&options.RotationInterval, "rotation-interval", devcluster.DefaultRotationInterval, "how often each replica replaces its keys")
	command.RunE = func(*cobra.Command, []string) error {
		if options.ReplicaCount <= 0 || options.IssuerCount <= 0 || options.RotationInterval <= 0 {
			return newUsageError("--replicas, --issuers and --rotation-interval must be positive")
		}
		// Zero selects the value with which an existing cluster was created.
		if !flags.Changed("replicas") {
			options.ReplicaCount = 0
		}
		if !flags.Changed("issuers") {
			options.IssuerCount = 0
		}
		if !flags.Changed("rotation-interval") {
			options.RotationInterval = 0
		}
		queueAllOutput(command)
		options.OnExit = func(process *devcluster.Process, _ error) {
			fmt.Fprintf(command.ErrOrStderr(), "%s has exited; see %s. To start it again:\n  heptad %s --config %s\n",
				process.Name, process.LogPath, process.Command[1], quoteForShell(process.ConfigPath))
		}
		return runDevCluster(command, options)
	}
	return command
}

func runDevCluster(command *cobra.Command, options devcluster.Options) (err error) {
	cluster, err := devcluster.Open(options)
	switch {
	case errors.Is(err, devcluster.ErrInvalidOptions):
		return usageError{err}
	case errors.Is(err, devcluster.ErrDirectoryInUse):
		return addHint(err, "Stop the other `heptad dev`, or choose another --dir.")
	case errors.Is(err, devcluster.ErrPortInUse):
		return addHint(err, "Stop the process that uses the port, or create a new cluster with another --base-port.")
	case err != nil:
		return err
	}
	readyPath := filepath.Join(cluster.Directory, readyFileName)
	defer func() { err = errors.Join(err, removeIfExists(readyPath), cluster.Close()) }()
	// A `dev` that was killed has left its ready file behind.
	executablePath := cluster.Companies[0].Replica.Command[0]
	if err := errors.Join(removeIfExists(readyPath), linkExecutable(cluster.Directory, executablePath)); err != nil {
		return err
	}

	verb, companyCount := "Starting", len(cluster.Companies)
	if cluster.IsResumed {
		verb = "Resuming"
	}
	fmt.Fprintf(command.OutOrStdout(), "%s %d replicas and %d issuers in %s, from port %d\n", verb, companyCount, companyCount*len(cluster.Companies[0].Issuers), cluster.Directory, cluster.BasePort)
	receipt, err := startDevCluster(command.Context(), cluster)
	if command.Context().Err() != nil {
		return nil
	}
	if err != nil {
		return addHint(err, "See the logs in %s/orgN/.", cluster.Directory)
	}
	fmt.Fprintf(command.OutOrStdout(), devBannerFormat, receipt.Keys[0], len(receipt.Signers), companyCount, quoteForShell(cluster.Directory))
	if err := config.WriteFile(readyPath, nil, config.PublicFileMode); err != nil {
		return err
	}
	<-command.Context().Done()
	return nil
}

// linkExecutable creates DIR/bin/heptad, so that the printed commands work under `go run` too.
func linkExecutable(directory, executablePath string) error {
	linkPath := filepath.Join(directory, "bin", "heptad")
	if err := os.MkdirAll(filepath.Dir(linkPath), config.PrivateDirectoryMode); err != nil {
		return err
	}
	// The go command deletes its temporary directory at the exit, and trims its cache. Both have this name.
	if strings.Contains(executablePath, string(filepath.Separator)+"go-build") {
		if err := copyExecutable(executablePath, filepath.Dir(linkPath)); err != nil {
			return err
		}
		executablePath = executableCopyName
	}
	if _, err := os.Readlink(linkPath); err == nil && executablePath != linkPath {
		if err := os.Remove(linkPath); err != nil {
			return err
		}
	}
	// A regular file at this path is the user's own binary, and stays.
	if err := os.Symlink(executablePath, linkPath); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// copyExecutable replaces the file executableCopyName in directory, which may be running.
func copyExecutable(sourcePath, directory string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	return atomicfile.ReplaceFile(root, executableCopyName, func(replacement *os.File) error {
		_, err := io.Copy(replacement, source)
		return errors.Join(err, replacement.Chmod(config.PrivateDirectoryMode))
	})
}

// startDevCluster starts the processes, then saves and reads back the first secret.
func startDevCluster(ctx context.Context, cluster *devcluster.Cluster) (receipt client.ReceiptInfo, err error) {
	ctx, cancel := context.WithTimeout(ctx, devStartTimeout)
	defer cancel()
	if err := cluster.Start(ctx); err != nil {
		return receipt, err
	}
	// The first company may have been removed in an earlier run.
	trust, err := config.LoadTrust(cluster.Companies[0].TrustPath)
	if err != nil {
		return receipt, err
	}
	session, err := client.Open(cluster.Companies[trust.Members.GetVoters()[0]].ClientConfigPath)
	if err != nil {
		return receipt, err
	}
	defer session.Close()
	if err := switchDevCluster(ctx, cluster, trust.Members.GetVoters(), session); err != nil {
		return receipt, fmt.Errorf("switch to protocol version %d: %w", rules.MaxProtocolVersion, err)
	}
	firstSecretKey := session.GetCompany() + firstSecretName
	value := []byte("Saved by heptad dev at " + time.Now().Format(time.RFC3339))
	result, err := session.Put(ctx, firstSecretKey, value)
	if err != nil {
		return receipt, fmt.Errorf("save the first secret: %w", err)
	}
	secret, err := session.GetVersion(ctx, firstSecretKey, result.Version)
	if err != nil {
		return receipt, fmt.Errorf("read the first secret: %w", err)
	}
	if !bytes.Equal(secret.Value, value) {
		return receipt, fmt.Errorf("version %d of %s differs from the value that was saved", result.Version, firstSecretKey)
	}
	// A script may kill f replicas as soon as the ready file exists, so the others should serve by then.
	ctx, cancel = context.WithTimeout(ctx, laggingReplicaTimeout)
	defer cancel()
	_ = cluster.WaitUntilReady(ctx) // A quorum serves, and `heptad status` shows the rest.
	return result.Receipt.GetInfo(), nil
}

// switchDevCluster has voters approve the latest protocol version in turn, while the cluster's own accepts no put.
func switchDevCluster(ctx context.Context, cluster *devcluster.Cluster, voters []int, session *client.Session) error {
	var approvalErr error // A voter's replica may still be starting, and the other voters may suffice.
	for turn := 0; ; turn++ {
		governance, err := session.GetGovernance(ctx)
		if err != nil {
			return errors.Join(err, approvalErr)
		}
		if governance.ProtocolVersion >= rules.MinServingProtocolVersion {
			return nil
		}
		approvalErr = approveLatestProtocol(ctx, cluster.Companies[voters[turn%len(voters)]].ClientConfigPath)
	}
}

func approveLatestProtocol(ctx context.Context, configPath string) error {
	session, err := client.Open(configPath)
	if err != nil {
		return err
	}
	defer session.Close()
	_, err = session.ApproveChange(ctx, client.NewProtocolChange(rules.MaxProtocolVersion))
	return err
}

func removeIfExists(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
