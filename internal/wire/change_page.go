package wire

import "slices"

// numbersPerChange is the stride of ChangePage.Numbers.
const numbersPerChange = 5

// PagedChange is one change of a ChangePage.
type PagedChange struct {
	// Suffix completes the key. It is empty in the page of a key, and never in that of a prefix.
	Suffix            string
	Sequence, Version uint64
	Offset, Index     uint32
	Kind              ChangeKind
}

// GetChangeCount accepts a nil page.
func (x *ChangePage) GetChangeCount() int { return len(x.GetNumbers()) / numbersPerChange }

// GetChange requires an index below GetChangeCount.
func (x *ChangePage) GetChange(index int) PagedChange {
	numbers := x.Numbers[index*numbersPerChange:][:numbersPerChange]
	change := PagedChange{Sequence: numbers[0], Offset: uint32(numbers[1]), Index: uint32(numbers[2]), Kind: ChangeKind(numbers[3]), Version: numbers[4]}
	if index < len(x.Suffixes) {
		change.Suffix = x.Suffixes[index]
	}
	return change
}

// Grow makes room for changeCount more changes.
func (x *ChangePage) Grow(changeCount int) {
	x.Numbers = slices.Grow(x.Numbers, changeCount*numbersPerChange)
}

// AppendChange adds change at the end.
func (x *ChangePage) AppendChange(change PagedChange) {
	x.Numbers = append(x.Numbers, change.Sequence, uint64(change.Offset), uint64(change.Index), uint64(change.Kind), change.Version)
	if change.Suffix != "" {
		x.Suffixes = append(x.Suffixes, change.Suffix)
	}
}
