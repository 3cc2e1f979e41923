package checker

import (
	"slices"

	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

// maxStateCount bounds the possible states of one key at one position.
const maxStateCount = 1 << 17

// Unknown writes whose values nobody read are interchangeable within a class, except that each can
// apply only above its floor. So a state counts how many of a class it used, lowest floor first.
const (
	putClass = iota
	deleteClass
	unknownClassCount
)

// unknownPool holds the writes to one key that may or may not have taken effect.
type unknownPool struct {
	floorsByClass [unknownClassCount][]history.Position
	// floorByExpectedVersion holds the compare-and-swaps. They need no count, because the key
	// leaves each version only once.
	floorByExpectedVersion map[uint64]history.Position
}

func newUnknownPool(writes []*entry) *unknownPool {
	pool := &unknownPool{floorByExpectedVersion: map[uint64]history.Position{}}
	slices.SortFunc(writes, func(a, b *entry) int { return a.floor.Compare(b.floor) })
	for _, write := range writes {
		switch write.Kind {
		case history.Put:
			pool.floorsByClass[putClass] = append(pool.floorsByClass[putClass], write.floor)
		case history.Delete:
			pool.floorsByClass[deleteClass] = append(pool.floorsByClass[deleteClass], write.floor)
		default:
			if _, isKnown := pool.floorByExpectedVersion[write.ExpectedVersion]; !isKnown {
				pool.floorByExpectedVersion[write.ExpectedVersion] = write.floor
			}
		}
	}
	return pool
}

// isAtLeastAsPermissive reports whether s explains every continuation that other explains, given
// that both have the same presence and version.
func (s keyState) isAtLeastAsPermissive(other keyState) bool {
	for class, usedCount := range s.usedCounts {
		if usedCount > other.usedCounts[class] {
			return false
		}
	}
	return s.readFloor.Compare(other.readFloor) <= 0
}

// expandStates returns the states that any number of unknown writes can reach from states
// immediately before position, or nil if there are more than maxStateCount. The latest position is
// the only one to try, because a later write is above more floors.
func (p *unknownPool) expandStates(states []keyState, position history.Position, versionLimit uint64) []keyState {
	type groupKey struct {
		isPresent bool
		version   uint64
	}
	groups := map[groupKey][]keyState{}
	var expanded []keyState
	addState := func(state keyState) {
		key := groupKey{state.isPresent, state.version}
		if !slices.ContainsFunc(groups[key], func(other keyState) bool { return other.isAtLeastAsPermissive(state) }) {
			groups[key] = append(slices.DeleteFunc(groups[key], state.isAtLeastAsPermissive), state)
			expanded = append(expanded, state)
		}
	}
	isDominated := func(state keyState) bool {
		return !slices.Contains(groups[groupKey{state.isPresent, state.version}], state)
	}
	for _, state := range states {
		addState(state)
	}
	for index := 0; index < len(expanded); index++ {
		if len(expanded) > maxStateCount {
			return nil
		}
		if state := expanded[index]; !isDominated(state) {
			p.visitSuccessors(state, position, versionLimit, addState)
		}
	}
	return slices.DeleteFunc(expanded, isDominated)
}

func (p *unknownPool) visitSuccessors(state keyState, position history.Position, versionLimit uint64, visit func(keyState)) {
	canPut := state.version < versionLimit
	if floor, isKnown := p.floorByExpectedVersion[state.version]; isKnown && canPut && floor.Compare(position) < 0 {
		if next, isOrdered := state.applyChange(true, position); isOrdered {
			visit(next)
		}
	}
	isApplicable := [unknownClassCount]bool{putClass: canPut, deleteClass: state.isPresent}
	for class, floors := range p.floorsByClass {
		usedCount := state.usedCounts[class]
		if !isApplicable[class] || usedCount >= len(floors) || floors[usedCount].Compare(position) >= 0 {
			continue
		}
		if next, isOrdered := state.applyChange(class != deleteClass, position); isOrdered {
			next.usedCounts[class]++
			visit(next)
		}
	}
}
