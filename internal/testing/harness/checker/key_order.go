package checker

import (
	"cmp"
	"math"
	"slices"

	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

// keyState is one possible state of a key. Without unknown outcomes there is exactly one.
type keyState struct {
	isPresent bool
	version   uint64 // Counts the successful puts; a delete does not reset it.
	// readFloor is the highest floor among the reads that returned this state. Those reads are stale
	// unless the next change comes after it.
	readFloor history.Position
	// usedCounts holds the number of unknown writes of each class that led to this state.
	usedCounts [unknownClassCount]int
}

// applyChange returns the state after a put or a delete at position, and whether every read of the
// previous state can precede that position.
func (s keyState) applyChange(isPut bool, position history.Position) (keyState, bool) {
	isOrdered := s.readFloor.Compare(position) < 0
	s.isPresent, s.readFloor = isPut, history.Position{}
	if isPut {
		s.version++
	}
	return s, isOrdered
}

// applyEntry returns the state after an answered operation, or the kind of violation.
func (s keyState) applyEntry(current *entry) (keyState, ViolationKind) {
	isExpected, nextVersion := s.isPresent, s.version
	switch {
	case current.Outcome == history.NotFound:
		isExpected = !s.isPresent
	case current.Outcome == history.Conflict:
		isExpected = s.version != current.ExpectedVersion
	case current.hasNewVersion():
		isExpected = current.Kind == history.Put || s.version == current.ExpectedVersion
		nextVersion++
	}
	switch {
	case !isExpected || (current.Version != 0 && current.Version != nextVersion):
		return s, WrongResult
	case current.Kind == history.Get:
		s.readFloor = getLaterPosition(s.readFloor, current.floor)
	case current.Outcome == history.OK:
		next, isOrdered := s.applyChange(current.hasNewVersion(), current.Position)
		if !isOrdered {
			return s, StaleRead
		}
		return next, ""
	}
	return s, ""
}

// visitKeys passes the operations of each key, the answered ones in the stated order.
func visitKeys(entries []entry, visit func(key uint32, answered, unknown []*entry)) {
	// Sorting small references moves a quarter of the bytes that sorting entries would.
	type reference struct {
		order history.Position
		key   uint32
		index uint32
	}
	references := make([]reference, len(entries))
	for index := range entries {
		references[index] = reference{entries[index].getOrder(), entries[index].Key, uint32(index)}
	}
	slices.SortFunc(references, func(a, b reference) int {
		if a.key != b.key {
			return cmp.Compare(a.key, b.key)
		}
		return a.order.Compare(b.order)
	})
	var answered, unknown []*entry
	for position, current := range references {
		if next := &entries[current.index]; next.IsAnswered() {
			answered = append(answered, next)
		} else {
			unknown = append(unknown, next)
		}
		if position+1 == len(references) || references[position+1].key != current.key {
			visit(current.key, answered, unknown)
			answered, unknown = answered[:0], unknown[:0]
		}
	}
}

// replayKey reports the first operation of answered that no possible state explains. It returns the
// final state, which is the only one if unknown is empty and there is no violation.
func replayKey(initial keyState, answered, unknown []*entry, violations *Violations) keyState {
	states := []keyState{initial}
	var pool *unknownPool
	var versionLimits []uint64
	if len(unknown) > 0 {
		pool, versionLimits = newUnknownPool(unknown), computeVersionLimits(answered)
	}
	for index, current := range answered {
		// Two reads with one last change have no position between them at which a write could apply.
		if pool != nil && (index == 0 || answered[index-1].getOrder() != current.getOrder()) {
			if states = pool.expandStates(states, current.getOrder(), versionLimits[index]); states == nil {
				violations.Add(IncompleteCheck, "key %d has more than %d possible states, from %d unknown outcomes", current.Key, maxStateCount, len(unknown))
				return initial
			}
		}
		firstState, violationKind := states[0], WrongResult
		nextStates := states[:0]
		for _, state := range states {
			if next, kind := state.applyEntry(current); kind == "" {
				nextStates = append(nextStates, next)
			} else if kind == StaleRead {
				firstState, violationKind = state, kind
			}
		}
		if states = nextStates; len(states) == 0 {
			reportMismatch(answered[:index], current, firstState, violationKind, violations)
			return firstState
		}
	}
	return states[0]
}

func reportMismatch(previous []*entry, current *entry, state keyState, kind ViolationKind, violations *Violations) {
	if kind == StaleRead {
		for _, read := range slices.Backward(previous) {
			if read.Kind == history.Get && read.floor == state.readFloor {
				violations.Add(kind, "%v was invoked after an operation at position %v had returned, but does not reflect %v", read.Operation, read.floor, current.Operation)
				return
			}
		}
	}
	violations.Add(kind, "%v contradicts the preceding operations, after which is_present=%t version=%d", current.Operation, state.isPresent, state.version)
}

// computeVersionLimits returns, for each operation, the highest version that the key can have
// before it. Versions never decrease, so the next reported version is a limit.
func computeVersionLimits(answered []*entry) []uint64 {
	limits := make([]uint64, len(answered))
	limit := uint64(math.MaxUint64)
	for index, current := range slices.Backward(answered) {
		if current.Version > 0 {
			if limit = current.Version; current.hasNewVersion() {
				limit--
			}
		}
		limits[index] = limit
	}
	return limits
}
