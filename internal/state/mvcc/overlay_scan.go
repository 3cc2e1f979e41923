package mvcc

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/tidwall/btree"
)

// cursorKeyCount is how many keys a cursor takes from a keyIndex while it holds the mutex.
const cursorKeyCount = 16

// keyIndex orders the keys of an overlay that have the same first byte. Scans build it, so writes to
// a table that nobody scans never pay for an ordered insertion.
type keyIndex struct {
	// newestKey is the position of the first entry of the newest key. That entry links to the preceding key.
	newestKey atomic.Uint64

	mutex sync.Mutex
	// keys holds the keys up to lastIndexed.
	keys        *btree.BTreeG[[]byte]
	lastIndexed position
}

func getFirstByte(key []byte) int {
	if len(key) == 0 {
		return 0
	}
	return int(key[0])
}

func isLess(first, second []byte) bool { return bytes.Compare(first, second) < 0 }

// listKeys fills keys with the lowest keys from start on, and returns their number.
func (i *keyIndex) listKeys(source *arena, start []byte, keys [][]byte) (keyCount int) {
	if i.newestKey.Load() == 0 {
		return 0
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.keys == nil {
		i.keys = btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})
	}
	newest := position(i.newestKey.Load())
	for at := newest; at != i.lastIndexed; at = source.getEntry(at).getPosition(previousKeyOffset) {
		i.keys.Set(source.getEntry(at).getKey())
	}
	i.lastIndexed = newest
	i.keys.Ascend(start, func(key []byte) bool {
		keys[keyCount] = key
		keyCount++
		return keyCount < len(keys)
	})
	return keyCount
}

// overlayCursor visits the changes of one version of an overlay in key order.
type overlayCursor struct {
	changes *overlay
	limit   position
	// start and firstByte locate the keys that follow those in buffer.
	start, end             []byte
	firstByte              int
	buffer                 [cursorKeyCount][]byte
	bufferStart, bufferEnd int

	key, value []byte
	isValid    bool
}

func (c *overlayCursor) advance() {
	for c.isValid = false; !c.isValid && (c.bufferStart < c.bufferEnd || c.fillBuffer()); c.bufferStart++ {
		if c.key = c.buffer[c.bufferStart]; !isBelowEnd(c.key, c.end) {
			return
		}
		c.value, c.isValid = c.changes.findChange(hashKey(c.key), c.key, c.limit)
	}
}

func (c *overlayCursor) fillBuffer() (hasKeys bool) {
	if c.bufferEnd == len(c.buffer) {
		c.start = append(c.buffer[c.bufferEnd-1], 0) // This copies the key, which has no spare capacity.
	}
	c.bufferStart, c.bufferEnd = 0, 0
	for c.bufferEnd == 0 && c.firstByte < len(c.changes.indexes) && (c.firstByte == 0 || isBelowEnd([]byte{byte(c.firstByte)}, c.end)) {
		c.bufferEnd = c.changes.indexes[c.firstByte].listKeys(&c.changes.arena, c.start, c.buffer[:])
		if c.bufferEnd < len(c.buffer) {
			c.firstByte++
		}
	}
	return c.bufferEnd > 0
}

// overlayIterator merges the overlays of a version in key order. For equal keys, the first overlay wins.
type overlayIterator struct {
	cursors    []overlayCursor
	key, value []byte
	isValid    bool
}

func newOverlayIterator(v version, start, end []byte) *overlayIterator {
	iterator := &overlayIterator{cursors: make([]overlayCursor, len(v.overlays))}
	for index, changes := range v.overlays {
		iterator.cursors[index] = overlayCursor{changes: changes, limit: v.getLimit(index), start: start, end: end, firstByte: getFirstByte(start)}
		iterator.cursors[index].advance()
	}
	iterator.selectLowestKey()
	return iterator
}

func (i *overlayIterator) getChange() (key, value []byte, isValid bool) {
	return i.key, i.value, i.isValid
}

func (i *overlayIterator) advance() {
	for index := range i.cursors {
		if cursor := &i.cursors[index]; cursor.isValid && bytes.Equal(cursor.key, i.key) {
			cursor.advance()
		}
	}
	i.selectLowestKey()
}

func (i *overlayIterator) selectLowestKey() {
	i.isValid = false
	for index := range i.cursors {
		if cursor := &i.cursors[index]; cursor.isValid && (!i.isValid || isLess(cursor.key, i.key)) {
			i.key, i.value, i.isValid = cursor.key, cursor.value, true
		}
	}
}
