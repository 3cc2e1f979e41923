package relay

// timerHeap orders the rounds by lateTime. It implements heap.Interface.
type timerHeap []*round

func (h *timerHeap) Len() int { return len(*h) }

func (h *timerHeap) Less(first, second int) bool {
	return (*h)[first].lateTime.Before((*h)[second].lateTime)
}

func (h *timerHeap) Swap(first, second int) {
	rounds := *h
	rounds[first], rounds[second] = rounds[second], rounds[first]
	rounds[first].timerIndex, rounds[second].timerIndex = first, second
}

func (h *timerHeap) Push(added any) {
	current := added.(*round)
	current.timerIndex, *h = len(*h), append(*h, current)
}

func (h *timerHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return last
}
