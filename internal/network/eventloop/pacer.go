package eventloop

import "time"

// These durations are in ticks.
const (
	// A message is sparse if its connection was silent for sparseGapTicks. Even a sender that waits for each reply then
	// loses little throughput to a tick.
	sparseGapTicks = 16
	// The loop ticks while its load exceeds minLoadTicks. The bound maxLoadTicks ends that soon after the traffic.
	minLoadTicks = 32
	maxLoadTicks = 64
)

// pacer decides whether a loop waits for ticks: it does while more than one sparse message arrives per tick.
//
// The rate of all messages cannot decide that. A few closed-loop callers reach a higher rate than a fleet, and a tick
// would divide their throughput.
type pacer struct {
	tick time.Duration
	// loadEndTime is a leaky bucket: each sparse message adds one tick, and the load is the time that remains.
	loadEndTime time.Time
}

// addMessage records a message whose sender has waited at least gap since its previous one.
func (p *pacer) addMessage(now time.Time, gap time.Duration) {
	if gap >= sparseGapTicks*p.tick {
		load := max(0, p.loadEndTime.Sub(now)) + p.tick
		p.loadEndTime = now.Add(min(load, maxLoadTicks*p.tick))
	}
}

func (p *pacer) isTicking(now time.Time) bool {
	return p.tick > 0 && p.loadEndTime.Sub(now) > minLoadTicks*p.tick
}
