package auditlog

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func recordClusterRead(t *testing.T, fileSystem vfs.FS, clusterID wire.Digest, key string) []string {
	recorder := NewRecorder(Options{
		FileSystem: fileSystem, Directory: "/audit", SpoolDirectory: "/spool", ClusterID: clusterID, GetCompanies: func() []string { return []string{"org1"} },
	})
	defer recorder.Start()()
	recorder.RecordRead(time.Now(), testReader, buildGet(key), &wire.ReadAnswer{})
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
	fileSystem, previousID := vfs.NewMem(), wire.Digest{1}
	recordClusterRead(t, fileSystem, previousID, "org1/default/first")
	names, err := fileSystem.List("/audit")
	require.NoError(t, err)
	for _, name := range names { // Earlier releases write no marker.
		require.NoError(t, fileSystem.Remove(fileSystem.PathJoin("/audit", name, clusterMarkerPrefix+previousID.String())))
	}
	reads := recordClusterRead(t, fileSystem, wire.Digest{2}, "org1/default/second")
	require.Contains(t, reads, "get org1/default/second 0")
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.NotContains(t, reads, "get org1/default/first 0") })
}
