package state

import (
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/wire"
)

// ChangedKey names a key and a block that changed it.
type ChangedKey struct {
	Key      string
	Sequence uint64
}

type namespaceChange struct {
	namespace, key string
	change         *wire.Change
}

func (e *executor) getChangedKeys() []ChangedKey {
	keys := make([]ChangedKey, len(e.changes))
	for index, entry := range e.changes {
		keys[index] = ChangedKey{Key: entry.key, Sequence: e.head.Sequence}
	}
	return keys
}

func (e *executor) addChange(key *mutableKey, kind wire.ChangeKind, version uint64) {
	e.changes = append(e.changes, namespaceChange{key.parsed.Namespace, key.name, &wire.Change{Key: key.parsed.Name, Kind: kind, Version: version, Index: e.requestIndex}})
}

// saveChanges writes one record for each namespace that the block changed.
func (e *executor) saveChanges() {
	slices.SortStableFunc(e.changes, func(a, b namespaceChange) int { return strings.Compare(a.namespace, b.namespace) })
	var keys [][]byte
	record := &wire.ChangeRecord{}
	for index, entry := range e.changes {
		record.Changes = append(record.Changes, entry.change)
		if index+1 == len(e.changes) || e.changes[index+1].namespace != entry.namespace {
			key := buildNumberedKey(tableChange, entry.namespace, e.head.Sequence)
			e.saveRecord(key, record)
			keys, record.Changes = append(keys, key), record.Changes[:0]
		}
	}
	e.scheduleBlockTimer(e.head.TimeNs+int64(changeLogRetention), timerChangeLog, keys)
}
