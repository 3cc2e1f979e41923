package host

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// NoMember is Connection.Member for a gateway of the host's company that no replica embeds.
const NoMember = -1

const (
	// initialDialCount covers a host's first current gateway and standby, which are no repetitions.
	initialDialCount = 2
	// A host dials a standby once it needs one, or at its first request after standbyDelay.
	standbyDelay = time.Second
	// A second gateway is dialed if the first has not connected within parallelDialDelay. A standby that is needed has
	// failed if it has not within standbyDialTimeout.
	parallelDialDelay  = 300 * time.Millisecond
	standbyDialTimeout = time.Second
	// A current gateway that has not answered a probe within lostConnectionDelay is closed even without a standby. A
	// firewall may have forgotten the connection, and the gateway may be the only one that the host can reach (P4).
	lostConnectionDelay = 4 * time.Second
	// A gateway is avoided for minFailurePenalty after its connection has ended, or minLoserPenalty after the host has
	// ended it. That doubles up to maxPenaltyFactor times as long, until the gateway has not failed for that time.
	minFailurePenalty = time.Second
	minLoserPenalty   = 10 * time.Second
	maxPenaltyFactor  = 64
	// The delay between replacements of the standby doubles from minRotationDelay to maxRotationDelay while no request
	// succeeds, so that a fleet does not keep the gateways busy with dials during an outage.
	minRotationDelay = 100 * time.Millisecond
	maxRotationDelay = 2 * time.Second
	// After members were unreachable through both gateways, the current one gets linkGracePeriod longer than the standby
	// to reach them again. Otherwise the end of an outage would move every host that hears of it from its standby.
	linkGracePeriod = time.Second
	// minAvoidance is the first period for which a member is avoided at a gateway (Q2). It doubles like a penalty.
	minAvoidance = 10 * time.Second
)

var (
	errOvertaken     = errors.New("the gateway was slower than the standby")
	errSilent        = errors.New("the gateway has sent nothing")
	errFewLinks      = errors.New("the gateway reaches too few members")
	errWithheldHints = errors.New("the gateway has withheld hints")
	errStandbyFailed = errors.New("the gateway has delivered no quorum")
)

// penalty is a period that doubles while its cause recurs.
type penalty struct {
	endTime time.Time
	factor  int
}

func (p *penalty) impose(now time.Time, minDuration time.Duration) {
	if now.Sub(p.endTime) > maxPenaltyFactor*minDuration {
		p.factor = 0
	}
	p.factor = min(max(1, 2*p.factor), maxPenaltyFactor)
	p.endTime = now.Add(time.Duration(p.factor) * minDuration)
}

func (p *penalty) isInForce(now time.Time) bool { return now.Before(p.endTime) }

// gateway is what the host knows of a gateway over all its connections.
type gateway struct {
	// index is in gatewaySet.candidates.
	index   int
	penalty penalty
	// releaseTime, unless it is zero, ends the penalty early once the host is served without refusals again.
	releaseTime time.Time
	// dialTime is that of the last dial. lastErr is why the last connection has ended, until the next is established.
	dialTime time.Time
	lastErr  error
	// avoidances is indexed by member, and nil before the first.
	avoidances []penalty
}

func (g *gateway) getAvoidedMembers(now time.Time) (avoided quorum.MemberSet) {
	for member := range g.avoidances {
		if g.avoidances[member].isInForce(now) {
			avoided.Add(member)
		}
	}
	return avoided
}

// avoidMembers keeps at most maxCount avoided, by releasing the others whose periods end first.
func (g *gateway) avoidMembers(now time.Time, members quorum.MemberSet, maxCount int) {
	if members.GetCount() > maxCount { // A correct member is among them, so the gateway has altered the decision.
		return
	}
	for member := range (members &^ g.getAvoidedMembers(now)).All() {
		g.avoidances = append(g.avoidances, make([]penalty, max(0, member+1-len(g.avoidances)))...)
		g.avoidances[member].impose(now, minAvoidance)
	}
	for avoided := g.getAvoidedMembers(now); avoided.GetCount() > maxCount; avoided = g.getAvoidedMembers(now) {
		released := slices.MinFunc(slices.Collect((avoided &^ members).All()), func(first, second int) int {
			return g.avoidances[first].endTime.Compare(g.avoidances[second].endTime)
		})
		g.avoidances[released].endTime = now
	}
}

// Connection is one dial of a gateway, and its result. Its address identifies it.
type Connection struct {
	// Member embeds the gateway. If it is NoMember, Index is that of the gateway among the company's.
	Index, Member int
	Members       *membership.MemberList
	// IsNewHost is set while the host has no channel, so that a busy gateway can serve the others first.
	IsNewHost bool
	// Cancel is set by the driver, and ends the dial.
	Cancel func()

	gateway *gateway
	// outbox has a sink from HandleConnected until the connection is closed.
	outbox   exchange.Outbox
	isClosed bool
	// linked is the gateway's word on which members it reaches, or all before that. isLinkedFresh is set if it has
	// answered the host's question.
	linked        quorum.MemberSet
	isLinkedFresh bool
	// epochs holds the last records received, newest first.
	epochs [wire.RetainedEpochCount]*membership.Epoch

	// hasFailed is set for a standby that is to be replaced, and hasFailedAlone if the current gateway had no such
	// failure.
	hasFailed, hasFailedAlone, wasSampled bool
	// isAnnounced is set once a request has asked a quorum of members that have a session.
	isAnnounced bool
	// firstCopyRefusalTime is when it last refused a batch that was no repetition.
	firstCopyRefusalTime time.Time
	// excuseTime, unless it is zero, is when it was first excused since its last decision.
	excuseTime time.Time
	// progressTime is when a part of a long message last arrived.
	progressTime time.Time
	// receiveTime is when anything last arrived, and probeTime when the host last asked for a sign of life.
	receiveTime, probeTime time.Time

	// isHintRoute is set once a request has named it. hintingMembers have stated their hint counts on it since, and
	// withheldMembers among them a gap since the last watch check began.
	isHintRoute                     bool
	hintingMembers, withheldMembers quorum.MemberSet
}

// isConnected accepts a nil connection.
func (c *Connection) isConnected() bool { return c != nil && c.outbox.Sink != nil }

// leadsTo accepts a nil connection.
func (c *Connection) leadsTo(candidate *gateway) bool { return c != nil && c.gateway == candidate }

func (c *Connection) flush() {
	if c.isConnected() {
		c.outbox.Flush()
	}
}

func (c *Connection) addEpoch(epoch *membership.Epoch) {
	isKnown := func(other *membership.Epoch) bool { return other != nil && other.Digest == epoch.Digest }
	if !slices.ContainsFunc(c.epochs[:], isKnown) {
		copy(c.epochs[1:], c.epochs[:])
		c.epochs[0] = epoch
	}
}

type gatewaySet struct {
	// candidates has the company's gateways in the order of preference, and then one embedded gateway per member.
	candidates []*gateway
	// firstForeignMember spreads the hosts over the gateways of other companies.
	firstForeignMember int
	// current and standby may be nil or still dialing. current is connected if standby is.
	current, standby *Connection

	freeDialCount int
	// startTime is that of the host's first dial.
	startTime time.Time
	// isStandbyNeeded is set while anything is overdue.
	isStandbyNeeded bool
	// isCallOverdue is set while a call to one member is.
	isCallOverdue bool
	rotationTime  time.Time
	rotationDelay time.Duration
	// hasLinkOutage is set while both gateways report too few links. linkGraceTime is when linkGracePeriod ends.
	hasLinkOutage bool
	linkGraceTime time.Time
	// reviewTime is when the standby is next compared with the other gateways.
	reviewTime time.Time

	unsampledCount, leadCount int
}

// GetCurrentGateway returns the connection through which first copies go, or nil.
func (h *Host) GetCurrentGateway() *Connection { return h.gateways.current }

// getRank returns a lower value for a gateway that the host prefers. Those of other companies are all equal.
func (h *Host) getRank(candidate *gateway) int {
	companyCount := h.config.GatewayCount
	if candidate.index < companyCount {
		return candidate.index
	}
	if candidate.index-companyCount == h.findOwnMember() {
		return companyCount
	}
	return companyCount + 1
}

func (h *Host) prefersStandby() bool {
	g := &h.gateways
	return g.current.gateway.index != 0 && h.getRank(g.standby.gateway) < h.getRank(g.current.gateway) &&
		!g.standby.gateway.penalty.isInForce(h.now)
}

// selectGateway returns the best gateway without a connection, or nil. If all have a penalty, that is the one that was
// dialed longest ago.
func (h *Host) selectGateway() (best *gateway) {
	g, companyCount, memberCount := &h.gateways, h.config.GatewayCount, h.members.GetMemberCount()
	for position := range g.candidates {
		index := position
		if position >= companyCount {
			index = companyCount + (position+g.firstForeignMember)%memberCount
		}
		candidate := g.candidates[index]
		isInUse := g.current.leadsTo(candidate) || g.standby.leadsTo(candidate)
		if isInUse || (index >= companyCount && !h.voters.Has(index-companyCount)) {
			continue
		}
		switch isAvoided := candidate.penalty.isInForce(h.now); {
		case best == nil:
			best = candidate
		case best.penalty.isInForce(h.now):
			if !isAvoided || candidate.dialTime.Before(best.dialTime) {
				best = candidate
			}
		case !isAvoided && h.getRank(candidate) < h.getRank(best):
			best = candidate
		}
	}
	return best
}

// checkGateways leaves a current gateway for a cause that needs no timeout, once the standby is connected.
func (h *Host) checkGateways() {
	g := &h.gateways
	if !g.standby.isConnected() {
		return
	}
	hasFewerLinks := !h.hasQuorum(g.current.linked) && g.standby.isLinkedFresh && h.hasQuorum(g.standby.linked)
	if hasFewerLinks && h.isDue(g.linkGraceTime) {
		h.abandonConnection(g.current, errFewLinks, minFailurePenalty)
	} else if h.hasWithheldHints() {
		h.abandonConnection(g.current, errWithheldHints, minLoserPenalty)
	}
}

// probeGateways replaces a silent standby, and a silent current gateway once the standby answers. A call to one member
// needs this, because its own delay says nothing about a gateway.
func (h *Host) probeGateways() {
	g := &h.gateways
	isCurrentSilent := h.probeConnection(g.current)
	if h.probeConnection(g.standby) {
		g.standby.hasFailed = true
	} else if isCurrentSilent && g.standby.receiveTime.After(g.current.probeTime) {
		h.abandonConnection(g.current, errSilent, minLoserPenalty)
	}
}

// probeConnection asks a quiet gateway which members it reaches, and reports whether that answer is overdue.
func (h *Host) probeConnection(connection *Connection) (isSilent bool) {
	return h.isProbeOverdue(connection, connection.receiveTime.Add(standbyDialTimeout), standbyDialTimeout)
}

// isProbeOverdue sends a probe at sendTime unless one is unanswered, and reports whether that has taken timeout.
func (h *Host) isProbeOverdue(connection *Connection, sendTime time.Time, timeout time.Duration) bool {
	if !connection.awaitsProbeAnswer() {
		if !h.isDue(sendTime) {
			return false
		}
		connection.probeTime = h.now
		connection.outbox.Add(exchange.KindReachability, exchange.Bytes(nil))
	}
	return h.isDue(connection.probeTime.Add(timeout))
}

func (c *Connection) awaitsProbeAnswer() bool { return c.probeTime.After(c.receiveTime) }

func (h *Host) isConnectionLost(connection *Connection) bool {
	return h.probeConnection(connection) && h.isDue(connection.probeTime.Add(lostConnectionDelay))
}

func (h *Host) hasWithheldHints() bool {
	return (h.gateways.current.withheldMembers & h.voters).GetCount() > h.members.GetFaultCount()
}

// maintainGateways dials and replaces gateways (F1). It runs only while there is demand, so an idle host has no timer.
func (h *Host) maintainGateways() {
	g := &h.gateways
	if g.startTime.IsZero() {
		g.startTime, g.freeDialCount = h.now, initialDialCount
	}
	if g.isStandbyNeeded && g.current.isConnected() && h.isConnectionLost(g.current) {
		h.abandonConnection(g.current, errSilent, minFailurePenalty)
	}
	if g.current == nil {
		g.current = h.dialGateway(h.selectGateway(), failoverPriority)
		if g.current == nil {
			return
		}
	}
	if g.isCallOverdue && g.standby.isConnected() {
		h.probeGateways()
	}
	isNeeded := g.isStandbyNeeded || !h.hasQuorum(g.current.linked) || h.hasWithheldHints()
	if !g.current.isConnected() {
		isNeeded = h.isDue(g.current.gateway.dialTime.Add(parallelDialDelay))
	}
	if g.standby != nil {
		h.replaceStandbyIfDue(isNeeded)
	}
	if g.standby != nil || (!isNeeded && (!g.current.isConnected() || h.now.Sub(g.startTime) < standbyDelay)) {
		return
	}
	if best := h.selectGateway(); isNeeded {
		g.standby = h.dialGateway(best, failoverPriority)
	} else if best != nil && !best.penalty.isInForce(h.now) {
		g.standby = h.dialGateway(best, repairPriority)
	}
}

// replaceStandbyIfDue closes a standby that has failed, or whose place a better gateway can take again.
func (h *Host) replaceStandbyIfDue(isNeeded bool) {
	g := &h.gateways
	standby := g.standby
	if !standby.isConnected() {
		standby.hasFailed = isNeeded && h.isDue(standby.gateway.dialTime.Add(standbyDialTimeout))
	}
	if standby.hasFailed {
		if h.isDue(g.rotationTime.Add(g.rotationDelay)) {
			g.rotationTime, g.rotationDelay = h.now, min(max(minRotationDelay, 2*g.rotationDelay), maxRotationDelay)
			h.abandonConnection(standby, errStandbyFailed, minLoserPenalty)
			if !standby.hasFailedAlone {
				standby.gateway.releaseTime = h.now.Add(time.Duration(standby.gateway.penalty.factor) * minFailurePenalty)
			}
		}
		return
	}
	if isNeeded || !standby.isConnected() || h.now.Before(g.reviewTime) {
		return
	}
	g.reviewTime = h.now.Add(minFailurePenalty)
	h.releaseGateways()
	best := h.selectGateway()
	if best != nil && !best.penalty.isInForce(h.now) && h.getRank(best) < h.getRank(standby.gateway) {
		h.closeConnection(standby)
	}
}

// releaseGateways ends the penalties of standbys that have failed together with the current gateway, once that serves
// the host again. The cause was probably the cluster, and another company's gateway is a worse standby.
func (h *Host) releaseGateways() {
	isQueued := func(current *lane) bool { return !current.wait.startTime.IsZero() }
	isServed := h.gateways.rotationDelay == 0 && h.now.Sub(h.budget.refusalTime) > maxExcusedDuration &&
		!slices.ContainsFunc(h.lanes, isQueued)
	for _, candidate := range h.gateways.candidates {
		if isServed && !candidate.releaseTime.IsZero() && h.now.After(candidate.releaseTime) {
			candidate.releaseTime, candidate.penalty.endTime = time.Time{}, h.now
		}
	}
}

// dialGateway returns nil if candidate is nil or the budget is spent.
func (h *Host) dialGateway(candidate *gateway, level priority) *Connection {
	if g := &h.gateways; candidate != nil && g.freeDialCount > 0 {
		g.freeDialCount--
	} else if candidate == nil || !h.takeRepetition(forDials, level) {
		return nil
	}
	connection := &Connection{
		Index: candidate.index, Member: max(NoMember, candidate.index-h.config.GatewayCount), Members: h.members,
		IsNewHost: h.channels.open == 0, gateway: candidate, linked: ^quorum.MemberSet(0),
	}
	candidate.dialTime = h.now
	h.counters.DialCount++
	h.config.Driver.DialGateway(connection)
	h.scheduleDeadline(h.now.Add(standbyDialTimeout))
	return connection
}

// HandleConnected takes the result of a dial. The driver closes the sink if it returns false.
func (h *Host) HandleConnected(now time.Time, connection *Connection, sink exchange.Sink) bool {
	g := &h.gateways
	if h.now = now; connection.isClosed {
		return false
	}
	connection.outbox.Sink, connection.gateway.lastErr, connection.hasFailed = sink, nil, false
	if !g.current.isConnected() {
		g.current, g.standby = g.standby, g.current
	}
	return true
}

// HandleDisconnected reports that a dial has failed or its connection has ended.
func (h *Host) HandleDisconnected(now time.Time, connection *Connection, cause error) {
	if h.now = now; !connection.isClosed {
		h.abandonConnection(connection, cause, minFailurePenalty)
	}
}

func (h *Host) handleReachability(connection *Connection, linked quorum.MemberSet) {
	g := &h.gateways
	hasLostQuorum := h.hasQuorum(connection.linked) && !h.hasQuorum(linked)
	if connection == g.current { // All hosts learn of a member's return at about the same time.
		for member := range (linked &^ connection.linked & h.channels.awaitingRepair).All() {
			h.channels.awaitingRepair.Remove(member)
			h.scheduleRepair(member)
		}
	}
	connection.linked, connection.isLinkedFresh = linked, true
	if g.hasLinkOutage && h.hasQuorum(linked) {
		g.hasLinkOutage, g.linkGraceTime = false, h.now.Add(linkGracePeriod)
	} else if connection == g.standby && !h.hasQuorum(linked) && !h.hasQuorum(g.current.linked) {
		g.hasLinkOutage = true
	}
	// A gateway reports only before another item, so what the standby has said may be old.
	if connection == g.current && hasLostQuorum && g.standby.isConnected() && g.standby.isLinkedFresh {
		g.standby.isLinkedFresh = false
		g.standby.outbox.Add(exchange.KindReachability, exchange.Bytes(nil))
	}
}

// abandonConnection closes a connection, and avoids its gateway for a while.
func (h *Host) abandonConnection(connection *Connection, cause error, minPenalty time.Duration) {
	connection.gateway.lastErr, connection.gateway.releaseTime = cause, time.Time{}
	connection.gateway.penalty.impose(h.now, minPenalty)
	h.closeConnection(connection)
}

// closeConnection accepts a nil connection. The standby replaces a current one, and gets its open requests.
func (h *Host) closeConnection(connection *Connection) {
	g := &h.gateways
	if connection == nil {
		return
	}
	if connection == g.current {
		h.swapGateways()
	}
	g.standby, connection.isClosed = nil, true
	h.abortHandshakes(func(handshake *Handshake) bool { return handshake.connection == connection })
	if connection.isConnected() {
		connection.outbox.Sink.Close()
	} else if connection.Cancel != nil {
		connection.Cancel()
	}
	connection.outbox = exchange.Outbox{}
	for _, b := range h.batches {
		h.withdrawRequests(b, connection)
	}
}

// swapGateways makes the standby the current gateway. The requests in flight stay open.
func (h *Host) swapGateways() {
	g := &h.gateways
	g.current, g.standby, g.leadCount = g.standby, g.current, 0
	if g.current.isConnected() {
		h.counters.GatewayChangeCount++
		g.current.hasFailed, g.current.isHintRoute = false, false
		g.current.hintingMembers, g.current.withheldMembers = 0, 0
	}
	for _, current := range h.lanes {
		current.duration, current.minDuration, current.load.throttleEndTime = 0, 0, time.Time{}
		current.wait.end()
	}
	for _, b := range h.batches {
		b.endRace()
		if b.spare.connection != nil && b.spare.connection == g.current {
			b.original, b.spare = b.spare, b.original
			if b.state < batchSettled {
				h.startTimers(b)
			}
		}
	}
	h.scheduleDeadline(h.now)
}

// withdrawRequests takes a connection that has ended.
func (h *Host) withdrawRequests(b *batch, connection *Connection) {
	if b.spare.connection == connection {
		b.spare.connection = nil
		b.endRace()
	}
	if b.original.connection == connection {
		b.original.connection, b.spare.connection = nil, nil
		b.endRace()
		if b.state == batchSent || b.state == batchOverdue {
			b.state = batchUnsent
		}
	}
}

// describeUnreachableGateways returns an error if every gateway has failed, and one of them since startTime.
func (h *Host) describeUnreachableGateways(startTime time.Time) error {
	var latest *gateway
	for _, candidate := range h.gateways.candidates {
		if member := candidate.index - h.config.GatewayCount; member >= 0 && !h.voters.Has(member) {
			continue
		}
		if candidate.lastErr == nil {
			return nil
		}
		if latest == nil || candidate.dialTime.After(latest.dialTime) {
			latest = candidate
		}
	}
	if h.gateways.current != nil || latest.dialTime.Before(startTime) {
		return nil
	}
	return fmt.Errorf("no gateway is reachable: %w", latest.lastErr)
}

// describeGateway explains a lack of answers by the company's gateways, or returns "".
func (h *Host) describeGateway() string {
	if h.gateways.current.isConnected() {
		for _, b := range h.batches {
			if b.original.isRefused() {
				return "the gateway reports an overload"
			}
		}
		return ""
	}
	if h.config.GatewayCount > 0 && h.gateways.candidates[0].lastErr != nil {
		return fmt.Sprintf("no gateway is reachable: %v", h.gateways.candidates[0].lastErr)
	}
	return "no gateway is reachable"
}
