package mvcc

import (
	"encoding/binary"
	"runtime"
	"sync/atomic"
)

const (
	cacheLineBytes     = 64
	offsetBits         = 18
	positionBits       = 35
	minArenaBlockBytes = 1 << 10
	maxArenaBlockBytes = 1 << offsetBits
	maxArenaBlockCount = 1 << (positionBits - offsetBits)
)

// position locates an entry by block index and offset. Later entries have higher positions, and 0 is none.
type position uint64

// entry is one write: a header of the fields below, the key and the value. The slice may extend past them.
type entry []byte

const (
	previousVersionOffset = 0  // position: the entry that this one supersedes.
	previousKeyOffset     = 8  // position: see keyIndex.newestKey.
	keyLengthOffset       = 16 // uint32, with insertedFlag
	valueLengthOffset     = 20 // int32; deletionLength for a deletion.
	entryHeaderBytes      = 24
	typicalKeyEnd         = entryHeaderBytes + 80

	deletionLength = -1
	// insertedFlag marks a key that is known to be absent below the entry's overlay.
	insertedFlag = 1 << 31
)

func (e entry) getPosition(offset int) position {
	return position(binary.LittleEndian.Uint64(e[offset:]))
}

func (e entry) setPosition(offset int, target position) {
	binary.LittleEndian.PutUint64(e[offset:], uint64(target))
}

func (e entry) getKeyEnd() int {
	return entryHeaderBytes + int(binary.LittleEndian.Uint32(e[keyLengthOffset:])&^insertedFlag)
}

func (e entry) isInserted() bool {
	return binary.LittleEndian.Uint32(e[keyLengthOffset:])&insertedFlag != 0
}

func (e entry) markInserted() {
	binary.LittleEndian.PutUint32(e[keyLengthOffset:], binary.LittleEndian.Uint32(e[keyLengthOffset:])|insertedFlag)
}

func (e entry) getKey() []byte {
	end := e.getKeyEnd()
	return e[entryHeaderBytes:end:end]
}

// getValue returns nil for a deletion.
func (e entry) getValue() []byte {
	length := int(int32(binary.LittleEndian.Uint32(e[valueLengthOffset:])))
	if length == deletionLength {
		return nil
	}
	start := e.getKeyEnd()
	return e[start : start+length : start+length]
}

// arena holds entries in blocks without pointers, which the garbage collector does not scan. It never
// reuses memory, so keys and values stay valid. One goroutine appends; any may read an entry whose
// position it has loaded atomically.
type arena struct {
	blocks atomic.Pointer[[][]byte]
	// These belong to the writer. usedBytes is the used length of the last block.
	usedBytes    int
	lastPosition position
}

func (a *arena) getEntry(at position) entry {
	return (*a.blocks.Load())[at>>offsetBits][at&(maxArenaBlockBytes-1):]
}

// prefetchKeys loads the cache lines of each entry's header and of a typical key. Without other work between the
// loads, their cache misses overlap.
func (a *arena) prefetchKeys(positions []position) {
	var sum byte
	for _, at := range positions {
		change := a.getEntry(at)
		sum += change[0] + change[min(cacheLineBytes, len(change)-1)] + change[min(typicalKeyEnd, len(change)-1)]
	}
	runtime.KeepAlive(sum)
}

// appendEntry returns the entry at the new lastPosition. Its value and its positions are zero.
func (a *arena) appendEntry(key []byte, valueLength int) entry {
	byteCount := entryHeaderBytes + len(key) + max(valueLength, 0)
	blocks := *a.blocks.Load()
	if lastBlock := blocks[len(blocks)-1]; a.usedBytes+byteCount > len(lastBlock) {
		if len(blocks) == maxArenaBlockCount {
			panic("the changes since the last checkpoint exceed 32 GiB")
		}
		// An entry above maxArenaBlockBytes fills its block, so every offset fits in offsetBits.
		extended := append(blocks, make([]byte, max(min(2*len(lastBlock), maxArenaBlockBytes), minArenaBlockBytes, byteCount)))
		a.blocks.Store(&extended)
		blocks, a.usedBytes = extended, 0
	}
	added := entry(blocks[len(blocks)-1][a.usedBytes:])
	binary.LittleEndian.PutUint32(added[keyLengthOffset:], uint32(len(key)))
	binary.LittleEndian.PutUint32(added[valueLengthOffset:], uint32(valueLength))
	copy(added[entryHeaderBytes:], key)
	a.lastPosition = position(len(blocks)-1)<<offsetBits | position(a.usedBytes)
	a.usedBytes += byteCount
	return added
}
