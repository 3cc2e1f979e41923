package checker

import "github.com/rivenmoor/heptad/internal/testing/harness/history"

// resolveReads matches each returned value with the write that sent it. A write with an unknown
// outcome whose value was read becomes a successful write at the position that the read reported.
// So do the other writes of its transaction, whose Version stays zero unless they were read too.
func resolveReads(entries []entry, bases keyBases, violations *Violations) {
	writeByID := map[uint64]*entry{}
	for index := range entries {
		write := &entries[index]
		if write.Kind != history.Put && write.Kind != history.CompareAndSwap {
			continue
		}
		if first, isKnown := writeByID[write.WriteID]; isKnown {
			violations.Add(MalformedHistory, "two writes have one write ID: %v and %v", first.Operation, write.Operation)
		}
		if write.Outcome == history.OK && write.Version == 0 && !write.isInferred {
			violations.Add(WrongResult, "%v returned no version", write.Operation)
		}
		writeByID[write.WriteID] = write
	}

	positionByRequest := map[uint64]history.Position{}
	for index := range entries {
		read := &entries[index]
		if read.Kind != history.Get || read.Outcome != history.OK {
			continue
		}
		write := writeByID[read.WriteID]
		if write == nil {
			write = bases.findLastPut(read)
		}
		switch {
		case write == nil || write.Key != read.Key || write.Outcome == history.Conflict:
			violations.Add(PhantomValue, "%v returned a value that was rejected or never sent for this key", read.Operation)
		case write.Outcome == history.Unknown:
			write.Outcome, write.Version, write.Position, write.isInferred = history.OK, read.Version, read.Position, true
			positionByRequest[write.RequestID] = read.Position
		case write.isInferred && write.Version == 0 && write.Position == read.Position: // An earlier part of a Stream inferred it.
			write.Version = read.Version
		case write.Version != read.Version || write.Position != read.Position:
			violations.Add(DuplicateWrite, "%v returned the value of %v with another version or position", read.Operation, write.Operation)
		}
	}

	for index := range entries {
		if write := &entries[index]; write.Outcome == history.Unknown {
			if position, isApplied := positionByRequest[write.RequestID]; isApplied {
				write.Outcome, write.Position, write.isInferred = history.OK, position, true
			}
		}
	}
}
