package auditlog

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

func buildReader(name string) *membership.Identity {
	return &membership.Identity{Identity: pki.Identity{ID: "spiffe://org1.example/" + name}}
}

func startSmallRecorder(t *testing.T) *Recorder {
	recorder := NewRecorder(Options{
		FileSystem: vfs.NewMem(), Directory: "/audit", SpoolDirectory: "/spool", ReadLogBytes: 128 << 10,
		GetCompanies: func() []string { return []string{"org1"} },
	})
	t.Cleanup(recorder.Start())
	return recorder
}

// writeRandomReads stores about 10 kB of one identity's records.
func writeRandomReads(t *testing.T, recorder *Recorder, answer *wire.ReadAnswer) {
	for range 500 {
		recorder.recordRead(time.Now(), buildReader("busy"), buildGet("org1/default/"+rand.Text()), answer)
	}
	recorder.encodeReads()
	require.NoError(t, recorder.readLog.waitForQueue(t.Context(), false))
}

func TestOneIdentityCannotEraseRecordsOfOthers(t *testing.T) {
	for name, answer := range map[string]*wire.ReadAnswer{"granted": {}, "denied": {Rejections: []byte{1}}} {
		t.Run(name, func(t *testing.T) {
			recorder := startSmallRecorder(t)
			recorder.recordRead(time.Now(), testReader, buildGet("org1/default/password"), &wire.ReadAnswer{})
			for range 40 {
				writeRandomReads(t, recorder, answer)
			}
			reads, byteCount := listReads(t, recorder)
			require.Contains(t, reads, "get org1/default/password 0")
			require.Contains(t, reads, "gap  0")
			require.LessOrEqual(t, byteCount, 128<<10)
			require.Len(t, recorder.ListAlarms(), 1)
			require.Contains(t, recorder.ListAlarms()[0], "before their export")
		})
	}
}

func TestDeletionAfterExportRaisesNoAlarm(t *testing.T) {
	recorder := startSmallRecorder(t)
	var reads []string
	for range 20 {
		writeRandomReads(t, recorder, &wire.ReadAnswer{})
		reads, _ = listReads(t, recorder)
	}
	require.Contains(t, reads, "gap  0")
	require.Empty(t, recorder.ListAlarms())
}

func TestRepeatedReadsAreAggregated(t *testing.T) {
	recorder, now := startSmallRecorder(t), time.Now()
	for range 100 {
		recorder.recordRead(now, testReader, buildGet("org1/default/key"), &wire.ReadAnswer{})
	}
	reads, _ := listReads(t, recorder)
	require.Equal(t, []string{"restart  0", "get org1/default/key 0", "get org1/default/key 0 x99"}, reads)
}
