package checker

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

// WrongWatchValue is a value that a watcher obtained for a change, and that is older or belongs to another version.
const WrongWatchValue ViolationKind = "wrong_watch_value"

const (
	// putRetention, less up to discardInterval, is how long after its receipt a put is kept for watchers that have not
	// yet been reported. In an overload, WatchSecret can return its first value a minute after it has read that.
	putRetention = 4 * time.Minute
	// discardInterval is the time between the passes over all retained puts.
	discardInterval = 30 * time.Second
)

// savedPut is a put whose version and position are known.
type savedPut struct {
	version, writeID uint64
	position         history.Position
	// returnNs is when the writer had its receipt, or zero if it got none.
	returnNs int64
	// revealNs is when a watcher received a put without a receipt.
	revealNs int64
}

type watcherState struct {
	origin history.Origin
	key    uint32
	// position is that of the last change, or the start. version is that change's, or zero.
	position history.Position
	version  uint64
}

// WatchDelivery is one change that one watcher was due to receive. The times are Unix times.
type WatchDelivery struct {
	history.Origin
	// IsDelivered reports that the watcher had the value at EndNs, instead of having stopped then.
	IsDelivered      bool
	ReceiptNs, EndNs int64
}

// WatchStream verifies that each watcher of a history of puts receives every change once, in order, with a value
// that is at least as new. It holds each watcher's position, the puts that a watcher has yet to receive, and
// those with an unknown outcome.
type WatchStream struct {
	clockError  time.Duration
	addDelivery func(WatchDelivery)
	// putsByKey is sorted by version.
	putsByKey           map[uint32][]savedPut
	keyByUnknownWriteID map[uint64]uint32
	// unmatchedCountByKey counts the puts with an unknown outcome to which no change has been attributed.
	unmatchedCountByKey map[uint32]int
	watchers            map[uint64]*watcherState
	// pendingEvents are those at or after the horizon, whose writes may be in later parts.
	pendingEvents []history.WatchEvent
	lastDiscardNs int64

	Violations                  Violations
	WatcherCount, DeliveryCount int
}

// NewWatchStream returns a stream that calls addDelivery for each watcher and each put with a receipt.
func NewWatchStream(clockError time.Duration, addDelivery func(WatchDelivery)) *WatchStream {
	return &WatchStream{
		clockError: clockError, addDelivery: addDelivery, putsByKey: map[uint32][]savedPut{},
		keyByUnknownWriteID: map[uint64]uint32{}, unmatchedCountByKey: map[uint32]int{},
		watchers: map[uint64]*watcherState{},
	}
}

// AddSegment takes the next part of the history, which it does not modify.
func (s *WatchStream) AddSegment(segment *history.Segment) {
	for index := range segment.Operations {
		switch put := &segment.Operations[index]; {
		case put.Kind != history.Put:
		case put.Outcome == history.OK:
			s.insertPut(put.Key, savedPut{put.Version, put.WriteID, put.Position, put.ReturnNs, 0})
		case put.Outcome == history.Unknown:
			s.keyByUnknownWriteID[put.WriteID] = put.Key
			s.unmatchedCountByKey[put.Key]++
		}
	}
	horizonNs := segment.HorizonNs - s.clockError.Nanoseconds()
	events := append(s.pendingEvents, segment.WatchEvents...)
	s.pendingEvents = nil
	for _, event := range events {
		if event.TimeNs < horizonNs {
			s.checkEvent(event)
		} else {
			s.pendingEvents = append(s.pendingEvents, event)
		}
	}
	if segment.HorizonNs == history.FinalHorizonNs && len(s.watchers) > 0 {
		s.Violations.Add(IncompleteCheck, "the history lacks the end of %d watchers", len(s.watchers))
	}
	if horizonNs-s.lastDiscardNs >= discardInterval.Nanoseconds() {
		s.lastDiscardNs = horizonNs
		s.discardPuts(horizonNs - (putRetention - discardInterval).Nanoseconds())
	}
}

func (s *WatchStream) findPut(key uint32, version uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(s.putsByKey[key], version, func(put savedPut, version uint64) int {
		return cmp.Compare(put.version, version)
	})
}

// insertPut ignores a second put with the same version, which Stream reports.
func (s *WatchStream) insertPut(key uint32, put savedPut) {
	if index, isFound := s.findPut(key, put.version); !isFound {
		s.putsByKey[key] = slices.Insert(s.putsByKey[key], index, put)
	}
}

// listPutsAfter returns the retained puts that the watcher has not received.
func (s *WatchStream) listPutsAfter(watcher *watcherState) []savedPut {
	puts := s.putsByKey[watcher.key]
	index, isFound := slices.BinarySearchFunc(puts, watcher.position, func(put savedPut, position history.Position) int {
		return put.position.Compare(position)
	})
	if isFound {
		index++
	}
	return puts[index:]
}

// discardPuts forgets the puts that returned before timeNs, and that every watcher of their key has received.
func (s *WatchStream) discardPuts(timeNs int64) {
	earliestByKey := map[uint32]history.Position{}
	for _, watcher := range s.watchers {
		if earliest, isWatched := earliestByKey[watcher.key]; !isWatched || watcher.position.Compare(earliest) < 0 {
			earliestByKey[watcher.key] = watcher.position
		}
	}
	for key, puts := range s.putsByKey {
		earliest, isWatched := earliestByKey[key]
		if !isWatched {
			earliest = history.GetBlockEnd(math.MaxUint64)
		}
		s.putsByKey[key] = slices.DeleteFunc(puts, func(put savedPut) bool {
			return max(put.returnNs, put.revealNs) < timeNs && put.position.Compare(earliest) <= 0
		})
		if len(s.putsByKey[key]) == 0 {
			delete(s.putsByKey, key)
		}
	}
}

func (s *WatchStream) checkEvent(event history.WatchEvent) {
	watcher := s.watchers[event.WatcherID]
	if (watcher == nil) != (event.Kind == history.WatchStarted) {
		s.Violations.Add(MalformedHistory, "%+v repeats the start of its watcher, or lacks it", event)
		return
	}
	switch event.Kind {
	case history.WatchStarted:
		s.watchers[event.WatcherID] = &watcherState{origin: event.Origin, key: event.Key, position: event.Position}
		s.WatcherCount++
		s.checkStart(s.watchers[event.WatcherID], event)
	case history.WatchValueChanged:
		s.skipReplacedPuts(watcher, event)
		fallthrough
	case history.WatchChanged:
		s.checkChange(watcher, event)
		s.checkValue(watcher.key, event)
		s.DeliveryCount++
	case history.WatchStopped, history.WatchDrained:
		s.checkEnd(watcher, event)
		delete(s.watchers, event.WatcherID)
	default:
		s.Violations.Add(PhantomChange, "%+v is of another key, or of a kind that no write causes", event)
	}
}

// checkStart verifies that a first value reflects every put that was saved before the watcher's call.
func (s *WatchStream) checkStart(watcher *watcherState, start history.WatchEvent) {
	for _, put := range s.listPutsAfter(watcher) {
		if savedNs := max(put.returnNs, put.revealNs); savedNs+s.clockError.Nanoseconds() < start.CallNs {
			s.Violations.Add(WrongWatchValue, "%+v omits the put at %v, which preceded its call", start, put.position)
			return
		}
	}
}

// skipReplacedPuts counts the puts that precede a value as delivered with it.
func (s *WatchStream) skipReplacedPuts(watcher *watcherState, value history.WatchEvent) {
	for _, put := range s.listPutsAfter(watcher) {
		if put.position.Compare(value.Position) >= 0 {
			break
		}
		watcher.position = put.position
		if put.returnNs != 0 {
			s.addDelivery(WatchDelivery{watcher.origin, true, put.returnNs, value.TimeNs})
		}
	}
	watcher.version = max(watcher.version, value.Version-1)
}

func (s *WatchStream) checkChange(watcher *watcherState, change history.WatchEvent) {
	if change.Position.Compare(watcher.position) <= 0 {
		s.Violations.Add(WatchOrder, "%+v is not after the watcher's position %v", change, watcher.position)
		return
	}
	duePuts := s.listPutsAfter(watcher)
	skipsPut := len(duePuts) > 0 && duePuts[0].position.Compare(change.Position) < 0
	skipsVersion := watcher.version != 0 && change.Version != watcher.version+1
	if skipsPut || skipsVersion {
		s.Violations.Add(WatchOrder, "%+v skips a change after position %v", change, watcher.position)
	}
	watcher.position, watcher.version = change.Position, change.Version
	index, isFound := s.findPut(watcher.key, change.Version)
	if !isFound {
		s.inferPut(watcher.key, change)
		return
	}
	switch put := s.putsByKey[watcher.key][index]; {
	case put.position != change.Position:
		s.Violations.Add(PhantomChange, "%+v has the version of the put at %v", change, put.position)
	case put.returnNs != 0:
		s.addDelivery(WatchDelivery{watcher.origin, true, put.returnNs, change.TimeNs})
	}
}

// inferPut attributes a change without a receipt to one of the key's puts with an unknown outcome.
func (s *WatchStream) inferPut(key uint32, change history.WatchEvent) {
	if s.unmatchedCountByKey[key] == 0 {
		s.Violations.Add(PhantomChange, "no write explains %+v", change)
		return
	}
	s.unmatchedCountByKey[key]--
	s.insertPut(key, savedPut{version: change.Version, position: change.Position, revealNs: change.TimeNs})
}

func (s *WatchStream) checkValue(key uint32, change history.WatchEvent) {
	unknownKey, isUnknown := s.keyByUnknownWriteID[change.ValueWriteID]
	isOfVersion := isUnknown && unknownKey == key
	if index, isFound := s.findPut(key, change.ValueVersion); isFound && s.putsByKey[key][index].returnNs != 0 {
		isOfVersion = s.putsByKey[key][index].writeID == change.ValueWriteID
	}
	if change.ValueVersion < change.Version || !isOfVersion {
		s.Violations.Add(WrongWatchValue, "the value of %+v is older than the change, or is not that version's", change)
	}
}

func (s *WatchStream) checkEnd(watcher *watcherState, end history.WatchEvent) {
	for index, put := range s.listPutsAfter(watcher) {
		switch {
		case index > 0:
		case put.position.Compare(end.Position) <= 0:
			s.Violations.Add(WatchOrder, "the cursor of %+v has passed the undelivered put at %v", end, put.position)
		case end.Kind == history.WatchDrained && put.returnNs != 0:
			s.Violations.Add(MissedChange, "%+v never received the put at %v", end, put.position)
		}
		if put.returnNs != 0 && put.returnNs < end.TimeNs {
			s.addDelivery(WatchDelivery{watcher.origin, false, put.returnNs, end.TimeNs})
		}
	}
}
