package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// lateBlockCount is how many more late blocks than timely ones make a primary suspect.
const lateBlockCount = 3

// primaryMonitor decides whether to suspect the current view's primary (V4, V5). Its timers span
// epochs.
type primaryMonitor struct {
	// progressTime is the later of the last commit and the start of the view.
	progressTime time.Time
	hasProgress  bool
	// remainingCost is that of the writes that the last commit left in the queue.
	remainingCost int
	// fullBlockTime is when this replica last prepared a full block in this view.
	fullBlockTime time.Time
	// timeoutDoubles counts the consecutive views that committed nothing.
	timeoutDoubles int

	// A suspicion ends unless its cause persists. Otherwise unrelated suspicions of single members
	// would add up over time and depose a correct primary.
	causeTime      time.Time
	hasEquivocated bool

	// blockCount counts the proposals that this replica prepared; spareRoomTime is when it last
	// prepared one with room for another write.
	blockCount      uint64
	spareRoomTime   time.Time
	wasCommandBlock bool
	// lateScore rises with each late block and falls with each timely one.
	lateScore     int
	lateStartTime time.Time

	// oldestForwardTime is zero if the last scan found no forwarded request waiting.
	forwardScanTime, oldestForwardTime time.Time
}

func (m *primaryMonitor) recordProgress(now time.Time, remainingCost int) {
	m.progressTime, m.hasProgress, m.timeoutDoubles, m.remainingCost = now, true, 0, remainingCost
}

func (m *primaryMonitor) startView(now time.Time) {
	timeoutDoubles := 0
	if !m.hasProgress {
		timeoutDoubles = min(m.timeoutDoubles+1, maxTimeoutDoubles)
	}
	*m = primaryMonitor{progressTime: now, timeoutDoubles: timeoutDoubles}
}

func (c *Core) isSuspecting() bool {
	return c.monitor.hasEquivocated || !c.Clock.IsDue(c.monitor.causeTime.Add(max(minSuspicionPeriod, 2*c.GetTimeout())))
}

// GetBaseTimeout returns how long a correct member may take for a few exchanges and syncs.
func (c *Core) GetBaseTimeout() time.Duration {
	return min(max(minTimeout, timeoutLatencies*c.latency), maxBaseTimeout)
}

// GetTimeout returns how long the primary may take to commit a block.
func (c *Core) GetTimeout() time.Duration { return c.GetBaseTimeout() << c.monitor.timeoutDoubles }

func (c *Core) suspectPrimary(rule, reason string) {
	if !c.isSuspecting() {
		c.Outbox.Notify(NoticePrimarySuspected, c.getPrimary(), rule, fmt.Sprintf("view=%d: %s", c.voting.view, reason))
	}
	c.monitor.causeTime = c.Clock.Now
}

// monitorPrimary applies V4.
func (c *Core) monitorPrimary() {
	if c.signer == nil || c.isPrimary() {
		return
	}
	if !c.hasEnded && !c.CanCommit() {
		c.monitor.progressTime = c.Clock.Now // This replica is the one that does not keep up.
	}
	timeout := c.GetTimeout()
	switch {
	case len(c.queue.entries) == 0:
		timeout += heartbeatInterval
	// No latency sample covers the transfer of a block that has not arrived yet.
	case c.queue.getWriteCost() >= wire.FullBlockBytes:
		timeout += c.GetBaseTimeout()
	default:
		timeout += c.GetBaseTimeout() * time.Duration(min(c.monitor.remainingCost, wire.FullBlockBytes)) / wire.FullBlockBytes
	}
	primary := &c.peers[c.getPrimary()]
	switch {
	case primary.isDisconnected:
		c.suspectPrimary("V4", "its connection closed")
	case c.epoch.GetActiveKey(c.getPrimary()) == nil:
		c.suspectPrimary("V4", "it has no signing key")
	case primary.status.GetIsRecovering():
		c.suspectPrimary("V4", "it is recovering")
	case primary.status.GetIsLeaving() && slices.ContainsFunc(c.statuses, func(status *wire.Status) bool { return status != nil && !status.IsLeaving }):
		c.suspectPrimary("V4", "it is about to stop")
	// A member that failed together with the previous primary gets no timeout of its own.
	case !c.voting.hasTip && primary.status != nil && c.Clock.IsDue(primary.statusTime.Add(c.GetTimeout())):
		c.suspectPrimary("V4", "it has sent no status within the timeout")
	// The window bounds the full blocks without a commit, so a slow primary still has to commit one
	// for each restart of the timer.
	case c.Clock.IsDue(c.monitor.progressTime.Add(timeout)) && c.Clock.IsDue(c.monitor.fullBlockTime.Add(timeout)):
		c.suspectPrimary("V4", "no block was committed within the timeout")
	}
}

// observeProposal measures how long the requests of a valid proposal waited (V5). It judges by when
// the proposal arrived, because a loaded backup may prepare it much later.
func (c *Core) observeProposal(block *operation.Block, arrivalTime time.Time, isWindowEmpty bool) {
	monitor, now := &c.monitor, arrivalTime
	monitor.blockCount++
	if block.IsFull() {
		monitor.fullBlockTime = c.Clock.Now
	}
	// A correct primary proposes two blocks of commands in a row only if no write waits.
	hasSpareRoom := !block.IsFull() && (!block.HasMembershipCommands() || monitor.wasCommandBlock)
	monitor.wasCommandBlock = block.HasMembershipCommands()

	// waitTime is how long the primary was idle, or how long a request in a block with room waited.
	var waitTime time.Duration
	if isWindowEmpty && !monitor.oldestForwardTime.IsZero() {
		waitTime = min(now.Sub(monitor.progressTime), now.Sub(monitor.oldestForwardTime))
	}
	forwardTime, hasKnownRequest := c.queue.findFirstForwardTime(block)
	if hasSpareRoom {
		monitor.spareRoomTime = now
		if !forwardTime.IsZero() {
			waitTime = max(waitTime, now.Sub(forwardTime))
		}
	}
	switch {
	case waitTime > max(minLateThreshold, lateLatencies*c.latency):
		if monitor.lateScore == 0 {
			monitor.lateStartTime = now
		}
		monitor.lateScore = min(monitor.lateScore+1, 2*lateBlockCount)
		if monitor.lateScore >= lateBlockCount && now.Sub(monitor.lateStartTime) > c.GetTimeout() {
			c.suspectPrimary("V5", "it keeps proposing late")
		}
	case hasKnownRequest:
		monitor.lateScore = max(0, monitor.lateScore-1)
	}
}

// checkCensorship suspects a primary that had the time and the room to propose a forwarded request.
// forwardedBytes is the size of all requests that this replica has forwarded and not seen proposed.
func (c *Core) checkCensorship(entry *queueEntry, forwardedBytes int) {
	timeout := c.GetTimeout()
	if c.Clock.Now.Sub(entry.forwardTime) <= timeout {
		return
	}
	// The primary divides full blocks evenly among 2n queues, one of which holds what this replica
	// forwarded, and every second block may hold membership commands. Each queue may overshoot its
	// share by one request, and a window of blocks may predate the forwarding.
	fairBlockCount := windowBlockCount + 4*len(c.peers)*(1+(forwardedBytes+wire.MaxRequestBytes)/wire.FullBlockBytes)
	switch {
	case c.monitor.spareRoomTime.After(entry.forwardTime.Add(timeout)):
		c.suspectPrimary("V5", "it omits a forwarded request from blocks with room")
	case c.monitor.blockCount-entry.forwardBlockCount > uint64(fairBlockCount):
		c.suspectPrimary("V5", "forwarded requests get less than their share of full blocks")
	}
}

func (c *Core) handleEquivocation(member int, proof *wire.Equivocation) {
	first, second := proof.GetFirst(), proof.GetSecond()
	if c.monitor.hasEquivocated || first.GetBallot().GetEpoch() != c.epoch.Number || first.GetBallot().GetView() != c.voting.view ||
		!c.verifyVote(member, first, wire.Phase_PHASE_PREPARE) || !c.verifyVote(member, second, wire.Phase_PHASE_PREPARE) {
		return
	}
	if int(first.Member) != c.getPrimary() || second.Member != first.Member ||
		compareSigningOrder(first.Ballot, second.Ballot) != 0 || getBallotBlock(first.Ballot) == getBallotBlock(second.Ballot) {
		c.Outbox.Reject(member, "V4", errors.New("the votes are not two conflicting proposals of the primary"))
		return
	}
	c.reportEquivocation(&wire.PeerMessage{Body: &wire.PeerMessage_Equivocation{Equivocation: &wire.Equivocation{First: copyVote(first), Second: copyVote(second)}}})
}

// reportEquivocation suspects the primary for the rest of its view and passes the proof on (V4).
func (c *Core) reportEquivocation(proof ...*wire.PeerMessage) {
	c.monitor.hasEquivocated = true
	c.Outbox.Notify(NoticeEquivocation, c.getPrimary(), "V4", fmt.Sprintf("it signed conflicting proposals in epoch=%d view=%d", c.epoch.Number, c.voting.view))
	notice := &c.Outbox.Notices[len(c.Outbox.Notices)-1]
	notice.Proof, notice.SignerKey = buildEquivocationProof(proof), string(c.epoch.GetActiveKey(c.getPrimary()))
	for _, message := range proof {
		c.Outbox.broadcastAfterSync(message)
	}
}
