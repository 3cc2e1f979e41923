//go:build !linux

package heap

// adviseHugePages has no effect outside Linux.
func adviseHugePages(uint64) {}
