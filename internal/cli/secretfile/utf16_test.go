package secretfile

import (
	"encoding/binary"
	"slices"
	"testing"
	"unicode/utf16"

	"github.com/stretchr/testify/require"
)

func TestUTF16IsDecodedExactlyOrRefused(t *testing.T) {
	for _, byteOrder := range []binary.AppendByteOrder{binary.LittleEndian, binary.BigEndian} {
		encodeText := func(text string, extraUnits ...uint16) (content []byte) {
			for _, unit := range slices.Concat(utf16.Encode([]rune("\uFEFFA=1\nB="+text)), extraUnits) {
				content = byteOrder.AppendUint16(content, unit)
			}
			return content
		}
		for name, content := range map[string][]byte{
			"odd byte count":          append(encodeText("x"), '\n'),
			"unpaired high surrogate": encodeText("x", 0xD800, 'y'),
			"unpaired low surrogate":  encodeText("x", 0xDC00, 'y'),
			"truncated pair":          encodeText("x", 0xD83D),
		} {
			_, err := Parse(content, "")
			require.ErrorContains(t, err, "line 2: invalid UTF-16", name)
		}
		require.Equal(t, "\uFFFD\U0001F511", parseValues(t, string(encodeText("\uFFFD\U0001F511")))["B"])
	}
}
