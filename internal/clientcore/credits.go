package clientcore

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

// maxCreditInterval bounds the delay that a relay can impose.
const maxCreditInterval = 40 * time.Millisecond

// creditState holds the windows that the replicas have granted.
type creditState struct {
	// readCount and readInterval are from the relay.
	readCount    int
	readInterval time.Duration
	// medianCount is that of all members, which f of them cannot move beyond the correct ones.
	medianCount int
}

// recordCredits takes a read_reply or write_reply.
func (h *Host) recordCredits(l *link, message *wire.ReplicaMessage, isFromRelay bool) {
	count := int(min(max(1, message.CreditCount), maxWindow))
	if isFromRelay {
		h.credits.readCount, h.credits.readInterval = count, min(time.Duration(message.CreditIntervalUs)*time.Microsecond, maxCreditInterval)
	}
	if count == l.creditCount {
		return
	}
	l.creditCount = count
	var buffer [wire.MaxMemberCount]int
	counts := buffer[:0]
	for _, other := range h.links {
		if other.creditCount != 0 {
			counts = append(counts, other.creditCount)
		}
	}
	slices.Sort(counts)
	h.credits.medianCount = counts[len(counts)/2]
}

// getCreditCount gives reads half of a grant, because a frame of writes mostly waits for a block and not for CPU.
func (h *Host) getCreditCount(current *lane) int {
	if current.kind == smallReads || current.kind == keyChecks {
		return max(1, h.credits.readCount/2)
	}
	return max(1, h.credits.medianCount)
}

// isCreditValid schedules a deadline if the lane must wait for its next credit. A full frame gains nothing by waiting.
func (h *Host) isCreditValid(current *lane) bool {
	isPaced := current.kind == smallReads && !current.isProbing && current.queuedCount < wire.MaxFrameLength
	return !isPaced || h.isDue(current.sendTime.Add(h.credits.readInterval))
}
