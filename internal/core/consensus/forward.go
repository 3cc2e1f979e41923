package consensus

import (
	"cmp"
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
	// The primary's copy of a large request may arrive one base timeout later for each queued backlogCostPerTimeout.
	// maxArrivalSkew bounds that wait, which a Byzantine primary gains too.
	backlogCostPerTimeout = 256 << 10
	maxArrivalSkew        = 2 * time.Second

	forwardScanInterval = 5 * time.Millisecond
)

// forwarder selects the requests that a backup forwards and times (V5).
type forwarder struct {
	// entries holds the unproposed requests that were forwarded, ordered by forwardStart.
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
func (c *Core) handleForward(member int, committedSequence uint64, message Message) {
	if !c.IsPrimary() || !c.IsCounted(member) {
		return
	}
	for _, request := range message.Requests {
		c.queue.addForwarded(member, request, committedSequence, c.Clock.Now)
	}
	missing := &wire.BodyRequest{}
	for _, digest := range message.RequestDigests {
		if entry := c.queue.entries[digest]; entry != nil {
			c.queue.addForwarded(member, entry.request, committedSequence, c.Clock.Now)
		} else if c.queue.isMissing(digest, committedSequence) {
			missing.Digests = append(missing.Digests, digest[:])
		}
	}
	if len(missing.Digests) > 0 {
		c.Outbox.Send(member, &wire.PeerMessage{Body: &wire.PeerMessage_BodyRequest{BodyRequest: missing}})
	}
}

// hasRoomForForward applies maxForwardedCost to all forwards but the most expensive one. A correct backup exceeds it
// only with its last, but a digest can overtake the body of an earlier request.
func (s *queueSource) hasRoomForForward(cost int) bool {
	if s.waitingCost < maxForwardedCost {
		return true
	}
	excessCost := s.waitingCost + cost - maxForwardedCost
	return slices.ContainsFunc(s.slots, func(slot *queueSlot) bool { return slot.entry.cost > excessCost })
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
	if c.signer == nil || c.IsPrimary() || !c.voting.hasTip {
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
	blockInterval := c.pacemaker.MinRoundTrip / blocksPerRoundTrip
	latestArrivalTime := c.Clock.Now.Add(-roundTrip - blockInterval - c.pacemaker.MinRoundTrip/4)
	// The sources take turns to be first, or a flood would keep the others' requests from being timed.
	for offset, first := 0, forwarder.nextSource; offset < len(c.queue.sources) && cost < maxForwardedCost; offset++ {
		index := (first + offset) % len(c.queue.sources)
		for _, slot := range c.queue.sources[index].slots {
			entry := slot.entry
			if cost >= maxForwardedCost {
				break
			}
			// A recent request can precede an older, larger one, and must not keep that one from being timed.
			hasWaited := ticks-entry.waitStart >= pacemaker.ForwardTicks && !entry.arrivalTime.After(latestArrivalTime)
			if entry.sendTime.IsZero() && hasWaited && (!entry.wasBodyRequested || !c.mayBeInTransit(entry)) {
				entry.forwardStart, forwarder.nextSource, cost = ticks, index+1, cost+entry.cost
				entry.hasSentBody, entry.wasInProposal = false, false
				forwarder.entries, due = append(forwarder.entries, entry), append(due, entry)
			}
		}
	}
	for _, entry := range due {
		entry.isBodyOffered = entry.getLargeBytes() > 0
	}
	c.sendForwards(due)
}

// mayBeInTransit reports a large request whose copy may still be on its way to the primary, interleaved with the other
// queued requests. The body would cross the link again, and be proposed before the other backups have it (O10).
func (c *Core) mayBeInTransit(entry *queueEntry) bool {
	backlogCost := max(c.queue.cost, entry.arrivalQueueCost)
	backlogTime := c.GetBaseTimeout() / backlogCostPerTimeout * time.Duration(backlogCost)
	arrivalSkew := min(backlogTime, computeTransferTime(entry.getLargeBytes()), maxArrivalSkew)
	return c.Clock.Now.Sub(entry.arrivalTime) < arrivalSkew
}

// sendForwards sends only the digest of each entry with isBodyOffered. The primary usually has the request from a
// gateway, and a copy from every backup would saturate its link during a bulk load.
func (c *Core) sendForwards(due []*queueEntry) {
	for entries := range slices.Chunk(due, MaxForwardRequestCount) {
		forward := &wire.Forward{CommittedSequence: c.executedSequence}
		for _, entry := range entries {
			entry.sendTime, entry.waitStart = c.Clock.Now, c.pacemaker.GetTicks()
			if entry.isBodyOffered {
				forward.Digests = append(forward.Digests, entry.request.Digest[:])
			} else {
				forward.Requests = append(forward.Requests, entry.request.Encoded)
			}
		}
		c.recordForwardedBytes(forward.SizeVT())
		c.Outbox.Send(c.getPrimary(), &wire.PeerMessage{Body: &wire.PeerMessage_Forward{Forward: forward}})
	}
}

// handleBodyRequest sends a body once for each forward of its digest, so a Byzantine primary causes no more traffic
// than whole forwards would.
func (c *Core) handleBodyRequest(member int, digests []wire.Digest) {
	if member != c.getPrimary() {
		return
	}
	var due []*queueEntry
	ticks := c.advancePacemaker()
	for _, digest := range digests {
		entry := c.queue.entries[digest]
		if entry == nil || !entry.isBodyOffered || entry.sendTime.IsZero() || !entry.isWaiting() {
			continue
		}
		entry.wasBodyRequested = true
		if !entry.hasSentBody && c.mayBeInTransit(entry) {
			entry.sendTime = time.Time{} // forwardRequests starts again if the request stays unproposed.
			continue
		}
		// The exchange must not count against a primary that a client has skipped.
		if !entry.hasSentBody {
			entry.forwardStart = min(ticks, entry.forwardStart+pacemaker.MaxBodyRequestTicks)
		}
		entry.isBodyOffered, entry.hasSentBody = false, true
		due = append(due, entry)
	}
	if len(due) > 0 {
		c.monitor.forwarder.sortEntries()
		c.sendForwards(due)
	}
}

// extendProposedForwards extends the deadline of each forwarded request in the primary's proposal, once. The proposal
// may wait for the bodies of other requests, which their clients have not sent to this replica (O10).
func (c *Core) extendProposedForwards(proposal Message) {
	if len(c.monitor.forwarder.entries) == 0 {
		return
	}
	extendDeadline := func(digest wire.Digest) {
		if entry := c.queue.entries[digest]; entry != nil && !entry.sendTime.IsZero() && !entry.wasInProposal {
			entry.forwardStart, entry.wasInProposal = entry.forwardStart+pacemaker.BodyFetchTicks, true
		}
	}
	var requests []*operation.Request
	if compact := proposal.CompactBlock; compact != nil {
		requests = compact.Requests
	} else {
		requests = proposal.Blocks[0].Requests
	}
	for index, request := range requests {
		if request != nil {
			extendDeadline(request.Digest)
		} else {
			extendDeadline(proposal.CompactBlock.Digests[index])
		}
	}
	c.monitor.forwarder.sortEntries()
}

func (f *forwarder) sortEntries() {
	slices.SortStableFunc(f.entries, func(first, second *queueEntry) int {
		return cmp.Compare(first.forwardStart, second.forwardStart)
	})
}
