package auditlog

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Known issue: an earlier release's read records name no cluster, so only the plan's time divides them.
func TestReadsOfPreviousClusterAfterEarlierReleasesPlanAreArchived(t *testing.T) {
	fileSystem, restore := vfs.NewMem(), buildRestore(0, time.Now().Add(-time.Hour))
	recordClusterRead(t, fileSystem, wire.Digest{1}, "org1/default/previous")
	renameMarkers(t, fileSystem, wire.Digest{1}, nil)
	reads := recordReadAndList(t, newClusterRecorder(fileSystem, wire.Digest{2}, restore), "org1/default/current")
	require.Contains(t, reads, "get org1/default/current 0")
	knownbugtest.ExpectFailure(t, `should not contain "get org1/default/previous 0"`, func(t require.TestingT) {
		require.NotContains(t, reads, "get org1/default/previous 0")
	})
}
