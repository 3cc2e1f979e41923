package quorum

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A relay gets at least this much on top of a direct read's timeout (R8).
	minRelayTimeout = 10 * time.Millisecond
	// maxRelayTimeout keeps a silent relay from delaying a read for long when the others are slow too.
	maxRelayTimeout = 40 * time.Millisecond
	// minRelayFailureCount lengthens the first penalty of a relay. Any other member can replace it, and a
	// host with few reads would otherwise choose it again for the next one.
	minRelayFailureCount = 5
	// relayTolerance is how much farther than the nearest member a relay may be.
	relayTolerance = 3 * time.Millisecond
)

// findRelays returns the connected candidates that are about as near as the nearest one.
func (s *Selector) findRelays(candidates []uint8, connected MemberSet) (relays MemberSet) {
	nearest := maxTimeout
	for _, member := range candidates {
		if connected.Has(int(member)) {
			nearest = min(nearest, s.members[member].minRoundTrip)
		}
	}
	for _, member := range candidates {
		if s.members[member].minRoundTrip <= nearest+relayTolerance {
			relays.Add(int(member))
		}
	}
	return relays & connected
}

// ChooseRelay moves one of candidates to the front of the latest selection, and prefers those that have
// not failed as a relay recently. It never gives up relaying for failures: under overload every relay
// fails, and direct reads would multiply the load.
//
// It chooses none on a wide-area network. There a relay adds a hop, and one lost packet between two
// replicas delays every read behind it by a round trip.
func (s *Selector) ChooseRelay(now time.Time, candidates MemberSet, selection *Selection) {
	if s.ranking.isWideArea {
		return
	}
	best, bestEndTime := -1, time.Time{}
	for index, member := range selection.Order {
		if endTime := s.members[member].relayPenalty.endTime; (candidates & s.ranking.relays).Has(member) && (best < 0 || endTime.Before(bestEndTime)) {
			if best, bestEndTime = index, endTime; !now.Before(endTime) {
				break
			}
		}
	}
	if best >= 0 {
		rotateLeft(selection.Order[:best+1], best)
		selection.LoadedRelayTimeout = selection.Timeout + min(max(minRelayTimeout, 4*s.relayRound), maxTimeout)
		selection.RelayTimeout = min(selection.LoadedRelayTimeout, maxRelayTimeout)
	}
}

// RecordRelayRound records how long a relay took to deliver a quorum of answers, or that it did not.
func (s *Selector) RecordRelayRound(now time.Time, relay int, duration time.Duration, hasFailed bool) {
	health := &s.members[relay]
	if !hasFailed {
		s.relayRound += (duration - s.relayRound) / 4
		health.relayRound += (duration - health.relayRound) / 4
	}
	if hasFailed || s.isSlowRelayRound(relay, duration) {
		health.relayPenalty.failureCount = max(health.relayPenalty.failureCount, minRelayFailureCount)
		health.relayPenalty.recordFailure(now)
	} else {
		health.relayPenalty.recordSuccess(now)
	}
}

// isSlowRelayRound compares duration with the median of the other relays. Otherwise a relay that
// answers just before each timeout could raise that timeout to its maximum, and never be avoided.
func (s *Selector) isSlowRelayRound(relay int, duration time.Duration) bool {
	if duration <= minRelayTimeout {
		return false
	}
	var buffer [wire.MaxMemberCount]time.Duration
	rounds := buffer[:0]
	for _, member := range s.memberList.GetVoters() {
		if round := s.members[member].relayRound; member != relay && round > 0 {
			rounds = append(rounds, round)
		}
	}
	if len(rounds) == 0 { // No other relay was measured, so the round trip is the reference.
		rounds = append(rounds, s.members[relay].roundTrip)
	}
	slices.Sort(rounds)
	return duration > minRelayTimeout+4*rounds[(len(rounds)-1)/2]
}
