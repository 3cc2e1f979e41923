package consensus

import (
	"cmp"
	"iter"
	"time"

	"github.com/rivenmoor/heptad/internal/base/orderstat"
	"github.com/rivenmoor/heptad/internal/wire"
)

// peer is what a replica knows about another member.
type peer struct {
	// status and futureMessages do not outlive the binding on which they arrived (K6).
	status         *wire.Status
	futureMessages []Message
	futureBytes    int
	spare          spareRequests

	isDisconnected bool
	// hasSentStatus outlasts bindings.
	hasSentStatus bool
	// messageTime is the running time at which the latest status or vote arrived, or since which one is awaited.
	messageTime time.Duration
	// transferEnd is how long the bytes that have arrived show a transfer in progress (O9).
	transferEnd time.Time
	// roundTrips holds the latest samples; their median ignores a single pause.
	roundTrips []time.Duration
	// minRoundTrip is the least sample of the current and the previous period, which no queue has lengthened.
	// periodMinRoundTrip is that of the current one, which began at the running time periodStart.
	minRoundTrip, periodMinRoundTrip, periodStart time.Duration
	// linkDelay is by how much both the latest sample and the median exceed minRoundTrip.
	linkDelay time.Duration
	// resendTime is when the member last made progress or was sent votes again.
	resendTime time.Time
	// resendEnd is when a slow link has carried the messages that were last sent again.
	resendEnd time.Time
	budget    signatureBudget
}

const (
	roundTripSampleCount = 5
	// A delay that lasts for two minRoundTripPeriod is a longer route, and no queue. Linux's TCP assumes the same.
	minRoundTripPeriod = 150 * time.Second
	// resendSpacing is the time per resent message. It keeps votes to a fifth of MinTransferRate.
	resendSpacing = 8 * time.Millisecond
)

type sentVote struct {
	sequence uint64
	sendTime time.Time
	message  *wire.PeerMessage
}

// ForgetMember discards every statement of a member whose binding has ended, so that the statements
// of members that were faulty at different times never add up (K6).
func (c *Core) ForgetMember(member int, isDisconnected bool) {
	previous := c.peers[member]
	c.peers[member] = peer{isDisconnected: isDisconnected, hasSentStatus: previous.hasSentStatus, messageTime: c.Clock.getRunningTime(), budget: previous.budget}
	c.round.prepares.removeMember(member)
	c.round.viewChanges[member] = nil
	c.commits.removeMember(member)
	// A voter's next process may run on its previous disk, which lacks the keys that this one asked to install (C5).
	if c.members.IsVoter(member) {
		c.queue.removeOwnedBy(c.queue.getSource(replicaCommands, member))
	}
	c.countStatuses()
}

// HandleStatus replaces a member's direct statements. roundTrip is a new sample, or zero.
func (c *Core) HandleStatus(member int, status *wire.Status, roundTrip time.Duration) {
	sender := &c.peers[member]
	if previous := sender.status; previous != nil && status.CommittedSequence > previous.CommittedSequence {
		sender.resendTime = c.Clock.Now
	}
	if c.isAbsent(sender.status) && !c.isAbsent(status) {
		c.pacemaker.HandleReturn(member)
	}
	sender.status, sender.hasSentStatus, sender.messageTime = status, true, c.Clock.getRunningTime()
	if roundTrip > 0 {
		sender.addRoundTrip(roundTrip, sender.messageTime)
	}
	c.countStatuses()
	c.resendMissingMessages(member)
}

func (p *peer) addRoundTrip(roundTrip, runningTime time.Duration) {
	if runningTime-p.periodStart >= minRoundTripPeriod {
		p.minRoundTrip, p.periodMinRoundTrip, p.periodStart = p.periodMinRoundTrip, 0, runningTime
	}
	p.periodMinRoundTrip = min(cmp.Or(p.periodMinRoundTrip, roundTrip), roundTrip)
	p.minRoundTrip = min(cmp.Or(p.minRoundTrip, roundTrip), roundTrip)
	p.roundTrips = append(p.roundTrips[max(0, len(p.roundTrips)+1-roundTripSampleCount):], roundTrip)
	p.linkDelay = min(roundTrip, p.getRoundTrip()) - p.minRoundTrip
}

// GetPeerMinRoundTrip returns a member's round trip without queueing, or 0 if it is not known.
func (c *Core) GetPeerMinRoundTrip(member int) time.Duration { return c.peers[member].minRoundTrip }

// GetPeerLinkDelay returns the part of a member's round trip that queues cause.
func (c *Core) GetPeerLinkDelay(member int) time.Duration { return max(0, c.peers[member].linkDelay) }

// IsCounted reports whether a member's statements count toward thresholds (K3).
func (c *Core) IsCounted(member int) bool {
	return c.members.IsVoter(member) && (!c.epoch.IsSuspended(member) || c.isEpochSuperseded())
}

// isEpochSuperseded reports that a correct member has started a later epoch. This epoch's suspensions may
// have been lifted since, and the remaining members may be too few to confirm the block that did so.
func (c *Core) isEpochSuperseded() bool {
	count := 0
	for member := range c.peers {
		if c.members.IsVoter(member) && c.peers[member].status.GetEpoch() > c.epoch.Number {
			count++
		}
	}
	return count > c.members.GetFaultCount()
}

func (c *Core) countStatuses() {
	for member := range c.peers {
		c.statuses[member] = c.peers[member].status
		if !c.IsCounted(member) {
			c.statuses[member] = nil
		}
	}
	c.updateLatencies()
}

// GetCountedStatuses returns the latest direct status of each member whose statements count, and
// nil for the others and for this replica. The caller does not change it.
func (c *Core) GetCountedStatuses() []*wire.Status { return c.statuses }

// GetPeerStatus returns a member's latest direct status, or nil, and its round trip time.
func (c *Core) GetPeerStatus(member int) (*wire.Status, time.Duration) {
	return c.peers[member].status, c.peers[member].getRoundTrip()
}

// FindKthHighest returns the highest number that k members directly state or exceed, counting
// ownValue for this replica, or 0 if fewer than k have stated anything.
func (c *Core) FindKthHighest(k int, ownValue uint64, getValue func(*wire.Status) uint64) uint64 {
	var buffer [wire.MaxMemberCount]uint64
	values := buffer[:len(c.statuses)]
	for member, status := range c.statuses {
		if status != nil {
			values[member] = getValue(status)
		}
	}
	if c.IsCounted(c.Self) {
		values[c.Self] = ownValue
	}
	return orderstat.SelectKthHighest(values, k)
}

// IterateDurableStatuses yields the counted members and their statuses, with own for this replica, for a step that
// relies on their remembering what they state. It omits other members in recovery (C5), because their right disks may
// come back without that. One that only distrusts its key must count: a liar can cause that with retired keys.
func (c *Core) IterateDurableStatuses(own *wire.Status) iter.Seq2[int, *wire.Status] {
	return func(yield func(int, *wire.Status) bool) {
		for member, status := range c.statuses {
			if member == c.Self && c.IsCounted(member) {
				status = own
			}
			if status != nil && !status.IsDiskInDoubt && !yield(member, status) {
				return
			}
		}
	}
}

// findQuorumView returns the highest view that q members of IterateDurableStatuses request or exceed.
func (c *Core) findQuorumView() uint64 {
	var buffer [wire.MaxMemberCount]uint64
	views := buffer[:len(c.statuses)]
	for member, status := range c.IterateDurableStatuses(&wire.Status{RequestedView: c.GetRequestedView()}) {
		views[member] = status.RequestedView
	}
	return orderstat.SelectKthHighest(views, c.members.GetQuorumSize())
}

// HasTip reports whether the replica needs no NEW-VIEW for its epoch and view.
func (c *Core) HasTip() bool { return c.voting.hasTip }

// TakeVerificationTime returns the longest verification among the proposals that the replica has
// prepared since the previous call (V4). Other messages do not count, because a Byzantine member could
// send costly ones to raise the timeout without ordering anything.
func (c *Core) TakeVerificationTime() time.Duration {
	verificationTime := c.verificationTime
	c.verificationTime = 0
	return verificationTime
}

func (p *peer) getRoundTrip() time.Duration {
	var buffer [roundTripSampleCount]time.Duration
	samples := append(buffer[:0], p.roundTrips...)
	return orderstat.SelectKthLowest(samples, (len(samples)+1)/2)
}

// rememberVote returns the message for a vote, and keeps it for resending.
func (c *Core) rememberVote(vote *wire.Vote, primarySignature []byte) *wire.PeerMessage {
	message := &wire.PeerMessage{Body: &wire.PeerMessage_Commit{Commit: vote}}
	if vote.Ballot.Phase == wire.Phase_PHASE_PREPARE {
		message.Body = &wire.PeerMessage_Prepare{Prepare: &wire.Prepare{Vote: vote, PrimarySignature: primarySignature}}
	}
	votes := c.round.sentVotes
	c.round.sentVotes = append(votes[max(0, len(votes)+1-holdBlockCount):], sentVote{sequence: vote.Ballot.Sequence, sendTime: c.Clock.Now, message: message})
	return message
}

// resendMissingMessages sends a member that makes no progress what it may have missed (O7).
func (c *Core) resendMissingMessages(member int) {
	receiver := &c.peers[member]
	status := receiver.status
	stallTime := c.Clock.Now.Sub(receiver.resendTime)
	if status.Epoch != c.epoch.Number || status.View != c.voting.view || stallTime < c.GetResendInterval() || c.Clock.Now.Before(receiver.resendEnd) ||
		len(c.Outbox.deferred) > deferredActionCount {
		return
	}
	var messages []*wire.PeerMessage
	switch {
	case status.HasTip:
	case c.round.newView != nil:
		messages = append(messages, wrapNewView(c.round.newView))
	case c.round.viewChange != nil && member == c.getPrimary():
		messages = append(messages, c.round.viewChange)
	}
	// A member needs votes for its own committed block only if that is a tip which others have yet
	// to commit. Then heartbeats have stopped too.
	firstSequence := status.CommittedSequence + 1
	if stallTime > c.getHeartbeatInterval()+c.GetResendInterval() {
		firstSequence--
	}
	if status.LogFetchSequence > status.CommittedSequence {
		firstSequence = status.LogFetchSequence + 1
	}
	for _, vote := range c.round.sentVotes {
		// A recent vote may have crossed the status in transit, so it is resent only behind an older message.
		isDue := len(messages) > 0 || c.Clock.Now.Sub(vote.sendTime) >= c.GetResendInterval()/2
		if isDue && vote.sequence >= firstSequence && vote.sequence-firstSequence < holdBlockCount {
			messages = append(messages, vote.message)
		}
	}
	if len(messages) > 0 {
		receiver.resendTime, receiver.resendEnd = c.Clock.Now, c.Clock.Now.Add(time.Duration(len(messages))*resendSpacing)
		c.sendAfterSync(member, messages...)
	}
}

func (c *Core) sendAfterSync(member int, messages ...*wire.PeerMessage) {
	c.Outbox.RunAfterSync(func() {
		for _, message := range messages {
			c.Outbox.Send(member, message)
		}
	})
}
