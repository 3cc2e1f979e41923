package kvstore

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/diskfile/disktest"
)

func TestDeletedValuesLeaveFilesOfIdleStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, secret := vfs.NewCrashableMem(), []byte("deleted-secret")
		directory := openDirectory(t, disk)
		store, err := directory.openStore()
		require.NoError(t, err)
		store.values.targetFileBytes = 1 << 20
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go store.RunErasure(ctx)

		// The deleted values are in the index, in a file that stays nearly all live, and in the newest file.
		const keyCount = 20_000
		writes := make([]mvcc.Write, keyCount)
		for index := range writes {
			writes[index] = mvcc.Write{Key: buildModelKey(index), Value: bytes.Repeat([]byte{byte(index)}, 200)}
		}
		var deletions []mvcc.Write
		for index, repeatCount := range map[int]int{1: 1, 2: 20, 9999: 20} {
			writes[index].Value = bytes.Repeat(secret, repeatCount)
			deletions = append(deletions, mvcc.Write{Key: writes[index].Key})
		}
		require.NoError(t, applyWrites(store, writes))
		time.Sleep(3*erasureStepInterval + time.Second) // A pass has just started.
		require.NoError(t, applyWrites(store, deletions))
		require.GreaterOrEqual(t, len(disktest.FindFilesContaining(t, disk, directory.path, secret)), 3)

		time.Sleep(40 * time.Minute)
		require.NoError(t, store.Close())
		require.Empty(t, disktest.FindFilesContaining(t, disk, directory.path, secret))
		store, err = openDirectory(t, disk.CrashClone(vfs.CrashCloneCfg{})).openStore()
		require.NoError(t, err)
		snapshot, err := store.OpenSnapshot()
		require.NoError(t, err)
		records := readAllRecords(t, snapshot)
		require.Len(t, records, keyCount-len(deletions))
		for _, write := range writes {
			if !bytes.Contains(write.Value, secret) {
				require.Equal(t, write.Value, records[string(write.Key)])
			}
		}
	})
}

func TestRestartsDoNotPostponeErasure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, secret := vfs.NewMem(), []byte("deleted-secret")
		directory := openDirectory(t, disk)
		store, err := directory.openStore()
		require.NoError(t, err)
		writes := make([]mvcc.Write, 20_000)
		for index := range writes {
			writes[index] = mvcc.Write{Key: buildModelKey(index), Value: bytes.Repeat([]byte{byte(index)}, 200)}
		}
		writes[1].Value, writes[9999].Value = secret, bytes.Repeat(secret, 20)
		require.NoError(t, applyWrites(store, writes))
		require.NoError(t, applyWrites(store, []mvcc.Write{{Key: writes[1].Key}, {Key: writes[9999].Key}}))
		require.NotEmpty(t, disktest.FindFilesContaining(t, disk, directory.path, secret))
		for range 12 {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
			store.RunErasure(ctx)
			cancel()
			require.NoError(t, store.Close())
			store, err = directory.openStore()
			require.NoError(t, err)
		}
		require.NoError(t, store.Close())
		require.Empty(t, disktest.FindFilesContaining(t, disk, directory.path, secret))
	})
}

func TestMovedValueKeepsItsSummaryUnlessTheNewOneDiffers(t *testing.T) {
	returnSummary := func(summary string) mvcc.Summarizer {
		return func(output, _, _ []byte) []byte { return append(output, summary...) }
	}
	for name, testCase := range map[string]struct {
		summarize mvcc.Summarizer
		expected  string
	}{
		"erasure pass":    {nil, "v1-digest"},
		"shorter summary": {returnSummary("v1"), "v1-digest"},
		"other version":   {returnSummary("v2"), "v2"},
	} {
		t.Run(name, func(t *testing.T) {
			store, err := openDirectory(t, vfs.NewMem()).openStore()
			require.NoError(t, err)
			defer store.Close()
			live := mvcc.Write{Key: buildModelKey(1), Value: make([]byte, 200)}
			deleted := mvcc.Write{Key: buildModelKey(2), Value: make([]byte, 200)}
			require.NoError(t, store.ApplyCommit(mvcc.Commit{
				Batches:   func(yield func([]mvcc.Write, error) bool) { yield([]mvcc.Write{live, deleted}, nil) },
				Summarize: returnSummary("v1-digest"),
			}))
			require.NoError(t, applyWrites(store, []mvcc.Write{{Key: deleted.Key}}))
			oldLocation, _ := decodeLocation(store.current.index.Get(live.Key))

			require.NoError(t, store.runWrite(store.values.expireFilesWithDeadBytes))
			require.NoError(t, store.ApplyCommit(mvcc.Commit{
				Batches: func(func([]mvcc.Write, error) bool) {}, Summarize: testCase.summarize,
			}))
			newLocation, _ := decodeLocation(store.current.index.Get(live.Key))
			require.NotEqual(t, oldLocation.fileNumber, newLocation.fileNumber)
			require.Equal(t, testCase.expected, string(store.current.FindSummary(live.Key)))
		})
	}
}
