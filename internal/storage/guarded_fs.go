package storage

import (
	"cmp"
	"errors"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// guardedFS applies C6 to Pebble, which exits the process if a write to its manifest fails and
// retries other failed writes and syncs without end. Here a write to a full disk waits for space.
// Any other failure is recorded, and from then on every modification blocks forever, so the files
// stay as after a crash and the Store's callers get the error.
type guardedFS struct {
	vfs.FS
	logger            *slog.Logger
	waitingWriteCount atomic.Int64
	// activity is held for reading during each modification.
	activity    sync.RWMutex
	failureOnce sync.Once
	// failure is set before failed is closed.
	failure error
	failed  chan struct{}
}

func newGuardedFS(inner vfs.FS, logger *slog.Logger) *guardedFS {
	return &guardedFS{FS: inner, logger: cmp.Or(logger, slog.New(slog.DiscardHandler)), failed: make(chan struct{})}
}

func (g *guardedFS) recordFailure(err error) {
	g.failureOnce.Do(func() {
		g.failure = err
		close(g.failed)
	})
}

func (g *guardedFS) getFailure() error {
	select {
	case <-g.failed:
		return g.failure
	default:
		return nil
	}
}

// stopModifications returns once no modification is in progress and none can start.
func (g *guardedFS) stopModifications() {
	g.activity.Lock()
	defer g.activity.Unlock()
	g.recordFailure(ErrClosed)
}

// blockAfterFailure records err and never returns.
func (g *guardedFS) blockAfterFailure(err error) {
	g.recordFailure(err)
	select {}
}

// runUntilFailure runs operation, which may block in the file system, and returns its result or the
// first failure.
func (g *guardedFS) runUntilFailure(operation func() error) error {
	if err := g.getFailure(); err != nil {
		return err
	}
	result := make(chan error, 1)
	go func() { result <- operation() }()
	select {
	case err := <-result:
		return err
	case <-g.failed:
		return g.failure
	}
}

func (g *guardedFS) runModification(modify func() error) error {
	g.activity.RLock()
	if err := g.getFailure(); err != nil {
		g.activity.RUnlock()
		g.blockAfterFailure(err)
	}
	defer g.activity.RUnlock()
	return modify()
}

// retryWrite repeats write while the disk is full or the process is out of file descriptors.
func (g *guardedFS) retryWrite(write func() error) error {
	for isWaiting := false; ; time.Sleep(writeRetryInterval) {
		err := g.runModification(write)
		if err == nil {
			if isWaiting {
				g.waitingWriteCount.Add(-1)
			}
			return nil
		}
		if !isDiskFull(err) && !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) {
			g.blockAfterFailure(classifyFatalError(err))
		}
		if !isWaiting {
			isWaiting = true
			if g.waitingWriteCount.Add(1) == 1 {
				g.logger.Warn("the state store waits for disk space or a file descriptor", "error", err)
			}
		}
	}
}

func (g *guardedFS) runSync(syncFile func() error) error {
	if err := g.runModification(syncFile); err != nil {
		g.blockAfterFailure(classifyFatalError(err))
	}
	return nil
}

func (g *guardedFS) openGuardedFile(open func() (vfs.File, error)) (vfs.File, error) {
	file := &guardedFile{guard: g}
	err := g.retryWrite(func() (err error) {
		file.File, err = open()
		return err
	})
	return file, err
}

func (g *guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return g.openGuardedFile(func() (vfs.File, error) { return g.FS.Create(name, category) })
}

func (g *guardedFS) OpenDir(name string) (vfs.File, error) {
	return g.openGuardedFile(func() (vfs.File, error) { return g.FS.OpenDir(name) })
}

func (g *guardedFS) Rename(oldName, newName string) error {
	return g.retryWrite(func() error { return g.FS.Rename(oldName, newName) })
}

// Link reports its error, after which Pebble copies the file instead.
func (g *guardedFS) Link(oldName, newName string) error {
	return g.runModification(func() error { return g.FS.Link(oldName, newName) })
}

func (g *guardedFS) Remove(name string) error {
	return g.runModification(func() error { return g.FS.Remove(name) })
}

// Lock does nothing: the Directory's lock covers Pebble's files, and a blocked Pebble instance could
// never release its own.
func (g *guardedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (g *guardedFS) Unwrap() vfs.FS { return g.FS }

type guardedFile struct {
	vfs.File
	guard *guardedFS
}

func (f *guardedFile) Write(data []byte) (int, error) {
	remaining := data
	return len(data), f.guard.retryWrite(func() error {
		count, err := f.File.Write(remaining)
		remaining = remaining[max(count, 0):]
		return err
	})
}

func (f *guardedFile) Sync() error     { return f.guard.runSync(f.File.Sync) }
func (f *guardedFile) SyncData() error { return f.guard.runSync(f.File.SyncData) }

func (f *guardedFile) SyncTo(length int64) (isFullSync bool, err error) {
	err = f.guard.runSync(func() (err error) {
		isFullSync, err = f.File.SyncTo(length)
		return err
	})
	return isFullSync, err
}
