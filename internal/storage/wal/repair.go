package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

// segmentFiles is what could be read of a segment and its mirror. A missing file is empty, and an unreadable page
// holds zeros.
type segmentFiles struct {
	firstIndex   uint64
	data, mirror []byte
	// readErr and mirrorReadErr are nil or an ErrUnreadable.
	readErr, mirrorReadErr error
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
}

func (s *loadedSegment) getNextIndex() uint64 { return s.firstIndex + uint64(len(s.records)) }

func (w *WAL) readSegmentFiles(firstIndex uint64) (*segmentFiles, error) {
	var failure error
	readFile := func(path string) ([]byte, error) {
		data, err := diskfile.SalvageFile(w.fileSystem, path)
		if errors.Is(err, diskfile.ErrUnreadable) {
			return data, err
		} else if !errors.Is(err, fs.ErrNotExist) {
			failure = errors.Join(failure, err)
		}
		return data, nil
	}
	files := &segmentFiles{firstIndex: firstIndex}
	files.data, files.readErr = readFile(w.getSegmentPath(firstIndex))
	files.mirror, files.mirrorReadErr = readFile(w.getMirrorPath(firstIndex))
	return files, failure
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
	end, marker := content.endOffset, encodeSyncMarker(content.salt)
	hasMarker := func(data []byte) bool { return bytes.HasPrefix(data[min(end, len(data)):], marker) }
	segment := &loadedSegment{segmentContent: content, firstIndex: f.firstIndex, frames: merged[:end]}
	segment.isDamaged = mirroredEnd > 0 || f.readErr != nil || len(f.data) < end
	mayHaveLostFrames := mirroredEnd == end || f.readErr != nil || len(f.data) < end
	segment.isEndUncertain = mayHaveLostFrames && !hasMarker(f.data) && !hasMarker(f.mirror)
	// After a power cut, an intact mirror can end early or with zeros.
	mirroredFrames := bytes.TrimRight(f.mirror[:min(end, len(f.mirror))], "\x00")
	segment.isMirrorDamaged = f.mirrorReadErr != nil || !bytes.HasPrefix(segment.frames, mirroredFrames)
	segment.isMirrorComplete = f.mirrorReadErr == nil && bytes.Equal(segment.frames, f.mirror)
	if err := checkEnd(segment); err != nil {
		return nil, errors.Join(err, f.readErr, f.mirrorReadErr)
	}
	return segment, nil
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

// loadSegments returns the segments, oldest first. It removes the mirrors that have outlasted their segment's
// truncation, by a crash or under a release without mirrors, unless the segments continue them.
func (w *WAL) loadSegments() ([]*loadedSegment, error) {
	segmentIndexes, mirrorIndexes, err := w.listFiles()
	if err != nil {
		return nil, err
	}
	var segments []*loadedSegment
	var successor *loadedSegment
	firstIndexes := slices.Compact(slices.Sorted(slices.Values(slices.Concat(segmentIndexes, mirrorIndexes))))
	for _, firstIndex := range slices.Backward(firstIndexes) {
		segment, err := w.loadSegment(firstIndex, successor)
		isTruncated := len(segmentIndexes) > 0 && firstIndex < segmentIndexes[0]
		switch {
		case err == nil:
			segments, successor = append(segments, segment), segment
		case isTruncated && errors.Is(err, diskfile.ErrCorrupt):
			if err := diskfile.RemoveIfPresent(w.fileSystem, w.getMirrorPath(firstIndex)); err != nil {
				return nil, err
			}
		default:
			return nil, fmt.Errorf("WAL segment %s: %w", w.getSegmentPath(firstIndex), err)
		}
	}
	slices.Reverse(segments)
	return segments, nil
}

// repairSegment durably replaces a damaged segment, then removes a mirror that differs from it. New files leave bad
// sectors behind.
func (w *WAL) repairSegment(segment *loadedSegment) error {
	if path := w.getSegmentPath(segment.firstIndex); segment.isDamaged {
		w.repairedPaths = append(w.repairedPaths, path)
		content := slices.Concat(segment.frames, encodeSyncMarker(segment.salt))
		if err := diskfile.WriteFileAtomically(w.fileSystem, path, content); err != nil {
			return errors.Join(err, w.removeFile(path+diskfile.TemporarySuffix))
		}
	}
	path := w.getMirrorPath(segment.firstIndex)
	if segment.isMirrorDamaged {
		w.repairedPaths = append(w.repairedPaths, path)
	}
	if segment.isMirrorComplete {
		return nil
	}
	return w.removeFile(path)
}

// TakeRepairedPaths returns the files in which Open or Scrub has found repairable damage since the previous call.
func (w *WAL) TakeRepairedPaths() []string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	paths := w.repairedPaths
	w.repairedPaths = nil
	return paths
}
