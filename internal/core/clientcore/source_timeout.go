package clientcore

import "time"

// sourceTimeout is how long after a quorum of distant members the nearest one may start to send its results.
const sourceTimeout = 10 * time.Millisecond

// limitWaitForSource makes a frame late soon after its quorum if only the results are missing, and their source is
// silent. On a wide-area network that member should have answered first, and a frame's timeout exceeds a read's deadline.
func (h *Host) limitWaitForSource(frame *readFrame) {
	isEligible := h.roundTrip > wideAreaRoundTrip && frame.lane.kind != bulkReads && frame.isInWindow && !frame.wasLate
	if !isEligible || frame.round.GetAnsweredMembers().Has(frame.firstSource) || !frame.round.LacksOnlyResults() {
		return
	}
	if deadline := h.now.Add(sourceTimeout); deadline.Before(frame.deadline) {
		frame.deadline = deadline
	}
}
