package exchange

import (
	"encoding/binary"
	"iter"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/wire"
)

// trackedVersionCount is the number of bits of HeldKeys.MissingMask.
const trackedVersionCount = 64

// HeldKeys describes the versions of one scope's data key that a host has cached (D1). The zero value has none.
type HeldKeys struct {
	Latest uint64
	// Bit i of MissingMask is set if the host lacks version Latest-1-i. Versions before those count as held.
	MissingMask uint64
}

// IsMissing reports whether the host is known to lack version.
func (h HeldKeys) IsMissing(version uint64) bool {
	if version >= h.Latest {
		return version > h.Latest
	}
	return h.MissingMask>>(h.Latest-1-version)&1 == 1
}

// AddVersion records that the host has version.
func (h *HeldKeys) AddVersion(version uint64) {
	switch {
	case version < h.Latest:
		h.MissingMask &^= 1 << (h.Latest - 1 - version)
	case version > h.Latest:
		skippedCount := min(version-h.Latest-1, trackedVersionCount)
		h.Latest, h.MissingMask = version, h.MissingMask<<(skippedCount+1)|(1<<skippedCount-1)
	}
}

// AppendHeldKeys appends an entry of wire.HostRequest.HeldKeys for the read at index.
func AppendHeldKeys(packed []byte, index uint8, held HeldKeys) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(append(packed, index), held.Latest), held.MissingMask)
}

// IterateHeldKeys yields the entries of wire.HostRequest.HeldKeys by read index, up to the first malformed one.
func IterateHeldKeys(packed []byte) iter.Seq2[int, HeldKeys] {
	return func(yield func(int, HeldKeys) bool) {
		for count := 0; count < wire.MaxFrameLength && len(packed) > 0; count++ {
			latest, latestSize := protowire.ConsumeVarint(packed[1:])
			if latestSize < 0 {
				return
			}
			mask, maskSize := protowire.ConsumeVarint(packed[1+latestSize:])
			if maskSize < 0 || !yield(int(packed[0]), HeldKeys{Latest: latest, MissingMask: mask}) {
				return
			}
			packed = packed[1+latestSize+maskSize:]
		}
	}
}

// The field numbers in query.proto that FindNeededKey reads.
const (
	resultCodeField, resultValueField, resultStatusField, resultScopeLengthField = 1, 2, 7, 102
	valueVersionField                                                            = 2
	versionDataKeyField, versionScopeLengthField                                 = 5, 11
	statusVersionField, statusIsStaleField                                       = 1, 3
)

// FindNeededKey returns the data key that decrypts the result of a get, or that a write uses after the result of a key
// check. version is 0 if there is none. It takes an encoded wire.QueryResult, and allocates nothing.
func FindNeededKey(result []byte) (version uint64, scopeLength uint32) {
	if wire.Code(findVarint(result, resultCodeField)) != wire.Code_CODE_OK {
		return 0, 0
	}
	if metadata := findMessage(findMessage(result, resultValueField), valueVersionField); metadata != nil {
		return findVarint(metadata, versionDataKeyField), uint32(findVarint(metadata, versionScopeLengthField))
	}
	status := findMessage(result, resultStatusField)
	if findVarint(status, statusIsStaleField) != 0 { // The write installs a key.
		return 0, 0
	}
	return findVarint(status, statusVersionField), uint32(findVarint(result, resultScopeLengthField))
}

// findField returns message from the value of a field on, or nil. Members encode fields in ascending order.
func findField(message []byte, expected protowire.Number) []byte {
	for len(message) > 0 {
		number, wireType, tagSize := protowire.ConsumeTag(message)
		isFlat := wireType == protowire.VarintType || wireType == protowire.BytesType // Skipping a group recurses.
		if tagSize < 0 || number > expected || !isFlat {
			break
		}
		if number == expected {
			return message[tagSize:]
		}
		valueSize := protowire.ConsumeFieldValue(number, wireType, message[tagSize:])
		if valueSize < 0 {
			break
		}
		message = message[tagSize+valueSize:]
	}
	return nil
}

// findVarint returns 0 for a field that is absent or malformed.
func findVarint(message []byte, number protowire.Number) uint64 {
	value, _ := protowire.ConsumeVarint(findField(message, number))
	return value
}

// findMessage returns nil for a field that is absent or malformed.
func findMessage(message []byte, number protowire.Number) []byte {
	value, _ := protowire.ConsumeBytes(findField(message, number))
	return value
}

// IsValueResult reports that an encoded wire.QueryResult of a get describes the key, and not the reader's lack of
// access.
func IsValueResult(result []byte) bool {
	code := wire.Code(findVarint(result, resultCodeField))
	return code == wire.Code_CODE_OK || code == wire.Code_CODE_NOT_FOUND
}

// FindGetQuery returns the encoded wire.Query of an encoded wire.Read if that is a get, and otherwise nil.
func FindGetQuery(read []byte) []byte {
	const readQueryField, queryGetField = 2, 1
	if query := findMessage(read, readQueryField); findField(query, queryGetField) != nil {
		return query
	}
	return nil
}
