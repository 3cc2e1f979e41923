package wal

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/storage/diskfile/disktest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// buildRecords returns the records first to last. Every fifth one starts a segment.
const testPath = "/replica/wal"

func createDirectory(t testing.TB, fileSystem vfs.FS) vfs.FS {
	require.NoError(t, diskfile.CreateDirectory(fileSystem, testPath))
	return fileSystem
}

func buildRecords(first, last uint64, blockBytes int) []*wire.Record {
	var records []*wire.Record
	for index := first; index <= last; index++ {
		body := &wire.Record_Block{Block: bytes.Repeat([]byte{byte(index)}, blockBytes)}
		records = append(records, &wire.Record{Index: index, StartsSegment: index%5 == 1, Body: body})
	}
	return records
}

func openWAL(t testing.TB, fileSystem vfs.FS) (*WAL, []*wire.Record) {
	wal, records, err := Open(fileSystem, testPath)
	require.NoError(t, err)
	wal.preallocationBytes = 5000 // The scenarios must outgrow it.
	return wal, records
}

func requireRecords(t testing.TB, expected, actual []*wire.Record) {
	require.Equal(t, len(expected), len(actual))
	for position := range expected {
		require.Equal(t, wire.Encode(expected[position]), wire.Encode(actual[position]))
	}
}

const (
	walStepCount     = 9
	walStepRecords   = 3
	walScenarioBytes = 3000
	walRetainedCount = 7
)

// runWALScenario appends across segment boundaries and truncates, so that files are recycled. It
// repeats an append after ErrDiskFull.
func runWALScenario(wal *WAL, completeStep func()) error {
	for last := uint64(walStepRecords); last <= walStepCount*walStepRecords; last += walStepRecords {
		records := buildRecords(last-walStepRecords+1, last, walScenarioBytes)
		err := wal.Append(records)
		if errors.Is(err, diskfile.ErrDiskFull) {
			err = wal.Append(records)
		}
		if err != nil {
			return err
		}
		completeStep()
		if last%9 == 0 {
			if err := wal.Truncate(last - walRetainedCount); err != nil {
				return err
			}
		}
	}
	return nil
}

// requireRecoveredWAL checks that no acknowledged record is lost and that the WAL accepts more.
func requireRecoveredWAL(t *testing.T, image disktest.CrashImage) {
	fileSystem := createDirectory(t, image.Disk)
	wal, records := openWAL(t, fileSystem)
	first, last := uint64(1), uint64(0)
	if len(records) > 0 {
		first, last = records[0].Index, records[len(records)-1].Index
	}
	acknowledged := image.CompletedSteps * walStepRecords
	require.GreaterOrEqual(t, int(last), acknowledged)
	require.LessOrEqual(t, int(first), max(1, acknowledged-walRetainedCount))
	requireRecords(t, buildRecords(first, last, walScenarioBytes), records)

	appended := buildRecords(last+1, last+2, 10)
	require.NoError(t, wal.Append(appended))
	_, reopened := openWAL(t, createDirectory(t, image.Disk.CrashClone(vfs.CrashCloneCfg{})))
	requireRecords(t, slices.Concat(records, appended), reopened)
}

func TestWALSurvivesPowerCutAtEveryOperation(t *testing.T) {
	images := disktest.CollectCrashImages(func(fileSystem vfs.FS, completeStep func()) {
		wal, _ := openWAL(t, createDirectory(t, fileSystem))
		require.NoError(t, runWALScenario(wal, completeStep))
	})
	for _, image := range images {
		requireRecoveredWAL(t, image)
	}
}

func TestWALHandlesFailureOfEveryOperation(t *testing.T) {
	for name, fault := range map[string]struct {
		matches       func(errorfs.Op) bool
		err, expected error
	}{
		"full disk":         {disktest.NeedsSpace, syscall.ENOSPC, nil},
		"full disk in sync": {disktest.IsSync, syscall.ENOSPC, diskfile.ErrFatal},
		"I/O error":         {disktest.IsModification, syscall.EIO, diskfile.ErrFatal},
	} {
		t.Run(name, func(t *testing.T) {
			for skipCount := 0; ; skipCount++ {
				disk, injector := vfs.NewCrashableMem(), &disktest.FaultInjector{}
				wal, _ := openWAL(t, createDirectory(t, errorfs.Wrap(disk, injector)))
				var isFileOptional bool // Describes the last match, which is the failed operation.
				injector.ScheduleFault(func(operation errorfs.Op) bool {
					isReusedSpare := slices.Contains(wal.sparePaths, operation.Path) &&
						operation.Path != wal.getPath(wal.lastIndex+1, spareSuffix)
					isFileOptional = IsMirror(operation.Path) ||
						(isReusedSpare && !disktest.IsSync(operation) && operation.Kind != errorfs.OpRename)
					return fault.matches(operation)
				}, skipCount, fault.err)
				completedSteps := 0
				err := runWALScenario(wal, func() { completedSteps++ })
				if !injector.HasTriggered() {
					require.Greater(t, skipCount, walStepCount)
					return
				}
				expected := fault.expected
				if errors.Is(fault.err, syscall.EIO) && isFileOptional {
					expected = nil
					require.Len(t, wal.TakeRepairedPaths(), 1)
				}
				require.ErrorIs(t, err, expected)
				require.ErrorIs(t, wal.Append(nil), expected)
				requireRecoveredWAL(t, disktest.CrashImage{Disk: disk.CrashClone(vfs.CrashCloneCfg{}), CompletedSteps: completedSteps})
			}
		})
	}
}

// buildSegment returns a segment file of the records 1 to 4 before and after the write of 3 and 4,
// without most of the preallocated zeros, and the byte range of that write.
func buildSegment(t testing.TB) (before, after []byte, start, end int) {
	disk := vfs.NewMem()
	wal, _ := openWAL(t, createDirectory(t, disk))
	require.NoError(t, wal.Append(buildRecords(1, 2, 40)))
	before, start = disktest.MustReadFile(t, disk, wal.getSegmentPath(1)), int(wal.active.endOffset)
	require.NoError(t, wal.Append(buildRecords(3, 4, 40)))
	after, end = disktest.MustReadFile(t, disk, wal.getSegmentPath(1)), int(wal.active.endOffset)
	return before[:end+100], after[:end+100], start, end
}

func createWALDirectory(t testing.TB, segment []byte) vfs.FS {
	fileSystem := createDirectory(t, vfs.NewMem())
	require.NoError(t, diskfile.WriteFileAtomically(fileSystem, fileSystem.PathJoin(testPath, "00000000000000000001.wal"), segment))
	return fileSystem
}

func TestWALSurvivesPowerCutAtEveryByteOfLastWrite(t *testing.T) {
	before, after, start, end := buildSegment(t)
	for cut := start; cut <= end; cut++ {
		for _, torn := range [][]byte{
			slices.Concat(after[:cut], before[cut:]),                      // Only the start reached the disk.
			slices.Concat(before[:cut], after[cut:end], before[end:]),     // Only the end did.
			slices.Concat(after[:cut], bytes.Repeat([]byte{0xa5}, 1<<10)), // The rest is garbage.
			after[:cut], // The file size was not updated.
		} {
			expected := buildRecords(1, 2, 40)
			if bytes.HasPrefix(torn, after[:end]) {
				expected = buildRecords(1, 4, 40)
			}
			fileSystem := createWALDirectory(t, torn)
			wal, records := openWAL(t, fileSystem)
			requireRecords(t, expected, records)
			appended := buildRecords(uint64(len(records)+1), uint64(len(records)+1), 1)
			require.NoError(t, wal.Append(appended))
			_, records = openWAL(t, fileSystem)
			requireRecords(t, slices.Concat(expected, appended), records)
		}
	}
}

func TestWALDetectsDamageAtEverySyncedByte(t *testing.T) {
	_, segment, _, end := buildSegment(t)
	for offset := range end {
		damaged := bytes.Clone(segment)
		damaged[offset] ^= 1 << (offset % 8)
		_, _, err := Open(createWALDirectory(t, damaged), testPath)
		require.ErrorIs(t, err, diskfile.ErrCorrupt, "offset=%d", offset)
	}
}

func TestWALDetectsMissingSegment(t *testing.T) {
	fileSystem := createDirectory(t, vfs.NewMem())
	wal, _ := openWAL(t, fileSystem)
	require.NoError(t, wal.Append(buildRecords(1, 12, 10)))
	require.NoError(t, errors.Join(fileSystem.Remove(wal.getSegmentPath(6)), fileSystem.Remove(wal.getMirrorPath(6))))
	_, _, err := Open(fileSystem, testPath)
	require.ErrorIs(t, err, diskfile.ErrCorrupt)
}

func TestWALRefusesNewerFormat(t *testing.T) {
	_, _, err := Open(createWALDirectory(t, diskfile.EncodeEnvelope(segmentMagic, diskfile.FormatVersion+1, nil)), testPath)
	require.ErrorIs(t, err, wire.ErrFormatVersion)
	require.NotErrorIs(t, err, diskfile.ErrCorrupt)
	require.ErrorContains(t, err, "version 2")
}

func TestWALSyncsWhatAKilledProcessLeftUnsynced(t *testing.T) {
	disk, injector := vfs.NewCrashableMem(), &disktest.FaultInjector{}
	fileSystem := createDirectory(t, errorfs.Wrap(disk, injector))
	wal, _ := openWAL(t, fileSystem)
	require.NoError(t, wal.Append(buildRecords(1, 2, 10)))
	injector.ScheduleFault(disktest.IsSync, 0, syscall.EIO)
	require.ErrorIs(t, wal.Append(buildRecords(3, 3, 10)), diskfile.ErrFatal)
	_, records := openWAL(t, fileSystem)
	require.Len(t, records, 3)
	_, durable := openWAL(t, createDirectory(t, disk.CrashClone(vfs.CrashCloneCfg{})))
	requireRecords(t, records, durable)
}

func TestWALRejectsIndexGapsAndBoundsItsFiles(t *testing.T) {
	fileSystem := createDirectory(t, vfs.NewMem())
	wal, _ := openWAL(t, fileSystem)
	require.NoError(t, wal.Append(buildRecords(1, 50, 10)))
	require.ErrorContains(t, wal.Append(buildRecords(52, 52, 10)), "expected 51")
	require.ErrorContains(t, wal.Append(buildRecords(50, 51, 10)), "expected 51")
	require.NoError(t, wal.Truncate(1000))
	names, err := fileSystem.List(wal.path)
	require.NoError(t, err)
	require.Len(t, names, 2+maxSpareCount) // The last segment has a mirror.
	require.NoError(t, wal.Close())
	require.ErrorIs(t, wal.Append(nil), diskfile.ErrClosed)
	_, records := openWAL(t, fileSystem)
	requireRecords(t, buildRecords(46, 50, 10), records)
}

func TestTruncatedRecordsLeaveReusedFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem, secret := createDirectory(t, vfs.NewMem()), []byte("purged-secret")
		wal, _ := openWAL(t, fileSystem)
		appendSegment := func(block []byte) {
			require.NoError(t, wal.Append([]*wire.Record{{Index: wal.lastIndex + 1, StartsSegment: true, Body: &wire.Record_Block{Block: block}}}))
		}
		for range 2 * maxSpareCount {
			appendSegment(append(make([]byte, 1<<10), secret...))
		}
		for range 12 { // The node of an idle cluster starts a short segment every two minutes.
			time.Sleep(2 * time.Minute)
			appendSegment(nil)
			require.NoError(t, wal.Truncate(wal.lastIndex-1))
		}
		require.Empty(t, disktest.FindFilesContaining(t, fileSystem, testPath, secret))
	})
}

func FuzzDecodeSegment(f *testing.F) {
	before, after, start, end := buildSegment(f)
	f.Add(before)
	f.Add(after)
	f.Add(after[start+frameHeaderBytes : end])
	f.Fuzz(func(t *testing.T, data []byte) {
		// The second form has valid checksums, so that the input reaches the record decoder.
		var salt segmentSalt
		framed := slices.Concat(diskfile.EncodeEnvelope(segmentMagic, diskfile.FormatVersion, salt[:]), encodeFrameHeader(salt, data), data)
		for _, segment := range [][]byte{data, framed} {
			content, err := decodeSegment(segment, 1)
			if err != nil {
				require.True(t, errors.Is(err, diskfile.ErrCorrupt) || errors.Is(err, wire.ErrFormatVersion), err)
				continue
			}
			require.LessOrEqual(t, content.endOffset, len(segment))
			require.EqualValues(t, len(content.records), content.records[len(content.records)-1].Index)
		}
	})
}

func BenchmarkWALAppend(b *testing.B) {
	for _, blockBytes := range []int{1 << 10, 1 << 20} {
		b.Run(fmt.Sprintf("bytes=%d", blockBytes), func(b *testing.B) {
			wal, _, err := Open(vfs.Default, b.TempDir())
			require.NoError(b, err)
			defer wal.Close()
			records, segmentRecordCount := buildRecords(1, 1, blockBytes), uint64(16<<20/blockBytes)
			b.SetBytes(int64(blockBytes))
			for record := records[0]; b.Loop(); record.Index++ {
				record.StartsSegment = record.Index%segmentRecordCount == 0
				require.NoError(b, errors.Join(wal.Append(records), wal.Truncate(record.Index)))
			}
		})
	}
}
