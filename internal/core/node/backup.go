package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// backupLeaseDuration is how long the own company's checkpoint stays pinned after its last use.
const backupLeaseDuration = time.Minute

// Errors of RequestedCheckpoints.
var (
	ErrCheckpointPending  = errors.New("the requested checkpoint is not durable yet")
	ErrCheckpointReleased = errors.New("the replica no longer holds the requested checkpoint")
)

// RequestedCheckpoints holds the digest of the last checkpoint that each company requested, and pins
// that of the replica's own company, however many checkpoints follow. It is safe for concurrent use.
type RequestedCheckpoints struct {
	mutex    sync.Mutex
	requests [wire.MaxMemberCount]requestedCheckpoint
	snapshot *mvcc.Snapshot
	leaseEnd time.Time
}

type requestedCheckpoint struct {
	sequence  uint64
	digest    wire.Digest
	isDurable bool
}

func (r *RequestedCheckpoints) recordRequests(members []int, sequence uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, member := range members {
		r.requests[member] = requestedCheckpoint{sequence: sequence}
	}
}

func (r *RequestedCheckpoints) recordSnapshot(self int, snapshot *mvcc.Snapshot, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for member := range r.requests {
		if request := &r.requests[member]; request.sequence == snapshot.Sequence {
			request.digest, request.isDurable = snapshot.Digest, true
		}
	}
	if r.requests[self].sequence == snapshot.Sequence {
		r.replaceSnapshot(snapshot.Retain())
		r.leaseEnd = now.Add(backupLeaseDuration)
	}
}

// replaceSnapshot requires the mutex.
func (r *RequestedCheckpoints) replaceSnapshot(snapshot *mvcc.Snapshot) {
	if r.snapshot != nil {
		r.snapshot.Release()
	}
	r.snapshot = snapshot
}

func (r *RequestedCheckpoints) expireLease(now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now.After(r.leaseEnd) {
		r.replaceSnapshot(nil)
	}
}

func (r *RequestedCheckpoints) releaseSnapshot() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.replaceSnapshot(nil)
}

// GetDigest returns the state digest of the checkpoint that a member's company requested at sequence.
func (r *RequestedCheckpoints) GetDigest(member int, sequence uint64) (wire.Digest, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch request := r.requests[member]; {
	case request.sequence > sequence:
		return wire.Digest{}, fmt.Errorf("%w: sequence=%d, and the company requested another at %d", ErrCheckpointReleased, sequence, request.sequence)
	case request.sequence < sequence || !request.isDurable:
		return wire.Digest{}, fmt.Errorf("%w: sequence=%d", ErrCheckpointPending, sequence)
	default:
		return request.digest, nil
	}
}

// AcquireSnapshot extends the lease of the own company's checkpoint. The caller releases the result.
func (r *RequestedCheckpoints) AcquireSnapshot(sequence uint64, now time.Time) (*mvcc.Snapshot, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.snapshot == nil || r.snapshot.Sequence != sequence {
		return nil, fmt.Errorf("%w: sequence=%d", ErrCheckpointReleased, sequence)
	}
	r.leaseEnd = now.Add(backupLeaseDuration)
	return r.snapshot.Retain(), nil
}

// DiskHistory describes the log of a replayed disk.
type DiskHistory struct {
	// Tail is nil if the replay has a lastSequence, or if the WAL has no certificate of the state's epoch.
	Tail *wire.LogTail
	// DecidedDigests holds the last decided block and those of its ancestors that the WAL names.
	DecidedDigests map[wire.Digest]bool
}

// ReplayDisk executes the WAL's decisions up to lastSequence, which may be mvcc.Latest, and makes the
// result the checkpoint of store. No replica may use store afterwards, because the other members do
// not have that checkpoint.
func ReplayDisk(genesis *membership.Genesis, store mvcc.Store, records []*wire.Record, lastSequence uint64) (*DiskHistory, error) {
	machine, err := state.Open(store, genesis)
	if err != nil {
		return nil, err
	}
	defer machine.GetDatabase().Close()
	n, persistedSequence := &Node{genesis: genesis, machine: machine}, machine.GetHead().Sequence
	replay, parents := walReplay{node: n, blocksByDigest: map[wire.Digest]*operation.Block{}}, map[wire.Digest]wire.Digest{}
	for _, record := range records {
		if machine.GetHead().Sequence >= lastSequence {
			break
		}
		if err := replay.applyRecord(replay.limitDecision(record, lastSequence)); err != nil {
			return nil, fmt.Errorf("replay WAL record %d: %w", record.Index, err)
		}
		if record.GetBlock() != nil {
			block := replay.blocks[len(replay.blocks)-1]
			parents[block.Digest] = block.Parent
		}
	}
	head, history := machine.GetHead(), &DiskHistory{DecidedDigests: map[wire.Digest]bool{}}
	if lastSequence == mvcc.Latest {
		history.Tail = replay.findTail(records)
	} else if head.Sequence != lastSequence {
		return nil, fmt.Errorf("the disk cannot reproduce sequence %d: its checkpoint is at %d and its last decision at %d", lastSequence, persistedSequence, head.Sequence)
	}
	for digest, isKnown := head.Digest, true; isKnown; digest, isKnown = parents[digest] {
		history.DecidedDigests[digest] = true
	}
	return history, machine.PersistHead(n.checkpoints.pending)
}

// findTail returns the highest certificate that is at or below the head, or leads to it through logged
// blocks. The replica may have replied for locked blocks before their decision was durable (O5), but not
// if a later view has a certificate without them.
func (r *walReplay) findTail(records []*wire.Record) (tail *wire.LogTail) {
	head := r.node.machine.GetHead()
	for _, record := range slices.Backward(records) {
		certificate := cmp.Or(record.GetLock(), record.GetCommit())
		ballot, highest := certificate.GetBallot(), tail.GetCertificate().GetBallot()
		if ballot == nil || ballot.Epoch != head.Epoch.Number ||
			highest != nil && cmp.Or(cmp.Compare(ballot.View, highest.View), cmp.Compare(ballot.Sequence, highest.Sequence)) <= 0 {
			continue
		}
		candidate := &wire.LogTail{Certificate: certificate}
		if ballot.Sequence > head.Sequence {
			var digest wire.Digest
			copy(digest[:], ballot.Digest)
			chain := slices.DeleteFunc(r.traceChain(digest), func(block *operation.Block) bool { return block.Sequence <= head.Sequence })
			if len(chain) == 0 || chain[0].Parent != head.Digest {
				continue
			}
			for _, block := range chain {
				candidate.Blocks = append(candidate.Blocks, block.Encoded)
			}
		}
		tail = candidate
	}
	return tail
}

// limitDecision replaces a decision beyond lastSequence by one for its ancestor at lastSequence.
func (r *walReplay) limitDecision(record *wire.Record, lastSequence uint64) *wire.Record {
	digest, err := wire.ParseDigest(record.GetCommit().GetBallot().GetDigest())
	if err != nil || record.GetCommit().Ballot.Sequence <= lastSequence {
		return record
	}
	for block := r.blocksByDigest[digest]; block != nil; block = r.blocksByDigest[block.Parent] {
		if block.Sequence == lastSequence {
			ballot := &wire.Ballot{Epoch: record.GetCommit().Ballot.Epoch, Sequence: block.Sequence, Digest: block.Digest[:]}
			return &wire.Record{Index: record.Index, Body: &wire.Record_Commit{Commit: &wire.Certificate{Ballot: ballot}}}
		}
	}
	return record
}
