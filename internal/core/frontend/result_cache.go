package frontend

import (
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// maxResultCacheBytes holds about 100,000 results.
	maxResultCacheBytes = 32 << 20
	// Approximate memory apart from the encoded results: the Merkle tree, the index and the statement.
	resultOverheadBytes = 256
	blockOverheadBytes  = 512
)

type executedRequest struct {
	block *node.SignedBlock
	index int // In Results.Requests.
}

// resultCache keeps the latest signed blocks, for requests that arrive after their execution (W4).
type resultCache struct {
	maxBytes  int
	byteCount int
	blocks    []*node.SignedBlock // Oldest first.
	requests  map[wire.Digest]executedRequest
}

func newResultCache(maxBytes int) resultCache {
	return resultCache{maxBytes: maxBytes, requests: map[wire.Digest]executedRequest{}}
}

func (c *resultCache) find(digest wire.Digest) (executedRequest, bool) {
	result, isPresent := c.requests[digest]
	return result, isPresent
}

// add keeps the first execution of a request that is ordered twice, because the other replicas
// have replied with that one.
func (c *resultCache) add(block *node.SignedBlock) {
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
			c.requests[request.Digest] = executedRequest{block: block, index: index}
		}
	}
}

func (c *resultCache) evictOldestBlock() {
	block := c.blocks[0]
	c.blocks[0], c.blocks = nil, c.blocks[1:]
	c.byteCount -= estimateBlockBytes(block)
	for _, request := range block.Results.Requests {
		if c.requests[request.Digest].block == block {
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
