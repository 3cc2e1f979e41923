package keyindex

import (
	"bytes"
	"encoding/binary"
	"runtime"

	"github.com/cockroachdb/crlib/crbytes"

	"github.com/rivenmoor/heptad/internal/base/cpucache"
)

const (
	// A leaf is searched linearly and copied for each change, so it is a few cache lines long.
	minLeafBytes    = 256
	targetLeafBytes = 768
	maxLeafBytes    = 1024
	// A Builder yields the processor after yieldLeafCount leaves, about 100 µs, so that background
	// work does not delay requests for a whole scheduler time slice.
	yieldLeafCount = 64
)

// Leaf is an immutable sequence of entries in ascending key order. An entry is three varints, which
// are the length of the longest prefix shared with the previous key, the length of the key's
// remainder and the length of the value, followed by that remainder and the value.
type Leaf []byte

// splitEntry decodes the first entry of data, which a Builder has written.
func splitEntry(data []byte) (sharedLength int, suffix, value, rest []byte) {
	sharedLength, suffixLength, valueLength, offset := int(data[0]), int(data[1]), int(data[2]), 3
	if sharedLength|suffixLength|valueLength >= 0x80 {
		offset = 0
		readLength := func() int {
			length, byteCount := binary.Uvarint(data[offset:])
			offset += byteCount
			return int(length)
		}
		sharedLength, suffixLength, valueLength = readLength(), readLength(), readLength()
	}
	valueOffset := offset + suffixLength
	end := valueOffset + valueLength
	return sharedLength, data[offset:valueOffset], data[valueOffset:end:end], data[end:]
}

func (l Leaf) getFirstKey() []byte {
	_, key, _, _ := splitEntry(l)
	return key
}

// skipEntriesBelow returns the rest of l from the first entry that is at least key, and the length of
// the prefix that key shares with the entry before that. matchedLength is the same for the entry
// before l. No key is reconstructed: only an entry that shares exactly matchedLength bytes with its
// predecessor needs a comparison.
func (l Leaf) skipEntriesBelow(key []byte, matchedLength int) (Leaf, int) {
	for len(l) > 0 {
		sharedLength, suffix, _, rest := splitEntry(l)
		if sharedLength < matchedLength {
			break
		}
		if sharedLength == matchedLength {
			keySuffix := key[matchedLength:]
			count := crbytes.CommonPrefix(suffix, keySuffix)
			if count == len(keySuffix) || count < len(suffix) && suffix[count] > keySuffix[count] {
				break
			}
			matchedLength += count
		}
		l = rest
	}
	return l, matchedLength
}

func (l Leaf) findValue(key []byte) []byte {
	l.prefetchBytes()
	if rest, _ := l.skipEntriesBelow(key, 0); len(rest) > 0 {
		if sharedLength, suffix, value, _ := splitEntry(rest); bytes.Equal(suffix, key[sharedLength:]) {
			return value
		}
	}
	return nil
}

// prefetchBytes overlaps the cache misses of a search, in which each entry's address depends on the
// previous entry.
func (l Leaf) prefetchBytes() { cpucache.PrefetchSlice(l) }

// leafCursor decodes a leaf's entries in order. Each advance overwrites key.
type leafCursor struct {
	rest, key, value []byte
}

func (c *leafCursor) advance() bool {
	if len(c.rest) == 0 {
		return false
	}
	sharedLength, suffix, value, rest := splitEntry(c.rest)
	c.key, c.value, c.rest = append(c.key[:sharedLength], suffix...), value, rest
	return true
}

// Builder packs entries into leaves. The zero value is empty.
type Builder struct {
	leaves                   []Leaf
	finishedBytes, leafCount int
	// pending is the unfinished leaf, and lastKey its last key.
	pending, lastKey []byte
}

// Add appends a copy of an entry. Its key must exceed all earlier ones.
func (b *Builder) Add(key, value []byte) { b.addWithLimit(key, value, targetLeafBytes) }

// GetByteCount returns the encoded length of the entries.
func (b *Builder) GetByteCount() int { return b.finishedBytes + len(b.pending) }

// Finish returns the leaves and empties the builder.
func (b *Builder) Finish() []Leaf {
	b.finishLeaf()
	leaves := b.leaves
	b.leaves, b.finishedBytes = nil, 0
	return leaves
}

func (b *Builder) addWithLimit(key, value []byte, leafBytes int) {
	if len(b.pending) >= leafBytes {
		b.finishLeaf()
	}
	b.appendEntry(key, value)
}

func (b *Builder) appendEntry(key, value []byte) {
	sharedLength := crbytes.CommonPrefix(b.lastKey, key)
	suffix := key[sharedLength:]
	output := binary.AppendUvarint(b.pending, uint64(sharedLength))
	output = binary.AppendUvarint(binary.AppendUvarint(output, uint64(len(suffix))), uint64(len(value)))
	b.pending, b.lastKey = append(append(output, suffix...), value...), append(b.lastKey[:sharedLength], suffix...)
}

func (b *Builder) finishLeaf() {
	if len(b.pending) > 0 {
		b.leaves, b.finishedBytes = append(b.leaves, bytes.Clone(b.pending)), b.GetByteCount()
		if b.leafCount++; b.leafCount%yieldLeafCount == 0 {
			runtime.Gosched()
		}
	}
	b.pending, b.lastKey = b.pending[:0], b.lastKey[:0]
}

// finishEvenLeaves is finishLeaf for a pending leaf that may exceed maxLeafBytes.
func (b *Builder) finishEvenLeaves() {
	if byteCount := len(b.pending); byteCount > maxLeafBytes {
		cursor, leafBytes := leafCursor{rest: bytes.Clone(b.pending)}, byteCount/(byteCount/targetLeafBytes+1)
		b.pending, b.lastKey = b.pending[:0], b.lastKey[:0]
		for cursor.advance() {
			b.addWithLimit(cursor.key, cursor.value, leafBytes)
		}
	}
	b.finishLeaf()
}
