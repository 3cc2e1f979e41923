//go:build amd64 || arm64

package cpucache

import "unsafe"

// prefetchRange issues a prefetch instruction for each cache line of a range. Unlike a load, that retires before its
// line arrives, so any amount of other work may lie between two misses that overlap.
//
//go:noescape
func prefetchRange(start unsafe.Pointer, byteCount uintptr)
