package operation

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// CompactBlock is a block in which digests stand for some requests (O10). Its encoding is that of a block. No
// request is as short as a digest.
type CompactBlock struct {
	BlockHeader
	// Requests is nil at the index of each omitted request, whose digest is at that index of Digests.
	Requests []*Request
	Digests  []wire.Digest
	// EncodedBytes is the size of the encoding, which Requests alias.
	EncodedBytes        int
	hasInvalidSignature bool
}

// EncodeCompact returns the encoding of the CompactBlock that omits the requests at the selected indexes.
func (b *Block) EncodeCompact(isOmitted func(index int) bool) []byte {
	entries := make([][]byte, len(b.Requests))
	for index, request := range b.Requests {
		entries[index] = request.Encoded
		if isOmitted(index) {
			entries[index] = request.Digest[:]
		}
	}
	return b.encodeWithEntries(entries)
}

// DecodeCompactBlock is DecodeProposedBlock for a CompactBlock.
func DecodeCompactBlock(encoded []byte, clusterID wire.Digest, verifier *signature.Verifier, authenticated *RequestCache) (*CompactBlock, error) {
	header, entries, err := parseBlockHeader(encoded)
	if err != nil {
		return nil, err
	}
	// The omitted requests were parsed under rules.Current. Every revision from rules.Base on parses them alike.
	if header.Rules < rules.Base {
		return nil, fmt.Errorf("%w: a compact block has rules_revision=%d, expected at least %d", ErrInvalidBlock, header.Rules, rules.Base)
	}
	block := &CompactBlock{BlockHeader: header, Requests: make([]*Request, len(entries)), Digests: make([]wire.Digest, len(entries)), EncodedBytes: len(encoded)}
	var signatures []signature.Entry
	for index, entry := range entries {
		if len(entry) == len(wire.Digest{}) {
			block.Digests[index] = wire.Digest(entry)
			continue
		}
		block.Requests[index], signatures, err = parseBlockRequest(entry, clusterID, signatures, header.Rules, authenticated)
		if err != nil {
			return nil, fmt.Errorf("%w: index=%d: %w: %w", ErrInvalidBlock, index, ErrInvalidRequest, err)
		}
	}
	block.hasInvalidSignature = verifier.FindInvalid(signatures) != nil
	return block, nil
}

// BuildBlock returns the block once the caller has put an authenticated request at each omitted index. It refuses
// what DecodeProposedBlock would. The caller must compare the block's digest with the proposal's.
func (c *CompactBlock) BuildBlock() (*Block, error) {
	// A digest can be repeated, so the size is checked before anything is copied.
	byteCount := 0
	for _, request := range c.Requests {
		byteCount += len(request.Encoded)
		if err := checkBlockSize(byteCount); err != nil {
			return nil, err
		}
	}
	if err := checkRequestKinds(c.Requests); err != nil {
		return nil, err
	}
	block := NewBlock(c.BlockHeader, slices.Clone(c.Requests))
	block.HasInvalidSignature = c.hasInvalidSignature
	return block, checkBlockSize(len(block.Encoded))
}

// HasCanonicalEncoding reports whether the request's fields are in ascending order. Its digest does not cover
// their order, so only then does the digest determine Encoded.
func (r *Request) HasCanonicalEncoding() bool {
	var previous protowire.Number
	for encoded := r.Encoded; len(encoded) > 0; {
		number, _, rest := consumeBytesField(encoded)
		if number < previous {
			return false
		}
		previous, encoded = number, rest
	}
	return true
}
