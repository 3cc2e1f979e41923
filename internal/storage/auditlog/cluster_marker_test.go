package auditlog

import (
	"path"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

func newClusterRecorder(fileSystem vfs.FS, clusterID wire.Digest, restore *membership.Restore) *Recorder {
	return NewRecorder(Options{
		FileSystem: fileSystem, Directory: "/audit", SpoolDirectory: "/spool", ClusterID: clusterID, Restore: restore,
		GetCompanies: func() []string { return []string{"org1"} },
	})
}

func buildRestore(rulesRevision uint32, planTime time.Time) *membership.Restore {
	return &membership.Restore{Plan: &membership.RestorePlan{RestorePlan: &wire.RestorePlan{RulesRevision: rulesRevision, TimeNs: planTime.UnixNano()}}}
}

// renameMarkers leaves the markers as an earlier release would have: those of nextID, or none if that is nil.
func renameMarkers(t *testing.T, fileSystem vfs.FS, clusterID wire.Digest, nextID *wire.Digest) {
	for _, name := range []string{changeLogName, readLogName} {
		prefix := path.Join("/audit", name, clusterMarkerPrefix)
		if nextID == nil {
			require.NoError(t, fileSystem.Remove(prefix+clusterID.String()))
		} else {
			require.NoError(t, fileSystem.Rename(prefix+clusterID.String(), prefix+nextID.String()))
		}
	}
}

func recordClusterRead(t *testing.T, fileSystem vfs.FS, clusterID wire.Digest, key string) []string {
	return recordReadAndList(t, newClusterRecorder(fileSystem, clusterID, nil), key)
}

func recordReadAndList(t *testing.T, recorder *Recorder, key string) []string {
	defer recorder.Start()()
	recorder.recordRead(time.Now(), testReader, buildGet(key), &wire.ReadAnswer{})
	reads, _ := listReads(t, recorder)
	return reads
}

func TestLogsOfAnotherClusterAreArchived(t *testing.T) {
	fileSystem := vfs.NewMem()
	recordClusterRead(t, fileSystem, wire.Digest{1}, "org1/default/first")
	require.Contains(t, recordClusterRead(t, fileSystem, wire.Digest{1}, "org1/default/second"), "get org1/default/first 0")
	require.ElementsMatch(t, []string{"restart  0", "get org1/default/third 0"}, recordClusterRead(t, fileSystem, wire.Digest{2}, "org1/default/third"))
	names, err := fileSystem.List("/audit")
	require.NoError(t, err)
	require.Len(t, names, 4, "both logs and their archives")
}

func TestUnmarkedLogOfPreviousClusterIsArchived(t *testing.T) {
	// The previous cluster has outlived the plan's time.
	fileSystem, restore := vfs.NewMem(), buildRestore(uint32(rules.Current), time.Now().Add(-time.Hour))
	recordClusterRead(t, fileSystem, wire.Digest{1}, "org1/default/first")
	renameMarkers(t, fileSystem, wire.Digest{1}, nil)
	reads := recordReadAndList(t, newClusterRecorder(fileSystem, wire.Digest{2}, restore), "org1/default/second")
	require.ElementsMatch(t, []string{"restart  0", "get org1/default/second 0"}, reads)
	require.Subset(t, recordReadAndList(t, newClusterRecorder(fileSystem, wire.Digest{2}, restore), "org1/default/third"), reads)
}

func TestUpgradeKeepsUnmarkedLogWithoutRestore(t *testing.T) {
	fileSystem := vfs.NewMem()
	reads := recordClusterRead(t, fileSystem, wire.Digest{1}, "org1/default/first")
	renameMarkers(t, fileSystem, wire.Digest{1}, nil)
	require.Subset(t, recordClusterRead(t, fileSystem, wire.Digest{1}, "org1/default/second"), reads)
}

func TestUpgradeDividesLogsThatEarlierReleaseContinuedAfterRestore(t *testing.T) {
	for name, remainingMarker := range map[string]*wire.Digest{"first upgrade": nil, "upgrade after going back": {1}} {
		t.Run(name, func(t *testing.T) {
			fileSystem, clusterID, restore := vfs.NewMem(), wire.Digest{2}, buildRestore(0, time.Now().Add(-time.Hour))
			runEarlierRelease := func(readTime time.Time, key string, sequence, index uint64) {
				recorder := newClusterRecorder(fileSystem, clusterID, nil)
				defer recorder.Start()()
				recorder.recordRead(readTime, testReader, buildGet(key), &wire.ReadAnswer{})
				run := &wire.AuditRun{FirstIndex: index, PreviousDigest: clusterID[:], Entries: [][]byte{wire.Encode(&wire.AuditEntry{Sequence: sequence})}}
				recorder.RecordChanges([]audit.Batch{{Company: "org1", Run: run}})
			}
			runEarlierRelease(time.Now().Add(-2*time.Hour), "org1/default/previous", 7, 2)
			runEarlierRelease(time.Now(), "org1/default/current", restore.GetNumberFloor()+1, 1)
			renameMarkers(t, fileSystem, clusterID, remainingMarker)

			recorder := newClusterRecorder(fileSystem, clusterID, restore)
			defer recorder.Start()()
			reads, _ := listReads(t, recorder)
			require.Contains(t, reads, "get org1/default/current 0")
			require.NotContains(t, reads, "get org1/default/previous 0")
			for index, expectedFrameCount := range map[uint64]int{1: 1, 2: 0} {
				page, err := recorder.Fetch(t.Context(), "org1", &wire.AuditFetch{FirstIndex: index, LastIndex: index})
				require.NoError(t, err)
				require.Len(t, page.Frames, expectedFrameCount, "index=%d", index)
			}
			names, err := fileSystem.List("/audit")
			require.NoError(t, err)
			require.Len(t, names, 4, "both logs and their archives")
		})
	}
}

func TestRestoredClusterWritesNoRecordBeforeItsMarker(t *testing.T) {
	disk, restore := vfs.NewMem(), buildRestore(uint32(rules.Current), time.Now())
	var isFull atomic.Bool
	isFull.Store(true)
	recorder := newClusterRecorder(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && strings.Contains(operation.Path, clusterMarkerPrefix) {
			return syscall.ENOSPC
		}
		return nil
	})), wire.Digest{2}, restore)
	stop := recorder.Start()
	_, _ = recorder.Fetch(t.Context(), "org1", &wire.AuditFetch{IsReadLog: true})
	isFull.Store(false)
	recorder.recordRead(time.Now(), testReader, buildGet("org1/default/first"), &wire.ReadAnswer{})
	stop()
	require.Contains(t, recordReadAndList(t, newClusterRecorder(disk, wire.Digest{2}, restore), "org1/default/second"), "get org1/default/first 0")
}
