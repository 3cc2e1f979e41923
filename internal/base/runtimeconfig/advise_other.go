//go:build !linux || race

package runtimeconfig

// Only Linux takes advice on pages. The race detector would touch its own memory for all of a reserved range, which
// takes a replica a million page faults.

func allocateHugePages(byteCount uint64) []byte { return make([]byte, byteCount) }

func reserveHugePages(uint64) uintptr { return 0 }

func populatePages(uintptr, uint64) {}
