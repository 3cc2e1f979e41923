package assembler

import (
	"time"

	"github.com/rivenmoor/heptad/internal/base/orderstat"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// lagProbeInterval separates the reads that show whether a lagging member has caught up.
const lagProbeInterval = 50 * time.Millisecond

// recordSequence takes the block as of which a member has first answered a read, or zero if it does not serve. A host
// can have any member refuse a read that is not plain, so such a refusal says nothing.
func (r *request) recordSequence(l *link, sequence uint64) {
	if r.kind == readRequest && (r.isPlain || sequence != 0) {
		l.health.sequence = sequence
		l.health.isLagging = sequence+wire.MaxHealthyLag < r.gateway.ranking.executedSequence
	}
}

// estimateExecutedSequence returns a block that a correct member has executed, or zero.
func (g *Gateway) estimateExecutedSequence() uint64 {
	var buffer [wire.MaxMemberCount]uint64
	sequences, rank := buffer[:0], g.config.GetMembers().GetFaultCount()+1
	for member := range g.statistics.LinkedMembers.All() {
		sequences = append(sequences, g.links[member].health.sequence)
	}
	if len(sequences) < rank {
		return 0
	}
	return orderstat.SelectKthHighest(sequences, rank)
}

// selectSkippedLaggards returns the lagging members of reachable that get no first row unless the others are late or
// give no quorum (Q6). Their answers would cause later rounds, and the rows would take the link that their catch-up
// needs.
func (r *request) selectSkippedLaggards(reachable quorum.MemberSet) (skipped quorum.MemberSet) {
	g := r.gateway
	laggards := reachable & g.ranking.laggards
	if laggards == 0 || !r.isSkippable || r.wantsAllResults {
		return 0
	}
	if (reachable &^ r.avoided &^ laggards).GetCount() < r.quorumSize {
		return 0
	}
	for member := range laggards.All() {
		if health := &g.links[member].health; g.now < health.lagProbeTime {
			skipped.Add(member)
		} else {
			health.lagProbeTime = g.now + lagProbeInterval
		}
	}
	return skipped
}
