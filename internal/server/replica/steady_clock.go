package replica

import (
	"time"

	"github.com/rivenmoor/heptad/internal/core/node"
)

// minClockStep is far above the time between the readings of the two clocks in time.Now.
const minClockStep = 100 * time.Millisecond

// steadyClock is the node's clock: the wall time of origin plus the monotonic time since then.
type steadyClock struct {
	origin         time.Time
	reportedOffset time.Duration
}

func (c *steadyClock) getTime() time.Time { return c.origin.Add(time.Since(c.origin)) }

// appendStep adds an event to batch if the wall clock has stepped since the previous call.
func (c *steadyClock) appendStep(batch []node.Event, steadyTime, wallTime time.Time) []node.Event {
	offset := wallTime.Round(0).Sub(steadyTime)
	if (offset - c.reportedOffset).Abs() < minClockStep {
		return batch
	}
	c.reportedOffset = offset
	return append(batch, node.ClockStepped{Offset: offset})
}
