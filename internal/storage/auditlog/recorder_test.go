package auditlog

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

var testReader = &membership.Identity{Identity: pki.Identity{ID: "spiffe://org1.example/billing"}}

func newTestRecorder(fileSystem vfs.FS) *Recorder {
	return NewRecorder(Options{FileSystem: fileSystem, Directory: "/audit", SpoolDirectory: "/spool", GetCompanies: func() []string { return []string{"org1", "org2"} }})
}

func buildGet(key string) *wire.Query {
	return &wire.Query{Kind: &wire.Query_Get{Get: &wire.GetQuery{Key: key}}}
}

// listReads returns "kind target number" for each record of org1, and the size of their frames.
func listReads(t testing.TB, recorder *Recorder) (reads []string, byteCount int) {
	return listCompanyReads(t, recorder, "org1")
}

func listCompanyReads(t testing.TB, recorder *Recorder, company string) (reads []string, byteCount int) {
	for request := (&wire.AuditFetch{IsReadLog: true}); ; {
		page, err := recorder.Fetch(t.Context(), company, request)
		require.NoError(t, err)
		if request.AfterSegment = page.Segment; page.Segment == 0 {
			return reads, byteCount
		}
		for _, frame := range page.Frames {
			reads = append(reads, describeReads(t, frame)...)
			byteCount += len(frame)
		}
	}
}

func describeReads(t testing.TB, frame []byte) (reads []string) {
	content, err := audit.DecompressFrame(frame)
	require.NoError(t, err)
	require.NoError(t, audit.DecodeReads(content, func(read *audit.Read) {
		reads = append(reads, fmt.Sprintf("%s %s %d", read.Kind, read.Target, read.Number))
		if read.RepeatCount != 0 {
			reads[len(reads)-1] += fmt.Sprint(" x", read.RepeatCount)
		}
	}))
	for length := range min(len(content), 200) {
		_ = audit.DecodeReads(content[:length], func(*audit.Read) {}) // A truncated frame must not panic.
	}
	return reads
}

func TestFailedWriteLeavesGapMarker(t *testing.T) {
	var isFailing atomic.Bool
	recorder := newTestRecorder(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileWrite {
			return errorfs.ErrInjected
		}
		return nil
	})))
	defer recorder.Start()()
	for _, key := range []string{"org1/default/before", "org1/default/lost", "org1/default/after"} {
		isFailing.Store(strings.HasSuffix(key, "lost"))
		recorder.recordRead(time.Now(), testReader, buildGet(key), &wire.ReadAnswer{})
		listReads(t, recorder)
		if isFailing.Load() {
			require.Contains(t, recorder.ListAlarms()[0], "cannot be written")
		}
	}
	reads, _ := listReads(t, recorder)
	require.ElementsMatch(t, []string{"restart  0", "get org1/default/before 0", "gap  1", "get org1/default/after 0"}, reads)
	require.Equal(t, []string{`the audit log "reads" has a gap since this process started`}, recorder.ListAlarms())
}

func TestBuffersFillWithoutAllocation(t *testing.T) {
	const capacity, batchSize, furtherCount = readShardCount * maxShardRecordCount, 128, 1000
	recorder, query, answer, now := newTestRecorder(vfs.NewMem()), buildGet("org1/default/key"), &wire.ReadAnswer{}, time.Now()
	now = now.Add(time.Hour) // The encoder's first pass ends the aggregation of every other interval.
	recordRead := func() { recorder.recordRead(now, testReader, query, answer) }
	// AllocsPerRun also counts the runtime's own allocations. It rounds the mean down, so many runs remove them.
	// It makes one additional run first.
	require.Zero(t, testing.AllocsPerRun(capacity/batchSize-1, func() {
		for range batchSize {
			recordRead()
		}
	}))
	require.Zero(t, testing.AllocsPerRun(furtherCount-1, recordRead))
	for index := range recorder.reads.shards { // The mean would hide the growth of a buffer.
		shard := &recorder.reads.shards[index]
		recordCount, nameBytes := shard.GetCapacity()
		require.Equal(t, []int{maxShardRecordCount, maxShardNameBytes}, []int{recordCount, nameBytes})
	}
	defer recorder.Start()()
	reads, _ := listReads(t, recorder)
	const read = "get org1/default/key 0"
	expected := []string{"restart  0", read, fmt.Sprint(read, " x", capacity-1), fmt.Sprint(read, " x", furtherCount)}
	require.Equal(t, expected, reads)
}

// BenchmarkRecordRead has seven companies, and keys of 32 to 80 mostly random bytes with a Zipf distribution.
func BenchmarkRecordRead(b *testing.B) {
	const batchCount, companyCount = 1 << 15, 7
	var companies []string
	for member := range companyCount {
		companies = append(companies, fmt.Sprintf("org%d", member+1))
	}
	recorder, answer := NewRecorder(Options{FileSystem: vfs.NewMem(), Directory: "/audit", SpoolDirectory: "/spool", GetCompanies: func() []string { return companies }}), &wire.ReadAnswer{}
	defer recorder.Start()()
	readers, queries := make([]*membership.Identity, batchCount), make([]*wire.Query, batchCount)
	for index := range batchCount {
		session, keyIndex := rand.IntN(40_000), uint64(math.Pow(2e6, rand.Float64()))
		id := fmt.Sprintf("spiffe://%s.example/workload-%05d", companies[session%companyCount], session)
		readers[index] = &membership.Identity{Member: session % companyCount, Identity: pki.Identity{ID: id}}
		random, key := rand.New(rand.NewPCG(1, keyIndex)), fmt.Appendf(nil, "%s/ns%d/", companies[keyIndex%companyCount], keyIndex%70)
		for length := 32 + random.IntN(49); len(key) < length; {
			key = append(key, "abcdefghijklmnopqrstuvwxyz0123456789"[random.IntN(36)])
		}
		queries[index] = buildGet(string(key))
	}
	var recordDuration time.Duration
	readTime := time.Now()
	for b.Loop() {
		now := time.Now()
		readTime = readTime.Add(audit.RepeatInterval) // Otherwise each batch would be aggregated with the previous one.
		for index := range batchCount {
			recorder.recordRead(readTime, readers[index], queries[index], answer)
		}
		recordDuration += time.Since(now)
		recorder.encodeReads()
	}
	b.ReportMetric(float64(recordDuration.Nanoseconds())/float64(b.N*batchCount), "caller-ns/read")
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batchCount), "total-ns/read")
	reads, byteCount := listReads(b, recorder)
	b.ReportMetric(float64(byteCount)/float64(len(reads)), "disk-B/record")
}

func TestEqualReadsWithRequestIDsAreNotAggregated(t *testing.T) {
	recorder := newTestRecorder(vfs.NewMem())
	defer recorder.Start()()
	var batch audit.ReadBuffer
	for index := range uint16(3) {
		origin := audit.ReadOrigin{
			TimeMs: time.Now().UnixMilli(), Reader: testReader.ID, Request: audit.RequestID{1}, Index: index,
		}
		batch.AppendQuery(&origin, buildGet("org1/default/key"), nil)
	}
	recorder.RecordReads(&batch)
	reads, _ := listReads(t, recorder)
	const read = "get org1/default/key 0"
	require.Equal(t, []string{"restart  0", read, read, read}, reads)
}
