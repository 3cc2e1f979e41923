// Package wan emulates a wide-area network on one Linux machine. Each node is a network namespace with a TUN
// device, and this process forwards IPv4 packets between them with delay, loss and a bandwidth limit. The
// endpoints use the kernel's TCP, so a lost packet costs what it does on a real network.
//
// The namespaces have no name: the kernel removes each when the last process that uses it has ended.
package wan

import (
	"errors"
	"net/netip"
	"sync/atomic"
	"time"
)

const (
	// maxQueueDelay is the buffer of a link. A packet that would wait longer is dropped.
	maxQueueDelay = 50 * time.Millisecond
	// lateThreshold is the delay beyond its path's at which a packet counts as late.
	lateThreshold = 2 * time.Millisecond
	nodesPerOctet = 250
)

// ErrUnavailable reports that this process cannot create network namespaces or TUN devices.
var ErrUnavailable = errors.New("a workload with `network` needs Linux, /dev/net/tun, and root " +
	"(CAP_SYS_ADMIN and CAP_NET_ADMIN) to create network namespaces")

// GetAddress returns the address of the node with this index.
func GetAddress(node int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 77, byte(node / nodesPerOctet), byte(node%nodesPerOctet + 1)})
}

// findDestination returns the node to which an IP packet is addressed, or -1.
func findDestination(packet []byte, nodeCount int) int {
	const headerBytes, destinationOffset = 20, 16
	if len(packet) < headerBytes || packet[0]>>4 != 4 {
		return -1
	}
	address := [4]byte(packet[destinationOffset:])
	node := int(address[2])*nodesPerOctet + int(address[3]) - 1
	if node < 0 || node >= nodeCount || GetAddress(node).As4() != address {
		return -1
	}
	return node
}

// Path holds the conditions from one node to another. The zero value delivers every packet at once.
type Path struct {
	Delay        time.Duration
	LossFraction float64
	// Links limit the bandwidth. Several paths may share one.
	Links []*Link
	// SentBytes, if not nil, counts the bytes that pass Links, with their IP headers.
	SentBytes *atomic.Int64
	// Impairments are the active faults.
	Impairments []*Impairment
}

// Impairment is a fault on a set of paths.
type Impairment struct {
	LossFraction float64
	// Link, if not nil, is a further bandwidth limit.
	Link *Link
	// DroppedCount and DelayedCount count the packets that it has affected.
	DroppedCount, DelayedCount atomic.Int64
}

// Link is one direction of a line with a tail-drop queue. It is safe for concurrent use.
type Link struct {
	MbitPerSecond float64
	busyUntil     atomic.Int64
}

// reserveTransmission returns when a packet that arrives at now has been transmitted, or false if the queue is full.
func (l *Link) reserveTransmission(now time.Duration, byteCount int) (time.Duration, bool) {
	duration := time.Duration(float64(byteCount) * 8000 / l.MbitPerSecond)
	for {
		busyUntil := l.busyUntil.Load()
		start := max(now, time.Duration(busyUntil))
		if start-now > maxQueueDelay {
			return 0, false
		}
		if l.busyUntil.CompareAndSwap(busyUntil, int64(start+duration)) {
			return start + duration, true
		}
	}
}

type packetOutcome int

const (
	forwarded packetOutcome = iota
	lost
	queueFull
	impaired
)

// schedulePacket returns what happens to a packet that is sent at now, and when it arrives if it is forwarded.
// drawFraction returns random numbers in [0, 1).
func (p *Path) schedulePacket(now time.Duration, byteCount int, drawFraction func() float64) (time.Duration, packetOutcome) {
	departure := now
	for _, impairment := range p.Impairments {
		end, isPassed := now, drawFraction() >= impairment.LossFraction
		if isPassed && impairment.Link != nil {
			end, isPassed = impairment.Link.reserveTransmission(now, byteCount)
		}
		if !isPassed {
			impairment.DroppedCount.Add(1)
			return 0, impaired
		}
		if end > now {
			impairment.DelayedCount.Add(1)
		}
		departure = max(departure, end)
	}
	for _, link := range p.Links {
		end, isQueued := link.reserveTransmission(now, byteCount)
		if !isQueued {
			return 0, queueFull
		}
		departure = max(departure, end)
	}
	if p.SentBytes != nil {
		p.SentBytes.Add(int64(byteCount))
	}
	if drawFraction() < p.LossFraction {
		return 0, lost
	}
	return departure + p.Delay, forwarded
}

// Statistics counts packets. Late and overflowed ones show that the emulator was short of CPU.
type Statistics struct {
	DeliveredCount int64 `json:"delivered_packet_count"`
	LostCount      int64 `json:"lost_packet_count"`
	// QueueDropCount counts the packets that exceeded a link's bandwidth.
	QueueDropCount int64 `json:"queue_drop_count"`
	LateCount      int64 `json:"late_packet_count"`
	// OverflowCount counts the packets that the kernel dropped on their way to or from the emulator.
	OverflowCount int64 `json:"overflow_packet_count"`
}

// Subtract returns the increase since earlier.
func (s Statistics) Subtract(earlier Statistics) Statistics {
	return Statistics{
		s.DeliveredCount - earlier.DeliveredCount, s.LostCount - earlier.LostCount,
		s.QueueDropCount - earlier.QueueDropCount, s.LateCount - earlier.LateCount, s.OverflowCount - earlier.OverflowCount,
	}
}
