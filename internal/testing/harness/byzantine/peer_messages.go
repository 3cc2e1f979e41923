package byzantine

import (
	"bytes"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
	"github.com/rivenmoor/heptad/internal/wire"
)

// alterMessages returns the envelopes to send now. It changes no message in place, because the node
// and other envelopes share them.
func (n *wrappedNode) alterMessages(active *replicaActivation, envelopes []node.Envelope, now time.Time) []node.Envelope {
	var altered []node.Envelope
	for _, envelope := range envelopes {
		measureViewChange(active, envelope.Message)
		if envelope.Message = n.alterMessage(active, envelope, now); envelope.Message != nil {
			altered = append(altered, envelope)
		}
	}
	return altered
}

// alterMessage returns nil to send nothing.
func (n *wrappedNode) alterMessage(active *replicaActivation, envelope node.Envelope, now time.Time) *wire.PeerMessage {
	message, epoch := envelope.Message, n.GetServingState().Epoch
	vote := getOrderingVote(message)
	// peerRank numbers the other members from 0, beginning after this one.
	peerRank := (envelope.Member - n.self - 1 + epoch.GetMemberCount()) % epoch.GetMemberCount()
	switch active.mode {
	case workload.Silent:
		active.countEffects("dropped_messages", 1)
		return nil
	case workload.Slow:
		// A resent PREPARE would stand in for the held proposal (O7).
		if vote != nil && vote.Ballot.Phase == wire.Phase_PHASE_PREPARE {
			active.countEffects("held_messages", 1)
			n.heldMessages = append(n.heldMessages, heldMessage{envelope, now.Add(slowDelay)})
			return nil
		}
	case workload.PartialVotes:
		// With this replica, the receivers are one short of a quorum, so the others' votes are needed.
		if vote != nil && peerRank >= epoch.GetQuorumSize()-2 {
			active.countEffects("dropped_votes", 1)
			return nil
		}
	case workload.Equivocate:
		// A child of the original is invalid for a receiver of the variant (O2), which would depose this primary
		// before any replica holds a proof.
		isProposal := message.GetProposal() != nil
		if isProposal && active.variantReceivers[buildViewMember(vote.Ballot, envelope.Member)] {
			return nil
		}
		// With f receivers of the variant the original can still commit. With f+1, neither can.
		if vote != nil && peerRank < epoch.GetFaultCount()+int(vote.Ballot.Sequence%2) {
			if isProposal {
				active.variantReceivers[buildViewMember(vote.Ballot, envelope.Member)] = true
			}
			return n.forgeConflictingVote(active, message, vote)
		}
	case workload.ForgeCatchUp:
		return n.forgeCatchUpResponse(active, message)
	case workload.DenyWrites:
		return n.denyProgress(active, message)
	}
	return message
}

type viewMember struct {
	epoch, view uint64
	member      int
}

func buildViewMember(ballot *wire.Ballot, member int) viewMember {
	return viewMember{ballot.Epoch, ballot.View, member}
}

// getOrderingVote returns the sender's PREPARE or COMMIT in message, or nil.
func getOrderingVote(message *wire.PeerMessage) *wire.Vote {
	switch body := message.Body.(type) {
	case *wire.PeerMessage_Proposal:
		return body.Proposal.Vote
	case *wire.PeerMessage_Prepare:
		return body.Prepare.Vote
	}
	return message.GetCommit()
}

// forgeBlock returns a valid block with the position and parent of the encoded one, and the
// requests that it does not omit in reverse order.
func (n *wrappedNode) forgeBlock(encoded []byte) *operation.Block {
	block, err := operation.DecodeCommittedBlock(encoded, n.clusterID)
	if err != nil {
		compact, err := operation.DecodeCompactBlock(encoded, n.clusterID, nil, nil)
		if err != nil {
			panic(err) // The local node has encoded or decoded this block.
		}
		isOmitted := func(request *operation.Request) bool { return request == nil }
		block = &operation.Block{BlockHeader: compact.BlockHeader, Requests: slices.DeleteFunc(compact.Requests, isOmitted)}
	}
	block.Time++
	slices.Reverse(block.Requests)
	return operation.NewBlock(block.BlockHeader, block.Requests)
}

// forgeConflictingVote returns message for another block, with a valid signature.
func (n *wrappedNode) forgeConflictingVote(active *replicaActivation, message *wire.PeerMessage, original *wire.Vote) *wire.PeerMessage {
	ballot := original.Ballot.CloneVT()
	ballot.Digest[0] ^= 1
	var block *operation.Block
	if proposal := message.GetProposal(); proposal != nil {
		block = n.forgeBlock(proposal.Block)
		ballot.Digest = block.Digest[:]
	}
	vote := n.signBallot(ballot)
	switch {
	case vote == nil:
		return message
	case block != nil:
		active.countEffects("conflicting_proposals", 1)
		return &wire.PeerMessage{Body: &wire.PeerMessage_Proposal{Proposal: &wire.Proposal{Vote: vote, Block: block.Encoded}}}
	}
	active.countEffects("conflicting_votes", 1)
	if ballot.Phase == wire.Phase_PHASE_COMMIT {
		return &wire.PeerMessage{Body: &wire.PeerMessage_Commit{Commit: vote}}
	}
	return &wire.PeerMessage{Body: &wire.PeerMessage_Prepare{Prepare: &wire.Prepare{Vote: vote}}}
}

func (n *wrappedNode) forgeCatchUpResponse(active *replicaActivation, original *wire.PeerMessage) *wire.PeerMessage {
	switch body := original.Body.(type) {
	case *wire.PeerMessage_SnapshotResponse:
		message := original.CloneVT()
		data := message.GetSnapshotResponse().Data
		if len(data) == 0 {
			return original
		}
		data[len(data)-1] ^= 1
		active.countEffects("forged_snapshot_parts", 1)
		return message
	case *wire.PeerMessage_LogResponse:
		blocks, commit := slices.Clone(body.LogResponse.Blocks), body.LogResponse.Commit.CloneVT()
		forged := n.forgeBlock(blocks[len(blocks)-1])
		blocks[len(blocks)-1] = forged.Encoded
		// Odd sequence numbers keep the true certificate. Even ones get this replica's vote q times.
		if forged.Sequence%2 == 0 {
			commit.Ballot.Digest = forged.Digest[:]
			if vote := n.signBallot(commit.Ballot); vote != nil {
				for _, entry := range commit.Signatures {
					entry.Member, entry.Signature = vote.Member, vote.Signature
				}
			}
		}
		active.countEffects("forged_log_responses", 1)
		return &wire.PeerMessage{Body: &wire.PeerMessage_LogResponse{LogResponse: &wire.LogResponse{Blocks: blocks, Commit: commit}}}
	case *wire.PeerMessage_ExecutedAnswer:
		digest := bytes.Clone(body.ExecutedAnswer.Digest)
		digest[0] ^= 1
		active.countEffects("forged_executed_answers", 1)
		return &wire.PeerMessage{Body: &wire.PeerMessage_ExecutedAnswer{ExecutedAnswer: &wire.BlockReference{Sequence: body.ExecutedAnswer.Sequence, Digest: digest}}}
	}
	return original
}

// denyProgress lets the replica vote, but tells its peers nothing else of the blocks after
// active.startSequence: it states none, serves none and has no lock in a view change.
func (n *wrappedNode) denyProgress(active *replicaActivation, original *wire.PeerMessage) *wire.PeerMessage {
	sequence := active.startSequence.Load()
	switch body := original.Body.(type) {
	case *wire.PeerMessage_Status:
		if body.Status.CommittedSequence <= sequence {
			return original
		}
		message := original.CloneVT()
		status := message.GetStatus()
		status.CommittedSequence, status.ExecutedSequence, status.HighestVoteOfReceiver = sequence, sequence, nil
		status.Checkpoints = slices.DeleteFunc(status.Checkpoints, func(checkpoint *wire.Checkpoint) bool { return checkpoint.Sequence > sequence })
		active.countEffects("forged_statuses", 1)
		return message
	case *wire.PeerMessage_ViewChange:
		ballot := body.ViewChange.Vote.Ballot
		if vote := n.signBallot(&wire.Ballot{Phase: ballot.Phase, Epoch: ballot.Epoch, View: ballot.View}); vote != nil {
			active.countEffects("omitted_locks", 1)
			return &wire.PeerMessage{Body: &wire.PeerMessage_ViewChange{ViewChange: &wire.ViewChange{Vote: vote}}}
		}
	case *wire.PeerMessage_BlockResponse, *wire.PeerMessage_MissingBodies, *wire.PeerMessage_LogResponse,
		*wire.PeerMessage_SnapshotResponse, *wire.PeerMessage_ExecutedAnswer:
		active.countEffects("dropped_responses", 1)
		return nil
	}
	return original
}
