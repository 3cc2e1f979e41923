package quorum_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/quorum"
)

func TestR2FirstMemberToAnswerSuppliesMissingResult(t *testing.T) {
	round, requests := startRound(t, newFixture(t, 4).oldEpoch)
	round.HandleFailure(0)
	requests = round.answerRequests(3, append(round.advanceRound(false), requests[1:]...)...)
	require.Equal(t, []quorum.ReadRequest{{Member: 3, MinSequence: 3, IncludesResults: true, IsRepeated: true}}, requests)
}

func TestR5SpareSourceSavesThirdRoundBesideLaggingSource(t *testing.T) {
	round, requests := startRound(t, newFixture(t, 4).oldEpoch)
	round.AllowSpareSource()
	requests = append(requests, round.advanceRound(true)...)
	round.answerRequests(10, requests[:2]...)
	aligning := round.answerRequests(11, requests[2:]...)
	require.Len(t, aligning, 2)
	round.answerRequests(11, aligning[1])
	round.requireValue(11)
}

func TestR2MemberIsAskedAgainOnItsNewConnection(t *testing.T) {
	round, requests := startRound(t, newFixture(t, 4).oldEpoch)
	round.HandleFailure(2)
	round.answerRequests(3, requests[:2]...)
	round.HandleFailure(3)
	round.AddCandidate(2)
	round.answerRequests(3, round.advanceRound(false)...)
	round.requireValue(3)
}
