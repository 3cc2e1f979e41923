package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func FuzzSinglePutMatchesGeneratedDecoder(fuzz *testing.F) {
	put := wrapPut(&wire.Put{Key: "org1/default/a", Ciphertext: []byte("ciphertext")})
	for _, operations := range [][]*wire.Operation{{}, {{}}, {put}, {put, put}, {wrapPut(&wire.Put{})}, {buildCreateNamespace("org1/a")}} {
		encoded := wire.Encode(&wire.Transaction{Operations: operations})
		fuzz.Add(encoded)
		fuzz.Add(encoded[:len(encoded)/2])
	}
	fuzz.Add([]byte{0x0a, 4, 0x0a, 0, 0x12, 0}) // A later field of the operation replaces the put.
	earlier := wire.Encode(&wire.Transaction{Operations: []*wire.Operation{wrapPut(&wire.Put{Key: "earlier", ExpectedVersion: new(uint64(1))})}})
	fuzz.Fuzz(func(t *testing.T, encoded []byte) {
		var memory singlePut
		_, err := memory.decodeOperations(earlier, false)
		require.NoError(t, err)
		var expected wire.Transaction
		operations, err := memory.decodeOperations(encoded, false)
		require.Equal(t, wire.DecodeBounded(encoded, &expected), err)
		require.Equal(t, wire.Encode(&wire.Transaction{Operations: expected.Operations}), wire.Encode(&wire.Transaction{Operations: operations}))
	})
}
