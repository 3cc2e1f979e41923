package state

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// nonCanonicalPutFields holds a varint above 64 bits, a field number above 32 bits, a padded tag, a repeated
// field, an unknown field, a group and a wrong wire type.
var nonCanonicalPutFields = []string{
	"\x18\x81\x80\x80\x80\x80\x80\x80\x80\x80\x02", "\x98\x80\x80\x80\x80\x01\x01", "\x98\x00\x01", "\x12\x01x", "\x78\x01", "\x7b\x7c", "\x08\x01",
}

func encodePutWithFields(put *wire.Put, fields string) (transaction []byte) {
	return protowire.AppendBytes([]byte{0x0a}, protowire.AppendBytes([]byte{0x0a}, append(wire.Encode(put), fields...)))
}

func FuzzSinglePutMatchesGeneratedDecoder(fuzz *testing.F) {
	put := wrapPut(&wire.Put{Key: "org1/default/a", Ciphertext: []byte("ciphertext")})
	for _, operations := range [][]*wire.Operation{{}, {{}}, {put}, {put, put}, {wrapPut(&wire.Put{})}, {buildCreateNamespace("org1/a")}} {
		encoded := wire.Encode(&wire.Transaction{Operations: operations})
		fuzz.Add(encoded)
		fuzz.Add(encoded[:len(encoded)/2])
	}
	fuzz.Add([]byte{0x0a, 4, 0x0a, 0, 0x12, 0})                                                                // A later field of the operation replaces the put.
	for _, fields := range append(nonCanonicalPutFields, strings.Repeat("\x20\x00", wire.MaxRequestBytes/2)) { // The last has the largest decoded size.
		for _, ciphertextBytes := range []int{1, 2000} { // Only a long encoding has its decoded size checked.
			fuzz.Add(encodePutWithFields(&wire.Put{Ciphertext: make([]byte, ciphertextBytes)}, fields))
		}
	}
	earlier := wire.Encode(&wire.Transaction{Operations: []*wire.Operation{wrapPut(&wire.Put{Key: "earlier", ExpectedVersion: new(uint64(1))})}})
	fuzz.Fuzz(func(t *testing.T, encoded []byte) {
		var memory singlePut
		_, err := memory.decodeOperations(earlier, rules.Current)
		require.NoError(t, err)
		var expected wire.Transaction
		operations, err := memory.decodeOperations(encoded, rules.Current)
		require.Equal(t, wire.DecodeBounded(encoded, &expected), err)
		require.Equal(t, wire.Encode(&wire.Transaction{Operations: expected.Operations}), wire.Encode(&wire.Transaction{Operations: operations}))
	})
}

func TestSinglePutHasNoFieldOfLaterRevision(t *testing.T) {
	put := &wire.Put{}
	fields := put.ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		if rules.Base.HasField(field) {
			continue
		}
		encoded := protowire.AppendVarint(protowire.AppendTag(nil, field.Number(), protowire.VarintType), 1)
		for _, revision := range []rules.Revision{rules.Base, rules.Current} {
			operations, err := new(singlePut).decodeOperations(encodePutWithFields(put, string(encoded)), revision)
			require.NoError(t, err)
			require.Equal(t, revision.HasField(field), operations[0].GetPut().ProtoReflect().Has(field), field.Name())
		}
	}
}
