//go:build amd64 || arm64

package cpucache

import "unsafe"

// prefetchRange loads each line of 64 bytes that overlaps the range.
//
//go:noescape
func prefetchRange(start unsafe.Pointer, byteCount uintptr)
