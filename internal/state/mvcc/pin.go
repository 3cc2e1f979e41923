package mvcc

import (
	"slices"
	"time"
)

// Bounds of the pins (R9). Durations are in log time.
const (
	maxPinLifetime = 10 * time.Minute
	// pinIdleTimeout covers the transfer of the largest result at 1 Mbit/s. A pin that has been idle for
	// contendedPinIdleTimeout makes room for a new one.
	pinIdleTimeout          = time.Minute
	contendedPinIdleTimeout = 10 * time.Second
	maxPinCountPerCompany   = 1024
	// The versions over one checkpoint share its index and a few overlays, so these bound the memory.
	maxPinnedCheckpointCount           = 4
	maxPinnedCheckpointCountPerCompany = 2
)

// PinOwner is the only reader of a pin. The zero value has none.
type PinOwner struct {
	Company int
	ID      string
}

// pin keeps a version readable after it has left the history. It holds a reference to its base.
type pin struct {
	historyEntry
	owner     PinOwner
	useTimeNs int64
}

func (p pin) isIdle(timeNs int64, timeout time.Duration) bool {
	return time.Duration(timeNs-p.useTimeNs).Abs() > timeout // Log time can move backward.
}

// Pin keeps the version at sequence for AcquirePinned, or restarts its pin's idle timeout. It does nothing if
// the version is gone or the bounds leave no room.
func (d *Database) Pin(owner PinOwner, sequence uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.history) == 0 { // A read can end after Close.
		return
	}
	timeNs := d.getNewestEntry().timeNs
	if existing := d.findPin(owner, sequence); existing != nil {
		existing.useTimeNs = timeNs
		return
	}
	entry, err := d.findEntry(sequence)
	if err != nil {
		return
	}
	if !d.hasRoomForPin(owner.Company, entry.base) {
		d.removePins(func(other pin) bool { return other.isIdle(timeNs, contendedPinIdleTimeout) })
		if !d.hasRoomForPin(owner.Company, entry.base) {
			return
		}
	}
	entry.base.retain()
	d.pins = append(d.pins, pin{historyEntry: entry, owner: owner, useTimeNs: timeNs})
}

// AcquirePinned is Acquire that also finds the versions that owner has pinned.
func (d *Database) AcquirePinned(owner PinOwner, sequence uint64) (*View, error) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	entry, err := d.findEntry(sequence)
	if err != nil {
		existing := d.findPin(owner, sequence)
		if existing == nil {
			return nil, err
		}
		entry = existing.historyEntry
	}
	entry.base.retain()
	return &View{version: entry.version, Sequence: entry.sequence}, nil
}

func (d *Database) findPin(owner PinOwner, sequence uint64) *pin {
	for index := range d.pins {
		if candidate := &d.pins[index]; candidate.sequence == sequence && candidate.owner == owner {
			return candidate
		}
	}
	return nil
}

func (d *Database) hasRoomForPin(company int, durable *base) bool {
	pinCount, bases, companyBases := 0, []*base{durable}, []*base{durable}
	for _, other := range d.pins {
		if !slices.Contains(bases, other.base) {
			bases = append(bases, other.base)
		}
		if other.owner.Company == company {
			if pinCount++; !slices.Contains(companyBases, other.base) {
				companyBases = append(companyBases, other.base)
			}
		}
	}
	return pinCount < maxPinCountPerCompany && len(bases) <= maxPinnedCheckpointCount && len(companyBases) <= maxPinnedCheckpointCountPerCompany
}

func (d *Database) removePins(isSelected func(pin) bool) {
	d.pins = slices.DeleteFunc(d.pins, func(candidate pin) bool {
		if !isSelected(candidate) {
			return false
		}
		candidate.base.release()
		return true
	})
}

func (d *Database) removeAllPins() { d.removePins(func(pin) bool { return true }) }

func (d *Database) removeExpiredPins(timeNs int64) {
	d.removePins(func(candidate pin) bool {
		return candidate.isIdle(timeNs, pinIdleTimeout) || time.Duration(timeNs-candidate.timeNs).Abs() > maxPinLifetime
	})
}
