package wal

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

// A mirror is a second file with a segment's envelope and frames, at the same offsets. A frame is written to it only
// after the segment's sync, so every valid frame in a mirror was durable in the segment. A mirror is never synced, and
// stops at a full disk, so it may lack any frame. Only Close ends it with a sync marker, which proves that no later
// frame of the segment was acknowledged.
//
// Releases without mirrors take the file for a spare by its suffix, and so overwrite and delete its records.
const mirrorSuffix = ".mirror" + spareSuffix

// IsMirror reports whether name is that of a segment's mirror.
func IsMirror(name string) bool { return strings.HasSuffix(name, mirrorSuffix) }

func (w *WAL) getMirrorPath(firstIndex uint64) string { return w.getPath(firstIndex, mirrorSuffix) }

// openMirror returns nil on a full disk.
func (w *WAL) openMirror(firstIndex uint64) (vfs.File, error) {
	file, err := diskfile.OpenPrivateFile(w.fileSystem, w.getMirrorPath(firstIndex))
	if errors.Is(err, diskfile.ErrDiskFull) {
		return nil, nil
	}
	return file, err
}

// writeMirror closes the mirror on a full disk. A scrub completes it later.
func (s *segmentWriter) writeMirror(data []byte, offset int) error {
	if s.mirror == nil {
		return nil
	}
	_, err := s.mirror.WriteAt(data, int64(offset))
	if diskfile.IsDiskFull(err) {
		err = s.closeMirror()
	}
	return diskfile.ClassifyFatalError(err)
}

func (s *segmentWriter) closeMirror() error {
	mirror := s.mirror
	if mirror == nil {
		return nil
	}
	s.mirror = nil
	if err := mirror.Close(); !diskfile.IsDiskFull(err) {
		return err
	}
	return nil
}

// restoreMirror writes the mirror that repairSegment has removed. All frames of segment must be durable.
func (w *WAL) restoreMirror(segment *loadedSegment) (err error) {
	isActive := segment.firstIndex == w.getLastSegment().firstIndex
	writer := &segmentWriter{}
	if isActive {
		writer = w.active
	}
	if writer.mirror, err = w.openMirror(segment.firstIndex); err == nil && !segment.isMirrorComplete {
		err = writer.writeMirror(segment.frames, 0)
	}
	if isActive {
		return err
	}
	return errors.Join(err, diskfile.ClassifyFatalError(writer.closeMirror()))
}
