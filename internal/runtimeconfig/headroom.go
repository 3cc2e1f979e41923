package runtimeconfig

import (
	"runtime"
	"runtime/metrics"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// minPercent keeps a live heap that outgrows the headroom from being collected continuously.
	minPercent = 50
	// headroomPerScannedByte bounds the cost of marking per allocated byte.
	headroomPerScannedByte = 10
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

// headroomTuner lowers gcPercent so that the heap grows by at most maxHeadroomBytes between collections. A
// memory limit would not do: it makes collections continuous once the live heap reaches it.
type headroomTuner struct {
	Policy
	headroomBytes uint64
}

// updatePercent follows each collection. Faulting a byte in can cost as much as scanning one, so the headroom
// approaches its limit by one collection's scanned bytes at a time.
func (t *headroomTuner) updatePercent(liveBytes, scannedBytes uint64) int {
	t.headroomBytes = max(t.headroomBytes+scannedBytes, headroomPerScannedByte*scannedBytes)
	t.headroomBytes = min(t.headroomBytes, t.maxHeadroomBytes, liveBytes*uint64(t.gcPercent)/100)
	return max(minPercent, int(100*t.headroomBytes/liveBytes))
}
