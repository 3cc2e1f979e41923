package consensus

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/pacemaker"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// MaxForwardRequestCount is the most requests that one Forward message holds.
	MaxForwardRequestCount = 16
	// A backup forwards no further request while maxForwardedCost is unproposed. So forwarding adds
	// little to an overloaded primary's work, and the primary can serve all of it promptly.
	maxForwardedCost = operation.FullBlockCost / 2

	forwardScanInterval = 5 * time.Millisecond
)

// forwarder selects the requests that a backup forwards and times (V5).
type forwarder struct {
	// entries holds the unproposed requests that were forwarded, oldest first.
	entries    []*queueEntry
	nextSource int
	scanTime   time.Time
}

// EnqueueRequest queues an admitted request that a gateway of gatewayCompany has delivered. It returns false if the
// signer's share of its company's queue is full.
func (c *Core) EnqueueRequest(signer *membership.Identity, gatewayCompany int, request *operation.Request) bool {
	kind := companyWrites
	if request.IsMembershipCommand() {
		kind = companyCommands
	} else if signer.Role == pki.RoleOperator && request.IsRevocation() {
		kind = companyRevocations
	}
	return signer.Member < len(c.peers) && c.queue.admit(c.queue.getSource(kind, signer.Member), signer.ID, gatewayCompany, request, c.Clock.Now, c.advancePacemaker())
}

// EnqueueReplicaCommand queues a member's own INSTALL-KEYS, which its operators cannot crowd out.
func (c *Core) EnqueueReplicaCommand(member int, request *operation.Request) {
	c.queue.admit(c.queue.getSource(replicaCommands, member), "", member, request, c.Clock.Now, c.advancePacemaker())
}

// handleForward queues forwarded requests without an admission check: the backup times them, so
// the primary must order them even if its own state would refuse them.
func (c *Core) handleForward(member int, committedSequence uint64, requests []*operation.Request) {
	if !c.isPrimary() || !c.IsCounted(member) {
		return
	}
	for _, request := range requests {
		c.queue.addForwarded(member, request, committedSequence, c.Clock.Now)
	}
}

// forwardRequests passes the requests that stay unproposed to the primary, and times them (V5).
func (c *Core) forwardRequests() {
	forwarder, ticks := &c.monitor.forwarder, c.pacemaker.GetTicks()
	forwarder.entries = slices.DeleteFunc(forwarder.entries, func(entry *queueEntry) bool { return !entry.isWaiting() || entry.sendTime.IsZero() })
	if len(forwarder.entries) == 0 {
		c.monitor.transfers.forwardEnd = time.Time{}
	}
	if len(c.queue.entries) == 0 || !c.Clock.IsDue(forwarder.scanTime) {
		return
	}
	forwarder.scanTime = c.Clock.Schedule(forwardScanInterval)
	c.queue.removeExpired(c.Clock)
	if c.signer == nil || c.isPrimary() || !c.voting.hasTip {
		return
	}
	c.monitor.transfers.isSmallRequestDelayed = c.hasDelayedSmallRequest()
	var due []*queueEntry
	cost, resendInterval := 0, c.GetResendInterval()
	isInTransit := c.isForwardInTransit() || c.IsReceivingProposal()
	for _, entry := range forwarder.entries {
		// The pacemaker's clock is slow during an overload, when a resend would only add to it.
		if cost += entry.cost; c.Clock.Now.Sub(entry.sendTime) >= resendInterval && ticks-entry.waitStart >= pacemaker.ForwardTicks && !isInTransit {
			due = append(due, entry)
		}
	}
	// A distant primary's proposal needs a round trip. The quorum's bounds what a Byzantine one gains by slow echoes.
	roundTrip := min(c.peers[c.getPrimary()].minRoundTrip, 2*c.pacemaker.MinRoundTrip)
	latestArrivalTime := c.Clock.Now.Add(-roundTrip - c.pacemaker.MinRoundTrip/2)
	// The sources take turns to be first, or a flood would keep the others' requests from being timed.
	for offset, first := 0, forwarder.nextSource; offset < len(c.queue.sources) && cost < maxForwardedCost; offset++ {
		index := (first + offset) % len(c.queue.sources)
		for _, slot := range c.queue.sources[index].slots {
			entry := slot.entry
			if cost >= maxForwardedCost {
				break
			}
			// A recent request can precede an older, larger one, and must not keep that one from being timed.
			if entry.sendTime.IsZero() && ticks-entry.waitStart >= pacemaker.ForwardTicks && !entry.arrivalTime.After(latestArrivalTime) {
				entry.forwardStart, forwarder.nextSource, cost = ticks, index+1, cost+entry.cost
				forwarder.entries, due = append(forwarder.entries, entry), append(due, entry)
			}
		}
	}
	for entries := range slices.Chunk(due, MaxForwardRequestCount) {
		forward := &wire.Forward{CommittedSequence: c.executedSequence}
		for _, entry := range entries {
			entry.sendTime, entry.waitStart = c.Clock.Now, ticks
			forward.Requests = append(forward.Requests, entry.request.Encoded)
		}
		c.recordForwardedBytes(forward.SizeVT())
		c.Outbox.Send(c.getPrimary(), &wire.PeerMessage{Body: &wire.PeerMessage_Forward{Forward: forward}})
	}
}
