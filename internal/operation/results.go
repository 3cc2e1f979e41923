package operation

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"

	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/rivenmoor/heptad/internal/wire"
)

const executedDomain wire.Domain = "executed"

// ErrInvalidProof reports a result that its Executed statement does not cover.
var ErrInvalidProof = errors.New("invalid result proof")

// merkleHasher is rfc6962.DefaultHasher without its allocation of a hash state per node.
type merkleHasher struct{ *rfc6962.Hasher }

func (merkleHasher) HashChildren(left, right []byte) []byte {
	digest := hashNode(rfc6962.RFC6962NodeHashPrefix, left, right)
	return digest[:]
}

// hashNode hashes a request digest and a result for a leaf, and otherwise two children.
func hashNode(prefix byte, first, second []byte) wire.Digest {
	var buffer [128]byte
	return sha256.Sum256(append(append(append(buffer[:0], prefix), first...), second...))
}

// BlockResults holds the results of one block in an RFC 6962 Merkle tree. It is immutable and
// does not retain the block.
type BlockResults struct {
	Executed *wire.Executed
	// RequestDigests and Results are in block order. Results are encoded wire.Result messages.
	RequestDigests []wire.Digest
	Results        [][]byte
	// nodes holds the tree level by level, from the leaves up. A node without a sibling is repeated on
	// the next level.
	nodes []wire.Digest
}

// NewBlockResults builds the tree for a block that was executed in the epoch with epochDigest.
func NewBlockResults(epochDigest wire.Digest, block *Block, results [][]byte) *BlockResults {
	tree := &BlockResults{Results: results, RequestDigests: make([]wire.Digest, len(results))}
	nodes := make([]wire.Digest, 0, 2*len(results)+bits.Len(uint(len(results))))
	for index, result := range results {
		tree.RequestDigests[index] = block.Requests[index].Digest
		nodes = append(nodes, hashNode(rfc6962.RFC6962LeafHashPrefix, tree.RequestDigests[index][:], result))
	}
	for level := nodes; len(level) > 1; {
		start := len(nodes)
		for ; len(level) > 1; level = level[2:] {
			nodes = append(nodes, hashNode(rfc6962.RFC6962NodeHashPrefix, level[0][:], level[1][:]))
		}
		nodes = append(nodes, level...)
		level = nodes[start:]
	}
	tree.nodes = nodes
	var root []byte
	if len(nodes) == 0 {
		root = rfc6962.DefaultHasher.EmptyRoot()
	} else {
		root = nodes[len(nodes)-1][:]
	}
	blockDigest := block.Digest
	tree.Executed = &wire.Executed{
		EpochDigest: epochDigest[:],
		Sequence:    block.Sequence,
		BlockDigest: blockDigest[:],
		ResultRoot:  root,
		ResultCount: uint32(len(results)),
	}
	return tree
}

// BuildProof returns the proof for the request at index, which must be in range.
func (r *BlockResults) BuildProof(index int) *wire.ResultProof {
	path := make([][]byte, 0, bits.Len(uint(len(r.Results)-1)))
	for nodes, width, position := r.nodes, len(r.Results), index; width > 1; nodes, width, position = nodes[width:], (width+1)/2, position/2 {
		if sibling := position ^ 1; sibling < width {
			path = append(path, nodes[sibling][:])
		}
	}
	return &wire.ResultProof{
		RequestDigest: r.RequestDigests[index][:],
		Result:        r.Results[index],
		Index:         uint32(index),
		MerklePath:    path,
		Executed:      r.Executed,
	}
}

// VerifyResultProof checks that the proof's Executed statement covers its request digest and
// result, and returns the decoded result. The caller checks the signatures on the statement.
func VerifyResultProof(resultProof *wire.ResultProof) (*wire.Result, error) {
	executed := resultProof.GetExecuted()
	for _, field := range [][]byte{resultProof.GetRequestDigest(), executed.GetEpochDigest(), executed.GetBlockDigest(), executed.GetResultRoot()} {
		if _, err := wire.ParseDigest(field); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalidProof, err)
		}
	}
	leaf := hashNode(rfc6962.RFC6962LeafHashPrefix, resultProof.RequestDigest, resultProof.Result)
	if err := proof.VerifyInclusion(merkleHasher{rfc6962.DefaultHasher}, uint64(resultProof.Index), uint64(executed.ResultCount), leaf[:], resultProof.MerklePath, executed.ResultRoot); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	result := &wire.Result{}
	if err := result.UnmarshalVT(resultProof.Result); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	return result, nil
}

// BuildExecutedBytes returns the bytes that an EXECUTED signature covers (O6). The digests of
// executed must have the right length, as they do after VerifyResultProof.
func BuildExecutedBytes(clusterID wire.Digest, executed *wire.Executed) []byte {
	numbers := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, executed.Sequence), executed.ResultCount)
	return wire.BuildSignedBytes(executedDomain, clusterID, numbers, executed.EpochDigest, executed.BlockDigest, executed.ResultRoot)
}
