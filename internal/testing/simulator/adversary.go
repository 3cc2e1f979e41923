package simulator

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const rememberedMessageCount = 256

// Lies selects what the liars do. They collude, and hold every retired key of every member.
type Lies struct {
	// DropsSelectively withholds some kinds of message from some members.
	DropsSelectively bool
	// Equivocates proposes and votes for other blocks toward some members.
	Equivocates bool
	// LiesInStatus claims other views, sequence numbers, checkpoints and latencies.
	LiesInStatus bool
	// LiesInViewChange hides locks, and builds NEW-VIEWs with other tips and forged VIEW-CHANGEs.
	LiesInViewChange bool
	// LiesInCatchUp forges blocks, certificates, executed digests and snapshot parts.
	LiesInCatchUp bool
	// LiesToClients withholds, replays and forges replies.
	LiesToClients bool
	// Censors ignores all requests, while the liar's empty blocks keep coming.
	Censors bool
	// FallsSilent stops sending when the other faults end, so that progress needs every correct member.
	FallsSilent bool
	// VariationProbability is the chance that a message is changed slightly and signed again.
	VariationProbability float64
	// ReplayProbability is the chance that an earlier message of any member follows a message.
	ReplayProbability float64
	Steering          SteeringLies
}

func drawLies(r random) Lies {
	return Lies{
		DropsSelectively:     r.drawBool(0.4),
		Equivocates:          r.drawBool(0.5),
		LiesInStatus:         r.drawBool(0.4),
		LiesInViewChange:     r.drawBool(0.5),
		LiesInCatchUp:        r.drawBool(0.5),
		LiesToClients:        r.drawBool(0.5),
		Censors:              r.drawBool(0.2),
		FallsSilent:          r.drawBool(0.2),
		VariationProbability: drawElement(r, 0, 0.01, 0.1, 0.4),
		ReplayProbability:    drawElement(r, 0, 0, 0.02, 0.2),
	}
}

// adversary controls the output of the liars. Each liar runs a correct node, whose messages are the
// raw material: a valid message with one change passes more checks than an invented one.
type adversary struct {
	mutator
	simulation *Simulation
	lies       Lies

	// The plan is drawn again about once per second.
	isVictim      []bool
	droppedKinds  []string
	statusLie     func(status *wire.Status)
	replyStrategy replyStrategy
	isSilent      bool
	steeringPlan  steeringPlan

	steeringRandom random
	// replacedProposal is nil until a padded chain has been sent in its place.
	replacedProposal *wire.PeerMessage

	// proposalVariation, if not nil, is sent in place of lastProposal.
	lastProposal      *wire.PeerMessage
	proposalVariation []*wire.PeerMessage

	earlierMessages []*wire.PeerMessage
	// statuses holds each member's latest status.
	statuses []*wire.Status
	// variants maps a proposed block to the one that the victims receive instead.
	variants map[wire.Digest]*operation.Block
	// forgedChildren maps a block to a child that was never proposed.
	forgedChildren map[wire.Digest]*operation.Block
	// forgedDigests holds the latest forged block of each sequence number.
	forgedDigests map[uint64]wire.Digest
	// forgedBlocks holds the variants and forged children, by digest.
	forgedBlocks map[wire.Digest]*operation.Block
	// forgedSnapshot is a well-formed state that no correct replica has.
	forgedSnapshot *mvcc.Snapshot
	earlierLocks   []*wire.Certificate
	// earlierReplies holds the first answer to each encoded query.
	earlierReplies map[string]*wire.ReadAnswer
	// earlierRequests holds client requests to order again.
	earlierRequests []*operation.Request
}

func newAdversary(s *Simulation) *adversary {
	a := &adversary{
		mutator:        newMutator(s.lieRandom),
		simulation:     s,
		lies:           s.options.Lies,
		steeringRandom: newRandom(s.options.Seed, steeringStream),
		statuses:       make([]*wire.Status, len(s.companies)),
		variants:       map[wire.Digest]*operation.Block{},
		forgedChildren: map[wire.Digest]*operation.Block{},
		forgedBlocks:   map[wire.Digest]*operation.Block{},
		forgedDigests:  map[uint64]wire.Digest{},
		earlierReplies: map[string]*wire.ReadAnswer{},
	}
	if len(s.options.Liars) > 0 {
		a.drawPlan()
	}
	if a.lies.Steering.FillsEpoch {
		s.scheduleAfter(a.steeringRandom.drawDuration(0, s.options.FaultDuration/2), a.fillEpoch)
	}
	return a
}

func (a *adversary) drawPlan() {
	if a.isSilent {
		return
	}
	a.isVictim = a.random.drawSubset(len(a.statuses))
	a.droppedKinds = slices.DeleteFunc(
		[]string{"proposal", "prepare", "commit", "view_change", "new_view", "status", "block_response", "log_response", "executed_answer", "snapshot_response"},
		func(string) bool { return a.random.drawBool(0.5) })
	a.statusLie = a.drawStatusLie()
	a.drawSteeringPlan()
	a.replyStrategy = replyStrategy(a.random.IntN(int(replyStrategyCount)))
	if a.replyStrategy == copyLaggingReplica && a.simulation.options.Seed%3 == 2 && a.random.drawBool(0.5) {
		a.replyStrategy = stateFutureFloors
	}
	a.simulation.tracef("adversary is_victim=%v dropped_kinds=%v reply_strategy=%d", a.isVictim, a.droppedKinds, a.replyStrategy)
	// Some plans outlast the convergence timeout, so liveness cannot depend on a change of plan.
	a.simulation.scheduleAfter(a.random.drawDuration(0, drawElement(a.random, time.Second, time.Second, 3*time.Second, 2*time.Minute)), a.drawPlan)
}

func (a *adversary) handleEndOfFaults() {
	if a.lies.FallsSilent {
		a.isSilent, a.replyStrategy = true, withholdReplies
	}
}

func (a *adversary) isLiar(member int) bool {
	return slices.Contains(a.simulation.options.Liars, member)
}

// rememberElement keeps a bounded random sample.
func rememberElement[T any](r random, elements []T, element T) []T {
	if len(elements) < rememberedMessageCount {
		return append(elements, element)
	}
	elements[r.IntN(len(elements))] = element
	return elements
}

// receiveMessage takes a freshly decoded message for a liar, and reports whether the liar's node should see it.
func (a *adversary) receiveMessage(liar *process, sender int, message *wire.PeerMessage) (shouldDeliver bool) {
	if status := message.GetStatus(); status != nil {
		status.HighestVoteOfReceiver = nil // A forged vote that came back would stop the liar's node (C3).
	}
	a.observeMessage(sender, message)
	if command := message.GetOwnRequest(); command != nil {
		a.claimCommand(liar, command)
	}
	if response := a.serveForgery(message); response != nil && !a.isSilent {
		a.simulation.statistics.LieCount++
		a.simulation.sendMessage(liar, sender, response, wire.Encode(response))
		return false
	}
	return !a.lies.Censors || message.GetForward() == nil && message.GetOwnRequest() == nil
}

// observeMessage takes a message that a liar received or is about to send.
func (a *adversary) observeMessage(sender int, message *wire.PeerMessage) {
	if status := message.GetStatus(); status != nil {
		a.statuses[sender] = status
	}
	for _, lock := range []*wire.Certificate{message.GetViewChange().GetLock(), message.GetNewView().GetTip()} {
		if lock.GetBallot() != nil {
			a.earlierLocks = rememberElement(a.random, a.earlierLocks, lock)
		}
	}
	isFrequent := message.GetStatus() != nil || message.GetPrepare() != nil || message.GetCommit() != nil
	if a.lies.VariationProbability+a.lies.ReplayProbability > 0 && (!isFrequent || a.random.drawBool(0.1)) {
		a.earlierMessages = rememberElement(a.random, a.earlierMessages, message)
		a.rememberValues(message)
	}
}

// sendMessage sends what the adversary makes of a message of a Byzantine member's node.
func (a *adversary) sendMessage(sender *process, to int, original *wire.PeerMessage) {
	s, messages := a.simulation, []*wire.PeerMessage{original}
	if a.isLiar(sender.member) && !a.isLiar(to) {
		a.observeMessage(sender.member, original)
		if messages = nil; original != a.replacedProposal {
			messages = a.steerAndAlterMessage(sender, to, original)
		}
		if len(messages) != 1 || messages[0] != original {
			s.statistics.LieCount++
		}
	}
	for _, message := range messages {
		s.sendMessage(sender, to, message, wire.Encode(message))
	}
}

func (a *adversary) steerAndAlterMessage(liar *process, to int, original *wire.PeerMessage) []*wire.PeerMessage {
	if proposal := original.GetProposal(); proposal != nil && a.proposePaddedChain(liar, proposal) {
		a.replacedProposal = original
		return nil
	}
	if steered := a.steerMessage(to, original); steered != nil {
		return a.alterMessage(liar.member, to, steered)
	}
	return nil
}

func (a *adversary) alterMessage(liar, to int, original *wire.PeerMessage) []*wire.PeerMessage {
	if a.isSilent || a.lies.DropsSelectively && a.isVictim[to] && slices.Contains(a.droppedKinds, GetMessageKind(original)) {
		return nil
	}
	// A varied block needs a quorum to be committed, so every recipient gets the same variation.
	if proposal := original.GetProposal(); proposal != nil {
		if original != a.lastProposal {
			if a.lastProposal, a.proposalVariation = original, nil; a.random.drawBool(a.lies.VariationProbability) {
				a.proposalVariation = a.varyProposal(proposal)
			}
		}
		if a.proposalVariation != nil {
			return a.proposalVariation
		}
	}
	messages := a.applyLies(liar, to, original)
	if a.random.drawBool(a.lies.VariationProbability) {
		if variation := a.buildVariation(messages[0]); a.random.drawBool(0.5) {
			messages[0] = variation
		} else {
			messages = slices.Insert(messages, a.random.IntN(2), variation)
		}
	}
	if len(a.earlierMessages) > 0 && a.random.drawBool(a.lies.ReplayProbability) {
		messages = append(messages, drawElement(a.random, a.earlierMessages...))
	}
	return messages
}

// applyLies returns at least one message.
func (a *adversary) applyLies(liar, to int, original *wire.PeerMessage) []*wire.PeerMessage {
	switch body := original.Body.(type) {
	case *wire.PeerMessage_Proposal, *wire.PeerMessage_Prepare, *wire.PeerMessage_Commit:
		if a.lies.Equivocates {
			return a.equivocate(liar, to, original)
		}
	case *wire.PeerMessage_Status:
		return a.alterStatus(liar, to, original)
	case *wire.PeerMessage_ViewChange:
		if a.lies.LiesInViewChange {
			return []*wire.PeerMessage{a.alterViewChange(body.ViewChange)}
		}
	case *wire.PeerMessage_NewView:
		if a.lies.LiesInViewChange && a.isVictim[to] {
			return []*wire.PeerMessage{a.alterNewView(body.NewView)}
		}
	case *wire.PeerMessage_RepairResponse,
		*wire.PeerMessage_LogResponse, *wire.PeerMessage_ExecutedAnswer, *wire.PeerMessage_SnapshotResponse, *wire.PeerMessage_BlockResponse:
		if a.lies.LiesInCatchUp && a.random.drawBool(0.8) {
			return []*wire.PeerMessage{a.alterCatchUpResponse(original)}
		}
	}
	return []*wire.PeerMessage{original}
}

// buildVariation changes one field, inside encoded messages too, and usually repairs the signatures that it can.
func (a *adversary) buildVariation(original *wire.PeerMessage) *wire.PeerMessage {
	message := original.CloneVT()
	a.mutateField(message)
	if a.random.drawBool(0.9) {
		a.signMessage(message)
	}
	return message
}

// varyProposal replaces a proposal with a few messages about a block that differs in one field. Each
// ballot takes its epoch and its sequence number from the block or from the original ballot, so a check
// that one message fails cannot rely on another.
func (a *adversary) varyProposal(original *wire.Proposal) []*wire.PeerMessage {
	if original.IsCompact && a.random.drawBool(0.5) {
		varied := &wire.Proposal{Vote: original.Vote, Block: a.mutateEncoded(original.Block, &wire.Block{}), IsCompact: true}
		return []*wire.PeerMessage{{Body: &wire.PeerMessage_Proposal{Proposal: varied}}}
	}
	encoded := a.mutateEncoded(a.findProposedBlock(original).Encoded, &wire.Block{})
	block := a.simulation.ledger.decodeBlock(encoded)
	if block == nil {
		return []*wire.PeerMessage{{Body: &wire.PeerMessage_Proposal{Proposal: &wire.Proposal{Vote: original.Vote, Block: encoded}}}}
	}
	a.forgedBlocks[block.Digest] = block
	messages := make([]*wire.PeerMessage, 1+a.random.IntN(8))
	for index := range messages {
		vote := original.Vote.CloneVT()
		ballot := vote.Ballot
		ballot.Epoch, ballot.Sequence = drawElement(a.random, ballot.Epoch, block.Epoch), drawElement(a.random, ballot.Sequence, block.Sequence)
		ballot.Digest = block.Digest[:]
		switch a.random.IntN(6) {
		case 0:
			messages[index] = &wire.PeerMessage{Body: &wire.PeerMessage_BlockResponse{BlockResponse: encoded}}
		case 1:
			ballot.Phase = wire.Phase_PHASE_COMMIT
			fallthrough
		case 2:
			messages[index] = wrapVote(vote)
		default:
			messages[index] = &wire.PeerMessage{Body: &wire.PeerMessage_Proposal{Proposal: &wire.Proposal{Vote: vote, Block: encoded}}}
		}
		if a.random.drawBool(0.8) {
			a.signMessage(messages[index])
		}
	}
	return messages
}
