package byzantine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/channel"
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

// WrapSink applies the current mode to the packets that the gateway sends to one host or replica.
func (c *GatewayController) WrapSink(sink channel.Sink) channel.Sink {
	return &faultySink{Sink: sink, controller: c}
}

type faultySink struct {
	channel.Sink
	controller *GatewayController

	mutex sync.Mutex
	// earlier is a sample of the packets that passed while a mode was active.
	earlier []channel.Packet
	// withheld is sent after the next packet.
	withheld *channel.Packet
}

func (s *faultySink) QueuePacket(packet channel.Packet) {
	if active := s.controller.current.Load(); active != nil {
		s.applyMode(active, packet)
	} else {
		s.Sink.QueuePacket(packet)
	}
}

func (s *faultySink) applyMode(active *activation, packet channel.Packet) {
	mode := active.mode
	if mode == workload.ModeMixed { // A draw of ModeMixed itself passes the packet unchanged.
		mode = workload.ByzantineGatewayModes[rand.IntN(len(workload.ByzantineGatewayModes))]
	}
	packet.Body = bytes.Clone(packet.Body)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.samplePacket(packet)
	overtaken := s.withheld
	s.withheld = nil
	switch {
	case mode == workload.ModeDrop:
		active.countEffects("dropped_packets", 1)
	case mode == workload.ModeDelay:
		time.AfterFunc(rand.N(maxPacketDelay), func() {
			s.Sink.QueuePacket(packet)
			s.Flush()
		})
		active.countEffects("delayed_packets", 1)
	case mode == workload.ModeReplay:
		s.Sink.QueuePacket(packet)
		s.Sink.QueuePacket(s.drawEarlierPacket())
		active.countEffects("replayed_packets", 1)
	case mode == workload.ModeReorder && overtaken == nil:
		s.withheld = new(packet)
	case mode == workload.ModeForge:
		s.Sink.QueuePacket(s.forgePacket(packet))
		active.countEffects("forged_packets", 1)
	default:
		s.Sink.QueuePacket(packet)
	}
	if overtaken != nil {
		s.Sink.QueuePacket(*overtaken)
		active.countEffects("reordered_packets", 1)
	}
}

func (s *faultySink) samplePacket(packet channel.Packet) {
	if len(s.earlier) < replayedPacketCount {
		s.earlier = append(s.earlier, packet)
	} else {
		s.earlier[rand.IntN(replayedPacketCount)] = packet
	}
}

func (s *faultySink) drawEarlierPacket() channel.Packet { return s.earlier[rand.IntN(len(s.earlier))] }

// forgePacket flips a bit, truncates the body, substitutes that of another packet, or states that the route is closed.
func (s *faultySink) forgePacket(packet channel.Packet) channel.Packet {
	switch choice := rand.IntN(4); {
	case choice == 0 || len(packet.Body) == 0:
		packet.Kind, packet.Body = channel.ClosePacket, nil
	case choice == 1:
		packet.Body = bytes.Clone(packet.Body)
		packet.Body[rand.IntN(len(packet.Body))] ^= 1 << rand.IntN(8)
	case choice == 2:
		packet.Body = packet.Body[:rand.IntN(len(packet.Body))]
	default:
		packet.Body = s.drawEarlierPacket().Body
	}
	return packet
}
