package checker

import (
	"math"
	"slices"

	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

// maxRetainedCount bounds the operations on keys that have a write with an unknown outcome.
const maxRetainedCount = 4 << 20

// keyBase replaces the operations on one key that a Stream has verified and discarded.
type keyBase struct {
	state keyState
	// writeID and putPosition are those of the last put, and changeSequence is the block of the last put or delete.
	writeID        uint64
	putPosition    history.Position
	changeSequence uint64
}

// keyBases is indexed by key. A key beyond its length was never written.
type keyBases []keyBase

func (b keyBases) getBase(key uint32) keyBase {
	if int(key) < len(b) {
		return b[key]
	}
	return keyBase{}
}

// findLastPut returns the discarded put whose value read returned, or nil if that is not the key's last one.
func (b keyBases) findLastPut(read *entry) *entry {
	base := b.getBase(read.Key)
	if base.state.version == 0 || base.writeID != read.WriteID {
		return nil
	}
	return &entry{Operation: history.Operation{
		Kind: history.Put, Outcome: history.OK, Key: read.Key, WriteID: base.writeID, Version: base.state.version, Position: base.putPosition,
	}}
}

// Stream applies the rules of Check to a history that arrives in parts, in memory that depends on the
// number of keys and not on the length of the history. It does not support lists and watchers.
//
// Each part comes with a horizon, before which no later operation was invoked. So no later operation
// can be ordered at or below the horizon's floor, and the operations up to that position are replayed
// and replaced by each key's state. A key with a write of unknown outcome keeps its operations, because
// a read may reveal that write's position at any time. If those writes are single puts, it keeps only them.
type Stream struct {
	options Options
	floors  floorTracker
	bases   keyBases
	// early holds operations that were invoked at or after the horizon, and so have no floor yet.
	early []entry
	// retained holds the operations above the horizon's floor, and those on keys with an unknown write.
	retained []entry
	result   Result
}

// NewStream returns a Stream for a history that starts with every key absent.
func NewStream(options Options) *Stream {
	return &Stream{options: options, floors: floorTracker{clockError: options.ClockError}}
}

// AddOperations takes the next part, which it neither modifies nor retains. Every operation of a later
// part must have been invoked at or after horizonNs, by its own machine's clock.
func (s *Stream) AddOperations(operations []history.Operation, horizonNs int64) {
	entries, timedObservations, untimedObservations := classifyOperations(operations, &s.result)
	if len(timedObservations)+len(untimedObservations) > 0 {
		s.result.Violations.Add(IncompleteCheck, "the streaming check does not support lists and watchers")
	}
	markSingleWrites(entries)
	s.floors.addCompletions(entries)
	entries, s.early = splitEntries(append(entries, s.early...), func(next *entry) bool { return next.InvokeNs >= horizonNs })
	s.floors.setFloors(entries)
	cut := s.floors.discardBefore(horizonNs)
	if horizonNs == math.MaxInt64 {
		cut = history.GetBlockEnd(math.MaxUint64)
	}
	entries, s.retained = splitEntries(append(entries, s.retained...), func(next *entry) bool {
		return next.IsAnswered() && next.getOrder().Compare(cut) > 0
	})
	s.checkEntries(entries)
	if len(s.retained) > maxRetainedCount {
		s.result.Violations.Add(IncompleteCheck, "more than %d operations wait for writes with an unknown outcome", maxRetainedCount)
		s.retained = nil
	}
}

// markSingleWrites sets isAlone. The operations of a transaction arrive in one part.
func markSingleWrites(entries []entry) {
	countByRequest := map[uint64]int{}
	for index := range entries {
		if entries[index].Outcome == history.Unknown {
			countByRequest[entries[index].RequestID]++
		}
	}
	for index := range entries {
		if write := &entries[index]; write.Outcome == history.Unknown {
			write.isAlone = countByRequest[write.RequestID] == 1
		}
	}
}

// GetViolations returns those that were found so far.
func (s *Stream) GetViolations() Violations { return s.result.Violations }

// Finish checks what remains, and returns the verdict on the whole history.
func (s *Stream) Finish() Result {
	s.AddOperations(nil, math.MaxInt64)
	s.result.checkOperationCount(s.options)
	return s.result
}

// splitEntries moves the entries that isSelected accepts to a new slice.
func splitEntries(entries []entry, isSelected func(*entry) bool) (others, selected []entry) {
	others = slices.DeleteFunc(entries, func(next entry) bool {
		if !isSelected(&next) {
			return false
		}
		selected = append(selected, next)
		return true
	})
	return others, selected
}

func (s *Stream) checkEntries(entries []entry) {
	var violations Violations // A retained operation repeats its violation, which Merge omits.
	operations := make([]history.Operation, len(entries))
	for index := range entries {
		if operations[index] = entries[index].Operation; entries[index].isInferred {
			operations[index].Outcome = history.Unknown // It may have taken effect after its return time.
		}
	}
	crossCheckKeys(operations, s.options.ClockError, s.bases, &s.result)

	entries, staleReads := splitEntries(entries, func(next *entry) bool {
		return next.Kind == history.Get && next.LastChange < s.bases.getBase(next.Key).changeSequence
	})
	for _, read := range staleReads {
		violations.Add(StaleRead, "%v was invoked after an operation at position %v had returned, but does not reflect block %d",
			read.Operation, read.floor, s.bases.getBase(read.Key).changeSequence)
	}
	resolveReads(entries, s.bases, &violations)
	checkWritePositions(entries, &violations)
	visitKeys(entries, func(key uint32, answered, unknown []*entry) {
		initial := s.bases.getBase(key).state
		if usedCount := initial.usedCounts[putClass]; usedCount > len(unknown) {
			violations.Add(DuplicateWrite, "key %d has %d versions without a known write, but only %d unknown outcomes",
				key, usedCount, len(unknown))
		}
		state := replayKey(initial, answered, unknown, &violations)
		if isStateDetermined(answered, unknown) {
			s.updateBase(key, state, answered)
			answered = nil
		}
		s.retainKey(answered, unknown)
	})
	s.result.Violations.Merge(violations)
}

// isStateDetermined reports whether only one state can follow answered. That also holds with unknown puts if each
// answer has its version, because the gaps between versions then count those that took effect.
func isStateDetermined(answered, unknown []*entry) bool {
	hasOnlyPuts := !slices.ContainsFunc(unknown, func(write *entry) bool {
		return write.Kind != history.Put || !write.isAlone
	})
	hasVersions := !slices.ContainsFunc(answered, func(next *entry) bool { return next.Version == 0 })
	// After a conflict, a read may still reveal which put created the last version.
	isLastPutKnown := len(answered) == 0 || answered[len(answered)-1].Outcome != history.Conflict
	return len(unknown) == 0 || (hasOnlyPuts && hasVersions && isLastPutKnown)
}

func (s *Stream) updateBase(key uint32, state keyState, answered []*entry) {
	if missingCount := int(key) + 1 - len(s.bases); missingCount > 0 {
		s.bases = append(s.bases, make(keyBases, missingCount)...)
	}
	base := &s.bases[key]
	base.state = state
	for _, next := range answered {
		if next.Kind != history.Get && next.Outcome == history.OK {
			base.changeSequence = next.Position.Sequence
		}
		if next.hasNewVersion() {
			base.writeID, base.putPosition = next.WriteID, next.Position
		}
	}
}

// retainKey keeps one of several reads with the same answer: the last to be invoked, whose floor is the highest.
func (s *Stream) retainKey(answered, unknown []*entry) {
	for index, next := range answered {
		if index == 0 || !isSameAnswer(answered[index-1], next) {
			s.retained = append(s.retained, *next)
		} else if last := &s.retained[len(s.retained)-1]; next.floor.Compare(last.floor) > 0 {
			*last = *next
		}
	}
	for _, next := range unknown {
		s.retained = append(s.retained, *next)
	}
}

func isSameAnswer(a, b *entry) bool {
	return a.Kind == history.Get && b.Kind == history.Get && a.Outcome == b.Outcome && a.LastChange == b.LastChange &&
		a.Version == b.Version && a.WriteID == b.WriteID && a.Position == b.Position
}
