package auditlog

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestLogsOfAnotherClusterAreArchived(t *testing.T) {
	fileSystem := vfs.NewMem()
	recordRead := func(clusterID wire.Digest, key string) []string {
		recorder := NewRecorder(Options{
			FileSystem: fileSystem, Directory: "/audit", SpoolDirectory: "/spool", ClusterID: clusterID, GetCompanies: func() []string { return []string{"org1"} },
		})
		defer recorder.Start()()
		recorder.RecordRead(time.Now(), testReader, buildGet(key), &wire.ReadAnswer{})
		reads, _ := listReads(t, recorder)
		return reads
	}
	recordRead(wire.Digest{1}, "org1/default/first")
	require.Contains(t, recordRead(wire.Digest{1}, "org1/default/second"), "get org1/default/first 0")
	require.ElementsMatch(t, []string{"restart  0", "get org1/default/third 0"}, recordRead(wire.Digest{2}, "org1/default/third"))
	names, err := fileSystem.List("/audit")
	require.NoError(t, err)
	require.Len(t, names, 4, "both logs and their archives")
}
