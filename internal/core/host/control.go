package host

import (
	"maps"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Control requests open and close sessions and subscriptions, and nothing waits for their answers. A member that has
// missed one says so in the next notice about a read or a watch check, and is then repaired (F4).
const (
	// The requests of one job are controlInterval apart, after a burst, so that changes share requests.
	controlInterval   = 20 * time.Millisecond
	controlBurstCount = 4
	// A request takes no further subscription once it has fullSubscriptionBytes.
	fullSubscriptionBytes = 20 << 10
	// maxEndedCount bounds the sessions and the subscriptions that one request ends.
	maxEndedCount = 1024
	// Control waits while the connection has maxQueuedControlBytes to send.
	maxQueuedControlBytes = 1 << 20
)

// Subscription asks for hints about a key or prefix (R6).
type Subscription struct {
	Session *Session
	// ID is never used for another subscription.
	ID          uint32
	KeyOrPrefix string
	// FromSequence is wire.Subscribe.FromSequence.
	FromSequence uint64
}

// controlJob lists the sessions and subscriptions that have yet to be sent to some members.
type controlJob struct {
	sessions      []*Session
	subscriptions []uint32
	// isRepair is set for one member, and replacesSubscriptions until that has the first request.
	isRepair, replacesSubscriptions bool
	pacer                           quorum.Pacer
}

func (j *controlJob) isEmpty() bool {
	return len(j.sessions) == 0 && len(j.subscriptions) == 0 && !j.replacesSubscriptions
}

// Subscribe asks every member for hints, also after a repair or a renewal.
func (h *Host) Subscribe(now time.Time, subscription Subscription) {
	if h.now = now; h.addSubscription(subscription) {
		h.sessions.changes.subscriptions = append(h.sessions.changes.subscriptions, subscription.ID)
	}
}

// addSubscription records a subscription for repairs, and reports that it is new.
func (h *Host) addSubscription(subscription Subscription) bool {
	set := &h.sessions
	if _, isKnown := set.subscriptions[subscription.ID]; isKnown || subscription.Session.isClosed {
		return false
	}
	if set.subscriptions == nil {
		set.subscriptions = map[uint32]Subscription{}
	}
	subscription.Session.subscriptionCount++
	set.subscriptionVersion++
	set.subscriptions[subscription.ID] = subscription
	return true
}

// endFirstRead has the read's subscription sent alone, unless a quorum has answered the request that carried it.
func (h *Host) endFirstRead(read *Read) {
	set := &h.sessions
	set.subscriptionVersion++
	if read.Epoch == nil {
		set.changes.subscriptions = append(set.changes.subscriptions, read.Subscription.ID)
	}
}

func (e *encoder) addSubscription(s *Subscription) {
	message := &wire.Subscribe{
		Subscription: s.ID, Session: s.Session.credential.number, KeyOrPrefix: s.KeyOrPrefix, FromSequence: s.FromSequence,
	}
	e.control.Subscriptions = append(e.control.Subscriptions, message)
	e.subscriptionBytes += message.SizeVT()
}

// Unsubscribe undoes Subscribe.
func (h *Host) Unsubscribe(id uint32) {
	set := &h.sessions
	if subscription, isKnown := set.subscriptions[id]; isKnown {
		subscription.Session.subscriptionCount--
		set.subscriptionVersion++
		delete(set.subscriptions, id)
		set.endedSubscriptions = append(set.endedSubscriptions, id)
	}
}

// forgetSubscriptions takes a closed session, whose subscriptions the members end with it.
func (h *Host) forgetSubscriptions(session *Session) {
	if session.subscriptionCount > 0 {
		session.subscriptionCount = 0
		h.sessions.subscriptionVersion++
		maps.DeleteFunc(h.sessions.subscriptions, func(_ uint32, s Subscription) bool { return s.Session == session })
	}
}

func (h *Host) hasUnsentChanges() bool {
	set := &h.sessions
	return !set.changes.isEmpty() || len(set.closedSessions) > 0 || len(set.endedSubscriptions) > 0
}

// startRepair has the member sent the sessions in use that it lacks, and all subscriptions.
func (h *Host) startRepair(member int) {
	set, state := &h.sessions, &h.channels.members[member]
	job := &controlJob{isRepair: true, subscriptions: slices.Sorted(maps.Keys(set.subscriptions))}
	job.replacesSubscriptions = len(job.subscriptions) > 0
	for _, number := range slices.Sorted(maps.Keys(set.byNumber)) {
		session := set.byNumber[number]
		isInUse := h.now.Sub(session.credential.useTime) < maxIdleDuration || session.subscriptionCount > 0
		if isInUse && !session.credential.open.Has(member) {
			job.sessions = append(job.sessions, session)
		}
	}
	state.repair = job
	h.channels.repairing.Add(member)
	h.channels.awaitingRepair.Remove(member)
}

// sendControl precedes the other requests of a step, so that a member can have their sessions and subscriptions.
func (h *Host) sendControl() {
	set, current := &h.sessions, h.gateways.current
	if h.channels.open == 0 { // A repair follows each handshake.
		set.changes, set.closedSessions, set.endedSubscriptions = controlJob{}, nil, nil
	}
	if !current.isConnected() {
		return
	}
	h.announceHost(h.gateways.standby)
	if !current.isAnnounced && h.hasOnlySingleCalls() {
		h.announceHost(current)
	}
	for member := range h.channels.repairing.All() {
		state := &h.channels.members[member]
		for !state.repair.isEmpty() && h.isControlDue(state.repair) {
			h.sendControlRequest(state.repair, 1<<member)
		}
		if state.repair.isEmpty() {
			state.repair = nil
			h.channels.repairing.Remove(member)
		}
	}
	needsHintRoute := func() bool {
		return len(set.subscriptions) > 0 && !current.isHintRoute && h.hasQuorum(h.channels.open)
	}
	for (h.hasUnsentChanges() || needsHintRoute()) && h.isControlDue(&set.changes) {
		h.sendControlRequest(&set.changes, h.channels.open)
	}
}

// announceHost sends an empty request through a connection that has carried none to a quorum. A gateway closes it
// unless f+1 members report the account of one request.
func (h *Host) announceHost(connection *Connection) {
	if connection.isConnected() && !connection.isAnnounced && h.hasQuorum(h.channels.authenticated) {
		e := acquireEncoder()
		defer e.release()
		h.sendUnanswered(e, connection, h.channels.authenticated)
	}
}

func (h *Host) isControlDue(job *controlJob) bool {
	job.pacer.Interval, job.pacer.BurstCount = controlInterval, controlBurstCount
	if h.gateways.current.outbox.Sink.GetQueuedBytes() > maxQueuedControlBytes {
		h.scheduleDeadline(h.now.Add(controlInterval))
		return false
	}
	if delay := job.pacer.GetDelay(h.now); delay > 0 {
		h.scheduleDeadline(h.now.Add(delay))
		return false
	}
	job.pacer.RecordEvent(h.now)
	return true
}

// sendControlRequest sends the next part of job.
func (h *Host) sendControlRequest(job *controlJob, members quorum.MemberSet) {
	e := acquireEncoder()
	defer e.release()
	set, control := &h.sessions, &e.control
	// A session that is likely to be refused is proved by its next read.
	for ; len(job.sessions) > 0; job.sessions = job.sessions[1:] {
		if next := job.sessions[0]; !h.isLikelyRefused(next) && !h.proveSession(e, next, members, true) {
			break
		}
	}
	if len(job.sessions) == 0 {
		h.encodeSubscriptions(e, job, members)
	}
	if !job.isRepair && job.isEmpty() { // A renewal has taken over the subscriptions of a closed number by now.
		control.ClosedSessions, set.closedSessions = cutNumbers(set.closedSessions)
		control.EndedSubscriptions, set.endedSubscriptions = cutNumbers(set.endedSubscriptions)
	}
	if job.isRepair && control.SizeVT() == 0 {
		return
	}
	e.content.Class = wire.RequestClass_REQUEST_CLASS_READ
	if len(control.Subscriptions) > 0 || len(control.EndedSubscriptions) > 0 || control.ReplacesSubscriptions {
		e.content.Class = wire.RequestClass_REQUEST_CLASS_BULK
		e.request.MaxWaitMs, e.request.StartsWatches = uint32(firstReadWaitPeriod.Milliseconds()), true
	}
	number := h.sendUnanswered(e, h.gateways.current, members)
	if !job.isRepair && len(control.Subscriptions) > 0 {
		set.changeNumber = number
	}
}

func (h *Host) encodeSubscriptions(e *encoder, job *controlJob, members quorum.MemberSet) {
	e.control.ReplacesSubscriptions, job.replacesSubscriptions = job.replacesSubscriptions, false
	for len(job.subscriptions) > 0 && e.subscriptionBytes < fullSubscriptionBytes {
		if s, isKnown := h.sessions.subscriptions[job.subscriptions[0]]; isKnown {
			// A repair has sent the proofs before.
			if !job.isRepair && !h.proveSession(e, s.Session, members, false) {
				return
			}
			if job.isRepair && quorum.IsCoveredByCheck(h.sessions.lastCheck, s.ID) {
				s.FromSequence = max(s.FromSequence, h.sessions.lastCheck.FromSequence)
			}
			e.addSubscription(&s)
		}
		job.subscriptions = job.subscriptions[1:]
	}
}

func cutNumbers(numbers []uint32) (first, rest []uint32) {
	if len(numbers) <= maxEndedCount {
		return numbers, nil
	}
	return numbers[:maxEndedCount], numbers[maxEndedCount:]
}

// sendUnanswered sends a request for whose answers nothing waits, and returns its number.
// It overtakes no earlier one of its kind.
func (h *Host) sendUnanswered(e *encoder, connection *Connection, members quorum.MemberSet) uint64 {
	r := request{connection: connection, members: members}
	e.request.QuorumSize = uint32(min(max(1, (members&connection.linked).GetCount()), h.members.GetQuorumSize()))
	h.encodeRequest(e, &r)
	if outbox := &r.connection.outbox; outbox.Sink.GetQueuedBytes() > 0 {
		outbox.AddBehindBulk(exchange.KindRequest, &e.request)
	} else {
		outbox.Add(exchange.KindRequest, &e.request)
	}
	return r.number
}
