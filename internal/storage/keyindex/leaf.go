package keyindex

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

const (
	// A leaf is searched linearly and copied for each change, so it is a few cache lines long.
	minLeafBytes    = 256
	targetLeafBytes = 768
	maxLeafBytes    = 1024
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

// findValue reconstructs no key. matchedLength is the prefix that key shares with the previous entry,
// so only an entry that shares exactly as much with that one needs a comparison.
func (l Leaf) findValue(key []byte) []byte {
	for matchedLength := 0; len(l) > 0; {
		sharedLength, suffix, value, rest := splitEntry(l)
		if sharedLength < matchedLength {
			return nil
		}
		if sharedLength == matchedLength {
			if order := bytes.Compare(suffix, key[matchedLength:]); order == 0 {
				return value
			} else if order > 0 {
				return nil
			}
			matchedLength += countCommonPrefix(suffix, key[matchedLength:])
		}
		l = rest
	}
	return nil
}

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

func countCommonPrefix(first, second []byte) int {
	limit, count := min(len(first), len(second)), 0
	for ; count+8 <= limit; count += 8 {
		if difference := binary.LittleEndian.Uint64(first[count:]) ^ binary.LittleEndian.Uint64(second[count:]); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < limit && first[count] == second[count] {
		count++
	}
	return count
}

// Builder packs entries into leaves. The zero value is empty.
type Builder struct {
	leaves        []Leaf
	finishedBytes int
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
	sharedLength := countCommonPrefix(b.lastKey, key)
	suffix := key[sharedLength:]
	output := binary.AppendUvarint(b.pending, uint64(sharedLength))
	output = binary.AppendUvarint(binary.AppendUvarint(output, uint64(len(suffix))), uint64(len(value)))
	b.pending, b.lastKey = append(append(output, suffix...), value...), append(b.lastKey[:sharedLength], suffix...)
}

func (b *Builder) finishLeaf() {
	if len(b.pending) > 0 {
		b.leaves, b.finishedBytes = append(b.leaves, bytes.Clone(b.pending)), b.GetByteCount()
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
