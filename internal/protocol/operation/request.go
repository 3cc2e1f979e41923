// Package operation defines what clients and replicas both compute: key names, requests, blocks,
// result proofs and receipts.
package operation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	requestBodyDomain wire.Domain = "request-body"
	requestDomain     wire.Domain = "request"
	standbyDomain     wire.Domain = "standby-key"

	// SessionIDSize is the length of a session ID.
	SessionIDSize = 16
	// MaxDeadlineDistance is how far ahead a request's deadline may lie (W1).
	MaxDeadlineDistance = 5 * time.Minute

	// minSignedWriteBytes is less than a key, a signature and a session ID take. Committed blocks are decoded
	// without verifying signatures, so this is what bounds the number of decoded bodies in a LogResponse.
	minSignedWriteBytes = 96
)

// ErrInvalidRequest reports a request that is malformed or whose signature is wrong.
var ErrInvalidRequest = errors.New("invalid request")

var requestBodyField = (&wire.Request{}).ProtoReflect().Descriptor().Fields().ByName("body").Number()

var errWrongSignature = fmt.Errorf("%w: wrong signature", ErrInvalidRequest)

// Write is what executes and gets a result.
type Write struct {
	Body *wire.RequestBody
	// Digest differs between attempts.
	Digest wire.Digest
}

// Request is an immutable write or frame of writes. Nothing is known about its signers.
type Request struct {
	// Body is that of the first write.
	Body    *wire.RequestBody
	Writes  []Write
	Encoded []byte
	// Digest covers the writes and the signature. Except in a frame, it is the digest of the write.
	Digest wire.Digest
}

func newSingleRequest(body *wire.RequestBody, encoded []byte, digest wire.Digest) *Request {
	parts := &struct { // One allocation for both.
		Request
		writes [1]Write
	}{writes: [1]Write{{Body: body, Digest: digest}}}
	parts.Request = Request{Body: body, Writes: parts.writes[:], Encoded: encoded, Digest: digest}
	return &parts.Request
}

// IsFrame reports whether a host signed the request for its sessions.
func (r *Request) IsFrame() bool { return len(r.Writes) > 1 }

// IsMembershipCommand reports whether the request needs a membership block (M1).
func (r *Request) IsMembershipCommand() bool { return len(r.Body.MembershipCommand) > 0 }

// SignRequest sets the format version, cluster ID and signer key of body, and signs it.
func SignRequest(clusterID wire.Digest, signer signature.Signer, body *wire.RequestBody) *Request {
	body.FormatVersion = wire.FormatVersion
	body.ClusterId = clusterID[:]
	body.SignerKey = signer.GetPublicKey()
	// The body is the request's first field. It may be large, so it is encoded where it stays.
	bodyBytes := body.SizeVT()
	encoded := protowire.AppendTag(make([]byte, 0, bodyBytes+minSignedWriteBytes), requestBodyField, protowire.BytesType)
	encoded = wire.AppendEncoded(protowire.AppendVarint(encoded, uint64(bodyBytes)), body, bodyBytes)
	bodyDigest := wire.ComputeDigest(requestBodyDomain, encoded[len(encoded)-bodyBytes:])
	message := &wire.Request{Signature: signer.Sign(wire.BuildSignedBytes(requestDomain, clusterID, bodyDigest[:]))}
	return newSingleRequest(body, wire.AppendEncoded(encoded, message, message.SizeVT()), wire.ComputeDigest(requestDomain, bodyDigest[:], message.Signature))
}

// DecodeRequest decodes a request and verifies its signature. The result aliases encoded.
func DecodeRequest(encoded []byte, clusterID wire.Digest, verifier *signature.Verifier) (*Request, error) {
	decoded := DecodeRequests([][]byte{encoded}, clusterID, verifier)[0]
	return decoded.Request, decoded.Err
}

// UnverifiedRequest is a well-formed request and the signatures that it depends on.
type UnverifiedRequest struct {
	Request    *Request
	Signatures []signature.Entry
}

// ParseRequest is DecodeRequest without the verification.
func ParseRequest(encoded []byte, clusterID wire.Digest) (UnverifiedRequest, error) {
	request, entries, err := parseRequest(encoded, clusterID, nil, rules.Current)
	if err != nil {
		return UnverifiedRequest{}, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	return UnverifiedRequest{Request: request, Signatures: entries}, nil
}

// VerifySignatures completes what ParseRequest began.
func (u UnverifiedRequest) VerifySignatures(verifier *signature.Verifier) error {
	if verifier.FindInvalid(u.Signatures) != nil {
		return errWrongSignature
	}
	return nil
}

// DecodedRequest holds a request, or the reason why it is invalid.
type DecodedRequest struct {
	Request *Request
	Err     error
}

// DecodeRequests is DecodeRequest for each entry of encoded. It verifies the signatures together.
func DecodeRequests(encoded [][]byte, clusterID wire.Digest, verifier *signature.Verifier) []DecodedRequest {
	requests, entries := make([]DecodedRequest, len(encoded)), make([]signature.Entry, 0, len(encoded))
	entryEnds := make([]int, len(encoded))
	for index := range encoded {
		request, extended, err := parseRequest(encoded[index], clusterID, entries, rules.Current)
		if err != nil {
			requests[index].Err = fmt.Errorf("%w: %w", ErrInvalidRequest, err)
		} else {
			requests[index].Request, entries = request, extended
		}
		entryEnds[index] = len(entries)
	}
	for _, entryIndex := range verifier.FindInvalid(entries) {
		index, _ := slices.BinarySearch(entryEnds, entryIndex+1)
		requests[index] = DecodedRequest{Err: errWrongSignature}
	}
	return requests
}

// parseRequest leaves the verification of the signatures, which it appends to entries, to the caller.
func parseRequest(encoded []byte, clusterID wire.Digest, entries []signature.Entry, revision rules.Revision) (*Request, []signature.Entry, error) {
	if len(encoded) > wire.MaxRequestBytes {
		return nil, nil, fmt.Errorf("%d bytes, limit %d", len(encoded), wire.MaxRequestBytes)
	}
	var message wire.Request
	if err := wire.DecodeBounded(encoded, &message); err != nil {
		return nil, nil, err
	}
	canonical := wire.Request{Body: message.Body, Signature: message.Signature}
	if len(message.Writes) > 0 {
		canonical.Writes, canonical.HostKey = message.Writes, message.HostKey
	}
	// Without this check a relay could pad a request and keep its digest.
	if canonical.SizeVT() != len(encoded) {
		return nil, nil, errors.New("bytes outside the writes and the signature")
	}
	if writeCount := max(1, len(message.Writes)); len(encoded) < writeCount*minSignedWriteBytes {
		return nil, nil, fmt.Errorf("%d bytes cannot hold %d signed writes", len(encoded), writeCount)
	}
	if len(message.Writes) > 0 {
		return parseFrame(encoded, &message, clusterID, entries)
	}
	body := &wire.RequestBody{}
	if err := decodeBody(message.Body, body, revision); err != nil {
		return nil, nil, err
	}
	if err := wire.CheckFormatVersion(body); err != nil {
		return nil, nil, err
	}
	switch {
	case !bytes.Equal(body.ClusterId, clusterID[:]):
		return nil, nil, errors.New("it is for another cluster")
	case len(body.SessionId) != SessionIDSize:
		return nil, nil, fmt.Errorf("session_id has %d bytes, expected %d", len(body.SessionId), SessionIDSize)
	case (len(body.Transaction) == 0) == (len(body.MembershipCommand) == 0):
		return nil, nil, errors.New("expected exactly one of transaction and membership_command")
	}
	bodyDigest := wire.ComputeDigest(requestBodyDomain, message.Body)
	entries = append(entries, signature.Entry{PublicKey: body.SignerKey, Message: wire.BuildSignedBytes(requestDomain, clusterID, bodyDigest[:]), Signature: message.Signature})
	return newSingleRequest(body, encoded, wire.ComputeDigest(requestDomain, bodyDigest[:], message.Signature)), entries, nil
}

// decodeBody shortens an overlong chain, which stays too long to be valid. A body lives as long as its
// block, and each empty certificate would take twelve times its encoding.
func decodeBody(encoded []byte, body *wire.RequestBody, revision rules.Revision) error {
	err := revision.Decode(encoded, body)
	if certificates := body.SignerChain.GetCertificates(); len(certificates) > wire.MaxChainLength {
		body.SignerChain.Certificates = slices.Clone(certificates[:wire.MaxChainLength+1])
	}
	return err
}

// BuildStandbyProofBytes returns what a standby key signs to prove possession in the INSTALL-KEYS
// command that activeKey signs (M5).
func BuildStandbyProofBytes(clusterID wire.Digest, activeKey []byte) []byte {
	return wire.BuildSignedBytes(standbyDomain, clusterID, activeKey)
}
