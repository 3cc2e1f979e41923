// Package fairqueue orders items so that their sources get equal shares of a cost, by deficit round
// robin over a tree of flows. The cost of an item may be charged after it is served.
package fairqueue

import "container/list"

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
	// entries holds the items, or the child flows that are not empty.
	entries list.List
	// position is the flow's entry in its parent.
	position *list.Element
}

// Position identifies a queued item.
type Position = *list.Element

// Attach makes an empty flow a child of parent.
func (f *Flow[Item]) Attach(parent *Flow[Item], share Share) { f.parent, f.share = parent, share }

// IsEmpty reports whether no item waits in the flow or in a descendant that is not paused.
func (f *Flow[Item]) IsEmpty() bool { return f.entries.Len() == 0 }

// GetLength returns the number of the flow's own items, or of its children that are not empty.
func (f *Flow[Item]) GetLength() int { return f.entries.Len() }

// PushBack queues item behind the flow's others.
func (f *Flow[Item]) PushBack(item Item) Position {
	f.activate()
	return f.entries.PushBack(item)
}

// PushFront queues item ahead of the flow's others.
func (f *Flow[Item]) PushFront(item Item) Position {
	f.activate()
	return f.entries.PushFront(item)
}

func (f *Flow[Item]) activate() {
	if f.parent != nil && f.position == nil && !f.isPaused {
		f.parent.activate()
		f.position = f.parent.entries.PushBack(f)
	}
}

// Remove takes an item out of the flow that it was pushed to.
func (f *Flow[Item]) Remove(position Position) {
	if f.entries.Remove(position); f.IsEmpty() {
		f.deactivate()
	}
}

// MoveToFront gives a flow that is not empty the next turn among its siblings, and cancels its debt.
func (f *Flow[Item]) MoveToFront() {
	if f.position != nil {
		f.parent.entries.MoveToFront(f.position)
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
	if f.position != nil {
		f.parent.Remove(f.position)
		f.position, f.hasTurn, f.debt = nil, false, max(f.debt, 0) // An idle flow saves no credit.
	}
}

// Peek returns the item to serve next. It requires a flow that is not empty.
func (f *Flow[Item]) Peek() (Item, Position) {
	for {
		front := f.entries.Front()
		child, isFlow := front.Value.(*Flow[Item])
		if !isFlow {
			return front.Value.(Item), front
		}
		if !child.hasTurn {
			child.hasTurn, child.debt = true, child.debt-child.share.Quantum
		}
		if child.debt < 0 {
			f = child
			continue
		}
		child.hasTurn = false
		f.entries.MoveToBack(front)
	}
}

// Charge adds the cost of a served item to the flow and its ancestors.
func (f *Flow[Item]) Charge(cost int64) {
	for ; f.parent != nil; f = f.parent {
		f.debt = min(f.debt+cost, f.share.MaxDebt)
	}
}
