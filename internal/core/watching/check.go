package watching

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

var errCheckInProgress = fmt.Errorf("%w: the previous watch_check is not answered yet", service.ErrUnavailable)

type pendingCheck struct {
	requestID uint64
	message   *wire.WatchCheck
}

// checkSummary describes the subscriptions that are not recent, so a check costs only as much as has changed for its
// host. A change of a topic or of a namespace's access makes its subscriptions recent. Rarer events end the summary.
type checkSummary struct {
	isValid bool
	// lastChange is the highest of theirs, and globalAccessSequence the Tracker's when they were known to be authorized.
	lastChange, globalAccessSequence uint64
	// notAfter is the earliest of their readers.
	notAfter time.Time
}

// HandleCheck states which subscriptions may have changed since check.FromSequence, as of every block whose writes
// the replica has confirmed. It queues the status now or from a job, or returns the reason for a refusal.
func (s *Subscriber) HandleCheck(requestID uint64, check *wire.WatchCheck, effects Effects) error {
	if len(check.PendingRanges) > quorum.MaxPendingRangeCount*2 {
		return fmt.Errorf("%w: %d entries in pending_ranges, limit %d",
			service.ErrInvalidMessage, len(check.PendingRanges), quorum.MaxPendingRangeCount*2)
	}
	if s.setDigest == nil || !slices.Equal(s.pendingRanges, check.PendingRanges) {
		isPending := func(id uint32) bool { return !quorum.IsCoveredByCheck(check, id) }
		s.setDigest = quorum.ComputeWatchSetDigest(slices.DeleteFunc(slices.Collect(maps.Keys(s.subscriptions)), isPending))
		s.pendingRanges = slices.Clone(check.PendingRanges)
	}
	if !bytes.Equal(s.setDigest, check.GetSetDigest()) {
		s.connection.QueueWatchStatus(requestID, &wire.WatchStatus{}, effects)
		return nil
	}
	s.tracker.mutex.Lock()
	if s.check != nil {
		s.tracker.mutex.Unlock()
		return errCheckInProgress
	}
	s.tracker.applyQueuedChanges()
	status := s.buildStatus(check, effects.GetTime(), true)
	isDeferred := s.hasJob || s.unauthorized != 0
	if isDeferred {
		s.check = &pendingCheck{requestID: requestID, message: check}
	}
	if s.unlockAndSubmitJob(); !isDeferred {
		s.connection.QueueWatchStatus(requestID, status, effects)
	}
	return nil
}

// buildStatus requires Tracker.mutex. If authorizes is set, the subscriptions that are not known to be authorized
// then wait for the job.
func (s *Subscriber) buildStatus(check *wire.WatchCheck, now time.Time, authorizes bool) *wire.WatchStatus {
	t, summary, fromSequence := s.tracker, &s.summary, check.FromSequence
	isCovered := summary.isValid && summary.lastChange < fromSequence &&
		summary.globalAccessSequence == t.globalAccessSequence && !now.After(summary.notAfter)
	if !isCovered {
		s.resetSummary()
	}
	status := &wire.WatchStatus{HasEqualSet: true, Sequence: t.sequence}
	for index, entry := range t.iterateList(checkLink, s.recent) {
		if !quorum.IsCoveredByCheck(check, entry.id) {
			continue
		}
		lastChange := t.getLastChange(entry)
		if !t.isStillAuthorized(entry, now) {
			if lastChange = math.MaxUint64; authorizes {
				t.setHintState(index, hintUnauthorized)
			}
		}
		if lastChange >= fromSequence {
			status.Subscriptions = append(status.Subscriptions, entry.id)
			status.LastChanges = append(status.LastChanges, lastChange)
		} else if entry.hintState == hintIdle {
			summary.lastChange = max(summary.lastChange, lastChange)
			t.setRecent(index, false)
		}
	}
	return status
}

// resetSummary makes all subscriptions recent.
func (s *Subscriber) resetSummary() {
	t := s.tracker
	s.summary = checkSummary{isValid: true, globalAccessSequence: t.globalAccessSequence}
	for _, number := range slices.Sorted(maps.Keys(s.sessions)) {
		current := t.sessions.get(s.sessions[number])
		if notAfter := current.reader.NotAfter; s.summary.notAfter.IsZero() || notAfter.Before(s.summary.notAfter) {
			s.summary.notAfter = notAfter
		}
		for index := range t.iterateList(sessionLink, current.subscriptions) {
			t.setRecent(index, true)
		}
	}
}
