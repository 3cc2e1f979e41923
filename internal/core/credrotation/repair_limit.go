package credrotation

import "time"

const (
	minRepairDelay = time.Minute
	maxRepairDelay = 24 * time.Hour
	// repairDelayFactor is also the number of delays without a repair after which the delay starts again.
	repairDelayFactor = 4
)

// RepairLimit bounds the rotations that one rotator requests for a refused password, since each ends a password early.
// A further repair needs an accepted login since the last one, and a delay that grows with each.
type RepairLimit struct {
	repairTime  time.Time
	delay       time.Duration
	awaitsLogin bool
}

// AllowRepair reports whether a repair may start at now.
func (l *RepairLimit) AllowRepair(now time.Time) bool {
	return !l.awaitsLogin && !now.Before(l.repairTime.Add(l.delay))
}

// RecordRepair counts a repair.
func (l *RepairLimit) RecordRepair(now time.Time) {
	if now.Sub(l.repairTime) > repairDelayFactor*max(l.delay, time.Hour) {
		l.delay = 0
	}
	l.repairTime, l.awaitsLogin = now, true
	l.delay = min(max(repairDelayFactor*l.delay, minRepairDelay), maxRepairDelay)
}

// RecordAcceptedLogin records that the database accepts a published password from this rotator.
func (l *RepairLimit) RecordAcceptedLogin() { l.awaitsLogin = false }
