package evaluation

import (
	"cmp"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/rivenmoor/heptad/internal/base/runtimeconfig"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/storage/auditlog"
	"github.com/rivenmoor/heptad/internal/storage/kvstore"
	"github.com/rivenmoor/heptad/internal/wire"
)

var (
	fleetKeyCount  = flag.Int("keys", 100_000, "the keys of BenchmarkFleet; workloads/consortium.json has 5,000,000")
	fleetDirectory = flag.String("state-directory", "", "an existing directory that keeps its state for the next run")
)

// These proportions are those of workloads/consortium.json.
const (
	keysPerNamespace  = 250
	keysPerHost       = 500
	sessionsPerHost   = 20
	hostsPerNamespace = 22
	// Every sharedInterval-th namespace has a grant to each company, and the others to hosts of their owner.
	sharedInterval = 10
	zipfExponent   = 0.99
	// With 100,000 reads a second, these give 4,000 writes a second, in 200 blocks.
	readsPerBatch, batchesPerBlock, putsPerBlock = 50, 10, 20
	blockInterval                                = 5 * time.Millisecond
	preparedBlockCount                           = 3
)

// fleet is a replica's state on a disk, with the sessions that read it.
type fleet struct {
	*fixture
	random        *rand.Rand
	value         []byte
	readers       []*Reader
	issuers       []*Reader
	recorder      *auditlog.Recorder
	omitsPrefetch bool
}

func newFleet(b *testing.B) *fleet {
	runtimeconfig.Replica.Apply()
	store, err := kvstore.Open(vfs.Default, cmp.Or(*fleetDirectory, b.TempDir()), kvstore.Options{})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, store.Close()) })
	f := &fleet{fixture: newFixture(b, store), random: rand.New(rand.NewPCG(1, 1)), value: make([]byte, 32<<10)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(f.value)
	if f.GetExecutedSequence() == 0 {
		f.loadNamespaces()
	}
	var names []string
	for _, company := range f.Companies {
		names = append(names, company.Name)
		f.issuers = append(f.issuers, NewReader(company.IssueFor(pki.RoleIssuer, "", f.now, time.Hour).Identity))
	}
	f.recorder = auditlog.NewRecorder(auditlog.Options{
		FileSystem: vfs.Default, Directory: b.TempDir(), SpoolDirectory: b.TempDir(),
		GetCompanies: func() []string { return names },
	})
	pprof.Do(context.Background(), pprof.Labels("step", "audit"), func(context.Context) { b.Cleanup(f.recorder.Start()) })
	f.openSessions()
	return f
}

func getNamespaceCount() int { return *fleetKeyCount / keysPerNamespace }

func (f *fleet) getOwner(namespace int) int { return namespace % len(f.Companies) }

func (f *fleet) formatNamespace(namespace int) string {
	return fmt.Sprintf("%s/namespace-%d", f.Companies[f.getOwner(namespace)].Name, namespace)
}

// formatKey returns 32 to 80 mostly random bytes.
func (f *fleet) formatKey(key int) string {
	random, name := rand.New(rand.NewPCG(1, uint64(key))), []byte(f.formatNamespace(key%getNamespaceCount())+"/")
	for length := 32 + random.IntN(49); len(name) < length; {
		name = append(name, "abcdefghijklmnopqrstuvwxyz0123456789"[random.IntN(36)])
	}
	return string(name)
}

func (f *fleet) formatHostPrefix(host int) string {
	return fmt.Sprintf("spiffe://%s/fleet/host%d/", f.Companies[host%len(f.Companies)].TrustDomain, host)
}

// getGrantedHost returns one of the hosts of the namespace's owner.
func (f *fleet) getGrantedHost(namespace, index int) int {
	hostsPerCompany := *fleetKeyCount / keysPerHost / len(f.Companies)
	return (namespace*7919+index*61)%hostsPerCompany*len(f.Companies) + f.getOwner(namespace)
}

func (f *fleet) buildRandomPut(key int) *wire.Operation {
	const envelopeBytes = 48
	index, _ := slices.BinarySearch([]int{25, 55, 90, 99}, 1+f.random.IntN(100))
	valueBytes := []int{64, 256, 1024, 4096, 16384}[index] + envelopeBytes
	return buildPut(f.formatKey(key), f.value[f.random.IntN(1024):][:valueBytes])
}

func (f *fleet) loadNamespaces() {
	for namespace := range getNamespaceCount() {
		var grantees []string
		for index := range hostsPerNamespace {
			grantees = append(grantees, f.formatHostPrefix(f.getGrantedHost(namespace, index)))
		}
		if namespace%sharedInterval == 0 {
			grantees = nil
			for _, company := range f.Companies {
				grantees = append(grantees, "spiffe://"+company.TrustDomain+"/fleet/")
			}
		}
		f.now = f.now.Add(50 * time.Millisecond)
		f.createNamespace(f.getOwner(namespace), f.formatNamespace(namespace), grantees...)
		var puts []*wire.Operation
		for index := range keysPerNamespace {
			puts = append(puts, f.buildRandomPut(index*getNamespaceCount()+namespace))
		}
		for group := range slices.Chunk(puts, 50) {
			f.applyOperations(f.getOwner(namespace), group...)
		}
	}
	f.now = f.now.Add(2 * time.Minute) // The next block is a checkpoint.
	f.executeBlock(f.buildBlock())
}

// openSessions derives the identities from one certificate per company, in a random order of addresses.
func (f *fleet) openSessions() {
	var templates []*Reader
	for _, company := range f.Companies {
		templates = append(templates, NewReader(company.IssueFor(pki.RoleWorkload, "template", f.now, time.Hour).Identity))
	}
	f.readers = make([]*Reader, *fleetKeyCount/keysPerHost*sessionsPerHost)
	for _, session := range f.random.Perm(len(f.readers)) {
		host := session / sessionsPerHost
		identity := *templates[host%len(f.Companies)].Identity
		identity.ID = fmt.Sprintf("%sworkload-%d", f.formatHostPrefix(host), session)
		identity.Fingerprints = slices.Clone(identity.Fingerprints)
		identity.Fingerprints[0] = wire.ComputeDigest("test", []byte(identity.ID))
		f.readers[session] = NewReader(&identity)
	}
}

// drawZipfKey inverts the continuous approximation of the distribution.
func (f *fleet) drawZipfKey() int {
	const power = 1 - zipfExponent
	return int(math.Pow(1+f.random.Float64()*(math.Pow(float64(*fleetKeyCount), power)-1), 1/power)) - 1
}

func (f *fleet) drawUniformKey() int { return f.random.IntN(*fleetKeyCount) }

// drawReader returns a session that has a grant on the namespace of key.
func (f *fleet) drawReader(key int) *Reader {
	namespace := key % getNamespaceCount()
	if namespace%sharedInterval == 0 {
		return f.readers[f.random.IntN(len(f.readers))]
	}
	host := f.getGrantedHost(namespace, f.random.IntN(hostsPerNamespace))
	return f.readers[host*sessionsPerHost+f.random.IntN(sessionsPerHost)]
}

// advanceLog executes one block of puts, and leaves preparedBlockCount copies of another as the prepared blocks.
func (f *fleet) advanceLog() {
	f.now = f.now.Add(blockInterval)
	var requests []*operation.Request
	for range 2 * putsPerBlock {
		key := f.drawZipfKey()
		requests = append(requests, f.buildRequest(f.getOwner(key%getNamespaceCount()), f.buildRandomPut(key)))
	}
	f.executeBlock(f.buildBlock(requests[:putsPerBlock]...))
	f.serving.PreparedWrites = &node.PreparedWrites{}
	for index := range preparedBlockCount {
		block := f.buildBlock(requests[putsPerBlock:]...)
		block.Digest[0], block.Time = byte(index), f.now.Add(time.Second).UnixNano()
		f.serving.PreparedWrites.AddBlock(block, f.serving.Epoch.MemberList, f.now)
	}
	for range f.serving.PreparedWrites.IterateWrittenKeys { //nolint:revive // Decoding a block belongs to its writes.
	}
}

// revokeWorkloads revokes one workload of each company that has no grant, and so makes no data key stale.
func (f *fleet) revokeWorkloads() {
	for member, company := range f.Companies {
		id := fmt.Sprintf("spiffe://%s/other/workload-%d", company.TrustDomain, f.GetExecutedSequence())
		f.applyOperations(member, buildRevocation(id))
	}
}

func (f *fleet) readThreadTime() time.Duration {
	var now unix.Timespec
	require.NoError(f.t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now))
	return time.Duration(now.Nano())
}

type readKind struct {
	name           string
	includesResult bool
	drawRead       func() (*Reader, *wire.Query)
}

// evaluateReads evaluates the reads between two blocks as a front end's loop does.
func (f *fleet) evaluateReads(e *Evaluator, reads []PlannedRead) {
	request := f.newRequest(nil)
	request.AllowsDisk = true
	var sequences [preparedBlockCount]uint64
	for batch := range slices.Chunk(reads, readsPerBatch) {
		if !f.omitsPrefetch {
			e.Prefetch(batch)
		}
		for _, read := range batch {
			request.Reader, request.IncludesResult = read.Reader, read.IncludesResult
			binary.LittleEndian.PutUint64(request.ID[:], f.random.Uint64())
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
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	e, reads := NewEvaluator(f, f.recorder), make([]PlannedRead, readsPerBatch*batchesPerBlock)
	var duration time.Duration
	blockCount := readCount/len(reads) + 1
	for range blockCount {
		pprof.Do(context.Background(), pprof.Labels("step", "write"), func(context.Context) { f.advanceLog() })
		for index := range reads {
			reader, query := kind.drawRead()
			reads[index] = PlannedRead{Reader: reader, EncodedQuery: wire.Encode(query), IncludesResult: kind.includesResult}
		}
		pprof.Do(context.Background(), pprof.Labels("step", kind.name), func(context.Context) {
			start := f.readThreadTime()
			f.evaluateReads(e, reads)
			duration += f.readThreadTime() - start
		})
	}
	return float64(duration) / float64(blockCount*len(reads))
}

func (f *fleet) listReadKinds() []readKind {
	drawGet := func(drawKey func() int) func() (*Reader, *wire.Query) {
		return func() (*Reader, *wire.Query) {
			key := drawKey()
			return f.drawReader(key), wire.NewGetQuery(f.formatKey(key), 0)
		}
	}
	return []readKind{
		{"Digest", false, drawGet(f.drawZipfKey)},
		{"UniformDigest", false, drawGet(f.drawUniformKey)},
		{"Value", true, drawGet(f.drawZipfKey)},
		{"KeyCheck", false, func() (*Reader, *wire.Query) {
			key := f.drawZipfKey()
			status := &wire.DataKeyStatusQuery{Key: f.formatKey(key), IncludesRecipients: true, UsableVersion: 1}
			return f.drawReader(key), &wire.Query{Kind: &wire.Query_DataKeyStatus{DataKeyStatus: status}}
		}},
		{"Commitment", false, func() (*Reader, *wire.Query) {
			namespace := f.drawZipfKey() % getNamespaceCount()
			query := &wire.CommitmentsQuery{Namespaces: []string{f.formatNamespace(namespace)}, Versions: []uint64{1}}
			return f.drawReader(namespace), &wire.Query{Kind: &wire.Query_Commitments{Commitments: query}}
		}},
		{"Wraps", false, func() (*Reader, *wire.Query) {
			namespace := f.drawZipfKey() % getNamespaceCount()
			subject := f.drawReader(namespace).Identity
			query := &wire.WrapsQuery{Namespace: f.formatNamespace(namespace), DataKeyVersion: 1, Subject: &wire.Subject{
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
	f.revokeWorkloads()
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
		f.revokeWorkloads()
		return f.runReads(readKind{"AfterRevocation", false, kinds[0].drawRead}, 100_000)
	})
}
