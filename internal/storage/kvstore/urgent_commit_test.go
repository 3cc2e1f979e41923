package kvstore

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/storage/diskfile/disktest"
)

const replayKeyCount, replayValueBytes = 1024, 32 << 10

// checkpointWork counts the steps of a checkpoint that can wait for the disk or the scheduler.
type checkpointWork struct{ pauseCount, writebackCount, readCount int64 }

// replayFixture has a state of 32 MiB.
type replayFixture struct {
	*testing.T
	store                     *Store
	database                  *mvcc.Database
	random                    *rand.Rand
	writebackCount, readCount atomic.Int64
}

func newReplayFixture(t *testing.T) *replayFixture {
	f := &replayFixture{T: t, random: rand.New(rand.NewPCG(1, 1))}
	countOperation := func(operation errorfs.Op) error {
		switch operation.Kind {
		case errorfs.OpFileSyncTo:
			f.writebackCount.Add(1)
		case errorfs.OpFileReadAt:
			f.readCount.Add(1)
		}
		return nil
	}
	f.store, f.database = openStore(t, openDirectory(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(countOperation))))
	t.Cleanup(func() { require.NoError(t, f.store.Close()) })
	f.store.values.targetFileBytes = 1 << 20
	f.overwriteKeys(replayKeyCount, true)
	return f
}

func (f *replayFixture) overwriteKeys(keyCount int, isUrgent bool) (digest string, work checkpointWork) {
	return f.persistCheckpoint(f.freezeOverwrites(keyCount), isUrgent)
}

func (f *replayFixture) freezeOverwrites(keyCount int) *mvcc.PendingCheckpoint {
	batch, sequence := f.database.Begin(), f.database.GetSequence()+1
	value := fmt.Appendf(make([]byte, replayValueBytes)[:0], "%d", sequence)[:replayValueBytes]
	for _, index := range f.random.Perm(replayKeyCount)[:keyCount] {
		batch.Set(fmt.Appendf(nil, "%04d", index), value)
	}
	batch.Commit(sequence, int64(sequence)<<40) // The history then pins no earlier checkpoint.
	return f.database.Freeze()
}

func (f *replayFixture) persistCheckpoint(
	pending *mvcc.PendingCheckpoint, isUrgent bool,
) (digest string, work checkpointWork) {
	pending.IsUrgent, pending.Pause = isUrgent, func(bool) { work.pauseCount++ }
	f.writebackCount.Store(0)
	f.readCount.Store(0)
	snapshot, err := pending.Persist()
	require.NoError(f, err)
	defer snapshot.Release()
	work.writebackCount, work.readCount = f.writebackCount.Load(), f.readCount.Load()
	return snapshot.Digest.String(), work
}

// An erasure pass starts with each process, so it accompanies every catch-up after a restart.
func TestUrgentCheckpointHasSameDigestAndFewerWaits(t *testing.T) {
	const keyCount = 192
	runCheckpoint := func(isUrgent bool) (string, checkpointWork) {
		f := newReplayFixture(t)
		f.overwriteKeys(keyCount/2, true)
		require.NoError(t, f.store.runWrite(f.store.values.expireFilesWithDeadBytes))
		f.store.values.targetFileBytes = defaultValueFileBytes
		return f.overwriteKeys(keyCount, isUrgent)
	}
	expectedDigest, paced := runCheckpoint(false)
	digest, urgent := runCheckpoint(true)
	t.Logf("paced=%+v urgent=%+v", paced, urgent)
	require.Equal(t, expectedDigest, digest)
	require.Positive(t, paced.pauseCount)
	require.Zero(t, urgent.pauseCount)
	require.Less(t, 16*urgent.writebackCount, paced.writebackCount)
	const maxReadCount = keyCount + minRelocationBytes/replayValueBytes
	require.Greater(t, paced.readCount, int64(maxReadCount))
	require.LessOrEqual(t, urgent.readCount, int64(maxReadCount))
}

func TestCheckpointBehindUnfinishedOneIsNotPacedAndDefersNoErasure(t *testing.T) {
	const keyCount = 192
	f := newReplayFixture(t)
	first, second := f.freezeOverwrites(keyCount/2), f.freezeOverwrites(keyCount)
	_, paced := f.persistCheckpoint(first, false)
	require.NoError(t, f.store.runWrite(f.store.values.expireFilesWithDeadBytes))
	require.True(t, f.store.values.canDeferRelocations())
	f.store.values.targetFileBytes = defaultValueFileBytes
	_, queued := f.persistCheckpoint(second, false)
	t.Logf("paced=%+v queued=%+v", paced, queued)
	require.Positive(t, paced.pauseCount)
	require.Zero(t, queued.pauseCount)
	require.Less(t, 2*queued.writebackCount, paced.writebackCount)
	require.Greater(t, queued.readCount, int64(keyCount+minRelocationBytes/replayValueBytes))

	_, next := f.overwriteKeys(keyCount, false)
	require.Positive(t, next.pauseCount, "pauses once no checkpoint is unfinished")
}

func TestUrgentCheckpointDefersNoRelocationOnceFilesAreSparse(t *testing.T) {
	const keyCount = 160
	f := newReplayFixture(t)
	f.overwriteKeys(replayKeyCount/2, true)
	require.False(t, f.store.values.canDeferRelocations())
	require.NoError(t, f.store.runWrite(f.store.values.expireFilesWithDeadBytes))
	f.store.values.targetFileBytes = defaultValueFileBytes
	_, work := f.overwriteKeys(keyCount, true)
	require.Greater(t, work.readCount, int64(keyCount+minRelocationBytes/replayValueBytes))
}

func TestUrgentCheckpointThatMeetsDamageSucceedsAfterRepair(t *testing.T) {
	reference, directory := buildReferenceSnapshots(t, 2, 100_000), openDirectory(t, vfs.NewMem())
	store, database := openStore(t, directory)
	_, err := writeCheckpoint(database, 100_000)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	store, database = openStore(t, directory)
	location, _ := store.current.findLocation([]byte("dkey-14"))
	path := store.files.getPath(location.fileNumber, valueFileSuffix)
	flipBitInPlace(t, directory.fileSystem, path, int(location.offset))
	pending := freezeCheckpoint(database, 100_000)
	pending.IsUrgent = true
	_, err = pending.Persist()
	require.ErrorIs(t, err, mvcc.ErrCorrupt)
	repairChunks(t, database, reference[1])
	_, err = pending.Persist()
	require.NoError(t, err)
	requireIntactAfterRestart(t, store, directory, reference[2])
}

func TestUrgentCommitComputesBoundedBatchesAheadAndEndsThemAfterFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isBlocking atomic.Bool
		failures := make(chan error)
		store, _ := openStore(t, openDirectory(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if disktest.IsSync(op) && isBlocking.CompareAndSwap(true, false) {
				return <-failures
			}
			return nil
		}))))
		isBlocking.Store(true)
		batchCount, hasEnded := 0, false
		yieldBatches := func(yield func([]mvcc.Write, error) bool) {
			for yield([]mvcc.Write{{Key: fmt.Appendf(nil, "%08d", batchCount), Value: make([]byte, 100)}}, nil) {
				batchCount++
			}
			hasEnded = true
		}
		results := make(chan error)
		go func() { results <- store.ApplyCommit(mvcc.Commit{IsUrgent: true, Batches: yieldBatches}) }()
		synctest.Wait()
		require.Equal(t, 1+maxQueuedBatchCount, batchCount)
		failures <- syscall.EIO
		require.ErrorIs(t, <-results, diskfile.ErrFatal)
		require.True(t, hasEnded)
		require.NoError(t, store.Close())
	})
}
