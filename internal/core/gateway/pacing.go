package gateway

import (
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/base/tokenbucket"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
)

// No window bounds probes, duplicates or forged records, and a window holds thousands of short messages. Only replicas
// know identities, and they answer a flood slowly. So a host's replies earn it further packets, and the packets beyond
// that share one rate with those of all other hosts (G2).
const (
	// Without a reply, a host may send maxUnansweredPacketCount packets, and then one per unansweredPacketInterval.
	maxUnansweredPacketCount = 1024
	unansweredPacketInterval = 20 * time.Millisecond
	// packetsPerReply covers acknowledgements, and the requests to silent members.
	packetsPerReply = 4
	// The shared rate is one packet per excessPacketInterval, after a burst of excessBurstTime.
	excessPacketInterval = 20 * time.Microsecond
	excessBurstTime      = 200 * time.Millisecond
	// A packet counts toward the shared rate once per maxCountedPacketBytes. A longer one is usually a fragment without
	// a reply of its own, so its acknowledgement refunds it.
	maxCountedPacketBytes = 2 << 10
)

type packetAllowance struct {
	// replyCount counts the replies since the last batch.
	replyCount atomic.Int64
	// acknowledgedCount counts the fragments that replicas have acknowledged since the last batch.
	acknowledgedCount atomic.Int64
	// The rest belongs to the caller of ChargeBatch. longCount counts the long packets that were not refunded.
	unanswered tokenbucket.Bucket
	longCount  int
}

func (a *packetAllowance) recordReply(source *route, record []byte) {
	// A route's first acknowledgement also covers what earlier routes have carried.
	if consumedCount := channel.PeekConsumedCount(record); consumedCount > source.consumedCount {
		if source.consumedCount > 0 {
			a.acknowledgedCount.Add(int64(min(consumedCount-source.consumedCount, maxUnansweredPacketCount)))
		}
		source.consumedCount = consumedCount
	}
	if channel.HasFragment(record) {
		a.replyCount.Add(1)
	}
}

// takePackets returns how many of packetCount exceed the allowance.
func (a *packetAllowance) takePackets(packetCount int, now time.Time) (excessCount int) {
	acknowledgedCount := min(int(a.acknowledgedCount.Swap(0)), a.longCount)
	a.longCount = min(a.longCount-acknowledgedCount, maxUnansweredPacketCount)
	refundedCount := int(a.replyCount.Swap(0))*packetsPerReply + acknowledgedCount
	a.unanswered.RefundCost(time.Duration(refundedCount) * unansweredPacketInterval)
	usedCount := int(a.unanswered.GetDebt(now) / unansweredPacketInterval)
	takenCount := max(0, min(packetCount, maxUnansweredPacketCount-usedCount))
	a.unanswered.ChargeCost(now, time.Duration(takenCount)*unansweredPacketInterval)
	return packetCount - takenCount
}

// ChargeBatch returns how long the driver must wait before it reads the host's next batch. It is called for one batch
// at a time.
func (h *Host) ChargeBatch(batch []channel.Packet, now time.Time) (readDelay time.Duration) {
	firstExcessIndex, excessCount := len(batch)-h.allowance.takePackets(len(batch), now), 0
	for index, packet := range batch {
		if len(packet.Body) > maxCountedPacketBytes {
			h.allowance.longCount++
		}
		if index >= firstExcessIndex {
			excessCount += 1 + len(packet.Body)/(maxCountedPacketBytes+1)
		}
	}
	if excessCount == 0 {
		return 0
	}
	s := h.owner
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.excessPackets.ChargeCost(now, time.Duration(excessCount)*excessPacketInterval)
	return max(0, s.excessPackets.GetDebt(now)-excessBurstTime)
}

// IsBacklogged reports that the driver must not read from the host, because links that every quorum needs would soon
// drop its fragments. Up to f slow members pause no host.
func (h *Host) IsBacklogged() bool {
	s, backloggedCount := h.owner, 0
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for member := range h.routed.All() {
		if channel.IsBacklogged(s.links[member].sink, h.routes[member].linkAddress) {
			backloggedCount++
		}
	}
	return backloggedCount > s.countSpareLinks()
}
