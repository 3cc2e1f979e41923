package consensus

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/pacemaker"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// fetch is a missing block body that a proposal or a certificate names (O7).
type fetch struct {
	block Reference
	// source is the member to ask next.
	source int
	// awaitedSource was asked last, or is sending the run of blocks that this one continues.
	awaitedSource int
	// askedSources have been asked so far.
	askedSources quorum.MemberSet
	// The first request is sent at startTime; sendTime is that of the latest one.
	startTime, sendTime time.Time
	// isRequired reports that the next vote or commit waits for this body.
	isRequired bool
	// isParentOfFetched reports that a whole run of ancestors is probably missing.
	isParentOfFetched bool
	// compact is the proposal's form of the block while it lacks requests. Its first presentCount are at hand.
	compact            *operation.CompactBlock
	presentCount       int
	hasCompactProposal bool
	// hasFetchedBodies reports that compact includes the requests of a wire.MissingBodies.
	hasFetchedBodies bool
}

func (c *Core) findFetch(block Reference) *fetch {
	if index := slices.IndexFunc(c.fetches, func(entry *fetch) bool { return entry.block == block }); index >= 0 {
		return c.fetches[index]
	}
	return nil
}

func (c *Core) isWithinHold(sequence uint64) bool {
	return sequence > c.head.Sequence && sequence <= c.head.Sequence+holdBlockCount
}

// startFetch returns nil if the block is beyond what the replica holds.
func (c *Core) startFetch(block Reference, source int) *fetch {
	entry := c.findFetch(block)
	if entry == nil && c.isWithinHold(block.Sequence) {
		entry = &fetch{block: block, source: source, startTime: c.Clock.Now.Add(max(minFetchDelay, c.pacemaker.Disk))}
		c.fetches = append(c.fetches, entry)
	}
	return entry
}

func (c *Core) requireBlock(block Reference) {
	if entry := c.startFetch(block, c.fetchSource); entry != nil && !entry.isRequired {
		entry.isRequired = true
		if block == c.lastFetchedParent && !entry.hasCompactProposal {
			entry.isParentOfFetched = true
			if entry.startTime = c.Clock.Now; c.isReceivingAncestors {
				entry.awaitedSource, entry.sendTime = c.fetchSource, c.Clock.Now
			}
		}
	}
}

// abandonFetches moves on from a source that owes a required block. Its bytes can hold a request open for longer than
// a view lasts, so the next view must not begin with it again (O7).
func (c *Core) abandonFetches() {
	for _, entry := range c.fetches {
		if entry.isRequired && !entry.sendTime.IsZero() {
			c.fetchSource = (entry.awaitedSource + 1) % len(c.peers)
		}
	}
	c.fetches, c.isReceivingAncestors = nil, false
}

func (c *Core) hasRoomFor(entry *fetch) bool {
	if entry != nil && entry.isRequired {
		return c.blocks.unloggedBytes < 2*holdBytes
	}
	return c.blocks.unloggedBytes < holdBytes
}

func (c *Core) sendFetches() {
	c.fetches = slices.DeleteFunc(c.fetches, func(entry *fetch) bool {
		return entry.block.Sequence <= c.head.Sequence || c.blocks.get(entry.block) != nil
	})
	// Until f+1 members have stated their progress, the log's catch-up may be about to fetch the same blocks (O9).
	if len(c.fetches) == 0 ||
		c.FindKthHighest(c.GetConfirmationSize(), 0, func(*wire.Status) uint64 { return 1 }) == 0 {
		return
	}
	requestCount := 0
	for _, entry := range c.fetches {
		if !entry.sendTime.IsZero() {
			requestCount++
		}
	}
	for _, entry := range c.fetches {
		isFirstRequest := entry.sendTime.IsZero()
		if isFirstRequest && !entry.isRequired && !entry.hasCompactProposal && requestCount >= maxFetchCount {
			continue
		}
		// Until all correct members have reported, as after a start, Byzantine ones can set the disk latency.
		if latestTime := c.Clock.Now.Add(max(minFetchDelay, c.getBodyDelay())); entry.startTime.After(latestTime) {
			entry.startTime = latestTime
		}
		if !c.hasRoomFor(entry) || !c.Clock.IsDue(entry.startTime) || c.isBlockInTransit(entry) {
			continue
		}
		if isFirstRequest {
			requestCount++
			entry.startTime = c.Clock.Now
		}
		source := c.findReachableMember(entry.source)
		request := &wire.BlockRequest{Sequence: entry.block.Sequence, Digest: entry.block.Digest[:]}
		if entry.compact != nil {
			request.MissingIndexes, request.AcceptsMissingBodies = c.listMissingIndexes(entry.compact), isFirstRequest
		}
		if entry.isParentOfFetched {
			request.AncestorCount = uint32(entry.block.Sequence - c.head.Sequence - 1)
		}
		c.Outbox.Send(source, &wire.PeerMessage{Body: &wire.PeerMessage_BlockRequest{BlockRequest: request}})
		entry.source, entry.awaitedSource, entry.sendTime = source+1, source, c.Clock.Now
		entry.askedSources.Add(source)
		c.Clock.Schedule(c.getFetchInterval())
	}
}

// SetLogFetchSequence takes the last block that the caller is fetching from the log (C1), or 0.
func (c *Core) SetLogFetchSequence(sequence uint64) { c.logFetchSequence = sequence }

// isBlockInTransit reports that a request would probably duplicate what is on its way (O9).
func (c *Core) isBlockInTransit(entry *fetch) bool {
	if entry.block.Sequence <= c.logFetchSequence {
		return true
	}
	if entry.sendTime.IsZero() {
		// The primary's bytes can be the block's proposal only until that has arrived.
		isProposalAwaited := !entry.hasCompactProposal && c.pacemaker.IsTransferAllowed(pacemaker.MaxTransferTime)
		return isProposalAwaited && c.IsAwaitingResponse(c.getPrimary(), entry.startTime, 0)
	}
	// On a full link, a response begins to arrive only after the next member has been asked.
	for source := range entry.askedSources.All() {
		if c.IsAwaitingResponse(source, entry.startTime, 0) {
			return true
		}
	}
	return c.IsAwaitingResponse(entry.awaitedSource, entry.sendTime, c.getResponseTimeout(entry))
}

// getResponseTimeout returns how long the latest request of entry waits for its first bytes. A correct primary has the
// body of its compact proposal, and a second copy would halve its rate on a slow link, so that request waits longer.
func (c *Core) getResponseTimeout(entry *fetch) time.Duration {
	if entry.hasCompactProposal && entry.awaitedSource == c.getPrimary() && entry.sendTime.Equal(entry.startTime) {
		return 2 * c.getFetchInterval()
	}
	return c.getFetchInterval()
}

// findReachableMember returns the first other member, from start onward, that has sent a status.
func (c *Core) findReachableMember(start int) int {
	for offset := range c.peers {
		if member := (start + offset) % len(c.peers); c.statuses[member] != nil {
			return member
		}
	}
	return (c.Self + 1) % len(c.peers)
}

func (c *Core) handleFetchedBlock(member int, block *operation.Block) {
	reference := getBlockReference(block)
	entry := c.findFetch(reference)
	isExpected := entry != nil || reference == c.lastFetchedParent && c.isWithinHold(block.Sequence)
	if !isExpected || !c.hasRoomFor(entry) || !c.storeBlock(block) {
		c.keepSpareRequests(member, block)
		return
	}
	c.lastFetchedParent = Reference{Sequence: block.Sequence - 1, Digest: block.Parent}
	// A member that was not asked must not become the source of the parent, which it could then withhold (O7).
	if entry != nil && !entry.sendTime.IsZero() && entry.awaitedSource == member {
		c.fetchSource = member
	}
	// The rest of a run that was requested is on its way.
	c.isReceivingAncestors = member == c.fetchSource && (entry == nil || entry.isParentOfFetched)
}
