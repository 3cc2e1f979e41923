package evaluation

import (
	"encoding/binary"
	"runtime"
	"runtime/metrics"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node/nodetest"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

const readsPerBatch = 50

type fleet struct {
	*nodetest.Fleet
	t                testing.TB
	readers, issuers []*Reader
	omitsPrefetch    bool
}

func newFleet(b *testing.B) *fleet {
	f := &fleet{Fleet: nodetest.NewFleet(b), t: b}
	for _, company := range f.Companies {
		f.issuers = append(f.issuers, NewReader(company.IssueFor(pki.RoleIssuer, "", f.Now, time.Hour).Identity))
	}
	f.readers = make([]*Reader, len(f.Sessions))
	for _, session := range f.Random.Perm(len(f.readers)) { // Their addresses have no order.
		f.readers[session] = NewReader(f.Sessions[session])
	}
	return f
}

func (f *fleet) drawReader(key int) *Reader { return f.readers[f.DrawSession(key)] }

type readKind struct {
	name           string
	includesResult bool
	drawRead       func() (*Reader, *wire.Query)
}

// evaluateReads evaluates the reads between two blocks as a front end's loop does.
func (f *fleet) evaluateReads(e *Evaluator, reads []PlannedRead) {
	request := newRequest(f.Node, nil)
	request.AllowsDisk = true
	var sequences [8]uint64
	for batch := range slices.Chunk(reads, readsPerBatch) {
		if !f.omitsPrefetch {
			e.Prefetch(batch)
		}
		for _, read := range batch {
			request.Reader, request.IncludesResult = read.Reader, read.IncludesResult
			binary.LittleEndian.PutUint64(request.ID[:], f.Random.Uint64())
			if outcome, err := e.Evaluate(request, read.EncodedQuery); err != nil || !outcome.IsAuthorized {
				f.t.Fatalf("err=%v outcome=%+v", err, outcome)
			}
			e.AppendPendingWrites(sequences[:0], request.Sequence)
		}
		e.EndBatch()
	}
}

// runReads returns the CPU time of the evaluating thread per read, which excludes the writes and the audit encoder.
func (f *fleet) runReads(kind readKind, readCount int) float64 {
	e, reads := NewEvaluator(f, f.Recorder), make([]PlannedRead, nodetest.ReadsPerBlock)
	var duration time.Duration
	blockCount := readCount/len(reads) + 1
	for range blockCount {
		nodetest.RunStep("write", f.AdvanceLog)
		for index := range reads {
			reader, query := kind.drawRead()
			reads[index] = PlannedRead{Reader: reader, EncodedQuery: wire.Encode(query), IncludesResult: kind.includesResult}
		}
		duration += f.MeasureStep(kind.name, func() { f.evaluateReads(e, reads) })
	}
	return float64(duration) / float64(blockCount*len(reads))
}

func (f *fleet) listReadKinds() []readKind {
	drawGet := func(drawKey func() int) func() (*Reader, *wire.Query) {
		return func() (*Reader, *wire.Query) {
			key := drawKey()
			return f.drawReader(key), wire.NewGetQuery(f.FormatKey(key), 0)
		}
	}
	return []readKind{
		{"Digest", false, drawGet(f.DrawZipfKey)},
		{"UniformDigest", false, drawGet(f.DrawUniformKey)},
		{"Value", true, drawGet(f.DrawZipfKey)},
		{"KeyCheck", false, func() (*Reader, *wire.Query) {
			key := f.DrawZipfKey()
			status := &wire.DataKeyStatusQuery{Key: f.FormatKey(key), IncludesRecipients: true, UsableVersion: 1}
			return f.drawReader(key), &wire.Query{Kind: &wire.Query_DataKeyStatus{DataKeyStatus: status}}
		}},
		{"Commitment", false, func() (*Reader, *wire.Query) {
			namespace := f.DrawZipfKey() % nodetest.GetNamespaceCount()
			query := &wire.CommitmentsQuery{Namespaces: []string{f.FormatNamespace(namespace)}, Versions: []uint64{1}}
			return f.drawReader(namespace), &wire.Query{Kind: &wire.Query_Commitments{Commitments: query}}
		}},
		{"Wraps", false, func() (*Reader, *wire.Query) {
			namespace := f.DrawZipfKey() % nodetest.GetNamespaceCount()
			subject := f.drawReader(namespace).Identity
			query := &wire.WrapsQuery{Namespace: f.FormatNamespace(namespace), DataKeyVersion: 1, Subject: &wire.Subject{
				Id: subject.ID, FirstIssuedS: subject.FirstIssuedUnix,
				Fingerprints: [][]byte{subject.Fingerprints[0][:], subject.Fingerprints[1][:]},
			}}
			return f.issuers[subject.Member], &wire.Query{Kind: &wire.Query_Wraps{Wraps: query}}
		}},
	}
}

func reportHeap(b *testing.B) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/heap/objects:objects"},
		{Name: "/cpu/classes/gc/total:cpu-seconds"},
	}
	runtime.GC()
	metrics.Read(samples)
	initialSeconds := samples[3].Value.Float64()
	runtime.GC()
	metrics.Read(samples)
	b.ReportMetric(float64(samples[0].Value.Uint64()>>20), "live-MiB")
	b.ReportMetric(float64(samples[1].Value.Uint64()>>20), "scanned-MiB")
	b.ReportMetric(float64(samples[2].Value.Uint64()), "objects")
	b.ReportMetric(1000*(samples[3].Value.Float64()-initialSeconds), "gc-cpu-ms")
}

// BenchmarkFleet evaluates and audits reads beside writes. It needs a count, such as -benchtime 2000000x.
func BenchmarkFleet(b *testing.B) {
	f := newFleet(b)
	kinds := f.listReadKinds()
	runBenchmark := func(name string, run func(b *testing.B) (readNs float64)) {
		b.Run(name, func(b *testing.B) {
			if b.N > 1 {
				b.ReportMetric(run(b), "ns/op")
			}
		})
	}
	f.RevokeWorkloads()
	runBenchmark("DigestAfterStart", func(*testing.B) float64 {
		return f.runReads(readKind{"AfterStart", false, kinds[0].drawRead}, 100_000)
	})
	e := NewEvaluator(f, nil)
	for _, reader := range f.readers { // A session's first read looks up its revocations.
		_, err := e.IsRevoked(reader)
		require.NoError(b, err)
	}
	e.EndBatch()
	for _, kind := range kinds {
		runBenchmark(kind.name, func(b *testing.B) float64 {
			f.runReads(readKind{"warm-up", kind.includesResult, kind.drawRead}, b.N)
			return f.runReads(kind, b.N)
		})
	}
	runBenchmark("DigestWithoutPrefetch", func(b *testing.B) float64 {
		f.omitsPrefetch = true
		defer func() { f.omitsPrefetch = false }()
		return f.runReads(readKind{"WithoutPrefetch", false, kinds[0].drawRead}, b.N)
	})
	runBenchmark("Heap", func(b *testing.B) float64 {
		reportHeap(b)
		return 0
	})
	runBenchmark("DigestAfterRevocation", func(*testing.B) float64 {
		f.RevokeWorkloads()
		return f.runReads(readKind{"AfterRevocation", false, kinds[0].drawRead}, 100_000)
	})
}
