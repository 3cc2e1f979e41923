//go:build !race

package runtimeconfig

import (
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// allocateHugePages returns a slice whose address range keeps the advice after the slice is collected.
// Its content is undefined: make would clear, and so touch, the whole range if its first page had been used before.
func allocateHugePages(byteCount uint64) []byte {
	var builder strings.Builder
	builder.Grow(int(byteCount))
	builder.WriteByte(0) // An empty string has no address.
	pages := unsafe.Slice(unsafe.StringData(builder.String()), byteCount)
	_ = unix.Madvise(pages, unix.MADV_HUGEPAGE)
	return pages
}

// reserveHugePages asks for huge pages in the next byteCount bytes of heap, and returns their address.
// It takes address space only.
func reserveHugePages(byteCount uint64) uintptr {
	return uintptr(unsafe.Pointer(unsafe.SliceData(allocateHugePages(byteCount))))
}

// populatePages takes the page faults of a range without changing its content. It affects only speed.
func populatePages(address uintptr, byteCount uint64) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, uintptr(byteCount), unix.MADV_POPULATE_WRITE)
}
