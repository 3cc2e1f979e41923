// Package cpucache loads memory into the processor's cache ahead of its use. A lookup in a large table is a
// chain of cache misses, and a loop that prefetches one link for each of many lookups lets their misses overlap.
//
// A prefetch discards what it reads, so it needs no synchronization with a writer.
package cpucache

import (
	"runtime"
	"unsafe"
)

const lineBytes = 64

// prefetchRange reads one byte of each cache line of a range that is not empty. No later instruction depends on those,
// so the processor goes on while they load. The race detector must not see the reads, whose values nothing uses.
//
//go:norace
func prefetchRange(start unsafe.Pointer, byteCount uintptr) {
	sum := *(*byte)(unsafe.Add(start, byteCount-1))
	for offset := uintptr(0); offset < byteCount; offset += lineBytes {
		sum += *(*byte)(unsafe.Add(start, offset))
	}
	runtime.KeepAlive(sum)
}

// PrefetchValue loads all of *value, unless value is nil.
func PrefetchValue[T any](value *T) {
	if value != nil {
		prefetchRange(unsafe.Pointer(value), unsafe.Sizeof(*value))
	}
}

// PrefetchSlice loads the elements of a slice.
func PrefetchSlice[T any](elements []T) {
	if len(elements) > 0 {
		prefetchRange(unsafe.Pointer(&elements[0]), uintptr(len(elements))*unsafe.Sizeof(elements[0]))
	}
}
