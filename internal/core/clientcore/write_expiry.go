package clientcore

import (
	"slices"
	"time"
)

// writeExpiry ends each sent write at its Deadline plus OutcomeTimeout, whether it is in a frame or queued again.
type writeExpiry struct {
	// writes are those that were sent and are not done.
	writes []*Write
	// nextTime is not after the expiry of any of them.
	nextTime time.Time
}

func (w *Write) getExpiryTime() time.Time { return w.Deadline.Add(w.OutcomeTimeout) }

func (e *writeExpiry) addWrite(write *Write) {
	if len(e.writes) == 0 || write.getExpiryTime().Before(e.nextTime) {
		e.nextTime = write.getExpiryTime()
	}
	write.expiryIndex, e.writes = len(e.writes), append(e.writes, write)
}

func (e *writeExpiry) removeWrite(write *Write) {
	lastIndex := len(e.writes) - 1
	last := e.writes[lastIndex]
	e.writes[write.expiryIndex], last.expiryIndex = last, write.expiryIndex
	e.writes = slices.Delete(e.writes, lastIndex, lastIndex+1)
}

// expireWrites fails the sent writes whose time is over.
func (h *Host) expireWrites() {
	e := &h.writeExpiry
	if len(e.writes) == 0 || h.now.Before(e.nextTime) {
		return
	}
	e.nextTime = time.Time{}
	for _, write := range slices.Clone(e.writes) {
		if expiryTime := write.getExpiryTime(); !h.now.Before(expiryTime) {
			h.completeOperation(&write.Operation, errPastDeadline)
		} else if e.nextTime.IsZero() || expiryTime.Before(e.nextTime) {
			e.nextTime = expiryTime
		}
	}
}
