package quorum

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxStatementsPerMember bounds what one member can make a Write retain. A correct member sends
// more than one statement only if the request was ordered more than once.
const maxStatementsPerMember = 4

// WriteOutcome holds a quorum's signatures on the results of a request's writes. It is immutable.
type WriteOutcome struct {
	*operation.RequestResults
	Epoch      *membership.Epoch
	Signatures []*wire.MemberSignature
}

// BuildReceipt returns the receipt of the write at writeIndex.
func (o *WriteOutcome) BuildReceipt(writeIndex int) *wire.Receipt {
	return &wire.Receipt{FormatVersion: wire.FormatVersion, Epoch: o.Epoch.Encoded, Signatures: o.Signatures, Proof: o.BuildProof(writeIndex)}
}

type writeStatement struct {
	member     int
	results    *operation.RequestResults
	signature  []byte
	isVerified bool
}

// Write collects the receipt for one request (W3). Refusals play no part in it, so f members cannot
// fail a request (W5).
type Write struct {
	clusterID  wire.Digest
	memberList *membership.MemberList
	verifier   *signature.Verifier
	request    *operation.Request
	statements []writeStatement
	outcome    *WriteOutcome
	// lastProof is the latest valid proof, and provenResults its results. Correct members repeat it.
	lastProof     *wire.RangeProof
	provenResults *operation.RequestResults
}

// NewWrite returns a Write without replies. verifier may be nil.
func NewWrite(clusterID wire.Digest, memberList *membership.MemberList, verifier *signature.Verifier, request *operation.Request) *Write {
	return &Write{clusterID: clusterID, memberList: memberList, verifier: verifier, request: request, statements: make([]writeStatement, 0, memberList.GetMemberCount())}
}

// GetOutcome returns the outcome, or nil until there is a receipt. A result in it is definite only if
// it is recorded (W5).
func (w *Write) GetOutcome() *WriteOutcome { return w.outcome }

// HandleReply counts and retains a reply that arrived on member's bound channel. epoch is the record that
// it names, or nil. Signatures are verified only once q replies match, so an error may concern an earlier
// reply, which no longer counts. The member that it concerns is returned with it.
func (w *Write) HandleReply(member int, epoch *membership.Epoch, reply *wire.WriteReply) (rejectedMember int, err error) {
	if w.outcome != nil {
		return member, nil
	}
	if err := w.checkReply(member, epoch, reply.GetProof()); err != nil {
		return member, fmt.Errorf("member=%d: %w", member, err)
	}
	results := w.provenResults
	w.addStatement(writeStatement{member: member, results: results, signature: reply.Signature})
	matchCount := 0
	for _, statement := range w.statements {
		if isSameExecution(statement.results, results) {
			matchCount++
		}
	}
	if matchCount < w.memberList.GetQuorumSize() {
		return member, nil
	}
	return w.verifySignatures(epoch, results)
}

func (w *Write) checkReply(member int, epoch *membership.Epoch, proof *wire.RangeProof) error {
	if w.lastProof == nil || !w.lastProof.EqualVT(proof) {
		results, err := operation.VerifyRangeProof(w.request, proof)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrMalformedReply, err)
		}
		w.lastProof, w.provenResults = proof, results
	}
	if err := checkEpoch(w.memberList, epoch, proof.Executed.EpochDigest); err != nil {
		return err
	}
	if !w.memberList.IsVoter(member) {
		return fmt.Errorf("%w: the member does not vote", ErrInactiveKey)
	}
	return nil
}

// addStatement keeps one statement per member and execution, so that no member counts twice.
func (w *Write) addStatement(added writeStatement) {
	oldestIndex, statementCount := -1, 0
	for index, statement := range w.statements {
		if statement.member != added.member {
			continue
		}
		if isSameExecution(statement.results, added.results) {
			w.statements[index] = added
			return
		}
		if statementCount++; oldestIndex < 0 {
			oldestIndex = index
		}
	}
	if statementCount == maxStatementsPerMember {
		w.statements = slices.Delete(w.statements, oldestIndex, oldestIndex+1)
	}
	w.statements = append(w.statements, added)
}

// verifySignatures sets the outcome from the statements that match results, or deletes the first
// statement whose signature is invalid.
func (w *Write) verifySignatures(epoch *membership.Epoch, results *operation.RequestResults) (rejectedMember int, err error) {
	message := operation.BuildExecutedBytes(w.clusterID, results.Executed)
	signatures := make([]*wire.MemberSignature, 0, w.memberList.GetQuorumSize())
	for index := range w.statements {
		statement := &w.statements[index]
		if !isSameExecution(statement.results, results) {
			continue
		}
		signed := membership.SignedMessage{Member: uint32(statement.member), Message: message, Signature: statement.signature}
		if !statement.isVerified {
			if err := epoch.VerifyReceiptSignature(w.verifier, signed); err != nil {
				w.statements = slices.Delete(w.statements, index, index+1)
				return int(signed.Member), err
			}
			statement.isVerified = true
		}
		signatures = append(signatures, &wire.MemberSignature{Member: signed.Member, Signature: bytes.Clone(signed.Signature)})
	}
	// The caller may keep the outcome, which must not retain what a member has added to its reply.
	copied := *results
	copied.Executed, copied.Results = results.Executed.CloneVT(), make([][]byte, len(results.Results))
	for index, result := range results.Results {
		copied.Results[index] = bytes.Clone(result)
	}
	w.outcome = &WriteOutcome{RequestResults: &copied, Epoch: epoch, Signatures: signatures}
	return 0, nil
}

// isSameExecution compares two verified proofs. The root and the index determine the results.
func isSameExecution(first, second *operation.RequestResults) bool {
	a, b := first.Executed, second.Executed
	return first.FirstIndex == second.FirstIndex && a.Sequence == b.Sequence && a.ResultCount == b.ResultCount &&
		bytes.Equal(a.EpochDigest, b.EpochDigest) && bytes.Equal(a.BlockDigest, b.BlockDigest) && bytes.Equal(a.ResultRoot, b.ResultRoot)
}
