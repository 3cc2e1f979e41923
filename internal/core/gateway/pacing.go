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
	// Longer packets are not counted, because their routes take turns on a congested link.
	maxCountedPacketBytes = 2 << 10
)

type packetAllowance struct {
	// replyCount counts the replies since the last batch.
	replyCount atomic.Int64
	// unanswered belongs to the caller of ChargeBatch.
	unanswered tokenbucket.Bucket
}

func (a *packetAllowance) recordReply(record []byte) {
	if channel.HasFragment(record) {
		a.replyCount.Add(1)
	}
}

// takePackets returns how many of packetCount exceed the allowance.
func (a *packetAllowance) takePackets(packetCount int, now time.Time) (excessCount int) {
	refund := time.Duration(a.replyCount.Swap(0)) * packetsPerReply * unansweredPacketInterval
	a.unanswered.RefundCost(refund)
	usedCount := int(a.unanswered.GetDebt(now) / unansweredPacketInterval)
	takenCount := max(0, min(packetCount, maxUnansweredPacketCount-usedCount))
	a.unanswered.ChargeCost(now, time.Duration(takenCount)*unansweredPacketInterval)
	return packetCount - takenCount
}

// ChargeBatch returns how long the driver must wait before it reads the host's next batch. It is called for one batch
// at a time.
func (h *Host) ChargeBatch(batch []channel.Packet, now time.Time) (readDelay time.Duration) {
	packetCount := 0
	for _, packet := range batch {
		if len(packet.Body) <= maxCountedPacketBytes {
			packetCount++
		}
	}
	excessCount := h.allowance.takePackets(packetCount, now)
	if excessCount == 0 {
		return 0
	}
	s := h.owner
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.excessPackets.ChargeCost(now, time.Duration(excessCount)*excessPacketInterval)
	return max(0, s.excessPackets.GetDebt(now)-excessBurstTime)
}
