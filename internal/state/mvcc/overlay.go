package mvcc

import (
	"bytes"
	"hash/maphash"
	"math"
	"math/bits"
	"slices"
	"sync/atomic"
)

// A slot of the hash table is 0, or holds the high bits of a key's hash and the position of the key's
// newest entry. voidFlag marks an entry that was rolled back and only supplies the key.
const (
	positionMask = 1<<positionBits - 1
	voidFlag     = 1 << positionBits
	hashMask     = math.MaxUint64 &^ (voidFlag | positionMask)

	minSlotCount = 16
	// unlimited selects every entry of a frozen overlay.
	unlimited position = math.MaxUint64
)

// hashSeed keeps clients from choosing keys that collide. No result depends on it.
var hashSeed = maphash.MakeSeed()

func hashKey(key []byte) uint64 { return maphash.Bytes(hashSeed, key) & hashMask }

// overlay holds every version of the changes between two checkpoints. A version is a limit: it
// consists of the entries up to that position. One goroutine writes, and lookups take no lock.
type overlay struct {
	arena
	// slots is a hash table with linear probing, at most half full. A reader may keep using a table that
	// has been replaced, because that has all the versions that existed when the reader loaded it.
	slots atomic.Pointer[[]atomic.Uint64]
	// indexes orders the keys, by their first byte.
	indexes [math.MaxUint8 + 1]keyIndex

	// These belong to the writer.
	keyCount int
	// highestLimit is the highest limit that a version or a scan has.
	highestLimit position
	// undoLog holds, for each uncommitted write, the slot content that restores its key.
	undoLog []uint64
}

func newOverlay(expectedKeyCount int) *overlay {
	o := &overlay{}
	o.blocks.Store(&[][]byte{nil}) // Block 0 stays empty, so that no entry has position 0.
	o.slots.Store(new(make([]atomic.Uint64, max(2<<bits.Len(uint(expectedKeyCount)), minSlotCount))))
	return o
}

func getFirstSlot(keyHash uint64, slotCount int) int {
	index, _ := bits.Mul64(keyHash&hashMask, uint64(slotCount))
	return int(index)
}

// findSlot returns the slot of key with its content, or the empty slot that key would take.
func (o *overlay) findSlot(keyHash uint64, key []byte) (slot *atomic.Uint64, content uint64) {
	slots := *o.slots.Load()
	for index := getFirstSlot(keyHash, len(slots)); ; index = (index + 1) & (len(slots) - 1) {
		content = slots[index].Load()
		if content == 0 || content&hashMask == keyHash && bytes.Equal(o.getEntry(position(content&positionMask)).getKey(), key) {
			return &slots[index], content
		}
	}
}

func getNewestPosition(content uint64) position {
	if content&voidFlag != 0 {
		return 0
	}
	return position(content & positionMask)
}

// findChange returns the value of key in the version at limit, which is nil for a deletion.
func (o *overlay) findChange(keyHash uint64, key []byte, limit position) (value []byte, isChanged bool) {
	_, content := o.findSlot(keyHash, key)
	at := getNewestPosition(content)
	for at > limit {
		at = o.getEntry(at).getPosition(previousVersionOffset)
	}
	if at == 0 {
		return nil, false
	}
	return o.getEntry(at).getValue(), true
}

// addWrite returns the memory for the value of key, which the caller fills before the next commit or read.
func (o *overlay) addWrite(key []byte, valueLength int, isAbsent bool) (value []byte) {
	if 2*o.keyCount >= len(*o.slots.Load()) {
		o.doubleSlots()
	}
	keyHash := hashKey(key)
	slot, content := o.findSlot(keyHash, key)
	added := o.appendEntry(key, valueLength)
	previous := getNewestPosition(content)
	if previous == 0 && isAbsent || previous != 0 && o.getEntry(previous).isInserted() {
		added.markInserted()
	}
	if previous > o.highestLimit { // No version can see that entry, so a read of an old one passes one entry per commit.
		previous = o.getEntry(previous).getPosition(previousVersionOffset)
	}
	added.setPosition(previousVersionOffset, previous)
	if content == 0 {
		index := &o.indexes[getFirstByte(key)]
		added.setPosition(previousKeyOffset, position(index.newestKey.Load()))
		index.newestKey.Store(uint64(o.lastPosition))
		o.keyCount++
		content = keyHash | voidFlag | uint64(o.lastPosition)
	}
	o.undoLog = append(o.undoLog, content)
	slot.Store(keyHash | uint64(o.lastPosition))
	return added.getValue()
}

func (o *overlay) doubleSlots() {
	previous := *o.slots.Load()
	slots := make([]atomic.Uint64, 2*len(previous))
	for previousIndex := range previous {
		if content := previous[previousIndex].Load(); content != 0 {
			index := getFirstSlot(content, len(slots))
			for slots[index].Load() != 0 {
				index = (index + 1) & (len(slots) - 1)
			}
			slots[index].Store(content)
		}
	}
	o.slots.Store(&slots)
}

// rollBack undoes all but the first writeCount uncommitted writes.
func (o *overlay) rollBack(writeCount int) {
	for ; len(o.undoLog) > writeCount; o.undoLog = o.undoLog[:len(o.undoLog)-1] {
		content := o.undoLog[len(o.undoLog)-1]
		slot, _ := o.findSlot(content&hashMask, o.getEntry(position(content&positionMask)).getKey())
		slot.Store(content)
	}
}

// takeLimit returns a limit that covers the writes so far and no later one.
func (o *overlay) takeLimit() position {
	o.highestLimit = o.lastPosition
	return o.highestLimit
}

// visitChanges visits the newest change to each key of a frozen overlay, in no particular order.
func (o *overlay) visitChanges(visit func(at position, change entry)) {
	const groupSlotCount = 128
	var group [groupSlotCount]position
	for slots := range slices.Chunk(*o.slots.Load(), groupSlotCount) {
		positions := group[:0]
		for index := range slots {
			if at := getNewestPosition(slots[index].Load()); at != 0 {
				positions = append(positions, at)
			}
		}
		o.prefetchKeys(positions)
		for _, at := range positions {
			visit(at, o.getEntry(at))
		}
	}
}
