package submission

import (
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// MaxResultCacheBytes holds about 100,000 results.
	MaxResultCacheBytes = 32 << 20
	// Approximate memory apart from the encoded results: the Merkle tree, the index and the statement.
	resultOverheadBytes = 256
	blockOverheadBytes  = 512
)

// ExecutedRequest locates the results of a request.
type ExecutedRequest struct {
	Block *node.SignedBlock
	Index int // In Results.Requests.
}

// ResultCache keeps the latest signed blocks, for requests that arrive after their execution (W4).
type ResultCache struct {
	maxBytes  int
	byteCount int
	blocks    []*node.SignedBlock // Oldest first.
	requests  map[wire.Digest]ExecutedRequest
}

// NewResultCache returns an empty cache, which is not safe for concurrent use.
func NewResultCache(maxBytes int) ResultCache {
	return ResultCache{maxBytes: maxBytes, requests: map[wire.Digest]ExecutedRequest{}}
}

// FindRequest takes the digest of an operation.Request.
func (c *ResultCache) FindRequest(digest wire.Digest) (ExecutedRequest, bool) {
	result, isPresent := c.requests[digest]
	return result, isPresent
}

// AddBlock keeps the first execution of a request that is ordered twice, because the other replicas
// have replied with that one.
func (c *ResultCache) AddBlock(block *node.SignedBlock) {
	if len(block.Results.Results) == 0 {
		return
	}
	c.byteCount += estimateBlockBytes(block)
	for len(c.blocks) > 0 && c.byteCount > c.maxBytes {
		c.evictOldestBlock()
	}
	c.blocks = append(c.blocks, block)
	for index, request := range block.Results.Requests {
		if _, isPresent := c.requests[request.Digest]; !isPresent {
			c.requests[request.Digest] = ExecutedRequest{Block: block, Index: index}
		}
	}
}

func (c *ResultCache) evictOldestBlock() {
	block := c.blocks[0]
	c.blocks[0], c.blocks = nil, c.blocks[1:]
	c.byteCount -= estimateBlockBytes(block)
	for _, request := range block.Results.Requests {
		if c.requests[request.Digest].Block == block {
			delete(c.requests, request.Digest)
		}
	}
}

func estimateBlockBytes(block *node.SignedBlock) int {
	byteCount := blockOverheadBytes
	for _, result := range block.Results.Results {
		byteCount += resultOverheadBytes + len(result)
	}
	return byteCount
}
