package vaultdata_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/server/vaultdata"
)

var examples = []struct{ value, object string }{
	{"", `{"value":""}`},
	{"pw\r\n", `{"value":"pw\r\n"}`},
	{"\xff\x00", `{"value_base64":"/wA="}`},
	{`{}`, `{}`},
	{`{"b": 9007199254740993, "a": 1.10}`, `{"b": 9007199254740993, "a": 1.10}`},
	{"{}\n", `{"value":"{}\n"}`},
	{`[1]`, `{"value":"[1]"}`},
	{`{"a":1,"a":2}`, `{"value":"{\"a\":1,\"a\":2}"}`},
	{`{"value":1}`, `{"value":1}`},
	{`{"value":"x","other":"y"}`, `{"value":"x","other":"y"}`},
	{`{"value":"x"}`, `{"value":"{\"value\":\"x\"}"}`},
	{`{"value":"{}"}`, `{"value":"{}"}`},
	{`{"value_base64":"/wA="}`, `{"value":"{\"value_base64\":\"/wA=\"}"}`},
	{`{"value_base64":"cHc="}`, `{"value_base64":"cHc="}`},
	{`{"value_base64":"/w\nA="}`, `{"value_base64":"/w\nA="}`},
}

func TestMappingInBothDirections(t *testing.T) {
	for _, example := range examples {
		require.Equal(t, example.object, string(vaultdata.AppendObject(nil, []byte(example.value))))
		value, err := vaultdata.ConvertToValue([]byte(example.object))
		require.NoError(t, err)
		require.Equal(t, example.value, string(value))
	}
}

func TestInvalidObjectsAreRefused(t *testing.T) {
	for _, text := range []string{"", "null", `"x"`, `{"a":}`, "{\"a\":\"\xff\"}", `{"a":"\ud800"}`, `{"a":1,"a":2}`, "{}{}"} {
		_, err := vaultdata.ConvertToValue([]byte(text))
		require.ErrorIs(t, err, vaultdata.ErrInvalidObject, "text=%q", text)
	}
}

func FuzzRoundTrip(f *testing.F) {
	for _, example := range examples {
		f.Add([]byte(example.value))
		f.Add([]byte(example.object))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		value, err := vaultdata.ConvertToValue(vaultdata.AppendObject(nil, input))
		require.NoError(t, err)
		require.Equal(t, string(input), string(value))
		var decoded any
		if value, err := vaultdata.ConvertToValue(input); err == nil && json.Unmarshal(input, &decoded) == nil {
			require.JSONEq(t, string(input), string(vaultdata.AppendObject(nil, value)))
		}
	})
}
