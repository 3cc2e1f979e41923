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
