package cli

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/secretfile"
)

func FuzzParseOperations(fuzz *testing.F) {
	fuzz.Add([]byte(`[{"op": "put", "key": "org1/default/a", "value": "b", "cas": 1}, {"op": "destroy", "key": "org1/default/c", "versions": [1]}]`))
	fuzz.Add([]byte(`[{"op": "check", "key": "org1/default/a", "has_value": true}, {"op": "put", "key": "org1/default/c", "value_base64": "AA=="}]`))
	fuzz.Fuzz(func(t *testing.T, content []byte) {
		operations, err := parseOperations(content)
		if err != nil {
			return
		}
		text, err := secretfile.DecodeText(content)
		require.NoError(t, err)
		var objects []map[string]json.RawMessage
		require.NoError(t, json.Unmarshal(text, &objects))
		require.Len(t, operations, len(objects))
	})
}
