package quorum_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

var (
	firstAttempt, secondAttempt = wire.Digest{1}, wire.Digest{2}
	savedResult                 = &wire.Result{Code: wire.Code_CODE_OK, IsRecorded: true, Sequence: 9, Index: 1}
)

type writeReply struct {
	*wire.WriteReply
	member int
	epoch  *membership.Epoch
}

func buildRequest(digest wire.Digest) *operation.Request {
	return &operation.Request{Digest: digest, Writes: []operation.Write{{Digest: digest, Body: &wire.RequestBody{}}}}
}

// buildWriteReplies returns each member's reply for a request at index 1 of a block.
func (f fixture) buildWriteReplies(epoch *membership.Epoch, sequence uint64, attempt wire.Digest, result *wire.Result) []writeReply {
	block := operation.NewBlock(operation.BlockHeader{Rules: rules.Current, Epoch: epoch.Number, Sequence: sequence}, []*operation.Request{buildRequest(wire.Digest{}), buildRequest(attempt)})
	results := operation.NewBlockResults(epoch.Digest, block, [][]byte{nil, wire.Encode(result)})
	replies := make([]writeReply, len(f.Companies))
	for member, company := range f.Companies {
		signer := company.ActiveKey.Signer
		if member == 0 && epoch == f.newEpoch {
			signer = company.StandbyKey.Signer
		}
		reply := &wire.WriteReply{Proof: results.BuildRangeProof(1).CloneVT(), Signature: signer.Sign(operation.BuildExecutedBytes(epoch.ClusterID, results.Executed))}
		replies[member] = writeReply{WriteReply: reply, member: member, epoch: epoch}
	}
	return replies
}

// requireRejection passes reply to write, and requires that any error concerns rejectedMember.
func requireRejection(t *testing.T, write *quorum.Write, reply writeReply, rejectedMember int, expectedErr error) {
	t.Helper()
	member, err := write.HandleReply(reply.member, reply.epoch, reply.WriteReply)
	require.ErrorIs(t, err, expectedErr)
	require.True(t, err == nil || member == rejectedMember, "rejected member=%d", member)
}

func (f fixture) startWrite(t *testing.T, replies ...writeReply) *quorum.Write {
	write := quorum.NewWrite(f.Genesis.ClusterID, f.oldEpoch.MemberList, signature.NewVerifier(16), buildRequest(firstAttempt))
	handleWriteReplies(t, write, replies...)
	return write
}

func handleWriteReplies(t *testing.T, write *quorum.Write, replies ...writeReply) {
	t.Helper()
	for _, reply := range replies {
		requireRejection(t, write, reply, 0, nil)
	}
}

func (f fixture) requireSaved(t *testing.T, write *quorum.Write) {
	t.Helper()
	outcome := write.GetOutcome()
	require.NotNil(t, outcome)
	result, _, err := operation.VerifyReceipt(outcome.BuildReceipt(0), f.Genesis.ClusterID, f.oldEpoch.MemberList, nil)
	require.NoError(t, err)
	require.Equal(t, wire.Encode(savedResult), wire.Encode(result))
	require.Equal(t, wire.Encode(savedResult), outcome.Results[0])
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

// The reply that would complete the quorum differs in one field.
func TestW3LastReplyMustMatchInEveryField(t *testing.T) {
	f := newFixture(t, 7)
	conflict := &wire.Result{Code: wire.Code_CODE_CONFLICT, IsRecorded: true}
	foreignEpoch := f.buildForeignEpoch(t)
	cases := map[string]struct {
		editReply   func(*writeReply)
		expectedErr error
	}{
		"signed result":   {editReply: func(r *writeReply) { *r = f.buildWriteReplies(f.newEpoch, 9, firstAttempt, conflict)[0] }},
		"signed sequence": {editReply: func(r *writeReply) { *r = f.buildWriteReplies(f.newEpoch, 10, firstAttempt, savedResult)[0] }},
		"signed epoch":    {editReply: func(r *writeReply) { *r = f.buildWriteReplies(f.oldEpoch, 9, firstAttempt, savedResult)[0] }},
		"block digest":    {editReply: func(r *writeReply) { r.Proof.Executed.BlockDigest[0]++ }},
		"result":          {func(r *writeReply) { r.Proof.Results[0] = wire.Encode(conflict) }, quorum.ErrMalformedReply},
		"index":           {func(r *writeReply) { r.Proof.FirstIndex = 0 }, quorum.ErrMalformedReply},
		"path":            {func(r *writeReply) { r.Proof.MerkleBoundary = nil }, quorum.ErrMalformedReply},
		"no proof":        {func(r *writeReply) { r.Proof = nil }, quorum.ErrMalformedReply},
		"other request":   {func(r *writeReply) { *r = f.buildWriteReplies(f.newEpoch, 9, secondAttempt, savedResult)[0] }, quorum.ErrMalformedReply},
		"epoch record":    {func(r *writeReply) { r.epoch = f.oldEpoch }, quorum.ErrWrongEpoch},
		"member list":     {func(r *writeReply) { *r = f.buildWriteReplies(foreignEpoch, 9, firstAttempt, savedResult)[0] }, quorum.ErrWrongEpoch},
		"signature":       {func(r *writeReply) { r.Signature[0]++ }, membership.ErrInvalidSignature},
		"relayed signature": {func(r *writeReply) {
			r.Signature = f.buildWriteReplies(f.newEpoch, 9, firstAttempt, savedResult)[6].Signature
		}, membership.ErrInvalidSignature},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			replies := f.buildWriteReplies(f.newEpoch, 9, firstAttempt, savedResult)
			write := f.startWrite(t, replies[1:5]...)
			testCase.editReply(&replies[0])
			requireRejection(t, write, replies[0], 0, testCase.expectedErr)
			require.Nil(t, write.GetOutcome())
			handleWriteReplies(t, write, replies[5])
			f.requireSaved(t, write)
		})
	}
}

// One member signs with its old key and with its new key.
func TestW3MemberCountsOnceWithOldAndNewKey(t *testing.T) {
	f := newFixture(t, 7)
	replies := f.buildWriteReplies(f.newEpoch, 9, firstAttempt, savedResult)
	retired := f.buildWriteReplies(f.newEpoch, 9, firstAttempt, savedResult)[0]
	retired.Signature = f.Companies[0].ActiveKey.Signer.Sign(operation.BuildExecutedBytes(f.Genesis.ClusterID, retired.Proof.Executed))
	write := f.startWrite(t, replies[:4]...)
	handleWriteReplies(t, write, retired)
	require.Nil(t, write.GetOutcome())
	requireRejection(t, write, replies[4], 0, membership.ErrInvalidSignature)
	require.Nil(t, write.GetOutcome())
	handleWriteReplies(t, write, replies[5])
	f.requireSaved(t, write)
}

func TestW4ExecutionsDoNotMixAndEitherSavesWrite(t *testing.T) {
	f := newFixture(t, 7)
	first := f.buildWriteReplies(f.oldEpoch, 9, firstAttempt, savedResult)
	second := f.buildWriteReplies(f.oldEpoch, 20, firstAttempt, savedResult)
	for _, lastReply := range []writeReply{first[4], second[0]} {
		write := f.startWrite(t, first[:4]...)
		handleWriteReplies(t, write, second[3:]...)
		require.Nil(t, write.GetOutcome())
		handleWriteReplies(t, write, lastReply)
		f.requireSaved(t, write)
	}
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
	fuzz.Add(wire.Encode(replies[0].WriteReply))
	fuzz.Fuzz(func(t *testing.T, encoded []byte) {
		message := &wire.WriteReply{}
		if message.UnmarshalVT(encoded) != nil {
			return
		}
		write := f.startWrite(t, replies[1:3]...)
		_, _ = write.HandleReply(0, f.oldEpoch, message)
		handleWriteReplies(t, write, replies[3])
		f.requireSaved(t, write)
	})
}
