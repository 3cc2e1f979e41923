package consensus

import (
	"bytes"
	"slices"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// BuildBlockResponse answers request with the encoded block, or with only the bodies that its sender lacks if those
// are at most half of the block (O10).
func BuildBlockResponse(request *wire.BlockRequest, encoded []byte) *wire.PeerMessage {
	whole := &wire.PeerMessage{Body: &wire.PeerMessage_BlockResponse{BlockResponse: encoded}}
	var block wire.Block
	if !request.AcceptsMissingBodies || request.AncestorCount > 0 || len(request.MissingIndexes) == 0 ||
		len(request.MissingIndexes) > wire.MaxMissingBodyCount || block.UnmarshalVTUnsafe(encoded) != nil {
		return whole
	}
	bodies := &wire.MissingBodies{Block: &wire.BlockReference{Sequence: request.Sequence, Digest: request.Digest}}
	for _, index := range request.MissingIndexes {
		if index >= uint32(len(block.Requests)) {
			return whole
		}
		bodies.Requests = append(bodies.Requests, block.Requests[index])
	}
	if bodies.SizeVT() > min(wire.MaxMissingBodyBytes, len(encoded)/2) {
		return whole
	}
	return &wire.PeerMessage{Body: &wire.PeerMessage_MissingBodies{MissingBodies: bodies}}
}

// handleFetchedBodies adds authenticated requests to the compact block whose fetch has asked member, once.
// completeCompactBlocks checks the digest of the result.
func (c *Core) handleFetchedBodies(member int, block *wire.BlockReference, requests []*operation.Request) {
	entryIndex := slices.IndexFunc(c.fetches, func(entry *fetch) bool {
		return entry.block.Sequence == block.GetSequence() && bytes.Equal(entry.block.Digest[:], block.GetDigest())
	})
	if entryIndex < 0 || member != c.getPrimary() || c.countCompactBytes() >= holdBytes {
		return
	}
	entry := c.fetches[entryIndex]
	if entry.compact == nil || entry.hasFetchedBodies || !entry.askedSources.Has(member) {
		return
	}
	entry.hasFetchedBodies = true
	requestsByDigest := make(map[wire.Digest]*operation.Request, len(requests))
	for _, request := range requests {
		requestsByDigest[request.Digest] = request
	}
	for index, digest := range entry.compact.Digests {
		if request := requestsByDigest[digest]; request != nil && entry.compact.Requests[index] == nil {
			entry.compact.Requests[index] = request
			entry.compact.EncodedBytes += len(request.Encoded)
		}
	}
}
