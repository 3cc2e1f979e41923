package quorum_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// testRound reads one key, which changes in every block.
type testRound struct {
	quorum.ReadRound
	t     *testing.T
	epoch *membership.Epoch
}

func startRound(t *testing.T, epoch *membership.Epoch) (*testRound, []quorum.ReadRequest) {
	round := &testRound{t: t, epoch: epoch}
	round.Start(epoch.MemberList, 1, listMembers(epoch.GetMemberCount()), math.MaxUint64)
	return round, round.advanceRound(false)
}

func (r *testRound) advanceRound(isLate bool) []quorum.ReadRequest {
	r.Advance(isLate)
	return slices.Clone(r.TakeRequests())
}

// answerRequests returns the requests that the answers cause.
func (r *testRound) answerRequests(sequence uint64, requests ...quorum.ReadRequest) (next []quorum.ReadRequest) {
	for _, request := range requests {
		require.NoError(r.t, r.HandleAnswer(buildAnswer(request, r.epoch, sequence, sequence)))
		next = append(next, r.advanceRound(false)...)
	}
	return next
}

func (r *testRound) requireValue(expectedLastChange uint64) {
	r.t.Helper()
	requireValue(r.t, &r.ReadTally, 0, expectedLastChange)
}

func TestR2AsksQuorumAndOneMemberForResults(t *testing.T) {
	round, requests := startRound(t, newFixture(t, 7).oldEpoch)
	require.Equal(t, []quorum.ReadRequest{{Member: 0, IncludesResults: true}, {Member: 1}, {Member: 2}, {Member: 3}, {Member: 4}}, requests)
	require.Empty(t, round.answerRequests(3, requests...))
	round.requireValue(3)
}

func TestR2LateRoundAsksRemainingMembersOnce(t *testing.T) {
	round, requests := startRound(t, newFixture(t, 7).oldEpoch)
	require.Empty(t, round.answerRequests(3, requests[2:]...))
	remaining := round.advanceRound(true)
	require.Equal(t, []quorum.ReadRequest{{Member: 5}, {Member: 6}}, remaining)
	require.Empty(t, round.advanceRound(true), "slow members must not get more load")
	requests = round.answerRequests(3, remaining...)
	require.Equal(t, quorum.ReadOpen, round.GetState(0), "a quorum of statements lacks the result")
	round.answerRequests(3, requests...)
	round.requireValue(3)
}

func TestR2FailedMemberIsReplacedAndQuorumSuppliesResult(t *testing.T) {
	round, requests := startRound(t, newFixture(t, 4).oldEpoch)
	round.HandleFailure(0)
	replacement := round.advanceRound(false)
	require.Equal(t, []quorum.ReadRequest{{Member: 3}}, replacement)
	requests = round.answerRequests(3, append(requests[1:], replacement...)...)
	require.Equal(t, []quorum.ReadRequest{{Member: 1, MinSequence: 3, IncludesResults: true, IsRepeated: true}}, requests)
	round.answerRequests(3, requests...)
	round.requireValue(3)
	require.Equal(t, quorum.MemberSet(1), round.FindUnhelpfulMembers())
}

func TestR5SecondRoundAsksOnlyMembersThatDiffer(t *testing.T) {
	epoch := newFixture(t, 7).oldEpoch
	startMismatch := func() (*testRound, []quorum.ReadRequest) {
		round, requests := startRound(t, epoch)
		round.answerRequests(10, requests[:2]...)
		return round, round.answerRequests(11, requests[2:]...)
	}
	round, requests := startMismatch()
	require.Equal(t, []quorum.ReadRequest{{Member: 0, MinSequence: 11, IncludesResults: true, IsRepeated: true}, {Member: 1, MinSequence: 11, IsRepeated: true}}, requests)
	require.Empty(t, round.answerRequests(11, requests...))
	round.requireValue(11)

	// A member that keeps its stale answer costs one more round, with the remaining members.
	round, requests = startMismatch()
	round.answerRequests(11, requests[0])
	requests = round.answerRequests(10, requests[1])
	require.Equal(t, []quorum.ReadRequest{{Member: 5}, {Member: 6}}, requests)
	round.answerRequests(11, requests[0])
	round.requireValue(11)
}

func TestR5SecondRoundDoesNotDependOnLaggingMember(t *testing.T) {
	round, requests := startRound(t, newFixture(t, 7).oldEpoch)
	round.answerRequests(10, requests[1])
	round.answerRequests(100, slices.Delete(requests, 1, 2)...)
	round.answerRequests(100, round.advanceRound(true)[0])
	round.requireValue(100)
}

func TestR5AnswerForHigherSequenceDoesNotDisplaceCurrentOne(t *testing.T) {
	round, requests := startRound(t, newFixture(t, 4).oldEpoch)
	round.answerRequests(10, requests[0])
	round.answerRequests(11, requests[1])
	held := round.answerRequests(20, requests[2])
	require.Equal(t, quorum.ReadRequest{Member: 0, MinSequence: 20, IncludesResults: true, IsRepeated: true}, held[0])
	require.Equal(t, []quorum.ReadRequest{{Member: 3, MinSequence: 20, IsRepeated: true}}, round.answerRequests(12, round.advanceRound(true)...))
	requests = round.advanceRound(true)
	round.answerRequests(12, requests[0])
	round.answerRequests(20, held[0])
	round.answerRequests(12, requests[1])
	round.requireValue(12)
}

func TestR5RefusalOfUnreachableSequenceExcludesNoMember(t *testing.T) {
	round, requests := startRound(t, newFixture(t, 4).oldEpoch)
	round.answerRequests(10, requests[0])
	round.answerRequests(11, requests[1])
	for requests = round.answerRequests(math.MaxUint64, requests[2]); len(requests) > 0; requests = requests[1:] {
		if request := requests[0]; request.MinSequence == math.MaxUint64 {
			round.HandleFailure(request.Member)
			requests = append(requests, round.advanceRound(false)...)
		} else {
			requests = append(requests, round.answerRequests(12, request)...)
		}
	}
	round.requireValue(12)
}

// roundModel runs a ReadRound against members that behave as the front end does, and f Byzantine ones.
type roundModel struct {
	quorum.ReadRound
	t     *rapid.T
	epoch *membership.Epoch
	// floors holds what each correct member had executed when the frame arrived. All catch up to highestSequence.
	floors    []uint64
	byzantine quorum.MemberSet
	inFlight  []quorum.ReadRequest
}

const savedSequence, highestSequence = 100, 106

// listLastChanges describes a frame whose keys change in every block, in every third, and never.
func listLastChanges(sequence uint64) []uint64 { return []uint64{sequence, sequence - sequence%3, 0} }

// deliverRequest leaves the request of a silent member pending forever.
func (m *roundModel) deliverRequest(request quorum.ReadRequest) {
	sequence := max(m.floors[request.Member], request.MinSequence)
	switch isByzantine := m.byzantine.Has(request.Member); {
	case !isByzantine && sequence <= highestSequence:
		require.NoError(m.t, m.HandleAnswer(buildAnswer(request, m.epoch, sequence, listLastChanges(sequence)...)))
	case !isByzantine || rapid.IntRange(0, 9).Draw(m.t, "refusal") == 9:
		m.HandleFailure(request.Member) // A correct member refuses a sequence number that it does not reach.
	case rapid.IntRange(0, 9).Draw(m.t, "silence") < 9:
		claims := rapid.OneOf(rapid.Uint64Range(savedSequence-2, highestSequence+2), rapid.SampledFrom([]uint64{0, sequence, math.MaxUint64}))
		answer := buildAnswer(request, m.epoch, claims.Draw(m.t, "sequence"), listLastChanges(claims.Draw(m.t, "statements"))...)
		for position := range answer.GetStatementCount() {
			answer.GetStatement(position)[0] = byte(rapid.SampledFrom([]wire.RefusalReason{0, 0, 0, wire.RefusalReason_REFUSAL_REASON_RATE_LIMITED}).Draw(m.t, "reason"))
		}
		require.NoError(m.t, m.HandleAnswer(answer))
	}
}

// runRound delivers the requests in any order. The round is late only while no correct member can answer at
// once. Byzantine members, and correct ones that hold a request, may answer after any number of timeouts.
func (m *roundModel) runRound() {
	isPrompt := func(request quorum.ReadRequest) bool {
		return !m.byzantine.Has(request.Member) && request.MinSequence <= highestSequence
	}
	for isLate := false; !m.Advance(isLate); {
		if m.inFlight = append(m.inFlight, m.TakeRequests()...); len(m.inFlight) == 0 && isLate {
			return
		}
		if isLate = len(m.inFlight) == 0 || !slices.ContainsFunc(m.inFlight, isPrompt) && rapid.Bool().Draw(m.t, "is_late"); !isLate {
			index := rapid.IntRange(0, len(m.inFlight)-1).Draw(m.t, "index")
			request := m.inFlight[index]
			m.inFlight = slices.Delete(m.inFlight, index, index+1)
			m.t.Logf("request=%+v", request)
			m.deliverRequest(request)
		}
	}
}

func TestRoundDecidesEveryReadWithCurrentValueDespiteByzantineMembers(t *testing.T) {
	epochs := []*membership.Epoch{newFixture(t, 4).oldEpoch, newFixture(t, 6).oldEpoch, newFixture(t, 7).oldEpoch}
	rapid.Check(t, func(t *rapid.T) {
		epoch := epochs[rapid.IntRange(0, len(epochs)-1).Draw(t, "epoch")]
		members := listMembers(epoch.GetMemberCount())
		model := &roundModel{t: t, epoch: epoch, floors: make([]uint64, len(members))}
		// By rank: f Byzantine members, the rest of the last write's quorum, then members that may lag.
		for member, rank := range rapid.Permutation(members).Draw(t, "ranks") {
			lowest := uint64(savedSequence)
			if rank < epoch.GetFaultCount() {
				model.byzantine.Add(member)
			} else if rank >= epoch.GetQuorumSize() {
				lowest -= 2
			}
			model.floors[member] = rapid.Uint64Range(lowest, highestSequence).Draw(t, "floor")
		}
		readCount := len(listLastChanges(0))
		model.Start(epoch.MemberList, readCount, members, math.MaxUint64)
		model.runRound()

		var client quorum.ReadTally
		client.Start(epoch.MemberList, readCount)
		for _, answer := range model.ListCountedAnswers() {
			require.NoError(t, client.AddAnswer(answer))
		}
		for _, tally := range []*quorum.ReadTally{&model.ReadTally, &client} {
			for index, saved := range listLastChanges(savedSequence) {
				require.Equal(t, quorum.ReadDecided, tally.GetState(index), "index=%d is_client=%t", index, tally == &client)
				outcome := tally.GetOutcome(index)
				require.GreaterOrEqual(t, outcome.LastChange, saved)
				require.LessOrEqual(t, outcome.LastChange, uint64(highestSequence))
				require.Equal(t, formatValue(outcome.LastChange), outcome.Result)
			}
		}
	})
}
