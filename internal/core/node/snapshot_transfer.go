package node

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// Part 0 of a snapshot is its manifest, and part i is chunk i-1.
	manifestPart = 0
	// partsPerSource bounds the parts that are requested from one member or are being stored.
	partsPerSource = 2
	// A part may queue behind other parts at both ends, so it gets several fetch timeouts.
	partTimeoutDoubles = 2
	// A transfer that stores no part within stallPartTimeouts part timeouts starts over.
	stallPartTimeouts = 4
	// A transfer that has begun waits sourceAbsenceTimeout for its sources to reconnect.
	sourceAbsenceTimeout = 5 * time.Second
)

// snapshotTransfer fetches one checkpoint from the members that state it (C2).
type snapshotTransfer struct {
	sequence uint64
	digest   wire.Digest
	// restore is set by the job that stores the manifest. Only later jobs use it.
	restore *mvcc.Restore
	// missingParts are not requested yet.
	missingParts []uint32
	requests     []*partRequest
	// lateRequests have timed out, but their responses are still accepted (O9).
	lateRequests            []*partRequest
	hasManifest             bool
	nextSource              int
	startTime, progressTime time.Time
	// servedTime is when a member last stated that it serves the checkpoint.
	servedTime time.Time
	// absenceAllowance extends the stall timeout once, so that a liar cannot leave and return forever.
	absenceAllowance time.Duration
	// activeTime is when the transfer was last found not to have stalled.
	activeTime   time.Time
	isInstalling bool
	// isOptional reports that the log could replace this transfer.
	isOptional bool
	// isReplacement reports that the checkpoint is complete, and replaces a damaged state (C7).
	isReplacement bool
}

type partRequest struct {
	part     uint32
	source   int
	sendTime time.Time
	// isStoring reports that the data has arrived and a job verifies it.
	isStoring bool
}

func (t *snapshotTransfer) isStatedBy(status *wire.Status) bool {
	return bytes.Equal(findStatement(status, t.sequence).GetStateDigest(), t.digest[:])
}

func (t *snapshotTransfer) isServedBy(status *wire.Status) bool {
	return t.isStatedBy(status) && !findStatement(status, t.sequence).IsReleased
}

// startTransfer fetches the highest checkpoint that f+1 members directly state. After a stall it
// tries a lower one, because only Byzantine members may claim to serve the highest.
func (n *Node) startTransfer() {
	if n.transfer == nil {
		n.transfer = n.chooseCheckpoint(n.catchUp.stalledSequence)
	}
	if n.transfer == nil {
		n.transfer = n.chooseCheckpoint(math.MaxUint64)
	}
}

// chooseCheckpoint returns a transfer of the best checkpoint below sequenceLimit, or nil.
func (n *Node) chooseCheckpoint(sequenceLimit uint64) *snapshotTransfer {
	var best *snapshotTransfer
	sequence := n.getMinTransferSequence() - 1
	for _, status := range n.core.GetCountedStatuses() {
		for _, checkpoint := range status.GetCheckpoints() {
			if checkpoint.Sequence <= sequence || checkpoint.Sequence >= sequenceLimit || checkpoint.IsReleased {
				continue
			}
			candidate := &snapshotTransfer{sequence: checkpoint.Sequence, digest: wire.Digest(checkpoint.StateDigest)}
			if n.countMembers(candidate.isStatedBy) >= n.getWeakQuorumSize() || n.hasOwnDigest(candidate) {
				candidate.missingParts, candidate.startTime, candidate.progressTime = []uint32{manifestPart}, n.clock.Now, n.clock.Now
				best, sequence = candidate, checkpoint.Sequence
			}
		}
	}
	return best
}

func (n *Node) advanceTransfer() {
	transfer := n.transfer
	if transfer == nil || transfer.isInstalling {
		return
	}
	// The timeouts stand while at most f members are connected. No liar can cause that, and no other checkpoint can be chosen.
	if n.getConfirmedSequence() == 0 {
		transfer.servedTime, transfer.progressTime = n.clock.Now, n.clock.Now
	}
	partTimeout := n.getFetchTimeout(partTimeoutDoubles)
	progressTimeout := stallPartTimeouts*partTimeout + transfer.absenceAllowance
	// No request that follows the stall timeout extends it, or liars could take turns forever.
	isArriving := func(request *partRequest) bool {
		return request.sendTime.Sub(transfer.progressTime) < progressTimeout && n.core.IsAwaitingResponse(request.source, request.sendTime, 0)
	}
	isServed := n.countMembers(transfer.isServedBy) > 0
	if isServed {
		transfer.servedTime = n.clock.Now
	}
	isStalled := n.clock.IsDue(transfer.progressTime.Add(progressTimeout)) && !slices.ContainsFunc(transfer.requests, isArriving)
	if !isStalled {
		transfer.activeTime = n.clock.Now
	}
	isComplete := len(transfer.missingParts) == 0 && len(transfer.requests) == 0
	switch {
	case transfer.sequence < n.getMinTransferSequence():
		n.abortTransfer()
	case isComplete && n.mustReplaceState():
		n.replaceDamagedState()
	case isComplete:
		n.installSnapshot()
	case !isServed && transfer.hasManifest && !n.clock.IsDue(transfer.servedTime.Add(sourceAbsenceTimeout)):
		transfer.absenceAllowance = sourceAbsenceTimeout
	case !isServed:
		n.abortTransfer()
	case isStalled && n.countStatusesSince(transfer.activeTime.Add(consensus.IdleStatusInterval)) < n.getWeakQuorumSize(): // The own link may be down.
	case isStalled:
		n.catchUp.stalledSequence = transfer.sequence
		n.abortTransfer()
	default:
		for _, request := range slices.Clone(transfer.requests) {
			if !request.isStoring && !n.core.IsAwaitingResponse(request.source, request.sendTime, partTimeout) {
				n.retryPart(transfer, request)
				transfer.lateRequests = append(transfer.lateRequests[max(0, len(transfer.lateRequests)+1-partsPerSource*len(n.peers)):], request)
			}
		}
		n.requestParts(transfer)
	}
}

func (n *Node) countStatusesSince(startTime time.Time) (count int) {
	for member, status := range n.core.GetCountedStatuses() {
		if status != nil && n.peers[member].statusArrivalTime.After(startTime) {
			count++
		}
	}
	return count
}

// abortTransfer keeps the stored chunks, which the next transfer reuses where they still match.
func (n *Node) abortTransfer() {
	transfer := n.transfer
	// On this lane, the job follows that of the manifest, whose restore pins a checkpoint.
	n.startJob(TransferLane, func() (func(), error) {
		if transfer.restore != nil {
			transfer.restore.Abort()
		}
		return func() {}, nil
	})
	n.transfer = nil
}

func (n *Node) requestParts(transfer *snapshotTransfer) {
	for _, source := range n.listSources(transfer.nextSource, transfer.isServedBy) {
		requestCount := 0
		for _, request := range transfer.requests {
			if request.source == source {
				requestCount++
			}
		}
		for ; requestCount < partsPerSource && len(transfer.missingParts) > 0; requestCount++ {
			request := &partRequest{part: transfer.missingParts[0], source: source, sendTime: n.clock.Now}
			transfer.missingParts, transfer.requests = transfer.missingParts[1:], append(transfer.requests, request)
			transfer.nextSource = source + 1
			n.outbox.Send(source, &wire.PeerMessage{Body: &wire.PeerMessage_SnapshotRequest{SnapshotRequest: &wire.SnapshotRequest{Sequence: transfer.sequence, Part: request.part}}})
		}
	}
}

func (t *snapshotTransfer) removeRequest(request *partRequest) {
	t.requests = slices.DeleteFunc(t.requests, func(other *partRequest) bool { return other == request })
}

func (n *Node) retryPart(transfer *snapshotTransfer, request *partRequest) {
	n.penalizeSource(request.source, request.sendTime)
	transfer.removeRequest(request)
	transfer.missingParts = append(transfer.missingParts, request.part)
}

// findRequest returns the request that a response answers, or nil. A late one takes the place of its repetition.
func (t *snapshotTransfer) findRequest(source int, part uint32) *partRequest {
	isOpen := func(request *partRequest) bool { return request.part == part && !request.isStoring }
	isAnswered := func(request *partRequest) bool { return isOpen(request) && request.source == source }
	if index := slices.IndexFunc(t.requests, isAnswered); index >= 0 {
		return t.requests[index]
	}
	index := slices.IndexFunc(t.lateRequests, isAnswered)
	if index < 0 || !slices.Contains(t.missingParts, part) && !slices.ContainsFunc(t.requests, isOpen) {
		return nil
	}
	request := t.lateRequests[index]
	t.lateRequests = slices.Delete(t.lateRequests, index, index+1)
	t.missingParts = slices.DeleteFunc(t.missingParts, func(missing uint32) bool { return missing == part })
	t.requests = append(slices.DeleteFunc(t.requests, isOpen), request)
	return request
}

func (n *Node) handleSnapshotResponse(member int, response *wire.SnapshotResponse) {
	transfer := n.transfer
	if transfer == nil || response.GetSequence() != transfer.sequence {
		return
	}
	request, database := transfer.findRequest(member, response.Part), n.database
	if request == nil {
		return
	}
	for _, other := range transfer.requests {
		if other.source == member && other != request {
			other.sendTime = n.clock.Now // Its response has waited behind this one.
		}
	}
	request.isStoring = true
	n.startJob(TransferLane, func() (func(), error) {
		var missingChunks []int
		var missingBytes uint64
		var err error
		if request.part != manifestPart {
			err = transfer.restore.AddChunk(int(request.part)-1, response.Data)
		} else if transfer.restore, err = database.BeginRestore(transfer.digest, response.Data); err == nil {
			missingChunks = transfer.restore.GetMissingChunks()
			missingBytes = transfer.restore.SumChunkBytes(missingChunks)
		}
		switch {
		case errors.Is(err, mvcc.ErrInvalidSnapshot):
			return func() {
				n.outbox.Reject(member, "C2", err)
				n.retryPart(transfer, request)
			}, nil
		case err != nil:
			return nil, fmt.Errorf("store part %d of checkpoint %d: %w", request.part, transfer.sequence, err)
		}
		return func() {
			transfer.removeRequest(request)
			transfer.progressTime, transfer.hasManifest, transfer.absenceAllowance = n.clock.Now, true, 0
			for _, chunk := range missingChunks {
				transfer.missingParts = append(transfer.missingParts, uint32(chunk)+1)
			}
			if request.part == manifestPart && transfer == n.transfer && transfer.isOptional {
				n.catchUp.costs.snapshotSequence, n.catchUp.costs.snapshotBytes = transfer.sequence, missingBytes
				if n.isLogCheaperThanSnapshot() {
					n.abortTransfer()
				}
			}
		}, nil
	})
}

// installSnapshot replaces the state once every block that is committed here has left the state
// machine.
func (n *Node) installSnapshot() {
	n.core.PauseCommits()
	if n.execution.head.Sequence != n.core.GetHead().Sequence || len(n.checkpoints.pending) > 0 {
		return
	}
	n.startInstallation()
}

// startInstallation requires that no block is executing and no checkpoint is being persisted.
func (n *Node) startInstallation() {
	n.transfer.isInstalling = true
	machine, restore := n.machine, n.transfer.restore
	repeatedBlocks := n.listExecutedBlocksAfter(restore.Sequence)
	n.startJob(ExecutionLane, func() (func(), error) {
		snapshot, err := machine.FinishRestore(restore)
		if err != nil {
			return nil, fmt.Errorf("install checkpoint %d: %w", restore.Sequence, err)
		}
		pending, err := repeatExecution(machine, n.genesis.ClusterID, repeatedBlocks)
		if err != nil {
			return nil, err
		}
		head := machine.GetHead()
		blockEpoch, err := machine.GetEpoch(head.BlockEpoch)
		if err != nil {
			return nil, err
		}
		return func() {
			n.checkpoints.pending = pending
			n.finishInstallation(snapshot, head, blockEpoch)
		}, nil
	})
}

func (n *Node) finishInstallation(snapshot *mvcc.Snapshot, head state.Head, blockEpoch *membership.Epoch) {
	n.catchUp = catchUpState{
		transferDuration: n.clock.Now.Sub(n.transfer.startTime),
		previousLag:      max(n.getConfirmedSequence(), head.Sequence) - head.Sequence,
	}
	detail := fmt.Sprintf("sequence=%d digest=%s", snapshot.Sequence, snapshot.Digest)
	if n.transfer.isReplacement {
		n.outbox.Notify(NoticeStateRepaired, n.self, "C7", detail)
	}
	isBarrier := head.Epoch.Number != head.BlockEpoch
	n.skipExecution(head.Sequence, isBarrier)
	n.transfer, n.execution.head = nil, head
	n.checkpoints.addSnapshot(snapshot)
	n.backups.recordSnapshot(n.self, snapshot, n.clock.Now)
	n.releaseCheckpoints(1) // An earlier checkpoint may share no file with this one.
	if head.Sequence > n.core.GetHead().Sequence {
		n.log.reset(getReference(head))
		n.log.releasedSequence = head.Sequence
		n.core.InstallSnapshot(consensus.Head{Reference: getReference(head), Time: head.Time}, blockEpoch, isBarrier)
	}
	n.outbox.Notify(NoticeSnapshotInstalled, n.self, "C2", detail)
	n.recheckBindings()
	n.adoptEpoch()
	n.saveReplicaState()
}
