package operation_test

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

var compactHeader = operation.BlockHeader{Rules: rules.Current, Sequence: 7, Time: 1}

func signCompactRequest(body *wire.RequestBody) *operation.Request {
	body.SessionId = make([]byte, operation.SessionIDSize)
	return operation.SignRequest(wire.Digest{}, signature.NewEd25519Signer(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))), body)
}

// rebuildBlock passes requests through a compact block that omits all but the first.
func rebuildBlock(t *testing.T, requests ...*operation.Request) (*operation.Block, error) {
	t.Helper()
	encoded := operation.NewBlock(compactHeader, requests).EncodeCompact(func(index int) bool { return index > 0 })
	compact, err := operation.DecodeCompactBlock(encoded, wire.Digest{}, nil, nil)
	require.NoError(t, err)
	for index := 1; index < len(requests); index++ {
		require.Nil(t, compact.Requests[index])
		require.Equal(t, requests[index].Digest, compact.Digests[index])
		compact.Requests[index] = requests[index]
	}
	return compact.BuildBlock()
}

func TestCompactBlockIsCheckedLikeWholeBlock(t *testing.T) {
	small, large := signCompactRequest(&wire.RequestBody{Transaction: []byte{1}}), signCompactRequest(&wire.RequestBody{Transaction: make([]byte, 1<<20)})
	block, err := rebuildBlock(t, small, large)
	require.NoError(t, err)
	require.Equal(t, operation.NewBlock(compactHeader, []*operation.Request{small, large}).Digest, block.Digest)
	require.False(t, block.HasInvalidSignature)

	forged := *small
	forged.Encoded = bytes.Clone(small.Encoded)
	forged.Encoded[len(forged.Encoded)-2] ^= 1
	block, err = rebuildBlock(t, &forged, large)
	require.NoError(t, err)
	require.True(t, block.HasInvalidSignature)

	_, err = rebuildBlock(t, small, large, large, large, large)
	require.ErrorContains(t, err, "bytes, limit")
	_, err = rebuildBlock(t, small, signCompactRequest(&wire.RequestBody{MembershipCommand: []byte{1}}))
	require.ErrorContains(t, err, "mixes membership commands")
	earlierBlock := operation.NewBlock(operation.BlockHeader{Rules: rules.Base - 1}, nil)
	_, err = operation.DecodeCompactBlock(earlierBlock.Encoded, wire.Digest{}, nil, nil)
	require.ErrorContains(t, err, "rules_revision")
}

func FuzzDecodeCompactBlock(f *testing.F) {
	request := signCompactRequest(&wire.RequestBody{Transaction: []byte{1}})
	f.Add(operation.NewBlock(compactHeader, slices.Repeat([]*operation.Request{request}, 3)).EncodeCompact(func(index int) bool { return index != 1 }))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		compact, err := operation.DecodeCompactBlock(encoded, wire.Digest{}, nil, nil)
		if err != nil {
			return
		}
		for index := range compact.Requests {
			if compact.Requests[index] == nil {
				compact.Requests[index] = request
			}
		}
		if block, err := compact.BuildBlock(); err == nil {
			decoded, err := operation.DecodeProposedBlock(block.Encoded, wire.Digest{}, nil, nil)
			require.NoError(t, err)
			require.Equal(t, decoded.BlockHeader, block.BlockHeader)
			require.Equal(t, decoded.GetCost(), block.GetCost())
			require.Equal(t, decoded.HasInvalidSignature, block.HasInvalidSignature)
		}
	})
}
