package byzantine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

const (
	maxPacketDelay = 500 * time.Millisecond
	// replayedPacketCount is how many earlier packets a connection keeps to replay.
	replayedPacketCount = 16
)

// GatewayController switches the mode of one gateway. It is safe for concurrent use, and its zero value
// leaves the gateway correct.
type GatewayController struct {
	current atomic.Pointer[activation]
}

// SetMode starts one of workload.ByzantineGatewayModes, or correct behavior if mode is empty.
// It returns what the previous mode did.
func (c *GatewayController) SetMode(mode string) (Outcome, error) {
	var next *activation
	if mode != "" {
		if !slices.Contains(workload.ByzantineGatewayModes, mode) {
			return Outcome{}, fmt.Errorf("mode is %q, expected one of %q", mode, workload.ByzantineGatewayModes)
		}
		next = newActivation(mode)
	}
	if previous := c.current.Swap(next); previous != nil {
		return previous.getOutcome(), nil
	}
	return Outcome{}, nil
}

// packetOutput sends the packets, or the items, of one connection.
type packetOutput[Packet any] interface {
	sendPacket(packet Packet)
	// sendDelayed is sendPacket for a timer's goroutine.
	sendDelayed(packet Packet)
	// forgePacket returns a changed copy of packet. earlier has passed on the same connection.
	forgePacket(packet, earlier Packet) Packet
}

// packetFaults applies a mode to the packets of one connection.
type packetFaults[Packet any] struct {
	mutex sync.Mutex
	// earlier is a sample of the packets that passed while a mode was active.
	earlier []Packet
	// withheld is sent after the next packet.
	withheld *Packet
}

// applyMode retains packet.
func (f *packetFaults[Packet]) applyMode(active *activation, packet Packet, output packetOutput[Packet]) {
	mode := active.mode
	if mode == workload.ModeMixed { // A draw of ModeMixed itself passes the packet unchanged.
		mode = workload.ByzantineGatewayModes[rand.IntN(len(workload.ByzantineGatewayModes))]
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.samplePacket(packet)
	overtaken := f.withheld
	f.withheld = nil
	switch {
	case mode == workload.ModeDrop:
		active.countEffects("dropped_packets", 1)
	case mode == workload.ModeDelay:
		time.AfterFunc(rand.N(maxPacketDelay), func() { output.sendDelayed(packet) })
		active.countEffects("delayed_packets", 1)
	case mode == workload.ModeReplay:
		output.sendPacket(packet)
		output.sendPacket(f.drawEarlierPacket())
		active.countEffects("replayed_packets", 1)
	case mode == workload.ModeReorder && overtaken == nil:
		f.withheld = new(packet)
	case mode == workload.ModeForge:
		output.sendPacket(output.forgePacket(packet, f.drawEarlierPacket()))
		active.countEffects("forged_packets", 1)
	default:
		output.sendPacket(packet)
	}
	if overtaken != nil {
		output.sendPacket(*overtaken)
		active.countEffects("reordered_packets", 1)
	}
}

func (f *packetFaults[Packet]) samplePacket(packet Packet) {
	if len(f.earlier) < replayedPacketCount {
		f.earlier = append(f.earlier, packet)
	} else {
		f.earlier[rand.IntN(replayedPacketCount)] = packet
	}
}

func (f *packetFaults[Packet]) drawEarlierPacket() Packet {
	return f.earlier[rand.IntN(len(f.earlier))]
}

// forgeBody flips a bit of a copy of body, truncates body, or returns earlierBody. body must not be empty.
func forgeBody(body, earlierBody []byte) []byte {
	switch rand.IntN(3) {
	case 0:
		body = bytes.Clone(body)
		body[rand.IntN(len(body))] ^= 1 << rand.IntN(8)
		return body
	case 1:
		return body[:rand.IntN(len(body))]
	default:
		return earlierBody
	}
}
