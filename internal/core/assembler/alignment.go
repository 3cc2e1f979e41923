package assembler

import (
	"cmp"
	"slices"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// alignMembers asks again as of each floor at which q members can answer, those that differ from that floor's member.
// The highest floor of a correct member is among these, and every correct member agrees there. All are asked at once,
// so a false floor costs rows but no time.
func (r *request) alignMembers(counted quorum.MemberSet) {
	usable := counted & r.accepting
	// A member that usually lies is no reason for a second round while the others may still complete the quorum.
	suspects := r.gateway.getRanking().suspects
	if usable&suspects != 0 && r.getUnanswered()&^suspects != 0 && !r.isLate() {
		usable &^= suspects
	}
	var buffer [wire.MaxMemberCount]alignmentTarget
	targets := buffer[:0]
	for member := range usable.All() {
		targets = append(targets, alignmentTarget{member: member, floor: r.members[member].floor})
	}
	slices.SortStableFunc(targets, func(a, b alignmentTarget) int { return cmp.Compare(a.floor, b.floor) })
	for index := range r.tally.iterateOpenReads() {
		if group, _ := r.tally.findQuorum(index, counted, r.quorumSize); group == nil {
			r.addDifferences(targets, index)
		}
	}
	for position, target := range targets {
		if target.differing == 0 {
			continue
		}
		// A lower floor with the same statements is tried first, because a member reaches it sooner.
		isRepetition := slices.ContainsFunc(targets[:position], func(lower alignmentTarget) bool {
			return lower.differing != 0 && lower.summary == target.summary
		})
		for member := range (target.differing & r.getAskable()).All() {
			state := &r.members[member]
			awaitsUpdate := r.updating.Has(member) && target.floor <= state.updateSequence
			// A member that is held for a higher floor may never answer, because that floor may be false.
			awaitsLowerFloor := isRepetition && r.pending.Has(member) && state.highestAskedSequence <= target.floor
			if state.alignedTo.Has(target.member) || awaitsUpdate || awaitsLowerFloor {
				continue
			}
			state.alignedTo.Add(target.member)
			r.askAgain(member, target.floor, r.sources.Has(member), func(index int) bool {
				return r.tally.reads[index].stating.Has(member)
			})
		}
	}
}

// alignmentTarget is a member's floor, as of which others may be asked.
type alignmentTarget struct {
	member int
	floor  uint64
	// differing have a floor that is not higher, and lack one of the member's first statements. summary combines those.
	differing quorum.MemberSet
	summary   exchange.Fingerprint
}

// addDifferences takes targets in ascending order of their floors, and a read without a quorum. A member that has
// refused the read is not asked for it again.
func (r *request) addDifferences(targets []alignmentTarget, index int) {
	t := &r.tally
	var reaching quorum.MemberSet
	for position, reachedCount := 0, 0; position < len(targets); position++ {
		target := &targets[position]
		for ; reachedCount < len(targets) && targets[reachedCount].floor <= target.floor; reachedCount++ {
			reaching.Add(targets[reachedCount].member)
		}
		stating := reaching & t.reads[index].stating
		if stating.GetCount() < r.quorumSize {
			continue
		}
		if found := t.findGroup(index, func(g *group) bool { return g.initial.Has(target.member) }); found != 0 {
			target.differing |= stating &^ t.getGroup(found).members
			target.summary ^= t.getGroup(found).fingerprint
		}
	}
}
