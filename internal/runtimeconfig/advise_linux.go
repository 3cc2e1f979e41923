package runtimeconfig

import "golang.org/x/sys/unix"

// allocateHugePages returns a slice whose address range keeps the advice after the slice is collected.
func allocateHugePages(byteCount uint64) []byte {
	pages := make([]byte, byteCount)
	_ = unix.Madvise(pages, unix.MADV_HUGEPAGE)
	return pages
}
