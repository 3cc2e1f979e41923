// Package diskfile holds what all files of a replica share: the envelope, durable file operations and the
// error classes. All I/O goes through Pebble's vfs.FS, so tests can simulate a power loss or fail any
// operation. docs/storage.md describes the formats.
package diskfile

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

// Error classes. A format that this build does not read is wire.ErrFormatVersion.
var (
	// ErrCorrupt reports damage to synced data. The remedy is MoveAside and recovery (C5).
	ErrCorrupt = mvcc.ErrCorrupt
	// ErrDiskFull reports a write that lost nothing and may be repeated once there is space (C6).
	ErrDiskFull = errors.New("disk is full")
	// ErrFatal reports a failed write or sync. The kernel may have dropped the data, so the replica
	// must stop (C6).
	ErrFatal = errors.New("fatal disk failure")
	// ErrClosed reports a use after Close.
	ErrClosed = errors.New("storage is closed")
)

// IsDiskFull reports whether err is ENOSPC or EDQUOT.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// ClassifyWriteError classifies the result of any modification other than a sync.
func ClassifyWriteError(err error) error {
	if IsDiskFull(err) {
		return fmt.Errorf("%w: %w", ErrDiskFull, err)
	}
	return ClassifyFatalError(err)
}

// ClassifyFatalError is for syncs, which must not be repeated even after ENOSPC: a second one can
// succeed without the data.
func ClassifyFatalError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrFatal, err)
}
