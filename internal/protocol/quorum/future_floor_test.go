package quorum_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/rivenmoor/heptad/internal/protocol/quorum"
)

// Correct members hold a request for a future block for about as long as a frame lives, so no decision may need its end.
func TestR5RoundDecidesWhileCorrectMembersHoldRequestsForFutureFloors(t *testing.T) {
	epoch := newFixture(t, 7).oldEpoch
	rapid.Check(t, func(t *rapid.T) {
		var round quorum.ReadRound
		members := listMembers(epoch.GetMemberCount())
		liars := rapid.Permutation(members).Draw(t, "ranks")[:epoch.GetFaultCount()]
		floors := rapid.SliceOfN(rapid.Uint64Range(highestSequence-1, highestSequence), len(members), len(members)).Draw(t, "floors")
		round.Start(epoch.MemberList, len(listLastChanges(0)), members, ^quorum.MemberSet(0))
		round.AskMembers(len(members), 0)
		var inFlight []quorum.ReadRequest
		for isLate, lateCount := false, 0; !round.Advance(isLate); {
			inFlight = slices.DeleteFunc(append(inFlight, round.TakeRequests()...), func(request quorum.ReadRequest) bool { return request.MinSequence > highestSequence })
			isCorrectDue := slices.ContainsFunc(inFlight, func(request quorum.ReadRequest) bool { return !slices.Contains(liars, request.Member) })
			if isLate = len(inFlight) == 0 || !isCorrectDue && rapid.Bool().Draw(t, "is_late"); isLate {
				lateCount++
				require.LessOrEqual(t, lateCount, 2*len(liars)+1)
				continue
			}
			index := rapid.IntRange(0, len(inFlight)-1).Draw(t, "index")
			request := inFlight[index]
			inFlight = slices.Delete(inFlight, index, index+1)
			sequence := max(floors[request.Member], request.MinSequence)
			if slices.Contains(liars, request.Member) {
				sequence = rapid.SampledFrom([]uint64{sequence, highestSequence + 200, highestSequence + 220}).Draw(t, "sequence")
			}
			t.Logf("request=%+v sequence=%d", request, sequence)
			require.NoError(t, round.HandleAnswer(buildAnswer(request, epoch, sequence, listLastChanges(sequence)...)))
		}
		require.Zero(t, round.GetOpenCount())
	})
}
