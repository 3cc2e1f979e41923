package watcher

import (
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
)

var errUnchecked = fmt.Errorf("%w: the watches have not been checked for %s", hostapi.ErrNoQuorum, maxUncheckedTime)

// gapState has the watches that a check could not confirm. One read finds the latest block, and then they share a read
// of what has changed since their cursors. No value is read that has not changed.
type gapState struct {
	// waiting need a read that starts later than the open one, which serves current.
	waiting, current []*Watch
	// candidates are those whose sessions the read has yet to try.
	candidates    []*Watch
	limitedGroups map[string]bool
	// needsProbe asks for the read although no watch waits.
	needsProbe, isOpen bool
	// isProbe reports that the open read follows a check without a quorum, so its failure concerns every watch.
	isProbe bool
}

func (s *Set) startGapRead() {
	gaps := &s.gaps
	if gaps.isOpen || (len(gaps.waiting) == 0 && !gaps.needsProbe) {
		return
	}
	*gaps = gapState{
		current: gaps.waiting, candidates: gaps.waiting, limitedGroups: map[string]bool{}, isProbe: gaps.needsProbe,
	}
	if len(gaps.current) == 0 && len(s.all.items) > 0 {
		gaps.candidates = []*Watch{s.all.items[s.random.IntN(len(s.all.items))]}
	}
	s.tryNextCandidate()
}

func (s *Set) tryNextCandidate() {
	gaps := &s.gaps
	for len(gaps.candidates) > 0 {
		watch := gaps.candidates[0]
		if gaps.candidates = gaps.candidates[1:]; watch.finalErr == nil && !gaps.limitedGroups[watch.Session.RateGroup] {
			gaps.isOpen = s.sendRequest(&Request{Reads: []*Read{{
				Session: watch.Session, Query: NewStartQuery(watch.KeyOrPrefix), Watches: []*Watch{watch},
				handle: (*Set).handleGapRead,
			}}})
			return
		}
	}
	if len(gaps.limitedGroups) > 0 {
		s.reportOutage(errRateLimited)
	}
	s.endGapRead()
}

func (s *Set) endGapRead() { s.gaps = gapState{waiting: s.gaps.waiting, needsProbe: s.gaps.needsProbe} }

// failGapRead reports cause to the watches that the read has served, or to all if a check has failed too.
func (s *Set) failGapRead(cause error) {
	if s.gaps.isProbe || s.gaps.needsProbe {
		s.reportOutage(cause)
	} else {
		for _, watch := range s.gaps.current {
			s.reportReadError(watch, cause)
		}
	}
	s.endGapRead()
}

func (s *Set) handleGapRead(read *Read) {
	sequence, err := read.GetStartSequence()
	switch {
	case err == nil:
		s.closeGaps(sequence)
		s.endGapRead()
	case errors.Is(err, hostapi.ErrOverloaded):
		s.failGapRead(fmt.Errorf("%w: %w", hostapi.ErrNoQuorum, err))
	case errors.Is(err, hostapi.ErrNoQuorum):
		s.failGapRead(err)
	case errors.Is(err, hostapi.ErrRateLimited): // Another company may still read.
		s.gaps.limitedGroups[read.Session.RateGroup] = true
		s.tryNextCandidate()
	default:
		s.failWatch(read.Watches[0], err)
		s.tryNextCandidate()
	}
}

func (s *Set) closeGaps(sequence uint64) {
	s.recordLatestSequence(sequence)
	s.abandonFutureReads(sequence)
	s.reportMissedChecks()
	for _, watch := range s.gaps.current {
		watch.verifiedSequence = max(watch.verifiedSequence, sequence)
		s.scheduleRead(watch)
	}
}

// reportMissedChecks follows a read that had a quorum. That ends an outage, unless no check has had one for
// maxUncheckedTime.
func (s *Set) reportMissedChecks() {
	if s.outageErr = nil; s.now.Sub(s.checks.answerTime) >= maxUncheckedTime {
		s.reportOutage(errUnchecked)
	}
}
