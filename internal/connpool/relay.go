package connpool

import (
	"context"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/quorum"
	"github.com/rivenmoor/heptad/internal/transport"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxRelayedQueryBytes leaves room for the tickets of the largest cluster in a relayed read.
const maxRelayedQueryBytes = wire.MaxRelayedReadBytes / 2

const maxRelayRetryCount = 2

// route is all that a relayed read needs of the connection to a member that it does not send to. The
// routes of a pool are one immutable array, so the read takes no lock and few cache misses.
type route struct {
	// members is the list under which the connection was dialed, or nil without a bound connection.
	members   *membership.MemberList
	relayKey  transport.RelayKey
	boundKeys boundKeys
}

// publishRoute takes the keys to which the link's connection is bound. It requires l.mutex.
func (l *link) publishRoute(keys boundKeys) {
	var updated route
	if l.conn != nil {
		updated = route{members: l.members, relayKey: l.conn.DeriveRelayKey(), boundKeys: keys}
	}
	for {
		previous := l.pool.routes.Load()
		routes := make([]route, max(len(*previous), l.member+1))
		copy(routes, *previous)
		if routes[l.member] = updated; l.pool.routes.CompareAndSwap(previous, &routes) {
			return
		}
	}
}

// relayedRound holds the buffers of a call's relayed round.
type relayedRound struct {
	ticketNumber   uint64
	ticketRoutes   []route
	query, tickets []byte
	// answers holds the authentic answers of the members in answered, by index.
	answers  []wire.RelayedAnswer
	answered quorum.MemberSet
	answer   wire.ReadAnswer
}

// runRelayedRound sends the first round of a read as one message to the first member of the selection,
// who asks others (R8). It then starts c.read, with the answers that came back, and updates the selection.
// c.read asks directly for what is missing.
func (c *call) runRelayedRound(ctx context.Context, selection *quorum.Selection, startTime time.Time) error {
	pool, relay, quorumSize := c.session.pool, selection.Order[0], c.members.GetQuorumSize()
	request := quorum.ReadRequest{Member: relay, IncludesResult: true}
	parts := c.buildReadMessage(request)
	c.buildTickets(selection.Order[1:])
	parts.read.Tickets, parts.read.TicketNumber = c.relayed.tickets, c.relayed.ticketNumber
	c.setWakeupCount(1)
	c.send(request, &parts.message, startTime)
	c.openRemainingLinks(selection, startTime)
	c.timer.Reset(selection.RelayTimeout)
	c.hasShortTimer = selection.RelayTimeout <= maxShortTimeout
	_, err := c.waitForRound(ctx, startTime, 2*selection.LoadedRelayTimeout)
	replies, now := c.takeReplies(), time.Now()
	if len(replies) > 0 && replies[0].err != nil && getRefusalReason(replies[0].err) == wire.RefusalReason_REFUSAL_REASON_TIMEOUT && c.takeRelayRetry() {
		return errRestartRead
	}
	if len(replies) == 0 || replies[0].err != nil {
		return c.bypassRelay(selection, replies, now, err)
	}
	received := replies[0]
	hasOtherEpoch := c.verifyRelayedAnswers(relay, &received, now)
	if hasOtherEpoch && c.relayed.answered.GetCount()+1 < quorumSize && c.takeRelayRetry() {
		return errRestartRead
	}
	// The members that answered come first, and further ones complete a quorum.
	answeredCount := 1
	for index, member := range selection.Order {
		if c.relayed.answered.Has(member) {
			selection.Order[answeredCount], selection.Order[index] = member, selection.Order[answeredCount]
			answeredCount++
		}
	}
	isRelayable := len(received.answer.GetResult()) <= wire.MaxRelayedResultBytes
	pool.recordRelayRound(now, relay, now.Sub(startTime), isRelayable && answeredCount < quorumSize)
	selection.InitialCount, selection.Required = max(answeredCount, quorumSize), 1<<relay
	c.read.Start(c.members, selection.Order, selection.InitialCount)
	c.readRequests = c.read.TakeRequests(c.readRequests[:0])
	for _, request := range c.readRequests[1:answeredCount] {
		relayed, answer := &c.relayed.answers[request.Member], &c.relayed.answer
		answer.EpochDigest, answer.ResultDigest = relayed.EpochDigest[:], relayed.ResultDigest[:]
		answer.LastChange, answer.ExecutedSequence = relayed.LastChange, relayed.ExecutedSequence
		c.countReply(quorum.ReadReply{Request: request, BoundKey: received.epoch.GetActiveKey(request.Member), Epoch: received.epoch, Answer: answer})
	}
	c.handleReadReply(received) // Last, so that no second round depends on a relay that lags behind a quorum.
	c.relayedRequestCount = answeredCount - 1
	for _, request := range c.readRequests[answeredCount:] {
		selection.Required.Add(request.Member)
		c.send(request, &c.buildReadMessage(request).message, now)
	}
	return err
}

// takeRelayRetry reports whether a read that an epoch change interrupted may be relayed again. Every read
// in progress is affected at once, and they would all cost q messages if sent directly.
func (c *call) takeRelayRetry() bool {
	c.relayRetryCount++
	return c.relayRetryCount <= maxRelayRetryCount
}

// bypassRelay starts c.read without the relay, which has failed or refused, or is late.
func (c *call) bypassRelay(selection *quorum.Selection, replies []reply, now time.Time, err error) error {
	relay := selection.Order[0]
	if err != nil {
		c.read.Start(c.members, selection.Order, selection.InitialCount)
		return err
	}
	c.session.pool.recordRelayRound(now, relay, 0, true)
	c.hasBypassedRelay = true
	// The read has lost time, so it must not depend on a second member that is slow.
	selection.InitialCount, selection.Required = len(selection.Order), 1<<relay
	c.read.Start(c.members, selection.Order, selection.InitialCount)
	c.readRequests = c.read.TakeRequests(c.readRequests[:0])
	if len(replies) > 0 {
		c.handleReadReply(replies[0])
	}
	c.setWakeupCount(c.members.GetQuorumSize())
	for index, request := range c.readRequests[1:] {
		request.IncludesResult = index < 2
		c.send(request, &c.buildReadMessage(request).message, now)
	}
	return nil
}

// buildTickets issues a ticket for each of members that has the session.
func (c *call) buildTickets(members []int) {
	round, session := &c.relayed, c.session
	round.ticketNumber, round.ticketRoutes = session.pool.lastTicketNumber.Add(1), *session.pool.routes.Load()
	round.query, round.tickets = wire.AppendEncoded(round.query[:0], c.query, c.query.SizeVT()), round.tickets[:0]
	openMembers := session.getOpenMembers()
	for _, member := range members {
		if member < len(round.ticketRoutes) && round.ticketRoutes[member].members == c.members && openMembers.Has(member) {
			key := &round.ticketRoutes[member].relayKey
			ticket := wire.RelayTicket{Member: uint8(member), ConnectionID: key.ConnectionID, MAC: key.ComputeTicketMAC(round.ticketNumber, session.number, round.query)}
			round.tickets = ticket.Append(round.tickets)
		}
	}
}

// openRemainingLinks pings the connected members that lack the session, so that the relay can choose
// among all next time, and the member that is due for a probe.
func (c *call) openRemainingLinks(selection *quorum.Selection, now time.Time) {
	pool := c.session.pool
	for member := range (quorum.MemberSet(pool.connected.Load())&^c.session.getOpenMembers() | selection.Probed).All() {
		pool.links[member].sendProbe(c.session, now)
	}
}

// sendProbe opens the session if necessary, and times a ping.
func (l *link) sendProbe(session *Session, now time.Time) {
	l.mutex.Lock()
	conn := l.conn
	if conn != nil {
		// A failure closes the connection or leaves the member unmeasured, and no read depends on it.
		_ = l.queueRequest(pendingRequest{call: &call{session: session}, message: l.buildPing()}, now)
	}
	l.mutex.Unlock()
	if conn != nil {
		conn.Flush()
	}
}

// verifyRelayedAnswers keeps the answers that count as if they had arrived on their members' own
// connections: they are authentic, and each connection is bound to the member's active key (R3). The
// epoch record may be the relay's, because its digest identifies it.
func (c *call) verifyRelayedAnswers(relay int, received *reply, now time.Time) (hasOtherEpoch bool) {
	round, routes := &c.relayed, *c.session.pool.routes.Load()
	round.answered, round.answers = 0, slices.Grow(round.answers[:0], len(routes))[:len(routes)]
	if received.epoch == nil {
		return false
	}
	var answer wire.RelayedAnswer
	seen := quorum.MemberSet(1) << relay
	for rest := received.relayedAnswers; len(rest) >= wire.RelayedAnswerSize; rest = rest[wire.RelayedAnswerSize:] {
		answer.Decode(rest)
		member := int(answer.Member)
		if member >= len(round.ticketRoutes) || seen.Has(member) {
			continue
		}
		seen.Add(member)
		switch route := &routes[member]; {
		case route.members != c.members || route.relayKey.ConnectionID != round.ticketRoutes[member].relayKey.ConnectionID:
		case !answer.HasStatement: // The member may have lost the session.
			c.session.openMembers.And(^(uint64(1) << member))
		case !route.relayKey.VerifyAnswer(round.ticketNumber, &answer):
			c.session.pool.counters.forgedRelayedAnswers.Add(1)
		case answer.EpochDigest != received.epoch.Digest:
			hasOtherEpoch = true
		case route.boundKeys.hasKey(received.epoch.GetActiveKey(member), now):
			round.answers[member] = answer
			round.answered.Add(member)
		}
	}
	return hasOtherEpoch
}
