// This file and streams_helpers_test.go have the same helpers, for scripts that run on either request path.

package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// memberReply is what one member has sent for one request of a Byzantine host.
type memberReply struct {
	answer   *wire.AnswerRow
	messages []*wire.MemberMessage
}

// connectMembers returns once each of members has handled the host's session proofs.
func connectMembers(t *testing.T, h *byzantineHost, members ...int) {
	t.Helper()
	isMissing := func(member int) bool { return h.findLink(member) == nil }
	if len(slices.DeleteFunc(slices.Clone(members), isMissing)) < len(members) {
		waitUntil(t, h.simulation, func() bool { return !slices.ContainsFunc(members, isMissing) })
		require.NoError(t, h.simulation.RunFor(5*time.Millisecond))
	}
}

// callMembers returns the replies to content, by member, once each of members has answered or refused it.
func callMembers(
	t *testing.T, h *byzantineHost, content *wire.RequestContent, violation string, members ...int,
) map[int]*memberReply {
	t.Helper()
	connectMembers(t, h, members...)
	replies := map[int]*memberReply{}
	for _, member := range members {
		replies[member] = &memberReply{}
		h.sendContent(member, content)
	}
	h.observeItem = func(member int, received item) {
		reply, isCalled := replies[member]
		answer := decodeItem[wire.AnswerRow](received, exchange.KindAnswerRow)
		if isCalled && answer.GetId() == h.links[member].lastRow.Id {
			reply.answer = answer
		}
		if notice := decodeItem[wire.Notice](
			received,
			exchange.KindNotice,
		); isCalled &&
			notice.GetNumber() == content.Number {
			message := &wire.MemberMessage{}
			require.NoError(t, message.UnmarshalVT(notice.Message))
			reply.messages = append(reply.messages, message)
		}
	}
	require.NoError(t, h.simulation.RunUntil(stepTimeout, func() bool {
		return !slices.ContainsFunc(members, func(member int) bool { return replies[member].answer == nil })
	}), violation)
	h.observeItem = nil
	return replies
}

func wrapWrite(h *byzantineHost, request *operation.Request) *wire.RequestContent {
	content := h.buildContent(wire.RequestClass_REQUEST_CLASS_WRITE)
	content.Write = request.Encoded
	return content
}

// sendWrite returns once each of members has handled the request, which the answer to a later get shows.
func sendWrite(t *testing.T, h *byzantineHost, request *operation.Request, members ...int) {
	t.Helper()
	connectMembers(t, h, members...)
	content := wrapWrite(h, request)
	for _, member := range members {
		h.sendContent(member, content)
	}
	callMembers(t, h, h.buildGets(0, ownSession), "", members...)
}

// readAtBackups returns once members 1 to 3 have answered a get by session.
func readAtBackups(t *testing.T, h *byzantineHost, session int) {
	t.Helper()
	callMembers(t, h, h.buildGets(0, session), "", 1, 2, 3)
}

// closeSessionAtBackups returns once members 1 to 3 have closed session.
func closeSessionAtBackups(t *testing.T, h *byzantineHost, session uint32) {
	t.Helper()
	connectMembers(t, h, 1, 2, 3) // The proofs must have the lower request numbers.
	content := h.buildContent(wire.RequestClass_REQUEST_CLASS_SESSION)
	content.Control = wire.Encode(&wire.RequestControl{ClosedSessions: []uint32{session + 1}})
	callMembers(t, h, content, "", 1, 2, 3)
}

// fetchWriteRefusal returns member 0's refusal of request, or nil.
func fetchWriteRefusal(t *testing.T, h *byzantineHost, request *operation.Request, violation string) *wire.Refusal {
	t.Helper()
	for _, message := range callMembers(t, h, wrapWrite(h, request), violation, 0)[0].messages {
		if message.Refusal != nil {
			return message.Refusal
		}
	}
	return nil
}

// fetchReadRefusals returns why member refuses a get by each of sessions, with zero for one that it answers.
func fetchReadRefusals(t *testing.T, h *byzantineHost, member int, sessions ...int) []wire.RefusalReason {
	t.Helper()
	reasons := make([]wire.RefusalReason, len(sessions))
	for _, message := range callMembers(t, h, h.buildGets(0, sessions...), "", member)[member].messages {
		require.Nil(t, message.Refusal)
		for pair := range slices.Chunk(message.ReadRefusals, 2) {
			reasons[pair[0]] = wire.RefusalReason(pair[1])
		}
	}
	return reasons
}

// observeProofs calls observe for each later answer to a write.
func observeProofs(t *testing.T, h *byzantineHost, observe func(proof *wire.RangeProof)) {
	h.observeItem = func(_ int, received item) {
		if answer := decodeItem[wire.AnswerRow](received, exchange.KindAnswerRow); len(answer.GetSignature()) > 0 {
			_, result, _, err := exchange.CutResult(answer.Results)
			require.NoError(t, err)
			proof := &wire.RangeProof{}
			require.NoError(t, proof.UnmarshalVT(result))
			observe(proof)
		}
	}
}

func closeConnections(s *Simulation, sender *client) { sender.exchange.CloseConnections(s.GetTime()) }

// getWriteCount returns the number of writes that a member has received from hosts.
func getWriteCount(s *Simulation, member int) uint64 {
	return s.machines[member].process.exchange.counters.WriteCount.Load()
}

func getDialCount(sender *client) uint64 { return sender.exchange.GetCounters().DialCount }

func getFailoverCount(sender *client) uint64 { return sender.exchange.GetCounters().GatewayChangeCount }

// getMoveCount returns how often the requests of any client have moved to another gateway.
func getMoveCount(s *Simulation) uint64 { return sumOverHosts(s, getFailoverCount) }

// delayOtherMembers delays the requests of the first gateway to every member but promptMember.
func delayOtherMembers(s *Simulation, promptMember int, delay time.Duration) {
	for member, link := range s.gateways[0].running.links {
		if member != promptMember {
			delaySentMessages(s, link.socket, s.options.NetworkLatency+delay)
		}
	}
}

// delayRepliesOfMember applies to the member's current links.
func delayRepliesOfMember(s *Simulation, member int, delay time.Duration) {
	for _, target := range s.listGateways() {
		if g := target.findProcess(); g != nil && g.links[member] != nil {
			delaySentMessages(s, g.links[member].peer, delay)
		}
	}
}

// delayAtGateways delays all that hosts exchange with targets, in each direction.
func delayAtGateways(minDelay, maxDelay time.Duration, targets ...*gatewayMachine) {
	for _, target := range targets {
		target.tamperItem = buildItemDelay(minDelay, maxDelay)
	}
}

// dropAtGateways drops all that hosts exchange with targets.
func dropAtGateways(targets ...*gatewayMachine) {
	for _, target := range targets {
		target.tamperItem = dropItems
	}
}

// repairGateways ends delayAtGateways and dropAtGateways.
func repairGateways(targets ...*gatewayMachine) {
	for _, target := range targets {
		target.tamperItem = nil
	}
}

// embeddedGatewayDialCount is what a host without separate gateways dials: its current gateway and its standby.
const embeddedGatewayDialCount = 2
