package wal

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/storage/diskfile/disktest"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

const pagedBlockBytes = 3000

// writeWALAndCutPower returns a disk whose last segment has no sync marker, and whose last mirror ends at mirrorBytes.
func writeWALAndCutPower(t *testing.T, mirrorBytes int) (*unreadablePageFS, *WAL, []*wire.Record) {
	disk := vfs.NewMem()
	wal, records := writeMirroredWAL(t, disk, pagedBlockBytes)
	path, end := wal.getSegmentPath(lastSegmentIndex), wal.getLastSegment().endOffset
	content := slices.Concat(disktest.MustReadFile(t, disk, path)[:end], make([]byte, 3*diskfile.PageBytes))
	require.NoError(t, diskfile.WriteFileAtomically(disk, path, content))
	truncateFile(t, disk, wal.getMirrorPath(lastSegmentIndex), min(mirrorBytes, end))
	return &unreadablePageFS{FS: disk, path: path}, wal, records
}

// The last segment has four frames in pages 0 to 2, and zeros in pages 3 to 5.
func TestUnreadablePageAfterPowerCutNeverShortensLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for mirrorBytes := 0; mirrorBytes < 4*diskfile.PageBytes; mirrorBytes += 1000 {
			for pageIndex := range 6 {
				disk, _, expected := writeWALAndCutPower(t, mirrorBytes)
				disk.pageOffset = int64(pageIndex) * diskfile.PageBytes
				_, records, err := Open(disk, testPath)
				isInMirror := mirrorBytes > (pageIndex+2)*pagedBlockBytes+pagedBlockBytes/4
				if pageIndex > 2 || (pageIndex < 2 && isInMirror) {
					require.NoError(t, err, "mirrorBytes=%d pageIndex=%d", mirrorBytes, pageIndex)
					requireRecords(t, expected, records)
				} else {
					require.ErrorIs(t, err, diskfile.ErrUnreadable, "mirrorBytes=%d pageIndex=%d", mirrorBytes, pageIndex)
				}
			}
		}
	})
}

func TestUnreadablePayloadAfterReadableHeaderIsNoTornWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &unreadablePageFS{FS: vfs.NewMem(), pageOffset: diskfile.PageBytes}
		wal, _ := writeMirroredWAL(t, disk, 40)
		lastIndex := uint64(mirroredRecordCount + 1)
		require.NoError(t, wal.Append(buildRecords(lastIndex, lastIndex, 3*diskfile.PageBytes)))
		disk.path = wal.getSegmentPath(lastSegmentIndex)
		truncateFile(t, disk.FS, disk.path, wal.getLastSegment().endOffset)
		require.NoError(t, disk.Remove(wal.getMirrorPath(lastSegmentIndex)))
		_, _, err := Open(disk, testPath)
		require.ErrorIs(t, err, diskfile.ErrUnreadable)
	})
}

func TestPartialFrameInMirrorShowsLossOfLastFrame(t *testing.T) {
	disk, wal, _ := writeWALAndCutPower(t, 3*pagedBlockBytes+1000)
	editFile(t, disk.FS, disk.path, func(data []byte) { clear(data[wal.getLastSegment().endOffset-1000:]) })
	_, _, err := Open(disk.FS, testPath)
	require.ErrorIs(t, err, diskfile.ErrCorrupt)
}

func TestLostFrameBeforeLastOneCostsNoDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, _, _ := writeWALAndCutPower(t, 3500)
		disk.pageOffset = diskfile.PageBytes
		_, _, err := Open(disk, testPath)
		knownbugtest.ExpectFailure(t, `synced frame at offset \d+ is damaged`, func(t require.TestingT) {
			require.NoError(t, err)
		})
	})
}

func TestMirroredLastFrameWithUnreadableMarkerCostsNoDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &unreadablePageFS{FS: vfs.NewMem()}
		wal, _ := writeMirroredWAL(t, disk, 40)
		disk.path = wal.getSegmentPath(lastSegmentIndex)
		_, _, err := Open(disk, testPath)
		knownbugtest.ExpectFailure(t, `damage may have erased records`, func(t require.TestingT) {
			require.NoError(t, err)
		})
	})
}

func TestSegmentWithDamagedInodeIsReplaced(t *testing.T) {
	disk := vfs.NewMem()
	wal, _ := writeMirroredWAL(t, disk, 40)
	_, _, err := Open(disktest.DamageInode(disk, wal.getSegmentPath(6)), testPath)
	require.NotErrorIs(t, err, diskfile.ErrCorrupt, "expected the data to stay for fsck")
	knownbugtest.ExpectFailure(t, `6\.wal: bad message$`, func(t require.TestingT) { require.NoError(t, err) })
}

func TestWALWorksBesideMirrorWithDamagedInode(t *testing.T) {
	for _, firstIndex := range []uint64{1, 6, lastSegmentIndex} {
		disk := vfs.NewMem()
		wal, expected := writeMirroredWAL(t, disk, 40)
		require.NoError(t, wal.Close())
		mirrorPath := wal.getMirrorPath(firstIndex)
		damagedDisk := disktest.DamageInode(disk, mirrorPath)
		wal, records := openWAL(t, damagedDisk)
		requireRecords(t, expected, records)
		require.Equal(t, []string{mirrorPath}, wal.TakeRepairedPaths())
		require.NoError(t, wal.Scrub())
		require.NoError(t, wal.Append(buildRecords(mirroredRecordCount+1, 20, 40)))
		require.NoError(t, wal.Truncate(20))
		require.NoError(t, wal.Close())
		wal, records = openWAL(t, damagedDisk)
		requireRecords(t, buildRecords(16, 20, 40), records)
		require.Equal(t, []string{mirrorPath}, wal.TakeRepairedPaths())
	}
}

// The mirror keeps the marker of a Close, and is readable again when its segment is lost.
func TestMarkerOfUnremovableMirrorHidesNoLaterRecord(t *testing.T) {
	disk := vfs.NewMem()
	wal, expected := writeMirroredWAL(t, disk, 40)
	require.NoError(t, wal.Close())
	wal, _ = openWAL(t, disktest.DamageInode(disk, wal.getMirrorPath(lastSegmentIndex)))
	appended := buildRecords(mirroredRecordCount+1, mirroredRecordCount+1, 40)
	require.NoError(t, wal.Append(appended))
	require.NoError(t, disk.Remove(wal.getSegmentPath(lastSegmentIndex)))
	_, records := openWAL(t, disk)
	requireRecords(t, slices.Concat(expected, appended), records)
}

func TestDamagedSpareIsReportedAndSkipped(t *testing.T) {
	for _, hasDamagedInode := range []bool{false, true} {
		disk := vfs.NewMem()
		wal, _ := writeMirroredWAL(t, disk, 40)
		require.NoError(t, wal.Truncate(lastSegmentIndex))
		require.NoError(t, wal.Close())
		sparePath := wal.sparePaths[0]
		damagedDisk := disktest.DamageInode(disk, sparePath)
		if !hasDamagedInode {
			damagedDisk = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Path == sparePath && operation.Kind == errorfs.OpFileWriteAt {
					return syscall.EIO
				}
				return nil
			}))
		}
		wal, _ = openWAL(t, damagedDisk)
		require.NoError(t, wal.Append(buildRecords(mirroredRecordCount+1, 25, 40)))
		require.Equal(t, []string{sparePath}, wal.TakeRepairedPaths())
		_, err := disk.Stat(sparePath)
		require.Equal(t, hasDamagedInode, err == nil)
		requireIntactSegments(t, disk, buildRecords(lastSegmentIndex, 25, 40))
	}
}

// fillDisk returns disk, on which no file can be created or written while *isFull.
func fillDisk(disk vfs.FS, isFull *bool) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		// Writes to a segment's allocated blocks need no space.
		if *isFull && disktest.NeedsSpace(operation) && !strings.HasSuffix(operation.Path, segmentSuffix) {
			return syscall.ENOSPC
		}
		return nil
	}))
}

func TestDamagedSegmentOpensOnFullDiskAndIsRepairedLater(t *testing.T) {
	for name, damage := range fileDamages {
		for _, firstIndex := range []uint64{6, lastSegmentIndex} {
			disk, isFull := vfs.NewCrashableMem(), true
			wal, expected := writeMirroredWAL(t, disk, 40)
			require.NoError(t, wal.Close())
			damage(t, disk, wal.getSegmentPath(firstIndex))
			wal, records := openWAL(t, fillDisk(disk, &isFull))
			requireRecords(t, expected, records)
			require.Equal(t, []string{wal.getSegmentPath(firstIndex)}, wal.TakeRepairedPaths(), name)
			require.ErrorIs(t, wal.Scrub(), diskfile.ErrDiskFull, name)
			_, records = openWAL(t, disk.CrashClone(vfs.CrashCloneCfg{}))
			requireRecords(t, expected, records)

			isFull = false
			appended := buildRecords(mirroredRecordCount+1, mirroredRecordCount+1, 40)
			require.NoError(t, wal.Append(appended), name)
			require.Equal(t, firstIndex == lastSegmentIndex, len(wal.segments) == 4, name)
			require.NoError(t, wal.Scrub(), name)
			requireIntactSegments(t, disk, slices.Concat(expected, appended))
		}
	}
}

// A full disk can take a frame and refuse the zeros after it, which leaves the same files.
func TestMarkerBeforeFrameOfFailedAppendIsNoDamage(t *testing.T) {
	disk, injector := vfs.NewMem(), &disktest.FaultInjector{}
	wal, _ := writeMirroredWAL(t, errorfs.Wrap(disk, injector), 40)
	injector.ScheduleFault(disktest.IsSync, 0, syscall.ENOSPC)
	require.Error(t, wal.Append(buildRecords(mirroredRecordCount+1, mirroredRecordCount+1, 40)))
	require.NoError(t, wal.Close())
	wal, records := openWAL(t, disk)
	require.Len(t, records, mirroredRecordCount+1)
	require.Empty(t, wal.TakeRepairedPaths())
}

func TestSegmentsThatEarlierReleaseHasTruncatedAreNoDamage(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		disk := vfs.NewMem()
		wal, expected := writeMirroredWAL(t, disk, 40)
		for _, path := range []string{wal.getSegmentPath(1), wal.getSegmentPath(6), wal.getMirrorPath(lastSegmentIndex)} {
			require.NoError(t, disk.Remove(path))
		}
		wal, records := openWAL(t, fillDisk(disk, &isFull))
		requireRecords(t, expected, records)
		isFull = false
		require.NoError(t, wal.Scrub())
		require.Empty(t, wal.TakeRepairedPaths())

		require.NoError(t, disk.Remove(wal.getSegmentPath(1)))
		require.NoError(t, wal.Scrub())
		require.Equal(t, []string{wal.getSegmentPath(1)}, wal.TakeRepairedPaths())
	}
}

func TestCloneReadsPastUnreadablePageOfSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clonePath = "/clone"
		disk, _, expected := writeWALAndCutPower(t, 2*diskfile.PageBytes)
		require.NoError(t, diskfile.CreateDirectory(disk, clonePath))
		require.NoError(t, Clone(disk, testPath, clonePath))
		require.NotEmpty(t, disk.path, "expected an unchanged source")
		_, records, err := Open(disk, clonePath)
		require.NoError(t, err)
		requireRecords(t, expected, records)

		disk.pageOffset = 2 * diskfile.PageBytes
		require.ErrorIs(t, Clone(disk, testPath, clonePath), diskfile.ErrUnreadable)
	})
}
