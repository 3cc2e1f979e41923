package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

type completion struct {
	returnNs int64
	position history.Position
}

// floorIndex maps a time to the highest position among the operations that returned before it.
type floorIndex []completion

// buildFloorIndex reuses the memory of completions.
func buildFloorIndex(completions []completion) floorIndex {
	slices.SortFunc(completions, func(a, b completion) int { return cmp.Compare(a.returnNs, b.returnNs) })
	index := completions[:0]
	for _, next := range completions {
		if len(index) == 0 || next.position.Compare(index[len(index)-1].position) > 0 {
			index = append(index, next)
		}
	}
	return index
}

func (f floorIndex) countBefore(timeNs int64) int {
	count, _ := slices.BinarySearchFunc(f, timeNs, func(c completion, timeNs int64) int { return cmp.Compare(c.returnNs, timeNs) })
	return count
}

func (f floorIndex) findFloor(timeNs int64) history.Position {
	count := f.countBefore(timeNs)
	if count == 0 {
		return history.Position{}
	}
	return f[count-1].position
}

func getLaterPosition(a, b history.Position) history.Position {
	if a.Compare(b) > 0 {
		return a
	}
	return b
}

// floorTracker compares times of one machine exactly, and times of different machines only if they
// differ by more than clockError.
type floorTracker struct {
	clockError time.Duration
	byMachine  map[uint16]floorIndex
	global     floorIndex
}

func (t *floorTracker) addCompletions(entries []entry) {
	if t.byMachine == nil {
		t.byMachine = map[uint16]floorIndex{}
	}
	for index := range entries {
		if current := &entries[index]; current.IsAnswered() {
			t.byMachine[current.Machine] = append(t.byMachine[current.Machine], completion{current.ReturnNs, current.getOrder()})
		}
	}
	var allCompletions []completion
	for machine, completions := range t.byMachine {
		t.byMachine[machine] = buildFloorIndex(completions)
		allCompletions = append(allCompletions, t.byMachine[machine]...)
	}
	t.global = buildFloorIndex(allCompletions)
}

// setFloors requires the completions of all operations that returned before one of entries was invoked.
func (t *floorTracker) setFloors(entries []entry) {
	for index := range entries {
		current := &entries[index]
		current.floor = getLaterPosition(
			t.byMachine[current.Machine].findFloor(current.InvokeNs),
			t.global.findFloor(current.InvokeNs-t.clockError.Nanoseconds()))
	}
}

// discardBefore forgets what no operation invoked at or after timeNs needs, and returns the lowest floor that one can have.
func (t *floorTracker) discardBefore(timeNs int64) history.Position {
	timeNs -= t.clockError.Nanoseconds()
	for machine, index := range t.byMachine {
		t.byMachine[machine] = slices.Delete(index, 0, max(0, index.countBefore(timeNs)-1))
	}
	t.global = slices.Delete(t.global, 0, max(0, t.global.countBefore(timeNs)-1))
	return t.global.findFloor(timeNs)
}

// checkWritePositions verifies that positions and write requests correspond one to one, and that
// each write follows every operation that returned before its invocation.
func checkWritePositions(entries []entry, violations *Violations) {
	firstByRequest := map[uint64]*entry{}
	firstByPosition := map[history.Position]*entry{}
	for index := range entries {
		write := &entries[index]
		if write.Kind == history.Get || !write.IsAnswered() {
			continue
		}
		if first, isKnown := firstByRequest[write.RequestID]; isKnown {
			if first.Position != write.Position {
				violations.Add(TotalOrder, "one transaction has two positions: %v and %v", first.Operation, write.Operation)
			}
			continue
		}
		if first, isKnown := firstByPosition[write.Position]; isKnown {
			violations.Add(TotalOrder, "two requests have one position: %v and %v", first.Operation, write.Operation)
		}
		firstByRequest[write.RequestID], firstByPosition[write.Position] = write, write
		if write.Position.Compare(write.floor) <= 0 {
			violations.Add(RealTimeOrder, "%v was invoked after an operation at position %v had returned", write.Operation, write.floor)
		}
	}
}
