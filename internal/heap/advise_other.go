//go:build !linux

package heap

// adviseHugePages has no effect outside Linux.
func adviseHugePages(uint64) {}

func allocateHugePages(byteCount uint64) []byte { return make([]byte, byteCount) }

// getMemoryBytes reports that the machine's memory is unknown.
func getMemoryBytes() uint64 { return 0 }
