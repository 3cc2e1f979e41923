package clientcore

import (
	"time"

	"github.com/rivenmoor/heptad/internal/channel"
	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A relay of writes is late after minWriteRelayTimeout plus writeTimeoutFactor times the mean latency of a frame.
	minWriteRelayTimeout = 50 * time.Millisecond
	writeTimeoutFactor   = 4
)

type writeRelayState struct {
	// primary is the hint of the latest reply.
	primary int
	latency time.Duration
	// After a relay has failed, the host sends its writes to every member until directTime.
	directTime time.Time
}

func (s *writeRelayState) recordLatency(sample time.Duration) {
	if s.latency += (sample - s.latency) / 8; sample > writeTimeoutFactor*s.latency {
		s.latency = sample
	}
}

// relayedAttempt is the request that carries an attempt to a relay.
type relayedAttempt struct {
	attempt  *writeAttempt
	relay    int
	ticketed quorum.MemberSet
	deadline time.Time
}

// relayAttempt sends a frame's first attempt to a relay, and returns the members that it will reach that way.
func (h *Host) relayAttempt(attempt *writeAttempt) quorum.MemberSet {
	state, request, session, usable := &h.writeRelay, attempt.request, attempt.writes[0].session, h.getUsableMembers()
	open := usable & session.open
	if len(attempt.frame.attempts) > 1 || attempt.frame.lane.kind == commands || len(request.Encoded) > wire.MaxWriteFrameBytes || h.now.Before(state.directTime) || !h.hasQuorum(open) {
		return 0
	}
	var buffer [wire.MaxMemberCount]int
	relay := h.rankMembers(smallReads, buffer[:0])[0]
	if open.Has(state.primary) && h.links[state.primary].roundTrip <= h.links[relay].roundTrip+relayTolerance {
		relay = state.primary
	}
	if !open.Has(relay) {
		return 0
	}
	timeout := minWriteRelayTimeout + writeTimeoutFactor*max(state.latency, h.roundTrip)
	attempt.relayed = &relayedAttempt{attempt: attempt, relay: relay, ticketed: open &^ (1 << relay), deadline: h.now.Add(timeout)}
	message := &wire.RelayedWrite{Request: request.Encoded, RequestDigest: request.Digest[:], Tickets: make([]byte, 0, open.GetCount()*wire.RelayTicketSize)}
	encodingDigest := channel.ComputeRelayedDigest(request.Encoded)
	for member := range attempt.relayed.ticketed.All() {
		key := &h.links[member].conn.relayKey
		ticket := wire.RelayTicket{Member: uint8(member), ConnectionID: key.ConnectionID, MAC: key.ComputeWriteTicketMAC(request.Digest, encodingDigest)}
		message.Tickets = ticket.Append(message.Tickets)
	}
	id := h.sendRequest(h.links[relay], &wire.ClientMessage{Body: &wire.ClientMessage_RelayedWrite{RelayedWrite: message}}, 0, attempt.relayed)
	attempt.requests, attempt.pending = append(attempt.requests, sentRequest{member: relay, id: id}), open
	return open
}

// handleReply counts each signature with a valid MAC as a reply on its member's own connection (K6).
func (r *relayedAttempt) handleReply(h *Host, l *link, message *wire.ReplicaMessage, err error) {
	a, reply := r.attempt, message.GetWriteReply()
	if executed := reply.GetProof().GetExecuted(); executed != nil {
		a.handleReply(h, l, message, nil)
		epoch, statementDigest := l.conn.findEpoch(executed.EpochDigest), channel.ComputeRelayedDigest(operation.BuildExecutedBytes(h.config.ClusterID, executed))
		for _, relayed := range reply.RelayedSignatures[:min(len(reply.RelayedSignatures), len(h.links))] {
			member := int(min(relayed.GetMember(), wire.MaxMemberCount))
			if a.frame.isOver || !(r.ticketed & h.connected).Has(member) || !h.links[member].conn.boundKeys.hasAnyKey(h.now) {
				continue
			}
			if !channel.IsSameMAC(h.links[member].conn.relayKey.ComputeSignatureMAC(statementDigest, relayed.Signature), relayed.Mac) {
				h.statistics.ForgedRelayedAnswerCount++
				continue
			}
			rejected, err := a.collector.HandleReply(member, epoch, &wire.WriteReply{Proof: reply.Proof, Signature: relayed.Signature})
			h.recordRejection(h.links[rejected], err)
			a.pending.Remove(member)
			if a.replied.Add(member); message.IsBusy {
				a.busy.Add(member)
			}
			if outcome := a.collector.GetOutcome(); outcome != nil {
				h.applyOutcome(a, outcome)
			}
		}
	}
	if !a.frame.isOver && a.relayed != nil && a == a.frame.getLastAttempt() {
		h.bypassWriteRelay(a, err == nil)
	}
}

// bypassWriteRelay sends the attempt directly. Members that have executed it reply from their caches (W4).
func (h *Host) bypassWriteRelay(attempt *writeAttempt, isRelaySuspect bool) {
	if h.statistics.ResendCount++; isRelaySuspect {
		h.writeRelay.directTime = h.now.Add(minFrameLifetime)
	}
	recipients := (attempt.relayed.ticketed | 1<<attempt.relayed.relay) &^ attempt.replied
	attempt.relayed, attempt.pending = nil, attempt.pending&^recipients
	h.sendAttempt(attempt, recipients&h.connected)
}
