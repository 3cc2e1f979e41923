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

// keyChange is a wire.Change of the current block.
type keyChange struct {
	key             string
	namespaceLength int
	version         uint64
	kind            wire.ChangeKind
	requestIndex    uint32
	// nextIndex links the changes of a namespace in order. It is 0 in the last.
	nextIndex uint32
}

func (c *keyChange) getNamespace() string { return c.key[:c.namespaceLength] }

// changeLogMemory is reused from block to block.
type changeLogMemory struct {
	changes           []keyChange
	changedNamespaces []changedNamespace
	firstChanges      map[string]uint32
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
		key: key.name, namespaceLength: len(key.parsed.Namespace), version: version, kind: kind, requestIndex: e.requestIndex,
	})
}

// saveChanges writes packed records with one entry for each namespace that the block changed.
func (e *executor) saveChanges() {
	e.groupChanges()
	var keys [][]byte
	packed := e.packedChanges[:0]
	savePart := func() {
		keys = append(keys, buildChangeKey(make([]byte, 0, 2*numberSize), e.head.Sequence, uint32(len(keys))))
		e.writes.setValue(keys[len(keys)-1], packed)
		packed = packed[:0]
	}
	for index, changed := range e.changedNamespaces {
		namespace, record := changed.name, e.buildChangeRecord(e.firstChanges[changed.name])
		delete(e.firstChanges, namespace)
		recordBytes := record.SizeVT()
		if isPackedRecordFull(packed, len(namespace)+recordBytes) {
			savePart()
		}
		packed = wire.AppendEncoded(appendPackedName(packed, namespace, recordBytes), record, recordBytes)
		e.changedNamespaces[index].part = uint32(len(keys))
	}
	if len(packed) > 0 {
		savePart()
	}
	e.packedChanges = packed
	e.scheduleBlockTimer(e.head.TimeNs+int64(changeLogRetention), timerChangeLog, keys)
}

// groupChanges links the changes of each namespace, and lists the namespaces in order.
func (e *executor) groupChanges() {
	if e.firstChanges == nil {
		e.firstChanges = map[string]uint32{}
	}
	for index := len(e.changes) - 1; index >= 0; index-- {
		change := &e.changes[index]
		if change.nextIndex = e.firstChanges[change.getNamespace()]; change.nextIndex == 0 {
			e.changedNamespaces = append(e.changedNamespaces, changedNamespace{name: change.getNamespace()})
		}
		e.firstChanges[change.getNamespace()] = uint32(index)
	}
	slices.SortFunc(e.changedNamespaces, func(first, second changedNamespace) int { return strings.Compare(first.name, second.name) })
}

// buildChangeRecord returns the changes that are linked from index on. The next call reuses the record.
func (e *executor) buildChangeRecord(index uint32) *wire.ChangeRecord {
	for _, message := range e.changeRecord.Changes {
		message.Key = "" // It would keep an earlier block alive.
	}
	changeCount := 0
	for ; changeCount == 0 || index != 0; changeCount, index = changeCount+1, e.changes[index].nextIndex {
		if changeCount == len(e.changeMessages) {
			e.changeMessages = append(e.changeMessages, &wire.Change{})
		}
		change, message := &e.changes[index], e.changeMessages[changeCount]
		message.Key, message.Kind, message.Version, message.Index = change.key[change.namespaceLength+1:], change.kind, change.version, change.requestIndex
	}
	e.changeRecord.Changes = e.changeMessages[:changeCount]
	return &e.changeRecord
}
