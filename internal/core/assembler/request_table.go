package assembler

import (
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
)

// minScanInterval is the resolution of the requests' timers.
const minScanInterval = 2 * time.Millisecond

// requestTable holds the requests by slot, and their timers. Nearly every timer is cancelled, so a timer is one word
// that a scan looks at, and needs no heap.
type requestTable struct {
	slots     []*request
	wakeTimes []instant
	// freeSlots is a stack, so that few slots are in use and in the processor's cache, also at the members.
	freeSlots []int
	// nextWakeTime is at most the earliest of wakeTimes.
	nextWakeTime, lastScanTime instant
}

// acquireRequest returns a request with a new ID, or nil if every slot is in use.
func (t *requestTable) acquireRequest() *request {
	if len(t.freeSlots) == 0 {
		if len(t.slots) == exchange.SlotCount {
			return nil
		}
		t.freeSlots = append(t.freeSlots, len(t.slots))
		t.slots, t.wakeTimes = append(t.slots, &request{id: uint32(len(t.slots))}), append(t.wakeTimes, never)
	}
	r := t.slots[t.freeSlots[len(t.freeSlots)-1]]
	t.freeSlots = t.freeSlots[:len(t.freeSlots)-1]
	r.id += exchange.SlotCount
	return r
}

func (t *requestTable) releaseRequest(r *request) {
	slot := exchange.GetSlot(r.id)
	t.freeSlots, t.wakeTimes[slot] = append(t.freeSlots, slot), never
	if t.countUsedSlots() == 0 {
		t.nextWakeTime = never
	}
}

func (t *requestTable) countUsedSlots() int { return len(t.slots) - len(t.freeSlots) }

// findRequest returns nil if the request has left its slot.
func (t *requestTable) findRequest(id uint32) *request {
	if slot := exchange.GetSlot(id); slot < len(t.slots) && t.slots[slot].id == id && t.slots[slot].state != unused {
		return t.slots[slot]
	}
	return nil
}

// wakeAt has the request advanced at wakeTime, unless an earlier time is set. A request sets its times again whenever
// it advances.
func (t *requestTable) wakeAt(r *request, wakeTime instant) {
	slot := exchange.GetSlot(r.id)
	t.wakeTimes[slot], t.nextWakeTime = min(t.wakeTimes[slot], wakeTime), min(t.nextWakeTime, wakeTime)
}

func (t *requestTable) cancelWake(r *request) { t.wakeTimes[exchange.GetSlot(r.id)] = never }

func (t *requestTable) getScanTime() instant {
	return max(t.nextWakeTime, t.lastScanTime+minScanInterval)
}

func (t *requestTable) visitDue(now instant, visit func(*request)) {
	if now < t.getScanTime() {
		return
	}
	t.nextWakeTime, t.lastScanTime = never, now
	for slot, wakeTime := range t.wakeTimes {
		if wakeTime <= now {
			visit(t.slots[slot])
		} else {
			t.nextWakeTime = min(t.nextWakeTime, wakeTime)
		}
	}
}

func (t *requestTable) visitUsed(visit func(*request)) {
	for _, r := range t.slots {
		if r.state != unused {
			visit(r)
		}
	}
}
