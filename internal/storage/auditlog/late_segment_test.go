package auditlog

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

// An earlier release's read records name no cluster, so those from after the plan's time must all stay.
func TestReadsAfterEarlierReleasesPlanAreKept(t *testing.T) {
	fileSystem, restore := vfs.NewMem(), buildRestore(0, time.Now().Add(-time.Hour))
	recordClusterRead(t, fileSystem, wire.Digest{1}, "org1/default/previous")
	renameMarkers(t, fileSystem, wire.Digest{1}, nil)
	reads := recordReadAndList(t, newClusterRecorder(fileSystem, wire.Digest{2}, restore), "org1/default/current")
	require.Contains(t, reads, "get org1/default/current 0")
	require.Contains(t, reads, "get org1/default/previous 0")
}
