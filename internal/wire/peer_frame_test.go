package wire_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/wire"
)

func encodeField(number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), value)
}

// TestPaddedRetainedFramesAreRefused covers the frames that a replica retains, because their
// blocks and requests alias them.
func TestPaddedRetainedFramesAreRefused(t *testing.T) {
	const logResponseField, commitField = 15, 2
	const proposalField, forwardField, voteField, blockField, requestField, unknownField = 4, 10, 1, 2, 1, 99
	padding, payload := make([]byte, 1<<20), []byte("payload")
	block, request := encodeField(blockField, payload), encodeField(requestField, payload)
	for _, frame := range [][]byte{encodeField(proposalField, block), encodeField(proposalField, encodeField(blockField, padding)), encodeField(forwardField, request)} {
		_, err := wire.DecodePeerMessage(frame)
		require.NoError(t, err)
	}
	for name, frame := range map[string][]byte{
		"unknown field in a proposal": encodeField(proposalField, slices.Concat(block, encodeField(unknownField, padding))),
		"unknown field in its vote":   encodeField(proposalField, slices.Concat(block, encodeField(voteField, encodeField(unknownField, padding)))),
		"overwritten block":           encodeField(proposalField, slices.Concat(encodeField(blockField, padding), block)),
		"unknown field in a forward":  encodeField(forwardField, slices.Concat(request, encodeField(unknownField, padding))),
		"padded log response":         encodeField(logResponseField, encodeField(commitField, encodeField(unknownField, padding[:100<<10]))),
		"too many blocks":             encodeField(logResponseField, slices.Repeat(request, wire.MaxLogResponseBlockCount+1)),
		"overwritten proposal":        slices.Concat(encodeField(proposalField, encodeField(blockField, padding)), encodeField(proposalField, block)),
	} {
		_, err := wire.DecodePeerMessage(frame)
		require.ErrorIs(t, err, wire.ErrMalformedPeerMessage, name)
	}
}
