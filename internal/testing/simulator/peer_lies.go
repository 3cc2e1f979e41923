package simulator

import (
	"math"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// equivocate gives the victims a variant of a liar's proposal, and all liars' votes for it. Every
// PREPARE is followed at once by a COMMIT, which helps each branch toward a quorum.
func (a *adversary) equivocate(liar, to int, original *wire.PeerMessage) []*wire.PeerMessage {
	message := original.CloneVT()
	ballot := getOwnVote(message).Ballot
	if message.GetProposal() != nil {
		a.drawVariant(a.findProposedBlock(message.GetProposal()))
	}
	if variant := a.variants[wire.Digest(ballot.Digest)]; variant != nil && a.isVictim[to] {
		ballot.Sequence, ballot.Digest = variant.Sequence, variant.Digest[:]
		if proposal := message.GetProposal(); proposal != nil {
			proposal.Block, proposal.IsCompact = variant.Encoded, false
		}
		a.signMessage(message)
	}
	if ballot.Phase == wire.Phase_PHASE_COMMIT {
		return []*wire.PeerMessage{message}
	}
	commit := &wire.Vote{Ballot: ballot.CloneVT(), Member: uint32(liar)}
	commit.Ballot.Phase = wire.Phase_PHASE_COMMIT
	a.signVote(commit)
	return []*wire.PeerMessage{message, wrapVote(commit)}
}

// findProposedBlock returns the whole block of a liar's unaltered proposal. Its WAL has that of a compact one.
func (a *adversary) findProposedBlock(proposal *wire.Proposal) *operation.Block {
	s := a.simulation
	if !proposal.IsCompact {
		return s.ledger.decodeBlock(proposal.Block)
	}
	for _, record := range slices.Backward(s.companies[proposal.Vote.Member].machine.disk.records) {
		if block := s.ledger.decodeBlock(record.GetBlock()); block != nil && block.Digest == wire.Digest(proposal.Vote.Ballot.Digest) {
			return block
		}
	}
	panic("a proposal was sent before its block was appended to the WAL")
}

// drawVariant decides once per block whether it has a variant. A variant's children have variants.
func (a *adversary) drawVariant(block *operation.Block) {
	if _, isDecided := a.variants[block.Digest]; isDecided {
		return
	}
	header, requests := block.BlockHeader, slices.Clone(block.Requests)
	if parent := a.variants[block.Parent]; parent != nil {
		header.Parent = parent.Digest
	} else if a.random.drawBool(0.75) {
		a.variants[block.Digest] = nil
		return
	}
	header.Time++
	switch choice := a.random.IntN(4); {
	case choice == 0:
		requests = nil
	case choice == 1:
		requests = append(requests, requests...)
	case choice == 2 && len(a.earlierRequests) > 0:
		requests = []*operation.Request{drawElement(a.random, a.earlierRequests...)}
	}
	variant := operation.NewBlock(header, requests)
	a.variants[block.Digest], a.forgedBlocks[variant.Digest] = variant, variant
}

// drawStatusLie returns a lie that all liars repeat until the plan changes.
func (a *adversary) drawStatusLie() func(status *wire.Status) {
	distance := drawElement[uint64](a.random, 1, 2, 100, math.MaxUint64/2)
	return drawElement(a.random,
		func(status *wire.Status) { status.RequestedView += distance },
		func(status *wire.Status) {
			status.View, status.RequestedView = status.View+distance, status.RequestedView+distance
		},
		func(status *wire.Status) { status.RequestedView, status.HasTip = 0, false },
		func(status *wire.Status) { status.Epoch += distance },
		func(status *wire.Status) {
			status.CommittedSequence, status.ExecutedSequence = status.CommittedSequence+distance, status.ExecutedSequence+distance
		},
		func(status *wire.Status) {
			status.CommittedSequence, status.ExecutedSequence, status.Checkpoints = 0, 0, nil
		},
		func(status *wire.Status) { status.LogStartSequence = 0 },
		func(status *wire.Status) { status.LogStartSequence += distance },
		func(status *wire.Status) {
			status.Checkpoints = []*wire.Checkpoint{{Sequence: status.ExecutedSequence + distance, StateDigest: make([]byte, len(wire.Digest{}))}}
		},
		func(status *wire.Status) {
			for _, checkpoint := range status.Checkpoints {
				checkpoint.StateDigest[0] ^= 1
			}
		},
		func(status *wire.Status) { status.IsRecovering, status.IsSynchronized = true, false },
		func(status *wire.Status) {
			status.DiskLatencyNs, status.EchoTimeNs = int64(time.Hour), status.EchoTimeNs-int64(time.Second)
		},
	)
}

func (a *adversary) alterStatus(liar, to int, original *wire.PeerMessage) []*wire.PeerMessage {
	messages, receiver := []*wire.PeerMessage{original}, a.statuses[to]
	if a.lies.LiesInStatus {
		messages[0] = original.CloneVT()
		status := messages[0].GetStatus()
		a.statusLie(status)
		if receiver != nil && !receiver.IsSynchronized {
			// C3: a vote that the receiver never made, under its retired key if there is one.
			ballot := &wire.Ballot{Phase: wire.Phase_PHASE_PREPARE, Epoch: receiver.Epoch, View: receiver.View + 1, Sequence: receiver.CommittedSequence + 1, Digest: make([]byte, len(wire.Digest{}))}
			status.HighestVoteOfReceiver = &wire.Vote{Ballot: ballot, Member: uint32(to), Signature: make([]byte, 64)}
			a.signVote(status.HighestVoteOfReceiver)
		}
	}
	if a.lies.LiesInCatchUp && receiver != nil && receiver.ExecutedSequence+a.simulation.options.CheckpointIntervalBlocks < a.simulation.ledger.getSequence() {
		if snapshot := a.forgeSnapshot(liar); snapshot != nil {
			messages[0] = messages[0].CloneVT()
			status := messages[0].GetStatus()
			status.Checkpoints = append(status.Checkpoints, &wire.Checkpoint{Sequence: snapshot.Sequence, StateDigest: snapshot.Digest[:]})
		}
	}
	if a.lies.LiesInCatchUp && receiver != nil && receiver.Epoch < a.simulation.startedEpoch && a.random.drawBool(0.3) {
		messages = append(messages, a.forgeHistory(liar, receiver)...)
	}
	return messages
}

// forgeHistory offers a replica that missed a barrier another continuation of its epoch, signed with
// retired keys: as a proposal, as relayed votes and as a committed log (K6).
func (a *adversary) forgeHistory(liar int, receiver *wire.Status) []*wire.PeerMessage {
	block := a.forgeChild(receiver.CommittedSequence, receiver.Epoch)
	if block == nil {
		return nil
	}
	prepare, commit := buildBallot(wire.Phase_PHASE_PREPARE, receiver.View, block), buildBallot(wire.Phase_PHASE_COMMIT, receiver.View, block)
	ownPrepare := &wire.PeerMessage{Body: &wire.PeerMessage_Prepare{Prepare: &wire.Prepare{Vote: &wire.Vote{Ballot: prepare, Member: uint32(liar)}}}}
	a.signMessage(ownPrepare)
	messages := []*wire.PeerMessage{ownPrepare, {Body: &wire.PeerMessage_BlockResponse{BlockResponse: block.Encoded}}}
	certificate := a.forgeCertificate(commit)
	for _, entry := range certificate.Signatures {
		messages = append(messages, wrapVote(&wire.Vote{Ballot: commit, Member: entry.Member, Signature: entry.Signature}))
	}
	return append(messages,
		&wire.PeerMessage{Body: &wire.PeerMessage_LogResponse{LogResponse: &wire.LogResponse{Blocks: [][]byte{block.Encoded}, Commit: certificate}}},
		&wire.PeerMessage{Body: &wire.PeerMessage_ExecutedAnswer{ExecutedAnswer: &wire.BlockReference{Sequence: block.Sequence, Digest: block.Digest[:]}}})
}

// drawLock returns no lock, an earlier one, or one forged for a block that was never proposed.
func (a *adversary) drawLock(epochNumber, view uint64) *wire.Certificate {
	switch choice := a.random.IntN(3); {
	case choice == 0 && len(a.earlierLocks) > 0:
		return drawElement(a.random, a.earlierLocks...)
	case choice == 1 && view > 0:
		if block := a.forgeChild(a.simulation.ledger.getSequence()-uint64(a.random.IntN(2)), epochNumber); block != nil {
			return a.forgeCertificate(buildBallot(wire.Phase_PHASE_PREPARE, view-1, block))
		}
	}
	return nil
}

func buildViewChangeBallot(epochNumber, view uint64, lock *wire.Certificate) *wire.Ballot {
	locked := lock.GetBallot()
	return &wire.Ballot{Phase: wire.Phase_PHASE_VIEW_CHANGE, Epoch: epochNumber, View: view, Sequence: locked.GetSequence(), Digest: locked.GetDigest(), LockView: locked.GetView()}
}

func (a *adversary) alterViewChange(original *wire.ViewChange) *wire.PeerMessage {
	ballot := original.Vote.Ballot
	lock := a.drawLock(ballot.Epoch, ballot.View)
	vote := &wire.Vote{Ballot: buildViewChangeBallot(ballot.Epoch, ballot.View, lock), Member: original.Vote.Member}
	a.signVote(vote)
	return &wire.PeerMessage{Body: &wire.PeerMessage_ViewChange{ViewChange: &wire.ViewChange{Vote: vote, Lock: lock}}}
}

// alterNewView names another tip, with the VIEW-CHANGEs that the adversary can sign changed to match.
func (a *adversary) alterNewView(original *wire.NewView) *wire.PeerMessage {
	newView := original.CloneVT()
	newView.Tip = a.drawLock(newView.Epoch, newView.View).CloneVT()
	ballot := buildViewChangeBallot(newView.Epoch, newView.View, newView.Tip)
	for _, vote := range newView.ViewChanges {
		if a.isLiar(int(vote.Member)) {
			vote.Ballot = ballot
		}
	}
	if a.random.drawBool(0.3) {
		newView.ViewChanges = a.forgeVotes(ballot)
	}
	message := &wire.PeerMessage{Body: &wire.PeerMessage_NewView{NewView: newView}}
	a.signMessage(message)
	return message
}

func (a *adversary) alterCatchUpResponse(original *wire.PeerMessage) *wire.PeerMessage {
	message := original.CloneVT()
	switch body := message.Body.(type) {
	case *wire.PeerMessage_LogResponse:
		a.alterLogResponse(body.LogResponse)
	case *wire.PeerMessage_ExecutedAnswer:
		digest := a.forgedDigests[body.ExecutedAnswer.Sequence]
		body.ExecutedAnswer.Digest = digest[:]
	case *wire.PeerMessage_RepairResponse:
		body.RepairResponse.Values = a.mutateBytes(body.RepairResponse.Values)
	case *wire.PeerMessage_SnapshotResponse:
		if response := body.SnapshotResponse; a.random.drawBool(0.5) {
			response.Data = a.mutateBytes(response.Data)
		} else {
			a.mutateField(response)
		}
	case *wire.PeerMessage_BlockResponse:
		if variant := a.variants[a.simulation.ledger.decodeBlock(body.BlockResponse).Digest]; variant != nil {
			body.BlockResponse = variant.Encoded
		}
	}
	return message
}

// alterLogResponse replaces the last block, under the original certificate or a forged one.
func (a *adversary) alterLogResponse(response *wire.LogResponse) {
	ballot := response.Commit.GetBallot()
	block := a.forgeChild(ballot.GetSequence()-1, ballot.GetEpoch())
	if block == nil || len(response.Blocks) == 0 {
		return
	}
	response.Blocks[len(response.Blocks)-1] = block.Encoded
	if a.random.drawBool(0.8) {
		response.Commit = a.forgeCertificate(buildBallot(wire.Phase_PHASE_COMMIT, ballot.View, block))
	}
}
