package auditlog

import (
	"context"
	"crypto/rand"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/storage/diskfile/disktest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// testChain is the history of org1.
type testChain struct {
	index  uint64
	digest wire.Digest
}

func (c *testChain) recordEntries(recorder *Recorder, entryCounts ...int) {
	for _, entryCount := range entryCounts {
		run := &wire.AuditRun{FirstIndex: c.index + 1, PreviousDigest: append([]byte(nil), c.digest[:]...)}
		for range entryCount {
			entry := make([]byte, 500)
			_, _ = rand.Read(entry) // Frames that do not compress start writebacks.
			run.Entries, c.index, c.digest = append(run.Entries, entry), c.index+1, audit.ComputeNextDigest(c.digest, entry)
		}
		recorder.RecordChanges([]audit.Batch{{Company: "org1", Run: run}})
	}
}

// requireEntries verifies the whole chain backward, as a client does.
func (c *testChain) requireEntries(t *testing.T, recorder *Recorder) {
	for anchor := (&wire.AuditAnchor{Index: c.index, Digest: c.digest[:]}); anchor.Index > 0; {
		page, err := recorder.Fetch(t.Context(), "org1", &wire.AuditFetch{FirstIndex: 1, LastIndex: anchor.Index})
		require.NoError(t, err)
		require.NotEmpty(t, page.Frames, "entry %d is missing", anchor.Index)
		for frameIndex := len(page.Frames) - 1; frameIndex >= 0; frameIndex-- {
			content, err := audit.DecompressFrame(page.Frames[frameIndex])
			require.NoError(t, err)
			run := &wire.AuditRun{}
			require.NoError(t, run.UnmarshalVT(content))
			_, isValid := audit.VerifyRun(run, anchor)
			require.True(t, isValid)
			anchor = &wire.AuditAnchor{Index: run.FirstIndex - 1, Digest: run.PreviousDigest}
		}
	}
}

func (c *testChain) requireEntriesAfterPowerLoss(t *testing.T, disk *vfs.MemFS) {
	restarted := newTestRecorder(disk.CrashClone(vfs.CrashCloneCfg{}))
	defer restarted.Start()()
	c.requireEntries(t, restarted)
}

func TestSyncedChangesSurvivePowerLoss(t *testing.T) {
	disk, chain := vfs.NewCrashableMem(), testChain{}
	recorder := newTestRecorder(disk)
	defer recorder.Start()()
	// The second batch spans several frames, the first of which it shares with the first batch.
	chain.recordEntries(recorder, 10, 2000, 10)
	require.NoError(t, recorder.SyncChanges(t.Context(), func(error) {}))
	chain.requireEntriesAfterPowerLoss(t, disk)
}

func TestSyncChangesWaitsWhileAllDisksAreFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		disk, chain := vfs.NewCrashableMem(), testChain{}
		recorder := newTestRecorder(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && disktest.NeedsSpace(operation) {
				return syscall.ENOSPC
			}
			return nil
		})))
		defer recorder.Start()()
		chain.recordEntries(recorder, 10)
		require.NoError(t, recorder.SyncChanges(t.Context(), func(error) {}))
		savedChain := chain

		isFull.Store(true)
		chain.recordEntries(recorder, 2000)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, recorder.SyncChanges(ctx, func(error) {}), context.DeadlineExceeded)
		require.Contains(t, recorder.ListAlarms()[0], "cannot be written")
		savedChain.requireEntries(t, recorder)

		isFull.Store(false)
		require.NoError(t, recorder.SyncChanges(t.Context(), func(error) {}))
		chain.requireEntriesAfterPowerLoss(t, disk)
		require.Empty(t, recorder.ListAlarms())
	})
}

func TestChangesAreSpooledWhileAuditDiskIsStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, chain, isRepaired := vfs.NewCrashableMem(), testChain{}, make(chan struct{})
		recorder := newTestRecorder(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if strings.HasPrefix(operation.Path, "/audit") && operation.Kind == errorfs.OpFileWrite {
				<-isRepaired
			}
			return nil
		})))
		defer recorder.Start()()
		for range 3 {
			chain.recordEntries(recorder, 1000)
			require.NoError(t, recorder.SyncChanges(t.Context(), func(error) {}))
			chain.requireEntriesAfterPowerLoss(t, disk)
		}
		close(isRepaired)
		chain.recordEntries(recorder, 10)
		time.Sleep(time.Second)
		chain.requireEntries(t, recorder)
		names, err := disk.List("/spool")
		require.NoError(t, err)
		require.Empty(t, names)
	})
}

func TestSyncedChangesSurviveFailureOfEveryOperation(t *testing.T) {
	for skipCount, hasTriggered := 0, true; hasTriggered; skipCount++ {
		synctest.Test(t, func(t *testing.T) {
			disk, chain, injector := vfs.NewCrashableMem(), testChain{}, &disktest.FaultInjector{}
			injector.ScheduleFault(disktest.IsModification, skipCount, errorfs.ErrInjected)
			recorder := newTestRecorder(errorfs.Wrap(disk, injector))
			defer recorder.Start()()
			for range 3 {
				chain.recordEntries(recorder, 600)
				require.NoError(t, recorder.SyncChanges(t.Context(), func(error) {}))
				chain.requireEntriesAfterPowerLoss(t, disk)
			}
			hasTriggered = injector.HasTriggered()
		})
	}
}

func TestReusedBuffersDoNotAlterQueuedFrames(t *testing.T) {
	disk, chain := vfs.NewCrashableMem(), testChain{}
	recorder := newTestRecorder(disk)
	for _, entryCounts := range [][]int{{1200}, {1}, {}, {3, 700, 1}, {2}} { // No writer runs yet, so every frame stays queued.
		chain.recordEntries(recorder, entryCounts...)
		other := &wire.AuditRun{FirstIndex: chain.index, PreviousDigest: make([]byte, len(chain.digest)), Entries: [][]byte{[]byte("other")}}
		recorder.RecordChanges([]audit.Batch{{Company: "org2", Run: other}})
		recorder.encodeChanges()
	}
	defer recorder.Start()()
	require.NoError(t, recorder.SyncChanges(t.Context(), func(error) {}))
	chain.requireEntriesAfterPowerLoss(t, disk)
}
