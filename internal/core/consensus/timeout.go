package consensus

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

// timeoutState holds what the timeout derives from (V4).
type timeoutState struct {
	// These three are a quorum's. statedLatency is the sum of the current round trip and the disk latency.
	statedLatency, diskLatency, minRoundTrip time.Duration
	ownDiskLatency, maxDiskLatency           time.Duration
	// commitLatencies holds the latest times from this replica's PREPARE to the commit. They show how
	// fast the members that do vote are, whatever the others state. Their minimum ignores a single outage.
	commitLatencies [2]time.Duration
	// They are void after expiryTime, or a view that commits nothing would keep the timeout of an outage.
	expiryTime time.Time
	// sampledSequence, if not zero, was prepared at sampleTime.
	sampledSequence uint64
	sampleTime      time.Time
	// failedViewCount counts the recent views that timed out without a commit.
	failedViewCount int
	// hasReturned marks the members whose return has reset failedViewCount since commits last brought it to zero.
	hasReturned [wire.MaxMemberCount]bool
}

// isAbsent reports that a member cannot vote or is more than f views behind. status may be nil.
func (c *Core) isAbsent(status *wire.Status) bool {
	return !status.GetIsSynchronized() || status.IsRecovering || status.IsDiskStalled || status.View+uint64(c.members.GetFaultCount()) < c.voting.view
}

// handleReturn forgets the failed views, which the member's absence may explain. That happens once
// per member, so liars that leave and return cannot keep the timeout from growing.
func (t *timeoutState) handleReturn(member int) {
	if t.failedViewCount > 0 && !t.hasReturned[member] {
		t.failedViewCount, t.hasReturned[member] = 0, true
	}
}

// SetDiskLatency sets how long this replica currently takes to sync or execute a block.
func (c *Core) SetDiskLatency(latency time.Duration) {
	c.timeout.ownDiskLatency = latency
	c.updateLatency()
}

func (c *Core) updateLatency() {
	state := &c.timeout
	getDiskLatency := func(member int) time.Duration {
		return min(max(time.Duration(c.statuses[member].DiskLatencyNs), 0), maxTimeout)
	}
	state.maxDiskLatency = state.ownDiskLatency
	for member, status := range c.statuses {
		if status != nil {
			state.maxDiskLatency = max(state.maxDiskLatency, getDiskLatency(member))
		}
	}
	state.diskLatency = c.selectQuorumLatency(state.ownDiskLatency, getDiskLatency)
	state.statedLatency = c.selectQuorumLatency(state.ownDiskLatency, func(member int) time.Duration {
		return min(c.peers[member].getRoundTrip(), maxTimeout) + getDiskLatency(member)
	})
	state.minRoundTrip = c.selectQuorumLatency(0, func(member int) time.Duration { return c.peers[member].minRoundTrip })
}

// selectQuorumLatency returns the q-th smallest latency, or 0 if fewer members have sent a status. f
// members can move it only among the values of correct members.
func (c *Core) selectQuorumLatency(ownLatency time.Duration, getLatency func(member int) time.Duration) time.Duration {
	var buffer [wire.MaxMemberCount]time.Duration
	latencies := append(buffer[:0], ownLatency)
	for member, status := range c.statuses {
		if status != nil {
			latencies = append(latencies, getLatency(member))
		}
	}
	if len(latencies) < c.members.GetQuorumSize() {
		return 0
	}
	slices.Sort(latencies)
	return min(latencies[c.members.GetQuorumSize()-1], maxTimeout)
}

func (c *Core) startCommitSample(sequence uint64) {
	if c.timeout.sampledSequence == 0 {
		c.timeout.sampledSequence, c.timeout.sampleTime = sequence, c.Clock.Now
	}
}

func (c *Core) finishCommitSample() {
	if state := &c.timeout; state.sampledSequence != 0 && state.sampledSequence <= c.head.Sequence {
		state.sampledSequence, state.commitLatencies = 0, [2]time.Duration{state.commitLatencies[1], c.Clock.Now.Sub(state.sampleTime)}
		state.expiryTime = c.Clock.Now.Add(3 * slices.Min(state.commitLatencies[:]))
		if state.failedViewCount == 0 {
			clear(state.hasReturned[:])
		}
		state.failedViewCount = max(0, state.failedViewCount-c.members.GetFaultCount()-1)
	}
}

// getLatency returns how long a quorum takes for one exchange and one sync. A commit takes two.
func (c *Core) getLatency() time.Duration {
	// If members that state fast disks do not vote, the quorum needs a slower one. The slowest disk counts as
	// far as both commit latencies confirm it, so a liar that states one cannot keep the timeout of an outage.
	state := &c.timeout
	latency := slices.Min(state.commitLatencies[:]) / 2
	switch {
	case c.Clock.Now.After(state.expiryTime.Add(maxTimeout)): // Else a primary that commits nothing could keep them.
		latency = 0
	case c.Clock.Now.After(state.expiryTime):
		latency = min(latency, state.maxDiskLatency)
	}
	return max(state.statedLatency, latency)
}

// GetMinRoundTrip returns a quorum's round trip without queueing, or 0 if it is not known.
func (c *Core) GetMinRoundTrip() time.Duration { return c.timeout.minRoundTrip }

// GetBaseTimeout returns how long a correct member may take for a few exchanges and syncs.
func (c *Core) GetBaseTimeout() time.Duration { return computeTimeout(c.getLatency()) }

func computeTimeout(latency time.Duration) time.Duration {
	return min(max(minTimeout, timeoutLatencies*latency), maxTimeout)
}

// GetTimeout returns how long the primary may take. It is four times longer after each f+1 failed views,
// because one of those had a correct primary, and up to sixteen times if a stated disk latency explains the failures.
func (c *Core) GetTimeout() time.Duration {
	timeout := c.GetBaseTimeout()
	for range c.timeout.failedViewCount / (c.members.GetFaultCount() + 1) {
		timeout = min(max(4*timeout, computeTimeout(c.timeout.maxDiskLatency)), 16*timeout, maxTimeout)
	}
	return timeout
}

// GetResendInterval returns how long to wait for a peer's answer before asking again.
func (c *Core) GetResendInterval() time.Duration { return c.GetBaseTimeout() * 2 / 5 }

// getFetchInterval is GetResendInterval without the commit latency. A commit can wait for a fetch, so a primary
// that withholds bodies would lengthen each by the other.
func (c *Core) getFetchInterval() time.Duration {
	return computeTimeout(c.timeout.statedLatency) * 2 / 5
}
