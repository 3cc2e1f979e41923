package catchup

import (
	"bytes"
	"slices"

	"github.com/rivenmoor/heptad/internal/wire"
)

// FindStatement returns what a status says about the checkpoint at sequence, or nil.
func FindStatement(status *wire.Status, sequence uint64) *wire.Checkpoint {
	for _, checkpoint := range status.GetCheckpoints() {
		if checkpoint.Sequence == sequence {
			return checkpoint
		}
	}
	return nil
}

// statesCheckpoint returns a test of whether a status has the sequence number and digest of checkpoint.
func statesCheckpoint(checkpoint *wire.Checkpoint) func(*wire.Status) bool {
	return func(status *wire.Status) bool {
		return bytes.Equal(FindStatement(status, checkpoint.Sequence).GetStateDigest(), checkpoint.StateDigest)
	}
}

// ListConfirmedCheckpoints returns the checkpoints from minSequence on that c other members state. A correct member has
// computed each of their digests.
func (f *Fetcher) ListConfirmedCheckpoints(minSequence uint64) (confirmed []*wire.Checkpoint) {
	for _, status := range f.Core.GetCountedStatuses() {
		for _, checkpoint := range status.GetCheckpoints() {
			hasSameSequence := func(other *wire.Checkpoint) bool { return other.Sequence == checkpoint.Sequence }
			if checkpoint.Sequence < minSequence || slices.ContainsFunc(confirmed, hasSameSequence) {
				continue
			}
			if f.Core.CountMembers(statesCheckpoint(checkpoint)) >= f.getWeakQuorumSize() {
				digest := slices.Clone(checkpoint.StateDigest) // It would retain the whole message.
				confirmed = append(confirmed, &wire.Checkpoint{Sequence: checkpoint.Sequence, StateDigest: digest})
			}
		}
	}
	return confirmed
}

// isCertified reports whether c correct members state checkpoint, so that no lagging member needs the blocks before it
// (C2). own is this replica's status. A statement from a disk in doubt may be forgotten, so it counts only for a
// replica in the same condition, on which no other member relies.
func (f *Fetcher) isCertified(checkpoint *wire.Checkpoint, own *wire.Status) bool {
	isStated := statesCheckpoint(checkpoint)
	count := f.Core.CountMembers(func(status *wire.Status) bool {
		return isStated(status) && (!status.IsDiskInDoubt || own.IsDiskInDoubt)
	})
	if f.Core.IsCounted(f.Core.Self) && isStated(own) {
		count++
	}
	return count >= f.Core.GetMembers().GetCertificationSize()
}
