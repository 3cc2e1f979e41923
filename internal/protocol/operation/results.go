package operation

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/internal/wire"
)

const executedDomain wire.Domain = "executed"

// ErrInvalidProof reports a result that its Executed statement does not cover.
var ErrInvalidProof = errors.New("invalid result proof")

// RequestRange locates the results of a request's writes.
type RequestRange struct {
	Digest                 wire.Digest
	FirstIndex, WriteCount int
}

// BlockResults holds the results of one block in an RFC 6962 Merkle tree. It is immutable and
// does not retain the block.
type BlockResults struct {
	Executed *wire.Executed
	Requests []RequestRange
	// WriteDigests and Results have one entry per write, in block order. Results are encoded wire.Result messages.
	WriteDigests []wire.Digest
	Results      [][]byte
	tree         merkleRange
}

// NewBlockResults builds the tree for a block that was executed in the epoch with epochDigest.
func NewBlockResults(epochDigest wire.Digest, block *Block, results [][]byte) *BlockResults {
	r := &BlockResults{Results: results, Requests: make([]RequestRange, len(block.Requests)), WriteDigests: make([]wire.Digest, 0, len(results))}
	for index, request := range block.Requests {
		r.Requests[index] = RequestRange{Digest: request.Digest, FirstIndex: len(r.WriteDigests), WriteCount: len(request.Writes)}
		for _, write := range request.Writes {
			r.WriteDigests = append(r.WriteDigests, write.Digest)
		}
	}
	r.tree = buildMerkleTree(len(results), func(index int) wire.Digest { return hashLeaf(r.WriteDigests[index][:], results[index]) })
	blockDigest := block.Digest
	r.Executed = &wire.Executed{
		EpochDigest: epochDigest[:],
		Sequence:    block.Sequence,
		BlockDigest: blockDigest[:],
		ResultRoot:  r.tree.getRoot(),
		ResultCount: uint32(len(results)),
	}
	return r
}

// BuildProof returns the proof for the write at index, which must be in range.
func (r *BlockResults) BuildProof(index int) *wire.ResultProof {
	return &wire.ResultProof{
		RequestDigest: r.WriteDigests[index][:], Result: r.Results[index], Index: uint32(index), MerklePath: r.tree.getBoundary(index, 1), Executed: r.Executed,
	}
}

// BuildRangeProof returns the proof for all writes of the request at requestIndex.
func (r *BlockResults) BuildRangeProof(requestIndex int) *wire.RangeProof {
	request := &r.Requests[requestIndex]
	return &wire.RangeProof{
		Executed: r.Executed, FirstIndex: uint32(request.FirstIndex), Results: r.Results[request.FirstIndex:][:request.WriteCount],
		MerkleBoundary: r.tree.getBoundary(request.FirstIndex, request.WriteCount),
	}
}

// RequestResults holds the proven results of one request's writes. It is immutable.
type RequestResults struct {
	Request *Request
	// Executed holds only the fields that a signature covers.
	Executed   *wire.Executed
	FirstIndex int
	Results    [][]byte
	tree       merkleRange
}

// VerifyRangeProof checks that the proof's Executed statement covers its results as those of request's
// writes. The caller checks the signatures on the statement.
func VerifyRangeProof(request *Request, rangeProof *wire.RangeProof) (*RequestResults, error) {
	executed, results := rangeProof.GetExecuted(), rangeProof.GetResults()
	if err := checkDigests(executed.GetEpochDigest(), executed.GetBlockDigest(), executed.GetResultRoot()); err != nil {
		return nil, err
	}
	if len(results) != len(request.Writes) {
		return nil, fmt.Errorf("%w: %d results for %d writes", ErrInvalidProof, len(results), len(request.Writes))
	}
	getLeaf := func(offset int) wire.Digest { return hashLeaf(request.Writes[offset].Digest[:], results[offset]) }
	tree, err := buildMerkleRange(int(executed.ResultCount), int(rangeProof.FirstIndex), len(results), getLeaf, rangeProof.MerkleBoundary)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	if !bytes.Equal(tree.getRoot(), executed.ResultRoot) {
		return nil, fmt.Errorf("%w: the results lead to another result_root", ErrInvalidProof)
	}
	return &RequestResults{Request: request, FirstIndex: int(rangeProof.FirstIndex), Results: results, tree: tree, Executed: &wire.Executed{
		EpochDigest: executed.EpochDigest, Sequence: executed.Sequence, BlockDigest: executed.BlockDigest,
		ResultRoot: executed.ResultRoot, ResultCount: executed.ResultCount,
	}}, nil
}

// BuildProof returns the proof for the request's write at writeIndex.
func (r *RequestResults) BuildProof(writeIndex int) *wire.ResultProof {
	index := r.FirstIndex + writeIndex
	return &wire.ResultProof{
		RequestDigest: r.Request.Writes[writeIndex].Digest[:], Result: r.Results[writeIndex], Index: uint32(index), MerklePath: r.tree.getBoundary(index, 1), Executed: r.Executed,
	}
}

func checkDigests(fields ...[]byte) error {
	for _, field := range fields {
		if _, err := wire.ParseDigest(field); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalidProof, err)
		}
	}
	return nil
}

// VerifyResultProof checks that the proof's Executed statement covers its request digest and
// result, and returns the decoded result. The caller checks the signatures on the statement.
func VerifyResultProof(resultProof *wire.ResultProof) (*wire.Result, error) {
	executed := resultProof.GetExecuted()
	if err := checkDigests(resultProof.GetRequestDigest(), executed.GetEpochDigest(), executed.GetBlockDigest(), executed.GetResultRoot()); err != nil {
		return nil, err
	}
	root, err := computeRootFromPath(hashLeaf(resultProof.RequestDigest, resultProof.Result), resultProof.Index, executed.ResultCount, resultProof.MerklePath)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	if !bytes.Equal(root, executed.ResultRoot) {
		return nil, fmt.Errorf("%w: the path leads to another result_root", ErrInvalidProof)
	}
	result := &wire.Result{}
	if err := wire.DecodeBounded(resultProof.Result, result); err != nil {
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
