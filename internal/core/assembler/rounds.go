package assembler

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// avoidedDelay is how long a quorum with avoided members waits for one without them. It covers a far member.
const avoidedDelay = 150 * time.Millisecond

// firstReadResultMargin is added to the time of a source of first reads. It alone reads their many values, most of them
// from its disk, and another source would have to repeat that.
const firstReadResultMargin = 200 * time.Millisecond

// rounds is whom a request has asked for what (R5). It affects progress, never safety.
type rounds struct {
	// asked were sent a first row on their current links, and lost on an earlier one.
	asked, lost quorum.MemberSet
	// omitted had room for a first row, but the quorum did not need them (Q5).
	omitted quorum.MemberSet
	// answered have answered the first row, and accepting have not rejected it.
	answered, accepting quorum.MemberSet
	// pending owe an answer to any row, and updating an update.
	pending, updating quorum.MemberSet
	// sources were asked for results, owing have yet to answer such a row, and delivering have sent a valid one.
	sources, owing, delivering quorum.MemberSet
	// triedSources were asked for a quorum's result, and have not supplied one since.
	triedSources quorum.MemberSet
	// source is the first one, or -1 once it was judged.
	source         int
	acceptsUpdates bool
	// quorumTime is when any read first had a quorum, or never.
	quorumTime      instant
	sentEpochDigest wire.Digest
}

func (r *rounds) getUnanswered() quorum.MemberSet { return r.asked &^ r.answered }

// start sends an admitted request to every member, so that a fault delays nothing. Q5 and Q6 are the exceptions.
func (r *request) start() {
	g := r.gateway
	ranking := g.getRanking()
	g.admission.recordStart(r)
	r.updateCheckedCost()
	r.updatePutShare()
	exemptCost := r.getExemptCost()
	r.setOpenCost(r.cost)
	r.state, r.startTime, r.endTime = open, g.now, g.now+readLifetime
	if r.kind == writeRequest || isBulkClass(r.class) {
		r.endTime = g.now + writeLifetime
	}
	r.acceptsUpdates = r.kind == readRequest && !isBulkClass(r.class) && ranking.quorumRoundTrip > minUpdateRoundTrip
	reachable, isWrite := r.named&g.statistics.LinkedMembers, r.kind == writeRequest
	for member := range reachable.All() {
		if l := g.links[member]; l.isBacklogged(r.class) || (r.isSkippable && l.windows[r.class].isExceeded(exemptCost)) {
			reachable.Remove(member)
		}
	}
	reachable &^= r.selectSkippedLaggards(reachable)
	if r.kind != callRequest {
		r.digest = exchange.ComputeRequestDigest(r.content)
		r.source = r.selectFirstSource(reachable &^ r.avoided)
		if r.source >= 0 && !r.isSourceDeferred {
			r.sources.Add(r.source)
		}
	}
	if r.wantsAllResults {
		r.sources = r.named
	}
	r.omitted = r.selectOmittedMembers(reachable)
	for member := range (reachable &^ r.omitted).All() {
		r.askFirst(member)
	}
	if isWrite && r.share.key != 0 {
		r.sendToUnnamedMembers()
	}
	g.requests.cancelWake(r)
	r.advanceOpen()
}

func (r *request) askFirst(member int) {
	g := r.gateway
	r.asked.Add(member)
	r.members[member].askTime = g.now
	g.links[member].windows[r.class].openCost += r.cost
	r.expectNotice(member)
	g.scratch.row = wire.RequestRow{
		Content: r.content, IncludesResults: r.sources.Has(member), AcceptsUpdates: r.acceptsUpdates,
		AsksForAccount: r.host.account == 0,
	}
	r.sendRow(member)
}

// sendToUnnamedMembers gives a write to the members to which its host has no channel. One of them may be the primary.
func (r *request) sendToUnnamedMembers() {
	g := r.gateway
	for member := range (g.statistics.LinkedMembers &^ r.named).All() {
		if l := g.links[member]; !l.isBacklogged(r.class) {
			g.scratch.row = wire.RequestRow{Id: r.id, Route: r.host.route, Content: r.content}
			l.outbox.Add(exchange.KindRequestRow, &g.scratch.row)
			g.statistics.RowCount++
		}
	}
}

// askAgain asks a member for the open reads for which isSelected holds, as of sequence.
func (r *request) askAgain(member int, sequence uint64, includesResults bool, isSelected func(index int) bool) {
	g := r.gateway
	g.scratch.row = wire.RequestRow{IsLaterRound: true, IncludesResults: includesResults}
	if r.kind == readRequest {
		g.scratch.selection = g.scratch.selection[:0]
		for index := range r.tally.iterateOpenReads() {
			if isSelected(index) {
				g.scratch.selection = append(g.scratch.selection, byte(index))
			}
		}
		g.scratch.row.Content, g.scratch.row.MinSequence, g.scratch.row.Selection = r.content, sequence, g.scratch.selection
	}
	r.members[member].highestAskedSequence = max(r.members[member].highestAskedSequence, sequence)
	g.statistics.LaterRoundCount++
	r.sendRow(member)
}

// sendRow completes and sends the gateway's scratch row.
func (r *request) sendRow(member int) {
	g, state := r.gateway, &r.members[member]
	l, row := g.links[member], &g.scratch.row
	if row.IncludesResults {
		// Each further source gets a longer margin, because the results may be large.
		margin := lateMargin * time.Duration(1+2*r.owing.GetCount())
		if r.class == classFirstReads {
			margin += firstReadResultMargin
		}
		state.resultDeadline = g.now + l.health.latency + l.health.latency/4 + margin
		r.sources.Add(member)
		r.owing.Add(member)
	}
	r.pending.Add(member)
	state.pendingCount++
	state.rowCount++
	row.Id, row.Route, row.Credential = r.id, r.host.route, r.getCredential(member)
	l.outbox.Add(exchange.KindRequestRow, row)
	l.backlog.addedBytes += len(row.Content)
	g.statistics.RowCount++
}

// getAskable returns the members that hold the request's record, and have a round left.
func (r *request) getAskable() quorum.MemberSet {
	askable := r.asked & r.accepting
	for member := range askable.All() {
		if r.members[member].rowCount >= exchange.MaxRoundCount {
			askable.Remove(member)
		}
	}
	return askable
}

// isPast reports whether a time has come, and otherwise wakes the request then.
func (r *request) isPast(deadline instant) bool {
	if r.gateway.now < deadline {
		r.gateway.requests.wakeAt(r, deadline)
	}
	return r.gateway.now >= deadline
}

// isLate reports that a correct member that is as near as the quorum would have answered.
func (r *request) isLate() bool {
	return r.isPast(r.startTime + 2*r.gateway.getRanking().quorumLatency + 2*lateMargin)
}

func (r *request) advanceOpen() {
	g := r.gateway
	if r.sharesResults {
		r.supplyResults()
	}
	if r.kind != callRequest && r.accepting.GetCount() >= r.quorumSize {
		r.assemble(r.named &^ r.avoided)
		if r.tally.openCount > 0 && r.avoided&r.accepting != 0 && r.needsAvoidedMembers() {
			r.assemble(r.named)
		}
	} else {
		r.replaceOverdueSource()
	}
	if r.tally.openCount == 0 && r.accepting.GetCount() >= r.quorumSize {
		if r.host.flushAtEndOfTurn(); g.config.ObserveQuorumWait != nil && r.kind != callRequest {
			g.config.ObserveQuorumWait(g.now - r.firstAnswerTime)
		}
		r.recordReplacedMembers()
		r.finish(decided)
		return
	}
	r.askRemainingMembers()
	if r.pending|r.updating == 0 || r.isHopeless() || r.isPast(r.endTime) {
		r.fail(wire.EndReason_END_REASON_NO_QUORUM)
	}
}

func (r *request) needsAvoidedMembers() bool {
	if (r.pending|r.updating)&^r.avoided == 0 {
		return true
	}
	if r.kind == readRequest {
		return r.isPast(r.firstAnswerTime + avoidedDelay)
	}
	group, _ := r.tally.findQuorum(0, r.named, r.quorumSize)
	if group != nil {
		r.quorumTime = min(r.quorumTime, r.gateway.now)
	}
	return group != nil && r.isPast(r.quorumTime+avoidedDelay)
}

// isHopeless reports that too many members have refused each open read, and that the host has their reasons or has
// waited long enough for them.
func (r *request) isHopeless() bool {
	possible := r.getUnanswered()
	if r.kind == callRequest {
		return (r.accepting|possible).GetCount() < r.quorumSize && r.isLate()
	}
	if possible.GetCount() >= r.quorumSize {
		return false
	}
	hasAllReasons := true
	for index := range r.tally.iterateOpenReads() {
		stating := r.tally.reads[index].stating
		if (stating | possible).GetCount() >= r.quorumSize {
			return false
		}
		hasAllReasons = hasAllReasons && (r.accepting&^stating).GetCount() >= r.quorumSize
	}
	return hasAllReasons || r.isLate()
}

// assemble decides what the counted members agree on, and asks for what the other reads lack.
func (r *request) assemble(counted quorum.MemberSet) {
	if r.decideReads(counted); r.tally.openCount == 0 || r.host.isClosed() {
		return
	}
	r.askForResults(counted)
	if r.kind == readRequest {
		r.alignMembers(counted)
	}
}

// askForResults asks one member of a quorum that lacks its result, unless a source is still in time.
func (r *request) askForResults(counted quorum.MemberSet) {
	t := &r.tally
	for index := range t.iterateOpenReads() {
		group, _ := t.findQuorum(index, counted, r.quorumSize)
		if group == nil {
			continue
		}
		// One of f+1 members is correct, so further ones would only share its link.
		if r.isAwaitingSource() || (r.triedSources&r.owing).GetCount() > r.gateway.config.GetMembers().GetFaultCount() {
			return
		}
		member := r.gateway.getRanking().findNearest(group.members & r.getAskable() &^ r.triedSources)
		if member < 0 {
			continue
		}
		r.dismissSource()
		r.triedSources.Add(member)
		sequence := t.getVote(group, member).sequence
		r.askAgain(member, sequence, true, func(index int) bool {
			group, _ := t.findQuorum(index, counted, r.quorumSize)
			return group != nil && group.members.Has(member) && t.getVote(group, member).sequence == sequence
		})
		r.isAwaitingSource()
		return
	}
}

// replaceOverdueSource asks the nearest other member for the results before a quorum has answered, if that member is
// far. Its round trip would otherwise follow the quorum's.
func (r *request) replaceOverdueSource() {
	g := r.gateway
	if !r.isPlain || r.source < 0 || !r.owing.Has(r.source) || r.accepting == 0 || r.wantsAllResults {
		return
	}
	member := g.getRanking().findNearest(r.asked &^ r.avoided &^ (1 << r.source))
	isFar := member >= 0 && g.links[member].health.roundTrip > 2*lateMargin
	if !isFar || !r.getAskable().Has(member) {
		return
	}
	hasRefused := slices.ContainsFunc(r.tally.reads, func(read talliedRead) bool { return !read.stating.Has(member) })
	if !hasRefused && r.isPast(r.members[r.source].resultDeadline) {
		r.dismissSource()
		r.askAgain(member, r.members[member].floor, true, func(int) bool { return true })
	}
}

// dismissSource counts a failure of the first source, unless it has delivered a result or was judged already.
func (r *request) dismissSource() {
	if r.source >= 0 && r.asked.Has(r.source) && !r.delivering.Has(r.source) {
		r.gateway.links[r.source].health.recordSource(r.gateway.now, false)
		r.gateway.statistics.FailedSourceCount++
	}
	r.source, r.isSourceDeferred = -1, false
}

// isAwaitingSource reports that a member which owes results is not overdue, and wakes the request when it is. A source
// has at least lateMargin after the quorum, since it may have had to wait for a block like the others.
func (r *request) isAwaitingSource() bool {
	r.quorumTime = min(r.quorumTime, r.gateway.now)
	for member := range r.owing.All() {
		if !r.isPast(max(r.members[member].resultDeadline, r.quorumTime+lateMargin)) {
			return true
		}
	}
	return r.isAwaitingDeferredSource()
}
