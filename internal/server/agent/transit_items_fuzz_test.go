package agent

import (
	"maps"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/require"
)

// FuzzParseBatch compares parseBatch with the general decoder.
func FuzzParseBatch(f *testing.F) {
	for _, seed := range []string{
		`[{"plaintext":"YQ==","key_version":1},{"reference":"\u00e9","nonce":null}]`, `[{},1]`, `[]`, `{}`, `"x"`,
		`[{"pl\u0061intext":null,"context":""}]`, `[{"plaintext":{"a":[]}}]`, `[{"other":1}]`,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, batch []byte) {
		if !jsontext.Value(batch).IsValid() {
			return
		}
		items, err := parseBatch(batch, encryptOperation.fields)
		if err != nil {
			require.Equal(t, 400, classifyError(err).status)
			return
		}
		var expected []jsonObject
		require.NoError(t, json.Unmarshal(batch, &expected))
		require.Len(t, items, len(expected))
		for index, members := range expected {
			maps.DeleteFunc(members, func(_ string, value jsontext.Value) bool { return value.Kind() == 'n' })
			p := parameters{fields: members}
			item, err := p.takeItem(encryptOperation.fields)
			require.NoError(t, err)
			require.Equal(t, convertToText(p.takeRawValue("reference")), string(items[index][fieldReference]))
			items[index][fieldReference] = nil
			require.Equal(t, item, items[index])
			require.NoError(t, p.checkAllTaken())
		}
	})
}
