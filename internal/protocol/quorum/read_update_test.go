package quorum_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// startUpdatedRound has members 0 and 1 of 4 answer as of block 3 and announce updates through 6, and member 2 answer as of 5.
func startUpdatedRound(t *testing.T) *testRound {
	round, requests := startRound(t, newFixture(t, 4).oldEpoch)
	for _, request := range requests[:2] {
		answer := buildAnswer(request, round.epoch, 3, 3)
		answer.UpdateSequence = 6
		require.NoError(t, round.HandleAnswer(answer))
	}
	require.Empty(t, round.answerRequests(5, requests[2]))
	require.False(t, round.Advance(false))
	return round
}

func (r *testRound) sendUpdate(member int, sequence, updateSequence uint64) error {
	answer := buildAnswer(quorum.ReadRequest{Member: member, IncludesResults: true}, r.epoch, sequence, sequence)
	answer.UpdateSequence = updateSequence
	require.True(r.t, r.ExpectsUpdate(member))
	return r.HandleUpdate(answer)
}

func TestR5EarlierUpdateOfMemberStillJoinsQuorum(t *testing.T) {
	round := startUpdatedRound(t)
	require.NoError(t, round.sendUpdate(0, 5, 6))
	require.NoError(t, round.sendUpdate(0, 6, 0))
	require.Empty(t, round.advanceRound(false))
	require.NoError(t, round.sendUpdate(1, 5, 6))
	round.requireValue(5)
	require.False(t, round.HasSecondRound())
	require.Zero(t, round.FindDifferingMembers(0))
}

func TestR5RepeatedUpdatesCountOnceAndAreBounded(t *testing.T) {
	round := startUpdatedRound(t)
	for range wire.MaxFrameUpdateCount - 1 {
		require.NoError(t, round.sendUpdate(0, 5, 6))
	}
	require.ErrorIs(t, round.sendUpdate(0, 5, 6), quorum.ErrMalformedReply)
	require.False(t, round.ExpectsUpdate(0))
	require.Equal(t, quorum.ReadOpen, round.GetState(0))
}

func TestR5SecondRoundFollowsLateOrInsufficientUpdates(t *testing.T) {
	for _, isLate := range []bool{true, false} {
		round := startUpdatedRound(t)
		if !isLate {
			require.NoError(t, round.sendUpdate(0, 4, 0))
			require.NoError(t, round.sendUpdate(1, 4, 0))
		}
		requests := round.advanceRound(isLate)
		require.Len(t, requests, 2)
		round.answerRequests(5, requests...)
		round.requireValue(5)
	}
}
