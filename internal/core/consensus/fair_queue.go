package consensus

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

// maxSkippedSlotCount bounds the search for a light request behind bulk ones.
const maxSkippedSlotCount = 256

// sourceGroup and queueSource are the two levels of self-clocked fair queueing. Virtual time counts cost, and
// the entry that would finish first is served first. So a small request overtakes any number of large ones.
type sourceGroup struct {
	sources []*queueSource
	// waitingCost counts an entry once for each of its slots.
	waitingCost int
	virtualTime int
}

type queueSource struct {
	group *sourceGroup
	// startTime is the group's virtual time at which the source's next entry starts.
	startTime int

	// slots is ordered by finish time, then by arrival.
	slots       []*queueSlot
	waitingCost int
	virtualTime int

	// ownedCost and flows cover the uncommitted entries that the source owns, the latter by identity.
	ownedCost int
	flows     map[string]flow
	capacity  int
	limiter   *rate.Limiter
}

type flow struct {
	ownedCost int
	// finishTime is the source's virtual time at which the identity's waiting entries end.
	finishTime int
}

type queueSlot struct {
	entry      *queueEntry
	source     *queueSource
	finishTime int
	// forwardTime is when the source's backup forwarded the entry.
	forwardTime time.Time
}

// reserveRoom lets an identity take no more than the room that stays free, so one flood fills half of the
// source, and k floods leave a (k+1)-th.
func (s *queueSource) reserveRoom(entry *queueEntry, now time.Time) bool {
	owner := s.flows[entry.identity]
	if owner.ownedCost+entry.cost > s.capacity-s.ownedCost || s.limiter != nil && !s.limiter.AllowN(now, 1) {
		return false
	}
	owner.ownedCost += entry.cost
	entry.isLight = owner.ownedCost <= maxLightCost
	s.flows[entry.identity], s.ownedCost = owner, s.ownedCost+entry.cost
	return true
}

func (s *queueSource) releaseRoom(entry *queueEntry) {
	owner := s.flows[entry.identity]
	owner.ownedCost -= entry.cost
	s.flows[entry.identity], s.ownedCost = owner, s.ownedCost-entry.cost
	if owner.ownedCost == 0 {
		delete(s.flows, entry.identity)
	}
}

func (s *queueSource) findSlot(slot *queueSlot) int {
	index, _ := slices.BinarySearchFunc(s.slots, slot, func(first, second *queueSlot) int {
		return cmp.Or(cmp.Compare(first.finishTime, second.finishTime), cmp.Compare(first.entry.arrivalIndex, second.entry.arrivalIndex))
	})
	return index
}

func (s *queueSource) startWaiting(entry *queueEntry) *queueSlot {
	if len(s.slots) == 0 {
		s.startTime = max(s.startTime, s.group.virtualTime) // An idle source saves no credit.
	}
	// A backup's forwards have no identity, so they form one flow and keep the order in which it times them.
	identity := ""
	if entry.owner == s {
		identity = entry.identity
	}
	owner := s.flows[identity]
	owner.finishTime = max(s.virtualTime, owner.finishTime) + entry.cost
	s.flows[identity] = owner
	slot := &queueSlot{entry: entry, source: s, finishTime: owner.finishTime}
	s.slots, entry.slots = slices.Insert(s.slots, s.findSlot(slot), slot), append(entry.slots, slot)
	s.waitingCost += entry.cost
	s.group.waitingCost += entry.cost
	return slot
}

// stopWaiting also advances the sources' virtual time, so a backup keeps the order that the primary serves.
func (e *queueEntry) stopWaiting() {
	for _, slot := range e.slots {
		source := slot.source
		if index := source.findSlot(slot); index == 0 {
			source.slots[0], source.slots = nil, source.slots[1:]
			source.virtualTime = max(source.virtualTime, slot.finishTime)
		} else {
			source.slots = slices.Delete(source.slots, index, index+1)
		}
		source.waitingCost -= e.cost
		source.group.waitingCost -= e.cost
	}
	e.slots = nil
}

func (s *queueSlot) getFinishTime() int { return s.source.startTime + s.entry.cost }

// findNextSlot returns the first of the slots for which shares has room, or nil.
func (g *sourceGroup) findNextSlot(shares *pipelineShares) (next *queueSlot) {
	for _, source := range g.sources {
		if slot := source.findSlotWithRoom(shares); slot != nil && (next == nil || slot.getFinishTime() < next.getFinishTime()) {
			next = slot
		}
	}
	return next
}

// findSlotWithRoom looks up the room once for each run of slots with the same share.
func (s *queueSource) findSlotWithRoom(shares *pipelineShares) *queueSlot {
	for index, slot := range s.slots[:min(len(s.slots), maxSkippedSlotCount)] {
		if (index == 0 || slot.entry.getShareKey() != s.slots[index-1].entry.getShareKey()) && shares.hasRoomFor(slot.entry) {
			return slot
		}
	}
	return nil
}

func (g *sourceGroup) takeSlot(slot *queueSlot) {
	// A source that was skipped for lack of room keeps a bounded credit.
	slot.source.startTime = max(slot.getFinishTime(), g.virtualTime-windowCost)
	g.virtualTime = max(g.virtualTime, slot.source.startTime)
	slot.entry.stopWaiting()
}
