package consensus

import (
	"time"

	"github.com/rivenmoor/heptad/internal/base/tokenbucket"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Every replica receives each request from a gateway, so a proposal names its requests by digest (O10).
const (
	// maxWholeBlockBytes fit into one packet, so a digest would save none.
	maxWholeBlockBytes = 1200

	// After a backup's fetch, it gets the bodies of the same gateway company for a period. That doubles if the next
	// fetch follows its end within inlineMemory or its own length.
	minInlinePeriod = 250 * time.Millisecond
	maxInlinePeriod = time.Minute
	inlineMemory    = 4 * time.Second
	// All periods end when their bodies exceed inlineBytesPerSecond by a burst of inlineBurstTime. Busy backups admit
	// some request late every few seconds, so the primary would otherwise send every body to all of them
	// (journal/consensus/3040-the-primary-sent-every-body.md).
	inlineBytesPerSecond = 16 << 20
	inlineBurstTime      = time.Second

	// minBodyDelay is how much later than at the primary a busy backup may admit a request.
	minBodyDelay = 10 * time.Millisecond
)

// inlinePolicy decides which bodies a primary sends to which backup.
type inlinePolicy struct {
	periods map[deliveryPath]inlinePeriod
	budget  tokenbucket.Bucket
	// recentBlocks is indexed by sequence number modulo its length. A fetch can arrive after the commit.
	recentBlocks [holdBlockCount]proposedBlock
}

type deliveryPath struct{ gatewayCompany, backup int }

type inlinePeriod struct {
	length  time.Duration
	endTime time.Time
}

type proposedBlock struct {
	digest wire.Digest
	// gatewayCompanies holds the company that delivered each request to the primary.
	gatewayCompanies []uint8
}

func (p *inlinePolicy) startPeriod(path deliveryPath, now time.Time) {
	previous := p.periods[path]
	if now.Before(previous.endTime) { // The block was proposed before that period.
		return
	}
	length := minInlinePeriod
	if now.Sub(previous.endTime) < max(inlineMemory, previous.length) {
		length = min(2*previous.length, maxInlinePeriod)
	}
	if p.periods == nil {
		p.periods = map[deliveryPath]inlinePeriod{}
	}
	p.periods[path] = inlinePeriod{length: length, endTime: now.Add(length)}
}

// HandleMissingBodies takes the indexes of the requests for whose lack backup fetches block.
func (c *Core) HandleMissingBodies(backup int, block Reference, missingIndexes []uint32) {
	proposed := &c.inline.recentBlocks[block.Sequence%holdBlockCount]
	if proposed.digest != block.Digest {
		return
	}
	for _, index := range missingIndexes[:min(len(missingIndexes), len(proposed.gatewayCompanies))] {
		if index < uint32(len(proposed.gatewayCompanies)) {
			c.inline.startPeriod(deliveryPath{gatewayCompany: int(proposed.gatewayCompanies[index]), backup: backup}, c.Clock.Now)
		}
	}
}

// proposalEncoder builds each backup's message for one block. Backups that get the same bodies share one.
type proposalEncoder struct {
	vote             *wire.Vote
	block            *operation.Block
	gatewayCompanies []uint8
	// messages is keyed by the gateway companies whose requests are omitted.
	messages map[quorum.MemberSet]*wire.PeerMessage
}

// newProposalEncoder takes a block whose requests are all queued.
func (c *Core) newProposalEncoder(vote *wire.Vote, block *operation.Block) *proposalEncoder {
	companies := make([]uint8, len(block.Requests))
	for index, request := range block.Requests {
		companies[index] = uint8(c.queue.entries[request.Digest].gatewayCompany)
	}
	if c.inline.budget.GetDebt(c.Clock.Now) > inlineBurstTime {
		clear(c.inline.periods)
	}
	c.inline.recentBlocks[block.Sequence%holdBlockCount] = proposedBlock{digest: block.Digest, gatewayCompanies: companies}
	return &proposalEncoder{vote: vote, block: block, gatewayCompanies: companies, messages: map[quorum.MemberSet]*wire.PeerMessage{}}
}

func (c *Core) encodeProposal(encoder *proposalEncoder, backup int) *wire.PeerMessage {
	block := encoder.block
	var checked, omitted quorum.MemberSet
	// Replicas' own commands pass no gateway, and a fetch would lengthen the pause that each membership block causes.
	if len(block.Encoded) > maxWholeBlockBytes && !block.HasMembershipCommands() {
		inlinedBytes := 0
		for index, company := range encoder.gatewayCompanies {
			path := deliveryPath{gatewayCompany: int(company), backup: backup}
			if !checked.Has(path.gatewayCompany) && !c.Clock.Now.Before(c.inline.periods[path].endTime) {
				omitted.Add(path.gatewayCompany)
			}
			checked.Add(path.gatewayCompany)
			if !omitted.Has(path.gatewayCompany) {
				inlinedBytes += len(block.Requests[index].Encoded)
			}
		}
		c.inline.budget.ChargeCost(c.Clock.Now, time.Duration(inlinedBytes)*time.Second/inlineBytesPerSecond)
	}
	if encoder.messages[omitted] == nil {
		proposal := &wire.Proposal{Vote: encoder.vote, Block: block.Encoded, IsCompact: omitted != 0}
		if proposal.IsCompact {
			proposal.Block = block.EncodeCompact(func(index int) bool {
				return omitted.Has(int(encoder.gatewayCompanies[index])) && block.Requests[index].HasCanonicalEncoding()
			})
		}
		encoder.messages[omitted] = &wire.PeerMessage{Body: &wire.PeerMessage_Proposal{Proposal: proposal}}
	}
	return encoder.messages[omitted]
}

// holdCompactBlock keeps the primary's first compact form of a missing block, until its requests or the block arrive.
func (c *Core) holdCompactBlock(reference Reference, compact *operation.CompactBlock) (isHeld bool) {
	entry := c.findFetch(reference)
	if entry == nil || entry.hasCompactProposal || c.countCompactBytes() >= holdBytes {
		return false
	}
	entry.compact, entry.hasCompactProposal = compact, true
	if entry.sendTime.IsZero() {
		// A body usually arrives first, because its path is shorter than the one through the primary.
		entry.source, entry.startTime = c.getPrimary(), c.Clock.Now.Add(c.getBodyDelay())
	}
	return true
}

func (c *Core) countCompactBytes() (heldBytes int) {
	for _, entry := range c.fetches {
		if entry.compact != nil {
			heldBytes += entry.compact.EncodedBytes
		}
	}
	return heldBytes
}

func (c *Core) getBodyDelay() time.Duration {
	return max(minBodyDelay, c.pacemaker.Disk) + c.pacemaker.MinRoundTrip/2
}

// completeCompactBlocks stores each compact block whose omitted requests are all queued.
func (c *Core) completeCompactBlocks() {
	for _, entry := range c.fetches {
		compact := entry.compact
		if compact == nil || !c.hasRoomFor(entry) {
			continue
		}
		for entry.presentCount < len(compact.Requests) && c.findRequest(compact, entry.presentCount) != nil {
			entry.presentCount++
		}
		// Requests are taken only now, so that an incomplete block retains none that the queue has released.
		if entry.presentCount < len(compact.Requests) {
			continue
		}
		if missingIndexes := c.listMissingIndexes(compact); len(missingIndexes) > 0 {
			entry.presentCount = int(missingIndexes[0])
			continue
		}
		for index := range compact.Requests {
			compact.Requests[index] = c.findRequest(compact, index)
		}
		entry.compact = nil
		switch block, err := compact.BuildBlock(); {
		case err != nil:
			c.Outbox.Reject(c.getPrimary(), "O10", err)
		case getBlockReference(block) != entry.block:
			c.Outbox.Reject(c.getPrimary(), "O10", errBlockMismatch)
		default:
			c.storeBlock(block)
		}
	}
}

// findRequest returns the request at an index of a compact block, or nil if it is omitted and the replica lacks it.
func (c *Core) findRequest(compact *operation.CompactBlock, index int) *operation.Request {
	if request := compact.Requests[index]; request != nil {
		return request
	}
	if entry := c.queue.entries[compact.Digests[index]]; entry != nil && entry.hasCanonicalEncoding {
		return entry.request
	}
	return c.findSpareRequest(compact.Digests[index])
}

func (c *Core) listMissingIndexes(compact *operation.CompactBlock) (indexes []uint32) {
	for index := range compact.Requests {
		if c.findRequest(compact, index) == nil {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes
}
