package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestControlCharactersAreEscapedAcrossWrites(t *testing.T) {
	const text = "\x1b]52;c;eA==\a \u009b2J \x9b \u202e \x7f a\rb 密码\t\\\r\n"
	for size := 1; size <= len(text); size++ {
		var output strings.Builder
		writer := &escapingWriter{output: &output}
		for chunk := range slices.Chunk([]byte(text), size) {
			count, err := writer.Write(chunk)
			require.NoError(t, err)
			require.Len(t, chunk, count)
		}
		require.Equal(t, `\u001b]52;c;eA==\u0007 \u009b2J \x9b \u202e \u007f a\u000db 密码`+"\t\\\r\n", output.String())
	}
}
