package watcher

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// CheckInterval is the period of the check that needs no hint. An outage is reported within it plus
	// the check's timeout and ReadTimeout.
	CheckInterval   = 5 * time.Second
	MinCheckTimeout = 500 * time.Millisecond
	// An inconclusive check is repeated once, after half of maxRepetitionDelay or more. That outlasts a subscription
	// in transit, or a change that only some members have executed.
	maxRepetitionDelay = 500 * time.Millisecond
	// maxUncheckedTime without a quorum for a check is an outage, even if reads have one.
	maxUncheckedTime = 3 * CheckInterval
)

// Check asks each voter which watches may have changed.
type Check struct {
	// Members is the list of the voters to ask.
	Members *membership.MemberList
	Message *wire.WatchCheck
	// Timeout is how long the driver waits for replies.
	Timeout time.Duration

	tally        *quorum.WatchCheck
	startTime    time.Time
	replyCount   int
	isRepetition bool
}

// checkState lets a check move the cursors of all unchanged watches in one step (H2).
type checkState struct {
	// A watch that is not in detached has no unread change before sharedSequence. A read or an objection detaches
	// it, until a check confirms it again.
	sharedSequence uint64
	detached       watchList

	isOpen bool
	// wasInconclusive reports that too few members had the subscriptions at the last check that a quorum answered.
	wasInconclusive bool
	lastNumber      uint64
	timeout         time.Duration
	// nextTime is zero while there is no subscription, and repetitionTime unless the last check was inconclusive.
	nextTime, repetitionTime time.Time
	// answerTime is when q members last answered a check.
	answerTime time.Time
}

func (s *Set) getReadCursor(watch *Watch) Cursor {
	isShared := watch.finalErr == nil && !s.checks.detached.has(watch)
	if isShared && watch.cursor.Sequence < s.checks.sharedSequence {
		return Cursor{Sequence: s.checks.sharedSequence}
	}
	return watch.cursor
}

// detach takes a watch that has not ended.
func (s *Set) detach(watch *Watch) {
	if !s.checks.detached.has(watch) {
		watch.cursor = s.getReadCursor(watch)
		s.checks.detached.add(watch)
	}
}

// startDueCheck brings every watch to the latest block once per CheckInterval, whatever hints were lost or withheld.
// That also keeps the cursors of idle watches within the change log.
func (s *Set) startDueCheck() {
	checks := &s.checks
	if s.subscribedCount == 0 {
		checks.nextTime, checks.repetitionTime = time.Time{}, time.Time{}
		s.forgetHints()
		return
	}
	if checks.nextTime.IsZero() { // Hosts that start together must not check together.
		checks.nextTime, checks.answerTime = s.now.Add(time.Duration(s.random.Int64N(int64(CheckInterval)))), s.now
	}
	switch {
	case checks.isOpen:
	case s.isDue(checks.nextTime):
		checks.nextTime = s.now.Add(quorum.AlignPollDelay(s.now, CheckInterval))
		s.forgetHints() // The check covers the true ones, and a false one must not last.
		s.startCheck(false)
	case !checks.repetitionTime.IsZero() && s.isDue(checks.repetitionTime):
		s.startCheck(true)
	}
}

func (s *Set) startCheck(isRepetition bool) {
	checks := &s.checks
	checks.isOpen, checks.lastNumber, checks.repetitionTime = true, checks.lastNumber+1, time.Time{}
	if s.setDigest == nil {
		s.describeSubscriptions()
	}
	message := &wire.WatchCheck{
		SetDigest: s.setDigest, PendingRanges: s.pendingRanges, FromSequence: s.verifiedSequence + 1,
	}
	if len(checks.detached.items) < len(s.all.items) {
		message.FromSequence = min(message.FromSequence, checks.sharedSequence)
	}
	for _, watch := range checks.detached.items {
		if watch.subscription == subscribed && !watch.isSuspended() {
			message.FromSequence = min(message.FromSequence, watch.cursor.Sequence)
		}
	}
	s.effects.Check = &Check{
		Members: s.members, Message: message, Timeout: checks.timeout, isRepetition: isRepetition, startTime: s.now,
		tally: quorum.StartWatchCheck(s.members, s.subscribedCount, s.findFromSequence),
	}
}

// describeSubscriptions sets setDigest and pendingRanges. Those have every subscription that may reach a member before
// or after the check does, so a check is conclusive however long a subscription waits (H2).
func (s *Set) describeSubscriptions() {
	watches := slices.SortedFunc(slices.Values(s.all.items), func(a, b *Watch) int { return cmp.Compare(a.id, b.id) })
	ids, ranges, isInRange := make([]uint32, 0, s.subscribedCount), []uint32(nil), false
	for _, watch := range watches {
		switch {
		case watch.subscription == subscribed:
			ids, isInRange = append(ids, watch.id), false
		case isInRange:
			ranges[len(ranges)-1] = watch.id
		case len(ranges) < 2*(quorum.MaxPendingRangeCount-1): // A further one may make the check inconclusive.
			ranges, isInRange = append(ranges, watch.id, watch.id), true
		}
	}
	if len(watches) > 0 && watches[len(watches)-1].id <= s.lastID && s.lastID < math.MaxUint32 { // No ID has wrapped.
		ranges = append(ranges, s.lastID+1, math.MaxUint32)
	}
	s.setDigest, s.pendingRanges = quorum.ComputeWatchSetDigest(ids), ranges
}

func (s *Set) findFromSequence(id uint32) (sequence uint64, isKnown bool) {
	if watch := s.byID[id]; watch != nil {
		return s.getReadCursor(watch).Sequence, true
	}
	return 0, false
}

// AddStatus takes a voter's only reply or error, and reports that no further one is needed. epoch is nil unless the
// channel is bound to the member's key in the status's epoch (R3).
func (s *Set) AddStatus(check *Check, member int, status *wire.WatchStatus, epoch *membership.Epoch, err error) bool {
	switch reason := hostapi.GetRefusalReason(err); reason {
	case wire.RefusalReason_REFUSAL_REASON_OVERLOADED, wire.RefusalReason_REFUSAL_REASON_RATE_LIMITED,
		wire.RefusalReason_REFUSAL_REASON_TIMEOUT, wire.RefusalReason_REFUSAL_REASON_NOT_SERVING:
	default:
		if err == nil || reason != 0 {
			check.replyCount++
		}
	}
	if err != nil || epoch == nil || epoch.MemberList != check.Members {
		status = nil
	}
	check.tally.AddStatus(member, status)
	return check.replyCount >= check.Members.GetQuorumSize() && check.tally.IsSettled()
}

// EndCheck follows the last AddStatus, or the check's timeout.
func (s *Set) EndCheck(check *Check) {
	checks := &s.checks
	checks.isOpen = false
	// Reading every watch of every host would keep a slow cluster overloaded for good. One read shows an outage, and
	// the next check waits longer. A read that was answered during the check replaces that one.
	if check.replyCount < check.Members.GetQuorumSize() {
		checks.timeout = min(checks.timeout*2, ReadTimeout)
		if s.reads.answerTime.After(check.startTime) {
			s.reportMissedChecks()
		} else {
			s.gaps.needsProbe = true
		}
		return
	}
	checks.timeout, checks.answerTime = max(checks.timeout*7/8, MinCheckTimeout), s.now
	sequence, isConclusive := check.tally.GetCommonSequence()
	switch {
	case isConclusive:
		s.applyCheck(check, sequence)
	case checks.wasInconclusive || check.isRepetition: // A further repetition would only delay the watches.
		isPending := func(watch *Watch) bool { return watch.subscription != subscribed }
		s.gaps.waiting = slices.DeleteFunc(slices.Clone(s.all.items), isPending)
	default:
		s.scheduleRepetition()
	}
	checks.wasInconclusive = !isConclusive
}

func (s *Set) scheduleRepetition() {
	s.checks.repetitionTime = s.now.Add(maxRepetitionDelay - time.Duration(s.random.Int64N(int64(maxRepetitionDelay/2))))
}

// applyCheck takes the block through which the watches without an objection are unchanged.
func (s *Set) applyCheck(check *Check, commonSequence uint64) {
	checks := &s.checks
	for _, id := range check.tally.ListObjectedWatches() {
		if watch := s.byID[id]; watch != nil {
			s.detach(watch)
		}
	}
	checks.sharedSequence, s.outageErr = max(checks.sharedSequence, commonSequence+1), nil
	s.recordLatestSequence(commonSequence)
	for index := len(checks.detached.items) - 1; index >= 0; index-- {
		watch := checks.detached.items[index]
		isCovered := watch.subscription == subscribed && watch.firstCheckNumber <= checks.lastNumber &&
			watch.cursor.Sequence >= check.Message.FromSequence
		if !isCovered || watch.isSuspended() {
			continue
		}
		switch verdict := check.tally.GetVerdict(watch.id); {
		case verdict.IsUnchanged:
			s.confirmWatch(watch, verdict.Sequence)
		case verdict.ObjectionCount > check.Members.GetFaultCount() || check.isRepetition:
			watch.needsAuthorization = watch.needsAuthorization || verdict.IsUnauthorized
			s.gaps.waiting = append(s.gaps.waiting, watch)
		default:
			s.scheduleRepetition()
		}
	}
}

func (s *Set) confirmWatch(watch *Watch, sequence uint64) {
	if watch.phase != readIdle { // The cursor belongs to the read.
		return
	}
	watch.readErr = nil
	if sequence >= watch.cursor.Sequence {
		watch.cursor = Cursor{Sequence: sequence + 1}
	}
	if watch.cursor.Sequence >= s.checks.sharedSequence {
		s.checks.detached.remove(watch)
	}
}
