package host

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/base/tokenbucket"
	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A handshake may only be waiting in a busy member's queue, so it continues beside the one that starts through the
	// standby after handshakeTimeout.
	handshakeTimeout = 750 * time.Millisecond
	// minHandshakeInterval separates the rounds of handshakes that a quorum needs.
	minHandshakeInterval = 20 * time.Millisecond
	// A member that no quorum needs is repaired at a random time within repairPeriod. With the 5 s until an idle host's
	// next check of its watches, that is within 30 s of the member's return (F4).
	repairPeriod = 24 * time.Second
	// cachedChainCount covers a member's channel key and signing key, before and after a rotation.
	cachedChainCount = 4
)

var errHandshakeAborted = errors.New("the member or the gateway has aborted the handshake")

// Handshake is one TLS handshake with a member, through a gateway. Its address identifies it.
type Handshake struct {
	Member  int
	Members *membership.MemberList
	// Chains verifies the member's certificate.
	Chains *membership.ChainCache

	connection    *Connection
	number        uint32
	pipe          channel.Pipe
	startTime     time.Time
	receivedBytes int
}

// numberMark holds one request number for each replay window.
type numberMark [2]uint64

// precedes reports whether number is above the mark.
func (m *numberMark) precedes(number uint64) bool { return m[number%2] < number }

// advance raises the mark to number, and reports whether that was above it.
func (m *numberMark) advance(number uint64) bool {
	isAbove := m.precedes(number)
	m[number%2] = max(m[number%2], number)
	return isAbove
}

// memberChannel is the key that the host shares with a member, and what is valid only under that key.
type memberChannel struct {
	id       uint64
	key      exchange.Key
	exporter channel.Exporter
	// hostSignature is signed at its first use.
	hostSignature  []byte
	bindingVersion uint16
	// hasInvalidBinding is set once a binding has failed its check.
	hasInvalidBinding bool
	boundKeys         [wire.RetainedBindingCount]boundKey
	// statement is the latest member list to which the member has sent the steps (R7).
	statement quorum.MemberListStatement
	// firstNumbers precedes the channel's requests. noticeNumbers tells a replayed notice from the latest.
	firstNumbers, noticeNumbers numberMark
	// hintCount is the highest that has come through a current gateway.
	hintCount  uint64
	hintWindow *exchange.ReplayWindows
}

// memberState is what the host knows of a member over all its channels.
type memberState struct {
	channel *memberChannel // Nil unless the member is in channelSet.open.
	chains  *membership.ChainCache
	// bindingChecks bounds the signatures that the member can make the host verify.
	bindingChecks tokenbucket.Bucket
	// repairTime is set for channelSet.awaitingRepair, and repair for channelSet.repairing.
	repairTime time.Time
	repair     *controlJob
	// failedConnection is the one through which the last handshake has failed, or nil.
	failedConnection *Connection
	// lastErr is the member's last failure since its last answer, for error messages.
	lastErr  error
	counters hostapi.MemberCounters
}

func (m *memberState) getHandshakeError() error { return cmp.Or(m.lastErr, errUnreachable) }

type channelSet struct {
	members []memberState
	// open have a channel, and authenticated have accepted a session on it.
	open, authenticated quorum.MemberSet
	// suspect may have lost their channels, which stay in use until new handshakes end.
	suspect quorum.MemberSet
	// attempted have had their first handshake, which is no repetition.
	attempted                 quorum.MemberSet
	awaitingRepair, repairing quorum.MemberSet

	handshakes          []*Handshake
	lastHandshakeNumber uint32
	// roundTime is that of the last handshakes or repairs for a quorum.
	roundTime time.Time
	// inquiryTime, unless it is zero, is when a host without a quorum of channels next asks for later member lists.
	inquiryTime time.Time
	// isQuorumLate is set while a batch may be waiting for a member that needs a repair.
	isQuorumLate bool
}

// getTrusted returns the members with a channel that is not suspect.
func (s *channelSet) getTrusted() quorum.MemberSet { return s.open &^ s.suspect }

// recordAnswer takes a member whose tag has counted.
func (h *Host) recordAnswer(member int) {
	h.channels.members[member].lastErr = nil
	h.channels.suspect.Remove(member)
}

// scheduleRepair takes a member that may lack the host's channel, a session or a subscription.
func (h *Host) scheduleRepair(member int) {
	if set := &h.channels; !set.awaitingRepair.Has(member) && h.voters.Has(member) {
		set.awaitingRepair.Add(member)
		set.members[member].repairTime = h.now.Add(h.drawDelay(repairPeriod))
	}
}

// maintainChannels starts handshakes and repairs: at once if a quorum needs them, and otherwise at a pace (F4).
func (h *Host) maintainChannels() {
	set, current := &h.channels, h.gateways.current
	if !current.isConnected() {
		return
	}
	if !h.hasOnlySingleCalls() {
		for member := range (h.voters &^ set.attempted).All() {
			h.startHandshake(current, member)
		}
	}
	h.askForMemberLists()
	defective := (h.voters&^set.open | set.awaitingRepair) & set.attempted
	if defective == 0 {
		return
	}
	if (set.isQuorumLate || !h.hasQuorum(h.voters&^defective)) && !h.hasOnlySingleCalls() {
		h.repairForQuorum(defective)
		return
	}
	for member := range (set.awaitingRepair & current.linked).All() {
		if h.findHandshake(current, member) == nil && h.isDue(set.members[member].repairTime) {
			if h.takeRepetition(forChannels, repairPriority) {
				h.repairMember(current, member)
			}
		}
	}
}

// askForMemberLists proves a waiting session to the members that a host reaches, if they are no quorum. Its list may be
// outdated, and a member states later ones only on a channel that has a session (R7).
func (h *Host) askForMemberLists() {
	set := &h.channels
	strangers := set.open &^ set.authenticated
	if h.hasQuorum(set.open) || strangers == 0 {
		set.inquiryTime = time.Time{}
		return
	}
	if set.inquiryTime.IsZero() {
		set.inquiryTime = h.now.Add(handshakeTimeout)
	}
	if !h.isDue(set.inquiryTime) {
		return
	}
	set.inquiryTime = h.now.Add(handshakeTimeout)
	h.scheduleDeadline(set.inquiryTime)
	job := &controlJob{isRepair: true}
	for _, current := range h.lanes {
		if !current.queue.IsEmpty() {
			if next, _ := current.queue.Peek(); !slices.Contains(job.sessions, next.session) {
				job.sessions = append(job.sessions, next.session)
			}
		}
	}
	h.sendControlRequest(job, strangers)
}

// hasOnlySingleCalls reports that the host needs no quorum, so that each call sees to its own channel.
func (h *Host) hasOnlySingleCalls() bool {
	callCount := 0
	for _, b := range h.batches {
		if b.isSingleCall() {
			callCount += b.openCount
		}
	}
	return callCount == h.operationCount && len(h.sessions.subscriptions) == 0
}

// repairForQuorum repairs all defective members for one repetition of the budget.
func (h *Host) repairForQuorum(defective quorum.MemberSet) {
	set, g := &h.channels, &h.gateways
	var routes [wire.MaxMemberCount]*Connection
	hasWork, lacksQuorum, failedCount := false, !h.hasQuorum(set.getTrusted()), 0
	for member := range defective.All() {
		var hasFailedTwice bool
		routes[member], hasFailedTwice = h.selectRepairRoute(member)
		hasWork = hasWork || routes[member] != nil
		if hasFailedTwice {
			failedCount++
		}
	}
	if lacksQuorum && failedCount > h.members.GetVoterCount()-h.members.GetQuorumSize() {
		g.standby.hasFailed = true
	}
	level := repairPriority
	if lacksQuorum {
		level = failoverPriority
	}
	if !hasWork || !h.isDue(set.roundTime.Add(minHandshakeInterval)) || !h.takeRepetition(forChannels, level) {
		return
	}
	set.roundTime = h.now
	for member := range defective.All() {
		if routes[member] != nil {
			h.repairMember(routes[member], member)
		}
	}
}

// selectRepairRoute returns the connection for the member's next repair, or nil if it must wait. hasFailedTwice reports
// that its handshakes through both gateways are late or have failed.
func (h *Host) selectRepairRoute(member int) (route *Connection, hasFailedTwice bool) {
	g, state := &h.gateways, &h.channels.members[member]
	if h.channels.getTrusted().Has(member) {
		return g.current, false
	}
	first, second := h.findHandshake(g.current, member), h.findHandshake(g.standby, member)
	isLate := func(handshake *Handshake) bool { return h.isDue(handshake.startTime.Add(handshakeTimeout)) }
	if first != nil && !isLate(first) {
		return nil, false
	}
	if first != nil || state.failedConnection != nil {
		g.isStandbyNeeded = true
	}
	if second != nil {
		hasFailedTwice = isLate(second)
	} else {
		hasFailedTwice = g.standby != nil && state.failedConnection == g.standby
	}
	canUseStandby := second == nil && g.standby.isConnected()
	switch {
	case canUseStandby && (first != nil || state.failedConnection == g.current):
		return g.standby, hasFailedTwice
	case first == nil:
		return g.current, hasFailedTwice
	}
	return nil, hasFailedTwice
}

func (h *Host) repairMember(connection *Connection, member int) {
	if h.channels.getTrusted().Has(member) {
		h.startRepair(member)
		h.scheduleDeadline(h.now)
	} else {
		h.startHandshake(connection, member)
	}
}

func (h *Host) findHandshake(connection *Connection, member int) *Handshake {
	for _, handshake := range h.channels.handshakes {
		if handshake.connection == connection && handshake.Member == member {
			return handshake
		}
	}
	return nil
}

func (h *Host) startHandshake(connection *Connection, member int) {
	set := &h.channels
	set.attempted.Add(member)
	set.lastHandshakeNumber++
	handshake := &Handshake{
		Member: member, Members: h.members, Chains: set.members[member].chains,
		connection: connection, number: set.lastHandshakeNumber, startTime: h.now,
	}
	set.handshakes = append(set.handshakes, handshake)
	handshake.pipe = h.config.Driver.StartHandshake(handshake)
	h.scheduleDeadline(h.now.Add(handshakeTimeout))
}

// SendHandshake sends bytes of a handshake, unless that was aborted.
func (h *Host) SendHandshake(handshake *Handshake, sent []byte) {
	if len(sent) > 0 && slices.Contains(h.channels.handshakes, handshake) {
		handshake.sendPart(sent)
	}
}

func (s *Handshake) sendPart(data []byte) {
	part := &wire.HandshakePart{Member: uint32(s.Member), Number: s.number, Data: data}
	s.connection.outbox.Add(exchange.KindHandshake, part)
}

func (h *Host) handleHandshakePart(connection *Connection, part *wire.HandshakePart) {
	handshake := h.findHandshake(connection, int(part.Member))
	if handshake == nil || handshake.number != part.Number {
		return
	}
	handshake.receivedBytes += len(part.Data)
	switch {
	case len(part.Data) > 0 && handshake.receivedBytes <= exchange.MaxHandshakeBytes:
		handshake.pipe.Deliver(part.Data)
	case connection.linked.Has(handshake.Member):
		h.failHandshake(handshake, errHandshakeAborted)
	default:
		h.failHandshake(handshake, errUnreachable)
	}
}

func (h *Host) failHandshake(handshake *Handshake, cause error) {
	h.abortHandshakes(func(other *Handshake) bool { return other == handshake })
	state := &h.channels.members[handshake.Member]
	state.lastErr, state.failedConnection = cause, handshake.connection
}

// abortHandshakes ends the selected handshakes, and schedules the next ones.
func (h *Host) abortHandshakes(isSelected func(*Handshake) bool) {
	h.channels.handshakes = slices.DeleteFunc(h.channels.handshakes, func(handshake *Handshake) bool {
		if !isSelected(handshake) {
			return false
		}
		handshake.pipe.Abort()
		h.channels.awaitingRepair.Remove(handshake.Member)
		h.scheduleRepair(handshake.Member)
		return true
	})
}

// EndHandshake takes the exporter value of a handshake, or why it has failed.
func (h *Host) EndHandshake(now time.Time, handshake *Handshake, exporter channel.Exporter, err error) {
	set, member := &h.channels, handshake.Member
	if h.now = now; !slices.Contains(set.handshakes, handshake) {
		return
	}
	if err != nil {
		handshake.sendPart(nil)
		h.failHandshake(handshake, err)
		return
	}
	h.statistics.HandshakeCount++
	h.abortHandshakes(func(other *Handshake) bool { return other.Member == member })
	h.dropChannel(member)
	c := &memberChannel{exporter: exporter, firstNumbers: numberMark{h.requestCounts[0] << 1, h.requestCounts[1]<<1 | 1}}
	c.id, c.key = exchange.DeriveChannel(exporter)
	state := &set.members[member]
	state.channel, state.lastErr, state.failedConnection = c, nil, nil
	set.open.Add(member)
	h.sendTime = now
	if h.voters.Has(member) {
		h.startRepair(member)
	}
}

// RecordUntrustedServer counts a dial or a handshake whose server did not prove its identity.
func (h *Host) RecordUntrustedServer() { h.statistics.UntrustedServerCount++ }

// dropChannel forgets all that depends on the member's channel.
func (h *Host) dropChannel(member int) {
	set := &h.channels
	if !set.open.Has(member) {
		return
	}
	for _, members := range []*quorum.MemberSet{&set.open, &set.authenticated, &set.suspect, &set.repairing} {
		members.Remove(member)
	}
	set.members[member].channel, set.members[member].repair = nil, nil
	h.forgetSessions(member)
	h.effects.EndedChannels.Add(member)
	h.effects.Hints = slices.DeleteFunc(h.effects.Hints, func(hints Hints) bool { return hints.Member == member })
	for _, b := range h.batches {
		b.original.members.Remove(member)
		b.spare.members.Remove(member)
	}
}

// dropChannels starts again as a new host.
func (h *Host) dropChannels() {
	h.abortHandshakes(func(*Handshake) bool { return true })
	for member := range h.channels.open.All() {
		h.dropChannel(member)
	}
	h.channels.attempted, h.channels.awaitingRepair = 0, 0
}

// dropIdleChannels saves the round trip in which the members would reject a request after a long pause.
func (h *Host) dropIdleChannels() {
	if h.channels.open != 0 && len(h.batches) == h.lanes[calls].batchCount && h.now.Sub(h.sendTime) > maxIdleDuration {
		h.dropChannels()
	}
}

// closeChannels tells the members, which would otherwise keep the channels until they expire.
func (h *Host) closeChannels() {
	if h.gateways.current.isConnected() && h.channels.open != 0 {
		e := acquireEncoder()
		defer e.release()
		e.control.ClosesChannel = true
		h.sendUnanswered(e, h.gateways.current, h.channels.open)
	}
	h.dropChannels()
}
