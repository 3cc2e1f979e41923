package wal

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

// Scrub verifies every segment and its mirror, and repairs each from the other. Appends wait only for a repair. It
// returns ErrCorrupt for a frame that both have lost, which the next start cannot read unless it is truncated by then.
func (w *WAL) Scrub() (err error) {
	w.mutex.Lock()
	extents := slices.Clone(w.segments)
	w.mutex.Unlock()
	for _, extent := range extents {
		if w.isExtentIntact(extent) {
			continue
		}
		if segmentErr := w.scrubSegment(extent.firstIndex); segmentErr != nil {
			err = errors.Join(err, fmt.Errorf("WAL segment %s: %w", w.getSegmentPath(extent.firstIndex), segmentErr))
		}
	}
	return err
}

// isExtentIntact runs without the mutex, so a truncation can make it return false. It reads the mirror through the page
// cache, because dropping its pages would write all of them at once.
func (w *WAL) isExtentIntact(extent segmentExtent) bool {
	end := extent.endOffset
	// Later pages stay. After a failed sync, ext4 can report EIO for them, and the next start needs their cached content.
	diskfile.DropCachedFilePrefix(w.fileSystem, w.getSegmentPath(extent.firstIndex), end)
	files, err := w.readSegmentFiles(extent.firstIndex)
	if errors.Join(err, files.readErr, files.mirrorReadErr) != nil || min(len(files.data), len(files.mirror)) < end {
		return false
	}
	content, err := decodeSegment(files.data[:end], extent.firstIndex)
	return err == nil && content.endOffset == end && bytes.Equal(files.data[:end], files.mirror[:end])
}

func (w *WAL) scrubSegment(firstIndex uint64) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	position := slices.IndexFunc(w.segments, func(extent segmentExtent) bool { return extent.firstIndex == firstIndex })
	if position < 0 || w.failure != nil {
		return nil
	}
	files, err := w.readSegmentFiles(firstIndex)
	if err != nil {
		return err
	}
	end := w.segments[position].endOffset
	files.data = files.data[:min(end, len(files.data))] // A write that met a full disk may follow.
	segment, err := files.decodeFiles(func(segment *loadedSegment) error {
		if segment.endOffset != end {
			return fmt.Errorf("%w: synced frame at offset %d is damaged", diskfile.ErrCorrupt, segment.endOffset)
		}
		return nil
	})
	if err != nil {
		return err
	}
	segment.wasTruncated = w.segments[position].wasTruncated
	err = w.replaceFiles(segment)
	w.segments[position].wasTruncated = segment.wasTruncated && segment.isDamaged
	return w.recordFailure(err)
}

// replaceFiles repairs the files of segment, and directs later appends to the new ones.
func (w *WAL) replaceFiles(segment *loadedSegment) error {
	hasStaleMirror, err := w.repairSegment(segment)
	if err != nil {
		return err
	}
	if segment.firstIndex == w.getLastSegment().firstIndex {
		writer, err := openSegmentWriter(w.fileSystem, w.getSegmentPath(segment.firstIndex))
		if err != nil {
			w.failure = diskfile.ClassifyFatalError(err) // Even on a full disk, because the open file may be unlinked.
			return w.failure
		}
		writer.salt, writer.endOffset = w.active.salt, w.active.endOffset
		_ = w.closeFiles(w.active) // Their frames are durable, and their errors are those that were just repaired.
		w.active = writer
	}
	if hasStaleMirror {
		return nil
	}
	return w.restoreMirror(segment)
}
