package auditlog

import (
	"crypto/rand"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestRestartIsMarkedForCompanyWithoutReads(t *testing.T) {
	recorder := newTestRecorder(vfs.NewMem())
	defer recorder.Start()()
	for range 2 {
		reads, _ := listReads(t, recorder)
		require.Equal(t, []string{"restart  0"}, reads)
	}
}

func TestReadsThatTheBudgetDeletedAreMarked(t *testing.T) {
	options := Options{FileSystem: vfs.NewMem(), Directory: "/audit", SpoolDirectory: "/spool", ReadLogBytes: 32 << 10, GetCompanies: func() []string { return []string{"org1"} }}
	recorder := NewRecorder(options)
	stop := recorder.Start()
	recorder.recordRead(time.Now(), testReader, buildGet("org1/default/first"), &wire.ReadAnswer{})
	for {
		reads, _ := listReads(t, recorder)
		text := strings.Join(reads, "\n")
		if !strings.Contains(text, "first") {
			break
		}
		require.NotContains(t, text, "gap ")
		for range 100 {
			recorder.recordRead(time.Now(), buildReader(rand.Text()), buildGet("org1/default/"+rand.Text()), &wire.ReadAnswer{})
		}
	}
	stop()
	recorder = NewRecorder(options)
	defer recorder.Start()()
	reads, _ := listReads(t, recorder)
	require.Equal(t, "gap  0", reads[0])
	require.NotContains(t, reads[1:], reads[0])
}
