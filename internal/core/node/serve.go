package node

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/rivenmoor/heptad/internal/core/catchup"
	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// What one peer can make this replica send.
const (
	servedBytesPerSecond = 256 << 20
	// minServedBytes is charged for a small message, which costs more than its bytes.
	minServedBytes     = 16 << 10
	maxServingJobCount = 2 * catchup.MaxRequestsPerSource
	// A checkpoint stays pinned for leaseDuration after a peer's last request for it (C2).
	leaseDuration = 15 * time.Second
)

// canServe reports whether a member is within its rate. If not, its request is dropped.
func (n *Node) canServe(member int) bool {
	return n.peers[member].servedBytes.TokensAt(n.clock.Now) > 0
}

// sendServed charges the member for a message, even into debt.
func (n *Node) sendServed(member int, message *wire.PeerMessage) {
	n.peers[member].servedBytes.ReserveN(n.clock.Now, max(message.SizeVT(), minServedBytes))
	n.outbox.Send(member, message)
}

// getServableSequence returns the last block that a member may fetch. A removed member gets the
// blocks up to its removal, so that it can help the others finish that epoch (M9).
func (n *Node) getServableSequence(member int) uint64 {
	if n.members.IsRemoved(member) {
		return n.members.Members[member].RemovalSequence
	}
	return math.MaxUint64
}

func (n *Node) serveBlocks(member int, request *wire.BlockRequest) {
	digest, err := wire.ParseDigest(request.GetDigest())
	if err != nil {
		n.outbox.Reject(member, "O7", err)
		return
	}
	next := consensus.Reference{Sequence: request.Sequence, Digest: digest}
	n.core.HandleMissingBodies(member, next, request.MissingIndexes)
	for count, byteCount := uint32(0), 0; count <= request.AncestorCount && count < catchup.MaxResponseBlockCount && byteCount < catchup.MaxResponseBytes; count++ {
		encoded, parent := n.findBlock(next)
		if encoded == nil || !n.canServe(member) || next.Sequence > n.getServableSequence(member) {
			return
		}
		// The whole block is charged, because a response with only some of its bodies has decoded all of it.
		n.peers[member].servedBytes.ReserveN(n.clock.Now, max(len(encoded), minServedBytes))
		n.outbox.Send(member, consensus.BuildBlockResponse(request, encoded))
		next, byteCount = consensus.Reference{Sequence: next.Sequence - 1, Digest: parent}, byteCount+len(encoded)
	}
}

// findBlock returns a block that is held or in the log, and its parent's digest, or nil.
func (n *Node) findBlock(reference consensus.Reference) (encoded []byte, parent wire.Digest) {
	if block := n.core.GetUncommittedBlock(reference); block != nil {
		return block.Encoded, block.Parent
	}
	if digest, isKnown := n.log.GetDigest(reference.Sequence); isKnown && digest == reference.Digest {
		parent, _ = n.log.GetDigest(reference.Sequence - 1)
		return n.log.GetBlock(reference.Sequence), parent
	}
	return nil, parent
}

func (n *Node) serveLog(member int, request *wire.LogRequest) {
	requester := n.peers[member]
	if requester.servingJobCount >= maxServingJobCount || !n.canServe(member) {
		return
	}
	requester.servingJobCount++
	maxSequence := min(n.execution.releasedSequence, n.getServableSequence(member))
	n.log.ReadRange(request, maxSequence, func(response *wire.LogResponse) {
		requester.servingJobCount--
		if response != nil {
			n.sendServed(member, &wire.PeerMessage{Body: &wire.PeerMessage_LogResponse{LogResponse: response}})
		}
	})
}

// serveExecutedQuery states directly which block this replica executed at sequence (C1).
func (n *Node) serveExecutedQuery(member int, sequence uint64) {
	digest, isKnown := n.log.GetDigest(sequence)
	if !isKnown || !n.canServe(member) || sequence > n.execution.head.Sequence {
		return
	}
	n.sendServed(member, &wire.PeerMessage{Body: &wire.PeerMessage_ExecutedAnswer{ExecutedAnswer: &wire.BlockReference{Sequence: sequence, Digest: digest[:]}}})
}

func (n *Node) serveSnapshot(member int, request *wire.SnapshotRequest) {
	requester := n.peers[member]
	snapshot := n.checkpoints.find(request.GetSequence())
	if snapshot == nil || snapshot.Sequence > n.getServableSequence(member) || int(request.Part) > snapshot.GetChunkCount() || requester.servingJobCount >= maxServingJobCount || !n.canServe(member) {
		return
	}
	requester.leasedSequence, requester.leaseEnd = snapshot.Sequence, n.clock.Now.Add(leaseDuration)
	requester.servingJobCount++
	response := &wire.SnapshotResponse{Sequence: request.Sequence, Part: request.Part}
	n.startJob(TransferLane, func() (func(), error) {
		var err error
		if response.Part == catchup.ManifestPart {
			response.Data = snapshot.ReadManifest()
		} else if response.Data, err = snapshot.ReadChunk(int(response.Part) - 1); errors.Is(err, mvcc.ErrCorrupt) {
			return func() {
				requester.servingJobCount--
				if len(requester.damagedPartRequests) < catchup.MaxRequestsPerSource {
					requester.damagedPartRequests = append(requester.damagedPartRequests, request)
				}
			}, nil
		} else if err != nil {
			return nil, fmt.Errorf("read part %d of checkpoint %d: %w", response.Part, response.Sequence, err)
		}
		return func() {
			requester.servingJobCount--
			n.sendServed(member, &wire.PeerMessage{Body: &wire.PeerMessage_SnapshotResponse{SnapshotResponse: response}})
		}, nil
	})
}

// serveRepairedParts repeats the requests that have met damage. Otherwise each damaged source would cost a timeout.
func (n *Node) serveRepairedParts() {
	for member, requester := range n.peers {
		for _, request := range requester.damagedPartRequests {
			n.serveSnapshot(member, request)
		}
		requester.damagedPartRequests = nil
	}
}

// isLeased reports whether a member is fetching the checkpoint at sequence.
func (n *Node) isLeased(sequence uint64) bool {
	for member, holder := range n.peers {
		isRequested := holder.leasedSequence == sequence && n.clock.Now.Before(holder.leaseEnd)
		if isRequested || (holder.snapshotLease.sequence == sequence && n.isLeaseActive(member, holder.snapshotLease)) {
			return true
		}
	}
	return false
}
