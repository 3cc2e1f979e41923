package state

import (
	"encoding/binary"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxChangeEntryBytes ends a namespace's entry in one part, because a snapshot cannot split a record into chunks.
// It is part of the replicated rules.
const maxChangeEntryBytes = 256 << 10

// AllNamespaces is the entry of Execution.AccessScopes for a change that may concern any namespace.
const AllNamespaces = ""

// IsRevokedID reports whether an entry of Execution.AccessScopes is a SPIFFE ID.
func IsRevokedID(accessScope string) bool { return strings.HasPrefix(accessScope, spiffeScheme) }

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

// saveChanges writes packed records with an entry, in one or more consecutive parts, for each namespace that the block changed.
func (e *executor) saveChanges() {
	e.groupChanges()
	var keys [][]byte
	packed := e.packedChanges[:0]
	savePart := func() {
		keys = append(keys, buildChangeKey(make([]byte, 0, 2*numberSize), e.head.Sequence, uint32(len(keys))))
		e.writes.setValue(keys[len(keys)-1], packed)
		packed = packed[:0]
	}
	for index := range e.changedNamespaces {
		changed := &e.changedNamespaces[index]
		for changes := e.buildChangeMessages(e.firstChanges[changed.name]); len(changes) > 0; changed.partCount++ {
			var recordBytes int
			changes, recordBytes = e.fillChangeRecord(changes)
			if changed.partCount > 0 || isPackedRecordFull(packed, len(changed.name)+recordBytes) {
				savePart()
			}
			packed = wire.AppendEncoded(appendPackedName(packed, changed.name, recordBytes), &e.changeRecord, recordBytes)
			changed.firstPart = uint32(len(keys)) - changed.partCount
		}
		delete(e.firstChanges, changed.name)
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

// buildChangeMessages returns the changes that are linked from index on. The next call reuses them.
func (e *executor) buildChangeMessages(index uint32) []*wire.Change {
	for _, message := range e.changeMessages {
		message.Key = "" // It would keep an earlier block alive.
	}
	messages, previousKey := e.changeMessages[:0], ""
	for ; len(messages) == 0 || index != 0; index = e.changes[index].nextIndex {
		if messages = slices.Grow(messages, 1)[:len(messages)+1]; messages[len(messages)-1] == nil {
			messages[len(messages)-1] = &wire.Change{}
		}
		change, message := &e.changes[index], messages[len(messages)-1]
		message.Kind, message.Version, message.Index = change.kind, change.version, change.requestIndex
		// An operation names its key once for thousands of versions, and its quota assumes that the log does too.
		if change.key != previousKey || !e.rules.Has(rules.SplitChangeRecords) {
			message.Key, previousKey = change.key[change.namespaceLength+1:], change.key
		}
	}
	e.changeMessages = messages
	return messages
}

// fillChangeRecord moves the changes of one part to e.changeRecord.
func (e *executor) fillChangeRecord(changes []*wire.Change) (rest []*wire.Change, recordBytes int) {
	changeCount := 0
	for ; changeCount < len(changes) && (recordBytes < maxChangeEntryBytes || !e.rules.Has(rules.SplitChangeRecords)); changeCount++ {
		recordBytes += protowire.SizeTag(1) + protowire.SizeBytes(changes[changeCount].SizeVT())
	}
	e.changeRecord.Changes = changes[:changeCount]
	return changes[changeCount:], recordBytes
}

// removeOversizedChanges is part of the upgrade. Earlier rules stored all changes of a block and a namespace in one record.
// It raises the horizon, so a cursor before that block gets an error and not a gap.
func (e *executor) removeOversizedChanges() {
	const maxRecordBytes = wire.MaxReplicaMessageBytes / 2
	e.scanRange([]byte{tableChange}, []byte{tableChange + 1}, func(key, value []byte) bool {
		if len(value) > maxRecordBytes {
			e.writes.deleteKey(key)
			e.head.ChangeLogHorizon = max(e.head.ChangeLogHorizon, binary.BigEndian.Uint64(key[1:]))
			e.head.BytesSinceCheckpoint += uint64(len(value))
		}
		return true
	})
}
