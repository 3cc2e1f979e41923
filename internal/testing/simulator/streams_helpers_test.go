//go:build streams

// This file and exchange_helpers_test.go have the same helpers, for scripts that run on either request path.

package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// callMember returns the reply of member 0 to a Byzantine host's message.
func callMember(
	t *testing.T,
	h *byzantineHost,
	message *wire.ClientMessage,
	violation string,
) (reply *wire.ReplicaMessage) {
	t.Helper()
	h.handleReply = func(received *wire.ReplicaMessage) {
		if received.RequestId == message.RequestId {
			reply = received
		}
	}
	h.sendMessage(0, message)
	require.NoError(t, h.simulation.RunUntil(stepTimeout, func() bool { return reply != nil }), violation)
	return reply
}

func wrapWrite(request *operation.Request) *wire.ClientMessage {
	return &wire.ClientMessage{RequestId: 1, Body: &wire.ClientMessage_Write{Write: request.Encoded}}
}

// sendToMembers returns once each of members has handled message.
func sendToMembers(t *testing.T, h *byzantineHost, message *wire.ClientMessage, members ...int) {
	t.Helper()
	pendingCount := len(members)
	h.handleReply = func(reply *wire.ReplicaMessage) {
		if reply.GetPong() {
			pendingCount--
		}
	}
	for _, member := range members {
		h.sendMessage(member, message)
		h.sendMessage(member, &wire.ClientMessage{Body: &wire.ClientMessage_Ping{Ping: true}})
	}
	waitUntil(t, h.simulation, func() bool { return pendingCount == 0 })
}

func sendWrite(t *testing.T, h *byzantineHost, request *operation.Request, members ...int) {
	t.Helper()
	sendToMembers(t, h, wrapWrite(request), members...)
}

func readAtBackups(t *testing.T, h *byzantineHost, session int) {
	t.Helper()
	sendToMembers(t, h, h.buildReadFrame(0, session), 1, 2, 3)
}

func closeSessionAtBackups(t *testing.T, h *byzantineHost, session uint32) {
	t.Helper()
	sendToMembers(t, h, &wire.ClientMessage{Body: &wire.ClientMessage_CloseSession{CloseSession: session}}, 1, 2, 3)
}

func fetchWriteRefusal(t *testing.T, h *byzantineHost, request *operation.Request, violation string) *wire.Refusal {
	t.Helper()
	return callMember(t, h, wrapWrite(request), violation).GetRefusal()
}

func fetchReadRefusals(t *testing.T, h *byzantineHost, member int, sessions ...int) (reasons []wire.RefusalReason) {
	t.Helper()
	var answers []*wire.FrameAnswer
	h.handleReply = func(reply *wire.ReplicaMessage) { answers = append(answers, reply.GetReadReply().GetAnswers()...) }
	h.sendMessage(member, h.buildReadFrame(0, sessions...))
	waitUntil(t, h.simulation, func() bool { return len(answers) > 0 })
	for index := range sessions {
		reasons = append(reasons, answers[0].GetStatement(index).GetRefusal())
	}
	return reasons
}

func observeProofs(_ *testing.T, h *byzantineHost, observe func(proof *wire.RangeProof)) {
	h.handleReply = func(reply *wire.ReplicaMessage) {
		if reply.GetWriteReply() != nil {
			observe(reply.GetWriteReply().Proof)
		}
	}
}

func closeConnections(s *Simulation, sender *client) {
	sender.host.CloseConnections(s.GetTime(), errSocketClosed)
}

func getWriteCount(s *Simulation, member int) uint64 {
	return s.machines[member].process.frontend.Counters.WriteCount.Load()
}

func getDialCount(sender *client) uint64 { return uint64(sender.router.dialCount) }

func getFailoverCount(sender *client) uint64 { return sender.router.GetStatistics().FailoverCount }

func getMoveCount(s *Simulation) uint64 { return s.channelCounters.AttachmentCount.Load() }

func delayOtherMembers(s *Simulation, promptMember int, delay time.Duration) {
	delayPacket := buildDelay(delay, delay)
	s.gateways[0].tamper = func(c *hostConnection, packet channel.Packet, to direction) bool {
		return packet.GetMember() == promptMember || delayPacket(c, packet, to)
	}
}

func delayRepliesOfMember(s *Simulation, member int, delay time.Duration) {
	for _, connection := range s.companies[member].machine.process.clientConnections {
		delaySentMessages(s, connection.socket, delay)
	}
}

func delayAtGateways(minDelay, maxDelay time.Duration, targets ...*gatewayMachine) {
	for _, target := range targets {
		target.tamper = buildDelay(minDelay, maxDelay)
	}
}

func dropAtGateways(targets ...*gatewayMachine) {
	for _, target := range targets {
		target.tamper = dropPackets
	}
}

func repairGateways(targets ...*gatewayMachine) {
	for _, target := range targets {
		target.tamper = nil
	}
}

const embeddedGatewayDialCount = 1
