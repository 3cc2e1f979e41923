package checker

import (
	"slices"
	"sort"
	"time"

	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

// maxDeliveryMs is the last bucket of Result.DeliveryHistogram.
const maxDeliveryMs = 120_000

// keyLog is what any watcher of one key received.
type keyLog struct {
	changes []history.Operation // Sorted by position, each once.
	// sendTimesNs holds the invocation of each change's write, or 0 if its outcome is unknown.
	sendTimesNs []int64
}

func (l *keyLog) countThrough(position history.Position) int {
	return sort.Search(len(l.changes), func(index int) bool { return l.changes[index].Position.Compare(position) > 0 })
}

// checkObservations verifies lists and watches against the writes among entries.
func checkObservations(entries, observations []entry, result *Result) {
	if len(observations) == 0 {
		return
	}
	writesByKey, logByKey, deliveriesByWatch := indexWrites(entries, observations), map[uint32]*keyLog{}, map[uint64][]*entry{}
	var watches []*entry
	for index := range observations {
		current := &observations[index]
		if current.Kind != history.List && logByKey[current.Key] == nil {
			logByKey[current.Key] = &keyLog{}
		}
		switch current.Kind {
		case history.List:
			result.ListedKeyCount++
			checkListedKey(current, writesByKey[current.Key], &result.Violations)
		case history.Change:
			logByKey[current.Key].changes = append(logByKey[current.Key].changes, current.Operation)
		case history.Delivery:
			deliveriesByWatch[current.RequestID] = append(deliveriesByWatch[current.RequestID], current)
		default:
			watches = append(watches, current)
		}
	}
	for key, log := range logByKey {
		log.matchWrites(writesByKey[key], &result.Violations)
	}
	result.WatcherCount, result.DeliveryHistogram = len(watches), make([]int, maxDeliveryMs+1)
	for _, watch := range watches {
		checkWatch(watch, deliveriesByWatch[watch.RequestID], logByKey[watch.Key], writesByKey[watch.Key], result)
	}
}

// matchWrites verifies that each change is a write that was saved, or one of those with an unknown outcome.
func (l *keyLog) matchWrites(writes *keyWrites, violations *Violations) {
	slices.SortFunc(l.changes, func(a, b history.Operation) int { return a.Position.Compare(b.Position) })
	// Another machine's copy of a change is verified through its watchers' digests.
	l.changes = slices.CompactFunc(l.changes, func(a, b history.Operation) bool { return a.Position == b.Position })
	l.sendTimesNs = make([]int64, len(l.changes))
	unknownCounts := map[history.Outcome]int{history.OK: writes.unknownPuts, history.NotFound: writes.unknownDeletes}
	for index, change := range l.changes {
		savedCount := writes.countThrough(change.Position)
		if savedCount == 0 || writes.saved[savedCount-1].Position != change.Position {
			if unknownCounts[change.Outcome]--; unknownCounts[change.Outcome] < 0 {
				violations.Add(PhantomChange, "a watcher received %v, which no write explains", change)
			}
			continue
		}
		write := writes.saved[savedCount-1]
		if write.hasNewVersion() != (change.Outcome == history.OK) || write.Version != 0 && write.Version != change.Version {
			violations.Add(PhantomChange, "a watcher received %v in place of %v", change, write.Operation)
		}
		l.sendTimesNs[index] = write.InvokeNs
	}
}

// checkWatch verifies that the deliveries are the key's changes from the watch's start, in order, and
// that they include every saved write up to the later of its end and its last change.
func checkWatch(watch *entry, deliveries []*entry, log *keyLog, writes *keyWrites, result *Result) {
	first := log.countThrough(watch.getOrder())
	next := first
	for _, delivery := range deliveries {
		if delivery.Version > uint64(len(log.changes)-next) || history.ComputeChangesDigest(log.changes[next:][:delivery.Version]) != delivery.WriteID {
			result.Violations.Add(WatchOrder, "%v skipped, repeated or reordered a change after its first %d", watch.Operation, next-first)
			return
		}
		for _, sendTimeNs := range log.sendTimesNs[next:][:delivery.Version] {
			if sendTimeNs != 0 {
				result.DeliveryHistogram[min(maxDeliveryMs, max(0, time.Duration(delivery.ReturnNs-sendTimeNs).Milliseconds()))]++
			}
		}
		next += int(delivery.Version)
	}
	received, end := log.changes[first:next], watch.Position
	if len(received) > 0 {
		end = getLaterPosition(end, received[len(received)-1].Position)
	}
	for _, write := range writes.saved[writes.countThrough(watch.getOrder()):] {
		for len(received) > 0 && received[0].Position.Compare(write.Position) < 0 {
			received = received[1:]
		}
		if write.Position.Compare(end) <= 0 && (len(received) == 0 || received[0].Position != write.Position) {
			kind, isBeforeCursor := MissedChange, watch.Version == 0 || write.Position.Sequence < watch.Version
			if len(received) == 0 && !isBeforeCursor {
				kind = LaggingWatcher
			}
			result.Violations.Add(kind, "%v did not receive %v", watch.Operation, write.Operation)
			return
		}
	}
}
