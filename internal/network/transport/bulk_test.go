package transport

import (
	"bytes"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBulkMessageIsCopiedOnceAndLimitedAsWhole(t *testing.T) {
	var input, expected []byte
	for index := range 32 {
		fragment := strings.Repeat(string(rune('A'+index)), bulkFragmentBytes)
		input, expected = append(input, buildFrame(kindBulkFragment|bulkFragmentBytes, fragment)...), append(expected, fragment...)
	}
	input, expected = append(input, buildFrame(kindLastBulkFragment|3, "end")...), append(expected, "end"...)

	var before, after runtime.MemStats
	reader := newFrameReader(bytes.NewReader(input), len(expected), true)
	runtime.ReadMemStats(&before)
	message, err := reader.readFrame(nil)
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, message))
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(4*len(expected)))

	reader = newFrameReader(bytes.NewReader(input), len(expected)-1, true)
	_, err = reader.readFrame(nil)
	require.ErrorIs(t, err, ErrInvalidFrame)
}
