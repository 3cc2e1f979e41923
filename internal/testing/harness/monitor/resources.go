package monitor

import (
	"io/fs"
	"os"
	"path/filepath"
	"runtime/metrics"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"

	"github.com/rivenmoor/heptad/internal/config"
)

// diskBlockBytes is the unit of st_blocks and of /proc/diskstats.
const diskBlockBytes = 512

// Resources is what one process holds at one time. It is zero for a process that is stopped.
type Resources struct {
	// MemoryBytes is the resident size of a replica, and the live heap of the generator.
	MemoryBytes         int64 `json:"memory_bytes"`
	DiskBytes           int64 `json:"disk_bytes"`
	FileDescriptorCount int   `json:"file_descriptor_count"`
	// AuditDiskBytes and AuditFileDescriptorCount are the parts of those two that belong to the audit logs.
	AuditDiskBytes           int64 `json:"audit_disk_bytes"`
	AuditFileDescriptorCount int   `json:"audit_file_descriptor_count"`
}

// SampleResources measures a process and, unless it is empty, dataDirectory.
func SampleResources(pid int, dataDirectory string) (resources Resources) {
	var openPaths []string
	if process, err := procfs.NewProc(pid); err == nil {
		if stat, err := process.Stat(); err == nil {
			resources.MemoryBytes = int64(stat.ResidentMemory())
		}
		if dataDirectory == "" {
			resources.FileDescriptorCount, _ = process.FileDescriptorsLen()
		} else {
			openPaths, _ = process.FileDescriptorTargets()
			resources.FileDescriptorCount = len(openPaths)
		}
	}
	if dataDirectory == "" {
		return resources
	}
	auditDirectory := (&config.Replica{DataDirectory: dataDirectory}).GetAuditDirectory()
	resources.DiskBytes, resources.AuditDiskBytes = measureDirectory(dataDirectory), measureDirectory(auditDirectory)
	// The kernel names an open file by its absolute path without symbolic links.
	absolutePath, _ := filepath.Abs(auditDirectory)
	if resolvedPath, err := filepath.EvalSymlinks(absolutePath); err == nil {
		for _, path := range openPaths {
			if strings.HasPrefix(path, resolvedPath+"/") {
				resources.AuditFileDescriptorCount++
			}
		}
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
