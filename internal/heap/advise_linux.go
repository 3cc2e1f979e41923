package heap

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// adviseHugePages asks for huge pages in the next byteCount bytes of heap, or a quarter of the machine's
// memory if that is less. It reserves address space only, and affects only speed.
func adviseHugePages(byteCount uint64) {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return
	}
	// The advice stays with the address range, which the runtime reuses once the slice is collected.
	_ = unix.Madvise(make([]byte, min(byteCount, system.Totalram*uint64(system.Unit)/4)), unix.MADV_HUGEPAGE)
	runtime.GC()
}
