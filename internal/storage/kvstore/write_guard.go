package kvstore

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

const writeRetryInterval = 50 * time.Millisecond

// writeGuard applies C6 to the state store: a write waits for disk space, and after any other
// failure no write is attempted, so the files stay as after a crash.
type writeGuard struct {
	logger       *slog.Logger
	isTemporary  bool
	waitingCount atomic.Int32
	failure      atomic.Pointer[error]
}

// recordFailure keeps the first failure and returns it.
func (g *writeGuard) recordFailure(err error) error {
	g.failure.CompareAndSwap(nil, &err)
	return g.getFailure()
}

func (g *writeGuard) getFailure() error {
	if failure := g.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// retryWrite repeats write, which is idempotent, includes no sync and returns a classified error,
// while the disk is full or the process is out of file descriptors.
func (g *writeGuard) retryWrite(write func() error) error {
	for isWaiting := false; g.getFailure() == nil; time.Sleep(writeRetryInterval) {
		err := write()
		if g.isTemporary || !errors.Is(err, diskfile.ErrDiskFull) && !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) {
			return err
		}
		if !isWaiting {
			isWaiting = true
			g.waitingCount.Add(1)
			defer g.waitingCount.Add(-1)
			g.logger.Warn("the state store waits for disk space or a file descriptor", "error", err)
		}
	}
	return g.getFailure()
}
