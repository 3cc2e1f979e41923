package state

import (
	"cmp"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/wire"
)

// ChangedKey names a key and a block that changed it.
type ChangedKey struct {
	Key      string
	Sequence uint64
}

// keyChange is a wire.Change of the current block.
type keyChange struct {
	key             string
	namespaceLength int
	version         uint64
	kind            wire.ChangeKind
	requestIndex    uint32
	// order is the change's index among all of the block.
	order int
}

func (c *keyChange) getNamespace() string { return c.key[:c.namespaceLength] }

// changeLogMemory is reused from block to block.
type changeLogMemory struct {
	changes           []keyChange
	changedNamespaces []changedNamespace
	changeMessages    []*wire.Change
	changeRecord      wire.ChangeRecord
	packedChanges     []byte
}

func (e *executor) getChangedKeys() []ChangedKey {
	keys := make([]ChangedKey, len(e.changes))
	for index, entry := range e.changes {
		keys[index] = ChangedKey{Key: entry.key, Sequence: e.head.Sequence}
	}
	return keys
}

func (e *executor) addChange(key *mutableKey, kind wire.ChangeKind, version uint64) {
	e.changes = append(e.changes, keyChange{
		key: key.name, namespaceLength: len(key.parsed.Namespace), version: version, kind: kind, requestIndex: e.requestIndex, order: len(e.changes),
	})
}

// saveChanges writes packed records with one entry for each namespace that the block changed.
func (e *executor) saveChanges() {
	slices.SortFunc(e.changes, func(a, b keyChange) int {
		return cmp.Or(strings.Compare(a.getNamespace(), b.getNamespace()), a.order-b.order)
	})
	var keys [][]byte
	packed := e.packedChanges[:0]
	savePart := func() {
		keys = append(keys, buildChangeKey(make([]byte, 0, 2*numberSize), e.head.Sequence, uint32(len(keys))))
		e.writes.setValue(keys[len(keys)-1], packed)
		packed = packed[:0]
	}
	for remaining := e.changes; len(remaining) > 0; {
		namespace, record := remaining[0].getNamespace(), e.buildChangeRecord(remaining)
		remaining = remaining[len(record.Changes):]
		recordBytes := record.SizeVT()
		if isPackedRecordFull(packed, len(namespace)+recordBytes) {
			savePart()
		}
		packed = wire.AppendEncoded(appendPackedName(packed, namespace, recordBytes), record, recordBytes)
		e.changedNamespaces = append(e.changedNamespaces, changedNamespace{name: namespace, part: uint32(len(keys))})
	}
	if len(packed) > 0 {
		savePart()
	}
	e.packedChanges = packed
	e.scheduleBlockTimer(e.head.TimeNs+int64(changeLogRetention), timerChangeLog, keys)
}

// buildChangeRecord returns the leading changes that share a namespace. The next call reuses the record.
func (e *executor) buildChangeRecord(changes []keyChange) *wire.ChangeRecord {
	for _, message := range e.changeRecord.Changes {
		message.Key = "" // It would keep an earlier block alive.
	}
	changeCount := 0
	for ; changeCount < len(changes) && changes[changeCount].getNamespace() == changes[0].getNamespace(); changeCount++ {
		if changeCount == len(e.changeMessages) {
			e.changeMessages = append(e.changeMessages, &wire.Change{})
		}
		change, message := &changes[changeCount], e.changeMessages[changeCount]
		message.Key, message.Kind, message.Version, message.Index = change.key[change.namespaceLength+1:], change.kind, change.version, change.requestIndex
	}
	e.changeRecord.Changes = e.changeMessages[:changeCount]
	return &e.changeRecord
}
