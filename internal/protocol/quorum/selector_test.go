package quorum_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
)

const allMembers quorum.MemberSet = 0b1111111

func newSelector(milliseconds ...int) *quorum.Selector {
	selector := &quorum.Selector{MinTimeout: time.Millisecond}
	for member, latency := range milliseconds {
		selector.RecordLatency(pkitest.DefaultTime, member, time.Duration(latency)*time.Millisecond)
	}
	return selector
}

func TestSelectorRanksCandidatesFromFirstMember(t *testing.T) {
	require.Equal(t, []int{3, 4, 5, 6, 0, 2}, newSelector().RankMembers(nil, pkitest.DefaultTime, allMembers&^0b10, 3))
}

func TestPenalizedMemberComesLastUntilPenaltyEnds(t *testing.T) {
	selector, now := newSelector(1, 1, 1, 1), pkitest.DefaultTime
	selector.Penalize(now, 0)
	require.Equal(t, []int{1, 2, 3, 0}, selector.RankMembers(nil, now.Add(50*selector.GetTimeout()), 0b1111, 0))
	require.Equal(t, []int{0, 1, 2, 3}, selector.RankMembers(nil, now.Add(5*time.Second), 0b1111, 0))
}

func TestSilentMemberComesLastUntilItRespondsOrReconnects(t *testing.T) {
	selector, now := newSelector(1, 1, 1, 1), pkitest.DefaultTime
	selector.RecordRequest(now, 0)
	selector.RecordRequest(now, 1)
	require.False(t, selector.IsSilent(now.Add(selector.GetTimeout()-1), 0))
	now = now.Add(time.Minute)
	selector.RecordRequest(now, 0) // A further request must not restart the timeout.
	selector.Penalize(now, 2)
	require.Equal(t, []int{3, 2, 0, 1}, selector.RankMembers(nil, now, 0b1111, 0))
	selector.RecordResponse(now, 0)
	selector.RecordDisconnection(1)
	require.Equal(t, []int{0, 1, 3, 2}, selector.RankMembers(nil, now, 0b1111, 0))
}

func TestFaultyMembersCannotTrainTimeout(t *testing.T) {
	for _, faultyLatency := range []time.Duration{time.Nanosecond, time.Hour} {
		selector := newSelector(8, 8, 8, 8, 8, 8, 8)
		expected := selector.GetTimeout()
		for index := range 1000 {
			selector.RecordLatency(pkitest.DefaultTime, index%2, faultyLatency)
		}
		require.Equal(t, expected, selector.GetTimeout())
		require.Equal(t, faultyLatency == time.Hour, selector.IsClearlySlower(0))
		require.False(t, selector.IsClearlySlower(2))
	}
}

func TestTimeoutFollowsRiseInLatencyAtOnce(t *testing.T) {
	selector := newSelector(1, 1, 1, 1, 1, 1, 1)
	for member := range 4 {
		selector.RecordLatency(pkitest.DefaultTime, member, 100*time.Millisecond)
	}
	require.Greater(t, selector.GetTimeout(), 100*time.Millisecond)
}

func TestLagPenaltyGrowsOnlyWhileTheLagRecurs(t *testing.T) {
	const minLagPenalty, maxLagPenalty = 500 * time.Millisecond, 30 * time.Second
	var selector quorum.Selector
	now := time.Unix(1, 0)
	measurePenalty := func(healthyDuration time.Duration) (penalty time.Duration) {
		now = now.Add(healthyDuration)
		selector.PenalizeLag(now, 0)
		selector.PenalizeLag(now, 0) // Another frame has met the same pause.
		for ; !selector.IsHealthy(now, 0); penalty += 100 * time.Millisecond {
			now = now.Add(100 * time.Millisecond)
		}
		return penalty
	}
	for _, expected := range []time.Duration{minLagPenalty, 3 * time.Second, 18 * time.Second, maxLagPenalty} {
		require.Equal(t, expected, measurePenalty(time.Second))
	}
	require.Equal(t, minLagPenalty, measurePenalty(3*time.Second))
}
