package keyindex

import (
	"bytes"
	"container/heap"
	"sort"
)

// runCursor iterates over a sorted run of leaves.
type runCursor struct {
	leafCursor
	leaves   []Leaf
	runIndex int
}

func (c *runCursor) advanceBelow(end []byte) bool {
	if len(c.rest) == 0 && len(c.leaves) > 0 {
		c.rest, c.leaves = c.leaves[0], c.leaves[1:]
	}
	return c.advance() && (end == nil || bytes.Compare(c.key, end) < 0)
}

// cursorHeap orders cursors by key, and equal keys from the last run to the first.
type cursorHeap []*runCursor

func (h cursorHeap) Len() int               { return len(h) }
func (h cursorHeap) Swap(first, second int) { h[first], h[second] = h[second], h[first] }
func (h *cursorHeap) Push(cursor any)       { *h = append(*h, cursor.(*runCursor)) }

func (h cursorHeap) Less(first, second int) bool {
	order := bytes.Compare(h[first].key, h[second].key)
	return order < 0 || order == 0 && h[first].runIndex > h[second].runIndex
}

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// MergeRuns visits the keys of runs in [start, end) in ascending order, each with its value in the last
// run that has the key. It omits a key if that value is empty. A nil end is unbounded. A key is valid
// only during its visit.
func MergeRuns(runs [][]Leaf, start, end []byte, visit func(key, value []byte)) {
	var cursors cursorHeap
	for runIndex, leaves := range runs {
		skippedCount := sort.Search(len(leaves)-1, func(index int) bool { return bytes.Compare(leaves[index+1].getFirstKey(), start) > 0 })
		for cursor := (&runCursor{leaves: leaves[skippedCount:], runIndex: runIndex}); cursor.advanceBelow(end); {
			if bytes.Compare(cursor.key, start) >= 0 {
				heap.Push(&cursors, cursor)
				break
			}
		}
	}
	var lastKey []byte
	for isFirst := true; len(cursors) > 0; isFirst = false {
		cursor := cursors[0]
		if isFirst || !bytes.Equal(cursor.key, lastKey) {
			if lastKey = append(lastKey[:0], cursor.key...); len(cursor.value) > 0 {
				visit(cursor.key, cursor.value)
			}
		}
		if cursor.advanceBelow(end) {
			heap.Fix(&cursors, 0)
		} else {
			heap.Pop(&cursors)
		}
	}
}
