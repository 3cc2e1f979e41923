package mvcc

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestSortWritesMatchesComparisonSort(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		parts := rapid.SampledFrom([]string{"\x00", "\x00\x00\x00\x00\x00\x00\x00\x00\x00", "\x01", "\xff", "a shared prefix"})
		var writes []Write
		for range rapid.IntRange(0, 300).Draw(t, "count") {
			key := []byte{}
			for _, part := range rapid.SliceOfN(parts, 0, 6).Draw(t, "key") {
				key = append(key, part...)
			}
			writes = append(writes, Write{Key: key, Value: key})
		}
		expected := slices.SortedFunc(slices.Values(writes), func(first, second Write) int { return bytes.Compare(first.Key, second.Key) })
		require.Equal(t, expected, new(writeSorter).sortWrites(writes, func(int) {}))
	})
}
