package byzantine

import (
	"bytes"
	"math/rand/v2"

	"github.com/rivenmoor/heptad/internal/protocol/channel"
)

// WrapSink applies the current mode to the packets that the gateway sends to one host or replica.
func (c *GatewayController) WrapSink(sink channel.Sink) channel.Sink {
	return &faultySink{Sink: sink, controller: c}
}

type faultySink struct {
	channel.Sink
	controller *GatewayController
	faults     packetFaults[channel.Packet]
}

func (s *faultySink) QueuePacket(packet channel.Packet) {
	if active := s.controller.current.Load(); active != nil {
		packet.Body = bytes.Clone(packet.Body)
		s.faults.applyMode(active, packet, s)
	} else {
		s.sendPacket(packet)
	}
}

func (s *faultySink) sendPacket(packet channel.Packet) { s.Sink.QueuePacket(packet) }

func (s *faultySink) sendDelayed(packet channel.Packet) {
	s.sendPacket(packet)
	s.Flush()
}

// forgePacket forges the body, or states that the route is closed.
func (*faultySink) forgePacket(packet, earlier channel.Packet) channel.Packet {
	if rand.IntN(4) == 0 || len(packet.Body) == 0 {
		packet.Kind, packet.Body = channel.ClosePacket, nil
	} else {
		packet.Body = forgeBody(packet.Body, earlier.Body)
	}
	return packet
}
