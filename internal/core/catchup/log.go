package catchup

import (
	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/wire"
)

// logEntryOverhead approximates the size of an entry and its certificate.
const logEntryOverhead = 1 << 10

// Log holds the most recent committed blocks for members that lag (O7, C1). The newest are in memory, and older ones
// that a member still needs are spilled to Store. It belongs to one goroutine.
type Log struct {
	// Store may be nil. Blocks that exceed the memory limit are then dropped.
	Store SpillStore
	// StartJob is as in Config.
	StartJob func(work func() (next func(), err error))
	// HandleStoreError takes an error of Store, after which the affected blocks are dropped.
	HandleStoreError func(err error)

	// base is the block before the first entry, and baseBytes its endBytes.
	base      consensus.Reference
	baseBytes uint64
	entries   []logEntry
	// segments hold a prefix of entries, oldest first.
	segments   []spillSegment
	isSpilling bool
}

type logEntry struct {
	digest wire.Digest
	epoch  uint64
	// endBytes is the total size of this block and all earlier ones.
	endBytes uint64
	// hasCommit is false for a block that was committed as an ancestor.
	hasCommit bool
	// encoded and commit are nil once the entry is at location.
	encoded  []byte
	commit   *wire.Certificate
	location spillLocation
}

// Reset drops all blocks. The next block follows base.
func (l *Log) Reset(base consensus.Reference) {
	l.dropThrough(l.GetLast().Sequence)
	l.base, l.entries = base, nil
}

// GetBaseSequence returns the sequence number before that of the first block.
func (l *Log) GetBaseSequence() uint64 { return l.base.Sequence }

// GetLast returns the newest block, or the base of an empty log.
func (l *Log) GetLast() consensus.Reference {
	sequence := l.base.Sequence + uint64(len(l.entries))
	digest, _ := l.GetDigest(sequence)
	return consensus.Reference{Sequence: sequence, Digest: digest}
}

// GetLastCommit returns the certificate of the newest block, or nil if it is not in memory.
func (l *Log) GetLastCommit() *wire.Certificate {
	if len(l.entries) == 0 {
		return nil
	}
	return l.entries[len(l.entries)-1].commit
}

// AppendDecision adds blocks. It resets the log if they do not follow it, as after a snapshot.
func (l *Log) AppendDecision(decision consensus.Decision) {
	first := decision.Blocks[0]
	if parent := (consensus.Reference{Sequence: first.Sequence - 1, Digest: first.Parent}); parent != l.GetLast() {
		l.Reset(parent)
	}
	for _, block := range decision.Blocks {
		l.entries = append(l.entries, logEntry{
			digest:   block.Digest,
			epoch:    decision.Commit.Ballot.Epoch,
			endBytes: l.getEndBytes(block.Sequence-1) + uint64(len(block.Encoded)),
			encoded:  block.Encoded,
		})
	}
	last := &l.entries[len(l.entries)-1]
	last.commit, last.hasCommit = decision.Commit, true
}

// getEntry returns nil for a sequence number outside the log.
func (l *Log) getEntry(sequence uint64) *logEntry {
	if sequence <= l.base.Sequence || sequence-l.base.Sequence > uint64(len(l.entries)) {
		return nil
	}
	return &l.entries[sequence-l.base.Sequence-1]
}

// GetBlock returns the encoded block at sequence, or nil if it is not in memory.
func (l *Log) GetBlock(sequence uint64) []byte {
	if entry := l.getEntry(sequence); entry != nil {
		return entry.encoded
	}
	return nil
}

// GetDigest returns the digest of a block in the log, or of its base.
func (l *Log) GetDigest(sequence uint64) (digest wire.Digest, isKnown bool) {
	if entry := l.getEntry(sequence); entry != nil {
		return entry.digest, true
	}
	return l.base.Digest, sequence == l.base.Sequence
}

// getEndBytes clamps sequence to the log.
func (l *Log) getEndBytes(sequence uint64) uint64 {
	if entry := l.getEntry(min(sequence, l.GetLast().Sequence)); entry != nil {
		return entry.endBytes
	}
	return l.baseBytes
}

// CountBytesAfter returns the total size of the retained blocks after sequence.
func (l *Log) CountBytesAfter(sequence uint64) uint64 {
	return l.getEndBytes(l.GetLast().Sequence) - l.getEndBytes(sequence)
}

// EstimateStorageAfter returns how much memory or disk the retained blocks after sequence take.
func (l *Log) EstimateStorageAfter(sequence uint64) int {
	lastSequence := l.GetLast().Sequence
	entryCount := lastSequence - min(max(sequence, l.base.Sequence), lastSequence)
	return int(l.CountBytesAfter(sequence) + entryCount*logEntryOverhead)
}

func (l *Log) estimateMemory() int { return l.EstimateStorageAfter(l.getSpilledSequence()) }

// Truncate drops the oldest blocks up to lastSequence while the log takes more than memoryLimit bytes of memory.
func (l *Log) Truncate(lastSequence uint64, memoryLimit int) {
	for l.base.Sequence < lastSequence && l.estimateMemory() > memoryLimit {
		l.dropThrough(l.base.Sequence + 1)
	}
}

func (l *Log) dropThrough(sequence uint64) {
	sequence = min(sequence, l.GetLast().Sequence)
	if entry := l.getEntry(sequence); entry != nil {
		count := sequence - l.base.Sequence
		l.base, l.baseBytes = consensus.Reference{Sequence: sequence, Digest: entry.digest}, entry.endBytes
		clear(l.entries[:count])
		l.entries = l.entries[count:]
	}
	l.removeUnusedSegments()
}
