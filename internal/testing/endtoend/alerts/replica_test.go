package alerts_test

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/server/replica"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
	"github.com/rivenmoor/heptad/internal/testing/harness/byzantine"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

const (
	// faultyReplicaArgument makes the test binary run a replica whose fault is named in faultFileName.
	faultyReplicaArgument = "faulty-replica"
	faultFileName         = "fault"

	// A fault is one of these, or of workload.ByzantineModes.
	slowDiskFault  = "slow_disk"
	fullDiskFault  = "full_disk"
	clockStepFault = "clock_step"
)

func TestMain(m *testing.M) {
	if len(os.Args) != 3 || os.Args[1] != faultyReplicaArgument {
		endtoend.RunTests(m)
	} else if err := runFaultyReplica(os.Args[2]); err != nil {
		slog.Error("the replica has failed", "error", err)
		os.Exit(1)
	}
}

// enableFaults restarts a member's replica so that setFault applies to it.
func (f *fixture) enableFaults(member int) {
	binary, err := os.Executable()
	require.NoError(f.t, err)
	process := f.Companies[member].Replica
	process.Stop()
	process.Command = []string{binary, faultyReplicaArgument, process.ConfigPath}
	f.StartReplicas(member)
	f.WaitUntilServing(member)
}

func (f *fixture) setFault(member int, fault string) {
	path := filepath.Join(f.Companies[member].Directory, faultFileName)
	require.NoError(f.t, config.WriteFile(path, []byte(fault), config.PrivateFileMode))
}

type faultInjector struct {
	byzantine.Controller
	fault atomic.Value
}

func runFaultyReplica(configPath string) error {
	settings, err := config.LoadReplica(configPath)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	injector, dependencies := &faultInjector{}, replica.NewDependencies()
	go injector.pollFaultFile(ctx, filepath.Join(filepath.Dir(configPath), faultFileName))
	dependencies.FileSystem = errorfs.Wrap(dependencies.FileSystem, errorfs.InjectorFunc(injector.injectDiskFault))
	dependencies.OpenNode = func(settings node.Config, now time.Time) (replica.Node, error) {
		opened, err := node.Open(settings, now)
		return &steppedNode{Node: opened, injector: injector}, err
	}
	return replica.RunWith(ctx, settings, slog.Default(), injector.WrapDependencies(dependencies))
}

func (i *faultInjector) pollFaultFile(ctx context.Context, path string) {
	for retry.SleepFor(ctx, time.Second) {
		content, _ := os.ReadFile(path) // A missing file selects no fault.
		fault := string(content)
		if previous := i.fault.Swap(fault); previous != fault && slices.Contains(workload.ByzantineModes, fault) {
			_, _ = i.SetMode(fault) // The mode is valid.
		}
	}
}

func (i *faultInjector) injectDiskFault(operation errorfs.Op) error {
	isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
	isWrite := operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt
	if isSync && i.fault.Load() == slowDiskFault {
		time.Sleep(150 * time.Millisecond)
	}
	if isWrite && i.fault.Load() == fullDiskFault {
		return syscall.ENOSPC
	}
	return nil
}

// steppedNode reports a step of the wall clock to its node, as the node loop would.
type steppedNode struct {
	replica.Node
	injector   *faultInjector
	hasStepped bool
}

func (n *steppedNode) HandleEvent(now time.Time, event node.Event) {
	if !n.hasStepped && n.injector.fault.Load() == clockStepFault {
		n.hasStepped = true
		n.Node.HandleEvent(now, node.ClockStepped{Offset: 12 * time.Second})
	}
	n.Node.HandleEvent(now, event)
}
