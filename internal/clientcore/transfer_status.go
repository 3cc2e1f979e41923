package clientcore

import (
	"slices"
	"time"
)

// HasReadInTransit is IsReadInTransit for any read. It also explains the delay of those that wait behind that one.
func (h *Host) HasReadInTransit(now time.Time) bool {
	h.now = now
	return slices.ContainsFunc(h.reads.frames, func(frame *readFrame) bool { return !frame.isOver && h.awaitsTransfer(frame) })
}
