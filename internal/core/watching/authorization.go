package watching

import (
	"errors"
	"time"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// hintAuthorizationInterval bounds how long a reader that lost its access learns when a key changes.
	hintAuthorizationInterval = 10 * time.Second
	// An authorization takes authorizationWork besides decoding a large namespace, in units of about a microsecond.
	authorizationWork        = 4
	scannedBytesPerWork      = 256
	maxAuthorizationTurnWork = 1 << 10
)

// isStillAuthorized reports that no block since the last verdict can have changed it. It requires t.mutex.
func (t *Tracker) isStillAuthorized(entry *subscription, now time.Time) bool {
	current := t.sessions.get(entry.session)
	accessSequence := max(t.globalAccessSequence, t.getNamespace(entry).accessSequence, current.revocationSequence)
	return entry.isAuthorized && entry.verdictSequence >= accessSequence && !now.After(current.reader.NotAfter)
}

// unlockAndSubmitJob requires Tracker.mutex.
func (s *Subscriber) unlockAndSubmitJob() {
	needsJob := s.unauthorized != 0 && !s.hasJob
	s.hasJob = s.hasJob || needsJob
	s.tracker.mutex.Unlock()
	if needsJob {
		s.connection.SubmitJob(s.runAuthorizationTurn)
	}
}

// runAuthorizationTurn authorizes some subscriptions and sends their hints. After the last one it answers the check
// that waits.
func (s *Subscriber) runAuthorizationTurn(effects Effects) (isUnfinished bool) {
	now := effects.GetTime()
	s.tracker.mutex.Lock()
	hints := s.newHints()
	for workCount := int64(0); workCount < maxAuthorizationTurnWork && s.unauthorized != 0; {
		workCount += s.authorizeSubscription(s.unauthorized, hints, now)
	}
	var status *wire.WatchStatus
	check := s.check
	if isUnfinished = s.unauthorized != 0; !isUnfinished && check != nil {
		status, s.check = s.buildStatus(check.message, now, false), nil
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
//
// A new topic counts as changed in the block at which it was added. If the host has not read that far, the same read
// searches the change log, which spares the host a hint and a second read for most new subscriptions.
func (s *Subscriber) authorizeSubscription(index uint32, hints *wire.Hints, now time.Time) (workCount int64) {
	t := s.tracker
	entry := t.subscriptions.get(index)
	reader, watched := t.sessions.get(entry.session).reader, t.topics.get(entry.topic)
	changes := &wire.ChangesQuery{KeyOrPrefix: t.names.get(watched.name), IsStart: true}
	if from := entry.nextHintSequence; entry.verdictExpiryNs == 0 && t.skippedSequence < from && from <= watched.sequence {
		changes.IsStart, changes.From, changes.Limit = false, &wire.ChangeCursor{Sequence: from}, 1
	}
	t.setHintState(index, hintIdle)
	s.authorizingIndex = index
	t.mutex.Unlock()
	answer, err := t.node.Read(reader, &wire.Query{Kind: &wire.Query_Changes{Changes: changes}}, mvcc.Latest, true)
	var result wire.QueryResult
	isAuthorized := err == nil && result.UnmarshalVTUnsafe(answer.Result) == nil &&
		(result.Code == wire.Code_CODE_OK || result.Code == wire.Code_CODE_CURSOR_TOO_OLD)
	workCount = authorizationWork + answer.GetNamespaceWork() + int64(answer.GetEvaluatedBytes())/scannedBytesPerWork
	t.mutex.Lock()
	if s.authorizingIndex != index {
		return workCount
	}
	s.authorizingIndex = 0
	t.setRecent(index, true)
	switch entry.isAuthorized = false; {
	case now.After(reader.NotAfter):
	case errors.Is(err, node.ErrReadHeld): // An epoch hand-over is brief.
		t.markPending(index)
		t.requestRound()
	case isAuthorized:
		isUnchanged := changes.From != nil && result.Code == wire.Code_CODE_OK && result.Changes.GetChangeCount() == 0 &&
			result.Changes.GetNext() == nil
		if isUnchanged && watched.sequence <= answer.ExecutedSequence {
			watched.sequence = min(watched.sequence, changes.From.Sequence-1)
		}
		entry.isAuthorized, entry.verdictSequence = true, answer.ExecutedSequence
		entry.verdictExpiryNs = now.Add(min(hintAuthorizationInterval, reader.NotAfter.Sub(now))).UnixNano()
		if entry.nextHintSequence == 0 { // The host has named no cursor.
			entry.appendHint(hints, answer.ExecutedSequence)
		}
		entry.appendHint(hints, t.getLastChange(entry))
	}
	return workCount
}
