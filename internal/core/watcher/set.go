// Package watcher makes every decision of one host's watches (R6): what is subscribed, what is read and when, and how
// far a check moves the cursors. Its work follows the changes, not the number of watches.
//
// It has no I/O, clock or goroutine. Its driver serializes the calls, and ends each group of them with TakeEffects.
package watcher

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A host reads for its busy watches about once per interval of quorum.HintIntervals, after a burst of readBurstCount.
	readBurstCount = 2
	// controlDelay lets the subscriptions of many calls share a request.
	controlDelay = 2 * time.Millisecond
	// ReadTimeout ends a Request, unless one of its results is in transit.
	ReadTimeout = 5 * time.Second
)

// ErrTooManyWatches refuses a further watch.
var ErrTooManyWatches = fmt.Errorf("the client has %d watches, which is the limit", wire.MaxSubscriptionsPerConnection)

// Effects lists what the driver must do.
type Effects struct {
	// Requests each need one call of HandleResults.
	Requests []*Request
	// Unsubscribed are in no open Request, so the driver need not order them.
	Unsubscribed []*Watch
	// Check, if not nil, needs calls of AddStatus and then one of EndCheck.
	Check *Check
	// Woken may have something new for their owners.
	Woken []*Watch
	// Deadline, if not zero, is the latest time for the next TakeEffects.
	Deadline time.Time
}

// Set is the state of one host's watches.
type Set struct {
	random  *rand.Rand
	effects Effects
	// now and members describe the current event.
	now     time.Time
	members *membership.MemberList

	all    watchList
	byID   map[uint32]*Watch
	lastID uint32
	// verifiedSequence is a block that a correct member has executed. It was about the latest at verifiedTime.
	verifiedSequence uint64
	verifiedTime     time.Time
	// outageErr is returned once by each watch whose outageCount is lower than the Set's.
	outageErr   error
	outageCount uint32

	// hinted are the watches that have a tally.
	hinted    []*Watch
	intervals quorum.HintIntervals

	// unsubscribed and ended wait until controlTime.
	unsubscribed, ended []*Watch
	controlTime         time.Time
	subscribedCount     int
	// setDigest is nil after a change of the subscriptions. It and pendingRanges are for wire.WatchCheck.
	setDigest     []byte
	pendingRanges []uint32

	reads  readState
	checks checkState
	gaps   gapState
}

// NewSet returns an empty Set. seed decides when it reads and checks, and should differ between hosts.
func NewSet(members *membership.MemberList, seed uint64) *Set {
	s := &Set{
		random: rand.New(rand.NewPCG(seed, 0)), members: members, byID: map[uint32]*Watch{}, all: watchList{kind: inSet},
		checks: checkState{detached: watchList{kind: inDetached}, timeout: MinCheckTimeout},
	}
	// Every host hears of a hot key at the same time. Unequal intervals move their reads apart.
	s.reads.pacer.BurstCount, s.reads.intervalFactor = readBurstCount, 1-s.random.Float64()/4
	return s
}

// BeginEvent precedes a group of calls.
func (s *Set) BeginEvent(now time.Time, members *membership.MemberList) {
	s.now, s.members = now, members
}

// TakeEffects applies the timeouts, and returns what the calls since the previous one have caused.
func (s *Set) TakeEffects() Effects {
	s.startGapRead()
	s.startFirstReads()
	s.startRepetition()
	s.startDueReads()
	s.sendControl()
	s.startDueCheck()
	effects := s.effects
	s.effects = Effects{}
	return effects
}

// isDue schedules a deadline that has not come yet.
func (s *Set) isDue(deadline time.Time) bool {
	isDue := !s.now.Before(deadline)
	if !isDue && (s.effects.Deadline.IsZero() || deadline.Before(s.effects.Deadline)) {
		s.effects.Deadline = deadline
	}
	return isDue
}

func (s *Set) addWatch(watch *Watch) error {
	if len(s.byID) >= wire.MaxSubscriptionsPerConnection {
		return ErrTooManyWatches
	}
	for s.lastID++; s.byID[s.lastID] != nil; {
		s.lastID++
	}
	watch.id, watch.outageCount, s.byID[s.lastID] = s.lastID, s.outageCount, watch
	watch.Session.watches.kind = inSession
	s.all.add(watch)
	watch.Session.watches.add(watch)
	s.checks.detached.add(watch)
	return nil
}

// End ends a watch with cause, which follows its buffered changes. It may be repeated.
func (s *Set) End(watch *Watch, cause error) {
	if watch.finalErr != nil {
		return
	}
	s.detach(watch)
	watch.finalErr = cause
	delete(s.byID, watch.id)
	s.all.remove(watch)
	watch.Session.watches.remove(watch)
	s.checks.detached.remove(watch)
	s.wake(watch)
	if watch.subscription != notSubscribed {
		s.subscribedCount, s.setDigest = s.subscribedCount-1, nil
	}
	if watch.subscription == subscribed {
		s.queueControl(&s.ended, watch)
	}
}

// EndSession ends the watches of a session.
func (s *Set) EndSession(session *Session, cause error) { s.endList(&session.watches, cause) }

// EndAll ends every watch.
func (s *Set) EndAll(cause error) { s.endList(&s.all, cause) }

func (s *Set) endList(list *watchList, cause error) {
	for len(list.items) > 0 {
		s.End(list.items[len(list.items)-1], cause)
	}
}

func (s *Set) wake(watch *Watch) { s.effects.Woken = append(s.effects.Woken, watch) }

func (s *Set) reportOutage(cause error) {
	s.outageErr, s.outageCount = cause, s.outageCount+1
	s.effects.Woken = append(s.effects.Woken, s.all.items...)
}

func (s *Set) recordLatestSequence(sequence uint64) {
	s.verifiedSequence, s.verifiedTime = max(s.verifiedSequence, sequence), s.now
}

// HandleHints takes hints that have arrived on a bound channel (K3).
func (s *Set) HandleHints(member int, hints *wire.Hints) {
	s.intervals.RecordInterval(member, hints.GetIntervalMs())
	for index := range min(len(hints.GetSubscriptions()), len(hints.GetSequences())) {
		watch, sequence := s.byID[hints.Subscriptions[index]], hints.Sequences[index]
		if watch == nil || sequence < s.getReadCursor(watch).Sequence {
			continue
		}
		if watch.hints == nil {
			watch.hints, s.hinted = &quorum.HintTally{}, append(s.hinted, watch)
		}
		watch.hints.RecordHint(member, sequence)
		watch.hintedSequence = max(watch.hintedSequence, watch.hints.GetSequence(s.members))
		s.scheduleRead(watch)
	}
}

// ForgetMember follows the end of a member's channel. Byzantine members of different times would otherwise add up to
// f+1 (K6).
func (s *Set) ForgetMember(member int) {
	for _, watch := range s.hinted {
		watch.hints.ForgetMember(member)
	}
}

func (s *Set) forgetHints() {
	for _, watch := range s.hinted {
		watch.hints = nil
	}
	s.hinted = nil
}

func (s *Set) queueControl(queue *[]*Watch, watch *Watch) {
	if len(s.unsubscribed)+len(s.ended) == 0 {
		s.controlTime = s.now.Add(controlDelay)
	}
	*queue = append(*queue, watch)
}

func (s *Set) sendControl() {
	if len(s.unsubscribed)+len(s.ended) == 0 || !s.isDue(s.controlTime) {
		return
	}
	request := &Request{}
	for _, watch := range s.unsubscribed {
		s.subscribe(request, watch, watch.cursor.Sequence)
	}
	s.sendRequest(request)
	s.effects.Unsubscribed, s.unsubscribed, s.ended = s.ended, nil, nil
}

func (s *Set) subscribe(request *Request, watch *Watch, fromSequence uint64) {
	if watch.finalErr == nil && watch.subscription == notSubscribed {
		request.Subscriptions = append(request.Subscriptions, Subscription{Watch: watch, FromSequence: fromSequence})
		watch.subscription = subscribing
		s.subscribedCount++
	}
}
