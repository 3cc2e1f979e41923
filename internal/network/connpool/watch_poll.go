package connpool

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// runPolls brings every watch to the latest block once per watchPollInterval, whatever hints were lost or withheld.
// That also keeps the cursors of idle watches within the change log.
func (s *watchSet) runPolls(ctx context.Context) {
	timer := time.NewTimer(rand.N(watchPollInterval)) // Hosts that start together must not poll together.
	defer timer.Stop()
	checkTimeout := watchCheckTimeout
	for {
		select {
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		timer.Reset(quorum.AlignPollDelay(time.Now(), watchPollInterval))
		s.forgetHints((*quorum.HintTally).ForgetAll) // The poll covers the true ones, and a false one must not last.
		s.scheduleLatestReads(s.checkWatches(ctx, &checkTimeout))
	}
}

// checkWatches moves the cursors of the watches that q members state to be unchanged, and returns those that must
// be read. It adjusts timeout for the next check.
func (s *watchSet) checkWatches(ctx context.Context, timeout *time.Duration) (unconfirmed []*Watch) {
	watches := s.getWatches()
	if len(watches) == 0 {
		return nil
	}
	checked := make([]quorum.CheckedWatch, len(watches))
	s.mutex.Lock()
	for index, watch := range watches {
		checked[index] = quorum.CheckedWatch{ID: watch.id, FromSequence: watch.readCursor.Sequence}
	}
	s.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, *timeout)
	defer cancel()
	check, hasQuorum := s.collectStatuses(ctx, checked)
	// Reading every watch of every host would keep a slow cluster overloaded for good. One read shows an outage, and the
	// next check waits longer.
	if !hasQuorum {
		*timeout = min(*timeout*2, watchReadTimeout)
		return watches[:1]
	}
	*timeout = max(*timeout*7/8, watchCheckTimeout)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(watches, func(watch *Watch) bool {
		sequence, isUnchanged := check.GetUnchangedSequence(watch.id)
		if isUnchanged && !watch.isDue { // The cursor of a due watch belongs to its read.
			if watch.outageErr = nil; sequence >= watch.readCursor.Sequence && watch.finalErr == nil {
				watch.readCursor = Cursor{Sequence: sequence + 1}
			}
		}
		return isUnchanged || watch.finalErr != nil
	})
}

// collectStatuses also reports whether q members have replied in time, even with a refusal.
func (s *watchSet) collectStatuses(ctx context.Context, watches []quorum.CheckedWatch) (*quorum.WatchCheck, bool) {
	members := s.pool.GetMembers()
	check, request := quorum.StartWatchCheck(members, watches)
	replyCount := 0
	for call := range s.pool.driver.checkWatches(ctx, members, request) {
		if call.err == nil || hostapi.GetRefusalReason(call.err) != 0 {
			replyCount++
		}
		if call.err == nil && call.epoch != nil && call.epoch.MemberList == members {
			check.AddStatus(call.member, call.message.GetWatchStatus())
		} else {
			check.AddStatus(call.member, nil)
		}
		if replyCount >= members.GetQuorumSize() && check.IsSettled() {
			break
		}
	}
	return check, replyCount >= members.GetQuorumSize()
}

// scheduleLatestReads makes watches read through a block that no saved write follows.
func (s *watchSet) scheduleLatestReads(watches []*Watch) {
	limitedGroups := map[string]bool{}
	for _, candidate := range watches {
		group := candidate.session.getRateGroup()
		if limitedGroups[group] {
			continue
		}
		sequence, err := candidate.session.readWatchStart(s.pool.lifetime, candidate.keyOrPrefix, true)
		if errors.Is(err, hostapi.ErrRateLimited) { // Another company may still read.
			limitedGroups[group] = true
			continue
		}
		if errors.Is(err, ErrNoQuorum) {
			s.reportOutage(err)
			return
		}
		if candidate.valuePacer != nil && errors.Is(err, CodeError{wire.Code_CODE_NAMESPACE_NOT_FOUND}) { // The namespace may be created later.
			candidate.markDue()
			continue
		}
		if err != nil {
			s.endWatch(candidate, err)
			continue
		}
		s.mutex.Lock()
		for _, watch := range watches {
			watch.verifiedSequence, watch.outageErr = max(watch.verifiedSequence, sequence), nil
			s.scheduleRead(watch)
		}
		s.mutex.Unlock()
		return
	}
	if len(limitedGroups) > 0 {
		s.reportOutage(errWatchRateLimited)
	}
}
