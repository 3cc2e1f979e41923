package catchup

import (
	"slices"

	"github.com/rivenmoor/heptad/internal/wire"
)

// digestRun holds the digests of consecutive blocks that the replica executed before it installed a snapshot. Quorums
// have counted on its confirmation of them (C1, M2), and too few correct members may state that snapshot (C2).
type digestRun struct {
	firstSequence uint64
	digests       []wire.Digest
}

func (r digestRun) getLastSequence() uint64 { return r.firstSequence + uint64(len(r.digests)) - 1 }

// appendDigestRun appends the digests of the log's base and entries to runs.
func (l *Log) appendDigestRun(runs []digestRun) []digestRun {
	if l.base.Digest == (wire.Digest{}) {
		return runs
	}
	run := digestRun{firstSequence: l.base.Sequence, digests: []wire.Digest{l.base.Digest}}
	for _, entry := range l.entries {
		run.digests = append(run.digests, entry.digest)
	}
	return append(runs, run)
}

// FindCommittedDigest is GetDigest, but also finds the blocks from before a Reset.
func (l *Log) FindCommittedDigest(sequence uint64) (digest wire.Digest, isKnown bool) {
	for _, run := range l.detachedRuns {
		if run.firstSequence <= sequence && sequence <= run.getLastSequence() {
			return run.digests[sequence-run.firstSequence], true
		}
	}
	return l.GetDigest(sequence)
}

// GetFirstDigestSequence returns the first block that FindCommittedDigest finds.
func (l *Log) GetFirstDigestSequence() uint64 {
	if len(l.detachedRuns) > 0 {
		return l.detachedRuns[0].firstSequence
	}
	return l.base.Sequence
}

// ReleaseDigests takes the last checkpoint that q members state, and drops the detached runs that it covers.
func (l *Log) ReleaseDigests(certifiedSequence uint64) {
	l.detachedRuns = slices.DeleteFunc(l.detachedRuns, func(run digestRun) bool {
		return run.getLastSequence() <= certifiedSequence
	})
}
