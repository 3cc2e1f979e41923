// Package storage is a replica's disk: the data directory, the WAL, the signing key files and the
// implementation of mvcc.Store. All I/O goes through Pebble's vfs.FS, so tests can cut
// the power or fail any operation. docs/storage.md describes the formats.
package storage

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

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// classifyWriteError classifies the result of any modification other than a sync.
func classifyWriteError(err error) error {
	if isDiskFull(err) {
		return fmt.Errorf("%w: %w", ErrDiskFull, err)
	}
	return classifyFatalError(err)
}

// classifyFatalError is for syncs, which must not be repeated even after ENOSPC: a second one can
// succeed without the data.
func classifyFatalError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrFatal, err)
}
