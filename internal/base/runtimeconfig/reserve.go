package runtimeconfig

import (
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
)

// Reserve collects garbage, and lets the heap grow by about byteCount, or an eighth of the heap's
// limit if that is less, before each later collection. It touches those pages now, since a page fault
// can take a millisecond in a virtual machine. If GOGC is set, it only collects garbage.
func Reserve(byteCount uint64) {
	runtime.GC()
	if byteCount = min(byteCount, getHeapLimitBytes()/8); byteCount == 0 || os.Getenv("GOGC") != "" {
		return
	}
	reserve.mutex.Lock()
	defer reserve.mutex.Unlock()
	if reserve.byteCount == 0 {
		// This keeps the reserve constant, which a fixed percentage would multiply as the live heap grows.
		go callAfterEachCollection(func() {
			reserve.mutex.Lock()
			defer reserve.mutex.Unlock()
			applyReserve()
		})
	}
	reserve.byteCount = byteCount
	// A collection that found the pages live would set a goal of twice their size. The runtime would
	// take the drop from that goal for a shrinking heap, and return the pages to the kernel.
	debug.SetGCPercent(-1)
	touchPages(byteCount)
	applyReserve()
	runtime.GC()
	applyReserve()
}

// reserve holds the argument of the last Reserve.
var reserve struct {
	mutex       sync.Mutex
	byteCount   uint64
	isSuspended bool
}

func applyReserve() {
	if !reserve.isSuspended {
		debug.SetGCPercent(max(100, int(100*reserve.byteCount/getLiveBytes())))
	}
}

// SuspendCollections prevents collections until resume is called, unless the process reaches a third of
// the heap's limit. It has no effect if GOGC is set.
func SuspendCollections() (resume func()) {
	memoryBytes := getHeapLimitBytes()
	if memoryBytes == 0 || os.Getenv("GOGC") != "" {
		return func() {}
	}
	reserve.mutex.Lock()
	defer reserve.mutex.Unlock()
	reserve.isSuspended = true
	limit := debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), int64(memoryBytes/3)))
	percent := debug.SetGCPercent(-1)
	return func() {
		reserve.mutex.Lock()
		defer reserve.mutex.Unlock()
		reserve.isSuspended = false
		debug.SetGCPercent(percent)
		debug.SetMemoryLimit(limit)
	}
}

// touchPages allocates in chunks, which fit into the pages that an earlier call has touched.
func touchPages(byteCount uint64) {
	const chunkBytes = 16 << 20
	chunks, pageSize := make([][]byte, (byteCount+chunkBytes-1)/chunkBytes), os.Getpagesize()
	var group sync.WaitGroup
	for part := range slices.Chunk(chunks, len(chunks)/runtime.GOMAXPROCS(0)+1) {
		group.Go(func() {
			for index := range part {
				part[index] = allocateHugePages(chunkBytes)
				for offset := 0; offset < chunkBytes; offset += pageSize {
					part[index][offset] = 1
				}
			}
		})
	}
	group.Wait()
	runtime.KeepAlive(chunks)
}
