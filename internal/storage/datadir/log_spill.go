package datadir

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

const logSpillDirectoryName = "log-spill"

// LogSpill stores the segments of the committed log that a lagging member needs and that do not fit in memory. Its
// files are never synced, because no later process reads them.
type LogSpill struct {
	fileSystem vfs.FS
	path       string
}

// GetLogSpill returns this directory's LogSpill, which may still hold the segments of an earlier process.
func (d *Directory) GetLogSpill() LogSpill {
	return LogSpill{fileSystem: d.fileSystem, path: d.joinPath(logSpillDirectoryName)}
}

func (s LogSpill) getSegmentPath(id uint64) string {
	return s.fileSystem.PathJoin(s.path, fmt.Sprintf("%020d.blocks", id))
}

// WriteSegment creates a segment.
func (s LogSpill) WriteSegment(id uint64, data []byte) error {
	if _, err := s.fileSystem.Stat(s.path); err != nil {
		if err := diskfile.CreateDirectory(s.fileSystem, s.path); err != nil {
			return err
		}
	}
	file, err := diskfile.OpenPrivateFile(s.fileSystem, s.getSegmentPath(id))
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	return errors.Join(err, file.Close())
}

// ReadSegment fills data from offset.
func (s LogSpill) ReadSegment(id uint64, offset int, data []byte) error {
	file, err := s.fileSystem.Open(s.getSegmentPath(id))
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(data, int64(offset))
	return err
}

// RemoveSegment deletes a segment if it exists.
func (s LogSpill) RemoveSegment(id uint64) error {
	return diskfile.RemoveIfPresent(s.fileSystem, s.getSegmentPath(id))
}

// RemoveAllSegments deletes the directory of the segments if it exists.
func (s LogSpill) RemoveAllSegments() error { return s.fileSystem.RemoveAll(s.path) }
