package quorum

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/signature"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxStatementsPerMember bounds what one member can make a Write retain. A correct member sends
// more than one statement only if the request was ordered more than once.
const maxStatementsPerMember = 4

// WriteReply is a member's statement that it executed a request (W3).
type WriteReply struct {
	// Member holds the other end of the bound channel on which the reply arrived.
	Member int
	// Epoch is the record that Proof names, or nil if the member has not sent it.
	Epoch     *membership.Epoch
	Proof     *wire.ResultProof
	Signature []byte
}

// WriteOutcome is a receipt and the result that it proves.
type WriteOutcome struct {
	Receipt *wire.Receipt
	Epoch   *membership.Epoch
	// Result is definite only if Result.IsRecorded (W5).
	Result *wire.Result
}

type writeStatement struct {
	WriteReply
	isVerified bool
}

// Write collects the receipt for one request, over all its attempts (W4). Refusals play no part in
// it, so f members cannot fail a request (W5).
type Write struct {
	clusterID  wire.Digest
	memberList *membership.MemberList
	verifier   *signature.Verifier
	attempts   []wire.Digest
	statements []writeStatement
	outcome    *WriteOutcome
	// lastProof is the latest valid proof, and provenResult its result. Correct members repeat it.
	lastProof    *wire.ResultProof
	provenResult *wire.Result
}

// NewWrite returns a Write with no attempt. verifier may be nil.
func NewWrite(clusterID wire.Digest, memberList *membership.MemberList, verifier *signature.Verifier) *Write {
	return &Write{clusterID: clusterID, memberList: memberList, verifier: verifier, statements: make([]writeStatement, 0, memberList.GetMemberCount())}
}

// AddAttempt accepts replies for the request with this digest, besides those for earlier attempts.
// It discards an outcome that is not recorded, together with the attempt that led to it.
func (w *Write) AddAttempt(requestDigest wire.Digest) {
	if w.outcome != nil && !w.outcome.Result.IsRecorded {
		discarded := wire.Digest(w.outcome.Receipt.Proof.RequestDigest)
		w.attempts = slices.DeleteFunc(w.attempts, func(attempt wire.Digest) bool { return attempt == discarded })
		w.outcome = nil
	}
	w.attempts = append(w.attempts, requestDigest)
}

// GetOutcome returns the outcome, or nil until there is a receipt.
func (w *Write) GetOutcome() *WriteOutcome { return w.outcome }

// GetRepliedMembers returns the members that have stated that they executed this attempt.
func (w *Write) GetRepliedMembers(requestDigest wire.Digest) MemberSet {
	var members MemberSet
	for _, statement := range w.statements {
		if bytes.Equal(statement.Proof.RequestDigest, requestDigest[:]) {
			members.Add(statement.Member)
		}
	}
	return members
}

// HandleReply counts a reply and retains it. Signatures are verified only once q replies match, so
// an error may concern an earlier reply, which no longer counts.
func (w *Write) HandleReply(reply WriteReply) error {
	if w.outcome != nil {
		return nil
	}
	if err := w.checkReply(reply); err != nil {
		return fmt.Errorf("member=%d: %w", reply.Member, err)
	}
	w.addStatement(reply)
	matchCount := 0
	for _, statement := range w.statements {
		if isSameExecution(statement.Proof, reply.Proof) {
			matchCount++
		}
	}
	if matchCount < w.memberList.GetQuorumSize() {
		return nil
	}
	signatures, err := w.verifySignatures(reply)
	if err != nil {
		return err
	}
	// Copy only verified fields: the last reply may carry others, such as unknown protobuf fields.
	proof, executed := reply.Proof, reply.Proof.Executed
	w.outcome = &WriteOutcome{Epoch: reply.Epoch, Result: w.provenResult, Receipt: &wire.Receipt{
		FormatVersion: wire.FormatVersion,
		Epoch:         reply.Epoch.Encoded,
		Signatures:    signatures,
		Proof: &wire.ResultProof{
			RequestDigest: proof.RequestDigest, Result: proof.Result, Index: proof.Index, MerklePath: proof.MerklePath,
			Executed: &wire.Executed{
				EpochDigest: executed.EpochDigest, Sequence: executed.Sequence, BlockDigest: executed.BlockDigest,
				ResultRoot: executed.ResultRoot, ResultCount: executed.ResultCount,
			},
		},
	}}
	return nil
}

func (w *Write) checkReply(reply WriteReply) error {
	if w.lastProof == nil || !w.lastProof.EqualVT(reply.Proof) {
		result, err := operation.VerifyResultProof(reply.Proof)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrMalformedReply, err)
		}
		w.lastProof, w.provenResult = reply.Proof, result
	}
	if !slices.Contains(w.attempts, wire.Digest(reply.Proof.RequestDigest)) {
		return fmt.Errorf("%w: request_digest=%x is no attempt of this write", ErrMalformedReply, reply.Proof.RequestDigest)
	}
	if err := checkEpoch(w.memberList, reply.Epoch, reply.Proof.Executed.EpochDigest); err != nil {
		return err
	}
	if !w.memberList.IsVoter(reply.Member) {
		return fmt.Errorf("%w: the member does not vote", ErrInactiveKey)
	}
	return nil
}

// addStatement keeps one statement per member and execution, so that no member counts twice.
func (w *Write) addStatement(reply WriteReply) {
	oldestIndex, statementCount := -1, 0
	for index, statement := range w.statements {
		if statement.Member != reply.Member {
			continue
		}
		if isSameExecution(statement.Proof, reply.Proof) {
			w.statements[index] = writeStatement{WriteReply: reply}
			return
		}
		if statementCount++; oldestIndex < 0 {
			oldestIndex = index
		}
	}
	if statementCount == maxStatementsPerMember {
		w.statements = slices.Delete(w.statements, oldestIndex, oldestIndex+1)
	}
	w.statements = append(w.statements, writeStatement{WriteReply: reply})
}

// verifySignatures returns the signatures of the statements that match reply, or deletes the first
// statement whose signature is invalid.
func (w *Write) verifySignatures(reply WriteReply) ([]*wire.MemberSignature, error) {
	message := operation.BuildExecutedBytes(w.clusterID, reply.Proof.Executed)
	signatures := make([]*wire.MemberSignature, 0, w.memberList.GetQuorumSize())
	for index := range w.statements {
		statement := &w.statements[index]
		if !isSameExecution(statement.Proof, reply.Proof) {
			continue
		}
		signed := membership.SignedMessage{Member: uint32(statement.Member), Message: message, Signature: statement.Signature}
		if !statement.isVerified {
			if err := reply.Epoch.VerifySignature(w.verifier, signed); err != nil {
				w.statements = slices.Delete(w.statements, index, index+1)
				return nil, err
			}
			statement.isVerified = true
		}
		signatures = append(signatures, &wire.MemberSignature{Member: signed.Member, Signature: signed.Signature})
	}
	return signatures, nil
}

// isSameExecution compares two verified proofs. The root and the index determine the result.
func isSameExecution(a, b *wire.ResultProof) bool {
	return a.Index == b.Index && bytes.Equal(a.RequestDigest, b.RequestDigest) &&
		a.Executed.Sequence == b.Executed.Sequence && a.Executed.ResultCount == b.Executed.ResultCount &&
		bytes.Equal(a.Executed.EpochDigest, b.Executed.EpochDigest) &&
		bytes.Equal(a.Executed.BlockDigest, b.Executed.BlockDigest) &&
		bytes.Equal(a.Executed.ResultRoot, b.Executed.ResultRoot)
}
