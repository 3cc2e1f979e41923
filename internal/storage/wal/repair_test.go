package wal

import (
	"bytes"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/storage/diskfile/disktest"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	mirroredRecordCount = 14
	lastSegmentIndex    = 11
)

// writeMirroredWAL writes the segments 1, 6 and 11, with one frame for each record.
func writeMirroredWAL(t testing.TB, fileSystem vfs.FS, blockBytes int) (*WAL, []*wire.Record) {
	wal, _ := openWAL(t, createDirectory(t, fileSystem))
	records := buildRecords(1, mirroredRecordCount, blockBytes)
	for position := range records {
		require.NoError(t, wal.Append(records[position:][:1]))
	}
	return wal, records
}

// editFile changes the file in place, so that a WAL that has it open is affected too.
func editFile(t testing.TB, fileSystem vfs.FS, path string, edit func(data []byte)) {
	data := disktest.MustReadFile(t, fileSystem, path)
	edit(data)
	require.NoError(t, diskfile.OverwriteFile(fileSystem, path, data))
}

func truncateFile(t testing.TB, fileSystem vfs.FS, path string, length int) {
	require.NoError(t, diskfile.WriteFileAtomically(fileSystem, path, disktest.MustReadFile(t, fileSystem, path)[:length]))
}

var fileDamages = map[string]func(t testing.TB, disk vfs.FS, path string){
	"flipped bit": func(t testing.TB, disk vfs.FS, path string) {
		editFile(t, disk, path, func(data []byte) { data[100] ^= 1 })
	},
	"garbage": func(t testing.TB, disk vfs.FS, path string) {
		editFile(t, disk, path, func(data []byte) { copy(data, bytes.Repeat([]byte{0xa5}, len(data))) })
	},
	"truncated": func(t testing.TB, disk vfs.FS, path string) { truncateFile(t, disk, path, 150) },
	"removed":   func(t testing.TB, disk vfs.FS, path string) { require.NoError(t, disk.Remove(path)) },
}

// requireIntactSegments checks the segments without their mirrors, as a release without mirrors reads them.
func requireIntactSegments(t *testing.T, disk vfs.FS, expected []*wire.Record) {
	names, err := disk.List(testPath)
	require.NoError(t, err)
	for _, name := range names {
		if IsMirror(name) {
			require.NoError(t, disk.Remove(disk.PathJoin(testPath, name)))
		}
	}
	_, records := openWAL(t, disk)
	requireRecords(t, expected, records)
}

func TestOpenRepairsEverySyncedByteAfterKill(t *testing.T) {
	template, _ := writeMirroredWAL(t, vfs.NewMem(), 10)
	for _, extent := range template.segments {
		for offset := range extent.endOffset {
			disk := vfs.NewMem()
			wal, expected := writeMirroredWAL(t, disk, 10)
			path := wal.getSegmentPath(extent.firstIndex)
			disktest.FlipBit(t, disk, path, offset)
			wal, records := openWAL(t, disk)
			requireRecords(t, expected, records)
			require.Equal(t, []string{path}, wal.TakeRepairedPaths())
			requireIntactSegments(t, disk, expected)
		}
	}
}

func TestOpenRepairsEverySegmentAfterClose(t *testing.T) {
	for name, damage := range fileDamages {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewMem()
			wal, expected := writeMirroredWAL(t, disk, 40)
			for range 2 { // The first repair restores the mirrors too.
				require.NoError(t, wal.Close())
				damagedIndexes := []uint64{1, 6, lastSegmentIndex}
				for _, firstIndex := range damagedIndexes {
					damage(t, disk, wal.getSegmentPath(firstIndex))
				}
				var records []*wire.Record
				wal, records = openWAL(t, disk)
				requireRecords(t, expected, records)
				require.Len(t, wal.TakeRepairedPaths(), len(damagedIndexes))
			}
			requireIntactSegments(t, disk, expected)
		})
	}
}

func TestOpenReportsNoDamageAfterCloseOrPowerCut(t *testing.T) {
	disk := vfs.NewCrashableMem()
	wal, _ := writeMirroredWAL(t, disk, 40)
	crashedDisk := disk.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, wal.Close())
	for _, fileSystem := range []vfs.FS{disk, crashedDisk} {
		wal, _ := openWAL(t, fileSystem)
		require.NoError(t, wal.Scrub())
		require.Empty(t, wal.TakeRepairedPaths())
	}
}

// A mirror that a power cut has shortened must not hide that the segment had later votes.
func TestOpenRefusesMirrorThatMayLackLastFrames(t *testing.T) {
	for _, name := range []string{"garbage", "truncated", "removed"} {
		for _, wasClosedEarlier := range []bool{false, true} {
			disk := vfs.NewCrashableMem()
			wal, _ := writeMirroredWAL(t, disk, 40)
			mirrorPath := wal.getMirrorPath(lastSegmentIndex)
			if wasClosedEarlier { // The marker of that close is durable, and must be removed durably.
				require.NoError(t, wal.Close())
				editFile(t, disk, mirrorPath, func([]byte) {})
				wal, _ = openWAL(t, disk)
			}
			editFile(t, disk, mirrorPath, func([]byte) {})
			require.NoError(t, diskfile.SyncDirectory(disk, testPath))
			require.NoError(t, wal.Append(buildRecords(mirroredRecordCount+1, mirroredRecordCount+1, 40)))
			crashedDisk := disk.CrashClone(vfs.CrashCloneCfg{})
			fileDamages[name](t, crashedDisk, wal.getSegmentPath(lastSegmentIndex))
			_, _, err := Open(crashedDisk, testPath)
			require.ErrorIs(t, err, diskfile.ErrCorrupt, name)
		}
	}
}

func TestDamagedLastFrameWithoutMarkerIsNoTornWrite(t *testing.T) {
	disk := vfs.NewMem()
	wal, _ := writeMirroredWAL(t, disk, 40)
	end := wal.getLastSegment().endOffset
	editFile(t, disk, wal.getSegmentPath(lastSegmentIndex), func(data []byte) { clear(data[end-10:]) })
	_, _, err := Open(disk, testPath)
	require.ErrorIs(t, err, diskfile.ErrCorrupt)
}

func TestOpenCombinesIntactFramesOfBothFiles(t *testing.T) {
	disk := vfs.NewMem()
	wal, expected := writeMirroredWAL(t, disk, 40)
	path, mirrorPath := wal.getSegmentPath(6), wal.getMirrorPath(6)
	disktest.FlipBit(t, disk, path, 50)
	disktest.FlipBit(t, disk, mirrorPath, 200)
	wal, records := openWAL(t, disk)
	requireRecords(t, expected, records)
	require.Equal(t, []string{path, mirrorPath}, wal.TakeRepairedPaths())

	disktest.FlipBit(t, disk, path, 50)
	disktest.FlipBit(t, disk, mirrorPath, 60)
	require.ErrorIs(t, wal.Scrub(), diskfile.ErrCorrupt)
	_, _, err := Open(disk, testPath)
	require.ErrorIs(t, err, diskfile.ErrCorrupt)
}

// The block holds a valid frame with the segment's salt, which would add a record if the reader searched for frames.
func TestRepairIgnoresFrameInsideRecord(t *testing.T) {
	disk := vfs.NewMem()
	wal, expected := writeMirroredWAL(t, disk, 40)
	start := wal.getLastSegment().endOffset
	imitation := appendFrame(nil, wal.active.salt, buildRecords(mirroredRecordCount+1, mirroredRecordCount+1, 1))
	record := &wire.Record{Index: mirroredRecordCount + 1, Body: &wire.Record_Block{Block: imitation}}
	require.NoError(t, wal.Append([]*wire.Record{record}))
	disktest.FlipBit(t, disk, wal.getSegmentPath(lastSegmentIndex), start)
	_, records := openWAL(t, disk)
	requireRecords(t, append(expected, record), records)
}

// unreadablePageFS fails the reads of one page of the file at path, until that file is replaced.
type unreadablePageFS struct {
	vfs.FS
	path       string
	pageOffset int64
}

type unreadablePageFile struct {
	vfs.File
	pageOffset int64
}

func (f *unreadablePageFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || name != f.path {
		return file, err
	}
	return unreadablePageFile{File: file, pageOffset: f.pageOffset}, nil
}

func (f *unreadablePageFS) Rename(oldName, newName string) error {
	if newName == f.path {
		f.path = ""
	}
	return f.FS.Rename(oldName, newName)
}

func (f unreadablePageFile) ReadAt(data []byte, offset int64) (int, error) {
	if offset < f.pageOffset+4096 && f.pageOffset < offset+int64(len(data)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(data, offset)
}

func TestOpenRepairsUnreadablePageUnlessItMayHideFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, isLastPage := range []bool{false, true} {
			disk := &unreadablePageFS{FS: vfs.NewMem()}
			wal, expected := writeMirroredWAL(t, disk, 3000)
			disk.path = wal.getSegmentPath(lastSegmentIndex)
			if isLastPage {
				disk.pageOffset = int64(wal.getLastSegment().endOffset) / 4096 * 4096
				_, _, err := Open(disk, testPath)
				require.ErrorIs(t, err, diskfile.ErrUnreadable)
				require.NoError(t, wal.Close())
			}
			_, records := openWAL(t, disk)
			requireRecords(t, expected, records)
			require.Empty(t, disk.path, "expected a new file")
		}
	})
}

// On a thin volume that was full, ext4 can report EIO for the pages of the failed write.
func TestUnreadableFrameOfFailedSyncIsDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		injector := &disktest.FaultInjector{}
		disk := &unreadablePageFS{FS: errorfs.Wrap(vfs.NewMem(), injector)}
		wal, expected := writeMirroredWAL(t, disk, 3000)
		injector.ScheduleFault(disktest.IsSync, 0, syscall.ENOSPC)
		require.ErrorIs(t, wal.Append(buildRecords(mirroredRecordCount+1, mirroredRecordCount+1, 9000)), diskfile.ErrFatal)
		disk.path, disk.pageOffset = wal.getSegmentPath(lastSegmentIndex), wal.active.endOffset/4096*4096
		require.NoError(t, wal.Close())
		_, records := openWAL(t, disk)
		requireRecords(t, expected, records)
	})
}

func TestScrubRepairsSegmentsAndMirrorsOfOpenWAL(t *testing.T) {
	for name, damage := range fileDamages {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewMem()
			wal, expected := writeMirroredWAL(t, disk, 40)
			for _, getPath := range []func(uint64) string{wal.getMirrorPath, wal.getSegmentPath} {
				damagedPaths := []string{getPath(6), getPath(lastSegmentIndex)}
				for _, path := range damagedPaths {
					damage(t, disk, path)
				}
				require.NoError(t, wal.Scrub())
				if isPrefix := name == "truncated" || name == "removed"; isPrefix && IsMirror(damagedPaths[0]) {
					damagedPaths = nil // A full disk leaves the same.
				}
				require.Equal(t, damagedPaths, wal.TakeRepairedPaths())
				appended := []*wire.Record{{Index: wal.lastIndex + 1, Body: &wire.Record_Block{Block: []byte("appended")}}}
				require.NoError(t, wal.Append(appended))
				expected = append(expected, appended...)
			}
			requireIntactSegments(t, disk, expected)
		})
	}
}

func TestScrubFindsNoDamageBesideAppendsAndTruncations(t *testing.T) {
	wal, _ := openWAL(t, createDirectory(t, vfs.NewMem()))
	var writer sync.WaitGroup
	writer.Go(func() {
		for index := uint64(1); index <= 2000; index++ {
			if wal.Append(buildRecords(index, index, 100)) != nil || wal.Truncate(index) != nil {
				return
			}
		}
	})
	for range 300 {
		require.NoError(t, wal.Scrub())
	}
	writer.Wait()
	require.EqualValues(t, 2000, wal.lastIndex)
	require.Empty(t, wal.TakeRepairedPaths())
}

func TestScrubCompletesMirrorAfterFullDisk(t *testing.T) {
	disk, isFull := vfs.NewMem(), true
	wal, expected := writeMirroredWAL(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull && IsMirror(operation.Path) && disktest.NeedsSpace(operation) {
			return syscall.ENOSPC
		}
		return nil
	})), 40)
	isFull = false
	require.NoError(t, wal.Scrub())
	require.Empty(t, wal.TakeRepairedPaths())
	require.NoError(t, wal.Close())
	require.NoError(t, disk.Remove(wal.getSegmentPath(lastSegmentIndex)))
	_, records := openWAL(t, disk)
	requireRecords(t, expected, records)
}

func TestRepairSurvivesPowerCutAtEveryOperation(t *testing.T) {
	var expected []*wire.Record
	images := disktest.CollectCrashImages(func(fileSystem vfs.FS, completeStep func()) {
		var wal *WAL
		wal, expected = writeMirroredWAL(t, fileSystem, 40)
		for _, firstIndex := range []uint64{6, lastSegmentIndex} {
			editFile(t, fileSystem, wal.getMirrorPath(firstIndex), func([]byte) {})
			require.NoError(t, diskfile.SyncDirectory(fileSystem, testPath))
			disktest.FlipBit(t, fileSystem, wal.getSegmentPath(firstIndex), 50)
		}
		completeStep()
		openWAL(t, fileSystem)
	})
	require.Positive(t, images[len(images)-1].CompletedSteps)
	for _, image := range images {
		if image.CompletedSteps > 0 {
			_, records := openWAL(t, image.Disk)
			requireRecords(t, expected, records)
		}
	}
}

// A release without mirrors truncates segments, and leaves the mirrors that it has not reused yet.
func TestOpenRemovesMirrorsOfTruncatedSegments(t *testing.T) {
	disk := vfs.NewMem()
	wal, expected := writeMirroredWAL(t, disk, 40)
	for _, path := range []string{wal.getSegmentPath(1), wal.getSegmentPath(6), wal.getMirrorPath(6)} {
		require.NoError(t, disk.Remove(path))
	}
	require.True(t, strings.HasSuffix(wal.getMirrorPath(1), ".wal.tmp"), "such a release reuses only these files")
	wal, records := openWAL(t, disk)
	requireRecords(t, expected[lastSegmentIndex-1:], records)
	require.Empty(t, wal.TakeRepairedPaths())
	names, err := disk.List(testPath)
	require.NoError(t, err)
	require.Len(t, names, 2)
}

// FuzzDecodeFiles overwrites a range of a segment, and truncates its mirror. A complete mirror restores every record.
func FuzzDecodeFiles(f *testing.F) {
	disk := vfs.NewMem()
	wal, records := writeMirroredWAL(f, disk, 40)
	require.NoError(f, wal.Close())
	end := wal.getLastSegment().endOffset
	data := disktest.MustReadFile(f, disk, wal.getSegmentPath(lastSegmentIndex))[:end+frameHeaderBytes]
	mirror := disktest.MustReadFile(f, disk, wal.getMirrorPath(lastSegmentIndex))
	f.Add(uint16(0), []byte("damage"), uint16(len(mirror)))
	f.Add(uint16(end-10), make([]byte, 100), uint16(len(mirror)))
	f.Add(uint16(50), make([]byte, 1000), uint16(150))
	f.Fuzz(func(t *testing.T, offset uint16, damage []byte, mirrorBytes uint16) {
		files := segmentFiles{firstIndex: lastSegmentIndex, data: slices.Clone(data)}
		files.mirror = mirror[:min(int(mirrorBytes), len(mirror))]
		copy(files.data[int(offset)%len(data):], damage)
		segment, err := files.decodeFiles(func(*loadedSegment) error { return nil })
		if len(files.mirror) == len(mirror) {
			require.NoError(t, err)
			require.False(t, segment.isEndUncertain)
			requireRecords(t, records[lastSegmentIndex-1:], segment.records)
		} else if err == nil {
			requireRecords(t, records[lastSegmentIndex-1:][:len(segment.records)], segment.records)
		}
	})
}
