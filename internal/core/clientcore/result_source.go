package clientcore

import "time"

// sourceTimeout is how long after a quorum of distant members the nearest one may start to send its results.
const sourceTimeout = 10 * time.Millisecond

// isSmallWideAreaFrame reports a frame for which a second copy of the results is cheaper than a further round trip.
func (h *Host) isSmallWideAreaFrame(frame *readFrame) bool {
	return h.roundTrip > wideAreaRoundTrip && frame.lane.kind != bulkReads
}

// limitWaitForSource makes a frame late soon after its quorum if only the results are missing, and their source is
// silent. On a wide-area network that member should have answered first, and a frame's timeout exceeds a read's deadline.
func (h *Host) limitWaitForSource(frame *readFrame) {
	isEligible := h.isSmallWideAreaFrame(frame) && frame.isInWindow && !frame.wasLate
	if !isEligible || frame.round.GetAnsweredMembers().Has(frame.firstSource) || !frame.round.LacksOnlyResults() {
		return
	}
	if deadline := h.now.Add(sourceTimeout); deadline.Before(frame.deadline) {
		frame.deadline = deadline
	}
}

// penalizeLaggingSource selects another source after a second round whose quorum lacks the first one.
func (h *Host) penalizeLaggingSource(frame *readFrame) {
	if h.isSmallWideAreaFrame(frame) && frame.round.HasSecondRound() && frame.round.FindUnhelpfulMembers().Has(frame.firstSource) {
		frame.selector.PenalizeLag(h.now, frame.firstSource)
	}
}
