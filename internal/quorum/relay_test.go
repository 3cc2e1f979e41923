package quorum_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/quorum"
)

func selectRelay(selector *quorum.Selector, now time.Time, connected quorum.MemberSet) quorum.Selection {
	selection := selector.SelectMembers(now, connected, nil)
	selector.ChooseRelay(now, connected, &selection)
	return selection
}

func TestHedgeBudgetAllowsBurstAndThenOneReadInTwenty(t *testing.T) {
	selector := quorum.NewSelector(newFixture(t, 7).oldEpoch.MemberList, 0)
	for range 1000 { // Reads without a hedge must not enlarge the burst.
		selector.SelectMembers(pkitest.DefaultTime, allMembers, nil)
	}
	for range 4 {
		require.True(t, selector.TakeHedge())
	}
	for index := 1; index <= 200; index++ {
		selector.SelectMembers(pkitest.DefaultTime, allMembers, nil)
		require.Equal(t, index%20 == 0, selector.TakeHedge(), "read %d", index)
	}
}

func TestRelayIsConnectedNearAndSelected(t *testing.T) {
	selector, now := quorum.NewSelector(newFixture(t, 7).oldEpoch.MemberList, 0), pkitest.DefaultTime
	require.Zero(t, selectRelay(selector, now, 0).RelayTimeout)
	require.Equal(t, 5, selectRelay(selector, now, 1<<5).Order[0])
	for member, milliseconds := range []int{8, 8, 1, 8, 8, 90, 90} {
		selector.RecordRoundTrip(member, time.Duration(milliseconds)*time.Millisecond)
	}
	for range 7 * readsPerRotation {
		selection := selectRelay(selector, now, allMembers)
		require.Equal(t, 2, selection.Order[0])
		require.ElementsMatch(t, []int{0, 1, 2, 3, 4}, selection.Order[:5])
		require.Positive(t, selection.RelayTimeout)
	}
}

func TestWideAreaReadAsksEveryMemberDirectly(t *testing.T) {
	selector, now := quorum.NewSelector(newFixture(t, 7).oldEpoch.MemberList, 0), pkitest.DefaultTime
	for member, milliseconds := range []int{50, 50, 1, 50, 50, 50, 2} {
		selector.RecordConnection(member, time.Duration(milliseconds)*time.Millisecond)
		selector.RecordRoundTrip(member, time.Duration(milliseconds)*time.Millisecond)
	}
	selection := selectRelay(selector, now, allMembers)
	require.Zero(t, selection.RelayTimeout)
	require.Equal(t, 7, selection.InitialCount)
	require.Equal(t, []int{2, 6}, selection.Order[:2])
}

func TestOverloadDoesNotLookLikeWideAreaNetwork(t *testing.T) {
	selector, now := quorum.NewSelector(newFixture(t, 7).oldEpoch.MemberList, 0), pkitest.DefaultTime
	for member := range 7 {
		selector.RecordConnection(member, time.Millisecond)
		selector.RecordRoundTrip(member, 300*time.Millisecond)
	}
	require.Positive(t, selectRelay(selector, now, allMembers).RelayTimeout)
}

func TestFailedRelayIsAvoidedAndRelayingContinues(t *testing.T) {
	selector, now := quorum.NewSelector(newFixture(t, 7).oldEpoch.MemberList, 0), pkitest.DefaultTime
	var relays []int
	for range 8 {
		selection := selectRelay(selector, now, allMembers)
		require.Positive(t, selection.RelayTimeout)
		relays, now = append(relays, selection.Order[0]), now.Add(time.Microsecond)
		selector.RecordRelayRound(now, selection.Order[0], 0, true)
	}
	require.Equal(t, []int{0, 1, 2, 3, 4, 5, 6, 0}, relays)
}

func TestRelayThatAnswersJustBeforeTimeoutIsAvoided(t *testing.T) {
	const readCount, correctRound = 20_000, time.Millisecond
	selector, now := quorum.NewSelector(newFixture(t, 7).oldEpoch.MemberList, 0), pkitest.DefaultTime
	for range readCount {
		selection, duration := selectRelay(selector, now, allMembers), correctRound
		if selection.Order[0] < 2 {
			duration = selection.RelayTimeout
		}
		now = now.Add(duration)
		selector.RecordRelayRound(now, selection.Order[0], duration, false)
	}
	// A relay may use the tolerance of 10 ms plus four correct rounds, but not the maximum timeout of 1 s.
	require.Less(t, now.Sub(pkitest.DefaultTime)/readCount, 10*time.Millisecond+4*correctRound)
}
