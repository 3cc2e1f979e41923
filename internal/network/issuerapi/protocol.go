// Package issuerapi calls a company's issuers, and defines the parts of the protocol that the caller
// and the issuer share. One connection carries concurrent calls, and every call can be repeated safely.
package issuerapi

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	callDomain       wire.Domain = "issuer-call"
	possessionDomain wire.Domain = "issuer-possession"
	tokenDomain      wire.Domain = "issuer-token"
	sessionDomain    wire.Domain = "issuer-session"

	// TokenPrefix starts every enrollment token, and lets secret scanners recognize one. A token is
	// the prefix, the company, a period, and the base64url form of a MAC and a payload.
	TokenPrefix = "heptad1."

	// MaxBatchSize bounds the entries of one call. Caller splits longer lists.
	MaxBatchSize = 128
	// MaxRequestBytes bounds an encoded IssuerRequest.
	MaxRequestBytes = 192 << 10
	// CallWindowBytes bounds the weights of a connection's calls in progress. An issuer reads no further request.
	CallWindowBytes = 2 * MaxRequestBytes
	// MaxConcurrentCallCount small calls fill the window.
	MaxConcurrentCallCount = 32
	// MaxAnonymousCallCount is the part of those that a caller lets logins and enrollments take. They can wait for an
	// identity provider, which must not delay running workloads (D4). It exceeds an agent's logins of one provider.
	MaxAnonymousCallCount = 28
	// MaxTokenBytes bounds an enrollment token.
	MaxTokenBytes = 512
	// MaxJWTBytes bounds the JWT of a login.
	MaxJWTBytes = 16 << 10
	// MaxTokenLifetime bounds how long the issuer must remember a spent token.
	MaxTokenLifetime = 30 * 24 * time.Hour

	// maxCallIDBytes is the encoded size of the largest IssuerRequest.CallId.
	maxCallIDBytes   = 1 + binary.MaxVarintLen64
	maxResponseBytes = MaxBatchSize * (wire.MaxChainLength*wire.MaxCertificateBytes + 64)
)

// Errors of calls. A wrap that the issuer cannot open yields envelope.ErrInvalidWrap.
var (
	ErrInvalid = errors.New("invalid issuer call")
	ErrDenied  = errors.New("denied by the issuer")
	// ErrUnknownToken reports an enrollment token of another issuer. It also matches ErrDenied.
	ErrUnknownToken = fmt.Errorf("%w: unknown enrollment token", ErrDenied)
	// ErrEmptyJWT reports a JWT whose file may be in the middle of a replacement. From LogIn it accompanies ErrDenied.
	ErrEmptyJWT = errors.New("the JWT is empty")
	// ErrWrongCluster reports an issuer with another genesis record, as around a restore. That is no verdict on the
	// caller, and ends when both have the new files, so it also matches ErrUnavailable.
	ErrWrongCluster = fmt.Errorf("%w: it serves another cluster", ErrUnavailable)
	// ErrUnknownSession reports a session that the issuer lacks on this connection. It also matches ErrUnavailable.
	ErrUnknownSession = fmt.Errorf("%w: unknown session", ErrUnavailable)
	ErrNotFound       = errors.New("data key not found")
	// ErrUnavailable reports that the issuer, or the cluster behind it, gave no answer. Retry later.
	ErrUnavailable = errors.New("issuer unavailable")
	// ErrUntrusted reports a server that is not the company's issuer.
	ErrUntrusted = errors.New("server is not the expected issuer")
)

var failureErrors = []struct {
	reason wire.IssuerFailure_Reason
	err    error
}{
	{wire.IssuerFailure_REASON_INVALID, ErrInvalid},
	{wire.IssuerFailure_REASON_UNKNOWN_TOKEN, ErrUnknownToken},
	{wire.IssuerFailure_REASON_WRONG_CLUSTER, ErrWrongCluster},
	{wire.IssuerFailure_REASON_UNKNOWN_SESSION, ErrUnknownSession},
	{wire.IssuerFailure_REASON_DENIED, ErrDenied},
	{wire.IssuerFailure_REASON_NOT_FOUND, ErrNotFound},
	{wire.IssuerFailure_REASON_INVALID_WRAP, envelope.ErrInvalidWrap},
	{wire.IssuerFailure_REASON_UNAVAILABLE, ErrUnavailable},
}

// EncodeFailure returns the message for an error. Any error not listed above means ErrUnavailable.
func EncodeFailure(err error) *wire.IssuerFailure {
	message := strings.ToValidUTF8(err.Error(), "?")
	for _, entry := range failureErrors {
		if errors.Is(err, entry.err) {
			return &wire.IssuerFailure{Reason: entry.reason, Message: strings.TrimPrefix(message, entry.err.Error()+": ")}
		}
	}
	return &wire.IssuerFailure{Reason: wire.IssuerFailure_REASON_UNAVAILABLE, Message: message}
}

func decodeFailure(failure *wire.IssuerFailure) error {
	if failure == nil {
		return nil
	}
	for _, entry := range failureErrors {
		if entry.reason == failure.Reason {
			return fmt.Errorf("%w: %s", entry.err, failure.Message)
		}
	}
	return fmt.Errorf("%w: %s", ErrUnavailable, failure.Message)
}

// ParseTokenCompany returns the name of the company whose issuer created token.
func ParseTokenCompany(token string) (string, error) {
	rest, hasPrefix := strings.CutPrefix(token, TokenPrefix)
	company, _, hasCompany := strings.Cut(rest, ".")
	if !hasPrefix || !hasCompany || len(token) > MaxTokenBytes {
		return "", fmt.Errorf("%w: an enrollment token has the form %sCOMPANY.SECRET", ErrInvalid, TokenPrefix)
	}
	return company, nil
}

// CheckJWTSize returns ErrDenied for a JWT of more than MaxJWTBytes.
func CheckJWTSize(size int) error {
	if size > MaxJWTBytes {
		return fmt.Errorf("%w: the JWT exceeds the limit of %d bytes", ErrDenied, MaxJWTBytes)
	}
	return nil
}

// ComputeCallWeight returns the part of CallWindowBytes that an encoded request of byteCount bytes takes.
func ComputeCallWeight(byteCount int) int64 {
	return int64(max(byteCount, CallWindowBytes/MaxConcurrentCallCount))
}

// Channel is what ties signatures to one connection of one cluster.
type Channel struct {
	clusterID     wire.Digest
	exporterValue []byte
}

// NewChannel returns the Channel of a connection.
func NewChannel(clusterID wire.Digest, connection *transport.Conn) Channel {
	return Channel{clusterID: clusterID, exporterValue: connection.GetExporterValue()}
}

// BuildCallBytes returns what the caller of an encoded IssuerCall signs.
func (c Channel) BuildCallBytes(call []byte) []byte {
	return wire.BuildSignedBytes(callDomain, c.clusterID, c.exporterValue, call)
}

// BindSessionName returns what identifies a session of this connection among those of all connections.
func (c Channel) BindSessionName(name []byte) wire.Digest {
	return wire.ComputeDigest(sessionDomain, c.exporterValue, name)
}

// BindToken replaces the MAC in an enrollment token with a proof of its knowledge that is valid on this connection
// only. A caller cannot see that the server's CA is revoked, so no server may learn the token.
func (c Channel) BindToken(token string) string {
	company, err := ParseTokenCompany(token)
	prefix := TokenPrefix + company + "."
	decoded, decodeErr := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(token, prefix))
	if err != nil || decodeErr != nil || len(decoded) < sha256.Size {
		return prefix
	}
	return prefix + base64.RawURLEncoding.EncodeToString(append(c.ComputeTokenProof(decoded[:sha256.Size]), decoded[sha256.Size:]...))
}

// ComputeTokenProof returns what BindToken puts in the place of tokenMAC.
func (c Channel) ComputeTokenProof(tokenMAC []byte) []byte {
	proof := hmac.New(sha256.New, tokenMAC)
	proof.Write(wire.BuildSignedBytes(tokenDomain, c.clusterID, c.exporterValue))
	return proof.Sum(nil)
}

// BuildPossessionBytes returns what a key signs in order to be certified.
func (c Channel) BuildPossessionBytes() []byte {
	return wire.BuildSignedBytes(possessionDomain, c.clusterID, c.exporterValue)
}
