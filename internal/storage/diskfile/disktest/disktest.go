// Package disktest injects disk faults and simulates power loss for tests.
package disktest

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

// IsSync reports whether operation is any kind of file sync.
func IsSync(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData || operation.Kind == errorfs.OpFileSyncTo
}

// IsModification reports whether operation changes the disk.
func IsModification(operation errorfs.Op) bool {
	return operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose
}

// NeedsSpace reports whether operation can fail on a full disk.
func NeedsSpace(operation errorfs.Op) bool {
	switch operation.Kind {
	case errorfs.OpCreate, errorfs.OpLink, errorfs.OpRename, errorfs.OpFileWrite, errorfs.OpFileWriteAt:
		return true
	default:
		return false
	}
}

// CrashImage is a disk after a power cut, and the number of steps that had been acknowledged.
type CrashImage struct {
	Disk           *vfs.MemFS
	CompletedSteps int
}

// CollectCrashImages runs scenario and cuts the power before each modification and at the end, with
// none, some and all of the unsynced data surviving.
func CollectCrashImages(scenario func(fileSystem vfs.FS, completeStep func())) []CrashImage {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	var mutex sync.Mutex
	var images []CrashImage
	completedSteps := 0
	cutPower := func() {
		mutex.Lock()
		defer mutex.Unlock()
		for _, percent := range []int{0, 50, 100} {
			images = append(images, CrashImage{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), completedSteps})
		}
	}
	scenario(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if IsModification(operation) {
			cutPower()
		}
		return nil
	})), func() {
		mutex.Lock()
		defer mutex.Unlock()
		completedSteps++
	})
	cutPower()
	return images
}

// FaultInjector fails one matching operation, after skipping skipCount of them.
type FaultInjector struct {
	mutex       sync.Mutex
	matches     func(errorfs.Op) bool
	err         error
	skipCount   int
	isTriggered bool
}

func (f *FaultInjector) String() string { return "FaultInjector" }

// MaybeError implements errorfs.Injector.
func (f *FaultInjector) MaybeError(operation errorfs.Op) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.matches == nil || f.isTriggered || !f.matches(operation) {
		return nil
	}
	if f.skipCount--; f.skipCount >= 0 {
		return nil
	}
	f.isTriggered = true
	return f.err
}

// ScheduleFault makes the matching operation after skipCount others return err.
func (f *FaultInjector) ScheduleFault(matches func(errorfs.Op) bool, skipCount int, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.matches, f.skipCount, f.err = matches, skipCount, err
}

// HasTriggered reports whether the scheduled fault has occurred.
func (f *FaultInjector) HasTriggered() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.isTriggered
}

// MustReadFile returns the content of the file at path.
func MustReadFile(t testing.TB, fileSystem vfs.FS, path string) []byte {
	data, err := diskfile.ReadFile(fileSystem, path)
	require.NoError(t, err)
	return data
}

// FindFilesContaining returns the names of the files in the directory at path that contain content.
func FindFilesContaining(t testing.TB, fileSystem vfs.FS, path string, content []byte) []string {
	names, err := fileSystem.List(path)
	require.NoError(t, err)
	return slices.DeleteFunc(names, func(name string) bool {
		return !bytes.Contains(MustReadFile(t, fileSystem, fileSystem.PathJoin(path, name)), content)
	})
}

// FlipBit inverts one bit of the byte at offset in the file at path.
func FlipBit(t testing.TB, fileSystem vfs.FS, path string, offset int) {
	data := MustReadFile(t, fileSystem, path)
	data[offset] ^= 1 << (offset % 8)
	require.NoError(t, diskfile.WriteFileAtomically(fileSystem, path, data))
}

// DamageInode returns fileSystem, on which every operation on the file at path fails as it does on ext4 if the checksum
// of its inode is wrong. The file's directory still lists it.
func DamageInode(fileSystem vfs.FS, path string) vfs.FS {
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Path == path {
			return syscall.EBADMSG
		}
		return nil
	}))
}
