package monitor

import (
	"io/fs"
	"os"
	"path/filepath"
	"runtime/metrics"
	"syscall"

	"github.com/prometheus/procfs"
)

// diskBlockBytes is the unit of st_blocks and of /proc/diskstats.
const diskBlockBytes = 512

// Resources is what one process holds at one time. It is zero for a process that is stopped.
type Resources struct {
	// MemoryBytes is the resident size of a replica, and the live heap of the generator.
	MemoryBytes         int64 `json:"memory_bytes"`
	DiskBytes           int64 `json:"disk_bytes"`
	FileDescriptorCount int   `json:"file_descriptor_count"`
}

// SampleResources measures a process and, unless it is empty, dataDirectory.
func SampleResources(pid int, dataDirectory string) (resources Resources) {
	if process, err := procfs.NewProc(pid); err == nil {
		if stat, err := process.Stat(); err == nil {
			resources.MemoryBytes = int64(stat.ResidentMemory())
		}
		resources.FileDescriptorCount, _ = process.FileDescriptorsLen()
	}
	if dataDirectory != "" {
		resources.DiskBytes = measureDirectory(dataDirectory)
	}
	return resources
}

// SampleOwnResources measures this process, whose resident size is mostly a reserve.
func SampleOwnResources() Resources {
	resources, liveHeap := SampleResources(os.Getpid(), ""), []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(liveHeap)
	resources.MemoryBytes = int64(liveHeap[0].Value.Uint64())
	return resources
}

// measureDirectory returns the allocated bytes. It counts hard links once, and omits files that disappear.
func measureDirectory(directory string) (byteCount int64) {
	isCounted := map[uint64]bool{}
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		var stat syscall.Stat_t
		if syscall.Lstat(path, &stat) == nil && !isCounted[stat.Ino] {
			isCounted[stat.Ino], byteCount = true, byteCount+stat.Blocks*diskBlockBytes
		}
		return nil
	})
	return byteCount
}
