package frontend

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/rivenmoor/heptad/internal/channel"
	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

var (
	errTicketUsed   = fmt.Errorf("%w: a relay already waits for the request", ErrInvalidMessage)
	errRelayFailure = fmt.Errorf("%w: the relay has no quorum of matching signatures", ErrUnavailable)
)

// relayedWrite collects the signatures on one request of this replica's client. relayState.mutex guards it.
type relayedWrite struct {
	client writeWaiter
	// pending have not responded. It includes this replica.
	pending    quorum.MemberSet
	signatures []*wire.RelayedSignature
	// result and statementDigest are this replica's.
	result          executedRequest
	statementDigest wire.Digest
}

// relayWrite passes a request to the ticketed members before it admits the request itself.
func (c *Connection) relayWrite(client writeWaiter, message *wire.RelayedWrite, effects *Effects) error {
	s, state := c.server, &c.server.relay
	if len(message.GetRequest()) == 0 || len(message.Request) > wire.MaxWriteFrameBytes || len(message.Tickets)%wire.RelayTicketSize != 0 || len(message.RequestDigest) != len(wire.Digest{}) {
		return fmt.Errorf("%w: relayed request of %d bytes with %d bytes of tickets", ErrInvalidMessage, len(message.GetRequest()), len(message.GetTickets()))
	}
	client.deadline, client.byteCount = effects.Now.Add(writeWaitTimeout), pendingOverheadBytes
	if !c.account.waitingWriteBytes.Acquire(client.byteCount) {
		return errTooManyPending
	}
	primary, encodingDigest := s.node.GetPrimary(), channel.ComputeRelayedDigest(message.Request)
	whole, digests := &wire.RelayedWrite{Request: message.Request, RequestDigest: message.RequestDigest}, &wire.RelayedWrite{RequestDigest: message.RequestDigest, EncodingDigest: encodingDigest[:]}
	write := &relayedWrite{client: client, pending: 1 << s.config.Self, signatures: make([]*wire.RelayedSignature, 0, len(message.Tickets)/wire.RelayTicketSize)}
	state.mutex.Lock()
	state.lastWriteHandle++
	request := &wire.RelayRequest{Handle: state.lastWriteHandle}
	state.writes[request.Handle] = write
	for ticket := range slices.Chunk(message.Tickets, wire.RelayTicketSize) {
		member := int(ticket[0])
		if member >= len(state.links) || state.links[member] == nil || write.pending.Has(member) {
			continue
		}
		write.pending.Add(member)
		request.ConnectionId, request.Mac, request.Write = wire.DecodeRelayTicket(ticket).ConnectionID, ticket[wire.RelayTicketSize-wire.RelayMACSize:], whole
		if member != primary {
			request.Write = digests
		}
		switch link := state.links[member]; {
		case member == primary:
			effects.queueMessage(link, request)
		case link.Queue(request) != nil:
			link.Close()
		case primary != s.config.Self:
			effects.lateSenders = append(effects.lateSenders, link)
		}
	}
	state.mutex.Unlock()
	(&ticketJob{waiter: writeWaiter{connection: c, handle: request.Handle}, request: message.Request}).run(effects)
	return nil
}

// FlushWriteTickets follows each proposal, so that the tickets of a block share one write per member.
func (s *Server) FlushWriteTickets() {
	s.relay.mutex.Lock()
	links, hasWrites := s.relay.links, len(s.relay.writes) > 0
	s.relay.mutex.Unlock()
	for _, link := range links {
		if link != nil && hasWrites {
			link.Flush()
		}
	}
}

// ticketJob admits a request that came with a ticket.
type ticketJob struct {
	waiter  writeWaiter
	request []byte
	// byteCount is held in the account's pendingBytes.
	byteCount int
}

func (j *ticketJob) run(effects *Effects) {
	c := j.waiter.connection
	if c.handleWrite(j.waiter, j.request, effects) != nil {
		j.waiter.respondToRelay(&wire.RelayedSignature{}, effects)
	}
	c.account.pendingBytes.Release(j.byteCount)
}

// handleWriteTicket treats a request with a valid ticket as one that arrived on the host's own connection (W6).
func (s *Server) handleWriteTicket(relayChannel Sender, request *wire.RelayRequest, effects *Effects) {
	s.connectionMutex.RLock()
	c := s.connections[request.ConnectionId]
	s.connectionMutex.RUnlock()
	waiter, encoded := writeWaiter{connection: c, handle: request.Handle, relayChannel: relayChannel}, request.Write.Request
	requestDigest, _ := wire.ParseDigest(request.Write.RequestDigest) // A malformed digest fails the MAC.
	var encodingDigest wire.Digest
	if copy(encodingDigest[:], request.Write.EncodingDigest); len(encoded) > 0 {
		encodingDigest = channel.ComputeRelayedDigest(encoded)
	}
	switch byteCount := len(encoded) + pendingOverheadBytes; {
	case c == nil || request.Handle == 0:
	case !channel.IsSameMAC(c.relayKey.ComputeWriteTicketMAC(requestDigest, encodingDigest), request.Mac):
		s.Counters.InvalidTicketCount.Add(1)
	case len(encoded) == 0:
		if s.waitForDigest(waiter, requestDigest, effects) {
			return
		}
	case c.account.pendingBytes.Acquire(byteCount):
		inlineEffects := effects
		if len(encoded) > maxInlineWriteBytes {
			inlineEffects = nil
		}
		s.scheduler.submitJob(&ticketJob{waiter: waiter, request: encoded, byteCount: byteCount}, &c.account.flows[newWrites], inlineEffects)
		return
	}
	waiter.respondToRelay(&wire.RelayedSignature{}, effects)
}

// waitForDigest waits for a request that this replica gets only in a proposal. It returns false without a response.
func (s *Server) waitForDigest(waiter writeWaiter, digest wire.Digest, effects *Effects) bool {
	t, c := &s.writes, waiter.connection
	waiter.deadline, waiter.byteCount = effects.Now.Add(writeWaitTimeout), pendingOverheadBytes
	if !c.account.waitingWriteBytes.Acquire(waiter.byteCount) {
		return false
	}
	t.mutex.Lock()
	result, isExecuted := t.recent.find(digest)
	isRepeated := slices.ContainsFunc(t.waiters[digest], func(other writeWaiter) bool { return other.connection == c && other.handle != 0 })
	if !isExecuted && !isRepeated {
		t.waiters[digest] = append(t.waiters[digest], waiter)
	}
	t.mutex.Unlock()
	if isExecuted {
		waiter.finish(waiter.queueReply(result, effects), effects)
	} else if isRepeated {
		waiter.finish(errTicketUsed, effects)
	}
	return true
}

// relaySignature returns an error if the relay has no response yet.
func (w writeWaiter) relaySignature(result executedRequest, effects *Effects) error {
	c, s := w.connection, w.connection.server
	statementDigest := channel.ComputeRelayedDigest(operation.BuildExecutedBytes(s.config.Genesis.ClusterID, result.block.Results.Executed))
	if w.relayChannel == nil {
		s.updateRelayedWrite(w.handle, s.config.Self, effects, func(write *relayedWrite) { write.result, write.statementDigest = result, statementDigest })
		return nil
	}
	if err := c.queueBoundReply(nil, nil, effects); err != nil {
		return err
	}
	mac := c.relayKey.ComputeSignatureMAC(statementDigest, result.block.Signature)
	w.respondToRelay(&wire.RelayedSignature{Signature: result.block.Signature, Mac: mac[:], StatementDigest: statementDigest[:]}, effects)
	return nil
}

// respondToRelay declines if signature is empty. The client then gets the reason when it asks directly.
func (w writeWaiter) respondToRelay(signature *wire.RelayedSignature, effects *Effects) {
	if s := w.connection.server; w.relayChannel == nil {
		s.recordSignature(w.handle, s.config.Self, signature, effects)
	} else {
		effects.queueMessage(w.relayChannel, &wire.RelayResponse{Handle: w.handle, Signature: signature})
	}
}

func (s *Server) recordSignature(handle uint64, member int, signature *wire.RelayedSignature, effects *Effects) {
	s.updateRelayedWrite(handle, member, effects, func(write *relayedWrite) {
		signature.Member, write.signatures = uint32(member), append(write.signatures, signature)
	})
}

// updateRelayedWrite applies the member's first response, and replies to the client once q statements match or cannot.
func (s *Server) updateRelayedWrite(handle uint64, member int, effects *Effects, update func(*relayedWrite)) {
	state := &s.relay
	state.mutex.Lock()
	write := state.writes[handle]
	if write == nil || !write.pending.Has(member) {
		state.mutex.Unlock()
		return
	}
	write.pending.Remove(member)
	update(write)
	isDifferent := func(signature *wire.RelayedSignature) bool {
		return !bytes.Equal(signature.StatementDigest, write.statementDigest[:])
	}
	hasResult := write.result.block != nil
	if hasResult {
		write.signatures = slices.DeleteFunc(write.signatures, isDifferent)
	}
	hasQuorum := hasResult && len(write.signatures)+1 >= write.result.block.Epoch.GetQuorumSize()
	isOver := hasQuorum || write.pending == 0 || !hasResult && !write.pending.Has(s.config.Self)
	if isOver {
		delete(state.writes, handle)
	}
	state.mutex.Unlock()
	if hasQuorum {
		for _, signature := range write.signatures {
			signature.StatementDigest = nil
		}
		write.client.finish(write.client.queueClientReply(write.result, write.signatures, effects), effects)
	} else if isOver {
		write.client.finish(errRelayFailure, effects)
	}
}

func (s *Server) expireRelayedWrites(effects *Effects) {
	expired := map[uint64]*relayedWrite{}
	s.relay.mutex.Lock()
	for handle, write := range s.relay.writes {
		if effects.Now.After(write.client.deadline) {
			expired[handle] = write
			delete(s.relay.writes, handle)
		}
	}
	s.relay.mutex.Unlock()
	for _, handle := range slices.Sorted(maps.Keys(expired)) {
		expired[handle].client.finish(errRelayFailure, effects)
	}
}
