package state

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/rivenmoor/heptad/internal/base/runtimeconfig"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/auditlog"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
	"github.com/rivenmoor/heptad/internal/wire"
)

var (
	benchmarkKeyCount     = flag.Int("keys", 300_000, "the number of keys in BenchmarkMachine")
	benchmarkValueBytes   = flag.Int("value-bytes", 0, "the length of its values; 0 selects the sizes of workloads/rivenmoor.json")
	benchmarkVersionCount = flag.Int("versions", 1, "the number of versions that each key has at the start")
)

const (
	benchmarkNamespaceCount = 70
	benchmarkSessionCount   = 10_000
	benchmarkRequestCount   = 300
	benchmarkQueryCount     = 1 << 18
	benchmarkFloodKeyCount  = 1 << 15
	// benchmarkBlockInterval is long so that outcomes and changes expire during the benchmark.
	benchmarkBlockInterval = 100 * time.Millisecond
)

// benchmarkFixture has the namespaces, grants, value sizes and key popularity of workloads/rivenmoor.json.
type benchmarkFixture struct {
	*fixture
	random     *rand.Rand
	sessions   []pkitest.Key
	namespaces []string
	value      []byte
	recorder   *auditlog.Recorder
	// durations holds the CPU time of each step. It is nil during the setup.
	durations map[string]time.Duration
}

func newBenchmarkFixture(b *testing.B) *benchmarkFixture {
	machineFixture, directory := newDiskFixture(b)
	f := &benchmarkFixture{fixture: machineFixture, random: rand.New(rand.NewPCG(1, 1)), value: make([]byte, 8<<10)}
	f.recorder = auditlog.NewRecorder(auditlog.Options{FileSystem: vfs.Default, Directory: b.TempDir(), SpoolDirectory: directory.GetAuditSpoolPath(), GetCompanies: func() []string { return nil }})
	b.Cleanup(f.recorder.Start())
	_, _ = rand.NewChaCha8([32]byte{}).Read(f.value)
	for index := range benchmarkNamespaceCount {
		f.createNamespace(index)
	}
	for index := range benchmarkSessionCount {
		f.sessions = append(f.sessions, f.issueKey(index%len(f.Companies), pki.RoleWorkload, fmt.Sprintf("host-%d/service-%d", index%1000, index)))
	}
	// The first request of each session also records its signer.
	putCount := *benchmarkKeyCount/benchmarkSessionCount + 1
	for number := range len(f.sessions) * *benchmarkVersionCount {
		index := number % len(f.sessions)
		puts := make([]*wire.Operation, putCount)
		for offset := range puts {
			puts[offset] = f.buildRandomPut(index*putCount + offset)
		}
		f.executeRequests(f.buildRequest(f.sessions[index], puts...))
		f.sessions[index].Chain = nil
	}
	return f
}

func (f *benchmarkFixture) createNamespace(index int) {
	owner := f.Companies[index%len(f.Companies)]
	name := fmt.Sprintf("%s/ns-%d", owner.Name, index)
	operations := []*wire.Operation{buildCreateNamespace(name)}
	for _, company := range f.Companies {
		grant := &wire.Grant{Principal: spiffeScheme + company.TrustDomain + "/", CanRead: true, CanWrite: true}
		operations = append(operations, &wire.Operation{Kind: &wire.Operation_SetGrant{SetGrant: &wire.SetGrant{Namespace: name, Grant: grant}}})
	}
	f.requireWrite(wire.Code_CODE_OK, owner.Operator, operations...)
	f.installDataKey(owner.Operator, name)
	f.namespaces = append(f.namespaces, name)
}

func (f *benchmarkFixture) buildKeyName(index int) string {
	return fmt.Sprintf("%s/service/%016x/database/password", f.namespaces[index%len(f.namespaces)], uint64(index)*0x9e3779b97f4a7c15)
}

// drawKeyIndex approximates a Zipf distribution with exponent 1.
func (f *benchmarkFixture) drawKeyIndex() int {
	return int(math.Pow(float64(*benchmarkKeyCount), f.random.Float64())) - 1
}

func (f *benchmarkFixture) buildRandomPut(keyIndex int) *wire.Operation {
	const envelopeBytes = 48
	valueBytes := 4096
	switch percentile := f.random.IntN(100); {
	case *benchmarkValueBytes > 0:
		valueBytes = *benchmarkValueBytes
	case percentile < 30:
		valueBytes = 64
	case percentile < 65:
		valueBytes = 256
	case percentile < 95:
		valueBytes = 1024
	}
	return wrapPut(&wire.Put{Key: f.buildKeyName(keyIndex), Ciphertext: f.value[f.random.IntN(1024):][:valueBytes+envelopeBytes], DataKeyVersion: 1})
}

// buildRequest omits the signature, which the machine does not check.
func (f *benchmarkFixture) buildRequest(signer pkitest.Key, operations ...*wire.Operation) *operation.Request {
	body := f.buildBody(signer)
	body.FormatVersion, body.ClusterId, body.SignerKey = wire.FormatVersion, f.Genesis.ClusterID[:], signer.Identity.PublicKey
	body.Transaction = wire.Encode(&wire.Transaction{Operations: operations})
	return &operation.Request{Body: body, Writes: []operation.Write{{Body: body}}, Encoded: wire.Encode(&wire.Request{Body: wire.Encode(body), Signature: f.value[:64]})}
}

// measureStep measures the CPU time of run, which excludes waits for the disk and background collections,
// and labels it for pprof's -tagfocus.
func (f *benchmarkFixture) measureStep(step string, run func()) {
	if f.durations == nil {
		run()
		return
	}
	pprof.Do(context.Background(), pprof.Labels("step", step), func(context.Context) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		start := f.readClock(unix.CLOCK_THREAD_CPUTIME_ID)
		run()
		f.durations[step] += f.readClock(unix.CLOCK_THREAD_CPUTIME_ID) - start
	})
}

func (f *benchmarkFixture) readClock(clockID int32) time.Duration {
	var now unix.Timespec
	require.NoError(f, unix.ClockGettime(clockID, &now))
	return time.Duration(now.Nano())
}

// executeRequests takes one block through the steps that it takes in a replica.
func (f *benchmarkFixture) executeRequests(requests ...*operation.Request) {
	block, err := f.buildBlock(requests...), error(nil)
	f.measureStep("decode", func() { block, err = operation.DecodeCommittedBlock(block.Encoded, f.Genesis.ClusterID) })
	require.NoError(f, err)
	f.measureStep("admit", func() {
		for _, request := range block.Requests {
			if _, err = f.machine.AdmitRequest(request, f.now); err != nil {
				return
			}
		}
	})
	require.NoError(f, err)
	var execution *Execution
	f.measureStep("execute", func() { execution, err = f.machine.Execute(block) })
	require.NoError(f, err)
	f.measureStep("prove", func() {
		results := operation.NewBlockResults(execution.Head.Epoch.Digest, block, execution.Results)
		for index := range requests {
			results.BuildProof(index)
		}
	})
	var result wire.Result
	require.NoError(f, result.UnmarshalVT(execution.Results[0]))
	require.Equal(f, wire.Code_CODE_OK, result.Code)
	f.recorder.RecordChanges(execution.AuditBatches)
	if execution.Checkpoint != nil {
		require.NoError(f, f.recorder.SyncChanges(context.Background(), func(error) {}))
		var snapshot *mvcc.Snapshot
		f.measureStep("persist", func() { snapshot, err = execution.Checkpoint.Persist() })
		require.NoError(f, err)
		snapshot.Release()
	}
}

func (f *benchmarkFixture) executePuts(putCount, putsPerRequest int, drawKeyIndex func() int) {
	requests, puts := make([]*operation.Request, max(1, benchmarkRequestCount/putsPerRequest)), make([]*wire.Operation, putsPerRequest)
	for range putCount/(len(requests)*len(puts)) + 1 {
		f.now = f.now.Add(benchmarkBlockInterval)
		for index := range requests {
			for putIndex := range puts {
				puts[putIndex] = f.buildRandomPut(drawKeyIndex())
			}
			requests[index] = f.buildRequest(f.sessions[f.random.IntN(len(f.sessions))], puts...)
		}
		f.executeRequests(requests...)
	}
}

// readProcessCosts returns the bytes that this process has written and the CPU time of its collections.
func readProcessCosts(b *testing.B) (writtenBytes, collectionNs float64) {
	process, err := procfs.Self()
	require.NoError(b, err)
	counters, err := process.IO()
	require.NoError(b, err)
	samples := []metrics.Sample{{Name: "/cpu/classes/gc/total:cpu-seconds"}, {Name: "/cpu/classes/gc/mark/idle:cpu-seconds"}}
	metrics.Read(samples)
	return float64(counters.WChar), 1e9 * (samples[0].Value.Float64() - samples[1].Value.Float64())
}

// benchmarkPuts counts the allocations and collections of building the requests too, and no WAL.
func (f *benchmarkFixture) benchmarkPuts(b *testing.B, putsPerRequest int, drawKeyIndex func() int) {
	clear(f.durations)
	b.ReportAllocs()
	initialBytes, initialCollectionNs := readProcessCosts(b)
	f.executePuts(b.N, putsPerRequest, drawKeyIndex)
	writtenBytes, collectionNs := readProcessCosts(b)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric((writtenBytes-initialBytes)/float64(b.N), "disk-B/put")
	b.ReportMetric((collectionNs-initialCollectionNs)/float64(b.N), "gc-ns/put")
	for step, duration := range f.durations {
		b.ReportMetric(float64(duration)/float64(b.N), step+"-ns/put")
	}
}

// benchmarkReads answers queries for random sessions, with the digest that a replica sends.
func (f *benchmarkFixture) benchmarkReads(b *testing.B, name string, queryCount int, buildQuery func() *wire.Query) {
	queries := make([]*wire.Query, queryCount)
	for index := range queries {
		queries[index] = buildQuery()
	}
	f.requireRead(wire.Code_CODE_OK, f.sessions[0], queries[0])
	runtime.GC()
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		f.measureStep(name, func() {
			for index := 0; b.Loop(); index++ {
				_, err := f.machine.ReadDigest(f.sessions[f.random.IntN(len(f.sessions))].Identity, queries[index%queryCount], mvcc.Latest)
				if err != nil {
					b.Fatal(err)
				}
			}
		})
	})
}

// BenchmarkMachine needs a count that spans several checkpoints, such as -benchtime 200000x.
func BenchmarkMachine(b *testing.B) {
	runtimeconfig.Replica.Apply()
	f := newBenchmarkFixture(b)
	f.durations = map[string]time.Duration{}
	b.Run("Put", func(b *testing.B) { f.benchmarkPuts(b, 1, f.drawKeyIndex) })
	b.Run("PutUniform", func(b *testing.B) { f.benchmarkPuts(b, 1, func() int { return f.random.IntN(*benchmarkKeyCount) }) })
	b.Run("PutInTransactions", func(b *testing.B) {
		f.benchmarkPuts(b, wire.MaxOperationCount, func() int { return f.random.IntN(benchmarkFloodKeyCount) })
	})
	buildRandomGet := func() *wire.Query { return buildGet(f.buildKeyName(f.drawKeyIndex()), 0) }
	f.benchmarkReads(b, "Get", benchmarkQueryCount, buildRandomGet)
	f.benchmarkReads(b, "GetUniform", benchmarkQueryCount, func() *wire.Query { return buildGet(f.buildKeyName(f.random.IntN(*benchmarkKeyCount)), 0) })
	f.benchmarkReads(b, "DataKeyStatus", benchmarkNamespaceCount, func() *wire.Query {
		return &wire.Query{Kind: &wire.Query_DataKeyStatus{DataKeyStatus: &wire.DataKeyStatusQuery{Namespace: f.namespaces[f.random.IntN(len(f.namespaces))]}}}
	})
	f.benchmarkReads(b, "ListOf10", benchmarkNamespaceCount, func() *wire.Query {
		return wrapList(&wire.ListQuery{Prefix: f.namespaces[f.random.IntN(len(f.namespaces))] + "/", IsRecursive: true, Limit: 10})
	})
	f.benchmarkReads(b, "ListOf500", benchmarkNamespaceCount, func() *wire.Query {
		return wrapList(&wire.ListQuery{Prefix: f.namespaces[f.random.IntN(len(f.namespaces))] + "/", IsRecursive: true, Limit: 500})
	})
	for _, company := range f.Companies {
		f.requireWrite(wire.Code_CODE_OK, company.Operator, buildRevokeID(spiffeScheme+company.TrustDomain+"/other"))
	}
	f.benchmarkReads(b, "GetAfterRevocation", benchmarkQueryCount, buildRandomGet)
}

func newDiskFixture(b *testing.B) (*fixture, *datadir.Directory) {
	directory, err := datadir.OpenDirectory(vfs.Default, b.TempDir(), datadir.Owner{Member: "org1"})
	require.NoError(b, err)
	store, err := directory.OpenStore(nil)
	require.NoError(b, err)
	f := newEmptyFixture(b, pkitest.NewCluster(pkitest.Options{MemberCount: 7}), store)
	b.Cleanup(func() {
		f.machine.GetDatabase().Close()
		require.NoError(b, store.Close())
		require.NoError(b, directory.Close())
	})
	return f, directory
}
