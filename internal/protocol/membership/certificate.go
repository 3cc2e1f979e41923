package membership

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/wire"
)

const ballotDomain wire.Domain = "ballot"

// Errors of the signature checks of an epoch.
var (
	ErrInvalidSignature = errors.New("signature is not valid under the member's active key")
	ErrDuplicateMember  = errors.New("a member signed twice")
	ErrTooFewSignatures = errors.New("fewer signatures than a quorum")
	ErrInvalidBallot    = errors.New("ballot is malformed or has the wrong phase or epoch")
)

// SignedMessage is one member's signature and the bytes that it covers.
type SignedMessage struct {
	Member    uint32
	Message   []byte
	Signature []byte
}

// VerifySignature checks one signature under the member's active or interim key in this epoch.
func (e *Epoch) VerifySignature(verifier *signature.Verifier, signed SignedMessage) error {
	return e.verifyUnderActiveKey(verifier.VerifyMemberSignature, signed)
}

// VerifyReceiptSignature is VerifySignature for one that goes into a new receipt, which other libraries verify too (W3).
func (e *Epoch) VerifyReceiptSignature(verifier *signature.Verifier, signed SignedMessage) error {
	return e.verifyUnderActiveKey(verifier.VerifyCofactorless, signed)
}

func (e *Epoch) verifyUnderActiveKey(verify func(publicKey, message, signature []byte) bool, signed SignedMessage) error {
	key, plainSignature, err := e.ResolveSigningKey(int(signed.Member), signed.Signature)
	if err != nil {
		return fmt.Errorf("%w: member=%d epoch=%d: %v", ErrInvalidSignature, signed.Member, e.Number, err)
	}
	if !verify(key, signed.Message, plainSignature) {
		return fmt.Errorf("%w: member=%d epoch=%d", ErrInvalidSignature, signed.Member, e.Number)
	}
	return nil
}

// VerifyQuorum verifies every quorum certificate (K5). It counts members, not keys, in exactly
// this epoch, and one invalid or repeated entry invalidates the whole certificate.
func (e *Epoch) VerifyQuorum(verifier *signature.Verifier, entries []SignedMessage) error {
	if len(entries) < e.GetQuorumSize() {
		return fmt.Errorf("%w: count=%d quorum=%d", ErrTooFewSignatures, len(entries), e.GetQuorumSize())
	}
	hasSigned := make(map[uint32]bool, e.GetMemberCount())
	for _, entry := range entries {
		if hasSigned[entry.Member] {
			return fmt.Errorf("%w: member=%d", ErrDuplicateMember, entry.Member)
		}
		hasSigned[entry.Member] = true
		if err := e.VerifySignature(verifier, entry); err != nil {
			return err
		}
	}
	return nil
}

// VerifySignatures is VerifyQuorum for signatures that all cover one message.
func (e *Epoch) VerifySignatures(verifier *signature.Verifier, message []byte, signatures []*wire.MemberSignature) error {
	entries := make([]SignedMessage, len(signatures))
	for index, entry := range signatures {
		entries[index] = SignedMessage{Member: entry.GetMember(), Message: message, Signature: entry.GetSignature()}
	}
	return e.VerifyQuorum(verifier, entries)
}

// BuildBallotBytes returns the bytes that a vote on ballot signs.
func BuildBallotBytes(clusterID wire.Digest, ballot *wire.Ballot) []byte {
	var buffer [40]byte
	fields := buffer[:0]
	for _, field := range []uint64{uint64(ballot.Phase), ballot.Epoch, ballot.View, ballot.Sequence, ballot.LockView} {
		fields = binary.BigEndian.AppendUint64(fields, field)
	}
	return wire.BuildSignedBytes(ballotDomain, clusterID, fields, ballot.Digest)
}

// SignBallot returns a member's vote on ballot.
func SignBallot(clusterID wire.Digest, member int, signer signature.Signer, ballot *wire.Ballot) *wire.Vote {
	return &wire.Vote{Ballot: ballot, Member: uint32(member), Signature: signer.Sign(BuildBallotBytes(clusterID, ballot))}
}

// CheckBallot checks that a ballot is well formed and has this phase and epoch.
func (e *Epoch) CheckBallot(ballot *wire.Ballot, phase wire.Phase) error {
	if ballot == nil || ballot.Phase != phase || ballot.Epoch != e.Number {
		return fmt.Errorf("%w: phase=%s epoch=%d, expected phase=%s epoch=%d", ErrInvalidBallot, ballot.GetPhase(), ballot.GetEpoch(), phase, e.Number)
	}
	namesBlock := len(ballot.Digest) == len(wire.Digest{}) && ballot.Sequence > e.ParentSequence
	isValid := namesBlock && ballot.LockView == 0
	if phase == wire.Phase_PHASE_VIEW_CHANGE {
		hasNoLock := len(ballot.Digest) == 0 && ballot.Sequence == 0 && ballot.LockView == 0
		isValid = hasNoLock || namesBlock && ballot.LockView < ballot.View
	}
	if !isValid {
		return fmt.Errorf("%w: view=%d sequence=%d lock_view=%d digest_length=%d", ErrInvalidBallot, ballot.View, ballot.Sequence, ballot.LockView, len(ballot.Digest))
	}
	return nil
}

// VerifyVote checks a vote's ballot and signature.
func (e *Epoch) VerifyVote(verifier *signature.Verifier, vote *wire.Vote, phase wire.Phase) error {
	if err := e.CheckBallot(vote.GetBallot(), phase); err != nil {
		return err
	}
	return e.VerifySignature(verifier, SignedMessage{Member: vote.Member, Message: BuildBallotBytes(e.ClusterID, vote.Ballot), Signature: vote.Signature})
}

// VerifyCertificate checks that a quorum of this epoch signed the certificate's ballot in phase.
func (e *Epoch) VerifyCertificate(verifier *signature.Verifier, certificate *wire.Certificate, phase wire.Phase) error {
	if err := e.CheckBallot(certificate.GetBallot(), phase); err != nil {
		return err
	}
	return e.VerifySignatures(verifier, BuildBallotBytes(e.ClusterID, certificate.Ballot), certificate.Signatures)
}
