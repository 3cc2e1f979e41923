// Package diskfile holds what all files of a replica share: the envelope, durable file operations and the
// error classes. All I/O goes through Pebble's vfs.FS, so tests can simulate a power loss or fail any
// operation. docs/internals/storage.md describes the formats.
package diskfile

import (
	"bytes"
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

// Error classes. A format that this build does not read is wire.ErrFormatVersion.
var (
	// ErrCorrupt reports damage to synced data. The state is repaired from peers, and other files from their
	// mirrors (C7). If that fails, the remedy is MoveAside and recovery (C5).
	ErrCorrupt = mvcc.ErrCorrupt
	// ErrUnreadable is an ErrCorrupt that the disk reports, and that may therefore end.
	ErrUnreadable = fmt.Errorf("%w: the disk cannot read it", ErrCorrupt)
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

var errDirectorySync = fmt.Errorf("%w: directory sync", ErrFatal)

// errStructureCorrupt is Linux's EUCLEAN, which other systems do not define.
const errStructureCorrupt = syscall.Errno(117)

// IsDamageReport reports whether an operation has failed in the disk (EIO), or in the metadata that ext4 and XFS
// verify. Not only reads do: a lookup verifies the inode, and a write of part of a page first reads that page.
// A failed sync of a directory never counts, because it concerns more than one file.
func IsDamageReport(err error) bool {
	if errors.Is(err, errDirectorySync) {
		return false
	}
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, errStructureCorrupt)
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

// WriteCorruptionMarker records cause, which is an ErrCorrupt, for the next start.
func WriteCorruptionMarker(fileSystem vfs.FS, path string, cause error) error {
	text := cause.Error() + "\n"
	if errors.Is(cause, ErrUnreadable) {
		text = unreadableLine + text
	}
	return WriteFileAtomically(fileSystem, path, []byte(text))
}

// IsUnreadableMarker reports whether the marker at path exists and records an ErrUnreadable.
func IsUnreadableMarker(fileSystem vfs.FS, path string) bool {
	content, _ := ReadFile(fileSystem, path)
	return bytes.HasPrefix(content, []byte(unreadableLine))
}

const unreadableLine = "unreadable\n"
