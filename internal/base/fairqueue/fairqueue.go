// Package fairqueue orders items so that their sources get equal shares of a cost, by deficit round
// robin over a tree of flows. The cost of an item may be charged after it is served.
package fairqueue

// Share is what a flow gets among its siblings.
type Share struct {
	// Quantum is the cost that the flow may spend in one turn.
	Quantum int64
	// MaxDebt bounds how many turns one expensive or mismeasured item makes the flow miss.
	MaxDebt int64
}

// Flow holds either items or other flows. The zero value is an empty root. It is not safe for concurrent use.
type Flow[Item any] struct {
	parent *Flow[Item]
	share  Share
	// debt is negative while the flow may spend. It outlives the flow's items.
	debt     int64
	hasTurn  bool
	isPaused bool
	items    ring[Item]
	// children holds the child flows that are neither empty nor paused.
	children ring[*Flow[Item]]
	// entry is the flow's own in its parent's children.
	entry Entry[*Flow[Item]]
}

// Attach makes an empty flow a child of parent.
func (f *Flow[Item]) Attach(parent *Flow[Item], share Share) { f.parent, f.share = parent, share }

// IsEmpty reports whether no item waits in the flow or in a descendant that is not paused.
func (f *Flow[Item]) IsEmpty() bool { return f.items.front == nil && f.children.front == nil }

// PushBack queues item behind the flow's others.
func (f *Flow[Item]) PushBack(item Item) *Entry[Item] {
	entry := &Entry[Item]{Value: item}
	f.PushEntry(entry)
	return entry
}

// PushEntry is PushBack for an entry that is not queued. It does not allocate.
func (f *Flow[Item]) PushEntry(entry *Entry[Item]) {
	f.activate()
	f.items.pushBack(entry)
}

// PushFront queues item ahead of the flow's others.
func (f *Flow[Item]) PushFront(item Item) *Entry[Item] {
	f.items.front = f.PushBack(item)
	return f.items.front
}

// PushEntryFront is PushFront for an entry that is not queued. It does not allocate.
func (f *Flow[Item]) PushEntryFront(entry *Entry[Item]) {
	f.PushEntry(entry)
	f.items.front = entry
}

func (f *Flow[Item]) activate() {
	if f.parent != nil && !f.entry.isQueued() && !f.isPaused {
		f.parent.activate()
		f.entry.Value = f
		f.parent.children.pushBack(&f.entry)
	}
}

// Remove takes an item out of the flow that it was pushed to.
func (f *Flow[Item]) Remove(entry *Entry[Item]) {
	f.items.removeEntry(entry)
	if f.IsEmpty() {
		f.deactivate()
	}
}

// MoveToFront gives a flow that is not empty the next turn among its siblings, and cancels its debt.
func (f *Flow[Item]) MoveToFront() {
	if f.entry.isQueued() {
		siblings := &f.parent.children
		siblings.removeEntry(&f.entry)
		siblings.pushBack(&f.entry)
		siblings.front = &f.entry
		f.hasTurn, f.debt = false, 0
	}
}

// SetPaused hides the flow's items from its ancestors while isPaused.
func (f *Flow[Item]) SetPaused(isPaused bool) {
	if f.isPaused = isPaused; isPaused {
		f.deactivate()
	} else if !f.IsEmpty() {
		f.activate()
	}
}

func (f *Flow[Item]) deactivate() {
	if f.entry.isQueued() {
		f.parent.children.removeEntry(&f.entry)
		if f.parent.IsEmpty() {
			f.parent.deactivate()
		}
		f.hasTurn, f.debt = false, max(f.debt, 0) // An idle flow saves no credit.
	}
}

// Peek returns the item to serve next. It requires a flow that is not empty.
func (f *Flow[Item]) Peek() (Item, *Entry[Item]) {
	for {
		if front := f.items.front; front != nil {
			return front.Value, front
		}
		child := f.children.front.Value
		if !child.hasTurn {
			child.hasTurn, child.debt = true, child.debt-child.share.Quantum
		}
		if child.debt < 0 {
			f = child
			continue
		}
		child.hasTurn = false
		f.children.front = child.entry.next
	}
}

// Charge adds the cost of a served item to the flow and its ancestors.
func (f *Flow[Item]) Charge(cost int64) {
	for ; f.parent != nil; f = f.parent {
		f.debt = min(f.debt+cost, f.share.MaxDebt)
	}
}

// AppendItems appends the flow's own items in order, and none of its descendants.
func (f *Flow[Item]) AppendItems(items []Item) []Item {
	for entry := f.items.front; entry != nil; entry = entry.next {
		if items = append(items, entry.Value); entry.next == f.items.front {
			break
		}
	}
	return items
}
