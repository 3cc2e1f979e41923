package catchup

import (
	"cmp"
	"slices"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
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

// FindDigestAfter returns the first block that FindCommittedDigest finds after a sequence that it does not find.
func (l *Log) FindDigestAfter(sequence uint64) consensus.Reference {
	for _, run := range l.detachedRuns {
		if run.firstSequence > sequence {
			return consensus.Reference{Sequence: run.firstSequence, Digest: run.digests[0]}
		}
	}
	return l.base
}

// AddParentDigest lets FindCommittedDigest find the parent of block, if it finds block.
func (l *Log) AddParentDigest(block *operation.Block) {
	digest, isKnown := l.FindCommittedDigest(block.Sequence)
	if _, isParentKnown := l.FindCommittedDigest(block.Sequence - 1); isParentKnown || !isKnown || digest != block.Digest {
		return
	}
	parent := digestRun{firstSequence: block.Sequence - 1, digests: []wire.Digest{block.Parent}}
	index, isRunStart := slices.BinarySearchFunc(l.detachedRuns, block.Sequence, func(run digestRun, target uint64) int {
		return cmp.Compare(run.firstSequence, target)
	})
	if isRunStart {
		parent.digests = append(parent.digests, l.detachedRuns[index].digests...)
		l.detachedRuns[index] = parent
	} else {
		l.detachedRuns = slices.Insert(l.detachedRuns, index, parent)
	}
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
