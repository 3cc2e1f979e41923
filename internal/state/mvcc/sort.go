package mvcc

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/cockroachdb/crlib/crbytes"
)

// minAbbreviatedSortCount is the number of keys from which abbreviating them costs less than comparing them.
const minAbbreviatedSortCount = 8

// writeSorter sorts integers that hold the next bits of a key above the index of its write, and repeats
// that for each group of ties. Keys share long prefixes, which a comparison sort would read at every step.
type writeSorter struct {
	writes, sorted []Write
	items          []uint64
	indexMask      uint64
	addWork        func(durationNs int)
}

// sortWrites returns writes in key order, in memory that the next call reuses. It reports its progress to addWork.
func (s *writeSorter) sortWrites(writes []Write, addWork func(durationNs int)) []Write {
	s.writes, s.indexMask, s.addWork = writes, 1<<bits.Len(uint(len(writes)))-1, addWork
	s.items, s.sorted = slices.Grow(s.items[:0], len(writes)), slices.Grow(s.sorted[:0], len(writes))
	for index := range writes {
		s.items = append(s.items, uint64(index))
	}
	s.sortItems(s.items, 0)
	for _, item := range s.items {
		s.sorted = append(s.sorted, writes[item&s.indexMask])
	}
	return s.sorted
}

func (s *writeSorter) getKey(item uint64) []byte { return s.writes[item&s.indexMask].Key }

// sortItems requires that the keys share their first prefixLength bytes.
func (s *writeSorter) sortItems(items []uint64, prefixLength int) {
	if len(items) >= minAbbreviatedSortCount {
		prefixLength = s.abbreviateKeys(items, prefixLength)
		slices.Sort(items)
	}
	s.addWork(len(items) * sortKeyNs)
	// Keys that differ only in trailing zeros have equal abbreviations.
	if len(items) < minAbbreviatedSortCount || items[0]^items[len(items)-1] <= s.indexMask {
		slices.SortFunc(items, func(first, second uint64) int {
			return bytes.Compare(s.getKey(first)[prefixLength:], s.getKey(second)[prefixLength:])
		})
		return
	}
	for start, end := 0, 1; start < len(items); start, end = end, end+1 {
		for end < len(items) && items[start]^items[end] <= s.indexMask {
			end++
		}
		if end-start > 1 {
			s.sortItems(items[start:end], prefixLength)
		}
	}
}

// abbreviateKeys stores in items the bits that follow the keys' longest shared prefix, whose length it returns.
func (s *writeSorter) abbreviateKeys(items []uint64, prefixLength int) int {
	shared := s.getKey(items[0])[prefixLength:]
	for _, item := range items {
		if shared = shared[:crbytes.CommonPrefix(shared, s.getKey(item)[prefixLength:])]; len(shared) == 0 {
			break
		}
	}
	prefixLength += len(shared)
	for index, item := range items {
		var padded [8]byte
		copy(padded[:], s.getKey(item)[prefixLength:])
		items[index] = binary.BigEndian.Uint64(padded[:])&^s.indexMask | item&s.indexMask
	}
	return prefixLength
}
