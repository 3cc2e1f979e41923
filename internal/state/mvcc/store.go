// Package mvcc is a versioned, ordered key-value space with an incremental digest.
//
// A version is a stack of overlays, which hold the changes since the last durable
// checkpoint, over a snapshot of a Store. Only checkpoints reach the Store; the replica's WAL is the
// redo log for everything after them. docs/internals/storage.md describes the formats.
package mvcc

import (
	"errors"
	"iter"

	"github.com/rivenmoor/heptad/internal/wire"
)

// ErrCorrupt reports stored data that fails a checksum or contradicts its own digest.
var ErrCorrupt = errors.New("stored data is corrupt")

// ErrNotCached reports a value that cannot be read without waiting for the disk.
var ErrNotCached = errors.New("the value is not in the page cache")

// DamageError reports that a Store cannot return the value of Key. Cause is an ErrCorrupt.
type DamageError struct {
	Key   []byte
	Cause error
}

func (e *DamageError) Error() string { return e.Cause.Error() }
func (e *DamageError) Unwrap() error { return e.Cause }

// Reader reads one version of an ordered key-value space.
type Reader interface {
	// Get returns nil for an absent key and a non-nil value, possibly empty, otherwise. The value
	// is immutable and stays valid.
	Get(key []byte) (value []byte, err error)
	// AppendValue is Get without an allocation: the value is in buffer's spare capacity if it fits,
	// and otherwise in other memory, which the caller must not modify. Neither method retains key.
	AppendValue(buffer, key []byte) (value []byte, err error)
	// Scan visits the keys in [start, end) in ascending order. A nil end is unbounded. The keys and
	// values are immutable and stay valid.
	Scan(start, end []byte, visit func(key, value []byte) (shouldContinue bool)) error
}

// Write sets Key to Value, or deletes Key if Value is nil. Both slices are immutable.
type Write struct {
	Key, Value []byte
	// Origin, if not nil, lets the store keep the bytes that it already has.
	Origin *Origin
	// isInserted reports that Key is known to be absent from the store.
	isInserted bool
}

// Origin states that a value is the bytes from Offset on of the stored value of Key. The same Commit
// replaces or deletes Key, and no other write has it as its origin.
type Origin struct {
	Key    []byte
	Offset int
}

// MoveFinder takes a record that is being replaced. It returns the key, or nil, under which
// value[start:end] may live on. The answer is verified and affects only the bytes written.
type MoveFinder func(key, value []byte) (targetKey []byte, start, end int)

// Commit is an atomic change of a Store. Its writes arrive in batches, so that the disk works while the
// later ones are computed.
type Commit struct {
	// Batches yields non-empty batches in strictly ascending key order. The last may instead precede all others.
	// An error abandons the commit. The next batch may overwrite the slice, but not the keys and values.
	Batches iter.Seq2[[]Write, error]
	// IsUrgent has the store minimize the commit's duration, at the expense of other users of the disk and the cores.
	// It may then run Batches on another goroutine, and ignores IsBehind.
	IsUrgent bool
	// DefersRelocations lets the store leave the reclamation of space, which includes erasure, to later commits.
	DefersRelocations bool
	// IsBehind, if not nil, reports that the store should write at full speed.
	IsBehind func() bool
	// AddWork, if not nil, takes the estimated CPU time of the work that follows the batches, and may pause it.
	AddWork func(durationNs int)
	// Summarize may be nil.
	Summarize Summarizer
}

// Range is the complete content of the key range [Start, End).
type Range struct {
	Start, End []byte
	// Records is ordered by key and holds no deletion.
	Records []Write
	// Summarize may be nil.
	Summarize Summarizer
}

// StoreSnapshot is an immutable version of a Store. It is safe for concurrent use.
// A read of a damaged value returns a *DamageError, and affects no other value.
type StoreSnapshot interface {
	Reader
	// AppendCachedValue is AppendValue, but may return ErrNotCached.
	AppendCachedValue(buffer, key []byte) (value []byte, err error)
	// ScanBorrowed is Scan without allocations: each key and value is valid only during its visit.
	ScanBorrowed(start, end []byte, visit func(key, value []byte) (shouldContinue bool)) error
	// ScanSummaries is ScanBorrowed, but does not read a value whose summary it has.
	ScanSummaries(start, end []byte, visit func(key, content []byte, isSummary bool) (shouldContinue bool)) error
	// FindSummary returns the summary of the value of key, or nothing. It does no I/O.
	FindSummary(key []byte) []byte
	// Prefetch makes reads of keys that follow at once faster. It waits for no I/O and retains nothing.
	Prefetch(keys [][]byte)
	// PrefetchIndex is the part of Prefetch that needs no system call.
	PrefetchIndex(keys [][]byte)
	// ScanKeys visits the keys in [start, end) in ascending order, and reads no value. visit may retain them.
	ScanKeys(start, end []byte, visit func(key []byte))
	// MatchesChecksum reports whether value has the checksum that was stored for key. A forged value can.
	MatchesChecksum(key, value []byte) bool
	// RepairValues takes the original values of damaged keys, in key order. It makes them readable in every
	// version that has them, and durable if the newest one does.
	RepairValues(records []Write) error
	// GetVersionNumber returns the argument of Store.OpenEarlierSnapshot.
	GetVersionNumber() uint64
	Release()
}

// Store is a durable ordered key-value space. It is safe for concurrent use.
type Store interface {
	OpenSnapshot() (StoreSnapshot, error)
	// OpenEarlierSnapshot opens a version that had a snapshot when the previous process ended. It can take as long as
	// a start. Every such version stays on the disk, also across further restarts, until ReleaseEarlierVersions.
	OpenEarlierSnapshot(versionNumber uint64) (StoreSnapshot, error)
	// ReleaseEarlierVersions waits for no I/O. Snapshots that are open stay readable.
	ReleaseEarlierVersions()
	// ApplyCommit applies the writes atomically and durably. Snapshots stay readable meanwhile.
	ApplyCommit(commit Commit) error
	// StageRange stores content under id, outside the key space. Staged ranges need not survive a restart,
	// and a failure may be reported only by the next write.
	StageRange(id wire.Digest, content Range) error
	// DiscardRange deletes a staged range.
	DiscardRange(id wire.Digest) error
	// InstallRanges replaces the key ranges of the staged ranges ids, which do not overlap, with
	// their content, atomically and durably. It consumes the staged ranges.
	InstallRanges(ids []wire.Digest) error
}

// The first byte of a Store key selects its table.
const (
	manifestPrefix = 'a' // One record: the encoded wire.SnapshotManifest.
	sumPrefix      = 'b' // A chunk's start key maps to its lattice sum.
	dataPrefix     = 'd' // The caller's records.
)

func encodeKey[Key string | []byte](prefix byte, key Key) []byte {
	return append(append(make([]byte, 0, 1+len(key)), prefix), key...)
}

// encodeDataEnd returns the Store key for an exclusive upper bound, which is unbounded if nil.
func encodeDataEnd(end []byte) []byte {
	if end == nil {
		return []byte{dataPrefix + 1}
	}
	return encodeKey(dataPrefix, end)
}
