package state

import (
	"hash/maphash"
	"math/bits"
)

// principalTable indexes a scope's principals. It is a hash table with linear probing, in which a lookup takes two
// dependent cache misses where a map takes five.
type principalTable struct {
	slots []principalSlot
	// lengths has the bit of each principal's length modulo 64, which spares most lookups.
	lengths uint64
}

type principalSlot struct {
	// tag is part of the principal's hash, and 0 in an empty slot.
	tag       uint32
	principal string
	access    principalAccess
}

// newPrincipalTable returns a table for up to capacity principals.
func newPrincipalTable(capacity int) principalTable {
	return principalTable{slots: make([]principalSlot, capacity+capacity/2+1)}
}

// mayContain returns false for most absent principals of that length.
func (t *principalTable) mayContain(length int) bool { return t.lengths&getLengthBit(length) != 0 }

// locatePrincipal returns the first slot to probe.
func (t *principalTable) locatePrincipal(principal string) (index int, tag uint32) {
	hash := maphash.String(hashSeed, principal)
	scaled, _ := bits.Mul64(hash, uint64(len(t.slots)))
	return int(scaled), uint32(hash) | 1
}

// findTag returns the first slot from index on that is empty or has tag.
func (t *principalTable) findTag(index int, tag uint32) int {
	for ; ; index++ {
		if index == len(t.slots) {
			index = 0
		}
		if actual := t.slots[index].tag; actual == 0 || actual == tag {
			return index
		}
	}
}

// findSlot returns the slot of principal, or the empty slot that it would take.
func (t *principalTable) findSlot(principal string) (slot *principalSlot, tag uint32) {
	index, tag := t.locatePrincipal(principal)
	for ; ; index++ {
		index = t.findTag(index, tag)
		if slot := &t.slots[index]; slot.tag == 0 || slot.principal == principal {
			return slot, tag
		}
	}
}

// getAccess returns the zero value for an absent principal.
func (t *principalTable) getAccess(principal string) principalAccess {
	slot, _ := t.findSlot(principal)
	return slot.access
}

// setAccess replaces any earlier access of principal.
func (t *principalTable) setAccess(principal string, access principalAccess) {
	slot, tag := t.findSlot(principal)
	*slot = principalSlot{tag: tag, principal: principal, access: access}
	t.lengths |= getLengthBit(len(principal))
}
