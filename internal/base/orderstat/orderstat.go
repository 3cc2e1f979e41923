// Package orderstat selects order statistics from a few values, such as one per member. Each function sorts its
// argument in place, so a caller with a buffer on its stack allocates nothing.
package orderstat

import (
	"cmp"
	"slices"
)

// SelectKthHighest returns the highest value that k of values reach, or the zero value if there are fewer than k.
func SelectKthHighest[Value cmp.Ordered](values []Value, k int) Value {
	return SelectKthLowest(values, len(values)+1-k)
}

// SelectKthLowest returns the lowest value that k of values do not exceed, or the zero value if there are fewer than k.
func SelectKthLowest[Value cmp.Ordered](values []Value, k int) Value {
	if k < 1 || k > len(values) {
		var zero Value
		return zero
	}
	slices.Sort(values)
	return values[k-1]
}

// SelectMedian returns the upper median of values, or the zero value if there are none.
func SelectMedian[Value cmp.Ordered](values []Value) Value {
	return SelectKthLowest(values, len(values)/2+1)
}
