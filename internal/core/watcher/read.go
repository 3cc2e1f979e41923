package watcher

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// errRateLimited is temporary, so it must not end a watch.
var errRateLimited = fmt.Errorf("%w: %w", hostapi.ErrNoQuorum, hostapi.ErrRateLimited)

// readState has the watches in the phase readQueued.
type readState struct {
	// first are watches of values that have no subscription, and ready those that were not read for an interval.
	first, ready []*Watch
	// busy, which are other watches of values, and changed wait for pacer.
	busy, changed  []*Watch
	pacer          quorum.Pacer
	intervalFactor float64
	// hasBacklog reports that a read of changes has ended early, or a rare change, so the next one must not wait.
	hasBacklog bool
	isStarting bool
	// changeRequest is the one open request that reads changes, or nil.
	changeRequest *Request
	// answerTime is when a read last had a quorum.
	answerTime  time.Time
	repetitions repetitionState
}

// needsChangeRead is true for a watch of a value only after a gap.
func (s *Set) needsChangeRead(watch *Watch) bool {
	return watch.finalErr == nil && !watch.isSuspended() &&
		(watch.needsAuthorization || s.getTarget(watch) >= s.getReadCursor(watch).Sequence)
}

func (s *Set) scheduleRead(watch *Watch) {
	if watch.finalErr != nil {
		return
	}
	if watch.isValueDue() {
		s.detach(watch)
	}
	var queue *[]*Watch
	isRare := s.now.Sub(watch.readTime) >= s.intervals.GetReadInterval(s.members)
	switch reads := &s.reads; {
	case watch.phase != readIdle:
		return
	case s.needsChangeRead(watch):
		queue, reads.hasBacklog = &reads.changed, reads.hasBacklog || (isRare && watch.value == nil)
	case !s.needsValueRead(watch):
		return
	case watch.value.hasFailed:
		queue = &reads.repetitions.waiting
	case watch.subscription == notSubscribed:
		queue = &reads.first
	case isRare:
		queue = &reads.ready
	default:
		queue = &reads.busy
	}
	s.detach(watch)
	watch.phase, *queue = readQueued, append(*queue, watch)
}

func (s *Set) endRead(watch *Watch) {
	watch.phase = readIdle
	s.scheduleRead(watch)
}

// startDueReads reads all that is hinted in one request (H1). A rare change does not wait for the pacer.
func (s *Set) startDueReads() {
	reads, request := &s.reads, &Request{}
	hasChanges := len(reads.changed) > 0 && reads.changeRequest == nil
	isPaced := len(reads.busy) > 0 || (hasChanges && !reads.hasBacklog)
	isAllowed := isPaced && s.isDue(s.now.Add(reads.pacer.GetDelay(s.now)))
	if isAllowed {
		reads.pacer.Interval = time.Duration(float64(s.intervals.GetReadInterval(s.members)) * reads.intervalFactor)
		reads.pacer.RecordEvent(s.now)
		reads.ready, reads.busy = append(reads.ready, reads.busy...), nil
	}
	if hasChanges && (isAllowed || reads.hasBacklog) {
		s.addChangeReads(request)
	}
	for reads.ready = s.addValueReads(request, reads.ready, wire.MaxFrameLength); s.sendRequest(request); {
		request = &Request{}
		reads.ready = s.addValueReads(request, reads.ready, wire.MaxFrameLength)
	}
	// The calls above may have queued watches.
	if len(reads.busy) > 0 || (len(reads.changed) > 0 && reads.changeRequest == nil) {
		s.isDue(s.now.Add(max(1, reads.pacer.GetDelay(s.now))))
	}
}

// addChangeReads adds one read for each request rate, because a read is refused as a whole.
func (s *Set) addChangeReads(request *Request) {
	queue, reads := s.reads.changed, map[string]*Read{}
	s.reads.changed, s.reads.hasBacklog = nil, false
	// The oldest cursors come first, so no watch starves. Equal neighbours share a page.
	slices.SortFunc(queue, func(first, second *Watch) int {
		return cmp.Or(
			cmp.Compare(first.cursor.Sequence, second.cursor.Sequence), cmp.Compare(first.cursor.Offset, second.cursor.Offset),
			cmp.Compare(first.KeyOrPrefix, second.KeyOrPrefix),
		)
	})
	for _, watch := range queue {
		if !s.needsChangeRead(watch) { // Its hints were dropped, or its value is due.
			s.endRead(watch)
			continue
		}
		read := reads[watch.Session.RateGroup]
		if read == nil {
			read = &Read{Session: watch.Session, handle: (*Set).handleChanges}
			reads[watch.Session.RateGroup], request.Reads = read, append(request.Reads, read)
		}
		if len(read.Watches) == wire.MaxWatchReadCount {
			s.reads.changed = append(s.reads.changed, watch)
			continue
		}
		watch.phase, read.ThroughSequence = readOpen, max(read.ThroughSequence, s.getTarget(watch))
		if watch.value == nil {
			watch.readTime = s.now
		}
		read.Watches, read.Cursors = append(read.Watches, watch), append(read.Cursors, watch.cursor)
	}
	if len(reads) > 0 {
		s.reads.changeRequest, request.checkNumber = request, s.checks.lastNumber
	}
}

// abandonFutureReads ignores the open reads of changes if they wait for a block after latestSequence, which forgotten
// hints have named. Byzantine members of different times (K6) would otherwise delay every watch by ReadTimeout.
func (s *Set) abandonFutureReads(latestSequence uint64) {
	request := s.reads.changeRequest
	isFuture := func(read *Read) bool { return read.Query == nil && read.ThroughSequence > latestSequence }
	if request == nil || request.checkNumber == s.checks.lastNumber || !slices.ContainsFunc(request.Reads, isFuture) {
		return
	}
	s.reads.changeRequest = nil
	for _, read := range request.Reads {
		if read.Query == nil {
			read.handle = func(*Set, *Read) {}
			for _, watch := range read.Watches {
				s.endRead(watch)
			}
		}
	}
}

func (s *Set) handleChanges(read *Read) {
	var unadmitted []*Watch
	switch err := read.Err; {
	case err == nil:
		unadmitted = s.applyResults(read)
	case errors.Is(err, hostapi.ErrNoQuorum): // The other watches are not behind, and their checks show an outage.
		for _, watch := range slices.Concat(read.Watches, s.reads.changed) {
			s.reportReadError(watch, err)
		}
	case errors.Is(err, hostapi.ErrRateLimited):
		s.recordRateLimit(read.Watches)
	case errors.Is(err, hostapi.ErrNotAdmitted):
		unadmitted = read.Watches
	case !errors.Is(err, hostapi.ErrClosed) && !errors.Is(err, hostapi.ErrOverloaded): // Those leave the watches due.
		for _, watch := range read.Watches {
			s.failWatch(watch, err)
		}
	}
	for _, watch := range read.Watches {
		watch.phase = readIdle
	}
	s.confirmRefusals(unadmitted)
	for _, watch := range read.Watches {
		s.scheduleRead(watch)
	}
}

// failWatch ends a watch of changes. One of a value is read instead, because its namespace may be created later.
func (s *Set) failWatch(watch *Watch, cause error) {
	if watch.value == nil {
		s.End(watch, cause)
		return
	}
	watch.value.needsRead = true
	s.scheduleRead(watch)
}

// recordRateLimit tells the owners of watches whose reads have been refused for ReadTimeout.
func (s *Set) recordRateLimit(watches []*Watch) {
	for _, watch := range watches {
		if watch.limitedTime.IsZero() {
			watch.limitedTime = s.now
		} else if s.now.Sub(watch.limitedTime) >= ReadTimeout {
			watch.limitedTime = s.now
			s.reportReadError(watch, errRateLimited)
		}
	}
}

// reportReadError has TakeError return cause once, unless a read or a check confirms the watch first.
func (s *Set) reportReadError(watch *Watch, cause error) {
	watch.readErr = cause
	s.wake(watch)
}

// confirmRefusals reads for each session alone. A shared read cannot tell one that is not admitted from one that the
// replicas lacked for a moment, as during a renewal.
func (s *Set) confirmRefusals(watches []*Watch) {
	request, reads := &Request{}, map[*Session]*Read{}
	for _, watch := range watches {
		read := reads[watch.Session]
		if read == nil {
			read = &Read{Session: watch.Session, Query: NewStartQuery(watch.KeyOrPrefix), handle: (*Set).handleAdmission}
			reads[watch.Session], request.Reads = read, append(request.Reads, read)
		}
		watch.phase, read.Watches = readOpen, append(read.Watches, watch)
	}
	s.sendRequest(request)
}

func (s *Set) handleAdmission(read *Read) {
	err := read.getError()
	for _, watch := range read.Watches {
		if isNotAdmitted(err) {
			s.failWatch(watch, err)
		}
		s.endRead(watch)
	}
}

func isNotAdmitted(err error) bool {
	return errors.Is(err, hostapi.ErrNotAdmitted) || errors.Is(err, CodeError{wire.Code_CODE_NOT_ADMITTED})
}

// applyResults returns the watches that were not admitted. Those that did not fit the result stay due.
func (s *Set) applyResults(read *Read) (unadmitted []*Watch) {
	results := read.Result.WatchResults
	var lastPage *wire.ChangePage
	for index, watch := range read.Watches[:min(len(results), len(read.Watches))] {
		var result wire.QueryResult
		if len(results[index]) == 0 && lastPage != nil {
			result.Code, result.Changes = wire.Code_CODE_OK, lastPage
		}
		switch err := wire.DecodeBounded(bytes.Clone(results[index]), &result); {
		case err != nil:
			s.failWatch(watch, fmt.Errorf("decode the changes on which a quorum agrees: %w", err))
		case result.Code == wire.Code_CODE_NOT_ADMITTED:
			unadmitted = append(unadmitted, watch)
		case result.Code != wire.Code_CODE_OK:
			s.failWatch(watch, CodeError{result.Code})
		default:
			s.applyPage(watch, result.Changes, read.ThroughSequence)
			if result.Changes.GetChangeCount() > 0 {
				lastPage = result.Changes
			}
		}
	}
	isFull := len(results) > 0 && (len(results) < len(read.Watches) || len(results) == wire.MaxWatchReadCount)
	s.reads.hasBacklog = s.reads.hasBacklog || (isFull && len(unadmitted) == 0)
	return unadmitted
}

func (s *Set) applyPage(watch *Watch, page *wire.ChangePage, throughSequence uint64) {
	if watch.finalErr != nil {
		return
	}
	watch.verifiedSequence, watch.outageCount = max(watch.verifiedSequence, throughSequence), s.outageCount
	watch.limitedTime, watch.readErr, watch.needsAuthorization = time.Time{}, nil, false
	changeCount := int(page.GetChangeCount())
	if watch.value != nil && changeCount > 0 {
		watch.value.needsRead = true
		return
	}
	if watch.changeCount == 0 {
		watch.deliveredCursor = watch.cursor
	}
	if next := page.GetNext(); next != nil {
		watch.cursor, s.reads.hasBacklog = Cursor{Sequence: next.Sequence, Offset: next.Offset}, true
	} else if throughSequence >= watch.cursor.Sequence {
		watch.cursor = Cursor{Sequence: throughSequence + 1}
	}
	if changeCount > 0 {
		watch.pages, watch.changeCount = append(watch.pages, page), watch.changeCount+changeCount
		s.wake(watch)
	}
}
