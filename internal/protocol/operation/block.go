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
	message := &wire.Block{
		FormatVersion: wire.FormatVersion,
		Epoch:         header.Epoch,
		Sequence:      header.Sequence,
		ParentDigest:  header.Parent[:],
		TimeNs:        header.Time,
		Requests:      make([][]byte, len(requests)),

		RulesRevision:    uint32(header.Rules),
		FollowsClockStep: header.FollowsClockStep,
	}
	for index, request := range requests {
		message.Requests[index] = request.Encoded
	}
	encoded := wire.Encode(message)
	return (&Block{BlockHeader: header, Requests: requests, Encoded: encoded, Digest: wire.ComputeDigest(blockDomain, encoded)}).addCosts()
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

// parseBlock also returns the signatures of the requests that are not in authenticated.
func parseBlock(encoded []byte, clusterID wire.Digest, authenticated *RequestCache) (*Block, []signature.Entry, error) {
	if len(encoded) > wire.MaxBlockBytes {
		return nil, nil, fmt.Errorf("%w: %d bytes, limit %d", ErrInvalidBlock, len(encoded), wire.MaxBlockBytes)
	}
	var message wire.Block
	if err := wire.DecodeVersioned(encoded, &message); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrInvalidBlock, err)
	}
	parent, err := wire.ParseDigest(message.ParentDigest)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: parent: %w", ErrInvalidBlock, err)
	}
	if rules.Revision(message.RulesRevision) > rules.Current {
		return nil, nil, fmt.Errorf("%w: rules_revision=%d, highest supported %d", ErrInvalidBlock, message.RulesRevision, rules.Current)
	}
	if len(message.Requests) > wire.MaxBlockRequestCount {
		return nil, nil, fmt.Errorf("%w: %d requests, limit %d", ErrInvalidBlock, len(message.Requests), wire.MaxBlockRequestCount)
	}
	block := &Block{
		BlockHeader: BlockHeader{
			Epoch: message.Epoch, Sequence: message.Sequence, Parent: parent, Time: message.TimeNs,
			Rules: rules.Revision(message.RulesRevision), FollowsClockStep: message.FollowsClockStep,
		},
		Requests: make([]*Request, len(message.Requests)),
		Encoded:  encoded,
		Digest:   wire.ComputeDigest(blockDomain, encoded),
	}
	var entries []signature.Entry
	for index, encodedRequest := range message.Requests {
		if block.Rules.Has(rules.BoundedDecoding) { // Cached requests were parsed under the current rules.
			block.Requests[index] = authenticated.takeRequest(encodedRequest)
		}
		if block.Requests[index] == nil {
			if block.Requests[index], entries, err = parseRequest(encodedRequest, clusterID, entries, block.Rules); err != nil {
				return nil, nil, fmt.Errorf("%w: index=%d: %w: %w", ErrInvalidBlock, index, ErrInvalidRequest, err)
			}
		}
		if block.Requests[index].IsMembershipCommand() != block.HasMembershipCommands() {
			return nil, nil, fmt.Errorf("%w: it mixes membership commands with other requests", ErrInvalidBlock)
		}
	}
	return block.addCosts(), entries, nil
}
