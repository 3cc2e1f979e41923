package consensus

import (
	"time"

	"github.com/rivenmoor/heptad/internal/core/pacemaker"
	"github.com/rivenmoor/heptad/internal/wire"
)

// silenceTimeouts covers the pauses of a process that is short of CPU.
const silenceTimeouts = 4

// getSilence returns the running time since the latest status or vote of member.
func (c *Core) getSilence(member int) time.Duration {
	return c.Clock.getRunningTime() - c.peers[member].messageTime
}

// getMaxPrimarySilence returns after what silence the primary has failed, whatever the pacemaker's bottleneck.
func (c *Core) getMaxPrimarySilence() time.Duration {
	primary, timeout := &c.peers[c.getPrimary()], c.GetTimeout()
	switch {
	case primary.hasSentStatus && c.pacemaker.IsInclusionOverdue():
		return timeout * 3 / 4 // The notice must not report a failed primary as a censor.
	case primary.status == nil:
		return c.GetBaseTimeout() + IdleStatusInterval
	case !c.voting.hasTip:
		return timeout + c.getIdleStatusDelay() // It may have failed together with the previous primary.
	case c.isSaturated():
		return silenceTimeouts * timeout
	default:
		return max(timeout+c.getIdleStatusDelay(), silenceTimeouts*pacemaker.MinTimeout)
	}
}

// getIdleStatusDelay returns how much longer correct members are silent because they have nothing to order.
func (c *Core) getIdleStatusDelay() time.Duration {
	if len(c.queue.entries) > 0 {
		return 0
	}
	return IdleStatusInterval
}

// GetUnreachableMembers returns the bit set of the members that this replica reports as unreachable (V1). A report
// alone has no effect, so it can precede the timeout, and a quorum has made it when the first member suspects the primary.
func (c *Core) GetUnreachableMembers() (members uint64) {
	maxSilence := max(c.GetTimeout()/4, pacemaker.MinTimeout*3/4) + c.getIdleStatusDelay()
	for member := range c.peers {
		if member != c.Self && (c.peers[member].isDisconnected || c.getSilence(member) >= maxSilence) {
			members |= 1 << member
		}
	}
	return members
}

// findNextView returns the first later view whose primary is not reported as unreachable by q members. Those
// include f+1 correct ones, so Byzantine members cannot have a reachable member skipped. At most f are skipped.
func (c *Core) findNextView() uint64 {
	view, ownReport := c.voting.view+1, c.GetUnreachableMembers()
	for range c.members.GetFaultCount() {
		primary := c.epoch.GetPrimary(view)
		getReport := func(status *wire.Status) uint64 { return status.UnreachableMembers >> primary & 1 }
		if primary == c.Self || c.FindKthHighest(c.members.GetQuorumSize(), ownReport>>primary&1, getReport) == 0 {
			break
		}
		view++
	}
	return view
}
