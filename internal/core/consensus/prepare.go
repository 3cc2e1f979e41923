package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

var (
	errRelayedVote   = errors.New("the vote names another member than the channel's")
	errNotPrimary    = errors.New("the proposal is not from the view's primary")
	errBlockMismatch = errors.New("the block is not the one that the primary signed")
)

// checkDirectVote makes the checks that need no signature verification.
func (c *Core) checkDirectVote(member int, vote *wire.Vote, phase wire.Phase) bool {
	if int(vote.GetMember()) != member {
		c.Outbox.Reject(member, "K6", errRelayedVote)
		return false
	}
	if err := c.epoch.CheckBallot(vote.GetBallot(), phase); err != nil {
		// Votes of the previous epoch are still in transit after every barrier, and a lagging member
		// votes in the epoch that it states.
		if epoch := vote.GetBallot().GetEpoch(); epoch == c.epoch.Number || epoch+1 != c.epoch.Number && epoch < c.peers[member].status.GetEpoch() {
			c.Outbox.Reject(member, "K5", err)
		}
		return false
	}
	c.peers[member].messageTime = c.Clock.getRunningTime()
	c.PeerVotes.AddVote(vote)
	return true
}

func (c *Core) verifyVote(member int, vote *wire.Vote, phase wire.Phase) bool {
	if !c.ChargeSignatureChecks(member, 1) {
		return false
	}
	err := c.epoch.VerifyVote(c.Verifier, vote, phase)
	if err != nil {
		c.Outbox.Reject(member, "K5", err)
	}
	return err == nil
}

func (c *Core) handleProposal(member int, vote *wire.Vote, message Message) {
	ballot := vote.GetBallot()
	switch {
	case member != c.epoch.GetPrimary(ballot.GetView()):
		c.Outbox.Reject(member, "O3", errNotPrimary)
		return
	case !isBallotForProposal(ballot, message):
		c.Outbox.Reject(member, "O3", errBlockMismatch)
		return
	}
	if member == c.getPrimary() {
		c.advancePacemaker()
		c.monitor.transfers.startTime = time.Time{}
	}
	c.handlePrepare(member, vote, nil)
	reference := getBallotBlock(ballot)
	proposal := c.round.proposals[reference.Sequence]
	if proposal == nil || getBallotBlock(proposal.Ballot) != reference {
		return
	}
	var isKept bool
	if message.CompactBlock == nil {
		isKept = c.hasRoomFor(c.findFetch(reference)) && c.storeBlock(message.Blocks[0])
	} else {
		isKept = member == c.getPrimary() && c.holdCompactBlock(reference, message.CompactBlock)
	}
	if isKept {
		proposal.verificationTime = message.VerificationTime
		c.extendProposedForwards(message)
	}
}

// isBallotForProposal leaves the digest of a compact block to completeCompactBlocks.
func isBallotForProposal(ballot *wire.Ballot, message Message) bool {
	isAtBallot := func(header operation.BlockHeader) bool {
		return header.Epoch == ballot.GetEpoch() && header.Sequence == ballot.GetSequence()
	}
	if compact := message.CompactBlock; compact != nil {
		return isAtBallot(compact.BlockHeader) && len(ballot.GetDigest()) == len(wire.Digest{})
	}
	return isAtBallot(message.Blocks[0].BlockHeader) && bytes.Equal(message.Blocks[0].Digest[:], ballot.GetDigest())
}

func (c *Core) handlePrepare(member int, vote *wire.Vote, primarySignature []byte) {
	if !c.checkDirectVote(member, vote, wire.Phase_PHASE_PREPARE) || vote.Ballot.View != c.voting.view {
		return
	}
	// A vote for the head itself matters when the head is the view's tip (V3).
	if sequence := vote.Ballot.Sequence; sequence != c.head.Sequence && !c.isWithinHold(sequence) {
		return
	}
	if c.round.prepares.needsVote(member, getTallyKey(vote.Ballot)) && c.verifyVote(member, vote, wire.Phase_PHASE_PREPARE) {
		c.round.prepares.add(vote)
	}
	if member == c.getPrimary() {
		primarySignature = vote.Signature
	}
	if len(primarySignature) > 0 {
		c.recordProposal(member, vote.Ballot, primarySignature)
	}
}

// recordProposal notes the primary's signature on a ballot, which any member may relay (O7).
func (c *Core) recordProposal(member int, ballot *wire.Ballot, primarySignature []byte) {
	block := getBallotBlock(ballot)
	known := c.round.proposals[block.Sequence]
	if known != nil && (getBallotBlock(known.Ballot) == block || c.monitor.hasEquivocated) {
		return
	}
	vote := &wire.Vote{
		Ballot:    c.buildBallot(wire.Phase_PHASE_PREPARE, ballot.View, block),
		Member:    uint32(c.getPrimary()),
		Signature: bytes.Clone(primarySignature),
	}
	if !c.verifyVote(member, vote, wire.Phase_PHASE_PREPARE) {
		return
	}
	if known != nil {
		c.reportEquivocation(&wire.PeerMessage{Body: &wire.PeerMessage_Equivocation{Equivocation: &wire.Equivocation{First: known.Vote, Second: vote}}})
		return
	}
	c.round.proposals[block.Sequence] = &proposal{Vote: vote, arrivalTime: c.Clock.Now}
	if c.blocks.get(block) == nil {
		c.startFetch(block, member)
	}
}

// prepareBlocks signs PREPARE for the tip, then for each proposal that extends the anchor (O2).
func (c *Core) prepareBlocks() {
	window, canExtend := c.getWindow()
	if !canExtend {
		return
	}
	if !c.voting.hasPreparedAnchor {
		c.broadcastVote(c.prepareAnchor(window), nil)
	}
	for c.hasRoomForChild(window) && c.backlog.cost+sumCosts(window) < windowCost {
		proposal := c.round.proposals[c.voting.anchor.Sequence+1]
		if proposal == nil {
			return
		}
		block := c.blocks.get(getBallotBlock(proposal.Ballot))
		if block == nil {
			c.requireBlock(getBallotBlock(proposal.Ballot))
			return
		}
		if !c.isValidChild(block, c.getLastBlockTime(window), c.getChildRules(window)) {
			return
		}
		c.observeProposal(block)
		c.verificationTime = max(c.verificationTime, proposal.verificationTime)
		window = append(window, block)
		c.voting.anchor = getBlockReference(block)
		// After leaving a losing branch, the replica has already voted at some of these sequence numbers.
		if block.Sequence <= c.voting.highestSequence {
			c.saveAnchor(window[len(window)-1:])
			continue
		}
		c.broadcastVote(c.prepareAnchor(window[len(window)-1:]), proposal.Signature)
	}
}

// getWindow returns the blocks from the head to the anchor, and whether the replica may vote on them.
func (c *Core) getWindow() ([]*operation.Block, bool) {
	var window []*operation.Block
	status := chainDiverged
	if c.voting.hasTip {
		window, status = c.traceChain(c.voting.anchor)
	}
	if status == chainIncomplete {
		c.blocks.markTipWindow(c.voting.anchor)
	}
	// A block that was committed in this view descends from the view's tip, and nothing that
	// conflicts with it can be prepared by a quorum in this view. So a replica that missed the
	// NEW-VIEW or some proposals, or that prepared a losing branch, resumes voting from it.
	if commit := c.head.Commit.GetBallot(); status == chainDiverged && commit != nil && commit.Epoch == c.epoch.Number && commit.View == c.voting.view {
		c.voting.hasTip, c.voting.anchor, c.voting.hasPreparedAnchor = true, c.head.Reference, true
		status = chainHeld
	}
	return window, c.signer != nil && status == chainHeld && (!c.hasEnded || len(window) == 0)
}

// SetPreparesPaused takes whether the replica might be unable to execute a further block (C6).
func (c *Core) SetPreparesPaused(isPaused bool) { c.arePreparesPaused = isPaused }

// hasRoomForChild reports whether a block may follow window now (O1, O3).
func (c *Core) hasRoomForChild(window []*operation.Block) bool {
	if c.arePreparesPaused || len(c.backlog.blocks)+len(window) >= MaxUnexecutedBlockCount {
		return false
	}
	if len(window) == 0 {
		return c.isEpochOpen()
	}
	return len(window) < windowBlockCount && !window[len(window)-1].HasMembershipCommands()
}

// isEpochOpen reports whether the head is known not to be a barrier.
func (c *Core) isEpochOpen() bool {
	return !c.hasEnded && (!c.head.hasMembershipCommands || c.executedSequence == c.head.Sequence)
}

func (c *Core) getLastBlockTime(window []*operation.Block) int64 {
	if len(window) == 0 {
		return c.head.Time
	}
	return window[len(window)-1].Time
}

// isValidChild checks the parent (O2), rules and signatures (O3), cost (O1) and time (O8) of a proposed block.
func (c *Core) isValidChild(block *operation.Block, parentTime int64, expectedRules rules.Revision) bool {
	if block.Parent != c.voting.anchor.Digest {
		c.rejectProposal("O2", fmt.Errorf("block %d is not a child of the last prepared block", block.Sequence))
		return false
	}
	// Only a view's tip and its ancestors can have earlier rules, and they do not pass here. So no
	// such block follows one with the current rules.
	if block.Rules != expectedRules {
		c.rejectProposal("O3", fmt.Errorf("block %d has rules_revision=%d, expected %d", block.Sequence, block.Rules, expectedRules))
		return false
	}
	// The block is kept: a quorum may have locked it under rules revision 1, which did not verify every signature (W6).
	if block.HasInvalidSignature {
		c.rejectProposal("O3", fmt.Errorf("block %d has a request with an invalid signature", block.Sequence))
		return false
	}
	if block.IsOverfull() {
		c.rejectProposal("O1", fmt.Errorf("block %d has requests after their cost reached %d", block.Sequence, operation.FullBlockCost))
		return false
	}
	if block.Time < parentTime && !c.isFarAhead(parentTime, block.Time) {
		c.rejectProposal("O8", fmt.Errorf("block %d has an earlier time than its parent", block.Sequence))
		return false
	}
	isVouched := c.round.prepares.getCount(tallyKey{view: c.voting.view, block: getBlockReference(block)}) > c.epoch.GetFaultCount()
	if !c.isBlockTimePlausible(block.Time, parentTime) && (!isVouched || c.hasOverdueWrite(block)) {
		// The local clock may be the wrong one, so the others first get the time to prepare the block.
		if c.Clock.IsDue(c.round.proposals[block.Sequence].arrivalTime.Add(c.GetBaseTimeout())) {
			c.suspectPrimary("O8", "it proposed a block whose time is not accepted")
		}
		if !c.round.hasRejectedProposal {
			c.round.hasRejectedProposal = true
			skew := time.Unix(0, block.Time).Sub(c.Clock.GetWallTime())
			c.Outbox.Reject(c.getPrimary(), "O8", fmt.Errorf("the time of block %d is %s from the local clock, limit %s", block.Sequence, skew, c.MaxClockSkew))
		}
		return false
	}
	return true
}

func (c *Core) rejectProposal(rule string, cause error) {
	if !c.round.hasRejectedProposal {
		c.round.hasRejectedProposal = true
		c.Outbox.Reject(c.getPrimary(), rule, cause)
	}
	c.suspectPrimary(rule, "it proposed an invalid block")
}

// prepareAnchor logs blocks and the vote for the anchor, and counts that vote. The caller sends the
// vote only after the next sync. Counting it earlier is safe: whatever follows from it is logged
// after it.
func (c *Core) prepareAnchor(blocks []*operation.Block) *wire.Vote {
	c.saveAnchor(blocks)
	vote := c.signBallot(c.buildBallot(wire.Phase_PHASE_PREPARE, c.voting.view, c.voting.anchor))
	c.round.prepares.add(vote)
	if len(blocks) > 0 {
		c.pacemaker.StartCommitSample(c.Clock.Now, c.voting.anchor.Sequence)
	}
	return vote
}

func (c *Core) saveAnchor(blocks []*operation.Block) {
	c.saveBlocks(blocks)
	for _, block := range blocks {
		c.queue.markProposed(block)
		if c.HandlePrepare != nil {
			c.HandlePrepare(block)
		}
	}
	c.voting.hasPreparedAnchor = true
	c.voting.highestSequence = max(c.voting.highestSequence, c.voting.anchor.Sequence)
	c.saveVotingState()
}

// broadcastVote sends a PREPARE or COMMIT once the records before it are durable.
func (c *Core) broadcastVote(vote *wire.Vote, primarySignature []byte) {
	c.Outbox.broadcastAfterSync(c.rememberVote(vote, primarySignature))
}
