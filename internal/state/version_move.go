package state

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/wire"
)

// currentVersionField is the number of wire.KeyRecord.Current, which is encoded first.
const currentVersionField = 1

// findVersionMove implements mvcc.MoveFinder. A put moves the current version, byte for byte, from the key's
// record to a record of its own.
func findVersionMove(key, value []byte) (targetKey []byte, start, end int) {
	field, _, tagBytes := protowire.ConsumeTag(value)
	if key[0] != tableKey || field != currentVersionField {
		return nil, 0, 0
	}
	encoded, fieldBytes := protowire.ConsumeBytes(value[tagBytes:])
	var version wire.VersionRecord
	if fieldBytes < 0 || version.UnmarshalVTUnsafe(encoded) != nil {
		return nil, 0, 0
	}
	end = tagBytes + fieldBytes
	return appendKeyNumber(buildKey(tableVersion, key[1:]), version.Metadata.GetVersion()), end - len(encoded), end
}
