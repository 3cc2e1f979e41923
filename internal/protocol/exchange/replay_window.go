package exchange

// ReplayWindowSize is how far below the highest count of its window a request is still accepted. It is twice what a
// host may have open on its two connections.
const ReplayWindowSize = 4 * MaxOpenRequestCount

// ReplayWindows accepts each request number of a channel at most once, in any order (Q1). The zero value has seen none.
type ReplayWindows [2]replayWindow

type replayWindow struct {
	highestCount uint64
	// seen is a ring with one bit per count.
	seen [ReplayWindowSize / 64]uint64
}

// Accept reports whether number is new, and records it. The caller has verified the request's tag.
func (w *ReplayWindows) Accept(number uint64) bool {
	window, count := &w[number%2], number/2
	switch {
	case count > window.highestCount && count-window.highestCount >= ReplayWindowSize:
		*window = replayWindow{highestCount: count}
	case count > window.highestCount:
		for window.highestCount < count {
			window.highestCount++
			word, bit := window.locateBit(window.highestCount)
			*word &^= bit
		}
	case window.highestCount-count >= ReplayWindowSize:
		return false
	}
	word, bit := window.locateBit(count)
	isNew := *word&bit == 0
	*word |= bit
	return isNew
}

func (w *replayWindow) locateBit(count uint64) (word *uint64, bit uint64) {
	return &w.seen[count%ReplayWindowSize/64], 1 << (count % 64)
}
