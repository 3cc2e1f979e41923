package wire_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func encodeRead(query *wire.Query) []byte {
	return wire.Encode(&wire.ClientMessage{RequestId: 1, Body: &wire.ClientMessage_Read{Read: &wire.ReadRequest{Session: 2, Query: query, Tickets: []byte{3}}}})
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
		var decoder wire.ClientMessageDecoder
		_ = decoder.Decode(previous)
		expectedMessage, expectedResult := &wire.ClientMessage{}, &wire.QueryResult{}
		err := decoder.Decode(encoded)
		require.Equal(t, expectedMessage.UnmarshalVTUnsafe(encoded) == nil, err == nil)
		require.True(t, err != nil || expectedMessage.EqualVT(&decoder.Message))
		var reply, expectedReply wire.ReplicaMessage
		err = wire.DecodeReplicaMessage(encoded, &reply)
		require.Equal(t, expectedReply.UnmarshalVTUnsafe(encoded) == nil, err == nil)
		require.True(t, err != nil || expectedReply.EqualVT(&reply))
		result, err := wire.DecodeQueryResult(encoded)
		require.Equal(t, expectedResult.UnmarshalVTUnsafe(encoded) == nil, err == nil)
		require.True(t, err != nil || expectedResult.EqualVT(result))
	})
}
