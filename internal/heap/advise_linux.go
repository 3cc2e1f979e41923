package heap

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// getMemoryBytes returns the machine's memory, or 0 if it is unknown.
func getMemoryBytes() uint64 {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return 0
	}
	return system.Totalram * uint64(system.Unit)
}

// allocateHugePages returns a slice whose address range keeps the advice after the slice is collected.
func allocateHugePages(byteCount uint64) []byte {
	pages := make([]byte, byteCount)
	_ = unix.Madvise(pages, unix.MADV_HUGEPAGE)
	return pages
}

// adviseHugePages asks for huge pages in the next byteCount bytes of heap, or a quarter of the machine's
// memory if that is less. It reserves address space only, and affects only speed.
func adviseHugePages(byteCount uint64) {
	allocateHugePages(min(byteCount, getMemoryBytes()/4))
	runtime.GC()
}
