package byzantine_test

import (
	"context"
	"fmt"
	"log/slog"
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
	"github.com/rivenmoor/heptad/internal/testing/harness/byzantine"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

const (
	memoryDataDirectory = "/replica"
	// syncDelay makes it likely that a power loss finds records that are written and not synced.
	syncDelay = 3 * time.Millisecond
)

// machine runs one replica in the test's process, on a disk in memory.
type machine struct {
	settings   *config.Replica
	logger     *slog.Logger
	disk       *vfs.MemFS
	controller byzantine.Controller
	stop       func() error
}

// startService returns a function that ends run and returns its result.
func startService(t *testing.T, run func(context.Context) error) (stop func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- run(ctx) }()
	stop = sync.OnceValue(func() error {
		cancel()
		return <-result
	})
	t.Cleanup(func() { _ = stop() }) // A replica that has lost power returns an error.
	return stop
}

// newMachine starts the company's issuer, and copies its replica's provisioned disk into memory.
func newMachine(t *testing.T, company *devcluster.Company) *machine {
	m := &machine{logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("company", company.Name), disk: vfs.NewCrashableMem()}
	issuerSettings, err := config.LoadIssuer(company.Issuer.ConfigPath)
	require.NoError(t, err)
	startService(t, func(ctx context.Context) error { return issuer.Run(ctx, issuerSettings, m.logger) })
	m.settings, err = config.LoadReplica(company.Replica.ConfigPath)
	require.NoError(t, err)
	_, err = vfs.Clone(vfs.Default, m.disk, m.settings.DataDirectory, memoryDataDirectory, vfs.CloneSync)
	require.NoError(t, err)
	root, err := m.disk.OpenDir("/")
	require.NoError(t, err)
	require.NoError(t, root.Sync())
	require.NoError(t, root.Close())
	m.settings.DataDirectory = memoryDataDirectory
	return m
}

// start runs the replica. Every disk operation fails once isPowerOff is set.
func (m *machine) start(t *testing.T, isPowerOff *atomic.Bool) {
	dependencies := m.controller.WrapDependencies(replica.NewDependencies())
	dependencies.FileSystem = errorfs.Wrap(m.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData {
			time.Sleep(syncDelay)
		}
		if isPowerOff.Load() {
			return errorfs.ErrInjected
		}
		return nil
	}))
	m.stop = startService(t, func(ctx context.Context) error { return replica.RunWith(ctx, m.settings, m.logger, dependencies) })
}

// dropUnsyncedWrites follows a power loss, after which the replica could sync nothing.
func (m *machine) dropUnsyncedWrites() {
	_ = m.stop() // The replica may have noticed the failure of its disk.
	m.disk = m.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 0})
}

// Two correct replicas are down during the writes. So each receipt holds the signatures of both
// Byzantine replicas, and only three correct disks have the write when the power fails.
func TestSavedWritesSurviveDenialAndPowerLoss(t *testing.T) {
	t.Run("liars keep voting", func(t *testing.T) { runPowerLoss(t, workload.DenyWrites) })
	t.Run("liars are silent", func(t *testing.T) { runPowerLoss(t, workload.Silent) })
}

// runPowerLoss switches the Byzantine replicas to finalMode before the others restart.
func runPowerLoss(t *testing.T, finalMode string) {
	const writerCount, savedCountBeforePowerLoss = 8, 200
	cluster, err := devcluster.Open(devcluster.Options{Directory: t.TempDir(), ReplicaCount: 7})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var machines []*machine
	for _, company := range cluster.Companies {
		machines = append(machines, newMachine(t, company))
	}
	liars, correct, lagging := machines[:2], machines[2:], machines[5:]
	var isPowerOff atomic.Bool
	for _, m := range liars {
		m.start(t, &atomic.Bool{})
	}
	for _, m := range correct {
		m.start(t, &isPowerOff)
	}
	require.NoError(t, cluster.WaitUntilReady(ctx))
	session, err := client.Open(cluster.Companies[2].ClientConfigPath)
	require.NoError(t, err)
	defer session.Close()
	// This installs the data key, which every later write reads and the liars would deny.
	_, err = session.Put(ctx, "org3/default/first", []byte("first"))
	require.NoError(t, err)
	for _, m := range lagging {
		require.NoError(t, m.stop())
	}
	_, err = session.Put(ctx, "org3/default/first", []byte("executed by both liars"))
	require.NoError(t, err)
	setMode := func(m *machine, mode string) byzantine.Outcome {
		outcome, err := m.controller.SetMode(mode)
		require.NoError(t, err)
		return outcome
	}
	for _, m := range liars {
		setMode(m, workload.DenyWrites)
	}

	var savedKeys sync.Map
	var savedCount atomic.Int64
	var writers sync.WaitGroup
	writeContext, stopWrites := context.WithCancel(ctx)
	defer stopWrites()
	for writer := range writerCount {
		writers.Go(func() {
			for index := 0; writeContext.Err() == nil; index++ {
				key := fmt.Sprintf("org3/default/%d-%d", writer, index)
				if result, err := session.Put(writeContext, key, []byte(key)); err == nil {
					savedKeys.Store(key, result.Sequence)
					if savedCount.Add(1) == savedCountBeforePowerLoss {
						isPowerOff.Store(true)
						stopWrites()
					}
				}
			}
		})
	}
	writers.Wait()
	require.True(t, isPowerOff.Load(), "only %d writes were saved", savedCount.Load())
	for _, m := range correct {
		m.dropUnsyncedWrites()
	}
	for _, m := range liars {
		if finalMode != workload.DenyWrites {
			require.Positive(t, setMode(m, finalMode).Details["forged_statuses"])
		}
	}
	for _, m := range correct {
		m.start(t, &atomic.Bool{})
	}

	_, err = session.Put(ctx, "org3/default/first", []byte("after the power loss"))
	require.NoError(t, err)
	for key, sequence := range savedKeys.Range {
		secret, err := session.Get(ctx, key.(string))
		require.NoError(t, err, key)
		require.Equal(t, key, string(secret.Value))
		require.Equal(t, sequence, secret.Sequence)
	}
	for _, m := range liars {
		require.Positive(t, setMode(m, "").EffectCount)
	}
	if finalMode == workload.DenyWrites {
		require.Positive(t, countOutvotedReads(ctx, t, session), "R3 rejected no denial")
	}
}

// countOutvotedReads sums the counters of the embedded gateways.
func countOutvotedReads(ctx context.Context, t *testing.T, session *client.Session) (outvotedCount uint64) {
	status, err := session.GetStatus(ctx)
	require.NoError(t, err)
	for _, member := range status.Members {
		outvotedCount += member.Counters["gateway.outvoted_read"]
	}
	return outvotedCount
}
