package escrow

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	requestDomain          wire.Domain = "escrow-request"
	requestSignatureDomain wire.Domain = "escrow-request-signature"
	approvalDomain         wire.Domain = "escrow-approval"

	nonceBytes   = 16
	maxBodyBytes = 4 << 10
)

// RequestID is the start of a request's digest.
type RequestID [16]byte

// String returns the ID in hexadecimal.
func (id RequestID) String() string { return hex.EncodeToString(id[:]) }

// ParseRequestID is the inverse of RequestID.String.
func ParseRequestID(text string) (RequestID, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(RequestID{}) {
		return RequestID{}, fmt.Errorf("%w: the request ID %.80q is not 32 hexadecimal digits", ErrInvalid, text)
	}
	return RequestID(decoded), nil
}

// Body is a decoded wire.EscrowRequestBody.
type Body struct {
	*wire.EscrowRequestBody
	Digest wire.Digest
}

// GetID returns the request's ID.
func (b Body) GetID() RequestID { return RequestID(b.Digest[:]) }

// DecodeBody checks what does not depend on the state. The result aliases encoded.
func DecodeBody(encoded []byte) (Body, error) {
	body := &wire.EscrowRequestBody{}
	if len(encoded) > maxBodyBytes || wire.DecodeBounded(encoded, body) != nil {
		return Body{}, fmt.Errorf("%w: the request of %d bytes is malformed or too long", ErrInvalid, len(encoded))
	}
	if err := CheckReason(body.Reason); err != nil {
		return Body{}, err
	}
	isRelease := body.Action == wire.EscrowAction_ESCROW_ACTION_RELEASE
	isReplacement := body.Action == wire.EscrowAction_ESCROW_ACTION_REPLACE
	isKnown := isRelease || isReplacement || body.Action == wire.EscrowAction_ESCROW_ACTION_DESTROY
	hasDigests := len(body.ClusterId) == len(wire.Digest{}) && len(body.HeaderDigest) == len(wire.Digest{})
	hasOwnFields := isRelease == (len(body.PublicKey) > 0) && isReplacement == (len(body.ReplacementDigest) > 0)
	if !isKnown || !hasDigests || !hasOwnFields || len(body.Nonce) != nonceBytes {
		return Body{}, fmt.Errorf("%w: the request's fields do not match action=%d", ErrInvalid, body.Action)
	}
	return Body{EscrowRequestBody: body, Digest: wire.ComputeDigest(requestDomain, encoded)}, nil
}

// CheckReason returns ErrInvalid unless reason is one line of text. It refuses the characters that reorder text, since
// approvers decide by what they read. It uses no table that changes with Unicode's version.
func CheckReason(reason string) error {
	isForbidden := func(character rune) bool {
		isSeparatorOrOverride := character >= '\u2028' && character <= '\u202e'
		isIsolate := character >= '\u2066' && character <= '\u2069'
		return unicode.IsControl(character) || isSeparatorOrOverride || isIsolate
	}
	if strings.Trim(reason, " ") == "" || len(reason) > MaxReasonBytes {
		return fmt.Errorf("%w: the reason is blank or has more than %d bytes", ErrInvalid, MaxReasonBytes)
	}
	if !utf8.ValidString(reason) || strings.ContainsFunc(reason, isForbidden) {
		return fmt.Errorf("%w: the reason must be one line of UTF-8 without control characters", ErrInvalid)
	}
	return nil
}

// FormatAction returns "release", "replace" or "destroy".
func (b Body) FormatAction() string {
	return strings.ToLower(strings.TrimPrefix(b.Action.String(), "ESCROW_ACTION_"))
}

// SignApproval returns an operator's approval at now.
func (b Body) SignApproval(operator membership.Credential, now time.Time) *wire.EscrowOperation_Approval {
	signed := operator.Signer.Sign(b.buildApprovalBytes(now.UnixNano()))
	return &wire.EscrowOperation_Approval{
		Signature: &wire.SignedApproval{Chain: operator.Chain, Signature: signed}, SignedAtNs: now.UnixNano(),
	}
}

// VerifyRequest returns the requester, if signed is its signature and its certificate was valid at timeNs.
func (b Body) VerifyRequest(chains membership.ChainVerifier, signed *wire.SignedApproval, timeNs int64,
) (*membership.Identity, error) {
	return verifyOperator(chains, signed, b.Requester, b.buildRequestBytes(), timeNs)
}

// VerifyApproval returns the vote's operator, if the vote has its approval of this request. The caller checks the
// operator's company.
func (b Body) VerifyApproval(chains membership.ChainVerifier, vote *wire.EscrowVote) (*membership.Identity, error) {
	return verifyOperator(chains, vote.Approval, vote.Operator, b.buildApprovalBytes(vote.SignedAtNs), vote.LoggedAtNs)
}

func verifyOperator(
	chains membership.ChainVerifier, signed *wire.SignedApproval, id string, message []byte, timeNs int64,
) (*membership.Identity, error) {
	operator, err := chains.VerifyChain(signed.GetChain(), time.Unix(0, timeNs), pki.RoleOperator)
	if err != nil {
		return nil, fmt.Errorf("%w: the certificate of %.200q: %w", ErrInvalid, id, err)
	}
	if operator.ID != id || !signature.Verify(operator.PublicKey, message, signed.Signature) {
		return nil, fmt.Errorf("%w: %.200q has not signed this request", ErrInvalid, id)
	}
	return operator, nil
}

func (b Body) buildRequestBytes() []byte {
	return wire.BuildSignedBytes(requestSignatureDomain, wire.Digest(b.ClusterId), b.Digest[:])
}

func (b Body) buildApprovalBytes(signedAtNs int64) []byte {
	encodedTime := binary.BigEndian.AppendUint64(nil, uint64(signedAtNs))
	return wire.BuildSignedBytes(approvalDomain, wire.Digest(b.ClusterId), b.Digest[:], encodedTime)
}

// Request is a decoded wire.EscrowRequest.
type Request struct {
	Record *wire.EscrowRequest
	Body   Body
	Header Header
	// Replacement is set only in a replacement.
	Replacement Header
}

// Terms are what a requester chooses.
type Terms struct {
	ClusterID         wire.Digest
	Action            wire.EscrowAction
	Requester, Reason string
	ExpiresAt         time.Time
	// PublicKey is set in a release, and Replacement in a replacement.
	PublicKey   []byte
	Replacement *wire.EscrowVersion
}

// BuildRequest returns a signed request that concerns secret, and the operation that files it.
func BuildRequest(random io.Reader, secret Secret, terms Terms, requester membership.Credential,
) (Request, *wire.EscrowOperation, error) {
	body := &wire.EscrowRequestBody{
		ClusterId: terms.ClusterID[:], Action: terms.Action, Name: secret.Header.Name, HeaderDigest: secret.Header.Digest[:],
		Requester: terms.Requester, Reason: terms.Reason, ExpiresAtNs: terms.ExpiresAt.UnixNano(),
		PublicKey: terms.PublicKey, Nonce: make([]byte, nonceBytes),
	}
	if _, err := io.ReadFull(random, body.Nonce); err != nil {
		return Request{}, nil, fmt.Errorf("generate a nonce: %w", err)
	}
	if terms.Replacement != nil {
		digest := ComputeHeaderDigest(terms.Replacement.Header)
		body.ReplacementDigest = digest[:]
	}
	if err := CheckReason(terms.Reason); err != nil { // Decoding would report a long one as a long request.
		return Request{}, nil, err
	}
	record := &wire.EscrowRequest{
		Body: wire.Encode(body), Header: secret.Record.Header, ReplacementHeader: terms.Replacement.GetHeader(),
	}
	request, err := DecodeRequest(record)
	if err != nil {
		return Request{}, nil, err
	}
	signed := requester.Signer.Sign(request.Body.buildRequestBytes())
	record.Signature = &wire.SignedApproval{Chain: requester.Chain, Signature: signed}
	submission := &wire.EscrowOperation_Submission{
		Body: record.Body, Signature: record.Signature, Replacement: terms.Replacement,
	}
	return request, &wire.EscrowOperation{Kind: &wire.EscrowOperation_Request{Request: submission}}, nil
}

// DecodeRequest checks that the record's headers are those that its body names. The result aliases record.
func DecodeRequest(record *wire.EscrowRequest) (request Request, err error) {
	request.Record = record
	if request.Body, err = DecodeBody(record.GetBody()); err != nil {
		return Request{}, err
	}
	if request.Header, err = decodeNamedHeader(record.Header, request.Body.HeaderDigest, request.Body.Name); err != nil {
		return Request{}, err
	}
	if digest := request.Body.ReplacementDigest; len(digest) > 0 {
		request.Replacement, err = decodeNamedHeader(record.ReplacementHeader, digest, request.Body.Name)
	}
	return request, err
}

func decodeNamedHeader(encoded, digest []byte, name string) (Header, error) {
	header, err := DecodeHeader(encoded)
	if err == nil && (!bytes.Equal(header.Digest[:], digest) || header.Name != name) {
		return Header{}, fmt.Errorf("%w: the request names another header", ErrInvalid)
	}
	return header, err
}

// IsPending reports whether the request awaits a decision, unless it has expired.
func (r Request) IsPending() bool { return r.Record.Status == wire.EscrowStatus_ESCROW_STATUS_PENDING }

// IsDecided reports whether the log has the final decision in favor of the request.
func (r Request) IsDecided() bool { return r.Record.Status == wire.EscrowStatus_ESCROW_STATUS_DECIDED }

// IsRelease reports whether the request asks for the value.
func (r Request) IsRelease() bool { return r.Body.Action == wire.EscrowAction_ESCROW_ACTION_RELEASE }

// IsLive reports whether the request is pending or a decided release. Its expiry ends either.
func (r Request) IsLive() bool { return r.IsPending() || (r.IsDecided() && r.IsRelease()) }

// HasShare reports whether the holder with this index has released its share.
func (r Request) HasShare(holder int) bool {
	for _, released := range r.Record.Shares {
		if int(released.Holder) == holder {
			return true
		}
	}
	return false
}

// RecoverValue decrypts ciphertext with the released shares (E5). key is the request's. It ignores each share that does
// not open or match its commitment, and returns ErrTooFewShares or ErrInconsistent.
func (r Request) RecoverValue(key *envelope.PrivateWrappingKey, ciphertext []byte) ([]byte, error) {
	shares := map[int]share{}
	for _, released := range r.Record.Shares {
		if released.Holder >= uint32(len(r.Header.Holders)) {
			continue
		}
		holder := int(released.Holder)
		info := buildWrapInfo(releasedWrapDomain, r.Body.Digest, holder)
		if opened, isValid := r.Header.openShare(envelope.PrivateWrappingKeys{key}, holder, info, released.Wrap); isValid {
			shares[holder] = opened
		}
	}
	return r.Header.decryptValue(shares, ciphertext)
}
