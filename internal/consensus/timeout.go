package consensus

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

// timeoutState holds what the timeout derives from (V4).
type timeoutState struct {
	// statedLatency is the q-th smallest sum of round trip and disk latency, and diskLatency the q-th
	// smallest of the latter alone. f members can move them only among the values of correct members.
	statedLatency, diskLatency time.Duration
	ownDiskLatency             time.Duration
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
}

// SetDiskLatency sets how long this replica currently takes to sync or execute a block.
func (c *Core) SetDiskLatency(latency time.Duration) {
	c.timeout.ownDiskLatency = latency
	c.updateLatency()
}

func (c *Core) updateLatency() {
	var buffers [2][wire.MaxMemberCount]time.Duration
	ownLatency := min(c.timeout.ownDiskLatency, maxTimeout)
	latencies, diskLatencies := append(buffers[0][:0], ownLatency), append(buffers[1][:0], ownLatency)
	for member, status := range c.statuses {
		if status != nil {
			diskLatency := min(max(time.Duration(status.DiskLatencyNs), 0), maxTimeout)
			latencies, diskLatencies = append(latencies, min(c.peers[member].getRoundTrip(), maxTimeout)+diskLatency), append(diskLatencies, diskLatency)
		}
	}
	c.timeout.statedLatency, c.timeout.diskLatency = 0, 0
	if quorumSize := c.members.GetQuorumSize(); len(latencies) >= quorumSize {
		slices.Sort(latencies)
		slices.Sort(diskLatencies)
		c.timeout.statedLatency, c.timeout.diskLatency = latencies[quorumSize-1], diskLatencies[quorumSize-1]
	}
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
		state.failedViewCount = max(0, state.failedViewCount-c.members.GetFaultCount()-1)
	}
}

// getLatency returns how long a quorum takes for one exchange and one sync. A commit takes two.
func (c *Core) getLatency() time.Duration {
	if c.Clock.Now.After(c.timeout.expiryTime) {
		return c.timeout.statedLatency
	}
	return max(c.timeout.statedLatency, slices.Min(c.timeout.commitLatencies[:])/2)
}

// GetBaseTimeout returns how long a correct member may take for a few exchanges and syncs.
func (c *Core) GetBaseTimeout() time.Duration {
	return min(max(minTimeout, timeoutLatencies*c.getLatency()), maxTimeout)
}

// GetTimeout returns how long the primary may take. It is four times longer after each f+1 failed views,
// because one of those had a correct primary.
func (c *Core) GetTimeout() time.Duration {
	timeout := c.GetBaseTimeout()
	for range c.timeout.failedViewCount / (c.members.GetFaultCount() + 1) {
		timeout = min(4*timeout, maxTimeout)
	}
	return timeout
}

// GetResendInterval returns how long to wait for a peer's answer before asking again.
func (c *Core) GetResendInterval() time.Duration { return c.GetBaseTimeout() * 2 / 5 }
