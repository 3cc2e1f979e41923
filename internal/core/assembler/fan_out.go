package assembler

import (
	"cmp"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A member is busy if it has minBusyReadCount of the gateway's reads open, and its latency exceeds its round trip by
	// minBusyDelay. That includes the waits for a socket or a processor, which no member reports.
	minBusyReadCount = 16
	minBusyDelay     = 2 * time.Millisecond
	// omissionPeriod is how long a member is omitted first after another has had to replace it.
	omissionPeriod = 500 * time.Millisecond
)

// selectOmittedMembers returns those of reachable that get no first row unless the others are late or give no quorum
// (Q5). It requires r.source, which it never omits.
func (r *request) selectOmittedMembers(reachable quorum.MemberSet) (omitted quorum.MemberSet) {
	g := r.gateway
	if !r.canOmitMembers() {
		return 0
	}
	// A suspect is asked beside the quorum, because only its answers can clear it.
	candidates := reachable &^ r.avoided &^ g.getRanking().suspects
	var buffer [wire.MaxMemberCount]int
	others := buffer[:0]
	for member := range candidates.All() {
		if member != r.source {
			others = append(others, member)
		}
	}
	g.omissionTurn++
	slices.SortFunc(others, func(first, second int) int {
		if order := g.links[second].compareCost(g.links[first]); order != 0 {
			return order
		}
		return cmp.Compare((first+g.omissionTurn)%len(r.members), (second+g.omissionTurn)%len(r.members))
	})
	for _, member := range others[:max(0, candidates.GetCount()-r.quorumSize)] {
		omitted.Add(member)
	}
	return omitted
}

// compareCost returns a positive number if l is the worse member to ask: it is far, was replaced more recently, or has
// more open reads.
func (l *link) compareCost(other *link) int {
	now := l.gateway.now
	return cmp.Or(
		cmp.Compare(max(l.health.roundTrip, minUpdateRoundTrip), max(other.health.roundTrip, minUpdateRoundTrip)),
		cmp.Compare(max(l.health.omissionEndTime, now), max(other.health.omissionEndTime, now)),
		cmp.Compare(l.windows[smallReads].openCost, other.windows[smallReads].openCost),
	)
}

// canOmitMembers reports a first copy of gets for busy members, for which a further round trip is short.
func (r *request) canOmitMembers() bool {
	g := r.gateway
	isPlainGet := r.isPlain && r.isSkippable && !r.isRepetition && !r.wantsAllResults
	if !isPlainGet || g.getRanking().quorumRoundTrip > minUpdateRoundTrip {
		return false
	}
	return !g.hasQuorumOfCreditors(func(l *link) bool { return !l.isBusy(r.cost) })
}

// isBusy counts addedCost as open. It also takes a saturation for a delay, because a lasting queue raises the round
// trip.
func (l *link) isBusy(addedCost int) bool {
	w := &l.windows[smallReads]
	hasDelay := l.health.latency-l.health.roundTrip >= minBusyDelay || l.gateway.now < w.saturationEndTime
	return hasDelay && w.openCost+addedCost >= minBusyReadCount
}

// askRemainingMembers asks the members that were omitted or too far behind, once the others are late or have all
// answered.
func (r *request) askRemainingMembers() {
	g := r.gateway
	remaining := r.named & g.statistics.LinkedMembers &^ (r.asked | r.lost)
	if remaining == 0 || r.kind != readRequest || (r.pending|r.updating != 0 && !r.isLate()) {
		return
	}
	if remaining&r.omitted != 0 {
		g.statistics.WidenedCount++
	}
	for member := range remaining.All() {
		r.askFirst(member)
	}
}

// recordReplacedMembers takes a decided request. If that has needed an omitted member, the ones that any decision lacks
// were late, behind or wrong.
func (r *request) recordReplacedMembers() {
	if r.asked&r.omitted == 0 {
		return
	}
	var replaced quorum.MemberSet
	for _, read := range r.tally.reads {
		replaced |= r.asked &^ r.omitted &^ r.tally.getGroup(read.decision).members
	}
	for member := range replaced.All() {
		r.gateway.links[member].health.omissionEndTime = r.gateway.now + omissionPeriod
	}
}
