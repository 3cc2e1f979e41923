package fairqueue

// Entry identifies a queued value.
type Entry[Value any] struct {
	// These are nil unless the entry is in a ring.
	next, previous *Entry[Value]
	Value          Value
}

func (e *Entry[Value]) isQueued() bool { return e.next != nil }

// ring is a circular list of entries that the caller allocates. With container/list, one item would allocate at each
// level of the tree.
type ring[Value any] struct{ front *Entry[Value] }

func (r *ring[Value]) pushBack(entry *Entry[Value]) {
	if r.front == nil {
		r.front, entry.next, entry.previous = entry, entry, entry
		return
	}
	entry.next, entry.previous = r.front, r.front.previous
	entry.previous.next, entry.next.previous = entry, entry
}

// removeEntry ignores an entry that is not queued.
func (r *ring[Value]) removeEntry(entry *Entry[Value]) {
	switch {
	case !entry.isQueued():
		return
	case entry.next == entry:
		r.front = nil
	case entry == r.front:
		r.front = entry.next
	}
	entry.previous.next, entry.next.previous = entry.next, entry.previous
	entry.next, entry.previous = nil, nil
}
