package simulator

import (
	"bytes"
	"slices"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// isRetired reports whether a correct replica has started an epoch after the last one in which
// publicKey was the member's active key. Starting an epoch takes a quorum (M2, M3).
func (s *Simulation) isRetired(member int, publicKey []byte) bool {
	isActiveIn := func(epoch *membership.Epoch) bool { return bytes.Equal(epoch.GetActiveKey(member), publicKey) }
	return !isActiveIn(s.ledger.epochs[s.startedEpoch]) && slices.ContainsFunc(s.ledger.epochs[:s.startedEpoch], isActiveIn)
}

// findSigner returns the adversary's best key for a member in an epoch: the active key if the member
// is a liar or that key is retired, otherwise an older retired key, otherwise nil.
func (a *adversary) findSigner(epochNumber uint64, member int) signature.Signer {
	s := a.simulation
	for number := int(min(epochNumber, s.ledger.getLatestEpoch().Number)); number >= 0; number-- {
		epoch := s.ledger.epochs[number]
		interimKeys := s.listInterimKeys(epoch, member)
		if len(interimKeys) > 0 && (a.isLiar(member) || s.isInterimKeyRetired(epoch, member)) {
			return drawElement(s.lieRandom, interimKeys...)
		}
		if key := epoch.GetActiveKey(member); key != nil && (a.isLiar(member) || s.isRetired(member, key)) {
			return s.signers[string(key)].Signer
		}
	}
	return nil
}

// signBallot replaces *target with the adversary's signature for member, unless *target is valid or
// the adversary has no key.
func (a *adversary) signBallot(ballot *wire.Ballot, member uint32, target *[]byte) {
	s := a.simulation
	if ballot == nil {
		return
	}
	if signer := a.findSigner(ballot.Epoch, int(member)); signer != nil && (a.isLiar(int(member)) || !s.isSignedByVotingKey(ballot, member, *target)) {
		*target = signer.Sign(membership.BuildBallotBytes(s.genesis.ClusterID, ballot))
	}
}

func (a *adversary) signVote(vote *wire.Vote) {
	if vote != nil {
		a.signBallot(vote.Ballot, vote.Member, &vote.Signature)
	}
}

func (a *adversary) signCertificate(certificate *wire.Certificate) {
	for _, entry := range certificate.GetSignatures() {
		a.signBallot(certificate.Ballot, entry.Member, &entry.Signature)
	}
}

// signMessage repairs every signature of a changed message for which the adversary has a key.
func (a *adversary) signMessage(message *wire.PeerMessage) {
	genesis := a.simulation.genesis
	a.signVote(getOwnVote(message))
	a.signVote(message.GetEquivocation().GetFirst())
	a.signVote(message.GetEquivocation().GetSecond())
	a.signVote(message.GetStatus().GetHighestVoteOfReceiver())
	a.signCertificate(message.GetViewChange().GetLock())
	a.signCertificate(message.GetLogResponse().GetCommit())
	if prepare := message.GetPrepare(); prepare != nil {
		ballot := prepare.Vote.GetBallot()
		a.signBallot(ballot, uint32(a.simulation.ledger.getMembers(ballot.GetEpoch()).GetPrimary(ballot.GetView())), &prepare.PrimarySignature)
	}
	if newView := message.GetNewView(); newView != nil {
		for _, vote := range newView.ViewChanges {
			a.signVote(vote)
		}
		a.signCertificate(newView.Tip)
		if signer := a.findSigner(newView.Epoch, a.simulation.ledger.getMembers(newView.Epoch).GetPrimary(newView.View)); signer != nil {
			newView.PrimarySignature = signer.Sign(consensus.BuildNewViewBytes(genesis.ClusterID, newView))
		}
	}
}

// forgeVotes returns a vote of each member for which the adversary has a key. If they are fewer
// than a quorum, it repeats them.
func (a *adversary) forgeVotes(ballot *wire.Ballot) []*wire.Vote {
	var votes []*wire.Vote
	for member := range a.simulation.companies {
		vote := &wire.Vote{Ballot: ballot, Member: uint32(member)}
		if a.signVote(vote); vote.Signature != nil {
			votes = append(votes, vote)
		}
	}
	for index := 0; len(votes) > 0 && len(votes) < a.simulation.ledger.getMembers(ballot.Epoch).GetQuorumSize(); index++ {
		votes = append(votes, votes[index])
	}
	return votes
}

func (a *adversary) forgeCertificate(ballot *wire.Ballot) *wire.Certificate {
	certificate := &wire.Certificate{Ballot: ballot}
	for _, vote := range a.forgeVotes(ballot) {
		certificate.Signatures = append(certificate.Signatures, &wire.MemberSignature{Member: vote.Member, Signature: vote.Signature})
	}
	return certificate
}

// forgeChild returns a valid block after the committed block at sequence that no primary proposed,
// or nil if that block is unknown.
func (a *adversary) forgeChild(sequence, epochNumber uint64) *operation.Block {
	parent := a.simulation.ledger.findEntry(sequence)
	if parent == nil {
		return nil
	}
	child := a.forgedChildren[parent.block.Digest]
	if child == nil || child.Epoch != epochNumber {
		child = operation.NewBlock(operation.BlockHeader{
			Rules: a.simulation.options.getRules(), Epoch: epochNumber, Sequence: sequence + 1, Parent: parent.block.Digest,
			Time: parent.block.Time + 1,
		}, nil)
		a.forgedChildren[parent.block.Digest], a.forgedDigests[child.Sequence] = child, child.Digest
		a.forgedBlocks[child.Digest] = child
	}
	return child
}

// forgeSnapshot continues a liar's last checkpoint with blocks that were never proposed, up to a
// checkpoint above every true one. It returns nil if that is too far.
func (a *adversary) forgeSnapshot(liar int) *mvcc.Snapshot {
	const maxBlockCount = 200
	s := a.simulation
	if a.forgedSnapshot != nil && a.forgedSnapshot.Sequence > s.ledger.getSequence() {
		return a.forgedSnapshot
	}
	machine, err := state.Open(s.companies[liar].machine.disk.store.CloneWithoutDamage(), s.genesis)
	for err == nil && s.ledger.getSequence() < machine.GetHead().Sequence+maxBlockCount {
		var execution *state.Execution
		head := machine.GetHead()
		execution, err = machine.Execute(operation.NewBlock(operation.BlockHeader{
			Rules: a.simulation.options.getRules(), Epoch: head.Epoch.Number, Sequence: head.Sequence + 1,
			Parent: head.Digest, Time: head.Time,
		}, nil))
		if err == nil && execution.Checkpoint != nil {
			if a.forgedSnapshot, err = execution.Checkpoint.Persist(); execution.Head.Sequence > s.ledger.getSequence()+16 {
				break
			}
		}
	}
	if err != nil {
		s.failf(RuleReplicaFailure, "execute empty blocks on a copy of a liar's state: %v", err)
	}
	return a.forgedSnapshot
}

// serveForgery answers a request for a block or snapshot that only the adversary has, or returns nil.
func (a *adversary) serveForgery(message *wire.PeerMessage) *wire.PeerMessage {
	if digest, err := wire.ParseDigest(message.GetBlockRequest().GetDigest()); err == nil && a.forgedBlocks[digest] != nil {
		return &wire.PeerMessage{Body: &wire.PeerMessage_BlockResponse{BlockResponse: a.forgedBlocks[digest].Encoded}}
	}
	request, snapshot := message.GetSnapshotRequest(), a.forgedSnapshot
	if request == nil || snapshot == nil || request.Sequence != snapshot.Sequence || int(request.Part) > snapshot.GetChunkCount() {
		return nil
	}
	response := &wire.SnapshotResponse{Sequence: request.Sequence, Part: request.Part, Data: snapshot.ReadManifest()}
	if request.Part > 0 {
		var err error
		if response.Data, err = snapshot.ReadChunk(int(request.Part) - 1); err != nil {
			return nil
		}
	}
	return &wire.PeerMessage{Body: &wire.PeerMessage_SnapshotResponse{SnapshotResponse: response}}
}

func buildBallot(phase wire.Phase, view uint64, block *operation.Block) *wire.Ballot {
	return &wire.Ballot{Phase: phase, Epoch: block.Epoch, View: view, Sequence: block.Sequence, Digest: block.Digest[:]}
}

// wrapVote returns the PREPARE or COMMIT message for a vote.
func wrapVote(vote *wire.Vote) *wire.PeerMessage {
	if vote.Ballot.Phase == wire.Phase_PHASE_COMMIT {
		return &wire.PeerMessage{Body: &wire.PeerMessage_Commit{Commit: vote}}
	}
	return &wire.PeerMessage{Body: &wire.PeerMessage_Prepare{Prepare: &wire.Prepare{Vote: vote}}}
}
