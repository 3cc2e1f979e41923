package kvstore

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/storage/diskfile/disktest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// storeModel drives a Store and a map with the same writes. Its index is several times minSweepBytes,
// so a sweep cycle takes several commits.
type storeModel struct {
	t         *testing.T
	random    *rand.Rand
	directory testDirectory
	store     *Store
	records   map[string][]byte
}

const modelKeyCount = 1500

func newStoreModel(t *testing.T, fileSystem vfs.FS) *storeModel {
	model := &storeModel{t: t, random: rand.New(rand.NewPCG(3, 4)), directory: openDirectory(t, fileSystem), records: map[string][]byte{}}
	model.openStore()
	return model
}

func (m *storeModel) openStore() {
	var err error
	m.store, err = m.directory.openStore()
	require.NoError(m.t, err)
	m.store.values.targetFileBytes = 16 << 10
}

func buildModelKey(index int) []byte { return fmt.Appendf(nil, "%04d%090d", index, 0) }

func (m *storeModel) drawValue() []byte {
	length := []int{0, maxInlineValueBytes, maxInlineValueBytes + 1, 400}[m.random.IntN(4)]
	return bytes.Repeat([]byte{byte(m.random.Uint32())}, length)
}

// writeRecords commits, in random order, changes of keyCount keys.
func (m *storeModel) writeRecords(keyCount int) {
	var writes []mvcc.Write
	for _, index := range m.random.Perm(modelKeyCount)[:keyCount] {
		write := mvcc.Write{Key: buildModelKey(index)}
		if delete(m.records, string(write.Key)); m.random.IntN(5) > 0 {
			write.Value = m.drawValue()
			m.records[string(write.Key)] = write.Value
		}
		writes = append(writes, write)
	}
	require.NoError(m.t, applyWrites(m.store, writes))
}

// stageRange returns a function that installs the range.
func (m *storeModel) stageRange() (installRange func()) {
	first := m.random.IntN(modelKeyCount)
	content := mvcc.Range{Start: buildModelKey(first), End: buildModelKey(first + 200)}
	for index := first; index < first+200; index += 2 {
		content.Records = append(content.Records, mvcc.Write{Key: buildModelKey(index), Value: m.drawValue()})
	}
	require.NoError(m.t, m.store.StageRange(wire.Digest{1}, content))
	require.NoError(m.t, m.store.runWrite(func() error { return nil })) // The tests inspect the store, so they wait for the range.
	return func() {
		require.NoError(m.t, m.store.InstallRanges([]wire.Digest{{1}}))
		maps.DeleteFunc(m.records, func(key string, _ []byte) bool { return key >= string(content.Start) && key < string(content.End) })
		for _, record := range content.Records {
			m.records[string(record.Key)] = record.Value
		}
	}
}

func readAllRecords(t *testing.T, snapshot mvcc.StoreSnapshot) map[string][]byte {
	defer snapshot.Release()
	records := map[string][]byte{}
	require.NoError(t, snapshot.Scan(nil, nil, func(key, value []byte) bool {
		records[string(key)] = value
		found, err := snapshot.Get(key)
		return err == nil && found != nil && bytes.Equal(value, found)
	}))
	return records
}

func (m *storeModel) openSnapshot() mvcc.StoreSnapshot {
	snapshot, err := m.store.OpenSnapshot()
	require.NoError(m.t, err)
	return snapshot
}

func (m *storeModel) sumFileBytes(suffix string) (byteCount int) {
	numbers, err := m.store.files.listNumbers(suffix)
	require.NoError(m.t, err)
	for _, number := range numbers {
		byteCount += len(disktest.MustReadFile(m.t, m.directory.fileSystem, m.store.files.getPath(number, suffix)))
	}
	return byteCount
}

func TestStoreMatchesMapAcrossSweepsRestoresAndRestarts(t *testing.T) {
	model := newStoreModel(t, vfs.NewMem())
	for round := range 60 {
		pinned, pinnedRecords := model.openSnapshot(), maps.Clone(model.records)
		installRange := model.stageRange()
		for range model.random.IntN(12) {
			model.writeRecords([]int{0, 20, 150, 600}[model.random.IntN(4)])
		}
		if round%5 == 0 {
			installRange()
		}
		require.True(t, maps.EqualFunc(pinnedRecords, readAllRecords(t, pinned), bytes.Equal), "round %d", round)
		if liveBytes := model.store.values.sumLiveBytes(); round%3 > 0 {
			require.NoError(t, model.store.Close())
			model.openStore()
			require.Equal(t, liveBytes, model.store.values.sumLiveBytes())
		}
		require.True(t, maps.EqualFunc(model.records, readAllRecords(t, model.openSnapshot()), bytes.Equal), "round %d", round)
	}
	require.NoError(t, model.store.Close())
}

func TestStoreBoundsDiskUse(t *testing.T) {
	model := newStoreModel(t, vfs.NewMem())
	model.writeRecords(modelKeyCount)
	for round := range 300 {
		if model.writeRecords(100); round%50 == 0 {
			model.stageRange()
			require.NoError(t, model.store.DiscardRange(wire.Digest{1}))
		}
		require.Less(t, model.sumFileBytes(valueFileSuffix), 3*int(model.store.values.sumLiveBytes()))
		require.Less(t, model.sumFileBytes(indexFileSuffix), 4*model.store.current.index.GetByteCount())
	}
	require.NoError(t, model.store.Close())
}

func TestStoreSurvivesPowerCutAtEveryOperationOfSweepCycles(t *testing.T) {
	history := []map[string][]byte{{}}
	images := disktest.CollectCrashImages(func(fileSystem vfs.FS, completeStep func()) {
		model := newStoreModel(t, fileSystem)
		for _, keyCount := range []int{700, 300, 300, 100, 100, 300, 100, 100, 100, 300, 300} {
			model.writeRecords(keyCount)
			history = append(history, maps.Clone(model.records))
			completeStep()
		}
		require.Greater(t, len(model.store.indexHeaders), 2)
		require.Nil(t, model.store.values.files[1], "the first value file must have been swept")
		require.NoError(t, model.store.Close())
	})
	for _, image := range images {
		model := newStoreModel(t, image.Disk)
		model.records = readAllRecords(t, model.openSnapshot())
		isRecovered := func(records map[string][]byte) bool { return maps.EqualFunc(records, model.records, bytes.Equal) }
		require.True(t, slices.ContainsFunc(history[image.CompletedSteps:min(image.CompletedSteps+2, len(history))], isRecovered))
		// The files of the interrupted commit must not disturb the next one.
		model.writeRecords(50)
		require.NoError(t, model.store.Close())
		model.openStore()
		require.True(t, isRecovered(readAllRecords(t, model.openSnapshot())))
		require.NoError(t, model.store.Close())
	}
}

func TestStoreServesConcurrentReadersUntilClose(t *testing.T) {
	model := newStoreModel(t, vfs.NewMem())
	model.writeRecords(modelKeyCount)
	var readers errgroup.Group
	for range 3 {
		readers.Go(func() error {
			for {
				snapshot, err := model.store.OpenSnapshot()
				if err != nil {
					return err
				}
				// A read of a removed file would panic, and one of the wrong bytes would fail its checksum.
				err = snapshot.Scan(nil, nil, func(_, _ []byte) bool { return true })
				if snapshot.Release(); err != nil {
					return err
				}
			}
		})
	}
	for range 40 {
		model.writeRecords(300)
	}
	require.NoError(t, model.store.Close())
	require.ErrorIs(t, readers.Wait(), diskfile.ErrClosed)
}

func TestStoreDetectsLossOfAnyFileButTheNewestIndexFile(t *testing.T) {
	disk := vfs.NewCrashableMem()
	model := newStoreModel(t, disk)
	for _, keyCount := range []int{modelKeyCount, 10, 10, 10, 10} {
		model.writeRecords(keyCount)
	}
	require.NoError(t, model.store.Close())
	var paths []string
	for _, header := range model.store.indexHeaders[:len(model.store.indexHeaders)-1] {
		paths = append(paths, model.store.files.getPath(header.number, indexFileSuffix))
	}
	require.Greater(t, len(paths), 1)
	for number := range model.store.current.files {
		paths = append(paths, model.store.files.getPath(number, valueFileSuffix))
	}
	for _, path := range paths {
		image := disk.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, image.Remove(path))
		require.ErrorIs(t, readAllValues(openDirectory(t, image)), diskfile.ErrCorrupt, path)
	}
}

func TestStoreDetectsDamageAtEveryByteAndRefusesNewerFormat(t *testing.T) {
	disk := vfs.NewCrashableMem()
	model := newStoreModel(t, disk)
	writes := []mvcc.Write{{Key: []byte("a"), Value: []byte("inline")}, {Key: []byte("b"), Value: make([]byte, 100)}}
	require.NoError(t, applyWrites(model.store, writes))
	require.NoError(t, model.store.Close())
	for magic, path := range map[string]string{
		indexFileMagic: model.store.files.getPath(2, indexFileSuffix),
		valueFileMagic: model.store.files.getPath(1, valueFileSuffix),
	} {
		data := disktest.MustReadFile(t, disk, path)
		for offset := range data {
			image := disk.CrashClone(vfs.CrashCloneCfg{})
			disktest.FlipBit(t, image, path, offset)
			err := readAllValues(openDirectory(t, image))
			if magic == valueFileMagic && offset < valueFileHeaderBytes {
				require.NoError(t, err, "a damaged header loses no value")
				continue
			}
			require.ErrorIs(t, err, diskfile.ErrCorrupt, "path=%s offset=%d", path, offset)
		}
		image := disk.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, diskfile.OverwriteFile(image, path, diskfile.EncodeEnvelope(magic, diskfile.FormatVersion+1, nil)))
		_, err := openDirectory(t, image).openStore()
		require.ErrorIs(t, err, wire.ErrFormatVersion)
		require.NotErrorIs(t, err, diskfile.ErrCorrupt)
	}
}

func TestSweepMovesNoDamagedValue(t *testing.T) {
	model := newStoreModel(t, vfs.NewMem())
	require.NoError(t, applyWrites(model.store, []mvcc.Write{{Key: []byte("a"), Value: make([]byte, 100)}}))
	require.NoError(t, model.store.Close())
	disktest.FlipBit(t, model.directory.fileSystem, model.store.files.getPath(1, valueFileSuffix), 50)
	model.openStore()
	require.NoError(t, applyWrites(model.store, nil))
	require.NoError(t, model.store.Close())
	require.ErrorIs(t, readAllValues(model.directory), diskfile.ErrCorrupt)
}
