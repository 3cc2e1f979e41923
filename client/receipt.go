package client

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// MaxReceiptFileBytes bounds a receipt file. It holds the whole request, and the epoch, member list and certificates
// that arrive in one reply. The factor covers base64, indentation, the proof and the signatures.
const MaxReceiptFileBytes = 2 * (wire.MaxRequestBytes + wire.MaxReplicaMessageBytes)

// Receipt holds a quorum's signatures on the outcome of one request. It is immutable.
type Receipt struct {
	outcome connpool.WriteOutcome
}

// ReceiptInfo is what a receipt proves. Digests and keys are in hexadecimal.
type ReceiptInfo struct {
	Epoch       uint64 `json:"epoch"`
	EpochDigest string `json:"epoch_digest"`
	// Sequence and Index are the signed block, and the request's index in it.
	Sequence uint64 `json:"sequence"`
	Index    uint32 `json:"index"`
	// RecordedSequence and RecordedIndex are where the request took effect. They are earlier than
	// Sequence and Index if it was sent more than once.
	RecordedSequence uint64 `json:"recorded_sequence"`
	RecordedIndex    uint32 `json:"recorded_index"`
	BlockDigest      string `json:"block_digest"`
	RequestDigest    string `json:"request_digest"`
	// Outcome is "ok", or the reason for a rejection, such as "conflict".
	Outcome string `json:"outcome"`
	// Keys are those that the request puts or deletes. If it succeeded, Versions holds their
	// versions afterwards.
	Keys     []string        `json:"keys"`
	Versions []uint64        `json:"versions"`
	Signers  []ReceiptSigner `json:"signers"`
	// UndatedSigners is set by VerifyReceiptFile to the companies whose certificates name no epoch, like those of
	// v0.3.0 and earlier. Their keys can be from any time, unless Session.CheckReceiptEpoch succeeds.
	UndatedSigners []string `json:"undated_signers,omitempty"`
}

// ReceiptSigner is a member that signed a receipt.
type ReceiptSigner struct {
	Company   string `json:"company"`
	PublicKey string `json:"public_key"`
}

// receiptFile has no readable summary, which a reader could mistake for verified content.
type receiptFile struct {
	FormatVersion uint32 `json:"format_version"`
	Receipt       []byte `json:"receipt"` // An encoded wire.Receipt.
	// Request is an encoded wire.Request, unless the write shared a frame and FramedWrite holds it.
	Request     []byte `json:"request,omitempty"`
	FramedWrite []byte `json:"framed_write,omitempty"` // An encoded wire.FramedWrite.
	MemberList  []byte `json:"member_list"`            // The encoded wire.MemberList of the receipt's epoch.
	// SignerChains holds the DER certificates behind each signature, in the receipt's order.
	SignerChains [][][]byte `json:"signer_chains"`
}

// GetInfo describes the receipt.
func (r *Receipt) GetInfo() ReceiptInfo {
	return describeReceipt(r.buildMessage(), r.outcome.Epoch, r.outcome.Result, r.outcome.Request.Writes[r.outcome.Index].Body)
}

func (r *Receipt) buildMessage() *wire.Receipt { return r.outcome.BuildReceipt(r.outcome.Index) }

func describeReceipt(receipt *wire.Receipt, epoch *membership.Epoch, result *wire.Result, write *wire.RequestBody) ReceiptInfo {
	proof := receipt.Proof
	info := ReceiptInfo{
		Epoch: epoch.Number, EpochDigest: epoch.Digest.String(),
		Sequence: proof.Executed.Sequence, Index: proof.Index, RecordedSequence: result.Sequence, RecordedIndex: result.Index,
		BlockDigest: hex.EncodeToString(proof.Executed.BlockDigest), RequestDigest: hex.EncodeToString(proof.RequestDigest),
		Outcome: strings.ToLower(strings.TrimPrefix(result.Code.String(), "CODE_")),
	}
	for _, signed := range receipt.Signatures {
		member := int(signed.Member)
		publicKey, _, _ := epoch.ResolveSigningKey(member, signed.Signature) // The signatures are verified.
		info.Signers = append(info.Signers, ReceiptSigner{Company: epoch.Members[member].Name, PublicKey: hex.EncodeToString(publicKey)})
	}
	var transaction wire.Transaction
	if wire.DecodeBounded(write.Transaction, &transaction) != nil {
		return info // The replicas rejected it as invalid.
	}
	for index, step := range transaction.Operations {
		if key := step.GetPut().GetKey() + step.GetDelete().GetKey(); key != "" {
			info.Keys = append(info.Keys, strings.Clone(key))
			if result.Code == wire.Code_CODE_OK && index < len(result.Operations) {
				info.Versions = append(info.Versions, result.Operations[index].Version)
			}
		}
	}
	return info
}

// Verify checks the receipt's proof and signatures again, without any cache.
func (r *Receipt) Verify(trust *Trust) error {
	_, _, err := trust.verifyReceipt(r.buildMessage(), r.outcome.Epoch.MemberList.Encoded)
	return err
}

// verifyReceipt accepts the trusted member list and its predecessors.
func (t *Trust) verifyReceipt(receipt *wire.Receipt, memberList []byte) (*wire.Result, *membership.Epoch, error) {
	members, err := t.getMembers().DecodeIncludedList(memberList)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrInvalidReceipt, err)
	}
	return operation.VerifyReceipt(receipt, t.clusterID, members, nil)
}

// MarshalBinary returns the signed part of the receipt as a protobuf message. Use
// Session.MarshalReceipt for a file that verifies by itself.
func (r *Receipt) MarshalBinary() ([]byte, error) { return r.buildMessage().MarshalVT() }

// MarshalReceipt returns a receipt file for VerifyReceiptFile. It reads the signers' certificates
// from the cluster. The file holds key names and ciphertext, but no plaintext.
func (s *Session) MarshalReceipt(ctx context.Context, receipt *Receipt) ([]byte, error) {
	if receipt == nil || receipt.outcome.WriteOutcome == nil {
		return nil, fmt.Errorf("%w: the write has no receipt", ErrInvalid)
	}
	outcome := receipt.outcome
	record, err := s.readEpoch(ctx, &wire.EpochQuery{Number: &outcome.Epoch.Number, IncludeCertificates: true})
	if err != nil {
		return nil, err
	}
	if record.Digest != outcome.Epoch.Digest || len(record.certificates) != record.GetMemberCount() {
		return nil, fmt.Errorf("%w: epoch %d is not in this cluster's epoch chain", ErrInvalidReceipt, outcome.Epoch.Number)
	}
	file := receiptFile{FormatVersion: wire.FormatVersion, Receipt: wire.Encode(receipt.buildMessage()), MemberList: outcome.Epoch.MemberList.Encoded}
	if outcome.Request.IsFrame() {
		file.FramedWrite = wire.Encode(outcome.Request.BuildFramedWrite(outcome.Index))
	} else {
		file.Request = outcome.Request.Encoded
	}
	for _, signed := range outcome.Signatures {
		file.SignerChains = append(file.SignerChains, record.certificates[signed.Member].GetActiveChain().GetCertificates())
	}
	content, err := json.MarshalIndent(file, "", "  ")
	return append(content, '\n'), err
}

// VerifyReceiptFile checks offline that certified signing keys of a quorum of members signed the
// recorded outcome of the file's request, and that none of those keys was retired before another was
// requested. It cannot know whether they were still in force at the time; Session.CheckReceiptEpoch does.
func VerifyReceiptFile(trust *Trust, content []byte) (ReceiptInfo, error) {
	file, message, err := decodeReceiptFile(content)
	if err != nil {
		return ReceiptInfo{}, fmt.Errorf("%w: %w", ErrInvalidReceipt, err)
	}
	result, epoch, err := trust.verifyReceipt(message, file.MemberList)
	if err != nil {
		return ReceiptInfo{}, err
	}
	chains := make([]*wire.CertificateChain, len(file.SignerChains))
	for index, certificates := range file.SignerChains {
		chains[index] = &wire.CertificateChain{Certificates: certificates}
	}
	if err := operation.VerifyReceiptSigners(message, epoch, chains); err != nil {
		return ReceiptInfo{}, err
	}
	write, err := file.verifyWrite(trust.clusterID)
	switch {
	case err != nil:
		return ReceiptInfo{}, fmt.Errorf("%w: %w", ErrInvalidReceipt, err)
	case !bytes.Equal(write.Digest[:], message.Proof.RequestDigest):
		return ReceiptInfo{}, fmt.Errorf("%w: the signatures cover another request", ErrInvalidReceipt)
	case !result.IsRecorded:
		return ReceiptInfo{}, fmt.Errorf("%w: code=%s is not a recorded outcome", ErrInvalidReceipt, result.Code)
	}
	info := describeReceipt(message, epoch, result, write.Body)
	info.UndatedSigners = operation.ListUndatedSigners(message.Signatures, epoch, chains)
	return info, nil
}

// verifyWrite checks the signatures by which the write's signer authorized it.
func (f *receiptFile) verifyWrite(clusterID wire.Digest) (operation.Write, error) {
	if len(f.Request) == 0 {
		var framed wire.FramedWrite
		if err := wire.DecodeBounded(f.FramedWrite, &framed); err != nil {
			return operation.Write{}, err
		}
		return operation.VerifyFramedWrite(&framed, clusterID)
	}
	request, err := operation.DecodeRequest(f.Request, clusterID, nil)
	if err != nil {
		return operation.Write{}, err
	}
	if request.IsFrame() || len(f.FramedWrite) > 0 {
		return operation.Write{}, errors.New("expected exactly one write")
	}
	return request.Writes[0], nil
}

func decodeReceiptFile(content []byte) (*receiptFile, *wire.Receipt, error) {
	if len(content) > MaxReceiptFileBytes {
		return nil, nil, fmt.Errorf("%d bytes, limit %d", len(content), MaxReceiptFileBytes)
	}
	file, message := &receiptFile{}, &wire.Receipt{}
	if err := json.Unmarshal(content, file); err != nil {
		return nil, nil, err
	}
	if file.FormatVersion != wire.FormatVersion {
		return nil, nil, fmt.Errorf("%w: got %d, expected %d", wire.ErrFormatVersion, file.FormatVersion, wire.FormatVersion)
	}
	return file, message, wire.DecodeBounded(file.Receipt, message)
}

// CheckReceiptEpoch confirms by verified reads that a receipt's epoch is in the cluster's epoch
// chain, and was in force at the receipt's sequence number.
func (s *Session) CheckReceiptEpoch(ctx context.Context, info ReceiptInfo) error {
	record, err := s.readEpoch(ctx, &wire.EpochQuery{Number: &info.Epoch})
	if errors.Is(err, ErrNotFound) || err == nil && record.Digest.String() != info.EpochDigest {
		return fmt.Errorf("%w: epoch %d is not in this cluster's epoch chain", ErrInvalidReceipt, info.Epoch)
	}
	if err != nil {
		return err
	}
	nextNumber := info.Epoch + 1
	next, err := s.readEpoch(ctx, &wire.EpochQuery{Number: &nextNumber})
	switch {
	case errors.Is(err, ErrNotFound):
		return nil
	case err == nil && info.Sequence > next.ParentSequence:
		return fmt.Errorf("%w: sequence=%d, but epoch %d ended at %d", ErrInvalidReceipt, info.Sequence, info.Epoch, next.ParentSequence)
	}
	return err
}
