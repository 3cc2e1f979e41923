package replica_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/issuer"
	"github.com/rivenmoor/heptad/internal/server/replica"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

const memberCount = 4

// service is an issuer or replica that runs in the test's process.
type service struct {
	cancel context.CancelFunc
	// wait returns the service's result once it has ended.
	wait func() error
}

func startService(t *testing.T, run func(context.Context) error) service {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- run(ctx) }()
	started := service{cancel: cancel, wait: sync.OnceValue(func() error { return <-result })}
	t.Cleanup(func() { _ = started.stop() }) // Tests check the results that they care about.
	return started
}

func (s service) stop() error {
	s.cancel()
	return s.wait()
}

type testCluster struct {
	*devcluster.Cluster
	t                 *testing.T
	ctx               context.Context
	issuers, replicas [memberCount]service
	session           *client.Session
}

func startCluster(t *testing.T, rotationInterval time.Duration) *testCluster {
	t.Parallel()
	provisioned, err := devcluster.Open(devcluster.Options{Directory: t.TempDir(), ReplicaCount: memberCount, RotationInterval: rotationInterval})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, provisioned.Close()) })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	c := &testCluster{Cluster: provisioned, t: t, ctx: ctx}
	for member := range memberCount {
		c.startReplica(member, replica.NewDependencies()) // It must wait for its issuer.
		c.startIssuer(member)
	}
	require.NoError(t, c.WaitUntilReady(c.ctx))
	c.session, err = client.Open(c.Companies[0].ClientConfigPath)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.session.Close()) })
	return c
}

func (c *testCluster) newLogger(process *devcluster.Process) *slog.Logger {
	return slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("process", process.Name)
}

func (c *testCluster) startIssuer(member int) {
	process := c.Companies[member].Issuer
	settings, err := config.LoadIssuer(process.ConfigPath)
	require.NoError(c.t, err)
	c.issuers[member] = startService(c.t, func(ctx context.Context) error { return issuer.Run(ctx, settings, c.newLogger(process)) })
}

func (c *testCluster) runReplica(ctx context.Context, member int, dependencies replica.Dependencies) error {
	process := c.Companies[member].Replica
	settings, err := config.LoadReplica(process.ConfigPath)
	if err != nil {
		return err
	}
	return replica.RunWith(ctx, settings, c.newLogger(process), dependencies)
}

func (c *testCluster) startReplica(member int, dependencies replica.Dependencies) {
	c.replicas[member] = startService(c.t, func(ctx context.Context) error { return c.runReplica(ctx, member, dependencies) })
}

func (c *testCluster) requireRoundTrip(value string) {
	c.t.Helper()
	_, err := c.session.Put(c.ctx, "org1/default/key", []byte(value))
	require.NoError(c.t, err)
	c.requireValue(value)
}

func (c *testCluster) requireValue(expected string) {
	c.t.Helper()
	secret, err := c.session.Get(c.ctx, "org1/default/key")
	require.NoError(c.t, err)
	require.Equal(c.t, expected, string(secret.Value))
}

func TestRotationNeedsNoHandshakeAndErasesRetiredKeys(t *testing.T) {
	c := startCluster(t, 3*time.Second)
	c.requireRoundTrip("first")
	keyPattern := filepath.Join(c.Companies[0].Replica.DataDirectory, "current", "keys", "*.key")
	firstKeys, err := filepath.Glob(keyPattern)
	require.NoError(t, err)
	require.NotEmpty(t, firstKeys)
	// Every certificate of the start has expired after two intervals.
	for end := time.Now().Add(2*c.RotationInterval + time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		c.requireRoundTrip(time.Now().String())
	}
	require.LessOrEqual(t, c.session.GetClient().GetStatistics().HandshakeCount, uint64(memberCount))
	for _, path := range firstKeys {
		require.NoFileExists(t, path)
	}
}

func TestClusterRestartsAndReplacesCorruptDisk(t *testing.T) {
	c := startCluster(t, time.Hour)
	c.requireRoundTrip("saved")
	// Otherwise a second process would fail at the metrics port, before it opens the data directory.
	require.NoError(t, c.Companies[0].EditReplicaConfig(func(settings *config.Replica) { settings.Monitoring = config.Monitoring{} }))
	require.ErrorIs(t, c.runReplica(c.ctx, 0, replica.NewDependencies()), datadir.ErrLocked)
	for _, running := range c.replicas {
		require.NoError(t, running.stop())
	}
	segments, err := filepath.Glob(filepath.Join(c.Companies[3].Replica.DataDirectory, "current", "wal", "*"))
	require.NoError(t, err)
	require.NotEmpty(t, segments)
	for _, path := range segments { // The mirrors lose the same bytes.
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		copy(content[100:], "damage")
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}

	for member := range memberCount {
		c.startReplica(member, replica.NewDependencies())
	}
	c.requireValue("saved")
	require.NoError(t, c.WaitUntilReady(c.ctx))
	require.DirExists(t, filepath.Join(c.Companies[3].Replica.DataDirectory, "corrupt-1"))
	c.waitForMember(3, func(status client.MemberStatus) bool { return status.Counters["disk.damaged_files"] == 1 })
	require.NoError(t, c.replicas[0].stop())
	c.requireRoundTrip("needs the recovered replica")
}

func TestSessionsResumeAfterRestart(t *testing.T) {
	c := startCluster(t, time.Hour)
	countResumedSessions := func() (count uint64) {
		status, err := c.session.GetStatus(c.ctx)
		require.NoError(t, err)
		for _, member := range status.Members {
			count += min(1, member.Counters["session.resumed"])
		}
		return count
	}
	c.requireRoundTrip("saved")
	countResumedSessions() // Opens the session on every replica.
	for member, running := range c.replicas {
		require.NoError(t, running.stop())
		c.startReplica(member, replica.NewDependencies())
	}
	require.NoError(t, c.WaitUntilReady(c.ctx))
	c.requireValue("saved")
	require.EqualValues(t, memberCount, countResumedSessions())
}

func TestFailedSyncStopsReplica(t *testing.T) {
	c := startCluster(t, time.Hour)
	require.NoError(t, c.replicas[2].stop())
	var isFailing atomic.Bool
	dependencies := replica.NewDependencies()
	dependencies.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	}))
	c.startReplica(2, dependencies)
	require.NoError(t, c.WaitUntilReady(c.ctx))
	isFailing.Store(true)
	c.requireRoundTrip("saved by the others")
	require.ErrorIs(t, c.replicas[2].wait(), diskfile.ErrFatal)
}
