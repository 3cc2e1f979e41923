package consensus

import (
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

// A request overtakes a flood in the queue, but not in blocks. So the primary gives each company only a share
// of the pipeline, and leaves the rest of a flood in the queue (O1).
const (
	// A request is light if its identity's uncommitted requests cost no more than maxLightCost with it, and otherwise bulk.
	maxLightCost = 16 << 10
	// For lightRequestTimeout after a light request, a share is one part in pipelineShareCount. Otherwise
	// nobody waits behind a bulk load, which then gets the whole pipeline.
	lightRequestTimeout = time.Second
	pipelineShareCount  = 4
	// While checkpoints lag, each full block of bulk requests is followed by laggingBulkInterval without any.
	// Backups allow more time after a full block, but would suspect a primary that stopped (V5).
	laggingBulkInterval = 40 * time.Millisecond
)

// shareKey has no owner for the requests that were only forwarded. Light requests have a share of their own,
// so that one workload does not delay the others of its company.
type shareKey struct {
	owner   *queueSource
	isLight bool
}

// pipelineShares accounts for the writes that this primary has proposed and that are not executed.
type pipelineShares struct {
	proposed []proposedCost // Oldest first.
	costs    map[shareKey]int
	// lightTime is that of the last light proposal. bulkResumeTime applies while checkpoints lag.
	lightTime, bulkResumeTime time.Time

	// These hold for the next block.
	sequence  uint64
	shareCost int
	// lightShareCost also has what fills the round trip. A fleet's light requests need that, and it is no queue.
	lightShareCost int
	isBulkPaused   bool
}

type proposedCost struct {
	key      shareKey
	sequence uint64
	cost     int
}

func (e *queueEntry) getShareKey() shareKey { return shareKey{owner: e.owner, isLight: e.isLight} }

// SetCheckpointLag takes whether execution produces checkpoints faster than this replica persists them.
func (c *Core) SetCheckpointLag(isLagging bool) { c.isCheckpointLagging = isLagging }

// updatePipelineShares prepares the shares for the next block.
func (c *Core) updatePipelineShares() {
	shares, answeredSequence := &c.round.shares, c.findAnsweredSequence()
	for ; len(shares.proposed) > 0 && shares.proposed[0].sequence <= answeredSequence; shares.proposed = shares.proposed[1:] {
		shares.costs[shares.proposed[0].key] -= shares.proposed[0].cost
	}
	shares.sequence, shares.shareCost = c.voting.anchor.Sequence+1, windowCost
	if c.Clock.Now.Sub(shares.lightTime) < lightRequestTimeout {
		shares.shareCost = c.getPipelineCost() / pipelineShareCount
	}
	shares.lightShareCost = max(shares.shareCost, pipelineCost/pipelineShareCount+c.getRoundTripCost())
	shares.isBulkPaused = c.isCheckpointLagging && c.queue.cost >= operation.FullBlockCost && !c.Clock.IsDue(shares.bulkResumeTime) && !c.isForwardNearlyLate()
}

// isForwardNearlyLate reports that a forwarded write has waited for three quarters of what a backup allows under load. A large
// write waits for as much cost of every other company, which at the throttled rate would raise a suspicion (V5).
func (c *Core) isForwardNearlyLate() bool {
	return c.queue.hasForwardBefore(c.Clock.Now.Add(-c.pacemaker.GetLateDelayUnderLoad(c.Clock.Now) * 3 / 4))
}

// getRoom returns how much more the share of entry may take. One entry of any cost fits into any room.
func (s *pipelineShares) getRoom(entry *queueEntry) int {
	shareCost := s.shareCost
	if entry.isLight {
		shareCost = s.lightShareCost
	} else if s.isBulkPaused {
		return 0
	}
	return max(0, shareCost-s.costs[entry.getShareKey()])
}

func (s *pipelineShares) hasRoomFor(entry *queueEntry) bool {
	return entry.request.IsMembershipCommand() || s.getRoom(entry) > 0
}

func (s *pipelineShares) chargeEntry(entry *queueEntry, now time.Time) {
	s.proposed = append(s.proposed, proposedCost{key: entry.getShareKey(), sequence: s.sequence, cost: entry.cost})
	if s.costs[entry.getShareKey()] += entry.cost; entry.isLight {
		s.lightTime = now
		return
	}
	pause := max(0, s.bulkResumeTime.Sub(now)) + laggingBulkInterval*time.Duration(entry.cost)/operation.FullBlockCost
	s.bulkResumeTime = now.Add(min(pause, 2*laggingBulkInterval))
}
