package runtimeconfig

import (
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// The headroom doubles after collections closer than minCollectionInterval, and halves after ones
	// further apart than maxCollectionInterval. A collection takes about 100 ms, so at this spacing it
	// touches under 1% of the requests.
	minCollectionInterval = 10 * time.Second
	maxCollectionInterval = time.Minute
	// The time of a collection follows the part of the heap that has pointers. Above baseScanBytes of that it grows at
	// least with the square, because the runtime's metadata no longer fits the caches, and so does the limit of the
	// headroom (journal/performance/3043-collections-at-the-primary.md). The intervals grow with the square root of that
	// time, which divides the cost of a larger heap between memory and processor time.
	baseScanBytes = 128 << 20
	// minPercent keeps a live heap that outgrows the headroom from being collected continuously.
	minPercent = 50
	// populateStepBytes bounds the time for which one call locks the process's mappings.
	populateStepBytes = 2 << 20
)

// GetMemoryBytes returns the memory of the machine or the process's cgroup, or 0 if it is unknown.
func GetMemoryBytes() uint64 {
	systemBytes, _ := memlimit.FromSystem()
	if limit, err := memlimit.FromCgroup(); err == nil {
		return min(limit, systemBytes)
	}
	return systemBytes
}

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// getLiveBytes returns the size to which the collector's percentage applies.
func getLiveBytes() uint64 {
	return max(1, readMetric("/gc/heap/live:bytes")+readMetric("/gc/scan/stack:bytes"))
}

// callAfterEachCollection calls adjust now and after each collection, one call at a time.
func callAfterEachCollection(adjust func()) {
	adjust()
	runtime.AddCleanup(new(*byte), func(struct{}) { go callAfterEachCollection(adjust) }, struct{}{})
}

// headroom is the growth of the heap between two collections. It follows the allocation rate, so a busy
// process collects rarely and an idle one stays small. A memory limit would not do: it makes collections
// continuous once the live heap reaches it.
type headroom struct {
	// basePercent of the live heap is the least headroom, and maxBytes the most. Only the base may
	// exceed maxSpareBytes, which suits the machine's memory.
	basePercent             int
	maxBytes, maxSpareBytes uint64
	// maxScaledBytes replaces both limits if it is higher, as far as the heap's pointers justify that. Only frequent
	// collections take the headroom there, and not the base.
	maxScaledBytes uint64
	byteCount      uint64
}

// computePercent takes the outcome of a collection, and returns the percentage for the next.
func (h *headroom) computePercent(liveBytes, scanBytes uint64, interval time.Duration) int {
	maxBytes, maxSpareBytes := h.maxBytes, h.maxSpareBytes
	if scale := math.Pow(float64(scanBytes)/baseScanBytes, 2); scale > 1 {
		scaledBytes := min(uint64(scale*float64(min(maxBytes, maxSpareBytes))), h.maxScaledBytes)
		maxBytes, maxSpareBytes = max(maxBytes, scaledBytes), max(maxSpareBytes, scaledBytes)
		interval = time.Duration(float64(interval) / math.Sqrt(scale))
	}
	if interval < minCollectionInterval {
		h.byteCount *= 2
	} else if interval > maxCollectionInterval {
		h.byteCount /= 2
	}
	baseBytes := min(h.maxBytes, liveBytes*uint64(h.basePercent)/100)
	h.byteCount = max(min(h.byteCount, maxBytes, maxSpareBytes), baseBytes)
	return max(minPercent, int(100*h.byteCount/liveBytes))
}

// follow adjusts the collector for the rest of the process's life. The runtime fills the range at
// address from its start, so follow takes the page faults of a larger heap there, ahead of the requests:
// one fault can take 8 ms in a virtual machine.
func (h *headroom) follow(address uintptr, rangeBytes uint64) {
	collectionTime, populatedBytes := time.Now(), uint64(0)
	callAfterEachCollection(func() {
		debug.SetGCPercent(h.computePercent(getLiveBytes(), readMetric("/gc/scan/total:bytes"), time.Since(collectionTime)))
		collectionTime = time.Now()
		goalBytes := min(readMetric("/gc/heap/goal:bytes"), rangeBytes)
		populatedBytes = min(populatedBytes, goalBytes/populateStepBytes*populateStepBytes) // The runtime releases the rest.
		for ; populatedBytes+populateStepBytes <= goalBytes; populatedBytes += populateStepBytes {
			populatePages(address+uintptr(populatedBytes), populateStepBytes)
		}
	})
}
