package submission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

func buildBlock(request *operation.Request) *node.SignedBlock {
	block := operation.NewBlock(operation.BlockHeader{Rules: rules.Current}, []*operation.Request{request})
	return &node.SignedBlock{Results: operation.NewBlockResults(wire.Digest{}, block, [][]byte{{}})}
}

func TestResultCacheKeepsFirstExecutionAndEvictsOldest(t *testing.T) {
	body := &wire.RequestBody{}
	repeated := &operation.Request{Body: body, Writes: []operation.Write{{Body: body}}, Digest: wire.Digest{1}}
	other := &operation.Request{Body: body, Writes: []operation.Write{{Body: body}}, Digest: wire.Digest{2}}
	first := buildBlock(repeated)
	cache := NewResultCache(2 * estimateBlockBytes(first))
	cache.AddBlock(first)
	cache.AddBlock(buildBlock(repeated))
	result, _ := cache.FindRequest(repeated.Digest)
	require.Same(t, first, result.Block)
	cache.AddBlock(buildBlock(other))
	require.Len(t, cache.blocks, 2)
	require.Len(t, cache.requests, 1)
	require.Contains(t, cache.requests, other.Digest)
}
