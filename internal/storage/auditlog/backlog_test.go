package auditlog

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// A snapshot can end the replay before it has reached the last spooled entry.
func TestPartialReplayHidesNoSpooledEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, chain := vfs.NewMem(), testChain{}
		recorder := newTestRecorder(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if strings.HasPrefix(operation.Path, "/audit") {
				return syscall.EIO
			}
			return nil
		})))
		chain.recordEntries(recorder, 10, 10)
		replayed := slices.Clone(recorder.pendingBatches[:1])
		stop := recorder.Start()
		require.NoError(t, recorder.SyncChanges(t.Context(), func(error) {}))
		stop()

		recorder = newTestRecorder(disk)
		defer recorder.Start()()
		recorder.RecordChanges(replayed)
		chain.requireEntries(t, recorder)
	})
}
