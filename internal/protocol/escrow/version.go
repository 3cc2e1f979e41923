package escrow

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	headerDomain       wire.Domain = "escrow-header"
	ciphertextDomain   wire.Domain = "escrow-ciphertext"
	storedWrapDomain   wire.Domain = "escrow-stored-share"
	releasedWrapDomain wire.Domain = "escrow-released-share"

	// Beside its name, a header has at most maxFixedBytes, and maxHolderBytes for each holder, which the policy can name
	// twice. Every issuer reads each header, so none may be padded.
	maxFixedBytes  = 128
	maxHolderBytes = 3*66 + 2*34 + 4
	maxHeaderBytes = wire.MaxKeyBytes + maxFixedBytes + wire.MaxMemberCount*maxHolderBytes
)

var (
	// ErrInvalid reports a malformed policy, version or request.
	ErrInvalid = errors.New("escrow")
	// ErrTooFewShares reports that fewer shares than the threshold match their commitments.
	ErrTooFewShares = errors.New("too few valid shares")
	// ErrInconsistent reports a version that no set of shares decrypts. Its writer is at fault.
	ErrInconsistent = errors.New("the writer's shares or ciphertext are inconsistent")
)

// Header is a decoded wire.EscrowHeader.
type Header struct {
	*wire.EscrowHeader
	Digest wire.Digest
}

// ComputeHeaderDigest returns the digest of an encoded header.
func ComputeHeaderDigest(encoded []byte) wire.Digest {
	return wire.ComputeDigest(headerDomain, encoded)
}

// DecodeHeader checks what does not depend on the member list. The result aliases encoded.
func DecodeHeader(encoded []byte) (Header, error) {
	header := &wire.EscrowHeader{}
	if len(encoded) > maxHeaderBytes || wire.DecodeBounded(encoded, header) != nil {
		return Header{}, fmt.Errorf("%w: the header of %d bytes is malformed or too long", ErrInvalid, len(encoded))
	}
	if _, err := operation.ParseKey(header.Name); err != nil {
		return Header{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	holderCount := uint32(len(header.Holders))
	if header.Threshold == 0 || header.Threshold > holderCount || holderCount > wire.MaxMemberCount {
		return Header{}, fmt.Errorf("%w: threshold=%d holder_count=%d", ErrInvalid, header.Threshold, holderCount)
	}
	if len(encoded) > len(header.Name)+maxFixedBytes+len(header.Holders)*maxHolderBytes {
		return Header{}, fmt.Errorf("%w: the header has %d bytes for %d holders", ErrInvalid, len(encoded), holderCount)
	}
	if delay := time.Duration(header.Policy.GetDelayNs()); header.Policy == nil || delay < 0 || delay > MaxDelay {
		return Header{}, fmt.Errorf("%w: the policy is missing, or its delay is out of range", ErrInvalid)
	}
	return Header{EscrowHeader: header, Digest: ComputeHeaderDigest(encoded)}, nil
}

// FindHolder returns the index of the company's share, or -1.
func (h Header) FindHolder(company string) int {
	return slices.IndexFunc(h.Holders, func(holder *wire.EscrowHolder) bool { return holder.Company == company })
}

// IsForMembers reports whether the holders and the threshold are those that members requires of a new version.
func (h Header) IsForMembers(members *membership.MemberList) bool {
	isSame := func(holder *wire.EscrowHolder, voter string) bool { return holder.Company == voter }
	return int(h.Threshold) == ComputeThreshold(members) && slices.EqualFunc(h.Holders, ListVoters(members), isSame)
}

// DecodeVersion returns the header of version, after it has checked the lengths and the ciphertext's digest.
func DecodeVersion(version *wire.EscrowVersion) (Header, error) {
	header, err := DecodeHeader(version.GetHeader())
	if err != nil {
		return Header{}, err
	}
	isMalformed := func(wrap []byte) bool { return len(wrap) != envelope.WrapSize }
	if len(version.Wraps) != len(header.Holders) || slices.ContainsFunc(version.Wraps, isMalformed) {
		return Header{}, fmt.Errorf("%w: expected %d wraps of %d bytes", ErrInvalid, len(header.Holders), envelope.WrapSize)
	}
	if len(version.Ciphertext) > MaxValueBytes+envelope.ValueOverhead || !header.coversCiphertext(version.Ciphertext) {
		return Header{}, fmt.Errorf("%w: the ciphertext is too long, or does not match the header", ErrInvalid)
	}
	return header, nil
}

func (h Header) coversCiphertext(ciphertext []byte) bool {
	digest := wire.ComputeDigest(ciphertextDomain, ciphertext)
	return bytes.Equal(digest[:], h.CiphertextDigest)
}

// EncryptValue returns value under a fresh key, with one wrapped share per holder (E2). template has all fields but
// the commitments and the ciphertext's digest. The caller has verified the holders' public keys.
func EncryptValue(random io.Reader, template *wire.EscrowHeader, value []byte) (*wire.EscrowVersion, error) {
	if len(value) > MaxValueBytes {
		return nil, fmt.Errorf("%w: the value has %d bytes, limit %d", ErrInvalid, len(value), MaxValueBytes)
	}
	key, err := generateKey(random)
	if err != nil {
		return nil, err
	}
	ciphertext, err := envelope.EncryptValue(random, deriveValueKey(key), template.Name, value)
	if err != nil {
		return nil, err
	}
	return buildVersion(template, ciphertext, splitKey(key, int(template.Threshold), len(template.Holders)))
}

func buildVersion(template *wire.EscrowHeader, ciphertext []byte, shares []share) (*wire.EscrowVersion, error) {
	header, ciphertextDigest := template.CloneVT(), wire.ComputeDigest(ciphertextDomain, ciphertext)
	header.CiphertextDigest = ciphertextDigest[:]
	for index, holder := range header.Holders {
		holder.Commitment = computeCommitment(index, shares[index])
	}
	version := &wire.EscrowVersion{Header: wire.Encode(header), Ciphertext: ciphertext}
	digest := ComputeHeaderDigest(version.Header)
	for index, holder := range header.Holders {
		wrap, err := envelope.WrapShare(shares[index], buildWrapInfo(storedWrapDomain, digest, index), holder.PublicKey)
		if err != nil {
			return nil, fmt.Errorf("company=%s: %w", holder.Company, err)
		}
		version.Wraps = append(version.Wraps, wrap)
	}
	return version, nil
}

// buildWrapInfo takes the digest of a header or of a request, each of which covers a cluster ID.
func buildWrapInfo(domain wire.Domain, digest wire.Digest, holder int) []byte {
	return wire.BuildSignedBytes(domain, digest, encodeIndex(holder))
}

// openShare returns the share of holder if keys open wrap, and the content matches its commitment.
func (h Header) openShare(keys envelope.PrivateWrappingKeys, holder int, info, wrap []byte) (share, bool) {
	opened, isOpened := keys.UnwrapShare(info, wrap)
	return opened, isOpened && bytes.Equal(computeCommitment(holder, opened), h.Holders[holder].Commitment)
}

// decryptValue returns the same value, or ErrInconsistent, for every set of at least Threshold shares that match their
// commitments: it requires that the recovered key yields the commitments of all holders.
func (h Header) decryptValue(shares map[int]share, ciphertext []byte) ([]byte, error) {
	if len(shares) < int(h.Threshold) {
		return nil, fmt.Errorf("%w: %d of %d", ErrTooFewShares, len(shares), h.Threshold)
	}
	key, err := interpolateKey(shares)
	if err != nil || !h.coversCiphertext(ciphertext) {
		return nil, ErrInconsistent
	}
	for holder, expected := range splitKey(key, int(h.Threshold), len(h.Holders)) {
		if !bytes.Equal(computeCommitment(holder, expected), h.Holders[holder].Commitment) {
			return nil, ErrInconsistent
		}
	}
	value, err := envelope.DecryptValue(deriveValueKey(key), h.Name, bytes.Clone(ciphertext))
	if err != nil {
		return nil, ErrInconsistent
	}
	return value, nil
}
