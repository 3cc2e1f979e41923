package kvstore

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

const (
	valueFileSuffix = ".values"
	indexFileSuffix = ".index"
)

// IsDataFile reports whether name is that of a value file or an index file, which no later process modifies.
func IsDataFile(name string) bool {
	return strings.HasSuffix(name, valueFileSuffix) || strings.HasSuffix(name, indexFileSuffix)
}

// storeFiles names, creates and removes the files of the state store.
type storeFiles struct {
	fileSystem vfs.FS
	path       string
	guard      *writeGuard
	pacer      writebackPacer
	// directory stays open, so that its sync needs no file descriptor.
	directory vfs.File
}

func (f *storeFiles) getPath(number uint64, suffix string) string {
	return f.fileSystem.PathJoin(f.path, fmt.Sprintf("%010d%s", number, suffix))
}

// listNumbers returns, in ascending order, the numbers of the files with suffix.
func (f *storeFiles) listNumbers(suffix string) ([]uint64, error) {
	names, err := f.fileSystem.List(f.path)
	var numbers []uint64
	for _, name := range names {
		if digits, hasSuffix := strings.CutSuffix(name, suffix); hasSuffix {
			if number, err := strconv.ParseUint(digits, 10, 64); err == nil {
				numbers = append(numbers, number)
			}
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

func (f *storeFiles) createFile(number uint64, suffix string) (*fileAppender, error) {
	appender := &fileAppender{guard: f.guard, pacer: &f.pacer}
	return appender, f.guard.retryWrite(func() (err error) {
		appender.file, err = diskfile.OpenPrivateFile(f.fileSystem, f.getPath(number, suffix))
		return err
	})
}

func (f *storeFiles) removeFile(number uint64, suffix string) error {
	return f.guard.retryWrite(func() error { return diskfile.RemoveIfPresent(f.fileSystem, f.getPath(number, suffix)) })
}

func (f *storeFiles) syncDirectory() error { return diskfile.ClassifyFatalError(f.directory.Sync()) }
