package wal

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

// A mirror is a second file with a segment's envelope and frames, at the same offsets. A frame is written to it only
// after the segment's sync, so every valid frame in a mirror was durable in the segment. A mirror is never synced, and
// stops at a full disk or damage, so it may lack any frame. Only Close ends it with a sync marker, which proves that
// no later frame of the segment was acknowledged.
//
// Releases without mirrors take the file for a spare by its suffix, and so overwrite and delete its records.
const mirrorSuffix = ".mirror" + spareSuffix

// IsMirror reports whether name is that of a segment's mirror.
func IsMirror(name string) bool { return strings.HasSuffix(name, mirrorSuffix) }

func (w *WAL) getMirrorPath(firstIndex uint64) string { return w.getPath(firstIndex, mirrorSuffix) }

// mirrorWriter is an open mirror. Its file is nil unless it has all frames of its segment.
type mirrorWriter struct {
	file vfs.File
	path string
}

// checkMirrorError returns the fatal part of err. After a full disk or damage, a scrub restores the mirror.
func (w *WAL) checkMirrorError(mirror *mirrorWriter, err error) error {
	if diskfile.IsDiskFull(err) {
		return nil
	}
	return diskfile.ClassifyFatalError(w.absorbDamage(mirror.path, err))
}

func (w *WAL) openMirror(mirror *mirrorWriter, firstIndex uint64) (err error) {
	mirror.path = w.getMirrorPath(firstIndex)
	mirror.file, err = diskfile.OpenPrivateFile(w.fileSystem, mirror.path)
	return w.checkMirrorError(mirror, err)
}

// writeMirror closes the mirror after any error.
func (w *WAL) writeMirror(mirror *mirrorWriter, data []byte, offset int) error {
	if mirror.file == nil {
		return nil
	}
	if _, err := mirror.file.WriteAt(data, int64(offset)); err != nil {
		return errors.Join(w.checkMirrorError(mirror, err), w.closeMirror(mirror))
	}
	return nil
}

func (w *WAL) closeMirror(mirror *mirrorWriter) error {
	file := mirror.file
	if file == nil {
		return nil
	}
	mirror.file = nil
	return w.checkMirrorError(mirror, file.Close())
}

// syncMirror makes the mirror durable while it has the only copy of some frames.
func (w *WAL) syncMirror(firstIndex uint64) error {
	var mirror mirrorWriter
	if err := w.openMirror(&mirror, firstIndex); mirror.file == nil {
		return err
	}
	return errors.Join(diskfile.ClassifyFatalError(mirror.file.SyncData()), w.closeMirror(&mirror))
}

// restoreMirror writes the mirror that repairSegment has removed. All frames of segment must be durable.
func (w *WAL) restoreMirror(segment *loadedSegment) error {
	isActive := segment.firstIndex == w.getLastSegment().firstIndex
	mirror := &mirrorWriter{}
	if isActive {
		mirror = &w.active.mirror
	}
	err := w.openMirror(mirror, segment.firstIndex)
	if err == nil && !segment.isMirrorComplete {
		err = w.writeMirror(mirror, segment.frames, 0)
	}
	if isActive {
		return err
	}
	return errors.Join(err, w.closeMirror(mirror))
}
