//go:build !linux

package runtimeconfig

// Only Linux takes advice on pages.

func allocateHugePages(byteCount uint64) []byte { return make([]byte, byteCount) }
