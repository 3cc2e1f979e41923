package router

import (
	"time"

	"github.com/rivenmoor/heptad/internal/base/tokenbucket"
)

// A host cannot tell an overload from a faulty gateway, and its probes, dials, handshakes and attachments are load too.
// So they draw on one budget, which time refills at a rate below that of a host's requests. Each channel has its own
// part, so a Byzantine member cannot spend another's. The burst suffices to pass f Byzantine gateways and a company's.
const (
	maxRepairDebt = 32 * time.Second
	handshakeCost = 4 * time.Second
	// Probes have their own part, so that they and the other repairs cannot starve each other.
	maxProbeDebt = 16 * time.Second
	probeCost    = 2 * time.Second
	// Each channel pays connectionCost for a connection to a gateway.
	connectionCost = time.Second
	// An attachment after the loss of a route pays fragmentCost for each fragment that it repeats.
	fragmentCost      = 500 * time.Millisecond
	maxAttachmentCost = handshakeCost
)

// getBudgetTime returns when the channel may spend again.
func (c *memberChannel) getBudgetTime() time.Time {
	now := c.router.now
	return now.Add(c.budget.GetDebt(now) - maxRepairDebt)
}

// isBudgetSpent sets no timer.
func (c *memberChannel) isBudgetSpent() bool { return c.router.now.Before(c.getBudgetTime()) }

// hasBudget schedules the time at which it will return true.
func (c *memberChannel) hasBudget() bool { return c.router.isDue(c.getBudgetTime()) }

// getProbeBudgetTime returns when the channel may pay for a probe.
func (c *memberChannel) getProbeBudgetTime() time.Time {
	now := c.router.now
	return now.Add(c.probeBudget.GetDebt(now) - maxProbeDebt)
}

// chargeCost adds nothing to a spent budget, so that a channel never waits for more than one cost.
func (c *memberChannel) chargeCost(cost time.Duration) {
	if !c.isBudgetSpent() {
		c.budget.ChargeCost(c.router.now, cost)
	}
}

func (c *memberChannel) chargeAttachment() {
	c.chargeCost(min(time.Duration(c.stream.GetSentCount())*fragmentCost, maxAttachmentCost))
}

// chargeConnection takes a dial that has succeeded. One that fails has cost no server a handshake.
func (r *Router) chargeConnection() {
	for _, c := range r.channels {
		c.chargeCost(connectionCost)
	}
}

func (c *memberChannel) refillBudget() {
	c.budget, c.probeBudget = tokenbucket.Bucket{}, tokenbucket.Bucket{}
}

// refundQuickHandshake precedes the end of a route whose handshake, if any, has failed. A replica that is starting
// refuses at once, which shows no overload.
func (c *memberChannel) refundQuickHandshake(p *path) {
	if p.handshake != nil && c.router.now.Sub(p.handshake.startTime) < hedgeDelay {
		c.budget.RefundCost(handshakeCost)
	}
}

// isOnTime reports a reply to a record of sendTime that shows no overload.
func (c *memberChannel) isOnTime(sendTime time.Time) bool {
	return c.router.now.Sub(sendTime) < c.getRoundTrip()+lateMargin
}
