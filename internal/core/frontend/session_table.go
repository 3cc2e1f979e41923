package frontend

import (
	"cmp"
	"hash/crc32"
	"slices"

	"github.com/rivenmoor/heptad/internal/core/evaluation"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

type sessionEntry struct {
	number uint32
	// idChecksum spares a search for an ID the cache misses of the other identities.
	idChecksum uint32
	reader     *evaluation.Reader
}

// sessionTable holds a connection's open sessions in the order of their numbers. Most hosts have few, for which maps
// take several times the memory and the cache misses.
type sessionTable []sessionEntry

func (t sessionTable) findIndex(number uint32) (index int, isOpen bool) {
	return slices.BinarySearchFunc(t, number, func(entry sessionEntry, target uint32) int {
		return cmp.Compare(entry.number, target)
	})
}

// findReader returns nil for a session that is not open.
func (t sessionTable) findReader(number uint32) *evaluation.Reader {
	if index, isOpen := t.findIndex(number); isOpen {
		return t[index].reader
	}
	return nil
}

func (t sessionTable) hasID(id string) bool {
	checksum := crc32.ChecksumIEEE([]byte(id))
	return slices.ContainsFunc(t, func(entry sessionEntry) bool {
		return entry.idChecksum == checksum && entry.reader.Identity.ID == id
	})
}

// addEntry requires that the session is not open.
func (t *sessionTable) addEntry(number uint32, identity *membership.Identity) {
	index, _ := t.findIndex(number)
	checksum := crc32.ChecksumIEEE([]byte(identity.ID))
	entry := sessionEntry{number: number, idChecksum: checksum, reader: evaluation.NewReader(identity)}
	*t = slices.Insert(*t, index, entry)
}
