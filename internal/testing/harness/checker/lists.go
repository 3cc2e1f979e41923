package checker

import (
	"slices"
	"sort"

	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

// keyWrites holds the writes that changed one key, or may have.
type keyWrites struct {
	saved                       []*entry // Sorted by position.
	unknownPuts, unknownDeletes int
}

// indexWrites collects the writes to the keys that lists and watches observed.
func indexWrites(entries, observations []entry) map[uint32]*keyWrites {
	byKey := map[uint32]*keyWrites{}
	for index := range observations {
		if key := observations[index].Key; byKey[key] == nil {
			byKey[key] = &keyWrites{}
		}
	}
	for index := range entries {
		write := &entries[index]
		switch writes := byKey[write.Key]; {
		case writes == nil || write.Kind == history.Get:
		case write.Outcome == history.OK:
			writes.saved = append(writes.saved, write)
		case write.Outcome == history.Unknown && write.Kind == history.Delete:
			writes.unknownDeletes++
		case write.Outcome == history.Unknown:
			writes.unknownPuts++
		}
	}
	for _, writes := range byKey {
		slices.SortFunc(writes.saved, func(a, b *entry) int { return a.Position.Compare(b.Position) })
	}
	return byKey
}

// countThrough returns the number of saved writes at or before position.
func (w *keyWrites) countThrough(position history.Position) int {
	return sort.Search(len(w.saved), func(index int) bool { return w.saved[index].Position.Compare(position) > 0 })
}

// checkListedKey verifies one key of a page. A page is the same from its last change to the block that
// was read, which is not before the floor, so all its keys must match the state at the later of the two.
func checkListedKey(listed *entry, writes *keyWrites, violations *Violations) {
	position := history.GetBlockEnd(max(listed.LastChange, listed.floor.Sequence))
	savedCount := writes.countThrough(position)
	hasValue := savedCount > 0 && writes.saved[savedCount-1].Kind != history.Delete
	switch {
	case listed.Outcome == history.OK && !hasValue && writes.unknownPuts == 0:
		violations.Add(AddedName, "%v names a key that has no value at position %v", listed.Operation, position)
	case listed.Outcome == history.NotFound && hasValue && writes.unknownDeletes == 0:
		violations.Add(HiddenName, "%v omits a key that has a value at position %v", listed.Operation, position)
	}
}
