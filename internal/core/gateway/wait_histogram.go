package gateway

import (
	"math/bits"
	"time"
)

// FirstWaitBound is the upper bound of the first bucket of a WaitHistogram.
const FirstWaitBound = 250 * time.Microsecond

// WaitHistogram counts durations without an allocation or a lock of its own.
type WaitHistogram struct {
	// Counts[i] is the number of durations below FirstWaitBound<<i and in no earlier bucket. The last is unbounded.
	Counts [16]uint64
	SumUs  uint64
}

// addWait counts a negative waitUs as 0: the readers of two links read the clock before they take the mutex.
func (h *WaitHistogram) addWait(waitUs int32) {
	clampedUs := uint64(max(waitUs, 0))
	h.Counts[min(bits.Len64(clampedUs/uint64(FirstWaitBound/time.Microsecond)), len(h.Counts)-1)]++
	h.SumUs += clampedUs
}
