package wal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

// segmentFiles is what could be read of a segment and its mirror. A missing file is empty, and an unreadable page
// holds zeros.
type segmentFiles struct {
	firstIndex   uint64
	data, mirror []byte
	// readErr and mirrorReadErr are nil or an ErrUnreadable.
	readErr, mirrorReadErr error
	// unreadableOffsets has the offsets of the unreadable pages of data, in ascending order.
	unreadableOffsets []int
}

// loadedSegment is a segment whose damaged frames are replaced with those of its mirror.
type loadedSegment struct {
	segmentContent
	firstIndex uint64
	// frames is the correct content of both files, up to endOffset.
	frames []byte
	// isEndUncertain reports that the damage may have erased later frames too.
	isEndUncertain bool

	isDamaged, isMirrorDamaged, isMirrorComplete bool
	// wasTruncated reports that only the mirror exists, because a release without mirrors has truncated the segment.
	wasTruncated bool
}

func (s *loadedSegment) getNextIndex() uint64 { return s.firstIndex + uint64(len(s.records)) }

func (w *WAL) readSegmentFiles(firstIndex uint64) (*segmentFiles, error) {
	files := &segmentFiles{firstIndex: firstIndex}
	var err, mirrorErr error
	files.data, files.unreadableOffsets, err = diskfile.SalvageFile(w.fileSystem, w.getSegmentPath(firstIndex))
	// A segment that cannot be opened cannot be replaced or truncated either, so that is a failure.
	if errors.Is(err, diskfile.ErrUnreadable) {
		files.readErr, err = err, nil
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	files.mirror, _, mirrorErr = diskfile.SalvageFile(w.fileSystem, w.getMirrorPath(firstIndex))
	if diskfile.IsDamageReport(mirrorErr) {
		files.mirrorReadErr = fmt.Errorf("%w: mirror: %w", diskfile.ErrUnreadable, mirrorErr)
	} else if !errors.Is(mirrorErr, fs.ErrNotExist) {
		err = errors.Join(err, mirrorErr)
	}
	return files, err
}

// mergeFrames returns data with each invalid frame, and an invalid envelope, replaced by the valid one at the same
// offset of mirror. It follows the frames' lengths from the start and never searches, so no stored value can pass for a
// frame. mirroredEnd is the end of the last replacement, or 0.
func mergeFrames(data, mirror []byte) (merged []byte, mirroredEnd int) {
	merged = slices.Concat(data, make([]byte, max(0, len(mirror)-len(data))))
	salt, offset, err := decodeSalt(merged)
	if errors.Is(err, diskfile.ErrCorrupt) {
		salt, offset, err = decodeSalt(mirror)
		mirroredEnd = copy(merged, mirror[:offset])
	}
	for err == nil && offset < len(mirror) {
		payload := decodeFrame(merged[offset:], salt)
		if len(payload) == 0 {
			if payload = decodeFrame(mirror[offset:], salt); len(payload) == 0 {
				break
			}
			mirroredEnd = offset + copy(merged[offset:], mirror[offset:][:frameHeaderBytes+len(payload)])
		}
		offset += frameHeaderBytes + len(payload)
	}
	return merged, mirroredEnd
}

// decodeFiles returns the segment, or the error of checkEnd for it.
func (f *segmentFiles) decodeFiles(checkEnd func(*loadedSegment) error) (*loadedSegment, error) {
	merged, mirroredEnd := mergeFrames(f.data, f.mirror)
	content, err := decodeSegment(merged, f.firstIndex)
	if err != nil {
		return nil, errors.Join(err, f.readErr, f.mirrorReadErr)
	}
	end := content.endOffset
	segment := &loadedSegment{segmentContent: content, firstIndex: f.firstIndex, frames: merged[:end]}
	segment.isDamaged = mirroredEnd > 0 || f.readErr != nil || len(f.data) < end
	segment.isEndUncertain = f.mayHaveLostFrames(content.salt, end, mirroredEnd)
	if mirroredEnd == end { // Its sync has succeeded.
		segment.unmarkedFrame = nil
	}
	// After a power cut, an intact mirror can end early or with zeros. Its marker can precede a failed append's frame.
	mirroredFrames := bytes.TrimSuffix(f.mirror, encodeSyncMarker(content.salt))
	mirroredFrames = bytes.TrimRight(mirroredFrames[:min(end, len(mirroredFrames))], "\x00")
	segment.isMirrorDamaged = f.mirrorReadErr != nil || !bytes.HasPrefix(segment.frames, mirroredFrames)
	segment.isMirrorComplete = f.mirrorReadErr == nil && bytes.Equal(segment.frames, f.mirror)
	if err := checkEnd(segment); err != nil {
		return nil, errors.Join(err, f.readErr, f.mirrorReadErr)
	}
	return segment, nil
}

// mayHaveLostFrames reports whether an acknowledged frame may have followed the valid ones, which end at end. The
// header of such a frame was synced at that offset, so only damage there, or to a frame that starts there, can hide it.
func (f *segmentFiles) mayHaveLostFrames(salt segmentSalt, end, mirroredEnd int) bool {
	tail, mirrorTail := f.data[min(end, len(f.data)):], f.mirror[min(end, len(f.mirror)):]
	switch marker := encodeSyncMarker(salt); {
	case bytes.HasPrefix(mirrorTail, marker):
		return false
	case containsFrameHeader(mirrorTail, salt): // A mirror gets only synced frames.
		return true
	case bytes.HasPrefix(tail, marker):
		return false
	case mirroredEnd == end || len(f.data) < end: // The damage to the last frame may extend beyond it.
		return true
	}
	hasPartialFrame := bytes.Contains(tail, salt[:])
	return slices.ContainsFunc(f.unreadableOffsets, func(offset int) bool {
		return offset+diskfile.PageBytes > end && (offset < end+frameHeaderBytes || hasPartialFrame)
	})
}

// loadSegment reads a segment at a start. successor is nil for the last one.
func (w *WAL) loadSegment(firstIndex uint64, successor *loadedSegment) (*loadedSegment, error) {
	files, err := w.readSegmentFiles(firstIndex)
	if err != nil {
		return nil, err
	}
	return files.decodeFiles(func(segment *loadedSegment) error {
		if successor == nil && segment.isEndUncertain {
			return fmt.Errorf("%w: damage may have erased records from index %d on",
				diskfile.ErrCorrupt, segment.getNextIndex())
		}
		if successor != nil && segment.getNextIndex() != successor.firstIndex {
			return fmt.Errorf("%w: it ends before record %d, and the next segment starts with record %d",
				diskfile.ErrCorrupt, segment.getNextIndex(), successor.firstIndex)
		}
		return nil
	})
}

// loadSegments returns the segments, oldest first. obsoletePaths has the mirrors that have outlasted their segment's
// truncation, by a crash or under a release without mirrors, and that the segments do not continue.
func (w *WAL) loadSegments() (segments []*loadedSegment, obsoletePaths []string, err error) {
	segmentIndexes, mirrorIndexes, err := w.listFiles()
	if err != nil {
		return nil, nil, err
	}
	var successor *loadedSegment
	firstIndexes := slices.Compact(slices.Sorted(slices.Values(slices.Concat(segmentIndexes, mirrorIndexes))))
	// Such a release opens a segment at its start. Without that sign, the loss of the oldest segments is damage.
	hasEarlierReleaseRun := len(segmentIndexes) > 0 && !slices.Contains(mirrorIndexes, slices.Max(segmentIndexes))
	for _, firstIndex := range slices.Backward(firstIndexes) {
		segment, err := w.loadSegment(firstIndex, successor)
		isTruncated := len(segmentIndexes) > 0 && firstIndex < segmentIndexes[0]
		switch {
		case err == nil:
			segment.wasTruncated = isTruncated && hasEarlierReleaseRun
			segments, successor = append(segments, segment), segment
		case isTruncated && errors.Is(err, diskfile.ErrCorrupt):
			obsoletePaths = append(obsoletePaths, w.getMirrorPath(firstIndex))
		default:
			return nil, nil, fmt.Errorf("WAL segment %s: %w", w.getSegmentPath(firstIndex), err)
		}
	}
	slices.Reverse(segments)
	return segments, obsoletePaths, nil
}

// encodeFile returns the content of an intact file for the segment.
func (s *loadedSegment) encodeFile() []byte { return slices.Concat(s.frames, encodeSyncMarker(s.salt)) }

// Clone writes the records that Open would return for the closed WAL at path to the existing directory at outputPath.
// It changes nothing at path.
func Clone(fileSystem vfs.FS, path, outputPath string) error {
	source, output := &WAL{fileSystem: fileSystem, path: path}, &WAL{fileSystem: fileSystem, path: outputPath}
	segments, _, err := source.loadSegments()
	if err != nil {
		return err
	}
	for _, segment := range segments {
		segmentPath := output.getSegmentPath(segment.firstIndex)
		if err := diskfile.OverwriteFile(fileSystem, segmentPath, segment.encodeFile()); err != nil {
			return err
		}
	}
	return nil
}

// repairSegment durably replaces a damaged segment, then removes a mirror that differs from it. New files leave bad
// sectors behind. After ErrDiskFull both files are unchanged. hasStaleMirror reports a mirror that cannot be removed.
func (w *WAL) repairSegment(segment *loadedSegment) (hasStaleMirror bool, err error) {
	if path := w.getSegmentPath(segment.firstIndex); segment.isDamaged {
		if !segment.wasTruncated {
			w.reportDamage(path)
		}
		if err := diskfile.WriteFileAtomically(w.fileSystem, path, segment.encodeFile()); err != nil {
			return false, cmp.Or(w.removeFile(path+diskfile.TemporarySuffix), err)
		}
		segment.isDamaged = false
	}
	path := w.getMirrorPath(segment.firstIndex)
	if segment.isMirrorDamaged {
		w.reportDamage(path)
	}
	if segment.isMirrorComplete {
		return false, nil
	}
	isRemoved, err := w.discardFile(path)
	return !isRemoved, err
}

func (w *WAL) reportDamage(path string) {
	if !slices.Contains(w.repairedPaths, path) {
		w.repairedPaths = append(w.repairedPaths, path)
	}
}

// absorbDamage returns err, the result of an operation on the mirror or spare at path, unless it reports damage. The
// WAL works without such a file.
func (w *WAL) absorbDamage(path string, err error) error {
	if !diskfile.IsDamageReport(err) {
		return err
	}
	w.reportDamage(path)
	return nil
}

// discardFile is removeFile for a mirror or spare, which stays if its inode is damaged.
func (w *WAL) discardFile(path string) (isRemoved bool, err error) {
	err = w.removeFile(path)
	return err == nil, w.absorbDamage(path, err)
}

// TakeRepairedPaths returns the files in which the WAL has found tolerable damage since the previous call.
func (w *WAL) TakeRepairedPaths() []string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	paths := w.repairedPaths
	w.repairedPaths = nil
	return paths
}
