package operation

import (
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

const blockDomain wire.Domain = "block"

// ErrInvalidBlock reports a block that is malformed or holds an invalid request.
var ErrInvalidBlock = errors.New("invalid block")

// BlockHeader places a block in the log.
type BlockHeader struct {
	Epoch    uint64
	Sequence uint64
	Parent   wire.Digest
	// Time is log time in nanoseconds since 1970.
	Time int64
	// Rules is the revision under which the block was proposed, and under which every build executes it.
	Rules rules.Revision
	// FollowsClockStep reports that the primary's wall clock has recently stepped (O8).
	FollowsClockStep bool
}

// IsExecutableIn reports whether the block may be committed and executed in epoch. Replicas with the
// original rules could commit a block that names an earlier epoch, and their log must still execute.
func (h BlockHeader) IsExecutableIn(epoch uint64) bool {
	return h.Epoch == epoch || (!h.Rules.Has(rules.ExactBlockEpoch) && h.Epoch < epoch)
}

// IsOverdue reports whether the block would execute a write whose deadline is more than maxClockSkew before now (W7).
func (h BlockHeader) IsOverdue(deadlineNs int64, now time.Time, maxClockSkew time.Duration) bool {
	return deadlineNs >= h.Time && now.Sub(time.Unix(0, deadlineNs)) > maxClockSkew
}

// Block is an immutable block.
type Block struct {
	BlockHeader
	Requests []*Request
	Encoded  []byte
	Digest   wire.Digest
	// HasInvalidSignature is set by DecodeProposedBlock. It proves that the block's proposer is faulty (O3).
	HasInvalidSignature bool

	requestCost, lastRequestCost int
}

// HasMembershipCommands reports whether executing the block can end its epoch.
func (b *Block) HasMembershipCommands() bool {
	return len(b.Requests) > 0 && b.Requests[0].IsMembershipCommand()
}

// GetWriteCount counts the writes of all requests.
func (b *Block) GetWriteCount() (count int) {
	for _, request := range b.Requests {
		count += len(request.Writes)
	}
	return count
}

// NewBlock encodes a block.
func NewBlock(header BlockHeader, requests []*Request) *Block {
	entries := make([][]byte, len(requests))
	for index, request := range requests {
		entries[index] = request.Encoded
	}
	encoded := header.encodeWithEntries(entries)
	return (&Block{BlockHeader: header, Requests: requests, Encoded: encoded, Digest: wire.ComputeDigest(blockDomain, encoded)}).addCosts()
}

func (h BlockHeader) encodeWithEntries(entries [][]byte) []byte {
	return wire.Encode(&wire.Block{
		FormatVersion: wire.FormatVersion,
		Epoch:         h.Epoch,
		Sequence:      h.Sequence,
		ParentDigest:  h.Parent[:],
		TimeNs:        h.Time,
		Requests:      entries,

		RulesRevision:    uint32(h.Rules),
		FollowsClockStep: h.FollowsClockStep,
	})
}

// DecodeProposedBlock decodes a block and verifies the signatures of the requests that are not in
// authenticated, which may be nil. The result aliases encoded.
func DecodeProposedBlock(encoded []byte, clusterID wire.Digest, verifier *signature.Verifier, authenticated *RequestCache) (*Block, error) {
	block, entries, err := parseBlock(encoded, clusterID, authenticated)
	if err == nil {
		block.HasInvalidSignature = verifier.FindInvalid(entries) != nil
	}
	return block, err
}

// DecodeCommittedBlock decodes a block without verifying its request signatures. The caller must
// establish that the block is committed before it executes it, and must never vote on it: correct
// replicas authenticated the requests before they voted (O3).
func DecodeCommittedBlock(encoded []byte, clusterID wire.Digest) (*Block, error) {
	block, _, err := parseBlock(encoded, clusterID, nil)
	return block, err
}

// DecodeBlockHeader decodes only the header of a block, which saves the hashes and the parsing of its requests.
func DecodeBlockHeader(encoded []byte) (BlockHeader, error) {
	header, _, err := parseBlockHeader(encoded)
	return header, err
}

// parseBlock also returns the signatures of the requests that are not in authenticated.
func parseBlock(encoded []byte, clusterID wire.Digest, authenticated *RequestCache) (*Block, []signature.Entry, error) {
	header, encodedRequests, err := parseBlockHeader(encoded)
	if err != nil {
		return nil, nil, err
	}
	block := &Block{BlockHeader: header, Requests: make([]*Request, len(encodedRequests)), Encoded: encoded, Digest: wire.ComputeDigest(blockDomain, encoded)}
	var entries []signature.Entry
	for index, encodedRequest := range encodedRequests {
		block.Requests[index], entries, err = parseBlockRequest(encodedRequest, clusterID, entries, header.Rules, authenticated)
		if err != nil {
			return nil, nil, fmt.Errorf("%w: index=%d: %w: %w", ErrInvalidBlock, index, ErrInvalidRequest, err)
		}
	}
	if err := checkRequestKinds(block.Requests); err != nil {
		return nil, nil, err
	}
	return block.addCosts(), entries, nil
}

// parseBlockHeader also returns the encoded requests.
func parseBlockHeader(encoded []byte) (BlockHeader, [][]byte, error) {
	if err := checkBlockSize(len(encoded)); err != nil {
		return BlockHeader{}, nil, err
	}
	var message wire.Block
	if err := wire.DecodeVersioned(encoded, &message); err != nil {
		return BlockHeader{}, nil, fmt.Errorf("%w: %w", ErrInvalidBlock, err)
	}
	parent, err := wire.ParseDigest(message.ParentDigest)
	switch {
	case err != nil:
		return BlockHeader{}, nil, fmt.Errorf("%w: parent: %w", ErrInvalidBlock, err)
	case rules.Revision(message.RulesRevision) > rules.Current:
		return BlockHeader{}, nil, fmt.Errorf("%w: %w", ErrInvalidBlock, rules.Revision(message.RulesRevision).CheckSupport())
	case len(message.Requests) > wire.MaxBlockRequestCount:
		return BlockHeader{}, nil, fmt.Errorf("%w: %d requests, limit %d", ErrInvalidBlock, len(message.Requests), wire.MaxBlockRequestCount)
	}
	return BlockHeader{
		Epoch: message.Epoch, Sequence: message.Sequence, Parent: parent, Time: message.TimeNs,
		Rules: rules.Revision(message.RulesRevision), FollowsClockStep: message.FollowsClockStep,
	}, message.Requests, nil
}

// parseBlockRequest is parseRequest, unless authenticated holds the request.
func parseBlockRequest(encoded []byte, clusterID wire.Digest, entries []signature.Entry, revision rules.Revision, authenticated *RequestCache) (*Request, []signature.Entry, error) {
	if revision.Has(rules.BoundedDecoding) { // Cached requests were parsed under the current rules.
		if request := authenticated.takeRequest(encoded); request != nil {
			return request, entries, nil
		}
	}
	return parseRequest(encoded, clusterID, entries, revision)
}

func checkBlockSize(byteCount int) error {
	if byteCount > wire.MaxBlockBytes {
		return fmt.Errorf("%w: %d bytes, limit %d", ErrInvalidBlock, byteCount, wire.MaxBlockBytes)
	}
	return nil
}

func checkRequestKinds(requests []*Request) error {
	for _, request := range requests {
		if request.IsMembershipCommand() != requests[0].IsMembershipCommand() {
			return fmt.Errorf("%w: it mixes membership commands with other requests", ErrInvalidBlock)
		}
	}
	return nil
}
