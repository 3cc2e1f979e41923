package catchup

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestFindGapsReturnsExactlyTheUncoveredBlocks(t *testing.T) {
	ranges := rapid.Custom(func(t *rapid.T) sequenceRange {
		first := rapid.Uint64Range(1, 30).Draw(t, "first")
		return sequenceRange{first, first + rapid.Uint64Max(15).Draw(t, "length")}
	})
	rapid.Check(t, func(t *rapid.T) {
		whole, covered := ranges.Draw(t, "whole"), rapid.SliceOfN(ranges, 0, 5).Draw(t, "covered")
		var expected, actual []uint64
		for sequence := whole.first; sequence <= whole.last; sequence++ {
			if !slices.ContainsFunc(covered, func(r sequenceRange) bool { return r.first <= sequence && sequence <= r.last }) {
				expected = append(expected, sequence)
			}
		}
		for _, gap := range findGaps(whole, covered) {
			require.LessOrEqual(t, gap.first, gap.last)
			for sequence := gap.first; sequence <= gap.last; sequence++ {
				actual = append(actual, sequence)
			}
		}
		require.Equal(t, expected, actual)
	})
}
