package consensus

import (
	"time"

	"github.com/rivenmoor/heptad/internal/base/orderstat"
	"github.com/rivenmoor/heptad/internal/core/pacemaker"
	"github.com/rivenmoor/heptad/internal/wire"
)

// isAbsent reports that a member cannot vote or is more than f views behind. status may be nil.
func (c *Core) isAbsent(status *wire.Status) bool {
	return !status.GetIsSynchronized() || status.IsRecovering || status.IsDiskStalled || status.View+uint64(c.members.GetFaultCount()) < c.voting.view
}

// SetDiskLatency sets how long this replica currently takes to sync or execute a block.
func (c *Core) SetDiskLatency(latency time.Duration) {
	c.diskLatency = latency
	c.updateLatencies()
}

func (c *Core) updateLatencies() {
	latencies := &c.pacemaker.Latencies
	getDiskLatency := func(member int) time.Duration {
		return min(max(time.Duration(c.statuses[member].DiskLatencyNs), 0), pacemaker.MaxTimeout)
	}
	latencies.MaxDisk = c.diskLatency
	for member, status := range c.statuses {
		if status != nil {
			latencies.MaxDisk = max(latencies.MaxDisk, getDiskLatency(member))
		}
	}
	latencies.Disk = c.selectQuorumLatency(c.diskLatency, getDiskLatency)
	latencies.Total = c.selectQuorumLatency(c.diskLatency, func(member int) time.Duration {
		return min(c.peers[member].getRoundTrip(), pacemaker.MaxTimeout) + getDiskLatency(member)
	})
	latencies.MinRoundTrip = c.selectQuorumLatency(0, func(member int) time.Duration { return c.peers[member].minRoundTrip })
}

// selectQuorumLatency returns the q-th smallest latency, or 0 if fewer members have sent a status.
func (c *Core) selectQuorumLatency(ownLatency time.Duration, getLatency func(member int) time.Duration) time.Duration {
	var buffer [wire.MaxMemberCount]time.Duration
	latencies := append(buffer[:0], ownLatency)
	for member, status := range c.statuses {
		if status != nil {
			latencies = append(latencies, getLatency(member))
		}
	}
	return min(orderstat.SelectKthLowest(latencies, c.members.GetQuorumSize()), pacemaker.MaxTimeout)
}

// GetMinRoundTrip returns a quorum's round trip without queueing, or 0 if it is not known.
func (c *Core) GetMinRoundTrip() time.Duration { return c.pacemaker.MinRoundTrip }

// GetBaseTimeout returns how long a correct member may take for a few exchanges and syncs.
func (c *Core) GetBaseTimeout() time.Duration { return c.pacemaker.GetBaseTimeout(c.Clock.Now) }

// GetTimeout returns how long the primary may take.
func (c *Core) GetTimeout() time.Duration { return c.pacemaker.GetTimeout(c.Clock.Now) }

// GetResendInterval returns how long to wait for a peer's answer before asking again.
func (c *Core) GetResendInterval() time.Duration { return c.GetBaseTimeout() * 2 / 5 }

// getFetchInterval is GetResendInterval without the commit latency. A commit can wait for a fetch, so a primary
// that withholds bodies would lengthen each by the other.
func (c *Core) getFetchInterval() time.Duration {
	return pacemaker.ComputeTimeout(c.pacemaker.Total) * 2 / 5
}
