package watching

import (
	"iter"
	"strings"
)

const (
	chunkLength    = 1 << 10
	nameBlockBytes = 28
)

// table holds records that refer to each other by index, so the garbage collector need not scan them. Index 0 means
// none. A record never moves, and its memory is reused.
type table[Record any] struct {
	chunks      []*[chunkLength]Record
	lastIndex   uint32
	freeIndexes []uint32
}

func (t *table[Record]) get(index uint32) *Record {
	return &t.chunks[index/chunkLength][index%chunkLength]
}

func (t *table[Record]) add(record Record) (index uint32) {
	if last := len(t.freeIndexes) - 1; last >= 0 {
		index, t.freeIndexes = t.freeIndexes[last], t.freeIndexes[:last]
	} else {
		t.lastIndex++
		index = t.lastIndex
		if int(index/chunkLength) == len(t.chunks) {
			t.chunks = append(t.chunks, new([chunkLength]Record))
		}
	}
	*t.get(index) = record
	return index
}

func (t *table[Record]) remove(index uint32) {
	var zero Record
	*t.get(index), t.freeIndexes = zero, append(t.freeIndexes, index)
}

// nameBlock is a part of a string, padded with zeros.
type nameBlock struct {
	next uint32
	data [nameBlockBytes]byte
}

type nameRef struct{ first, length uint32 }

// nameTable holds strings without pointers.
type nameTable struct{ blocks table[nameBlock] }

func (t *nameTable) add(name string) nameRef {
	added := nameRef{length: uint32(len(name))}
	for next := &added.first; name != ""; {
		*next = t.blocks.add(nameBlock{})
		block := t.blocks.get(*next)
		name, next = name[copy(block.data[:], name):], &block.next
	}
	return added
}

func (t *nameTable) get(name nameRef) string {
	var text strings.Builder
	text.Grow(int(name.length) + nameBlockBytes)
	for index := name.first; index != 0; index = t.blocks.get(index).next {
		text.Write(t.blocks.get(index).data[:])
	}
	return text.String()[:name.length]
}

func (t *nameTable) remove(name nameRef) {
	for index := name.first; index != 0; {
		next := t.blocks.get(index).next
		t.blocks.remove(index)
		index = next
	}
}

// linkKind selects one of the three doubly linked lists that a subscription is in. A list is the index of its first.
type linkKind int

const (
	// hintLink is for the list that subscription.hintState names.
	hintLink linkKind = iota
	// checkLink is for Subscriber.recent or namespace.quiet.
	checkLink
	// sessionLink is for session.subscriptions.
	sessionLink
	linkKindCount
)

type link struct{ previous, next uint32 }

func (t *Tracker) pushToList(kind linkKind, list *uint32, index uint32) {
	if *list != 0 {
		t.subscriptions.get(*list).links[kind].previous = index
	}
	t.subscriptions.get(index).links[kind], *list = link{next: *list}, index
}

func (t *Tracker) removeFromList(kind linkKind, list *uint32, index uint32) {
	removed := t.subscriptions.get(index).links[kind]
	if removed.previous != 0 {
		list = &t.subscriptions.get(removed.previous).links[kind].next
	}
	*list = removed.next
	if removed.next != 0 {
		t.subscriptions.get(removed.next).links[kind].previous = removed.previous
	}
}

// iterateList yields each subscription with its index. The loop may remove the current one.
func (t *Tracker) iterateList(kind linkKind, list uint32) iter.Seq2[uint32, *subscription] {
	return func(yield func(uint32, *subscription) bool) {
		for index := list; index != 0; {
			entry := t.subscriptions.get(index)
			next := entry.links[kind].next
			if !yield(index, entry) {
				return
			}
			index = next
		}
	}
}
