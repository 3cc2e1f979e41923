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

type pendingCheck struct{ requestID, fromSequence uint64 }

// checkSummary lets the checks of an idle host skip its subscriptions.
type checkSummary struct {
	// isValid reports that all were authorized and in their idle lists, and that none has left its list since.
	isValid                    bool
	lastChange, accessSequence uint64
	// notAfter is the earliest of their readers.
	notAfter time.Time
}

// HandleCheck states which subscriptions may have changed since check.FromSequence, as of every block whose writes
// the replica has confirmed. It returns the reason for a refusal.
func (s *Subscriber) HandleCheck(requestID uint64, check *wire.WatchCheck, effects Effects) error {
	if s.setDigest == nil {
		s.setDigest = quorum.ComputeWatchSetDigest(slices.Collect(maps.Keys(s.subscriptions)))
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
	status := s.buildStatus(check.FromSequence, effects.GetTime(), &s.unauthorized)
	isDeferred := s.hasJob || len(s.unauthorized) > 0
	if isDeferred {
		s.check = &pendingCheck{requestID: requestID, fromSequence: check.FromSequence}
	}
	if s.unlockAndSubmitJob(); !isDeferred {
		s.connection.QueueWatchStatus(requestID, status, effects)
	}
	return nil
}

// buildStatus moves the subscriptions that are not known to be authorized to unauthorized, unless that is nil.
// It requires Tracker.mutex.
func (s *Subscriber) buildStatus(fromSequence uint64, now time.Time, unauthorized *subscriptionList) *wire.WatchStatus {
	t, summary := s.tracker, &s.summary
	status := &wire.WatchStatus{HasEqualSet: true, Sequence: t.sequence}
	if summary.isValid && max(summary.lastChange, t.skippedSequence) < fromSequence && summary.accessSequence == t.anyAccessSequence && !now.After(summary.notAfter) {
		return status
	}
	*summary = checkSummary{isValid: len(s.pending)+len(s.unauthorized) == 0, accessSequence: t.anyAccessSequence}
	for id, entry := range s.subscriptions {
		lastChange := max(entry.topic.sequence, t.skippedSequence)
		if !t.isStillAuthorized(entry, now) {
			if lastChange = math.MaxUint64; unauthorized != nil {
				entry.moveTo(unauthorized)
			}
		}
		if lastChange >= fromSequence {
			status.Subscriptions, status.LastChanges = append(status.Subscriptions, id), append(status.LastChanges, lastChange)
		}
		if summary.lastChange = max(summary.lastChange, lastChange); summary.notAfter.IsZero() || entry.reader.NotAfter.Before(summary.notAfter) {
			summary.notAfter = entry.reader.NotAfter
		}
	}
	return status
}
