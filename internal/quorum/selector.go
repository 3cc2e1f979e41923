package quorum

import (
	"cmp"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// minTimeout keeps scheduling noise from widening reads on a fast network.
	minTimeout = 2 * time.Millisecond
	maxTimeout = time.Second
	// A member is avoided for basePenalty, doubled for each recent failure.
	basePenalty          = 10 * time.Millisecond
	maxFailureCount      = 9
	penaltyDecayInterval = 100 * time.Millisecond
	// roundTripTolerance is the difference below which members count as equally near.
	roundTripTolerance = time.Millisecond
	// probeInterval is how often a distant member is asked in addition, to measure it again.
	probeInterval = time.Second
	readsPerHedge = 20
	hedgeBurst    = 4
	// readsPerRotation consecutive reads ask the same members, so that their messages share packets.
	readsPerRotation = 64
	// A network is wide-area if a quorum's shortest round trip ever exceeds wideAreaRoundTrip.
	wideAreaRoundTrip = 10 * time.Millisecond
)

// penalty avoids a member for a time that doubles with each recent failure.
type penalty struct {
	failureCount int
	endTime      time.Time
}

// recordFailure counts concurrent failures as one.
func (p *penalty) recordFailure(now time.Time) {
	if !now.Before(p.endTime) {
		p.failureCount = min(maxFailureCount, p.failureCount+1)
		p.endTime = now.Add(basePenalty << p.failureCount)
	}
}

// recordSuccess forgets one failure per penaltyDecayInterval, so a member that lies about only some keys
// is still avoided for longer each time.
func (p *penalty) recordSuccess(now time.Time) {
	if p.failureCount > 0 && now.Sub(p.endTime) >= penaltyDecayInterval {
		p.failureCount, p.endTime = p.failureCount-1, now
	}
}

type memberHealth struct {
	roundTrip, deviation time.Duration // Smoothed as in RFC 6298; zero until measured.
	// minRoundTrip is the shortest of the connection. Unlike roundTrip, it does not grow with the load.
	minRoundTrip time.Duration
	penalty      penalty
	probeTime    time.Time // The earliest for the next probe of a distant member.

	relayRound   time.Duration // Smoothed; zero until measured.
	relayPenalty penalty
}

// ranking is what a selection derives from the members' health. Most reads reuse it.
type ranking struct {
	connected MemberSet
	// expiryTime is when a penalty ends or a probe is due, or zero after a change.
	expiryTime time.Time
	// order starts with nearCount members that are equally good.
	order        [wire.MaxMemberCount]uint8
	nearCount    int
	timeout      time.Duration
	minRoundTrip time.Duration // Of a quorum.
	isWideArea   bool
	// probeIndex, if not 0, is the index in order of a member whose probe is due.
	probeIndex      int
	relays, avoided MemberSet
}

// Selector chooses the members that a read asks first (R2). It affects latency, never safety.
type Selector struct {
	memberList             *membership.MemberList
	quorumSize, voterCount int
	rotation               int
	isFixed                bool
	// relayRound is the smoothed duration of a relayed round.
	relayRound time.Duration
	// hedgeDebt is the number of reads that must yet be made to pay for the hedges so far.
	hedgeDebt int
	// penalized have a failure count. silent have not answered since their last failure.
	penalized, silent MemberSet
	members           []memberHealth
	ranking           ranking
}

// Selection is the plan for one read.
type Selection struct {
	// MemberList, Order and InitialCount are the arguments of Read.Start.
	MemberList   *membership.MemberList
	Order        []int
	InitialCount int
	// Required are the members that count as failed unless they match.
	Required MemberSet
	// Probed is the member beyond the quorum that is asked only to measure it, if any.
	Probed MemberSet
	// Avoided are the members that have failed recently.
	Avoided MemberSet
	// Timeout is the delay before the first Read.HandleTimeout.
	Timeout time.Duration
	// RelayTimeout, if not zero, has the first member relay the read, and is the time for that.
	RelayTimeout time.Duration
	// LoadedRelayTimeout is at least RelayTimeout, and grows with the load. It applies unless the read may hedge.
	LoadedRelayTimeout time.Duration
}

// NewSelector returns a Selector whose rotation begins at firstMember, so that clients differ.
func NewSelector(memberList *membership.MemberList, firstMember int) *Selector {
	selector := &Selector{rotation: firstMember * readsPerRotation}
	selector.SetMemberList(memberList)
	return selector
}

// NewFixedSelector returns the Selector of a relay. It keeps to the members that follow firstMember, so
// all relays together load them evenly.
func NewFixedSelector(memberList *membership.MemberList, firstMember int) *Selector {
	selector := NewSelector(memberList, firstMember)
	selector.isFixed = true
	return selector
}

// SetMemberList makes later selections use the voters of a later member list.
func (s *Selector) SetMemberList(memberList *membership.MemberList) {
	s.memberList, s.quorumSize, s.voterCount = memberList, memberList.GetQuorumSize(), memberList.GetVoterCount()
	s.members = append(s.members, make([]memberHealth, memberList.GetMemberCount()-len(s.members))...)
	s.discardRanking()
}

func (s *Selector) discardRanking() { s.ranking.expiryTime = time.Time{} }

// SelectMembers spreads reads evenly over the connected members that are near and have not failed
// recently. The selection's Order reuses buffer.
//
// On a wide-area network it selects every member, the nearest first: a lost packet or a dead site would
// otherwise cost round trips, and a request costs little in comparison.
func (s *Selector) SelectMembers(now time.Time, connected MemberSet, buffer []int) Selection {
	ranking := &s.ranking
	if ranking.connected != connected || !now.Before(ranking.expiryTime) {
		s.rankMembers(now, connected)
	}
	s.hedgeDebt = max(0, s.hedgeDebt-1)
	order := buffer[:0]
	for _, member := range ranking.order[:s.voterCount] {
		order = append(order, int(member))
	}
	selection := Selection{MemberList: s.memberList, Order: order, InitialCount: s.quorumSize, Avoided: ranking.avoided, Timeout: ranking.timeout}
	if ranking.isWideArea {
		selection.InitialCount, selection.Required = len(order), 1<<order[0]
		return selection
	}
	if ranking.nearCount > 0 {
		if !s.isFixed {
			s.rotation++
		}
		rotateLeft(order[:ranking.nearCount], s.rotation/readsPerRotation%ranking.nearCount)
	}
	for _, member := range order[:s.quorumSize] {
		selection.Required.Add(member)
	}
	if index := ranking.probeIndex; index != 0 {
		s.recordProbe(now, order[index])
		selection.Probed.Add(order[index])
		order[s.quorumSize], order[index] = order[index], order[s.quorumSize]
		selection.InitialCount++
	}
	return selection
}

// recordProbe counts the probe of a silent member as a failure, which spaces the probes out.
func (s *Selector) recordProbe(now time.Time, member int) {
	if health := &s.members[member]; s.silent.Has(member) {
		health.penalty.recordFailure(now)
	} else {
		health.probeTime = now.Add(probeInterval)
	}
	s.discardRanking()
}

func (s *Selector) rankMembers(now time.Time, connected MemberSet) {
	// A silent member's penalty has ended. No read depends on it until it has answered a probe.
	const near, distant, silent, avoided, disconnected = 0, 1, 2, 3, 4
	s.ranking = ranking{connected: connected, expiryTime: now.Add(time.Hour), timeout: minTimeout}
	ranking := &s.ranking
	quorumRoundTrip := s.findQuorumRoundTrip(connected, func(health *memberHealth) (time.Duration, bool) {
		return health.roundTrip, !now.Before(health.penalty.endTime)
	})
	nearLimit := quorumRoundTrip + quorumRoundTrip/8 + roundTripTolerance
	ranking.minRoundTrip = s.findQuorumRoundTrip(connected, func(health *memberHealth) (time.Duration, bool) { return health.minRoundTrip, true })
	ranking.isWideArea = ranking.minRoundTrip > wideAreaRoundTrip
	var ranks [wire.MaxMemberCount]uint8
	order := ranking.order[:0]
	for _, member := range s.memberList.GetVoters() {
		switch health := &s.members[member]; {
		case !connected.Has(member):
			ranks[member] = disconnected
		case now.Before(health.penalty.endTime):
			ranks[member] = avoided
			ranking.avoided.Add(member)
			ranking.expireBy(health.penalty.endTime)
		case s.silent.Has(member):
			ranks[member] = silent
		case health.roundTrip > nearLimit:
			ranks[member] = distant
		default:
			ranking.nearCount++
		}
		order = append(order, uint8(member))
	}
	slices.SortStableFunc(order, func(a, b uint8) int {
		first, second := &s.members[a], &s.members[b]
		if ranks[a] == near && ranks[b] == near && ranking.isWideArea {
			return cmp.Compare(first.roundTrip, second.roundTrip)
		}
		return cmp.Or(cmp.Compare(ranks[a], ranks[b]), cmp.Compare(first.penalty.failureCount*int(ranks[a]), second.penalty.failureCount*int(ranks[b])))
	})
	for index, member := range order {
		switch health, rank := &s.members[member], ranks[member]; {
		case index < s.quorumSize || rank == near:
			ranking.timeout = max(ranking.timeout, min(maxTimeout, health.roundTrip+max(health.roundTrip/8, 4*health.deviation)))
		case rank == distant && now.Before(health.probeTime):
			ranking.expireBy(health.probeTime)
		case rank == distant || rank == silent:
			ranking.probeIndex = index
		}
	}
	if ranking.isWideArea { // Every member has been asked, so an early timeout gains nothing.
		ranking.timeout = min(maxTimeout, 2*ranking.timeout)
	}
	ranking.relays = s.findRelays(order[:max(ranking.nearCount, s.quorumSize)], connected)
}

func (r *ranking) expireBy(deadline time.Time) {
	if deadline.Before(r.expiryTime) {
		r.expiryTime = deadline
	}
}

// findQuorumRoundTrip returns the q-th shortest round trip of the connected members that count, the
// longest if they are fewer, or 0.
func (s *Selector) findQuorumRoundTrip(connected MemberSet, getRoundTrip func(*memberHealth) (roundTrip time.Duration, isCounted bool)) time.Duration {
	var buffer [wire.MaxMemberCount]time.Duration
	roundTrips := buffer[:0]
	for _, member := range s.memberList.GetVoters() {
		if roundTrip, isCounted := getRoundTrip(&s.members[member]); isCounted && connected.Has(member) {
			roundTrips = append(roundTrips, roundTrip)
		}
	}
	if len(roundTrips) == 0 {
		return 0
	}
	slices.Sort(roundTrips)
	return roundTrips[min(s.quorumSize, len(roundTrips))-1]
}

// GetMinRoundTrip returns the shortest round trip to a quorum, as of the latest selection.
func (s *Selector) GetMinRoundTrip() time.Duration { return s.ranking.minRoundTrip }

// TakeHedge reports whether a read may ask more members at its first timeout. Only a small share
// may: if most reads are slow, the cause is load, which further requests would add to.
func (s *Selector) TakeHedge() bool {
	if s.hedgeDebt > (hedgeBurst-1)*readsPerHedge {
		return false
	}
	s.hedgeDebt += readsPerHedge
	return true
}

// RecordConnection takes the duration of the TCP handshake of a new connection to a member.
func (s *Selector) RecordConnection(member int, roundTrip time.Duration) {
	s.members[member].minRoundTrip = roundTrip
	s.discardRanking()
}

// RecordRoundTrip records how long a member took to answer a ping or a request for its latest result.
func (s *Selector) RecordRoundTrip(member int, sample time.Duration) {
	s.discardRanking()
	s.silent.Remove(member)
	health := &s.members[member]
	health.minRoundTrip = min(cmp.Or(health.minRoundTrip, sample), sample)
	if health.roundTrip == 0 || sample < health.roundTrip/4 {
		// A much shorter sample shows that the estimate dates from a stall.
		health.roundTrip, health.deviation = sample, sample/2
		return
	}
	health.deviation += ((sample - health.roundTrip).Abs() - health.deviation) / 4
	health.roundTrip += (sample - health.roundTrip) / 8
}

// RecordOutcome penalizes the required members that are not among those that matched: they were slow,
// behind, unavailable or wrong.
func (s *Selector) RecordOutcome(now time.Time, required, matching MemberSet) {
	for member := range (matching & s.penalized).All() {
		penalty := &s.members[member].penalty
		if penalty.recordSuccess(now); penalty.failureCount == 0 {
			s.penalized.Remove(member)
		}
	}
	failed := required &^ matching
	for member := range failed.All() {
		s.members[member].penalty.recordFailure(now)
	}
	if failed|matching&s.silent != 0 {
		s.penalized, s.silent = s.penalized|failed, s.silent&^matching|failed
		s.discardRanking()
	}
}

func rotateLeft(values []int, count int) {
	slices.Reverse(values[:count])
	slices.Reverse(values[count:])
	slices.Reverse(values)
}
