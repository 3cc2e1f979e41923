package consensus

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/pacemaker"
)

// A large message can take longer on a slow link than every timeout that derives from round trips (O9).
const (
	// MinTransferRate is the least rate of a member's link, in bytes per second, at which a transfer suspends a timeout.
	MinTransferRate = 128 << 10
	// linkShareCount is how many transfers may share that rate. A gateway's copy of a request crosses the link beside
	// the block that a backup fetches for its lack, and a transfer that did not count would cause a further one.
	linkShareCount = 4
	// maxTransferGap is how long bytes that arrived faster than that rate cover a pause.
	maxTransferGap = time.Second
	// smallMessageBytes take no longer than a round trip.
	smallMessageBytes = 32 << 10
)

// primaryTransfers tracks the large messages between this replica and the primary of its view.
type primaryTransfers struct {
	// The first and the latest bytes of the primary's incomplete proposal arrived at these times, or both are zero.
	startTime, progressTime time.Time
	// sender sent the latest of those bytes. It is the primary, or a member that this replica has asked for a block.
	sender int
	// forwardEnd is when the requests that this replica has forwarded must have arrived.
	forwardEnd time.Time
	// hasForwardedBytes reports that this replica has forwarded a large message, and not only digests.
	hasForwardedBytes bool
	// isSmallRequestDelayed is the latest result of Core.hasDelayedSmallRequest.
	isSmallRequestDelayed bool
}

func computeTransferTime(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / MinTransferRate
}

// HandleArrivingBytes takes byteCount further bytes of a member's incomplete message.
func (c *Core) HandleArrivingBytes(member, byteCount int) {
	c.advancePacemaker()
	sender, transfers, now := &c.peers[member], &c.monitor.transfers, c.Clock.Now
	wasIdle := now.Sub(c.peers[transfers.sender].transferEnd) > maxTransferGap
	coveredTime := max(0, sender.transferEnd.Sub(now)) + computeTransferTime(linkShareCount*byteCount)
	sender.transferEnd = now.Add(min(coveredTime, maxTransferGap))
	if member == c.getPrimary() {
		sender.messageTime = c.Clock.getRunningTime()
	} else if !slices.ContainsFunc(c.fetches, func(entry *fetch) bool { return entry.askedSources.Has(member) }) {
		return
	}
	if transfers.startTime.IsZero() || wasIdle {
		transfers.startTime = now
	}
	transfers.progressTime, transfers.sender = now, member
}

// IsAwaitingResponse reports whether the response to a request of sendTime may still be on its way: timeout has
// not passed, or the source's bytes are arriving. A source that trickles them gains at most pacemaker.MaxTimeout.
func (c *Core) IsAwaitingResponse(source int, sendTime time.Time, timeout time.Duration) bool {
	return !c.Clock.IsDue(sendTime.Add(timeout)) || c.IsTransferring(source) && !c.Clock.IsDue(sendTime.Add(timeout+pacemaker.MaxTimeout))
}

// IsTransferring reports that a large message of member is arriving.
func (c *Core) IsTransferring(member int) bool { return !c.Clock.IsDue(c.peers[member].transferEnd) }

// IsReceivingProposal reports that a large message of the primary, or a fetched block, is arriving within
// its allowance.
func (c *Core) IsReceivingProposal() bool {
	return c.isBlockArriving() && c.pacemaker.IsTransferAllowed(c.getTransferAllowance())
}

func (c *Core) isBlockArriving() bool {
	return !c.monitor.transfers.startTime.IsZero() && c.IsTransferring(c.monitor.transfers.sender)
}

// GetProposalTransferTime returns how long that message has taken so far. A replica states it as it does a slow
// disk, so that those that already have the proposal wait for a quorum to receive it (V4).
func (c *Core) GetProposalTransferTime() time.Duration {
	if !c.IsReceivingProposal() {
		return 0
	}
	return c.monitor.transfers.progressTime.Sub(c.monitor.transfers.startTime)
}

func (c *Core) recordForwardedBytes(byteCount int) {
	if transfers := &c.monitor.transfers; byteCount > smallMessageBytes {
		transfers.hasForwardedBytes = true
		transfers.forwardEnd = c.Clock.Now.Add(max(0, transfers.forwardEnd.Sub(c.Clock.Now)) + computeTransferTime(byteCount))
	}
}

// isForwardInTransit reports that the primary states that it is receiving the forwarded requests, and may well be.
func (c *Core) isForwardInTransit() bool {
	return c.peers[c.getPrimary()].status.GetIsReceiving() && c.Clock.Now.Before(c.monitor.transfers.forwardEnd)
}

// getTransferAllowance returns for how long a transfer from or to the primary stops the pacemaker, or 0 if there
// is none. A Byzantine primary can imitate a slow link, so only the bytes of requests that this replica holds count.
func (c *Core) getTransferAllowance() time.Duration {
	switch {
	case !c.isBlockArriving() && !c.isForwardInTransit():
		return 0
	case len(c.queue.entries) == 0:
		return pacemaker.MaxTransferTime // No write waits.
	case c.monitor.transfers.isSmallRequestDelayed:
		return computeTransferTime(smallMessageBytes)
	case !c.monitor.transfers.hasForwardedBytes:
		return computeTransferTime(smallMessageBytes + c.queue.largeRequestBytes)
	default:
		return computeTransferTime(smallMessageBytes + 2*c.queue.largeRequestBytes) // To the primary and back.
	}
}

// hasDelayedSmallRequest reports that a small request has waited for a timeout during a transfer. A proposal omits
// the large requests that this replica holds (O10), so they explain only their own delay.
func (c *Core) hasDelayedSmallRequest() bool {
	if c.queue.largeRequestBytes == 0 || c.getTransferAllowance() == 0 {
		return false
	}
	cutoffTime := c.Clock.Now.Add(-pacemaker.ComputeTimeout(c.pacemaker.MinRoundTrip))
	for _, entry := range c.queue.entries {
		if entry.getLargeBytes() == 0 && entry.isWaiting() && entry.arrivalTime.Before(cutoffTime) {
			return true
		}
	}
	return false
}
