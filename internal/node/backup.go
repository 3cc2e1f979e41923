package node

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/operation"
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

// ReplayDisk executes the WAL's decisions and locked blocks up to lastSequence, which may be mvcc.Latest, and returns
// the result as a checkpoint, or nil if there is no block. No replica may use store afterwards,
// because the other members do not have that checkpoint.
func ReplayDisk(genesis *membership.Genesis, store mvcc.Store, records []*wire.Record, lastSequence uint64) (*mvcc.Snapshot, error) {
	machine, err := state.Open(store, genesis)
	if err != nil {
		return nil, err
	}
	n, database := &Node{genesis: genesis, machine: machine}, machine.GetDatabase()
	defer database.Close()
	persistedSequence := machine.GetHead().Sequence
	replay := walReplay{node: n, blocksByDigest: map[wire.Digest]*operation.Block{}}
	for _, record := range records {
		if machine.GetHead().Sequence >= lastSequence {
			break
		}
		if err := replay.applyRecord(replay.limitDecision(record, lastSequence)); err != nil {
			return nil, fmt.Errorf("replay WAL record %d: %w", record.Index, err)
		}
	}
	if err := replay.executeLockedBlocks(lastSequence); err != nil {
		return nil, err
	}
	pending, sequence := n.checkpoints.pending, machine.GetHead().Sequence
	if lastSequence != mvcc.Latest && sequence != lastSequence {
		return nil, fmt.Errorf("the disk cannot reproduce sequence %d: its checkpoint is at %d and its replay ends at %d", lastSequence, persistedSequence, sequence)
	}
	if len(pending) > 0 {
		persistedSequence = pending[len(pending)-1].Sequence
	}
	if sequence > persistedSequence {
		pending = append(pending, database.Freeze())
	}
	for _, checkpoint := range pending {
		snapshot, err := checkpoint.Persist()
		if err != nil {
			return nil, err
		}
		snapshot.Release()
	}
	return database.OpenDurableSnapshot(), nil
}

// executeLockedBlocks continues from the last decision toward the lock, because the replica may have
// replied for those blocks before their decision was durable. It never does for membership commands (O5).
func (r *walReplay) executeLockedBlocks(lastSequence uint64) error {
	var digest wire.Digest
	copy(digest[:], r.lock.GetBallot().GetDigest())
	for _, block := range r.traceChain(digest) {
		head := r.node.machine.GetHead()
		if block.Sequence <= head.Sequence {
			continue
		}
		if block.Parent != head.Digest || !block.IsExecutableIn(head.Epoch.Number) || block.Sequence > lastSequence || block.HasMembershipCommands() {
			break
		}
		if err := r.executeBlock(block); err != nil {
			return err
		}
	}
	return nil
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
