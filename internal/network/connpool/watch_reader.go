package connpool

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// errWatchRateLimited is temporary, so it must not end a watch.
var errWatchRateLimited = fmt.Errorf("%w: %w", ErrNoQuorum, hostapi.ErrRateLimited)

// checkWork ends the goroutine's ownership if there is no watch.
func (s *watchSet) checkWork() (hasWatches, hasDueWatches bool, readInterval time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isRunning = len(s.watches) > 0; !s.isRunning {
		s.due = nil
	}
	return s.isRunning, len(s.due) > 0, s.intervals.GetReadInterval(s.pool.GetMembers())
}

func (s *watchSet) run() {
	ctx, stopPolls := context.WithCancel(s.pool.lifetime)
	defer stopPolls()
	s.pool.goroutines.Go(func() { s.runPolls(ctx) })
	// Every host hears of a hot key at the same time. Unequal intervals move their reads apart.
	pacer, intervalFactor := quorum.Pacer{BurstCount: watchReadBurstCount}, 1-rand.Float64()/4
	for hasBacklog := false; ctx.Err() == nil; {
		var pacerTimer <-chan time.Time
		hasWatches, hasDueWatches, interval := s.checkWork()
		switch now := time.Now(); {
		case !hasWatches:
			return
		case hasDueWatches && (hasBacklog || pacer.GetDelay(now) <= 0):
			if pacer.Interval = time.Duration(float64(interval) * intervalFactor); !hasBacklog {
				pacer.RecordEvent(now)
			}
			hasBacklog = s.readDueWatches()
			continue
		case hasDueWatches:
			pacerTimer = time.After(pacer.GetDelay(now))
		}
		select {
		case <-pacerTimer:
		case <-s.wakeup:
		case <-ctx.Done():
		}
	}
}

func (s *watchSet) reportOutage(cause error) {
	if s.pool.lifetime.Err() != nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, watch := range s.watches {
		watch.outageErr = cause
		signalWakeup(watch.wakeup)
	}
}

// readDueWatches reports whether a page ended early, so that the next read must not wait.
func (s *watchSet) readDueWatches() (hasBacklog bool) {
	s.mutex.Lock()
	watches := slices.DeleteFunc(s.due, func(watch *Watch) bool {
		// A watch whose hints were dropped must not read through a block before its cursor.
		watch.isDue = watch.finalErr == nil && watch.getTarget() >= watch.readCursor.Sequence
		return !watch.isDue
	})
	s.due = nil
	var throughSequence uint64
	for _, watch := range watches {
		throughSequence = max(throughSequence, watch.getTarget())
	}
	s.mutex.Unlock()
	// The oldest cursors come first, so a pass that times out starves no watch. Equal neighbours share a page.
	slices.SortFunc(watches, func(first, second *Watch) int {
		return cmp.Or(
			cmp.Compare(first.readCursor.Sequence, second.readCursor.Sequence),
			cmp.Compare(first.readCursor.Offset, second.readCursor.Offset),
			cmp.Compare(first.keyOrPrefix, second.keyOrPrefix),
		)
	})
	// A read is refused as a whole, so it holds only watches that share a request rate.
	groups := map[string][]*Watch{}
	for _, watch := range watches {
		group := watch.session.getRateGroup()
		groups[group] = append(groups[group], watch)
	}
	for _, group := range groups {
		isTruncated, err := s.readGroup(group, throughSequence)
		if hasBacklog = hasBacklog || isTruncated; err != nil {
			s.reportOutage(err)
			break
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, watch := range watches {
		watch.isDue = false
		s.scheduleRead(watch)
	}
	return hasBacklog
}

// readGroup returns an error only if no quorum answers.
func (s *watchSet) readGroup(watches []*Watch, throughSequence uint64) (hasBacklog bool, err error) {
	for len(watches) > 0 {
		batch := watches[:min(len(watches), wire.MaxWatchReadCount)]
		answeredCount, isTruncated, err := s.readBatch(batch, throughSequence)
		hasBacklog = hasBacklog || isTruncated
		switch {
		case err == nil:
			batch = batch[:max(1, answeredCount)] // The next read starts with the watches that did not fit.
		case errors.Is(err, ErrNoQuorum):
			return hasBacklog, err
		case errors.Is(err, hostapi.ErrRateLimited):
			s.recordRateLimit(watches)
			return false, nil
		case errors.Is(err, hostapi.ErrNotAdmitted):
			s.endUnadmittedWatches(batch)
		case !errors.Is(err, hostapi.ErrClosed): // A session that closes ends only its own watches.
			s.endWatches(batch, err)
		}
		watches = watches[len(batch):]
	}
	return hasBacklog, nil
}

// recordRateLimit tells the callers of watches whose reads have been refused for watchReadTimeout.
func (s *watchSet) recordRateLimit(watches []*Watch) {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, watch := range watches {
		if watch.limitedTime.IsZero() {
			watch.limitedTime = now
		} else if now.Sub(watch.limitedTime) >= watchReadTimeout {
			watch.limitedTime, watch.outageErr = now, errWatchRateLimited
			signalWakeup(watch.wakeup)
		}
	}
}

// endUnadmittedWatches ends the watches whose sessions are not admitted in a read of their own. A shared read cannot
// tell that from a session that the replicas lacked for a moment, as during a renewal. The others stay due.
func (s *watchSet) endUnadmittedWatches(watches []*Watch) {
	bySession := map[*Session][]*Watch{}
	for _, watch := range watches {
		bySession[watch.session] = append(bySession[watch.session], watch)
	}
	var readers sync.WaitGroup
	for session, own := range bySession {
		readers.Go(func() {
			_, err := session.readWatchStart(s.pool.lifetime, own[0].keyOrPrefix, true)
			if errors.Is(err, hostapi.ErrNotAdmitted) || errors.Is(err, CodeError{wire.Code_CODE_NOT_ADMITTED}) {
				s.endWatches(own, err)
			}
		})
	}
	readers.Wait()
}

// readBatch returns for how many of the first watches it has read, and whether the page of one ended early.
func (s *watchSet) readBatch(watches []*Watch, throughSequence uint64,
) (answeredCount int, isTruncated bool, err error) {
	batch := readRequest{
		session: watches[0].session, throughSequence: throughSequence, isBackground: true,
		watchReads: make([]*wire.WatchRead, len(watches)), watchSessions: make([]*Session, len(watches)),
	}
	reads, cursors := make([]wire.WatchRead, len(watches)), make([]wire.ChangeCursor, len(watches))
	for index, watch := range watches { // Only this goroutine changes the readCursor of a due watch.
		read, from := &reads[index], &cursors[index]
		from.Sequence, from.Offset = watch.readCursor.Sequence, watch.readCursor.Offset
		read.KeyOrPrefix, read.From = watch.keyOrPrefix, from
		batch.watchSessions[index], batch.watchReads[index] = watch.session, read
	}
	ctx, cancel := s.pool.withTransferTimeout(s.pool.lifetime, watchReadTimeout)
	defer cancel()
	answer, err := s.pool.runRead(ctx, batch)
	if err != nil {
		return 0, false, err
	}
	results := answer.Result.WatchResults
	answeredCount = min(len(results), len(watches))
	var lastPage *wire.ChangePage
	var unadmitted []*Watch
	for index, encoded := range results[:answeredCount] {
		var result wire.QueryResult
		if len(encoded) == 0 && lastPage != nil {
			result.Code, result.Changes = wire.Code_CODE_OK, lastPage
		}
		switch err := wire.DecodeBounded(bytes.Clone(encoded), &result); {
		case err != nil:
			return 0, false, fmt.Errorf("decode the changes on which a quorum agrees: %w", err)
		case result.Code == wire.Code_CODE_NOT_ADMITTED:
			unadmitted = append(unadmitted, watches[index])
		case result.Code != wire.Code_CODE_OK:
			s.endWatch(watches[index], CodeError{result.Code})
		default:
			s.applyPage(watches[index], result.Changes, throughSequence)
			isTruncated = isTruncated || result.Changes.GetNext() != nil
			if result.Changes.GetChangeCount() > 0 {
				lastPage = result.Changes
			}
		}
	}
	s.endUnadmittedWatches(unadmitted)
	return answeredCount, isTruncated, nil
}

func (s *watchSet) applyPage(watch *Watch, page *wire.ChangePage, throughSequence uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if watch.finalErr != nil {
		return
	}
	if watch.changeCount == 0 {
		watch.deliveredCursor = watch.readCursor
	}
	watch.readCursor, watch.verifiedSequence, watch.outageErr = Cursor{Sequence: throughSequence + 1}, max(watch.verifiedSequence, throughSequence), nil
	watch.limitedTime = time.Time{}
	if next := page.GetNext(); next != nil {
		watch.readCursor = Cursor{Sequence: next.Sequence, Offset: next.Offset}
	}
	if changeCount := int(page.GetChangeCount()); changeCount > 0 {
		watch.pages, watch.changeCount = append(watch.pages, page), watch.changeCount+changeCount
		signalWakeup(watch.wakeup)
	}
}
