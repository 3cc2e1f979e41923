package node

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// repairRetryInterval separates the attempts to repair one chunk.
	repairRetryInterval = 500 * time.Millisecond
	// repairKeyBytes is charged for the lookup of one requested key.
	repairKeyBytes = 512
)

// repairState repairs the chunks in which reads have failed, one at a time, with values from the peers (C7).
type repairState struct {
	attempt *repairAttempt
	// retryTimes holds the damaged chunks whose last attempt has failed.
	retryTimes map[*mvcc.DamagedChunk]time.Time
	// These report work that has met damage, and is repeated after the next attempt.
	isExecutionSuspended, isCheckpointSuspended bool
}

// repairAttempt is one RepairRequest and the jobs that belong to it.
type repairAttempt struct {
	id    uint64
	chunk *mvcc.DamagedChunk
	// repair is nil until the request is sent. Only jobs use it.
	repair          *mvcc.ChunkRepair
	runningJobCount int
}

// DamageStatus describes the scrub and the repairs.
type DamageStatus struct {
	DamagedChunkCount int
	// IsRebuilding reports that damage keeps the replica from replaying its WAL.
	IsRebuilding                       bool
	ScrubbedChunkCount, ScrubPassCount uint64
}

// IsDamaged reports whether known damage is not repaired yet.
func (s DamageStatus) IsDamaged() bool { return s.DamagedChunkCount > 0 || s.IsRebuilding }

func (n *Node) getDamageStatus() DamageStatus {
	return DamageStatus{
		DamagedChunkCount:  len(n.database.ListDamagedChunks()),
		IsRebuilding:       n.rebuild != nil,
		ScrubbedChunkCount: n.scrub.chunkCount,
		ScrubPassCount:     n.scrub.passCount,
	}
}

func (r *repairState) resumeWork() { r.isExecutionSuspended, r.isCheckpointSuspended = false, false }

func (n *Node) advanceRepair() {
	repair, chunks := &n.repair, n.database.ListDamagedChunks()
	maps.DeleteFunc(repair.retryTimes, func(chunk *mvcc.DamagedChunk, _ time.Time) bool {
		return !slices.Contains(chunks, chunk)
	})
	if len(chunks) == 0 {
		repair.attempt = nil
		repair.resumeWork()
		return
	}
	if attempt := repair.attempt; attempt != nil && attempt.runningJobCount == 0 && !n.fetcher.IsAwaitingValues() {
		n.failRepairAttempt(attempt)
	}
	for _, chunk := range n.database.ListDamagedChunks() {
		if repair.attempt == nil && n.clock.IsDue(repair.retryTimes[chunk]) {
			n.startRepairAttempt(chunk)
		}
	}
	if n.mustReplaceState() {
		n.fetcher.StartTransfer()
	}
}

func describeChunk(chunk *mvcc.DamagedChunk) string {
	return fmt.Sprintf("sequence=%d chunk=%d", chunk.Sequence, chunk.Index)
}

func (n *Node) startRepairAttempt(chunk *mvcc.DamagedChunk) {
	if _, isRetry := n.repair.retryTimes[chunk]; !isRetry {
		n.outbox.Notify(NoticeStateDamaged, n.self, "C7", fmt.Sprintf("%s: %v", describeChunk(chunk), chunk.Cause))
	}
	attempt := &repairAttempt{id: uint64(n.getUptime()), chunk: chunk, runningJobCount: 1}
	n.repair.attempt = attempt
	n.startJob(TransferLane, func() (func(), error) {
		switch repair, err := chunk.BeginRepair(); {
		case errors.Is(err, mvcc.ErrCorrupt):
			return func() { attempt.runningJobCount-- }, nil
		case err != nil:
			return nil, fmt.Errorf("read damaged chunk: %s: %w", describeChunk(chunk), err)
		case repair == nil:
			return func() { n.finishRepair(attempt) }, nil
		default:
			keys := repair.EncodeKeys()
			return func() { n.requestValues(attempt, repair, keys) }, nil
		}
	})
}

func (n *Node) requestValues(attempt *repairAttempt, repair *mvcc.ChunkRepair, keys []byte) {
	attempt.runningJobCount--
	attempt.repair = repair
	if attempt == n.repair.attempt {
		n.fetcher.RequestValues(&wire.RepairRequest{Id: attempt.id, Sequence: attempt.chunk.Sequence, Keys: keys})
	}
}

func (n *Node) handleRepairResponse(member int, response *wire.RepairResponse) {
	attempt := n.repair.attempt
	if attempt == nil || attempt.id != response.GetId() || !n.fetcher.AcceptValues(member, response) {
		return
	}
	attempt.runningJobCount++
	n.startJob(TransferLane, func() (func(), error) {
		isRepaired, err := attempt.repair.AddValues(response.Values)
		if err != nil {
			return nil, fmt.Errorf("repair chunk: %s: %w", describeChunk(attempt.chunk), err)
		}
		return func() {
			attempt.runningJobCount--
			if isRepaired {
				n.finishRepair(attempt)
			}
		}, nil
	})
}

func (n *Node) finishRepair(attempt *repairAttempt) {
	if attempt != n.repair.attempt {
		return
	}
	n.removeDamagedChunk(attempt.chunk)
	n.repair.attempt = nil
	n.repair.resumeWork()
	n.serveRepairedParts()
	n.effects.HasReadStateChanged = true
	n.outbox.Notify(NoticeStateRepaired, n.self, "C7", describeChunk(attempt.chunk))
}

func (n *Node) removeDamagedChunk(chunk *mvcc.DamagedChunk) {
	n.database.RemoveDamagedChunk(chunk)
	delete(n.repair.retryTimes, chunk)
}

// failRepairAttempt forgets damage to an earlier checkpoint that suspends nothing. If the latest one shares the value,
// the scrub finds it there.
func (n *Node) failRepairAttempt(attempt *repairAttempt) {
	repair := &n.repair
	isSuspended := repair.isExecutionSuspended || repair.isCheckpointSuspended
	if isSuspended || attempt.chunk.Sequence >= n.checkpoints.getLatestSequence() {
		repair.retryTimes[attempt.chunk] = n.clock.Now.Add(repairRetryInterval)
	} else {
		n.removeDamagedChunk(attempt.chunk)
	}
	repair.attempt = nil
	repair.resumeWork()
}

// findRepairSource returns the checkpoint that most likely has the values that member had at sequence, or nil.
func (n *Node) findRepairSource(member int, sequence uint64) (source *mvcc.Snapshot) {
	for _, snapshot := range n.checkpoints.pinned {
		if snapshot.Sequence <= n.getServableSequence(member) && (source == nil || source.Sequence < sequence) {
			source = snapshot
		}
	}
	return source
}

func (n *Node) serveRepair(member int, request *wire.RepairRequest) {
	requester, source := n.peers[member], n.findRepairSource(member, request.GetSequence())
	if source == nil || requester.servingJobCount >= maxServingJobCount || !n.canServe(member) {
		return
	}
	requester.servingJobCount++
	n.startJob(TransferLane, func() (func(), error) {
		values, keyCount, err := source.ReadValues(request.GetKeys())
		if err != nil {
			return nil, fmt.Errorf("read values of checkpoint %d: %w", source.Sequence, err)
		}
		return func() {
			requester.servingJobCount--
			requester.servedBytes.ReserveN(n.clock.Now, keyCount*repairKeyBytes)
			response := &wire.RepairResponse{Id: request.GetId(), Values: values}
			n.sendServed(member, &wire.PeerMessage{Body: &wire.PeerMessage_RepairResponse{RepairResponse: response}})
		}, nil
	})
}
