package watching

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// RoundInterval is the driver's pause after a round. It lets many blocks share one pass over the subscribers that wait.
	RoundInterval = 20 * time.Millisecond
	// A connection's interval between hints grows by intervalPerDelayedSubscriber with each one whose hints are being
	// delayed. So those share about 3,000 messages a second, down to one per quorum.MaxHintInterval each.
	intervalPerDelayedSubscriber = 500 * time.Microsecond
	hintBurstCount               = 2
	// A topic with more than maxPacedSubscriptionCount subscriptions is widely watched. Its change is hinted to
	// roundSubscriberCount hosts per round, because their reads would otherwise delay all others. 10,000 take 80 ms.
	maxPacedSubscriptionCount = 400
	roundSubscriberCount      = 2500
)

// RunRound queues the hints that are due, and reports whether another round must follow without a request.
func (t *Tracker) RunRound(effects Effects) (hasDelayedHints bool) {
	now := effects.GetTime()
	var due []*Subscriber
	t.mutex.Lock()
	t.applyQueuedChanges()
	interval := quorum.ClampHintInterval(time.Duration(t.delayedCount) * intervalPerDelayedSubscriber)
	t.delayedCount = 0
	spreadCount := 0
	t.waitingSubscribers = slices.DeleteFunc(t.waitingSubscribers, func(owner *Subscriber) bool {
		// A rare change of a widely watched key is not paced, and slows no later hint, however busy the host's other
		// watches are.
		isRare := owner.isSpread && now.Sub(owner.spreadTime) > quorum.MaxWatchReadInterval
		isPaced := !isRare && owner.pacer.GetDelay(now) > 0
		owner.isWaiting = isPaced || (owner.isSpread && spreadCount == roundSubscriberCount)
		if !owner.isWaiting {
			due = append(due, owner)
			if owner.isSpread {
				owner.spreadTime = now
				spreadCount++
			}
		} else if !isRare {
			t.delayedCount++
		}
		return !owner.isWaiting
	})
	for index, owner := range due { // Unequal intervals keep the connections that watch a hot key from being due together.
		owner.pacer.Interval = interval - interval/4*time.Duration(index)/time.Duration(len(due))
		if owner.pacer.GetDelay(now) <= 0 {
			owner.pacer.RecordEvent(now)
		}
	}
	hasDelayedHints = len(t.waitingSubscribers) > 0
	t.mutex.Unlock()
	for _, owner := range due {
		owner.sendHints(now, effects)
	}
	return hasDelayedHints
}

// sendHints leaves the subscriptions that must be authorized to a job, for which the subscriber pays.
func (s *Subscriber) sendHints(now time.Time, effects Effects) {
	t := s.tracker
	t.mutex.Lock()
	hints := s.newHints()
	for index, entry := range t.iterateList(hintLink, s.pending) {
		if (entry.isAuthorized && now.UnixNano() < entry.verdictExpiryNs) || t.isStillAuthorized(entry, now) {
			entry.appendHint(hints, t.getLastChange(entry))
			t.setHintState(index, hintIdle)
		} else {
			t.setHintState(index, hintUnauthorized)
		}
	}
	s.unlockAndSubmitJob()
	if len(hints.Subscriptions) > 0 {
		s.connection.QueueHints(hints, effects)
	}
}

// newHints requires Tracker.mutex.
func (s *Subscriber) newHints() *wire.Hints {
	return &wire.Hints{IntervalMs: uint32(s.pacer.Interval.Milliseconds())}
}

// appendHint requires Tracker.mutex.
func (s *subscription) appendHint(hints *wire.Hints, sequence uint64) {
	if sequence >= s.nextHintSequence {
		hints.Subscriptions, hints.Sequences = append(hints.Subscriptions, s.id), append(hints.Sequences, sequence)
		s.nextHintSequence = sequence + 1
	}
}
