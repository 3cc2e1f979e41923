package node

import (
	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/wire"
)

// logEntryOverhead approximates the memory of an entry and its certificate.
const logEntryOverhead = 1 << 10

// committedLog holds the most recent committed blocks, for peers that lag (O7, C1).
type committedLog struct {
	// base is the block before the first entry.
	base      consensus.Reference
	entries   []logEntry
	byteCount int
	// releasedSequence is the last block that the core has released. No later one is exposed (O5).
	releasedSequence uint64
}

type logEntry struct {
	encoded []byte
	digest  wire.Digest
	epoch   uint64
	// commit is nil for a block that was committed as an ancestor.
	commit *wire.Certificate
}

func (l *committedLog) reset(base consensus.Reference) {
	l.base, l.entries, l.byteCount = base, nil, 0
}

func (l *committedLog) getLast() consensus.Reference {
	if len(l.entries) == 0 {
		return l.base
	}
	return consensus.Reference{Sequence: l.base.Sequence + uint64(len(l.entries)), Digest: l.entries[len(l.entries)-1].digest}
}

func (l *committedLog) getLastCommit() *wire.Certificate {
	if len(l.entries) == 0 {
		return nil
	}
	return l.entries[len(l.entries)-1].commit
}

// appendDecision restarts the log if the decision does not follow it, as after a snapshot.
func (l *committedLog) appendDecision(decision consensus.Decision) {
	first := decision.Blocks[0]
	if parent := (consensus.Reference{Sequence: first.Sequence - 1, Digest: first.Parent}); parent != l.getLast() {
		l.reset(parent)
	}
	for _, block := range decision.Blocks {
		l.entries = append(l.entries, logEntry{encoded: block.Encoded, digest: block.Digest, epoch: decision.Commit.Ballot.Epoch})
		l.byteCount += len(block.Encoded) + logEntryOverhead
	}
	l.entries[len(l.entries)-1].commit = decision.Commit
}

// getEntry returns nil for a sequence number outside the log.
func (l *committedLog) getEntry(sequence uint64) *logEntry {
	if sequence <= l.base.Sequence || sequence-l.base.Sequence > uint64(len(l.entries)) {
		return nil
	}
	return &l.entries[sequence-l.base.Sequence-1]
}

// getDigest also knows the digest of the block before the first entry.
func (l *committedLog) getDigest(sequence uint64) (digest wire.Digest, isKnown bool) {
	if entry := l.getEntry(sequence); entry != nil {
		return entry.digest, true
	}
	return l.base.Digest, sequence == l.base.Sequence
}

// truncate drops the oldest entries up to sequence while the log is larger than byteLimit.
func (l *committedLog) truncate(sequence uint64, byteLimit int) {
	for len(l.entries) > 0 && l.base.Sequence < sequence && l.byteCount > byteLimit {
		l.base = consensus.Reference{Sequence: l.base.Sequence + 1, Digest: l.entries[0].digest}
		l.byteCount -= len(l.entries[0].encoded) + logEntryOverhead
		l.entries[0] = logEntry{}
		l.entries = l.entries[1:]
	}
}
