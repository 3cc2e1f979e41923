package node

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// What one peer can make this replica send.
const (
	servedBytesPerSecond = 256 << 20
	// minServedBytes is charged for a small message, which costs more than its bytes.
	minServedBytes = 16 << 10
	// logResponseBytes is the size after which a LogResponse ends at the next commit certificate.
	logResponseBytes      = 2 << 20
	logResponseBlockCount = wire.MaxLogResponseBlockCount / 4
	maxServingJobCount    = 2 * partsPerSource
	// A checkpoint stays pinned for leaseDuration after a peer's last request for it (C2).
	leaseDuration = 15 * time.Second
	// It and the later log also stay for logLeaseDuration after the last status that names them, to outlast an outage of the link.
	logLeaseDuration = time.Minute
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
	for count, byteCount := uint32(0), 0; count <= request.AncestorCount && count < logResponseBlockCount && byteCount < logResponseBytes; count++ {
		encoded, parent := n.findBlock(next)
		if encoded == nil || !n.canServe(member) || next.Sequence > n.getServableSequence(member) {
			return
		}
		n.sendServed(member, &wire.PeerMessage{Body: &wire.PeerMessage_BlockResponse{BlockResponse: encoded}})
		next, byteCount = consensus.Reference{Sequence: next.Sequence - 1, Digest: parent}, byteCount+len(encoded)
	}
}

// findBlock returns a block that is held or in the log, and its parent's digest, or nil.
func (n *Node) findBlock(reference consensus.Reference) (encoded []byte, parent wire.Digest) {
	if block := n.core.GetUncommittedBlock(reference); block != nil {
		return block.Encoded, block.Parent
	}
	if entry := n.log.getEntry(reference.Sequence); entry != nil && entry.digest == reference.Digest {
		parent, _ = n.log.getDigest(reference.Sequence - 1)
		return entry.encoded, parent
	}
	return nil, parent
}

// serveLog sends blocks of one epoch that end at a commit certificate: the last one within the
// request, or else the first one after it.
func (n *Node) serveLog(member int, request *wire.LogRequest) {
	first := n.log.getEntry(request.GetFirstSequence())
	if first == nil || !n.canServe(member) {
		return
	}
	response := &wire.LogResponse{}
	var blocks [][]byte
	byteCount := 0
	for sequence := request.FirstSequence; sequence <= min(n.log.releasedSequence, n.getServableSequence(member)); sequence++ {
		entry := n.log.getEntry(sequence)
		isEnough := sequence > request.LastSequence || byteCount >= logResponseBytes || len(blocks) >= logResponseBlockCount
		if entry.epoch != first.epoch || isEnough && response.Commit != nil {
			break
		}
		blocks, byteCount = append(blocks, entry.encoded), byteCount+len(entry.encoded)
		if entry.commit != nil {
			response.Blocks, response.Commit = blocks, entry.commit
		}
	}
	if response.Commit != nil {
		n.sendServed(member, &wire.PeerMessage{Body: &wire.PeerMessage_LogResponse{LogResponse: response}})
	}
}

// serveExecutedQuery states directly which block this replica executed at sequence (C1).
func (n *Node) serveExecutedQuery(member int, sequence uint64) {
	digest, isKnown := n.log.getDigest(sequence)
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
		if response.Part == manifestPart {
			response.Data = snapshot.ReadManifest()
		} else if response.Data, err = snapshot.ReadChunk(int(response.Part) - 1); errors.Is(err, mvcc.ErrCorrupt) {
			return func() { requester.servingJobCount-- }, nil // The member asks again, after the repair or elsewhere.
		} else if err != nil {
			return nil, fmt.Errorf("read part %d of checkpoint %d: %w", response.Part, response.Sequence, err)
		}
		return func() {
			requester.servingJobCount--
			n.sendServed(member, &wire.PeerMessage{Body: &wire.PeerMessage_SnapshotResponse{SnapshotResponse: response}})
		}, nil
	})
}

func (n *Node) isLeased(sequence uint64) bool {
	for member := range n.peers {
		if requester := n.peers[member]; requester.leasedSequence == sequence && n.clock.Now.Before(requester.leaseEnd) || sequence != 0 && n.getLogLease(member) == sequence {
			return true
		}
	}
	return false
}
