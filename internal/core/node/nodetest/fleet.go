package nodetest

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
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
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/storage/auditlog"
	"github.com/rivenmoor/heptad/internal/storage/kvstore"
	"github.com/rivenmoor/heptad/internal/wire"
)

var (
	fleetKeyCount  = flag.Int("keys", 100_000, "the keys of a fleet's benchmark; workloads/consortium.json has 5,000,000")
	fleetDirectory = flag.String("state-directory", "", "an existing directory that keeps its state for the next run")
)

// These proportions are those of workloads/consortium.json.
const (
	keysPerNamespace  = 250
	keysPerHost       = 500
	SessionsPerHost   = 20
	hostsPerNamespace = 22
	// Every sharedInterval-th namespace has a grant to each company, and the others to hosts of their owner.
	sharedInterval = 10
	zipfExponent   = 0.99
	// With 100,000 reads a second, these give 3,000 writes a second in 50 blocks, each of which is prepared for 60 ms.
	ReadsPerBlock, putsPerBlock = 2000, 60
	blockInterval               = 20 * time.Millisecond
	preparedBlockCount          = 3
)

// Fleet is a replica's state on a disk, with the sessions that read it. The flag -keys sets its size.
type Fleet struct {
	*Node
	Random *rand.Rand
	// Sessions has SessionsPerHost consecutive identities for each host.
	Sessions []*membership.Identity
	Recorder *auditlog.Recorder
	value    []byte
	// preparedRequests has those of each block that follows the head.
	preparedRequests [][]*operation.Request
}

// NewFleet applies a replica's runtime settings to the process, and writes the keys unless the directory has them.
func NewFleet(b *testing.B) *Fleet {
	runtimeconfig.Replica.Apply()
	store, err := kvstore.Open(vfs.Default, cmp.Or(*fleetDirectory, b.TempDir()), kvstore.Options{})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, store.Close()) })
	f := &Fleet{Node: NewNode(b, store), Random: rand.New(rand.NewPCG(1, 1)), value: make([]byte, 32<<10)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(f.value)
	if f.GetExecutedSequence() == 0 {
		f.loadNamespaces()
	}
	var names []string
	for _, company := range f.Companies {
		names = append(names, company.Name)
	}
	f.Recorder = auditlog.NewRecorder(auditlog.Options{
		FileSystem: vfs.Default, Directory: b.TempDir(), SpoolDirectory: b.TempDir(),
		GetCompanies: func() []string { return names },
	})
	RunStep("audit", func() { b.Cleanup(f.Recorder.Start()) })
	f.issueSessions()
	return f
}

// RunStep calls run, whose samples in a CPU profile get the label step=name.
func RunStep(name string, run func()) {
	pprof.Do(context.Background(), pprof.Labels("step", name), func(context.Context) { run() })
}

// MeasureStep is RunStep, and returns the CPU time that the calling goroutine has used.
func (f *Fleet) MeasureStep(name string, run func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var start, end unix.Timespec
	require.NoError(f.t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start))
	RunStep(name, run)
	require.NoError(f.t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end))
	return time.Duration(end.Nano() - start.Nano())
}

// GetNamespaceCount returns the number of namespaces. A key's is its number modulo that.
func GetNamespaceCount() int { return *fleetKeyCount / keysPerNamespace }

func (f *Fleet) getOwner(namespace int) int { return namespace % len(f.Companies) }

// FormatNamespace returns the full name of a namespace.
func (f *Fleet) FormatNamespace(namespace int) string {
	return fmt.Sprintf("%s/namespace-%d", f.Companies[f.getOwner(namespace)].Name, namespace)
}

// FormatKey returns 32 to 80 mostly random bytes.
func (f *Fleet) FormatKey(key int) string {
	random, name := rand.New(rand.NewPCG(1, uint64(key))), []byte(f.FormatNamespace(key%GetNamespaceCount())+"/")
	for length := 32 + random.IntN(49); len(name) < length; {
		name = append(name, "abcdefghijklmnopqrstuvwxyz0123456789"[random.IntN(36)])
	}
	return string(name)
}

func (f *Fleet) formatHostPrefix(host int) string {
	return fmt.Sprintf("spiffe://%s/fleet/host%d/", f.Companies[host%len(f.Companies)].TrustDomain, host)
}

// getGrantedHost returns one of the hosts of the namespace's owner.
func (f *Fleet) getGrantedHost(namespace, index int) int {
	hostsPerCompany := *fleetKeyCount / keysPerHost / len(f.Companies)
	return (namespace*7919+index*61)%hostsPerCompany*len(f.Companies) + f.getOwner(namespace)
}

func (f *Fleet) buildRandomPut(key int) *wire.Operation {
	const envelopeBytes = 48
	index, _ := slices.BinarySearch([]int{25, 55, 90, 99}, 1+f.Random.IntN(100))
	valueBytes := []int{64, 256, 1024, 4096, 16384}[index] + envelopeBytes
	return BuildPut(f.FormatKey(key), f.value[f.Random.IntN(1024):][:valueBytes])
}

func (f *Fleet) loadNamespaces() {
	for namespace := range GetNamespaceCount() {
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
		f.Now = f.Now.Add(50 * time.Millisecond)
		f.CreateNamespace(f.getOwner(namespace), f.FormatNamespace(namespace), grantees...)
		var puts []*wire.Operation
		for index := range keysPerNamespace {
			puts = append(puts, f.buildRandomPut(index*GetNamespaceCount()+namespace))
		}
		for group := range slices.Chunk(puts, 50) {
			f.ApplyOperations(f.getOwner(namespace), group...)
		}
	}
	f.Now = f.Now.Add(2 * time.Minute) // The next block is a checkpoint.
	f.executeBlock(f.BuildBlock())
}

// issueSessions derives the identities from one certificate per company.
func (f *Fleet) issueSessions() {
	var templates []*membership.Identity
	for _, company := range f.Companies {
		templates = append(templates, company.IssueFor(pki.RoleWorkload, "template", f.Now, time.Hour).Identity)
	}
	f.Sessions = make([]*membership.Identity, *fleetKeyCount/keysPerHost*SessionsPerHost)
	for session := range f.Sessions {
		host := session / SessionsPerHost
		identity := *templates[host%len(f.Companies)]
		identity.ID = fmt.Sprintf("%sworkload-%d", f.formatHostPrefix(host), session)
		identity.Fingerprints = slices.Clone(identity.Fingerprints)
		identity.Fingerprints[0] = wire.ComputeDigest("test", []byte(identity.ID))
		f.Sessions[session] = &identity
	}
}

// DrawZipfKey returns the number of a key. It inverts the continuous approximation of the distribution.
func (f *Fleet) DrawZipfKey() int {
	const power = 1 - zipfExponent
	return int(math.Pow(1+f.Random.Float64()*(math.Pow(float64(*fleetKeyCount), power)-1), 1/power)) - 1
}

// DrawUniformKey returns the number of any key.
func (f *Fleet) DrawUniformKey() int { return f.Random.IntN(*fleetKeyCount) }

// DrawSession returns the index of a session that has a grant on the namespace of key.
func (f *Fleet) DrawSession(key int) int {
	namespace := key % GetNamespaceCount()
	if namespace%sharedInterval == 0 {
		return f.Random.IntN(len(f.Sessions))
	}
	host := f.getGrantedHost(namespace, f.Random.IntN(hostsPerNamespace))
	return host*SessionsPerHost + f.Random.IntN(SessionsPerHost)
}

// AdvanceLog executes the oldest prepared block of puts, and prepares another.
func (f *Fleet) AdvanceLog() {
	f.Now = f.Now.Add(blockInterval)
	for len(f.preparedRequests) <= preparedBlockCount {
		requests := make([]*operation.Request, putsPerBlock)
		for index := range requests {
			key := f.DrawZipfKey()
			requests[index] = f.BuildRequest(f.getOwner(key%GetNamespaceCount()), f.buildRandomPut(key))
		}
		f.preparedRequests = append(f.preparedRequests, requests)
	}
	f.executeBlock(f.BuildBlock(f.preparedRequests[0]...))
	f.preparedRequests, f.Serving.PreparedWrites = f.preparedRequests[1:], &node.PreparedWrites{}
	for index, requests := range f.preparedRequests {
		block := f.BuildBlock(requests...)
		block.Digest[0], block.Time = byte(index), f.Now.Add(time.Second).UnixNano()
		block.Sequence += uint64(index)
		f.Serving.PreparedWrites.AddBlock(block, f.Serving.Epoch.MemberList, f.Now)
	}
	f.Serving.PreparedWrites.AppendWriters(nil, "", 0) // Decoding a block belongs to its writes.
}

// RevokeWorkloads revokes one workload of each company that has no grant, and so makes no data key stale.
func (f *Fleet) RevokeWorkloads() {
	for member, company := range f.Companies {
		id := fmt.Sprintf("spiffe://%s/other/workload-%d", company.TrustDomain, f.GetExecutedSequence())
		f.ApplyOperations(member, BuildRevocation(id))
	}
}
