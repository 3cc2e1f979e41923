package wire

import (
	"encoding/binary"
	"iter"
	"slices"
)

// typicalChangeBytes is the usual size of one change in ChangePage.Numbers.
const typicalChangeBytes = 10

// PagedChange is one change of a ChangePage.
type PagedChange struct {
	// Suffix completes the key. It is empty in the page of a key, and never in that of a prefix.
	Suffix            string
	Sequence, Version uint64
	Offset, Index     uint32
	Kind              ChangeKind
}

// IterateChanges accepts a nil page. It stops at a malformed change.
func (x *ChangePage) IterateChanges() iter.Seq[PagedChange] {
	return func(yield func(PagedChange) bool) {
		rest := x.GetNumbers()
		for index := 0; len(rest) > 0; index++ {
			var numbers [5]uint64
			for field := range numbers {
				var byteCount int
				if numbers[field], byteCount = binary.Uvarint(rest); byteCount <= 0 {
					return
				}
				rest = rest[byteCount:]
			}
			change := PagedChange{Sequence: numbers[0], Offset: uint32(numbers[1]), Index: uint32(numbers[2]), Kind: ChangeKind(numbers[3]), Version: numbers[4]}
			if index < len(x.Suffixes) {
				change.Suffix = x.Suffixes[index]
			}
			if !yield(change) {
				return
			}
		}
	}
}

// Grow makes room for about changeCount more changes.
func (x *ChangePage) Grow(changeCount int) {
	x.Numbers = slices.Grow(x.Numbers, changeCount*typicalChangeBytes)
}

// AppendChange adds change at the end.
func (x *ChangePage) AppendChange(change PagedChange) {
	numbers := x.Numbers
	for _, number := range [...]uint64{change.Sequence, uint64(change.Offset), uint64(change.Index), uint64(change.Kind), change.Version} {
		numbers = binary.AppendUvarint(numbers, number)
	}
	x.Numbers = numbers
	x.ChangeCount++
	if change.Suffix != "" {
		x.Suffixes = append(x.Suffixes, change.Suffix)
	}
}
