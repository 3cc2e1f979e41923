package quorum_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (f fixture) startRead() (*quorum.Read, []quorum.ReadRequest) {
	order := make([]int, f.oldEpoch.GetMemberCount())
	for member := range order {
		order[member] = member
	}
	read := &quorum.Read{}
	read.Start(f.oldEpoch.MemberList, order, f.oldEpoch.GetQuorumSize())
	return read, read.TakeRequests(nil)
}

// buildReadReply answers for a key whose value names the block that last changed it.
func buildReadReply(request quorum.ReadRequest, epoch *membership.Epoch, executedSequence, lastChange uint64) quorum.ReadReply {
	result := fmt.Appendf(nil, "value %d", lastChange)
	digest := operation.ComputeResultDigest(result)
	answer := &wire.ReadAnswer{EpochDigest: epoch.Digest[:], ExecutedSequence: executedSequence, LastChange: lastChange, ResultDigest: digest[:]}
	if request.IncludesResult {
		answer.Result = result
	}
	return quorum.ReadReply{Request: request, BoundKey: epoch.GetActiveKey(request.Member), Epoch: epoch, Answer: answer}
}

func answerRequests(t *testing.T, read *quorum.Read, requests []quorum.ReadRequest, epoch *membership.Epoch, sequence uint64) {
	t.Helper()
	for _, request := range requests {
		require.NoError(t, read.HandleReply(buildReadReply(request, epoch, sequence, sequence)))
	}
}

func requireUndecided(t *testing.T, read *quorum.Read) {
	t.Helper()
	_, isDecided := read.GetOutcome()
	require.False(t, isDecided)
}

func requireValue(t *testing.T, read *quorum.Read, expectedLastChange uint64) {
	t.Helper()
	outcome, isDecided := read.GetOutcome()
	require.True(t, isDecided)
	require.Equal(t, expectedLastChange, outcome.LastChange)
	require.Equal(t, fmt.Sprintf("value %d", expectedLastChange), string(outcome.Result))
}

func TestR2AsksQuorumAndOneMemberForResult(t *testing.T) {
	f := newFixture(t, 7)
	read, requests := f.startRead()
	require.Equal(t, []quorum.ReadRequest{{Member: 0, IncludesResult: true}, {Member: 1}, {Member: 2}, {Member: 3}, {Member: 4}}, requests)
	answerRequests(t, read, requests, f.oldEpoch, 3)
	requireValue(t, read, 3)
	require.Empty(t, read.TakeRequests(nil))
}

func TestR2TimeoutAsksRemainingMembersOnce(t *testing.T) {
	f := newFixture(t, 7)
	read, requests := f.startRead()
	answerRequests(t, read, requests[2:], f.oldEpoch, 3)
	read.HandleTimeout()
	remaining := read.TakeRequests(nil)
	require.Equal(t, []quorum.ReadRequest{{Member: 5, IncludesResult: true}, {Member: 6, IncludesResult: true}}, remaining)
	read.HandleTimeout()
	require.Empty(t, read.TakeRequests(nil), "slow members must not get more load")
	answerRequests(t, read, remaining, f.oldEpoch, 3)
	requireValue(t, read, 3)
}

func TestR2FailedMembersAreReplacedThenRetried(t *testing.T) {
	f := newFixture(t, 4)
	read, requests := f.startRead()
	read.HandleFailure(requests[0])
	replacement := read.TakeRequests(nil)
	require.Equal(t, []quorum.ReadRequest{{Member: 3, IncludesResult: true}}, replacement)
	read.HandleFailure(replacement[0])
	answerRequests(t, read, requests[1:], f.oldEpoch, 3)
	read.HandleTimeout()
	retries := read.TakeRequests(nil)
	require.Len(t, retries, 2)
	answerRequests(t, read, retries[:1], f.oldEpoch, 3)
	requireValue(t, read, 3)
}

func TestR3NeedsQuorumOfDistinctMembersAtEverySize(t *testing.T) {
	for memberCount := 4; memberCount <= 13; memberCount++ {
		f := newFixture(t, memberCount)
		read, requests := f.startRead()
		last := len(requests) - 1
		answerRequests(t, read, requests[:last], f.oldEpoch, 3)
		answerRequests(t, read, []quorum.ReadRequest{requests[0], {Member: 0, IsHistorical: true}}, f.oldEpoch, 3)
		requireUndecided(t, read)
		answerRequests(t, read, requests[last:], f.oldEpoch, 3)
		requireValue(t, read, 3)
	}
}

// Known bug 5: the reply that would complete the quorum differs in one field.
func TestR3LastReplyMustMatchInEveryField(t *testing.T) {
	f := newFixture(t, 7)
	foreignEpoch := f.buildForeignEpoch(t)
	cases := map[string]struct {
		editReply   func(*quorum.ReadReply)
		expectedErr error
	}{
		"last change":   {editReply: func(r *quorum.ReadReply) { r.Answer.LastChange++ }},
		"result digest": {editReply: func(r *quorum.ReadReply) { *r = buildReadReply(r.Request, r.Epoch, 9, 8); r.Answer.LastChange = 9 }},
		"older epoch":   {editReply: func(r *quorum.ReadReply) { *r = buildReadReply(r.Request, f.oldEpoch, 9, 9) }},
		"result":        {func(r *quorum.ReadReply) { r.Answer.Result = []byte("forged") }, quorum.ErrMalformedReply},
		"short digest":  {func(r *quorum.ReadReply) { r.Answer.ResultDigest = []byte{1} }, quorum.ErrMalformedReply},
		"no answer":     {func(r *quorum.ReadReply) { r.Answer = nil }, quorum.ErrWrongEpoch},
		"no epoch":      {func(r *quorum.ReadReply) { r.Epoch = nil }, quorum.ErrWrongEpoch},
		"epoch record":  {func(r *quorum.ReadReply) { r.Epoch = f.oldEpoch }, quorum.ErrWrongEpoch},
		"member list":   {func(r *quorum.ReadReply) { *r = buildReadReply(r.Request, foreignEpoch, 9, 9) }, quorum.ErrWrongEpoch},
		"retired key":   {func(r *quorum.ReadReply) { r.BoundKey = f.oldEpoch.GetActiveKey(0) }, quorum.ErrInactiveKey},
		"no binding":    {func(r *quorum.ReadReply) { r.BoundKey = nil }, quorum.ErrInactiveKey},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			read, requests := f.startRead()
			require.NoError(t, read.HandleReply(buildReadReply(quorum.ReadRequest{Member: 1, IncludesResult: true}, f.newEpoch, 9, 9)))
			answerRequests(t, read, requests[2:], f.newEpoch, 9)
			reply := buildReadReply(requests[0], f.newEpoch, 9, 9)
			testCase.editReply(&reply)
			require.ErrorIs(t, read.HandleReply(reply), testCase.expectedErr)
			requireUndecided(t, read)
			answerRequests(t, read, read.TakeRequests(nil)[:1], f.newEpoch, 9)
			requireValue(t, read, 9)
		})
	}
}

func TestR3SuspendedMemberDoesNotCount(t *testing.T) {
	f := newFixture(t, 4)
	keys := slices.Clone(f.oldEpoch.Keys)
	keys[0] = &wire.MemberKeys{IsSuspended: true}
	epoch, err := f.oldEpoch.BuildNext(5, wire.Digest{5}, f.oldEpoch.MemberList, keys)
	require.NoError(t, err)
	read, requests := f.startRead()
	require.ErrorIs(t, read.HandleReply(buildReadReply(requests[0], epoch, 9, 9)), quorum.ErrInactiveKey)
}

func TestR4NotYetCreatedDoesNotMatchDeleted(t *testing.T) {
	f := newFixture(t, 4)
	read, requests := f.startRead()
	for index, lastChange := range []uint64{0, 0, 7} {
		reply := buildReadReply(requests[index], f.oldEpoch, lastChange, 0)
		reply.Answer.LastChange = lastChange
		require.NoError(t, read.HandleReply(reply))
	}
	_, isDecided := read.GetOutcome()
	require.False(t, isDecided, "R4 violated: answers from before the creation and after the deletion formed one quorum")
}

func TestR5NarrowRoundAsksOnlyMembersThatDiffer(t *testing.T) {
	f := newFixture(t, 7)
	startMismatch := func() (*quorum.Read, []quorum.ReadRequest) {
		read, requests := f.startRead()
		answerRequests(t, read, requests[:2], f.oldEpoch, 10)
		answerRequests(t, read, requests[2:], f.oldEpoch, 11)
		return read, read.TakeRequests(nil)
	}
	read, requests := startMismatch()
	require.Equal(t, []quorum.ReadRequest{
		{Member: 0, IsHistorical: true, Sequence: 11, IncludesResult: true}, {Member: 1, IsHistorical: true, Sequence: 11},
	}, requests)
	answerRequests(t, read, requests, f.oldEpoch, 11)
	requireValue(t, read, 11)
	require.Empty(t, read.TakeRequests(nil))

	// A member that keeps its stale answer costs one more round, with the remaining members.
	read, requests = startMismatch()
	answerRequests(t, read, requests[:1], f.oldEpoch, 11)
	answerRequests(t, read, requests[1:], f.oldEpoch, 10)
	requireUndecided(t, read)
	requests = read.TakeRequests(nil)
	require.Equal(t, quorum.ReadRequest{Member: 5, IncludesResult: true}, requests[0])
	answerRequests(t, read, requests[:1], f.oldEpoch, 11)
	requireValue(t, read, 11)
}

func TestR5SecondRoundDoesNotDependOnLaggingMember(t *testing.T) {
	f := newFixture(t, 7)
	read, requests := f.startRead()
	answerRequests(t, read, requests[:1], f.oldEpoch, 10)
	answerRequests(t, read, requests[1:], f.oldEpoch, 100)
	requests = read.TakeRequests(nil)
	require.Equal(t, quorum.ReadRequest{Member: 5, IncludesResult: true}, requests[0])
	answerRequests(t, read, requests[:1], f.oldEpoch, 100)
	requireValue(t, read, 100)

	// A quorum of digests needs only the result, from one of its own members.
	read.Start(f.oldEpoch.MemberList, []int{0, 1, 2, 3, 4, 5, 6}, 6)
	answerRequests(t, read, read.TakeRequests(nil)[1:], f.oldEpoch, 100)
	requests = read.TakeRequests(nil)
	require.Equal(t, []quorum.ReadRequest{{Member: 1, IsHistorical: true, Sequence: 100, IncludesResult: true}}, requests)
	answerRequests(t, read, requests, f.oldEpoch, 100)
	requireValue(t, read, 100)
}

func TestR5ReadOfAllMembersSendsLaggingMemberNoSecondRequest(t *testing.T) {
	f := newFixture(t, 7)
	read := &quorum.Read{}
	read.Start(f.oldEpoch.MemberList, []int{0, 1, 2, 3, 4, 5, 6}, 7)
	requests := read.TakeRequests(nil)
	for index, sequence := range []uint64{10, 99, 100, 100, 100} {
		answerRequests(t, read, requests[index:index+1], f.oldEpoch, sequence)
	}
	require.Empty(t, read.TakeRequests(nil), "a reply that is due can replace the lagging member")
	answerRequests(t, read, requests[5:6], f.oldEpoch, 100)
	requests = read.TakeRequests(nil)
	require.Equal(t, []quorum.ReadRequest{{Member: 1, IsHistorical: true, Sequence: 100, IncludesResult: true}}, requests)
	answerRequests(t, read, requests, f.oldEpoch, 100)
	requireValue(t, read, 100)
}

func TestR5LateRepliesLowerSequence(t *testing.T) {
	f := newFixture(t, 7)
	read, requests := f.startRead()
	for index, sequence := range []uint64{10, 11, 12, 13, math.MaxUint64} {
		answerRequests(t, read, requests[index:index+1], f.oldEpoch, sequence)
	}
	requests = read.TakeRequests(nil)
	require.Equal(t, quorum.ReadRequest{Member: 5, IncludesResult: true}, requests[0])
	require.Equal(t, uint64(math.MaxUint64), requests[len(requests)-1].Sequence)

	answerRequests(t, read, requests[:1], f.oldEpoch, 14)
	var honestRequests []quorum.ReadRequest
	for _, request := range read.TakeRequests(nil) {
		require.True(t, request.IsHistorical)
		require.Equal(t, uint64(14), request.Sequence)
		if request.Member != 4 {
			honestRequests = append(honestRequests, request)
		}
	}
	require.Len(t, honestRequests, 4, "member 5 has already answered as of S")
	answerRequests(t, read, honestRequests, f.oldEpoch, 14)
	requireValue(t, read, 14)
}

func TestR5ReplyForHigherSequenceDoesNotDisplaceCurrentOne(t *testing.T) {
	f := newFixture(t, 4)
	read, requests := f.startRead()
	for index, sequence := range []uint64{10, 11, 20} {
		answerRequests(t, read, requests[index:index+1], f.oldEpoch, sequence)
	}
	requests = read.TakeRequests(nil)
	held := requests[1]
	require.Equal(t, quorum.ReadRequest{Member: 0, IsHistorical: true, Sequence: 20, IncludesResult: true}, held)
	answerRequests(t, read, requests[:1], f.oldEpoch, 12)
	requests = read.TakeRequests(nil)
	answerRequests(t, read, requests[:1], f.oldEpoch, 12)
	answerRequests(t, read, []quorum.ReadRequest{held}, f.oldEpoch, 20)
	answerRequests(t, read, requests[1:2], f.oldEpoch, 12)
	requireValue(t, read, 12)
}

func TestR5SequenceNeedsQuorumInOneEpoch(t *testing.T) {
	f := newFixture(t, 4)
	read, requests := f.startRead()
	answerRequests(t, read, requests[:2], f.oldEpoch, 3)
	answerRequests(t, read, requests[2:], f.newEpoch, 9)
	answerRequests(t, read, read.TakeRequests(nil), f.newEpoch, 9)
	require.Empty(t, read.TakeRequests(nil))
	read.HandleTimeout()
	answerRequests(t, read, read.TakeRequests(nil), f.newEpoch, 9)
	requireValue(t, read, 9)
}

// With a key that changes in every block, f Byzantine members and any order of delivery, a read
// ends, and returns no value older than the last saved write.
func TestReadIsCurrentAndTerminates(t *testing.T) {
	fixtures := []fixture{newFixture(t, 4), newFixture(t, 6), newFixture(t, 7)}
	rapid.Check(t, func(t *rapid.T) {
		const savedSequence = 100
		f := rapid.SampledFrom(fixtures).Draw(t, "fixture")
		epoch := f.oldEpoch
		// By rank: f Byzantine members, the rest of the write's quorum, then members that lag.
		ranks := rapid.Permutation([]int{0, 1, 2, 3, 4, 5, 6}[:epoch.GetMemberCount()]).Draw(t, "ranks")
		executed := make([]uint64, len(ranks))
		for member, rank := range ranks {
			if executed[member] = savedSequence; rank >= epoch.GetQuorumSize() {
				executed[member]--
			}
		}
		read, inFlight := f.startRead()
		for timeoutCount := 0; ; {
			if outcome, isDecided := read.GetOutcome(); isDecided {
				require.GreaterOrEqual(t, outcome.LastChange, uint64(savedSequence))
				return
			}
			if inFlight = read.TakeRequests(inFlight); len(inFlight) == 0 {
				timeoutCount++
				require.Equal(t, 1, timeoutCount, "one timeout must be enough")
				read.HandleTimeout()
				continue
			}
			index := rapid.IntRange(0, len(inFlight)-1).Draw(t, "index")
			request := inFlight[index]
			inFlight = slices.Delete(inFlight, index, index+1)
			sequence := &executed[request.Member]
			switch {
			case ranks[request.Member] < epoch.GetFaultCount():
				if claim := rapid.SampledFrom([]uint64{0, savedSequence - 1, savedSequence, math.MaxUint64}).Draw(t, "claim"); claim != 0 {
					require.NoError(t, read.HandleReply(buildReadReply(request, epoch, claim, savedSequence-1)))
				}
			case !request.IsHistorical:
				*sequence += rapid.Uint64Range(0, 2).Draw(t, "progress")
				require.NoError(t, read.HandleReply(buildReadReply(request, epoch, *sequence, *sequence)))
			case request.Sequence != math.MaxUint64:
				*sequence = max(*sequence, request.Sequence)
				require.NoError(t, read.HandleReply(buildReadReply(request, epoch, *sequence, request.Sequence)))
			}
		}
	})
}

func FuzzReadReply(fuzz *testing.F) {
	f := newFixture(fuzz, 4)
	fuzz.Add(wire.Encode(buildReadReply(quorum.ReadRequest{IncludesResult: true}, f.oldEpoch, 3, 3).Answer))
	fuzz.Fuzz(func(t *testing.T, encoded []byte) {
		answer := &wire.ReadAnswer{}
		if answer.UnmarshalVT(encoded) != nil {
			return
		}
		read, requests := f.startRead()
		answerRequests(t, read, requests[1:], f.oldEpoch, 3)
		_ = read.HandleReply(quorum.ReadReply{Request: requests[0], BoundKey: f.oldEpoch.GetActiveKey(0), Epoch: f.oldEpoch, Answer: answer})
		answerRequests(t, read, []quorum.ReadRequest{{Member: 3, IncludesResult: true}}, f.oldEpoch, 3)
		requireValue(t, read, 3)
	})
}
