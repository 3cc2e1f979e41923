package quorum_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/quorum"
)

const allMembers quorum.MemberSet = 0b1111111

// countSelections runs one read per millisecond, and returns how often each member was asked first.
func countSelections(selector *quorum.Selector, now *time.Time, readCount int, connected, matching quorum.MemberSet) []int {
	selectionCounts := make([]int, 7)
	for range readCount {
		*now = now.Add(time.Millisecond)
		selection := selector.SelectMembers(*now, connected, nil)
		for _, member := range selection.Order[:selection.InitialCount] {
			selectionCounts[member]++
		}
		selector.RecordOutcome(*now, selection.Required, matching)
	}
	return selectionCounts
}

// readsPerRotation consecutive reads ask the same members.
const readsPerRotation = 64

func repeatPerRotation(counts ...int) []int {
	for index := range counts {
		counts[index] *= readsPerRotation
	}
	return counts
}

func TestSelectorSpreadsReadsOverConnectedMembers(t *testing.T) {
	selector, now := quorum.NewSelector(newFixture(t, 7).oldEpoch.MemberList, 3), pkitest.DefaultTime
	require.Equal(t, repeatPerRotation(5, 5, 5, 5, 5, 5, 5), countSelections(selector, &now, 7*readsPerRotation, allMembers, allMembers))
	require.Equal(t, repeatPerRotation(5, 0, 5, 5, 5, 5, 5), countSelections(selector, &now, 6*readsPerRotation, allMembers&^0b10, allMembers))
	require.ElementsMatch(t, []int{0, 1, 2, 3, 4, 5, 6}, selector.SelectMembers(now, 0, nil).Order)
}

func TestSelectorAvoidsFailingMemberAndReadmitsIt(t *testing.T) {
	selector, now := quorum.NewSelector(newFixture(t, 7).oldEpoch.MemberList, 0), pkitest.DefaultTime
	require.LessOrEqual(t, countSelections(selector, &now, 10_000, allMembers, allMembers&^1)[0], 10)
	countSelections(selector, &now, 6000, allMembers, allMembers)
	require.Equal(t, 5*readsPerRotation, countSelections(selector, &now, 7*readsPerRotation, allMembers, allMembers)[0])
}

func TestSilentMemberIsProbedInAdditionToQuorum(t *testing.T) {
	selector, now := quorum.NewSelector(newFixture(t, 7).oldEpoch.MemberList, 0), pkitest.DefaultTime
	selector.RecordOutcome(now, 1, 0)
	now = now.Add(time.Minute)
	selection := selector.SelectMembers(now, allMembers, nil)
	require.Equal(t, []int{1, 2, 3, 4, 5, 0}, selection.Order[:selection.InitialCount])
	require.False(t, selection.Required.Has(0))
	selector.RecordRoundTrip(0, time.Microsecond)
	require.True(t, selector.SelectMembers(now.Add(time.Second), allMembers, nil).Required.Has(0))
}

func TestSelectorPrefersNearMembersAndProbesDistantOnes(t *testing.T) {
	selector, now := quorum.NewSelector(newFixture(t, 7).oldEpoch.MemberList, 0), pkitest.DefaultTime
	for range 50 {
		for member, milliseconds := range []int{1, 1, 8, 8, 8, 120, 120} {
			selector.RecordRoundTrip(member, time.Duration(milliseconds)*time.Millisecond)
		}
	}
	require.Equal(t, []int{2500, 2500, 2500, 2500, 2500, 3, 3}, countSelections(selector, &now, 2500, allMembers, allMembers))
	require.InDelta(t, 9*time.Millisecond, selector.SelectMembers(now, allMembers, nil).Timeout, float64(time.Millisecond/8))
}
