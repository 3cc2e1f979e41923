// Package operation defines what clients and replicas both compute: key names, requests, blocks,
// result proofs and receipts.
package operation

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/signature"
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
)

// ErrInvalidRequest reports a request that is malformed or whose signature is wrong.
var ErrInvalidRequest = errors.New("invalid request")

var errWrongSignature = fmt.Errorf("%w: wrong signature", ErrInvalidRequest)

// Request is an immutable request with a valid signature. Nothing is known about its signer.
type Request struct {
	Body    *wire.RequestBody
	Encoded []byte
	// Digest covers the body and the signature, so it differs between attempts.
	Digest wire.Digest
}

// IsMembershipCommand reports whether the request needs a membership block (M1).
func (r *Request) IsMembershipCommand() bool { return len(r.Body.MembershipCommand) > 0 }

// SignRequest sets the format version, cluster ID and signer key of body, and signs it.
func SignRequest(clusterID wire.Digest, signer signature.Signer, body *wire.RequestBody) *Request {
	body.FormatVersion = wire.FormatVersion
	body.ClusterId = clusterID[:]
	body.SignerKey = signer.GetPublicKey()
	message := &wire.Request{Body: wire.Encode(body)}
	bodyDigest := wire.ComputeDigest(requestBodyDomain, message.Body)
	message.Signature = signer.Sign(wire.BuildSignedBytes(requestDomain, clusterID, bodyDigest[:]))
	return &Request{Body: body, Encoded: wire.Encode(message), Digest: wire.ComputeDigest(requestDomain, bodyDigest[:], message.Signature)}
}

// DecodeRequest decodes a request and verifies its signature. The result aliases encoded.
func DecodeRequest(encoded []byte, clusterID wire.Digest, verifier *signature.Verifier) (*Request, error) {
	decoded := DecodeRequests([][]byte{encoded}, clusterID, verifier)[0]
	return decoded.Request, decoded.Err
}

// PeekSignerChain returns the chain of an encoded request, or nil. It verifies nothing.
func PeekSignerChain(encoded []byte) *wire.CertificateChain {
	var message wire.Request
	var body wire.RequestBody
	if message.UnmarshalVTUnsafe(encoded) != nil || body.UnmarshalVTUnsafe(message.Body) != nil {
		return nil
	}
	return body.SignerChain
}

// DecodedRequest holds a request, or the reason why it is invalid.
type DecodedRequest struct {
	Request *Request
	Err     error
}

// DecodeRequests is DecodeRequest for each entry of encoded. It verifies the signatures together.
func DecodeRequests(encoded [][]byte, clusterID wire.Digest, verifier *signature.Verifier) []DecodedRequest {
	return decodeRequests(encoded, clusterID, verifier.FindInvalid)
}

// verifyFunc returns the indexes of the invalid entries.
type verifyFunc func(entries []signature.Entry) []int

func decodeRequests(encoded [][]byte, clusterID wire.Digest, findInvalid verifyFunc) []DecodedRequest {
	requests, entries := make([]DecodedRequest, len(encoded)), make([]signature.Entry, len(encoded))
	for index := range encoded {
		requests[index].Request, requests[index].Err = parseRequest(encoded[index], clusterID, &entries[index])
	}
	for _, index := range findInvalid(entries) {
		requests[index] = DecodedRequest{Err: cmp.Or(requests[index].Err, errWrongSignature)}
	}
	return requests
}

// parseRequest leaves the verification of the signature, which it stores in entry, to the caller.
func parseRequest(encoded []byte, clusterID wire.Digest, entry *signature.Entry) (*Request, error) {
	if len(encoded) > wire.MaxRequestBytes {
		return nil, fmt.Errorf("%w: %d bytes, limit %d", ErrInvalidRequest, len(encoded), wire.MaxRequestBytes)
	}
	var message wire.Request
	if err := message.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	// Without this check a relay could pad a request and keep its digest.
	if canonical := (wire.Request{Body: message.Body, Signature: message.Signature}); canonical.SizeVT() != len(encoded) {
		return nil, fmt.Errorf("%w: bytes outside the body and signature", ErrInvalidRequest)
	}
	body := &wire.RequestBody{}
	if err := wire.DecodeVersioned(message.Body, body); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	switch {
	case !bytes.Equal(body.ClusterId, clusterID[:]):
		return nil, fmt.Errorf("%w: it is for another cluster", ErrInvalidRequest)
	case len(body.SessionId) != SessionIDSize:
		return nil, fmt.Errorf("%w: session_id has %d bytes, expected %d", ErrInvalidRequest, len(body.SessionId), SessionIDSize)
	case (len(body.Transaction) == 0) == (len(body.MembershipCommand) == 0):
		return nil, fmt.Errorf("%w: expected exactly one of transaction and membership_command", ErrInvalidRequest)
	}
	bodyDigest := wire.ComputeDigest(requestBodyDomain, message.Body)
	*entry = signature.Entry{PublicKey: body.SignerKey, Message: wire.BuildSignedBytes(requestDomain, clusterID, bodyDigest[:]), Signature: message.Signature}
	return &Request{Body: body, Encoded: encoded, Digest: wire.ComputeDigest(requestDomain, bodyDigest[:], message.Signature)}, nil
}

// BuildStandbyProofBytes returns what a standby key signs to prove possession in the INSTALL-KEYS
// command that activeKey signs (M5).
func BuildStandbyProofBytes(clusterID wire.Digest, activeKey []byte) []byte {
	return wire.BuildSignedBytes(standbyDomain, clusterID, activeKey)
}
