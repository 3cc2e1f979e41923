package auditlog

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/storage/diskfile/disktest"
	"github.com/rivenmoor/heptad/internal/wire"
)

var rejectedAnswer = &wire.ReadAnswer{Rejections: []byte{1}}

func newTwoCompanyRecorder(fileSystem vfs.FS, logBytes int64) *Recorder {
	return NewRecorder(Options{
		FileSystem: fileSystem, Directory: "/audit", SpoolDirectory: "/spool", ReadLogBytes: logBytes,
		GetCompanies: func() []string { return []string{"org1", "org2"} },
	})
}

// recordRandomReads records about 20 bytes of compressed names for each read of org1's keys.
func recordRandomReads(recorder *Recorder, member int, name string, readCount int, answer *wire.ReadAnswer) {
	reader := buildReader(name)
	reader.Member = member
	for range readCount {
		recorder.recordRead(time.Now(), reader, buildGet("org1/default/"+rand.Text()), answer)
	}
	recorder.encodeReads()
}

// The encoder's goroutine does not run, as on a machine without a free processor.
func TestFullBuffersLoseNoRead(t *testing.T) {
	const callerCount, readCount = 4, readShardCount * maxShardNameBytes / audit.MaxNameBytes
	recorder, padding := newTestRecorder(vfs.NewMem()), strings.Repeat("x", audit.MaxNameBytes)
	var callers sync.WaitGroup
	for caller := range callerCount {
		callers.Go(func() {
			for index := range readCount / 2 {
				query := buildGet(fmt.Sprint(caller, "/", index, padding))
				recorder.recordRead(time.Now(), buildReader("bulk"), query, rejectedAnswer)
			}
			recordGet(recorder, fmt.Sprint("org1/default/", caller))
		})
	}
	callers.Wait()
	defer recorder.Start()()
	reads, _ := listReads(t, recorder)
	require.Zero(t, recorder.GetLostReadCount())
	require.Equal(t, 1+callerCount*(readCount/2+1), len(reads))
}

func TestSlowDiskDropsOnlyRecordsOfTheLargestStreams(t *testing.T) {
	for name, answer := range map[string]*wire.ReadAnswer{"granted": {}, "denied": rejectedAnswer} {
		t.Run(name, func(t *testing.T) {
			recorder := newTwoCompanyRecorder(vfs.NewMem(), 0) // Nothing is written before Start.
			recorder.readLog.maxQueuedBytes = 256 << 10
			for index := range 400 {
				recordRandomReads(recorder, 1, fmt.Sprint("bulk", index%2), 200, answer)
			}
			require.NotZero(t, recorder.GetLostReadCount())
			recordGet(recorder, "org1/default/granted")
			recorder.recordRead(time.Now(), testReader, buildGet("org1/default/denied"), rejectedAnswer)
			recorder.encodeReads()
			defer recorder.Start()()
			reads, _ := listReads(t, recorder)
			require.True(t, slices.Contains(reads, "get org1/default/granted 0"))
			require.True(t, slices.Contains(reads, "get org1/default/denied 0"))

			floodingReads, _ := listCompanyReads(t, recorder, "org2")
			var markedCount uint64
			for _, read := range slices.Concat(reads, floodingReads) {
				var count uint64
				if _, err := fmt.Sscanf(read, "gap %d", &count); err == nil {
					markedCount += count
				}
			}
			require.Equal(t, recorder.GetLostReadCount(), markedCount)
		})
	}
}

func TestDeniedWriteWaitsUntilItsMemberIsListed(t *testing.T) {
	recorder := newTestRecorder(vfs.NewMem())
	companies := []string{"org0"}
	recorder.getCompanies = func() []string { return companies }
	recorder.RecordDeniedWrites([]audit.DeniedWrite{{Member: 1, Actor: testReader.ID, Operation: "put", Target: "a"}})
	recorder.encodeReads()
	recorder.encodeReads()
	companies = append(companies, "org1")
	defer recorder.Start()()
	reads, _ := listReads(t, recorder)
	require.ElementsMatch(t, []string{"restart  0", "write a 0"}, reads)
}

func TestManyReadersOfOneCompanyCannotEraseRecordsOfAnother(t *testing.T) {
	recorder := newTwoCompanyRecorder(vfs.NewMem(), 128<<10)
	defer recorder.Start()()
	recordGet(recorder, "org1/default/password")
	for index := range 100 {
		recordRandomReads(recorder, 1, fmt.Sprint("reader", index), 150, &wire.ReadAnswer{})
		require.NoError(t, recorder.readLog.waitForQueue(t.Context(), false))
	}
	reads, _ := listReads(t, recorder)
	require.True(t, slices.Contains(reads, "gap  0"))
	require.True(t, slices.Contains(reads, "get org1/default/password 0"))
}

func TestStreamWithoutRemainingRecordsHasGap(t *testing.T) {
	fileSystem, earlyCursor := vfs.NewMem(), testCursor{}
	recorder := newTwoCompanyRecorder(fileSystem, 128<<10)
	stop := recorder.Start()
	recordRandomReads(recorder, 0, "denied", 1, rejectedAnswer)
	require.Len(t, earlyCursor.fetchReads(t, recorder), 2)
	recordRandomReads(recorder, 0, "denied", 1000, rejectedAnswer) // One frame exceeds the share of its class.
	for index := range 40 {
		reader := buildReader(fmt.Sprint("reader", index))
		reader.Member = 1
		for range 200 {
			recorder.recordRead(time.Now(), reader, buildGet("org2/default/"+rand.Text()), &wire.ReadAnswer{})
		}
		listReads(t, recorder)
	}
	require.Equal(t, []string{"gap  0"}, earlyCursor.fetchReads(t, recorder))
	stop()
	recorder = newTwoCompanyRecorder(fileSystem, 128<<10)
	defer recorder.Start()()
	require.Contains(t, testCursor{}.fetchReads(t, recorder), "gap  0")
	reads, _ := listReads(t, recorder)
	require.Contains(t, reads, "gap  0")
}

func TestDamagedFrameLeavesGap(t *testing.T) {
	fileSystem := vfs.NewMem()
	recorder := newTestRecorder(fileSystem)
	defer recorder.Start()()
	for _, key := range []string{"intact", "damaged"} {
		recordGet(recorder, key)
		listReads(t, recorder)
	}
	files := recorder.readLog.segments.Load()
	segment := files.ListSegments("org1")[0]
	file, err := fileSystem.OpenReadWrite(files.buildPath("org1", segment), "")
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte("overwritten"), segment.byteCount-11)
	require.NoError(t, err)
	reads, _ := listReads(t, recorder)
	require.Equal(t, []string{"restart  0", "get intact 0", "gap  0"}, reads)
}

// newFillableDisk returns a disk on which the audit logs have no space while isFull is set.
func newFillableDisk() (disk vfs.FS, isFull *atomic.Bool) {
	isFull = &atomic.Bool{}
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && strings.HasPrefix(operation.Path, "/audit") && disktest.NeedsSpace(operation) {
			return syscall.ENOSPC
		}
		return nil
	})), isFull
}

func countGaps(t *testing.T, recorder *Recorder) int {
	reads, _ := listReads(t, recorder)
	return len(slices.DeleteFunc(reads, func(read string) bool { return !strings.HasPrefix(read, "gap") }))
}

func TestReadsDroppedOnFullDiskLeaveGapAfterRestart(t *testing.T) {
	for _, startsFull := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			disk, isFull := newFillableDisk()
			isFull.Store(startsFull)
			recorder := newTestRecorder(disk)
			stop := recorder.Start()
			defer func() { stop() }()
			restartRecorder := func(hasSpace bool) {
				stop()
				isFull.Store(!hasSpace)
				recorder = newTestRecorder(disk)
				stop = recorder.Start()
			}
			listReads(t, recorder)
			isFull.Store(true)
			recordGet(recorder, "org1/default/dropped")
			time.Sleep(time.Minute)
			require.NotZero(t, recorder.GetLostReadCount())
			assert.Equal(t, 1, countGaps(t, recorder), "before the restart, startsFull=%v", startsFull)
			restartRecorder(false)
			assert.Equal(t, 1, countGaps(t, recorder), "on the full disk, startsFull=%v", startsFull)
			for range 2 { // The second start adds no gap.
				restartRecorder(true)
				assert.Equal(t, 1, countGaps(t, recorder), "with space, startsFull=%v", startsFull)
			}
			require.Contains(t, testCursor{}.fetchReads(t, recorder), "gap  0")
		})
	}
}

func TestStoredGapIsNotRepeatedAfterRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, isFull := newFillableDisk()
		recorder := newTestRecorder(disk)
		stop := recorder.Start()
		listReads(t, recorder)
		isFull.Store(true)
		recordGet(recorder, "org1/default/dropped")
		time.Sleep(time.Minute)
		isFull.Store(false)
		time.Sleep(time.Minute)
		require.Equal(t, 1, countGaps(t, recorder))
		stop()
		recorder = newTestRecorder(disk)
		defer recorder.Start()()
		require.Equal(t, 1, countGaps(t, recorder))
	})
}
