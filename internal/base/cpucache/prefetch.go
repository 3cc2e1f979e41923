// Package cpucache starts loads into the processor's cache without waiting for them. A lookup in a large table is a
// chain of cache misses, and a loop that prefetches one link for each of many lookups lets their misses overlap.
//
// A prefetch is only a hint. It reads no value, so it cannot fault and needs no synchronization.
package cpucache

import "unsafe"

// PrefetchValue loads all of *value, unless value is nil.
func PrefetchValue[T any](value *T) {
	if value != nil {
		prefetchRange(unsafe.Pointer(value), unsafe.Sizeof(*value))
	}
}

// PrefetchString loads the bytes of text.
func PrefetchString(text string) {
	if text != "" {
		prefetchRange(unsafe.Pointer(unsafe.StringData(text)), uintptr(len(text)))
	}
}

// PrefetchSlice loads the elements of a slice.
func PrefetchSlice[T any](elements []T) {
	if len(elements) > 0 {
		prefetchRange(unsafe.Pointer(&elements[0]), uintptr(len(elements))*unsafe.Sizeof(elements[0]))
	}
}
