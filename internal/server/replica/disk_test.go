package replica_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/server/replica"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/storage/diskfile/disktest"
	"github.com/rivenmoor/heptad/internal/storage/wal"
	"github.com/rivenmoor/heptad/internal/wire"
)

// restartReplicas restarts all replicas on disks whose operations first call inject.
func (c *testCluster) restartReplicas(inject errorfs.InjectorFunc) {
	for _, running := range c.replicas {
		require.NoError(c.t, running.stop())
	}
	dependencies := replica.NewDependencies()
	dependencies.FileSystem = errorfs.Wrap(vfs.Default, inject)
	for member := range memberCount {
		c.startReplica(member, dependencies)
	}
	require.NoError(c.t, c.WaitUntilReady(c.ctx))
}

// writeUntilCheckpoint returns the keys that it has written when every replica has a checkpoint.
func (c *testCluster) writeUntilCheckpoint() (keys []string) {
	for {
		keys = append(keys, fmt.Sprintf("org1/default/%d", len(keys)))
		_, err := c.session.Put(c.ctx, keys[len(keys)-1], make([]byte, 1<<20))
		require.NoError(c.t, err)
		status, err := c.session.GetStatus(c.ctx)
		require.NoError(c.t, err)
		if !slices.ContainsFunc(status.Members, func(member client.MemberStatus) bool { return member.Counters["notice.checkpoint_saved"] == 0 }) {
			return keys
		}
	}
}

func TestAuditEntriesSurviveFullDisksAndRestart(t *testing.T) {
	c := startCluster(t, time.Hour)
	c.restartReplicas(func(operation errorfs.Op) error {
		if strings.Contains(operation.Path, "/audit/") && disktest.NeedsSpace(operation) {
			return syscall.ENOSPC
		}
		return nil
	})
	expectedKeys := c.writeUntilCheckpoint()

	c.restartReplicas(func(errorfs.Op) error { return nil })
	var keys []string
	_, err := c.session.ListAudit(c.ctx, client.AuditOptions{FromIndex: 1}, func(entry client.AuditEntry) error {
		if entry.Action == "put" {
			keys = append(keys, entry.Target)
		}
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, expectedKeys, keys)
}

func TestReadsContinueWhileAllDiskWritesBlock(t *testing.T) {
	c := startCluster(t, time.Hour)
	c.requireRoundTrip("saved")
	var isBlocking atomic.Bool
	var blockedCount atomic.Int32
	isRepaired := make(chan struct{})
	repairDisks := sync.OnceFunc(func() { close(isRepaired) })
	defer repairDisks()
	c.restartReplicas(func(operation errorfs.Op) error {
		if isBlocking.Load() && disktest.IsModification(operation) {
			if strings.HasSuffix(operation.Path, ".wal") || strings.HasSuffix(operation.Path, ".wal.tmp") {
				blockedCount.Add(1)
			}
			<-isRepaired
		}
		return nil
	})
	c.requireValue("saved")

	isBlocking.Store(true)
	putError := make(chan error, 1)
	go func() {
		_, err := c.session.Put(c.ctx, "org1/default/other", []byte("value"))
		putError <- err
	}()
	for blockedCount.Load() < memberCount {
		c.requireValue("saved")
	}
	// The reads outlast several timeouts of the primary and flushes of the audit logs.
	for end := time.Now().Add(time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		c.requireValue("saved")
	}
	require.Empty(t, putError)
	repairDisks()
	require.NoError(t, <-putError)
}

func TestReplicaMakesEarlierReleasesRefuseItsDirectory(t *testing.T) {
	c := startCluster(t, time.Hour)
	require.NoError(t, c.replicas[0].stop())
	path := filepath.Join(c.Companies[0].Replica.DataDirectory, "current", "OWNER")
	const magic = "HEPTADOW"
	payload, _, _, err := diskfile.DecodeEnvelopeUpTo(magic, uint32(rules.Base), disktest.MustReadFile(t, vfs.Default, path))
	require.NoError(t, err)
	require.NoError(t, diskfile.WriteFileAtomically(vfs.Default, path, diskfile.EncodeEnvelope(magic, 1, payload)))

	c.startReplica(0, replica.NewDependencies())
	require.NoError(t, c.WaitUntilReady(c.ctx))
	_, _, _, err = diskfile.DecodeEnvelopeUpTo(magic, 1, disktest.MustReadFile(t, vfs.Default, path))
	require.ErrorIs(t, err, wire.ErrFormatVersion)
}

func TestReadsOutlastCertificatesOfKeysThatFullDisksCannotReplace(t *testing.T) {
	const rotationInterval = 2 * time.Second
	c := startCluster(t, rotationInterval)
	var isFull atomic.Bool
	c.restartReplicas(func(operation errorfs.Op) error {
		if isFull.Load() && strings.Contains(operation.Path, "/keys/") && disktest.NeedsSpace(operation) {
			return syscall.ENOSPC
		}
		return nil
	})
	c.requireRoundTrip("saved")
	isFull.Store(true)
	time.Sleep(3 * rotationInterval)
	c.requireValue("saved")
	c.requireVerifiableCheckpoint() // It has the renewed certificates.
	isFull.Store(false)
	c.waitForMember(0, func(status client.MemberStatus) bool { return !status.IsKeyOverdue })
}

func (c *testCluster) requireVerifiableCheckpoint() {
	checkpoint, err := c.session.RequestCheckpoint(c.ctx)
	require.NoError(c.t, err)
	var certificate wire.CheckpointCertificate
	require.NoError(c.t, certificate.UnmarshalVT(checkpoint.Certificate))
	for _, encoded := range certificate.Chains { // RequestCheckpoint has verified each claim that is present.
		chain, err := pki.ParseChain(encoded)
		require.NoError(c.t, err)
		require.NotNil(c.t, chain.GetUnverifiedIdentity().EpochClaim)
	}
}

func isWALRead(operation errorfs.Op) bool {
	isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
	return isRead && (strings.HasSuffix(operation.Path, ".wal") || wal.IsMirror(operation.Path))
}

func TestUnreadableDiskStaysInPlaceIfItCannotBeMarked(t *testing.T) {
	c := startCluster(t, time.Hour)
	c.requireRoundTrip("saved")
	dependencies := replica.NewDependencies()
	dependencies.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isWALRead(operation) || strings.Contains(operation.Path, "CORRUPT") && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.EIO
		}
		return nil
	}))
	affected := []int{2, 3}
	for _, member := range affected {
		require.NoError(t, c.replicas[member].stop())
	}
	for _, member := range affected {
		c.startReplica(member, dependencies)
		require.ErrorIs(t, c.replicas[member].wait(), syscall.EIO)
	}
	for _, member := range affected {
		c.startReplica(member, replica.NewDependencies())
	}
	c.requireValue("saved")
	c.requireRoundTrip("later")
}

func TestFinishedRecoveryOutdatesUnreadableDisk(t *testing.T) {
	c := startCluster(t, time.Hour)
	c.requireRoundTrip("saved")
	path := c.Companies[3].Replica.DataDirectory
	require.NoError(t, c.replicas[3].stop())
	require.NoError(t, datadir.MarkUnreadable(vfs.Default, path, diskfile.ErrUnreadable))
	movedPath, err := datadir.MoveAside(vfs.Default, path)
	require.NoError(t, err)
	require.Equal(t, movedPath, datadir.FindReadableAgain(vfs.Default, path))
	dependencies := replica.NewDependencies()
	dependencies.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isWALRead(operation) && strings.HasPrefix(operation.Path, movedPath) {
			return syscall.EIO
		}
		return nil
	}))
	c.startReplica(3, dependencies)
	require.Eventually(t, func() bool { return datadir.FindReadableAgain(vfs.Default, path) == "" }, time.Minute, 50*time.Millisecond)
	require.DirExists(t, movedPath)
}

// The marker can outlast a recovery if the replica crashes at its end.
func TestSilentIssuerPutsNoOutdatedDiskBack(t *testing.T) {
	c := startCluster(t, time.Hour)
	path := c.Companies[3].Replica.DataDirectory
	require.NoError(t, c.replicas[3].stop())
	movedPath := filepath.Join(path, "corrupt-1")
	require.NoError(t, os.CopyFS(movedPath, os.DirFS(filepath.Join(path, "current"))))
	require.NoError(t, diskfile.WriteCorruptionMarker(vfs.Default, filepath.Join(movedPath, "CORRUPT"), diskfile.ErrUnreadable))
	require.Equal(t, movedPath, datadir.FindReadableAgain(vfs.Default, path))
	dependencies := replica.NewDependencies()
	dependencies.OpenNode = func(config node.Config, now time.Time) (replica.Node, error) {
		config.IsIssuerPositionIncomplete = true
		return node.Open(config, now)
	}
	c.startReplica(3, dependencies)
	require.NoError(t, c.WaitUntilReady(c.ctx))
	require.DirExists(t, movedPath)
}

func TestDisksResumeOnceTheirReadErrorsEnd(t *testing.T) {
	c := startCluster(t, time.Hour)
	c.requireRoundTrip("saved")
	var isFailing atomic.Bool
	isFailing.Store(true)
	dependencies := replica.NewDependencies()
	dependencies.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && isWALRead(operation) {
			return syscall.EIO
		}
		return nil
	}))
	affected := []int{2, 3}
	for _, member := range affected {
		require.NoError(t, c.replicas[member].stop())
	}
	for _, member := range affected {
		c.startReplica(member, dependencies)
	}
	for _, member := range affected {
		c.waitForMember(member, func(status client.MemberStatus) bool { return status.IsRecovering })
	}
	isFailing.Store(false)
	for _, member := range affected {
		require.ErrorContains(t, c.replicas[member].wait(), "readable again")
	}
	for _, member := range affected {
		c.startReplica(member, dependencies)
	}
	c.requireValue("saved")
	c.requireRoundTrip("later")
}
