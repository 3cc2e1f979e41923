package watcher

type listKind uint8

const (
	inSet listKind = iota
	inSession
	inDetached
	listKindCount
)

// watchList is a set with a repeatable order. A watch is in at most one list of each kind.
type watchList struct {
	kind  listKind
	items []*Watch
}

func (l *watchList) has(watch *Watch) bool { return watch.positions[l.kind] != 0 }

func (l *watchList) add(watch *Watch) {
	l.items = append(l.items, watch)
	watch.positions[l.kind] = int32(len(l.items))
}

// remove moves the last item to the index of watch.
func (l *watchList) remove(watch *Watch) {
	lastIndex, position := len(l.items)-1, watch.positions[l.kind]
	last := l.items[lastIndex]
	l.items[position-1], last.positions[l.kind] = last, position
	l.items[lastIndex], watch.positions[l.kind] = nil, 0
	l.items = l.items[:lastIndex]
}
