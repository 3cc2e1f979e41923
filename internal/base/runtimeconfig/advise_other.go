//go:build !linux

package runtimeconfig

// Only Linux takes advice on pages.

func allocateHugePages(byteCount uint64) []byte { return make([]byte, byteCount) }

func reserveHugePages(uint64) uintptr { return 0 }

func populatePages(uintptr, uint64) {}
