// Package runtimeconfig holds the Go runtime settings of every command: the garbage collector's, which trade memory
// for CPU, and the number of processors.
package runtimeconfig

import (
	"cmp"
	"os"
	"runtime"
	"runtime/debug"
	"sync/atomic"

	"github.com/spf13/cobra"
)

// Policy is the runtime configuration of one kind of process.
type Policy struct {
	// gcPercent applies unless GOGC is set. GOMEMLIMIT is never changed.
	gcPercent int
	// hugePageBytes is how much of the heap is backed by transparent huge pages. Where those are opt-in,
	// the Go runtime does not ask for them, and a virtual machine spends much of its time on page walks.
	hugePageBytes uint64
	// maxHeadroomBytes, if not zero, bounds the growth between collections of a heap with few pointers.
	maxHeadroomBytes uint64
	// extraProcessorCount is added to GOMAXPROCS, at most doubling it, or tripling it on one core. The runtime polls the network only on
	// an idle processor, so a read otherwise waits whenever all run signatures, execution or a sync. The
	// kernel instead preempts those for the thread that wakes (journal/request-path/0077-read-latency.md).
	extraProcessorCount int
	// maxProcessorCount, if not zero, bounds GOMAXPROCS. A thread that runs out of work searches every processor,
	// and a collection takes all idle ones (journal/performance/0124-runtime-settings.md).
	maxProcessorCount int
}

// The policies.
var (
	// ShortCommand spares a process the two collections that its start would trigger, each of which wakes
	// a thread on every core. It also suits a stream of chunks, nearly each of which would trigger one.
	ShortCommand = Policy{gcPercent: 800}
	// BulkCommand suits a live heap that grows with the input, which ShortCommand would multiply by nine.
	BulkCommand = Policy{gcPercent: 50}
	// Replica suits a live heap that is bounded by caches. At the default, a tenth of the CPU goes to marking.
	Replica = Policy{
		gcPercent: 200, hugePageBytes: 8 << 30, maxHeadroomBytes: 1 << 30, extraProcessorCount: 3, maxProcessorCount: 8,
	}
	// Gateway suits a live heap that consists of the buffers of its connections. Each of up to four event loops needs
	// a processor, and two more run handshakes and the collector (journal/performance/3020).
	Gateway = Policy{gcPercent: 200, maxProcessorCount: 6}
	// Tool is the default of the harness's commands.
	Tool = Policy{gcPercent: 400}
	// Generator makes collections rare. All hosts share the process, so each collection delays them all.
	Generator = Policy{gcPercent: 400, hugePageBytes: 32 << 30}
)

func (p Policy) computeProcessorCount(coreCount, defaultCount int) int {
	count := defaultCount
	if defaultCount == coreCount { // A lower default comes from a CPU quota, which more threads would exhaust early.
		count += min(max(2, coreCount), p.extraProcessorCount)
	}
	return min(count, cmp.Or(p.maxProcessorCount, count))
}

// hasHugePages prevents a second allocation, which would reuse the range of the first and clear all of it.
var hasHugePages atomic.Bool

// Apply configures this process.
func (p Policy) Apply() {
	if count := p.computeProcessorCount(runtime.NumCPU(), runtime.GOMAXPROCS(0)); count != runtime.GOMAXPROCS(0) && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(count)
	}
	var address uintptr
	var memoryBytes uint64
	if p.hugePageBytes > 0 && !hasHugePages.Swap(true) {
		memoryBytes = getHeapLimitBytes()
		p.hugePageBytes = min(p.hugePageBytes, memoryBytes/4)
		address = reserveHugePages(p.hugePageBytes)
		// Otherwise the runtime would release that range in the background, as the heap grows into it.
		debug.FreeOSMemory()
	}
	switch {
	case os.Getenv("GOGC") != "":
	case p.maxHeadroomBytes == 0:
		debug.SetGCPercent(p.gcPercent)
	default:
		limits := &headroom{
			basePercent: p.gcPercent, maxBytes: p.maxHeadroomBytes,
			maxSpareBytes: memoryBytes / 16, maxScaledBytes: memoryBytes / 5,
		}
		limits.follow(address, p.hugePageBytes)
	}
}

// AttachTo adds Apply to the pre-run hooks of command and its subcommands, and returns command.
func (p Policy) AttachTo(command *cobra.Command) *cobra.Command {
	previousHook := command.PreRunE
	command.PreRunE = func(command *cobra.Command, arguments []string) error {
		p.Apply()
		if previousHook == nil {
			return nil
		}
		return previousHook(command, arguments)
	}
	for _, subcommand := range command.Commands() {
		p.AttachTo(subcommand)
	}
	return command
}
