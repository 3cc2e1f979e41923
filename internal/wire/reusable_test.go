package wire_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func encodeRead(query *wire.Query) []byte {
	return wire.Encode(&wire.Read{Session: 2, Query: query, ThroughSequence: 3})
}

// FuzzReusingDecoders compares them with the generated decoders, after they have decoded another message.
func FuzzReusingDecoders(f *testing.F) {
	get := encodeRead(&wire.Query{Kind: &wire.Query_Get{Get: &wire.GetQuery{Key: "a/b/c", Version: 4}}})
	f.Add(get, encodeRead(&wire.Query{Kind: &wire.Query_Get{Get: &wire.GetQuery{}}}))
	f.Add(get, encodeRead(&wire.Query{Kind: &wire.Query_DataKeyStatus{DataKeyStatus: &wire.DataKeyStatusQuery{Namespace: "a/b"}}}))
	f.Add(get, encodeRead(nil))
	f.Add(get, []byte{})
	f.Add(get, wire.Encode(&wire.QueryResult{Value: &wire.KeyValue{Version: &wire.VersionMetadata{Version: 1}}}))
	f.Fuzz(func(t *testing.T, previous, encoded []byte) {
		var decoder wire.ReadDecoder
		_, _ = decoder.Decode(previous)
		expectedRead, expectedResult := &wire.Read{}, &wire.QueryResult{}
		read, err := decoder.Decode(encoded)
		require.Equal(t, wire.DecodeBounded(encoded, expectedRead) == nil, err == nil)
		require.True(t, err != nil || expectedRead.EqualVT(read))
		result, err := wire.DecodeQueryResult(encoded)
		require.Equal(t, expectedResult.UnmarshalVTUnsafe(encoded) == nil, err == nil)
		require.True(t, err != nil || expectedResult.EqualVT(result))
	})
}
