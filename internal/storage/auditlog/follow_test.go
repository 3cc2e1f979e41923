package auditlog

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/wire"
)

// testCursor holds a follower's positions, by stream.
type testCursor map[string]*wire.AuditPosition

func (c testCursor) fetchReads(t *testing.T, recorder *Recorder) (reads []string) {
	request := &wire.AuditFetch{IsReadLog: true, IsFollowing: true, Positions: slices.Collect(maps.Values(c))}
	page, err := recorder.Fetch(t.Context(), "org1", request)
	require.NoError(t, err)
	for _, frame := range page.FollowedFrames {
		reads, c[frame.End.Stream] = append(reads, describeReads(t, frame.Content)...), frame.End
	}
	return reads
}

func recordGet(recorder *Recorder, key string) {
	recorder.recordRead(time.Now(), testReader, buildGet(key), &wire.ReadAnswer{})
}

func TestFollowerContinuesAfterRestartDamageAndDiskLoss(t *testing.T) {
	fileSystem, cursor := vfs.NewMem(), testCursor{}
	runRecorder := func(key string, check func(*Recorder)) {
		recorder := newTestRecorder(fileSystem)
		defer recorder.Start()()
		recordGet(recorder, key)
		check(recorder)
	}
	runRecorder("a", func(recorder *Recorder) {
		require.Equal(t, []string{"restart  0", "get a 0"}, cursor.fetchReads(t, recorder))
		require.Empty(t, cursor.fetchReads(t, recorder))
		recordGet(recorder, "b")
	})
	runRecorder("c", func(recorder *Recorder) {
		require.Equal(t, []string{"get b 0", "restart  0", "get c 0"}, cursor.fetchReads(t, recorder))
		recordGet(recorder, "damaged")
		listReads(t, recorder)
		files := recorder.readLog.segments.Load()
		file, err := fileSystem.OpenReadWrite(files.buildPath("org1", files.ListSegments("org1")[1]), "")
		require.NoError(t, err)
		defer file.Close()
		_, err = file.WriteAt([]byte{0xff, 0xff}, int64(cursor["org1"].Offset)+14) // The frame's length.
		require.NoError(t, err)
		require.Equal(t, []string{"gap  0"}, cursor.fetchReads(t, recorder))
	})
	fileSystem = vfs.NewMem()
	time.Sleep(time.Millisecond) // The resolution of a segment's time.
	runRecorder("d", func(recorder *Recorder) {
		require.Equal(t, []string{"gap  0", "restart  0", "get d 0"}, cursor.fetchReads(t, recorder))
		require.Empty(t, cursor.fetchReads(t, recorder))
	})
}

func TestOnlyLateFollowerGetsGapAndAlarm(t *testing.T) {
	recorder, cursor := startSmallRecorder(t), testCursor{}
	require.Equal(t, []string{"restart  0"}, cursor.fetchReads(t, recorder))
	for range 20 {
		writeRandomReads(t, recorder, &wire.ReadAnswer{})
		require.Len(t, cursor.fetchReads(t, recorder), 500)
	}
	require.Empty(t, recorder.ListAlarms())
	for range 20 {
		writeRandomReads(t, recorder, &wire.ReadAnswer{})
	}
	require.Equal(t, "gap  0", cursor.fetchReads(t, recorder)[0])
	require.Len(t, recorder.ListAlarms(), 1)
}

func TestFirstFollowerGetsGapForDeletionBeforeRestart(t *testing.T) {
	fileSystem := vfs.NewMem()
	runRecorder := func(check func(*Recorder)) {
		recorder := newTestRecorder(fileSystem)
		defer recorder.Start()()
		listReads(t, recorder)
		check(recorder)
	}
	var firstPath string
	for range 2 {
		runRecorder(func(recorder *Recorder) {
			require.NotContains(t, testCursor{}.fetchReads(t, recorder), "gap  0")
			files := recorder.readLog.segments.Load()
			firstPath = files.buildPath("org1", files.ListSegments("org1")[0])
		})
	}
	require.NoError(t, fileSystem.Remove(firstPath)) // As the budget does.
	runRecorder(func(recorder *Recorder) { require.Equal(t, "gap  0", testCursor{}.fetchReads(t, recorder)[0]) })
}

func TestPositionSelectsNoStreamOfAnotherCompany(t *testing.T) {
	recorder := newTestRecorder(vfs.NewMem())
	defer recorder.Start()()
	recorder.RecordDeniedWrites([]audit.DeniedWrite{{Member: 1, Operation: "delete", Target: "org1/default/key"}})
	require.Equal(t, []string{"restart  0"}, testCursor{"org2": {Stream: "org2"}}.fetchReads(t, recorder))
}

func TestFollowerGetsRepeatsAtEndOfInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder, cursor := startSmallRecorder(t), testCursor{}
		for range 5 {
			recordGet(recorder, "key")
			time.Sleep(time.Second)
		}
		require.Equal(t, []string{"restart  0", "get key 0"}, cursor.fetchReads(t, recorder))
		time.Sleep(audit.RepeatInterval)
		require.Equal(t, []string{"get key 0 x4"}, cursor.fetchReads(t, recorder))
	})
}
