package runtimeconfig

import (
	"math"
	"runtime/debug"
	"syscall"
)

// runtimeAddressBytes exceeds the address space that the Go runtime and its threads take beside the heap.
const runtimeAddressBytes = 2 << 30

// configuredLimitBytes is GOMEMLIMIT, before SuspendCollections changes the runtime's limit.
var configuredLimitBytes = uint64(debug.SetMemoryLimit(-1))

// getHeapLimitBytes returns the lowest limit on this process's heap, or 0 if the machine's memory is unknown.
// Every reservation is a fraction of it, because an allocation beyond a resource limit ends the process.
func getHeapLimitBytes() uint64 {
	addressBytes := max(getResourceLimit(syscall.RLIMIT_AS), runtimeAddressBytes) - runtimeAddressBytes
	return min(GetMemoryBytes(), configuredLimitBytes, getResourceLimit(syscall.RLIMIT_DATA), addressBytes)
}

func getResourceLimit(resource int) uint64 {
	var limit syscall.Rlimit
	if syscall.Getrlimit(resource, &limit) != nil {
		return math.MaxUint64
	}
	return limit.Cur
}
