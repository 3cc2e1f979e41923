// Package cpucache loads memory into the processor's cache ahead of its use. A lookup in a large table is a
// chain of cache misses, and a loop that prefetches one link for each of many lookups lets their misses overlap.
//
// A prefetch yields no value, so it needs no synchronization with a writer.
package cpucache

import "unsafe"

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

// PrefetchString loads the bytes of text.
func PrefetchString(text string) {
	if len(text) > 0 {
		prefetchRange(unsafe.Pointer(unsafe.StringData(text)), uintptr(len(text)))
	}
}
