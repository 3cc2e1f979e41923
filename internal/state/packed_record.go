package state

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// A packed record holds named entries of one block, each as two length-prefixed strings. A record costs
// microseconds to hash, store and delete, whereas an entry costs little more than its bytes.

// maxPackedBytes ends a record unless it is empty. It bounds what a reader of one entry reads besides.
const maxPackedBytes = 4 << 10

func isPackedRecordFull(record []byte, nextEntryBytes int) bool {
	return len(record) > 0 && len(record)+nextEntryBytes > maxPackedBytes
}

// appendPackedName starts an entry. The caller appends the contentBytes bytes of its content.
func appendPackedName[Name string | []byte](record []byte, name Name, contentBytes int) []byte {
	record = append(protowire.AppendVarint(record, uint64(len(name))), name...)
	return protowire.AppendVarint(record, uint64(contentBytes))
}

func (r *recordReader) visitPackedEntries(record []byte, visit func(name, content []byte) (shouldContinue bool)) {
	for len(record) > 0 {
		name, nameBytes := protowire.ConsumeBytes(record)
		content, contentBytes := protowire.ConsumeBytes(record[max(nameBytes, 0):])
		if nameBytes < 0 || contentBytes < 0 {
			r.setError(fmt.Errorf("%w: a packed record ends with %d malformed bytes", ErrCorruptState, len(record)))
			return
		}
		if !visit(name, content) {
			return
		}
		record = record[nameBytes+contentBytes:]
	}
}

// findPackedEntry returns the content of the entry with the given name, or nil.
func (r *recordReader) findPackedEntry(record []byte, name string) (found []byte) {
	r.visitPackedEntries(record, func(other, content []byte) bool {
		if string(other) == name {
			found = content
		}
		return found == nil
	})
	return found
}
