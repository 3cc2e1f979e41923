package issuer

import (
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableRetryDelay is the least time between a failed flush or compaction and the next table.
const tableRetryDelay = time.Second

// retryDelayFileSystem delays the creation of tables after a failure. Pebble repeats a flush or compaction at once.
type retryDelayFileSystem struct {
	vfs.FS
	retryTime atomic.Pointer[time.Time]
}

func (f *retryDelayFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if retryTime := f.retryTime.Load(); retryTime != nil && strings.HasSuffix(name, ".sst") {
		time.Sleep(time.Until(*retryTime))
	}
	return f.FS.Create(name, category)
}

func (f *retryDelayFileSystem) Unwrap() vfs.FS { return f.FS }

// openDatabase is pebble.Open, but fails if its first flush does, which Pebble would repeat until it succeeds.
// Pebble cannot be interrupted, so that call continues in the background, and holds the directory's lock meanwhile.
func openDatabase(fileSystem vfs.FS, directory string, logger *slog.Logger) (*pebble.DB, error) {
	type openResult struct {
		database *pebble.DB
		err      error
	}
	delaying := &retryDelayFileSystem{FS: fileSystem}
	options, failures, results := newDatabaseOptions(delaying, logger), make(chan error, 1), make(chan openResult, 1)
	options.EventListener.BackgroundError = func(err error) {
		delaying.retryTime.Store(new(time.Now().Add(tableRetryDelay)))
		logger.Error("storage error", "error", err)
	}
	options.EventListener.FlushEnd = func(flush pebble.FlushInfo) {
		// A flush without any table reports an error too, but is complete.
		if _, isSystemError := errors.AsType[syscall.Errno](flush.Err); isSystemError && len(failures) == 0 {
			failures <- flush.Err // Pebble runs one flush at a time.
		}
	}
	go func() {
		database, err := pebble.Open(directory, options)
		results <- openResult{database, err}
	}()
	select {
	case result := <-results:
		return result.database, result.err
	case err := <-failures:
		go func() {
			if result := <-results; result.err == nil {
				_ = result.database.Close() // Nothing has used it.
			}
		}()
		return nil, err
	}
}
