package consensus

import "time"

// maxTimerOvershoot is how late a replica can run without counting as stopped.
const maxTimerOvershoot = 20 * time.Millisecond

// Clock holds the time of the current event and collects the next time at which there is work.
type Clock struct {
	// Now never steps, so every timeout uses it.
	Now      time.Time
	deadline time.Time
	// takenDeadline is the latest result of TakeDeadline. runningTime was last advanced at runningEnd.
	takenDeadline, runningEnd time.Time
	runningTime               time.Duration
	// wallOffset is the sum of the wall clock's steps.
	wallOffset time.Duration
}

// SetWallOffset records that the wall clock has stepped to offset ahead of Now.
func (c *Clock) SetWallOffset(offset time.Duration) { c.wallOffset = offset }

// ConvertToWallTime returns what the wall clock shows at a reading of Now.
func (c *Clock) ConvertToWallTime(reading time.Time) time.Time {
	return reading.Add(c.wallOffset).Round(0)
}

// GetWallTime returns the time to compare with certificates, deadlines and log time.
func (c *Clock) GetWallTime() time.Time { return c.ConvertToWallTime(c.Now) }

// IsDue reports whether dueTime has come. If not, the caller is run again no later than dueTime.
func (c *Clock) IsDue(dueTime time.Time) bool {
	if !c.Now.Before(dueTime) {
		return true
	}
	if c.deadline.IsZero() || dueTime.Before(c.deadline) {
		c.deadline = dueTime
	}
	return false
}

// Schedule returns the time after delay, and has the caller run again no later than that.
func (c *Clock) Schedule(delay time.Duration) time.Time {
	dueTime := c.Now.Add(delay)
	c.IsDue(dueTime)
	return dueTime
}

// TakeDeadline returns the earliest future time passed to IsDue since the previous call.
func (c *Clock) TakeDeadline() time.Time {
	deadline := c.deadline
	c.deadline, c.takenDeadline = time.Time{}, deadline
	return deadline
}

// getRunningTime omits the time by which this replica has missed its own deadlines. The messages of that
// time are still unread, and whatever stopped it may have stopped its peers too.
func (c *Clock) getRunningTime() time.Duration {
	end := c.Now
	if limit := c.takenDeadline.Add(maxTimerOvershoot); !c.takenDeadline.IsZero() && end.After(limit) {
		end = limit
	}
	if !c.runningEnd.IsZero() {
		c.runningTime += max(0, end.Sub(c.runningEnd))
	}
	c.runningEnd = c.Now
	return c.runningTime
}
