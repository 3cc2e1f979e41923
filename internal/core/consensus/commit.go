package consensus

import (
	"errors"
	"fmt"
	"maps"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// backlog holds the blocks that are committed but not executed, oldest first.
type backlog struct {
	blocks []*operation.Block
	cost   int
}

// lockBlocks signs COMMIT for each block that a quorum has directly prepared in this view (O4).
func (c *Core) lockBlocks() {
	if c.signer == nil {
		return
	}
	var votes []*wire.Vote
	for _, entry := range c.round.prepares.quorums {
		if (lockRank{view: entry.view, sequence: entry.block.Sequence}).compare(getLockRank(c.lock)) <= 0 {
			continue
		}
		chain, status := c.traceChain(entry.block)
		if status != chainHeld || c.hasEnded && len(chain) > 0 {
			continue
		}
		c.saveBlocks(chain) // The replica need not have prepared them, and may reply once the lock is durable (O5).
		c.lock = c.buildCertificate(wire.Phase_PHASE_PREPARE, entry)
		votes = append(votes, c.signBallot(c.buildBallot(wire.Phase_PHASE_COMMIT, entry.view, entry.block)))
	}
	if len(votes) == 0 {
		return
	}
	c.saveLock()
	c.lockIndex = c.Outbox.lastIndex
	for _, vote := range votes {
		c.broadcastVote(vote, nil)
		// A quorum of COMMITs must stand for a quorum of durable locks, this replica's included.
		c.Outbox.RunAfterSync(func() {
			if vote.Ballot.Epoch == c.epoch.Number {
				c.commits.add(vote)
			}
		})
	}
}

// handleCommit counts COMMITs of any view, so a replica in another view still follows the log.
func (c *Core) handleCommit(member int, vote *wire.Vote) {
	if c.checkDirectVote(member, vote, wire.Phase_PHASE_COMMIT) && c.isWithinHold(vote.Ballot.Sequence) &&
		c.commits.needsVote(member, getTallyKey(vote.Ballot)) && c.verifyVote(member, vote, wire.Phase_PHASE_COMMIT) {
		c.commits.add(vote)
	}
}

// commitBlocks commits each block that has a quorum of direct COMMITs, with its ancestors (O5).
func (c *Core) commitBlocks() {
	for _, entry := range c.commits.quorums {
		if !c.CanCommit() {
			break
		}
		if chain, status := c.traceChain(entry.block); status == chainHeld && len(chain) > 0 {
			c.commitDecision(Decision{Blocks: chain, Commit: c.buildCertificate(wire.Phase_PHASE_COMMIT, entry)})
		}
	}
	c.commits.dropQuorumsBelow(c.head.Sequence + 1)
}

// CanCommit reports whether the replica can take another decision of the current epoch now.
func (c *Core) CanCommit() bool {
	return !c.isPaused && c.isEpochOpen() && !c.isBacklogFull()
}

func (c *Core) isBacklogFull() bool {
	return c.backlog.cost >= backlogCost
}

// VerifyFetchedDecision checks that fetched blocks form a chain in the current epoch whose last
// block has a valid commit certificate. That is necessary but not sufficient to commit them (K6).
func (c *Core) VerifyFetchedDecision(decision Decision) error {
	if len(decision.Blocks) == 0 {
		return errors.New("the response holds no block")
	}
	for index, block := range decision.Blocks {
		if !block.IsExecutableIn(c.epoch.Number) {
			return fmt.Errorf("block %d has epoch %d, expected %d", block.Sequence, block.Epoch, c.epoch.Number)
		}
		if index > 0 && !isChild(block, getBlockReference(decision.Blocks[index-1])) {
			return fmt.Errorf("block %d is not a child of the block before it", block.Sequence)
		}
	}
	if err := c.epoch.VerifyCertificate(c.Verifier, decision.Commit, wire.Phase_PHASE_COMMIT); err != nil {
		return err
	}
	if getBallotBlock(decision.Commit.Ballot) != getBlockReference(decision.Blocks[len(decision.Blocks)-1]) {
		return errors.New("the commit certificate names another block")
	}
	return nil
}

// CommitFetchedDecision commits a verified decision whose last block f+1 members directly state to
// have executed (C1). It requires CanCommit, and skips the blocks that are already committed.
func (c *Core) CommitFetchedDecision(decision Decision) error {
	for len(decision.Blocks) > 0 && decision.Blocks[0].Sequence <= c.head.Sequence {
		decision.Blocks = decision.Blocks[1:]
	}
	if len(decision.Blocks) == 0 {
		return nil
	}
	if first := decision.Blocks[0]; !isChild(first, c.head.Reference) || decision.Commit.Ballot.Epoch != c.epoch.Number {
		return fmt.Errorf("block %d does not extend the committed block %d", first.Sequence, c.head.Sequence)
	}
	c.commitDecision(decision)
	return nil
}

func isChild(block *operation.Block, parent Reference) bool {
	return block.Sequence == parent.Sequence+1 && block.Parent == parent.Digest
}

func (c *Core) commitDecision(decision Decision) {
	last := decision.Blocks[len(decision.Blocks)-1]
	c.saveBlocks(decision.Blocks)
	for _, block := range decision.Blocks {
		c.queue.removeCommitted(block)
	}
	c.backlog.blocks, c.backlog.cost = append(c.backlog.blocks, decision.Blocks...), c.backlog.cost+sumCosts(decision.Blocks)
	c.setHead(Head{Reference: getBlockReference(last), Time: last.Time, Commit: decision.Commit, hasMembershipCommands: last.HasMembershipCommands()})
	c.RaiseRules(last.Rules)
	c.HandleDecision(decision)
	c.saveDecision(decision.Commit, last)
}

// saveDecision logs a decision, and releases it once a restart cannot make this replica answer from
// an earlier state (O5). A durable lock of the same view at or above the block ensures that, because
// every later lock of the epoch descends from a committed block, and IsBehindRestoredLock waits for
// it. A possible barrier is always synced, because the peers erase keys on this replica's word (M2).
func (c *Core) saveDecision(commit *wire.Certificate, last *operation.Block) {
	record, release := &wire.Record{Body: &wire.Record_Commit{Commit: commit}}, func() { c.ReleaseDecisions(last.Sequence) }
	if commit.Ballot.View > c.restoredLock.view {
		c.restoredLock.sequence = min(c.restoredLock.sequence, last.Sequence)
	}
	if lock := getLockRank(c.lock); lock.view == commit.Ballot.View && lock.sequence >= last.Sequence && !last.HasMembershipCommands() {
		c.Outbox.appendLazily(record, last.Sequence)
		c.Outbox.runAfterRecord(c.lockIndex, release)
		return
	}
	c.Outbox.Append(record, last.Sequence)
	c.Outbox.RunAfterSync(release)
}

// IsBehindRestoredLock reports that the replica may have exposed a later block before its restart
// than it has executed since, so it must not answer yet (O5).
func (c *Core) IsBehindRestoredLock() bool { return c.executedSequence < c.restoredLock.sequence }

func (c *Core) setHead(head Head) {
	c.head = head
	c.blocks.removeWhere(func(block storedBlock) bool { return block.Sequence <= head.Sequence })
	maps.DeleteFunc(c.round.proposals, func(sequence uint64, _ *proposal) bool { return sequence < head.Sequence })
	c.round.prepares.dropQuorumsBelow(head.Sequence)
	c.advancePacemaker()
	c.pacemaker.HandleCommit(c.Clock.Now, head.Sequence)
}

// HandleExecution takes the next executed block. isBarrier reports that it ended the epoch.
func (c *Core) HandleExecution(block *operation.Block, isBarrier bool) {
	c.executedSequence = block.Sequence
	c.backlog.blocks[0], c.backlog.blocks, c.backlog.cost = nil, c.backlog.blocks[1:], c.backlog.cost-block.GetCost()
	c.hasEnded = isBarrier
}

// GetExecutedSequence returns the sequence number of the last executed block.
func (c *Core) GetExecutedSequence() uint64 { return c.executedSequence }
