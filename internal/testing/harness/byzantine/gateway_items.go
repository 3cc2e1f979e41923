package byzantine

import (
	"bytes"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
)

// WrapItemSink is a gatewayloop.SinkWrapper. It applies the current mode to each item that the gateway sends to one
// host or replica.
func (c *GatewayController) WrapItemSink(sink exchange.Sink, post func(func()) bool) exchange.Sink {
	return &faultyItemSink{Sink: sink, controller: c, post: post}
}

type item struct {
	kind    exchange.Kind
	payload exchange.Bytes
}

type faultyItemSink struct {
	exchange.Sink
	controller *GatewayController
	post       func(function func()) (isPosted bool)
	faults     packetFaults[item]
}

func (s *faultyItemSink) Send(message []byte) { s.filterMessage(message, s.Sink.Send) }

func (s *faultyItemSink) SendBulk(message []byte) { s.filterMessage(message, s.Sink.SendBulk) }

// filterMessage calls sendUnchanged unless a mode is active.
func (s *faultyItemSink) filterMessage(message []byte, sendUnchanged func(message []byte)) {
	active := s.controller.current.Load()
	if active == nil {
		sendUnchanged(message)
		return
	}
	for len(message) > 0 {
		kind, payload, rest, _ := exchange.CutItem(message) // The gateway has encoded it.
		s.faults.applyMode(active, item{kind, bytes.Clone(payload)}, s)
		message = rest
	}
}

func (s *faultyItemSink) sendPacket(sent item) {
	s.Sink.Send(exchange.AppendItem(nil, sent.kind, sent.payload))
}

func (s *faultyItemSink) sendDelayed(sent item) { s.post(func() { s.sendPacket(sent) }) }

func (*faultyItemSink) forgePacket(sent, earlier item) item {
	if len(sent.payload) == 0 {
		return earlier
	}
	return item{sent.kind, forgeBody(sent.payload, earlier.payload)}
}
