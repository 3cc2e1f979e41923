package quorum_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/quorum"
	"github.com/rivenmoor/heptad/internal/signature"
	"github.com/rivenmoor/heptad/internal/wire"
)

var (
	firstAttempt, secondAttempt = wire.Digest{1}, wire.Digest{2}
	savedResult                 = &wire.Result{Code: wire.Code_CODE_OK, IsRecorded: true, Sequence: 9, Index: 1}
)

// buildWriteReplies returns each member's reply for a request at index 1 of a block.
func (f fixture) buildWriteReplies(epoch *membership.Epoch, sequence uint64, attempt wire.Digest, result *wire.Result) []quorum.WriteReply {
	block := operation.NewBlock(operation.BlockHeader{Epoch: epoch.Number, Sequence: sequence}, []*operation.Request{{Writes: []operation.Write{{}, {Digest: attempt}}}})
	results := operation.NewBlockResults(epoch.Digest, block, [][]byte{nil, wire.Encode(result)})
	replies := make([]quorum.WriteReply, len(f.Companies))
	for member, company := range f.Companies {
		signer := company.ActiveKey.Signer
		if member == 0 && epoch == f.newEpoch {
			signer = company.StandbyKey.Signer
		}
		proof := &wire.ResultProof{}
		if err := proof.UnmarshalVT(wire.Encode(results.BuildProof(1))); err != nil {
			panic(err)
		}
		replies[member] = quorum.WriteReply{Member: member, Epoch: epoch, Proof: proof, Signature: signer.Sign(operation.BuildExecutedBytes(epoch.ClusterID, results.Executed))}
	}
	return replies
}

func (f fixture) startWrite(t *testing.T, replies ...quorum.WriteReply) *quorum.Write {
	write := quorum.NewWrite(f.Genesis.ClusterID, f.oldEpoch.MemberList, signature.NewVerifier(16))
	write.AddAttempt(firstAttempt)
	handleWriteReplies(t, write, replies...)
	return write
}

func handleWriteReplies(t *testing.T, write *quorum.Write, replies ...quorum.WriteReply) {
	t.Helper()
	for _, reply := range replies {
		require.NoError(t, write.HandleReply(reply))
	}
}

func (f fixture) requireSaved(t *testing.T, write *quorum.Write) {
	t.Helper()
	outcome := write.GetOutcome()
	require.NotNil(t, outcome)
	result, _, err := operation.VerifyReceipt(outcome.Receipt, f.Genesis.ClusterID, f.oldEpoch.MemberList, nil)
	require.NoError(t, err)
	require.Equal(t, wire.Encode(savedResult), wire.Encode(result))
	require.Equal(t, wire.Encode(savedResult), wire.Encode(outcome.Result))
}

func TestW3NeedsQuorumOfDistinctMembersAtEverySize(t *testing.T) {
	for memberCount := 4; memberCount <= 13; memberCount++ {
		f := newFixture(t, memberCount)
		replies, last := f.buildWriteReplies(f.oldEpoch, 9, firstAttempt, savedResult), f.oldEpoch.GetQuorumSize()-1
		write := f.startWrite(t, replies[:last]...)
		handleWriteReplies(t, write, replies[:last]...)
		require.Nil(t, write.GetOutcome())
		handleWriteReplies(t, write, replies[last])
		f.requireSaved(t, write)
	}
}

// Known bug 5: the reply that would complete the quorum differs in one field.
func TestW3LastReplyMustMatchInEveryField(t *testing.T) {
	f := newFixture(t, 7)
	conflict := &wire.Result{Code: wire.Code_CODE_CONFLICT, IsRecorded: true}
	foreignEpoch := f.buildForeignEpoch(t)
	cases := map[string]struct {
		editReply   func(*quorum.WriteReply)
		expectedErr error
	}{
		"signed result":   {editReply: func(r *quorum.WriteReply) { *r = f.buildWriteReplies(f.newEpoch, 9, firstAttempt, conflict)[0] }},
		"signed sequence": {editReply: func(r *quorum.WriteReply) { *r = f.buildWriteReplies(f.newEpoch, 10, firstAttempt, savedResult)[0] }},
		"signed epoch":    {editReply: func(r *quorum.WriteReply) { *r = f.buildWriteReplies(f.oldEpoch, 9, firstAttempt, savedResult)[0] }},
		"block digest":    {editReply: func(r *quorum.WriteReply) { r.Proof.Executed.BlockDigest[0]++ }},
		"result":          {func(r *quorum.WriteReply) { r.Proof.Result = wire.Encode(conflict) }, quorum.ErrMalformedReply},
		"index":           {func(r *quorum.WriteReply) { r.Proof.Index = 0 }, quorum.ErrMalformedReply},
		"path":            {func(r *quorum.WriteReply) { r.Proof.MerklePath = nil }, quorum.ErrMalformedReply},
		"no proof":        {func(r *quorum.WriteReply) { r.Proof = nil }, quorum.ErrMalformedReply},
		"other request":   {func(r *quorum.WriteReply) { *r = f.buildWriteReplies(f.newEpoch, 9, secondAttempt, savedResult)[0] }, quorum.ErrMalformedReply},
		"epoch record":    {func(r *quorum.WriteReply) { r.Epoch = f.oldEpoch }, quorum.ErrWrongEpoch},
		"member list":     {func(r *quorum.WriteReply) { *r = f.buildWriteReplies(foreignEpoch, 9, firstAttempt, savedResult)[0] }, quorum.ErrWrongEpoch},
		"signature":       {func(r *quorum.WriteReply) { r.Signature[0]++ }, membership.ErrInvalidSignature},
		"relayed signature": {func(r *quorum.WriteReply) {
			r.Signature = f.buildWriteReplies(f.newEpoch, 9, firstAttempt, savedResult)[6].Signature
		}, membership.ErrInvalidSignature},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			replies := f.buildWriteReplies(f.newEpoch, 9, firstAttempt, savedResult)
			write := f.startWrite(t, replies[1:5]...)
			testCase.editReply(&replies[0])
			require.ErrorIs(t, write.HandleReply(replies[0]), testCase.expectedErr)
			require.Nil(t, write.GetOutcome())
			handleWriteReplies(t, write, replies[5])
			f.requireSaved(t, write)
		})
	}
}

// Known bug 8: one member signs with its old key and with its new key.
func TestW3MemberCountsOnceWithOldAndNewKey(t *testing.T) {
	f := newFixture(t, 7)
	replies := f.buildWriteReplies(f.newEpoch, 9, firstAttempt, savedResult)
	retired := replies[0]
	retired.Signature = f.Companies[0].ActiveKey.Signer.Sign(operation.BuildExecutedBytes(f.Genesis.ClusterID, retired.Proof.Executed))
	write := f.startWrite(t, replies[:4]...)
	handleWriteReplies(t, write, retired)
	require.Nil(t, write.GetOutcome())
	require.ErrorIs(t, write.HandleReply(replies[4]), membership.ErrInvalidSignature)
	require.Nil(t, write.GetOutcome())
	handleWriteReplies(t, write, replies[5])
	f.requireSaved(t, write)
}

func TestW4AttemptsDoNotMixAndEitherSavesWrite(t *testing.T) {
	f := newFixture(t, 7)
	first := f.buildWriteReplies(f.oldEpoch, 9, firstAttempt, savedResult)
	second := f.buildWriteReplies(f.oldEpoch, 20, secondAttempt, savedResult)
	for _, lastReply := range []quorum.WriteReply{first[4], second[0]} {
		write := f.startWrite(t, first[:4]...)
		write.AddAttempt(secondAttempt)
		handleWriteReplies(t, write, second[3:]...)
		require.Nil(t, write.GetOutcome())
		require.Equal(t, quorum.MemberSet(0b1111), write.GetRepliedMembers(firstAttempt))
		handleWriteReplies(t, write, lastReply)
		f.requireSaved(t, write)
	}
}

func TestW5UnrecordedOutcomeYieldsToNextAttempt(t *testing.T) {
	f := newFixture(t, 4)
	rejected := f.buildWriteReplies(f.oldEpoch, 8, firstAttempt, &wire.Result{Code: wire.Code_CODE_NOT_ADMITTED})
	write := f.startWrite(t, rejected[:3]...)
	require.False(t, write.GetOutcome().Result.IsRecorded)
	write.AddAttempt(secondAttempt)
	require.Error(t, write.HandleReply(rejected[3]))
	require.Nil(t, write.GetOutcome())
	handleWriteReplies(t, write, f.buildWriteReplies(f.oldEpoch, 9, secondAttempt, savedResult)...)
	f.requireSaved(t, write)
}

func TestW5OneMemberCannotDisplaceOthers(t *testing.T) {
	f := newFixture(t, 4)
	replies := f.buildWriteReplies(f.oldEpoch, 9, firstAttempt, savedResult)
	write := f.startWrite(t, replies[1:3]...)
	for sequence := range uint64(20) {
		handleWriteReplies(t, write, f.buildWriteReplies(f.oldEpoch, 100+sequence, firstAttempt, savedResult)[0])
	}
	handleWriteReplies(t, write, replies[3])
	f.requireSaved(t, write)
}

func FuzzWriteReply(fuzz *testing.F) {
	f := newFixture(fuzz, 4)
	replies := f.buildWriteReplies(f.oldEpoch, 9, firstAttempt, savedResult)
	fuzz.Add(wire.Encode(&wire.WriteReply{Proof: replies[0].Proof, Signature: replies[0].Signature}))
	fuzz.Fuzz(func(t *testing.T, encoded []byte) {
		message := &wire.WriteReply{}
		if message.UnmarshalVT(encoded) != nil {
			return
		}
		write := f.startWrite(t, replies[1:3]...)
		_ = write.HandleReply(quorum.WriteReply{Epoch: f.oldEpoch, Proof: message.Proof, Signature: message.Signature})
		handleWriteReplies(t, write, replies[3])
		f.requireSaved(t, write)
	})
}
