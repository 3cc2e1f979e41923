package operation

import (
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/internal/signature"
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
	// HasOriginalRules marks a block of rules revision 0. Its outcomes may have been confirmed, so it
	// executes under the rules that held when it was proposed.
	HasOriginalRules bool
	// FollowsClockStep reports that the primary's wall clock has recently stepped (O8).
	FollowsClockStep bool
}

// IsExecutableIn reports whether the block may be committed and executed in epoch. Replicas with the
// original rules could commit a block that names an earlier epoch, and their log must still execute.
func (h BlockHeader) IsExecutableIn(epoch uint64) bool {
	return h.Epoch == epoch || h.HasOriginalRules && h.Epoch < epoch
}

// Block is an immutable block whose request signatures are valid.
type Block struct {
	BlockHeader
	Requests []*Request
	Encoded  []byte
	Digest   wire.Digest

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

		FollowsClockStep: header.FollowsClockStep,
	}
	if !header.HasOriginalRules {
		message.RulesRevision = wire.BlockRulesRevision
	}
	for index, request := range requests {
		message.Requests[index] = request.Encoded
	}
	encoded := wire.Encode(message)
	return (&Block{BlockHeader: header, Requests: requests, Encoded: encoded, Digest: wire.ComputeDigest(blockDomain, encoded)}).addCosts()
}

// DecodeBlock decodes a block and verifies its request signatures. The result aliases encoded.
func DecodeBlock(encoded []byte, clusterID wire.Digest, verifier *signature.Verifier) (*Block, error) {
	return decodeBlock(encoded, clusterID, verifier.FindInvalid)
}

// DecodeCommittedBlock decodes a block without verifying its request signatures. The caller must
// establish that the block is committed before it executes it, and must never vote on it: correct
// replicas verified the signatures before they voted (O3).
func DecodeCommittedBlock(encoded []byte, clusterID wire.Digest) (*Block, error) {
	return decodeBlock(encoded, clusterID, func([]signature.Entry) []int { return nil })
}

func decodeBlock(encoded []byte, clusterID wire.Digest, findInvalid verifyFunc) (*Block, error) {
	if len(encoded) > wire.MaxBlockBytes {
		return nil, fmt.Errorf("%w: %d bytes, limit %d", ErrInvalidBlock, len(encoded), wire.MaxBlockBytes)
	}
	var message wire.Block
	if err := wire.DecodeVersioned(encoded, &message); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidBlock, err)
	}
	parent, err := wire.ParseDigest(message.ParentDigest)
	if err != nil {
		return nil, fmt.Errorf("%w: parent: %w", ErrInvalidBlock, err)
	}
	if message.RulesRevision > wire.BlockRulesRevision {
		return nil, fmt.Errorf("%w: rules_revision=%d, highest supported %d", ErrInvalidBlock, message.RulesRevision, wire.BlockRulesRevision)
	}
	if len(message.Requests) > wire.MaxBlockRequestCount {
		return nil, fmt.Errorf("%w: %d requests, limit %d", ErrInvalidBlock, len(message.Requests), wire.MaxBlockRequestCount)
	}
	block := &Block{
		BlockHeader: BlockHeader{
			Epoch: message.Epoch, Sequence: message.Sequence, Parent: parent, Time: message.TimeNs,
			HasOriginalRules: message.RulesRevision == 0, FollowsClockStep: message.FollowsClockStep,
		},
		Requests: make([]*Request, len(message.Requests)),
		Encoded:  encoded,
		Digest:   wire.ComputeDigest(blockDomain, encoded),
	}
	for index, decoded := range decodeRequests(message.Requests, clusterID, findInvalid, block.HasOriginalRules) {
		if block.Requests[index] = decoded.Request; decoded.Err != nil {
			return nil, fmt.Errorf("%w: index=%d: %w", ErrInvalidBlock, index, decoded.Err)
		}
		if block.Requests[index].IsMembershipCommand() != block.HasMembershipCommands() {
			return nil, fmt.Errorf("%w: it mixes membership commands with other requests", ErrInvalidBlock)
		}
	}
	return block.addCosts(), nil
}
