package kvstore

import (
	"bytes"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// restartWithEarlierVersions ends the store without releasing its snapshots.
func (m *storeModel) restartWithEarlierVersions() {
	require.NoError(m.t, m.store.Close())
	var err error
	m.store, err = Open(m.directory.fileSystem, m.directory.path, Options{KeepsEarlierVersions: true})
	require.NoError(m.t, err)
	m.store.values.targetFileBytes = 16 << 10
}

// overwriteVersion commits until the current version shares no index file with the one before the call.
func (m *storeModel) overwriteVersion() {
	for number := m.store.getLastHeader().number; m.store.indexHeaders[0].number <= number; {
		m.writeRecords(600)
	}
}

func (m *storeModel) requireOnlyCurrentFiles() {
	m.store.earlierRemoval.Wait()
	require.NoError(m.t, m.store.runWrite(m.store.removeUnusedFiles))
	indexNumbers, err := m.store.files.listNumbers(indexFileSuffix)
	require.NoError(m.t, err)
	require.Len(m.t, indexNumbers, len(m.store.indexHeaders))
	valueNumbers, err := m.store.files.listNumbers(valueFileSuffix)
	require.NoError(m.t, err)
	require.Len(m.t, valueNumbers, len(m.store.current.files))
}

func TestPinnedVersionOutlastsCommitsInstallationsAndRestarts(t *testing.T) {
	model := newStoreModel(t, vfs.NewMem())
	model.writeRecords(modelKeyCount)
	for round := range 12 {
		model.writeRecords(150)
		versionNumber, expectedRecords := model.openSnapshot().GetVersionNumber(), maps.Clone(model.records)
		for range 1 + round%3 {
			if round%2 == 0 {
				model.stageRange()()
			}
			model.overwriteVersion()
			model.restartWithEarlierVersions()
		}
		snapshot, err := model.store.OpenEarlierSnapshot(versionNumber)
		require.NoError(t, err, "round=%d", round)
		model.store.ReleaseEarlierVersions()
		_, err = model.store.OpenEarlierSnapshot(versionNumber)
		require.ErrorContains(t, err, "is released")
		model.overwriteVersion()
		require.True(t, maps.EqualFunc(expectedRecords, readAllRecords(t, snapshot), bytes.Equal), "round=%d", round)
		require.True(t, maps.EqualFunc(model.records, readAllRecords(t, model.openSnapshot()), bytes.Equal))
		model.requireOnlyCurrentFiles()
	}
	require.NoError(t, model.store.Close())
}

func TestVersionThatWasReleasedBeforeRestartIsRefused(t *testing.T) {
	model := newStoreModel(t, vfs.NewMem())
	model.writeRecords(modelKeyCount)
	snapshot := model.openSnapshot()
	model.overwriteVersion()
	snapshot.Release()
	model.requireOnlyCurrentFiles()
	model.restartWithEarlierVersions()
	_, err := model.store.OpenEarlierSnapshot(snapshot.GetVersionNumber())
	require.Error(t, err)
	model.store.ReleaseEarlierVersions()
	model.overwriteVersion()
	model.requireOnlyCurrentFiles()
	require.NoError(t, model.store.Close())
}

func TestEarlierVersionWithoutOneOfItsValueFilesIsRefused(t *testing.T) {
	model := newStoreModel(t, vfs.NewMem())
	model.writeRecords(modelKeyCount)
	versionNumber := model.openSnapshot().GetVersionNumber()
	for model.store.current.files[1] != nil {
		model.writeRecords(600)
	}
	require.NoError(t, model.store.files.removeFile(1, valueFileSuffix))
	model.restartWithEarlierVersions()
	_, err := model.store.OpenEarlierSnapshot(versionNumber)
	require.ErrorContains(t, err, "value file 1 is removed")
	require.True(t, maps.EqualFunc(model.records, readAllRecords(t, model.openSnapshot()), bytes.Equal))
	require.NoError(t, model.store.Close())
}

// The node compares the version with its WAL.
func TestStoreWithoutItsNewestIndexFilesOpensWholePinnedVersion(t *testing.T) {
	model := newStoreModel(t, vfs.NewMem())
	model.writeRecords(modelKeyCount)
	versionNumber, expectedRecords := model.openSnapshot().GetVersionNumber(), maps.Clone(model.records)
	model.overwriteVersion()
	for _, header := range model.store.indexHeaders {
		require.NoError(t, model.store.files.removeFile(header.number, indexFileSuffix))
	}
	model.restartWithEarlierVersions()
	snapshot := model.openSnapshot()
	require.Equal(t, versionNumber, snapshot.GetVersionNumber())
	require.True(t, maps.EqualFunc(expectedRecords, readAllRecords(t, snapshot), bytes.Equal))
	require.NoError(t, model.store.Close())
}

func TestReleasedEarlierFilesAreRemovedWhileWriteWaits(t *testing.T) {
	model := newStoreModel(t, vfs.NewMem())
	model.writeRecords(modelKeyCount)
	model.openSnapshot()
	for model.store.current.files[1] != nil {
		model.writeRecords(600)
	}
	model.restartWithEarlierVersions()
	valueBytes, indexBytes := model.sumFileBytes(valueFileSuffix), model.sumFileBytes(indexFileSuffix)
	require.NoError(t, model.store.runWrite(func() error { // It stands for a commit on a full disk.
		model.store.ReleaseEarlierVersions()
		model.store.earlierRemoval.Wait()
		return nil
	}))
	require.Less(t, model.sumFileBytes(valueFileSuffix), valueBytes)
	require.Less(t, model.sumFileBytes(indexFileSuffix), indexBytes)
	model.requireOnlyCurrentFiles()
	require.True(t, maps.EqualFunc(model.records, readAllRecords(t, model.openSnapshot()), bytes.Equal))
	require.NoError(t, model.store.Close())
}

// Commits continue in a file that precedes the staged ones, and the sweep moves an installed range there.
func TestInstalledVersionInFileAfterAllLiveOnesIsKept(t *testing.T) {
	model := newStoreModel(t, vfs.NewMem())
	model.store.values.targetFileBytes = defaultValueFileBytes
	model.writeRecords(modelKeyCount)
	model.stageRange()()
	versionNumber, expectedRecords := model.openSnapshot().GetVersionNumber(), maps.Clone(model.records)
	for len(model.store.current.files) > 1 {
		model.writeRecords(600)
	}
	require.Contains(t, model.store.current.files, uint64(1))
	model.restartWithEarlierVersions()
	model.writeRecords(600)
	snapshot, err := model.store.OpenEarlierSnapshot(versionNumber)
	require.NoError(t, err)
	require.True(t, maps.EqualFunc(expectedRecords, readAllRecords(t, snapshot), bytes.Equal))
	require.NoError(t, model.store.Close())
}
