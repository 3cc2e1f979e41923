package backup

import (
	"fmt"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

const maxListedWriteCount = 5

// findCoveredSequence returns the sequence number up to which source holds every saved write of h. It requires that h
// has not replaced a locked write of source.
func (h *history) findCoveredSequence(source *history) uint64 {
	if !source.isOutrankedBy(h) {
		return outrankedSequence
	}
	if last := source.findLastLockedWrite(); last != nil {
		return last.Sequence
	}
	return source.Sequence
}

// checkLaterWrites fails if known, the state of the file or directory at path, has writes after sequence.
func checkLaterWrites(path string, known mvcc.Reader, sequence uint64) error {
	names, count, err := state.ListLaterWrites(known, sequence, maxListedWriteCount)
	if err != nil || count == 0 {
		return err
	}
	return fmt.Errorf("%w: %s holds writes after the source's sequence %d to %d keys and namespaces, such as %q. "+
		"To keep them, give `heptad restore plan` the export of that disk (`heptad backup export`) as another --source. "+
		"To lose them, pass --discard-later-writes", membership.ErrInvalidRestore, path, sequence, count, names)
}

// checkDiskHistory refuses a source that conflicts with the disk, which may be nil, or lacks its writes.
func (c *Company) checkDiskHistory(disk *diskState, source *File, discardsLaterWrites bool) error {
	if err := disk.checkLockedBlocks(source); err != nil || disk == nil || discardsLaterWrites {
		return err
	}
	return c.useLockedDisk(disk, func(known mvcc.Reader) error {
		return checkLaterWrites(c.replica.DataDirectory, known, disk.history.findCoveredSequence(&source.history))
	})
}
