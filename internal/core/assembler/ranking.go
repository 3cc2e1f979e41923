package assembler

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	rankingInterval = 20 * time.Millisecond
	// A sample moves an average by one averageWeight-th of their difference.
	averageWeight = 16
	// maxLatency is the sample of a row without an answer.
	maxLatency = 300 * time.Millisecond
	// A source that fails counts as up to maxSourcePenalty farther away. That halves in each sourcePenaltyHalfLife.
	maxSourcePenalty      = time.Second
	sourcePenaltyHalfLife = 2 * time.Second
	// A source may fail for one in sourceFailureCost requests, and for maxSourceFailureBurst in a row, without a penalty.
	// Its failures within sourceFailureInterval count as one for the penalty, because a pause affects all open requests.
	sourceFailureCost     = 32
	maxSourceFailureBurst = 8
	sourceFailureInterval = 100 * time.Millisecond
	// A member gives credit while it has been in a quorum within creditPeriod of the latest one (F3).
	creditPeriod = time.Second
	// minUpdateRoundTrip is the quorum's round trip above which a second round costs more than updates do (R5). Queueing
	// does not count, because updates take more processor time than second rounds, and would prolong an overload.
	minUpdateRoundTrip = 10 * time.Millisecond
	// A round trip grows by the elapsed time divided by roundTripDriftDivisor, so that it follows a longer route.
	roundTripDriftDivisor = 1000
	// On a congested link it grows congestedDriftDivisor times as slowly, because the queue would grow with it.
	congestedDriftDivisor = 10
	// lateMargin is added to a latency before an answer is overdue.
	lateMargin = 10 * time.Millisecond
)

// health is what a gateway has measured of a member. It only affects whom the gateway asks and waits for.
type health struct {
	// latency is an average, and roundTrip the recent minimum. Both are zero until the first sample.
	latency, roundTrip time.Duration
	sourcePenalty      time.Duration
	// sourceCredit is earned by supplying results. The penalty does not grow before nextPenaltyTime.
	sourceCredit    int
	nextPenaltyTime instant
	// disagreement is the recent share of decided requests in whose quorums the member's answer had no part.
	disagreement  float64
	agreementTime instant
	// omissionEndTime is omissionPeriod after another member last had to replace it (Q5).
	omissionEndTime instant
	// sequence is that of its last answer to a read. While isLagging, it gets the next read at lagProbeTime (Q6).
	sequence     uint64
	isLagging    bool
	lagProbeTime instant
}

func newHealth(now instant) health { return health{agreementTime: now} }

func (h *health) recordLatency(sample time.Duration) {
	if sample = min(sample, maxLatency); h.latency == 0 {
		h.latency, h.roundTrip = sample, sample
	}
	h.roundTrip = min(h.roundTrip, sample)
	h.latency += (sample - h.latency) / averageWeight
}

func (h *health) recordAgreement(now instant, hasAgreed bool) {
	sample := 1.0
	if hasAgreed {
		sample, h.agreementTime = 0, now
	}
	h.disagreement += (sample - h.disagreement) / averageWeight
}

// recordSource takes whether the member has supplied a result in time, as a request's first source.
func (h *health) recordSource(now instant, hasDelivered bool) {
	switch {
	case hasDelivered:
		h.sourceCredit = min(h.sourceCredit+1, maxSourceFailureBurst*sourceFailureCost)
	case h.sourceCredit >= sourceFailureCost:
		h.sourceCredit -= sourceFailureCost
	case now >= h.nextPenaltyTime:
		h.sourcePenalty += (maxSourcePenalty - h.sourcePenalty) / averageWeight
		h.nextPenaltyTime = now + sourceFailureInterval
	}
}

func (h *health) isSuspect() bool { return h.disagreement > 0.5 || h.isLagging }

// getSourceDistance puts a member last until it has answered.
func (h *health) getSourceDistance() time.Duration {
	if h.isSuspect() || h.latency == 0 {
		return 2 * maxSourcePenalty
	}
	return h.latency + h.sourcePenalty
}

// ranking summarizes the health of the links.
type ranking struct {
	refreshTime instant
	// sources has the linked members, the best source of results first.
	sources []int
	// suspects mostly disagree with the quorum or are laggards, and creditors are the members whose windows count.
	suspects, laggards, creditors quorum.MemberSet
	executedSequence              uint64
	// These are of the farthest member that a quorum needs.
	quorumLatency, quorumRoundTrip time.Duration
	// timelyCount is how many of sources answer no later than the quorum.
	timelyCount int
}

func (g *Gateway) getRanking() *ranking {
	if g.now-g.ranking.refreshTime >= rankingInterval {
		g.refreshRanking()
	}
	return &g.ranking
}

func (g *Gateway) refreshRanking() {
	elapsed := g.now - g.ranking.refreshTime
	decay := math.Exp2(-float64(elapsed) / float64(sourcePenaltyHalfLife))
	result := ranking{refreshTime: g.now, sources: g.ranking.sources[:0], executedSequence: g.estimateExecutedSequence()}
	var latestAgreementTime instant
	for member := range g.statistics.LinkedMembers.All() {
		health := &g.links[member].health
		health.sourcePenalty = time.Duration(float64(health.sourcePenalty) * decay)
		drift := elapsed / roundTripDriftDivisor
		if g.now < g.links[member].windows[wire.RequestClass_REQUEST_CLASS_READ].calmTime {
			drift /= congestedDriftDivisor
		}
		health.roundTrip = min(health.roundTrip+drift, health.latency)
		latestAgreementTime = max(latestAgreementTime, health.agreementTime)
		if result.sources = append(result.sources, member); health.isSuspect() {
			result.suspects.Add(member)
		}
	}
	slices.SortStableFunc(result.sources, func(first, second int) int {
		return cmp.Compare(g.getSourceDistance(first), g.getSourceDistance(second))
	})
	quorumSize := g.config.GetMembers().GetQuorumSize()
	for rank, member := range result.sources {
		health := &g.links[member].health
		if rank < quorumSize {
			result.quorumLatency = max(result.quorumLatency, health.latency)
			result.quorumRoundTrip = max(result.quorumRoundTrip, health.roundTrip)
		}
		if health.isLagging {
			result.laggards.Add(member)
		} else if latestAgreementTime-health.agreementTime <= creditPeriod {
			result.creditors.Add(member)
		}
	}
	for _, member := range result.sources {
		if g.getSourceDistance(member) <= result.quorumLatency {
			result.timelyCount++
		}
	}
	if result.creditors.GetCount() < quorumSize {
		result.creditors = g.statistics.LinkedMembers
	}
	g.ranking = result
}

// getSourceDistance prefers the gateway's own member to one that is nearly as close, because its results leave no
// company.
func (g *Gateway) getSourceDistance(member int) time.Duration {
	distance := g.links[member].health.getSourceDistance()
	if member == g.config.Company {
		distance -= lateMargin
	}
	return distance
}

// selectSource returns the first source of a request among candidates, or -1. Any member that answers no later than the
// quorum is as fast as the nearest. So it is the gateway's own if that does, and otherwise each such member in turn.
func (g *Gateway) selectSource(candidates quorum.MemberSet) int {
	ranking := g.getRanking()
	timely := ranking.sources[:ranking.timelyCount]
	if candidates.Has(g.config.Company) && slices.Contains(timely, g.config.Company) {
		return g.config.Company
	}
	for range timely {
		g.sourceTurn = (g.sourceTurn + 1) % len(timely)
		if member := timely[g.sourceTurn]; candidates.Has(member) {
			return member
		}
	}
	return ranking.findNearest(candidates)
}

// findNearest returns the best source among candidates, or -1.
func (r *ranking) findNearest(candidates quorum.MemberSet) int {
	for _, member := range r.sources {
		if candidates.Has(member) {
			return member
		}
	}
	return -1
}
