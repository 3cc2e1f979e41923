package backup

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

const maxListedWriteCount = 5

// findCoveredSequence returns the sequence number up to which source holds every saved write of h. It requires that h
// has not replaced a locked write of source.
func (h *history) findCoveredSequence(source *history) uint64 {
	if !source.isOutrankedBy(h) {
		return math.MaxUint64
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
	return fmt.Errorf("%w: %s holds writes after the source's sequence %d "+
		"to %d keys, namespaces and identities, such as %q. "+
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

// checkOwnDisk fails if the restore would lose a change of members on the company's disk, or a write whose loss the
// company has not accepted, as it may if it has not approved or its replica has run since. source may be nil.
func (c *Company) checkOwnDisk(approved *membership.Restore, source *File, discardsLaterWrites bool) error {
	var writesErr error
	diskErr := c.useOwnDisk(false, func(disk *diskState) error {
		if disk != nil && !discardsLaterWrites {
			writesErr = c.compareDisk(disk, approved, source)
		}
		return nil
	})
	// An approver has read its disk or chosen to skip it. An interrupted call leaves the new cluster's directory.
	isDiskOptional := c.findOwnApproval(approved) != nil || errors.Is(diskErr, datadir.ErrWrongOwner)
	if diskfile.IsDiskFull(diskErr) || (diskErr != nil && !isDiskOptional) {
		return diskErr
	}
	return cmp.Or(c.checkPlan(approved.Plan, nil), writesErr)
}

// compareDisk fails if the disk has writes beyond the source, which may be nil, and beyond the company's approval.
func (c *Company) compareDisk(disk *diskState, approved *membership.Restore, source *File) error {
	sequence := approved.Plan.Sequence
	if source != nil {
		if err := disk.checkLockedBlocks(source); err != nil {
			return fmt.Errorf("%w; or pass --discard-later-writes", err)
		}
		sequence = disk.history.findCoveredSequence(&source.history)
	} else if digest := approved.Plan.LockedBlockDigest; len(digest) > 0 && !disk.hasBlock(digest) {
		return fmt.Errorf("%w: the disk of %s may hold other writes than the plan's locked blocks. "+
			"Pass --source to compare them, or --discard-later-writes", membership.ErrInvalidRestore, c.replica.Company)
	}
	// The company has accepted the loss of what its disk held when it approved.
	if known := decodeDigests(c.findOwnApproval(approved).GetHistory()); known != nil {
		sequence = max(sequence, disk.history.findCoveredSequence(known))
	}
	return c.useLockedDisk(disk, func(known mvcc.Reader) error {
		return checkLaterWrites(c.replica.DataDirectory, known, sequence)
	})
}
