package quorum_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

func formatValue(lastChange uint64) []byte { return fmt.Appendf(nil, "value %d", lastChange) }

// buildAnswer answers the selected reads of keys whose values name the block that last changed them.
// lastChanges has one entry per read of the frame.
func buildAnswer(request quorum.ReadRequest, epoch *membership.Epoch, sequence uint64, lastChanges ...uint64) *wire.FrameAnswer {
	answer := &wire.FrameAnswer{Member: uint32(request.Member), EpochDigest: epoch.Digest[:], Sequence: sequence, Selection: request.Selection}
	for index, lastChange := range lastChanges {
		if len(request.Selection) > 0 && !slices.Contains(request.Selection, byte(index)) {
			continue
		}
		digest := operation.ComputeResultDigest(formatValue(lastChange))
		statement := wire.NewStatement(lastChange, digest[:])
		if answer.Statements = append(answer.Statements, statement[:]...); request.IncludesResults {
			answer.Results = protowire.AppendBytes(answer.Results, formatValue(lastChange))
		}
	}
	return answer
}

func buildFullAnswer(member int, epoch *membership.Epoch, sequence uint64, lastChanges ...uint64) *wire.FrameAnswer {
	return buildAnswer(quorum.ReadRequest{Member: member, IncludesResults: true}, epoch, sequence, lastChanges...)
}

// startTally adds the answers of members to a frame of one read, which last changed in block 9.
func startTally(t *testing.T, epoch *membership.Epoch, members ...int) *quorum.ReadTally {
	tally := &quorum.ReadTally{}
	tally.Start(epoch.MemberList, 1)
	for _, member := range members {
		require.NoError(t, tally.AddAnswer(buildFullAnswer(member, epoch, 9, 9)))
	}
	return tally
}

// addCheckedAnswer does what a client does with an answer on a connection that is bound to boundKey.
func addCheckedAnswer(tally *quorum.ReadTally, members *membership.MemberList, epoch *membership.Epoch, boundKey []byte, answer *wire.FrameAnswer) error {
	if err := quorum.CheckAnswer(members, epoch, answer, func() bool { return bytes.Equal(epoch.GetActiveKey(int(answer.Member)), boundKey) }); err != nil {
		return err
	}
	return tally.AddAnswer(answer)
}

func requireValue(t require.TestingT, tally *quorum.ReadTally, index int, expectedLastChange uint64) {
	require.Equal(t, quorum.ReadDecided, tally.GetState(index))
	require.Equal(t, expectedLastChange, tally.GetOutcome(index).LastChange)
	require.Equal(t, formatValue(expectedLastChange), tally.GetOutcome(index).Result)
}

func listMembers(count int) []int { return slices.Collect(quorum.MemberSet(1<<count - 1).All()) }

// On a slow link, the host asks further members for the result after their history has moved on.
func TestR5StatementOutlastsRefusalOfItsRepetition(t *testing.T) {
	epoch := newFixture(t, 7).oldEpoch
	tally := startTally(t, epoch)
	for member := 1; member < epoch.GetQuorumSize(); member++ {
		answer := buildAnswer(quorum.ReadRequest{Member: member}, epoch, 9, 9)
		refusal := answer.CloneVT()
		*refusal.GetStatement(0) = wire.NewRefusedStatement(wire.RefusalReason_REFUSAL_REASON_HISTORY_UNAVAILABLE)
		require.NoError(t, tally.AddAnswer(answer))
		require.NoError(t, tally.AddAnswer(refusal))
	}
	require.NoError(t, tally.AddAnswer(buildFullAnswer(0, epoch, 9, 9)))
	requireValue(t, tally, 0, 9)
}

func TestR3NeedsQuorumOfDistinctMembersAtEverySize(t *testing.T) {
	for memberCount := 4; memberCount <= 13; memberCount++ {
		epoch := newFixture(t, memberCount).oldEpoch
		last := epoch.GetQuorumSize() - 1
		tally := startTally(t, epoch, append(listMembers(last), 0, 0)...)
		require.Equal(t, quorum.ReadOpen, tally.GetState(0))
		require.NoError(t, tally.AddAnswer(buildFullAnswer(memberCount-1, epoch, 9, 8)))
		require.Equal(t, quorum.ReadOpen, tally.GetState(0))
		require.NoError(t, tally.AddAnswer(buildFullAnswer(last, epoch, 9, 9)))
		requireValue(t, tally, 0, 9)
	}
}

func TestR3LastAnswerMustMatchInEveryField(t *testing.T) {
	type reply struct {
		answer   *wire.FrameAnswer
		epoch    *membership.Epoch
		boundKey []byte
	}
	f := newFixture(t, 7)
	buildReply := func(epoch *membership.Epoch) reply {
		return reply{answer: buildFullAnswer(0, epoch, 9, 9), epoch: epoch, boundKey: epoch.GetActiveKey(0)}
	}
	for name, test := range map[string]struct {
		editReply   func(*reply)
		expectedErr error
	}{
		"last change":     {editReply: func(r *reply) { r.answer.Statements[8]++ }},
		"result digest":   {editReply: func(r *reply) { r.answer = buildFullAnswer(0, r.epoch, 9, 8); r.answer.Statements[8] = 9 }},
		"refusal":         {editReply: func(r *reply) { r.answer.Statements[0] = byte(wire.RefusalReason_REFUSAL_REASON_INVALID) }},
		"older epoch":     {editReply: func(r *reply) { *r = buildReply(f.oldEpoch) }},
		"result":          {func(r *reply) { r.answer.Results[1]++ }, quorum.ErrMalformedReply},
		"extra result":    {func(r *reply) { r.answer.Results = append(r.answer.Results, 0) }, quorum.ErrMalformedReply},
		"short statement": {func(r *reply) { r.answer.Statements, r.answer.Results = r.answer.Statements[1:], nil }, quorum.ErrMalformedReply},
		"selection":       {func(r *reply) { r.answer.Selection = []byte{1} }, quorum.ErrMalformedReply},
		"skipped first":   {func(r *reply) { r.answer.Statements[0] = byte(wire.RefusalReason_REFUSAL_REASON_SKIPPED) }, quorum.ErrMalformedReply},
		"no answer":       {func(r *reply) { r.answer = nil }, quorum.ErrWrongEpoch},
		"no epoch":        {func(r *reply) { r.epoch = nil }, quorum.ErrWrongEpoch},
		"epoch record":    {func(r *reply) { r.epoch = f.oldEpoch }, quorum.ErrWrongEpoch},
		"member list":     {func(r *reply) { *r = buildReply(f.buildForeignEpoch(t)) }, quorum.ErrWrongEpoch},
		"unknown member":  {func(r *reply) { r.answer.Member = 7 }, quorum.ErrInactiveKey},
		"retired key":     {func(r *reply) { r.boundKey = f.oldEpoch.GetActiveKey(0) }, quorum.ErrInactiveKey},
		"no binding":      {func(r *reply) { r.boundKey = nil }, quorum.ErrInactiveKey},
	} {
		t.Run(name, func(t *testing.T) {
			tally, last := startTally(t, f.newEpoch, 1, 2, 3, 4), buildReply(f.newEpoch)
			test.editReply(&last)
			require.ErrorIs(t, addCheckedAnswer(tally, f.newEpoch.MemberList, last.epoch, last.boundKey, last.answer), test.expectedErr)
			require.Equal(t, quorum.ReadOpen, tally.GetState(0))
			require.NoError(t, addCheckedAnswer(tally, f.newEpoch.MemberList, f.newEpoch, f.newEpoch.GetActiveKey(5), buildFullAnswer(5, f.newEpoch, 9, 9)))
			requireValue(t, tally, 0, 9)
		})
	}
}

func TestR3SuspendedMemberDoesNotCount(t *testing.T) {
	f := newFixture(t, 4)
	keys := slices.Clone(f.oldEpoch.Keys)
	keys[0] = &wire.MemberKeys{IsSuspended: true}
	epoch, err := f.oldEpoch.BuildNext(5, wire.Digest{5}, f.oldEpoch.MemberList, keys)
	require.NoError(t, err)
	require.ErrorIs(t, quorum.CheckAnswer(epoch.MemberList, epoch, buildFullAnswer(0, epoch, 9, 9), func() bool { return true }), quorum.ErrInactiveKey)
}

func TestR3AppliesToEachReadOfFrame(t *testing.T) {
	epoch, tally := newFixture(t, 4).oldEpoch, &quorum.ReadTally{}
	tally.Start(epoch.MemberList, 3)
	for member, lastChanges := range [][]uint64{{1, 2, 3}, {1, 7, 3}, {1, 2, 8}} {
		require.NoError(t, tally.AddAnswer(buildFullAnswer(member, epoch, 9, lastChanges...)))
	}
	requireValue(t, tally, 0, 1)
	require.Equal(t, 2, tally.GetOpenCount())
	require.NoError(t, tally.AddAnswer(buildAnswer(quorum.ReadRequest{Member: 3, Selection: []byte{2}}, epoch, 9, 0, 0, 3)))
	require.Equal(t, quorum.ReadOpen, tally.GetState(1))
	requireValue(t, tally, 2, 3)
	require.NoError(t, tally.AddAnswer(buildFullAnswer(2, epoch, 9, 5, 5, 5)))
	requireValue(t, tally, 0, 1) // A later answer changes no decided read.
}

func TestR4NotYetCreatedDoesNotMatchDeleted(t *testing.T) {
	epoch := newFixture(t, 4).oldEpoch
	tally := startTally(t, epoch)
	for member, lastChange := range []byte{0, 0, 7} {
		answer := buildFullAnswer(member, epoch, uint64(lastChange), 0)
		answer.Statements[8] = lastChange
		require.NoError(t, tally.AddAnswer(answer))
	}
	require.Equal(t, quorum.ReadOpen, tally.GetState(0), "R4 violated: answers from before the creation and after the deletion formed one quorum")
}

func TestFaultyMembersAloneCannotRefuseRead(t *testing.T) {
	epoch := newFixture(t, 7).oldEpoch
	for reason, expectedCount := range map[wire.RefusalReason]int{wire.RefusalReason_REFUSAL_REASON_RATE_LIMITED: 3, wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED: 5} {
		tally := startTally(t, epoch)
		for member := range expectedCount {
			require.Equal(t, quorum.ReadOpen, tally.GetState(0), reason)
			answer := buildFullAnswer(member, epoch, 9, 9)
			*answer.GetStatement(0) = wire.NewRefusedStatement(reason)
			require.NoError(t, tally.AddAnswer(answer))
		}
		require.Equal(t, quorum.ReadRefused, tally.GetState(0), reason)
	}
}

func TestOnlyMemberBetweenMatchingStatesIsProvenFalse(t *testing.T) {
	epoch := newFixture(t, 7).oldEpoch
	for sequence, expected := range map[uint64]bool{11: false, 12: true, 13: false} {
		tally := startTally(t, epoch)
		require.NoError(t, tally.AddAnswer(buildFullAnswer(6, epoch, sequence, 8)))
		for member := range 5 {
			require.NoError(t, tally.AddAnswer(buildFullAnswer(member, epoch, uint64(10+member), 9)))
		}
		require.Equal(t, quorum.MemberSet(1<<6), tally.FindDifferingMembers(0))
		require.Equal(t, expected, tally.IsProvenFalse(0, 6), "sequence=%d", sequence)
	}
}

func FuzzFrameAnswer(fuzz *testing.F) {
	epoch := newFixture(fuzz, 4).oldEpoch
	fuzz.Add(wire.Encode(buildFullAnswer(0, epoch, 9, 9)))
	fuzz.Fuzz(func(t *testing.T, encoded []byte) {
		answer := &wire.FrameAnswer{}
		if answer.UnmarshalVT(encoded) != nil {
			return
		}
		answer.Member = 0
		tally := startTally(t, epoch, 1, 2)
		_ = addCheckedAnswer(tally, epoch.MemberList, epoch, epoch.GetActiveKey(0), answer)
		require.NoError(t, tally.AddAnswer(buildFullAnswer(3, epoch, 9, 9)))
		requireValue(t, tally, 0, 9)
	})
}
