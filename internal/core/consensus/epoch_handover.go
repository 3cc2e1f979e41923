package consensus

import (
	"fmt"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// CanStartNextEpoch reports whether the replica has executed the barrier and the others no longer
// need its votes in the current epoch (M2). In recovery it does not count itself either, because f+1
// statements of a later epoch end this one too. nextMembers is the member list after the barrier.
func (c *Core) CanStartNextEpoch(nextMembers *membership.MemberList, isDiskInDoubt bool) bool {
	if !c.hasEnded {
		return false
	}
	if c.FindKthHighest(c.members.GetFaultCount()+1, 0, (*wire.Status).GetEpoch) > c.epoch.Number {
		return true
	}
	executedCount, remainingCount := 0, 0
	own := &wire.Status{ExecutedSequence: c.head.Sequence, IsDiskInDoubt: isDiskInDoubt}
	for member, status := range c.IterateDurableStatuses(own) {
		if status.ExecutedSequence < c.head.Sequence {
			continue
		}
		executedCount++
		if nextMembers.IsVoter(member) {
			remainingCount++
		}
	}
	return executedCount >= c.members.GetQuorumSize() && remainingCount >= c.members.ComputeHandOverSize(nextMembers)
}

// StartEpoch begins a later epoch in the current view, whose timers keep running (M4). The core
// does not vote until SetSigner is called with the member's key of that epoch.
func (c *Core) StartEpoch(epoch *membership.Epoch) {
	c.epoch, c.hasEnded, c.lock, c.signer = epoch, false, nil, nil
	c.blocks, c.restoredLock = blockStore{}, lockRank{}
	c.adoptMembers()
	c.commits = c.newTally()
	c.queue.requeueAll(false)
	c.pacemaker.CancelCommitSample()
	// The proof may have been forged with a key that this barrier retired, so its effect must end.
	if c.monitor.hasEquivocated {
		c.monitor.hasEquivocated, c.monitor.causeTime = false, c.Clock.Now
	}
	c.startRound(c.voting.view)
	c.Outbox.Notify(NoticeEpochStarted, c.Self, "M2", fmt.Sprintf("epoch=%d first_sequence=%d", epoch.Number, epoch.ParentSequence+1))
}

// SetTrustedMembers replaces Config.TrustedMembers with a list that is later than GetMembers.
func (c *Core) SetTrustedMembers(members *membership.MemberList) {
	c.TrustedMembers = members
	c.adoptMembers()
	// These are laid out by member. Their votes are no loss, because the cluster has left this epoch.
	c.commits, c.round.prepares, c.round.viewChanges = c.newTally(), c.newTally(), make([]*wire.ViewChange, len(c.peers))
}

func (c *Core) adoptMembers() {
	c.members = c.epoch.MemberList
	if c.TrustedMembers != nil && c.TrustedMembers.Version > c.members.Version {
		c.members = c.TrustedMembers
	}
	for len(c.peers) < c.members.GetMemberCount() {
		c.peers, c.statuses = append(c.peers, peer{}), append(c.statuses, nil)
	}
	c.queue.addSources(len(c.peers))
	c.pacemaker.VoterCount, c.pacemaker.FaultCount = c.members.GetVoterCount(), c.members.GetFaultCount()
	c.Outbox.recipients = nil
	c.countStatuses()
	for member := range c.peers {
		if member != c.Self && !c.members.IsRemoved(member) {
			c.Outbox.recipients = append(c.Outbox.recipients, member)
		}
	}
}

// PauseCommits freezes the head until InstallSnapshot is called.
func (c *Core) PauseCommits() { c.isPaused = true }

// InstallSnapshot moves the head to the block of an installed snapshot (C2). blockEpoch is that
// block's epoch, and isBarrier reports that the block ended it.
func (c *Core) InstallSnapshot(head Head, blockEpoch *membership.Epoch, isBarrier bool) {
	// The snapshot may hold any of the queued requests.
	c.queue, c.monitor.forwarder.entries = newRequestQueue(), nil
	c.queue.addSources(len(c.peers))
	c.setHead(head)
	if blockEpoch.Number > c.epoch.Number {
		c.StartEpoch(blockEpoch)
	}
	c.executedSequence, c.hasEnded, c.isPaused = head.Sequence, isBarrier, false
}

// deferFutureMessage holds a message of a later epoch or view. Peers reach those a moment earlier
// or later, and a resend would take much longer than that moment.
func (c *Core) deferFutureMessage(member int, message Message) bool {
	epoch, view := getRoundOfMessage(message.PeerMessage)
	if epoch < c.epoch.Number || epoch == c.epoch.Number && view <= c.voting.view {
		return false
	}
	sender := &c.peers[member]
	sender.futureMessages = append(sender.futureMessages, message)
	sender.futureBytes += message.SizeVT()
	for len(sender.futureMessages) > holdBlockCount || sender.futureBytes > windowCost {
		sender.futureBytes -= sender.futureMessages[0].SizeVT()
		sender.futureMessages[0] = Message{}
		sender.futureMessages = sender.futureMessages[1:]
	}
	return true
}

// getRoundOfMessage returns the epoch and view that a replica must have reached to use a message.
func getRoundOfMessage(message *wire.PeerMessage) (epoch, view uint64) {
	var ballot *wire.Ballot
	switch body := message.Body.(type) {
	case *wire.PeerMessage_Proposal:
		ballot = body.Proposal.GetVote().GetBallot()
	case *wire.PeerMessage_Prepare:
		ballot = body.Prepare.GetVote().GetBallot()
	case *wire.PeerMessage_ViewChange:
		ballot = body.ViewChange.GetVote().GetBallot()
	case *wire.PeerMessage_Commit:
		return body.Commit.GetBallot().GetEpoch(), 0
	case *wire.PeerMessage_NewView:
		return body.NewView.GetEpoch(), body.NewView.GetView()
	}
	return ballot.GetEpoch(), ballot.GetView()
}

func (c *Core) replayFutureMessages() {
	for member := range c.peers {
		sender := &c.peers[member]
		messages := sender.futureMessages
		sender.futureMessages, sender.futureBytes = nil, 0
		for _, message := range messages {
			c.HandleMessage(member, message)
		}
	}
}
