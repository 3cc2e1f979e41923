package orderstat

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryRankSelectsItsValueOrZero(t *testing.T) {
	for k, expected := range []int{0, 40, 20, 20, 10, 0} {
		require.Equal(t, expected, SelectKthHighest([]int{20, 40, 10, 20}, k), "k=%d", k)
	}
	for k, expected := range []int{0, 10, 20, 20, 40, 0} {
		require.Equal(t, expected, SelectKthLowest([]int{20, 40, 10, 20}, k), "k=%d", k)
	}
}

func TestMedianOfEvenCountIsTheUpperOne(t *testing.T) {
	require.Zero(t, SelectMedian([]int{}))
	require.Equal(t, 2, SelectMedian([]int{3, 1, 2}))
	require.Equal(t, 3, SelectMedian([]int{3, 1, 4, 2}))
}
