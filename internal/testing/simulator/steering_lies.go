package simulator

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// FirstSteeringSeed and all later seeds add SteeringLies. Earlier ones keep their options.
	FirstSteeringSeed = 3_000_000_000
	// FirstTimedStatementSeed and all later seeds can add SteeringLies.TimesStatements.
	FirstTimedStatementSeed = 7_000_000_000

	paddedBlockCount, blockPaddingBytes = 24, 2 << 20
	revocationsPerTransaction           = 32
)

// SteeringLies use only valid messages. They lead correct replicas into states from which those must recover alone.
type SteeringLies struct {
	// SteersCatchUp sends COMMITs and states checkpoints only to some members, and neither serves nor confirms blocks.
	SteersCatchUp bool
	// WithdrawsCheckpoints lists checkpoints as both released and served, and serves none.
	WithdrawsCheckpoints bool
	// PadsBlocks once replaces a proposal by a chain of large empty blocks, which only some members receive.
	PadsBlocks bool
	// ClaimsCommands sends the membership commands of others as its own, and then reconnects.
	ClaimsCommands bool
	// IgnoresOverdueWrites answers the reads that W7 refuses.
	IgnoresOverdueWrites bool
	// FillsEpoch revokes as many certificates as an epoch lists, and then both signing keys (M7).
	FillsEpoch bool
	// TimesStatements shows each member one past checkpoint, which changes with each plan.
	TimesStatements bool
}

// drawSteeringLies has its own stream, so that the other options of a seed stay the same.
func (o *Options) drawSteeringLies() {
	r := newRandom(o.Seed, steeringOptionsStream)
	o.Lies.FallsSilent = r.drawBool(0.5)
	o.Lies.Steering = SteeringLies{
		SteersCatchUp:        r.drawBool(0.6),
		WithdrawsCheckpoints: r.drawBool(0.3),
		PadsBlocks:           r.drawBool(0.2) && o.LinkBytesPerSecond == 0, // The progress bound has no transfer time.
		ClaimsCommands:       r.drawBool(0.3),
		IgnoresOverdueWrites: r.drawBool(0.5),
		FillsEpoch:           r.drawBool(0.1),
		TimesStatements:      r.drawBool(0.6) && o.Seed >= FirstTimedStatementSeed,
	}
}

// steeringPlan is drawn again with the adversary's plan. Its slices are indexed by member.
type steeringPlan struct {
	receivesCommits, receivesCheckpoints []bool
	// statedCheckpoints is for TimesStatements. An entry is nil until the plan's first status to that member.
	statedCheckpoints []*wire.Checkpoint
}

func (a *adversary) drawSteeringPlan() {
	a.steeringPlan = steeringPlan{
		receivesCommits:     a.steeringRandom.drawSubset(len(a.statuses)),
		receivesCheckpoints: a.steeringRandom.drawSubset(len(a.statuses)),
		statedCheckpoints:   make([]*wire.Checkpoint, len(a.statuses)),
	}
}

// steerMessage returns nil to send nothing.
func (a *adversary) steerMessage(to int, original *wire.PeerMessage) *wire.PeerMessage {
	lies := a.lies.Steering
	switch original.Body.(type) {
	case *wire.PeerMessage_Commit:
		if lies.SteersCatchUp && !a.steeringPlan.receivesCommits[to] {
			return nil
		}
	case *wire.PeerMessage_ExecutedAnswer, *wire.PeerMessage_LogResponse:
		if lies.SteersCatchUp {
			return nil
		}
	case *wire.PeerMessage_SnapshotResponse:
		if lies.WithdrawsCheckpoints {
			return nil
		}
	case *wire.PeerMessage_Status:
		if lies.SteersCatchUp || lies.WithdrawsCheckpoints || lies.TimesStatements {
			message := original.CloneVT()
			a.steerStatus(to, message.GetStatus())
			return message
		}
	}
	return original
}

// drawPastCheckpoint returns one of the ledger's last checkpoints, which correct members may have released, or nil.
func (a *adversary) drawPastCheckpoint() (checkpoint *wire.Checkpoint) {
	for _, entry := range slices.Backward(a.simulation.ledger.entries) {
		if entry.stateDigest == nil {
			continue
		}
		checkpoint = &wire.Checkpoint{Sequence: entry.block.Sequence, StateDigest: entry.stateDigest}
		if a.steeringRandom.drawBool(0.3) {
			break
		}
	}
	return checkpoint
}

func (a *adversary) steerStatus(to int, status *wire.Status) {
	if stated := a.steeringPlan.statedCheckpoints; a.lies.Steering.TimesStatements {
		if stated[to] == nil {
			stated[to] = a.drawPastCheckpoint()
		}
		status.Checkpoints = nil
		if stated[to] != nil {
			status.Checkpoints = []*wire.Checkpoint{stated[to]}
		}
	}
	if a.lies.Steering.SteersCatchUp {
		if status.LogStartSequence = status.ExecutedSequence + 1; !a.steeringPlan.receivesCheckpoints[to] {
			status.Checkpoints = nil
		}
	}
	if count := len(status.Checkpoints); a.lies.Steering.WithdrawsCheckpoints && count > 0 {
		latest := status.Checkpoints[count-1]
		released := &wire.Checkpoint{Sequence: latest.Sequence, StateDigest: latest.StateDigest, IsReleased: true}
		entries := drawElement(a.steeringRandom,
			[]*wire.Checkpoint{released, latest}, []*wire.Checkpoint{released}, []*wire.Checkpoint{latest})
		status.Checkpoints = append(status.Checkpoints[:count-1], entries...)
	}
}

// proposePaddedChain reports whether it has sent such a chain in place of proposal. With the liars, its receivers are
// exactly a quorum.
func (a *adversary) proposePaddedChain(primary *process, proposal *wire.Proposal) bool {
	s := a.simulation
	isAllowed := a.lies.Steering.PadsBlocks && a.replacedProposal == nil && s.isInjectingFaults
	if !isAllowed || !a.steeringRandom.drawBool(0.1) {
		return false
	}
	header, view := a.findProposedBlock(proposal).BlockHeader, proposal.Vote.Ballot.View
	members := s.ledger.getMembers(header.Epoch)
	receivers := slices.DeleteFunc(slices.Clone(members.GetVoters()), a.isLiar)
	receivers = receivers[members.GetVoterCount()-members.GetQuorumSize():]
	padding := wire.Encode(&wire.Block{ParentDigest: make([]byte, blockPaddingBytes)}) // The decoder keeps the last.
	for range paddedBlockCount {
		block := s.ledger.decodeBlock(slices.Concat(padding, operation.NewBlock(header, nil).Encoded))
		header.Sequence, header.Parent = block.Sequence+1, block.Digest
		for _, liar := range s.options.Liars {
			vote := &wire.Vote{Ballot: buildBallot(wire.Phase_PHASE_PREPARE, view, block), Member: uint32(liar)}
			a.signVote(vote)
			message := wrapVote(vote)
			if liar == primary.member {
				message.Body = &wire.PeerMessage_Proposal{Proposal: &wire.Proposal{Vote: vote, Block: block.Encoded}}
			}
			a.sendToMembers(s.companies[liar].machine.process, receivers, message)
		}
	}
	return true
}

// sendToMembers does nothing if sender is nil.
func (a *adversary) sendToMembers(sender *process, members []int, message *wire.PeerMessage) {
	if sender == nil {
		return
	}
	a.simulation.statistics.LieCount++
	encoded := wire.Encode(message)
	for _, member := range members {
		a.simulation.sendMessage(sender, member, message, encoded)
	}
}

// claimCommand takes an encoded membership command that a liar has received. The liar's copy arrives without latency.
func (a *adversary) claimCommand(liar *process, command []byte) {
	s := a.simulation
	if !a.lies.Steering.ClaimsCommands || a.isSilent || !a.isLiar(liar.member) {
		return
	}
	s.statistics.LieCount++
	encoded := wire.Encode(&wire.PeerMessage{Body: &wire.PeerMessage_OwnRequest{OwnRequest: command}})
	for _, open := range s.listOutboundConnections(liar, -1) {
		if !a.isLiar(open.receiver.member) && s.isReachable(liar.machine, open.receiver.machine) {
			s.deliverMessage(open, encoded)
			open.receiver.scheduleAfter(4*s.options.NetworkLatency, func() { s.closeConnection(open) })
		}
	}
}

// fillEpoch leaves each liar awaiting a key until the faults end. Member 0 is exempt, as in injectChannelRevocation.
func (a *adversary) fillEpoch() {
	for _, liar := range a.simulation.options.Liars {
		if liar != 0 {
			a.revokeFingerprints(a.simulation.companies[liar], wire.MaxListedRevocationCount)
		}
	}
}

func (a *adversary) revokeFingerprints(owner *company, remainingCount int) {
	s := a.simulation
	if !s.isInjectingFaults {
		return
	}
	if remainingCount <= 0 {
		keys := s.ledger.getLatestEpoch().GetMemberKeys(owner.Index)
		owner.isIssuerDown = true
		s.RevokeKey(owner.Index, owner.Index, keys.ActiveKey)
		s.RevokeKey(owner.Index, owner.Index, keys.StandbyKey)
		return
	}
	transaction := &wire.Transaction{}
	for range revocationsPerTransaction {
		fingerprint := a.steeringRandom.drawSecret()
		revoke := &wire.Revoke{Target: &wire.Revoke_Fingerprint{Fingerprint: fingerprint[:]}}
		transaction.Operations = append(transaction.Operations, &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: revoke}})
	}
	s.startWrite(owner.operator, transaction, nil, longDeadline).onDone = func() {
		s.scheduleAfter(time.Millisecond, func() { a.revokeFingerprints(owner, remainingCount-revocationsPerTransaction) })
	}
}
