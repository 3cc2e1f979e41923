package consensus

import (
	"time"

	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A backup forwards only the oldest requests of each queue, so forwarding adds little to an
// overloaded primary's work, and the primary can serve all of it promptly.
const (
	// MaxForwardRequestCount is the most requests that one Forward message holds.
	MaxForwardRequestCount = 16
	forwardBytes           = 256 << 10
)

// EnqueueRequest queues an admitted request of a company's client. It returns false if that
// company's queue is full.
func (c *Core) EnqueueRequest(company int, request *operation.Request) bool {
	kind := companyWrites
	if request.IsMembershipCommand() {
		kind = companyCommands
	}
	return company < len(c.peers) && c.queue.admit(kind, company, request, c.Clock.Now)
}

// EnqueueReplicaCommand queues a member's own INSTALL-KEYS, which its operators cannot crowd out.
func (c *Core) EnqueueReplicaCommand(member int, request *operation.Request) {
	c.queue.admit(replicaCommands, member, request, c.Clock.Now)
}

// handleForward queues forwarded requests without an admission check: the backup times them, so
// the primary must order them even if its own state would refuse them.
func (c *Core) handleForward(member int, committedSequence uint64, requests []*operation.Request) {
	if !c.isPrimary() || !c.members.IsVoter(member) {
		return
	}
	for _, request := range requests {
		c.queue.addForwarded(member, request, committedSequence, c.Clock.Now)
	}
}

// forwardRequests passes old requests to the primary and times them (V5).
func (c *Core) forwardRequests() {
	if !c.queue.hasWaitingRequests() {
		c.monitor.oldestForwardTime = time.Time{}
		return
	}
	if !c.Clock.IsDue(c.monitor.forwardScanTime) {
		return
	}
	c.monitor.oldestForwardTime = time.Time{}
	c.monitor.forwardScanTime = c.Clock.Schedule(forwardScanInterval)
	c.queue.removeExpired(c.Clock)
	if c.signer == nil || c.isPrimary() || !c.voting.hasTip {
		return
	}
	var oldest *queueEntry
	forwardedBytes := 0
	for _, source := range c.queue.sources {
		first, byteCount := c.forwardFromSource(source)
		forwardedBytes += byteCount
		if first != nil && (oldest == nil || first.forwardTime.Before(oldest.forwardTime)) {
			oldest = first
		}
	}
	if oldest != nil {
		c.monitor.oldestForwardTime = oldest.forwardTime
		c.checkCensorship(oldest, forwardedBytes)
	}
}

// forwardFromSource returns the source's first forwarded entry, or nil, and the size of all of them.
func (c *Core) forwardFromSource(source *queueSource) (first *queueEntry, byteCount int) {
	now := c.Clock.Now
	var requests [][]byte
	element := source.waiting.Front()
	for index := 0; element != nil && index < MaxForwardRequestCount && byteCount < forwardBytes; index, element = index+1, element.Next() {
		entry := element.Value.(*queueEntry)
		if now.Sub(entry.arrivalTime) < max(minForwardDelay, forwardLatencies*c.latency) {
			break
		}
		if entry.forwardTime.IsZero() {
			entry.forwardTime, entry.forwardBlockCount = now, c.monitor.blockCount
		}
		if now.Sub(entry.lastSendTime) >= c.GetResendInterval() {
			entry.lastSendTime = now
			requests = append(requests, entry.request.Encoded)
		}
		if first == nil {
			first = entry
		}
		byteCount += entry.getCost()
	}
	if len(requests) > 0 {
		forward := &wire.Forward{Requests: requests, CommittedSequence: c.executedSequence}
		c.Outbox.Send(c.getPrimary(), &wire.PeerMessage{Body: &wire.PeerMessage_Forward{Forward: forward}})
	}
	return first, byteCount
}
