package history

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeHistory(fuzz *testing.F) {
	var valid bytes.Buffer
	require.NoError(fuzz, buildHistory(1, 2).Encode(&valid))
	fuzz.Add(valid.Bytes())
	fuzz.Fuzz(func(t *testing.T, content []byte) {
		decoded, err := Decode(bytes.NewReader(content))
		if err != nil {
			require.ErrorIs(t, err, ErrInvalidFile)
			return
		}
		var encoded bytes.Buffer
		require.NoError(t, decoded.Encode(&encoded))
		require.Equal(t, content, encoded.Bytes())
	})
}
