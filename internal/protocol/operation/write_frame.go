package operation

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A frame is a Request with several writes under one signature, by their host's key (W1). Each write
// carries its signer's delegation to that key, so a frame is verified without any state.

const (
	delegationDomain  wire.Domain = "write-delegation"
	framedWriteDomain wire.Domain = "framed-write"
	writeFrameDomain  wire.Domain = "write-frame"
)

// Delegation lets a host key sign a workload's writes until its certificate expires.
type Delegation struct {
	SignerKey, Signature []byte
	NotAfterNs           int64
}

func buildDelegationBytes(clusterID wire.Digest, hostKey []byte, notAfterNs int64) []byte {
	return wire.BuildSignedBytes(delegationDomain, clusterID, binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(notAfterNs)), hostKey)
}

// SignDelegation takes the expiry of signer's certificate.
func SignDelegation(clusterID wire.Digest, signer signature.Signer, hostKey []byte, notAfter time.Time) Delegation {
	message := buildDelegationBytes(clusterID, hostKey, notAfter.UnixNano())
	return Delegation{SignerKey: signer.GetPublicKey(), Signature: signer.Sign(message), NotAfterNs: notAfter.UnixNano()}
}

// ApplyTo makes body a write for a frame of the delegate.
func (d *Delegation) ApplyTo(body *wire.RequestBody) {
	body.SignerKey, body.Delegation, body.DelegationNotAfterNs = d.SignerKey, d.Signature, d.NotAfterNs
}

// CanSign reports whether a write with this deadline can have been made during the delegation.
func (d *Delegation) CanSign(deadlineNs int64) bool {
	return deadlineNs >= 0 && deadlineNs-int64(MaxDeadlineDistance) <= d.NotAfterNs
}

func buildFrameBytes(clusterID wire.Digest, writeCount uint32, root []byte) []byte {
	return wire.BuildSignedBytes(writeFrameDomain, clusterID, binary.BigEndian.AppendUint32(make([]byte, 0, 4), writeCount), root)
}

func buildFrameTree(writes []Write) merkleRange {
	return buildMerkleTree(len(writes), func(index int) wire.Digest { return hashLeaf(writes[index].Digest[:], nil) })
}

func computeFrameDigest(signedBytes []byte, message *wire.Request) wire.Digest {
	return wire.ComputeDigest(writeFrameDomain, signedBytes, message.HostKey, message.Signature)
}

// SignFrame takes bodies with a delegation to host, within the limits of a frame.
func SignFrame(clusterID wire.Digest, host signature.Signer, bodies []*wire.RequestBody) *Request {
	message, writes := &wire.Request{HostKey: host.GetPublicKey(), Writes: make([][]byte, len(bodies))}, make([]Write, len(bodies))
	byteCount := 0
	for _, body := range bodies {
		byteCount += body.SizeVT()
	}
	buffer := make([]byte, 0, byteCount)
	for index, body := range bodies {
		start := len(buffer)
		buffer = wire.AppendEncoded(buffer, body, body.SizeVT())
		message.Writes[index] = buffer[start:]
		writes[index] = Write{Body: body, Digest: wire.ComputeDigest(framedWriteDomain, buffer[start:])}
	}
	tree := buildFrameTree(writes)
	signedBytes := buildFrameBytes(clusterID, uint32(len(writes)), tree.getRoot())
	message.Signature = host.Sign(signedBytes)
	return &Request{Body: bodies[0], Writes: writes, Encoded: wire.Encode(message), Digest: computeFrameDigest(signedBytes, message)}
}

// parseFrame appends the signatures that the frame depends on to entries.
func parseFrame(encoded []byte, message *wire.Request, clusterID wire.Digest, entries []signature.Entry) (*Request, []signature.Entry, error) {
	if len(message.Body) > 0 || len(message.Writes) < 2 || len(message.Writes) > wire.MaxFrameLength || len(encoded) > wire.MaxWriteFrameBytes {
		return nil, entries, fmt.Errorf("a frame of %d writes and %d bytes, expected 2 to %d writes, at most %d bytes and no body",
			len(message.Writes), len(encoded), wire.MaxFrameLength, wire.MaxWriteFrameBytes)
	}
	bodies, writes, operationCount := make([]wire.RequestBody, len(message.Writes)), make([]Write, len(message.Writes)), 0
	var delegation signature.Entry
	for index, encodedWrite := range message.Writes {
		body := &bodies[index]
		digest, err := parseFramedWrite(encodedWrite, message.HostKey, body)
		if err != nil {
			return nil, entries, fmt.Errorf("write_index=%d: %w", index, err)
		}
		writes[index], operationCount = Write{Body: body, Digest: digest}, operationCount+CountOperations(body.Transaction)
		if index == 0 || body.DelegationNotAfterNs != bodies[index-1].DelegationNotAfterNs {
			delegation = signature.Entry{Message: buildDelegationBytes(clusterID, message.HostKey, body.DelegationNotAfterNs)}
		}
		if index == 0 || !bytes.Equal(delegation.PublicKey, body.SignerKey) || !bytes.Equal(delegation.Signature, body.Delegation) {
			delegation.PublicKey, delegation.Signature = body.SignerKey, body.Delegation
			entries = append(entries, delegation)
		}
	}
	if operationCount > wire.MaxOperationCount {
		return nil, entries, fmt.Errorf("a frame of %d operations, limit %d", operationCount, wire.MaxOperationCount)
	}
	tree := buildFrameTree(writes)
	signedBytes := buildFrameBytes(clusterID, uint32(len(writes)), tree.getRoot())
	entries = append(entries, signature.Entry{PublicKey: message.HostKey, Message: signedBytes, Signature: message.Signature})
	return &Request{Body: &bodies[0], Writes: writes, Encoded: encoded, Digest: computeFrameDigest(signedBytes, message)}, entries, nil
}

func parseFramedWrite(encoded, hostKey []byte, body *wire.RequestBody) (wire.Digest, error) {
	if err := decodeBody(encoded, body, rules.Current); err != nil {
		return wire.Digest{}, err
	}
	delegation := Delegation{NotAfterNs: body.DelegationNotAfterNs}
	switch {
	case len(hostKey) != signature.Ed25519KeySize || len(body.SessionId) != SessionIDSize || len(body.SignerKey) == 0:
		return wire.Digest{}, fmt.Errorf("expected a signer_key, a host_key of %d bytes and a session_id of %d", signature.Ed25519KeySize, SessionIDSize)
	case len(body.Transaction) == 0 || len(body.MembershipCommand) > 0:
		return wire.Digest{}, fmt.Errorf("a transaction of %d bytes and a membership_command of %d, expected only a transaction", len(body.Transaction), len(body.MembershipCommand))
	case !delegation.CanSign(body.DeadlineNs):
		return wire.Digest{}, fmt.Errorf("deadline_ns=%d is outside a delegation that ends at %d", body.DeadlineNs, body.DelegationNotAfterNs)
	}
	return wire.ComputeDigest(framedWriteDomain, encoded), nil
}

// CountOperations returns the number of fields of an encoded Transaction, up to the first malformed one.
func CountOperations(transaction []byte) (count int) {
	for len(transaction) > 0 {
		_, _, length := protowire.ConsumeField(transaction)
		if length < 0 {
			break
		}
		transaction, count = transaction[length:], count+1
	}
	return count
}

// BuildFramedWrite separates one write from a frame. The result shows only digests of the other writes,
// which their random session IDs make unguessable.
func (r *Request) BuildFramedWrite(index int) *wire.FramedWrite {
	var message wire.Request
	_ = message.UnmarshalVTUnsafe(r.Encoded) // It was signed or decoded before.
	tree := buildFrameTree(r.Writes)
	return &wire.FramedWrite{
		Write: message.Writes[index], HostKey: message.HostKey, Signature: message.Signature,
		Index: uint32(index), WriteCount: uint32(len(r.Writes)), MerklePath: tree.getBoundary(index, 1),
	}
}

// VerifyFramedWrite checks the delegation, and that the host's signature covers the write.
func VerifyFramedWrite(framed *wire.FramedWrite, clusterID wire.Digest) (Write, error) {
	body := &wire.RequestBody{}
	digest, err := parseFramedWrite(framed.GetWrite(), framed.GetHostKey(), body)
	if err != nil {
		return Write{}, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	root, err := computeRootFromPath(hashLeaf(digest[:], nil), framed.Index, framed.WriteCount, framed.MerklePath)
	if err != nil {
		return Write{}, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	if !signature.Verify(framed.HostKey, buildFrameBytes(clusterID, framed.WriteCount, root), framed.Signature) ||
		!signature.Verify(body.SignerKey, buildDelegationBytes(clusterID, framed.HostKey, body.DelegationNotAfterNs), body.Delegation) {
		return Write{}, errWrongSignature
	}
	return Write{Body: body, Digest: digest}, nil
}
