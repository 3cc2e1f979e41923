package watching

import (
	"errors"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// RoundInterval is the driver's pause after a round. It lets many blocks share one pass over the subscribers that wait.
	RoundInterval = 20 * time.Millisecond
	// A connection's interval between hints grows by intervalPerDelayedSubscriber with each one whose hints are being
	// delayed. So those share about 3,000 messages a second, down to one per quorum.MaxHintInterval each.
	intervalPerDelayedSubscriber = 500 * time.Microsecond
	hintBurstCount               = 2
	// A change with more subscriptions than maxRoundSubscriberCount is hinted to that many hosts per round, because
	// their reads would otherwise delay all others. 10,000 hosts take half a second.
	maxRoundSubscriberCount = 400
	// hintAuthorizationInterval bounds how long a reader that lost its access learns when a key changes.
	hintAuthorizationInterval = 10 * time.Second
	// An authorization takes authorizationWork besides decoding a large namespace, in units of about a microsecond.
	authorizationWork        = 4
	maxAuthorizationTurnWork = 1 << 10
)

// RunRound queues the hints that are due, and reports whether another round must follow without a request.
func (t *Tracker) RunRound(effects Effects) (hasDelayedHints bool) {
	var due []*Subscriber
	t.mutex.Lock()
	t.applyQueuedChanges()
	interval := quorum.ClampHintInterval(time.Duration(t.delayedCount) * intervalPerDelayedSubscriber)
	t.delayedCount = 0
	spreadCount := 0
	t.waitingSubscribers = slices.DeleteFunc(t.waitingSubscribers, func(owner *Subscriber) bool {
		owner.isWaiting = owner.pacer.GetDelay(effects.GetTime()) > 0 ||
			(owner.isSpread && spreadCount == maxRoundSubscriberCount)
		if !owner.isWaiting {
			due, owner.roundTime = append(due, owner), effects.GetTime()
			if owner.isSpread {
				spreadCount++
			}
		} else if effects.GetTime().Sub(owner.roundTime) <= quorum.MaxWatchReadInterval {
			t.delayedCount++ // A rare change slows no later hint.
		}
		return !owner.isWaiting
	})
	for index, owner := range due { // Unequal intervals keep the connections that watch a hot key from being due together.
		owner.pacer.Interval = interval - interval/4*time.Duration(index)/time.Duration(len(due))
		owner.pacer.RecordEvent(effects.GetTime())
	}
	hasDelayedHints = len(t.waitingSubscribers) > 0
	t.mutex.Unlock()
	for _, owner := range due {
		owner.sendHints(effects)
	}
	return hasDelayedHints
}

// sendHints leaves the subscriptions that must be authorized to the workers, where the subscriber pays for that.
func (s *Subscriber) sendHints(effects Effects) {
	s.tracker.mutex.Lock()
	hints := s.newHints()
	for _, entry := range slices.Backward(s.pending) {
		if entry.isAuthorized && effects.GetTime().UnixNano() < entry.verdictExpiryNs ||
			s.tracker.isStillAuthorized(entry, effects.GetTime()) {
			entry.appendHint(hints)
			entry.moveTo(&entry.topic.idle)
		} else {
			entry.moveTo(&s.unauthorized)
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

// isStillAuthorized reports that no block since the last verdict can have changed it. It requires t.mutex.
func (t *Tracker) isStillAuthorized(entry *subscription, now time.Time) bool {
	isUnchanged := entry.isAuthorized && !now.After(entry.reader.NotAfter) &&
		entry.verdictSequence >= max(t.globalAccessSequence, entry.topic.namespace.accessSequence)
	if isUnchanged && entry.verdictSequence < t.lastRevocationSequence {
		if entry.verdictSequence < t.revocationSequences[entry.reader.ID] {
			return false
		}
		entry.verdictSequence = t.lastRevocationSequence // This spares later calls the lookup.
	}
	return isUnchanged
}

// unlockAndSubmitJob requires Tracker.mutex.
func (s *Subscriber) unlockAndSubmitJob() {
	needsJob := len(s.unauthorized) > 0 && !s.hasJob
	s.hasJob = s.hasJob || needsJob
	s.tracker.mutex.Unlock()
	if needsJob {
		s.connection.SubmitJob(s.runAuthorizationTurn)
	}
}

// appendHint requires Tracker.mutex.
func (s *subscription) appendHint(hints *wire.Hints) {
	if sequence := max(s.firstSequence, s.topic.sequence); sequence >= s.nextHintSequence {
		hints.Subscriptions, hints.Sequences, s.nextHintSequence = append(hints.Subscriptions, s.id), append(hints.Sequences, sequence), sequence+1
	}
}

// runAuthorizationTurn authorizes some subscriptions and sends their hints. After the last one it answers the check that waits.
func (s *Subscriber) runAuthorizationTurn(effects Effects) (isUnfinished bool) {
	s.tracker.mutex.Lock()
	hints := s.newHints()
	for workCount := int64(0); workCount < maxAuthorizationTurnWork && len(s.unauthorized) > 0; {
		workCount += s.authorizeSubscription(s.unauthorized[len(s.unauthorized)-1], hints, effects.GetTime())
	}
	var status *wire.WatchStatus
	check := s.check
	if isUnfinished = len(s.unauthorized) > 0; !isUnfinished && check != nil {
		status, s.check = s.buildStatus(check.fromSequence, effects.GetTime(), nil), nil
	}
	s.hasJob = isUnfinished
	s.tracker.mutex.Unlock() // A binding takes a signature.
	if len(hints.Subscriptions) > 0 {
		s.connection.QueueHints(hints, effects)
	}
	if status != nil {
		s.connection.QueueWatchStatus(check.requestID, status, effects)
	}
	return isUnfinished
}

// authorizeSubscription requires Tracker.mutex, and releases it while it reads the state.
func (s *Subscriber) authorizeSubscription(entry *subscription, hints *wire.Hints, now time.Time) (workCount int64) {
	t := s.tracker
	entry.moveTo(&entry.topic.idle)
	reader := entry.reader
	t.mutex.Unlock()
	query := &wire.Query{Kind: &wire.Query_Changes{Changes: &wire.ChangesQuery{KeyOrPrefix: entry.topic.keyOrPrefix, IsStart: true}}}
	answer, err := t.node.Read(reader, query, mvcc.Latest, true)
	var result wire.QueryResult
	isAuthorized := err == nil && result.UnmarshalVTUnsafe(answer.Result) == nil && result.Code == wire.Code_CODE_OK
	t.mutex.Lock()
	switch entry.isAuthorized = false; {
	case s.subscriptions[entry.id] != entry || entry.reader != reader || now.After(reader.NotAfter):
	case errors.Is(err, node.ErrReadHeld): // An epoch hand-over is brief.
		t.markPending(entry)
		t.requestRound()
	case isAuthorized:
		if entry.verdictExpiryNs == 0 {
			entry.firstSequence = answer.ExecutedSequence
		}
		entry.isAuthorized, entry.verdictSequence = true, answer.ExecutedSequence
		entry.verdictExpiryNs = now.Add(min(hintAuthorizationInterval, entry.reader.NotAfter.Sub(now))).UnixNano()
		entry.appendHint(hints)
	}
	return authorizationWork + answer.GetNamespaceWork()
}
