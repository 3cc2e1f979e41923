package connpool

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A host reads for its watches about once per interval of quorum.HintIntervals, after a burst of watchReadBurstCount.
	watchReadBurstCount = 2
	// watchPollInterval is the period of the check that needs no hint. An outage is reported within it
	// plus watchCheckTimeout, which is the least timeout of a check, and watchReadTimeout.
	watchPollInterval = 5 * time.Second
	watchCheckTimeout = 500 * time.Millisecond
	watchReadTimeout  = 5 * time.Second
	// maxBufferedChangeCount suspends the reads of a watch whose consumer is slow.
	maxBufferedChangeCount = wire.MaxPageCount
)

// watchSet reads for all watches of a Pool, on one goroutine that runs while there are any. Another polls.
type watchSet struct {
	pool   *Pool
	wakeup chan struct{}

	mutex     sync.Mutex
	watches   map[uint32]*Watch
	bySession map[*Session]map[uint32]*Watch
	due       []*Watch
	intervals quorum.HintIntervals
	lastID    uint32
	isRunning bool
}

func (s *watchSet) initialize(pool *Pool) {
	s.pool, s.wakeup = pool, make(chan struct{}, 1)
	s.watches, s.bySession = map[uint32]*Watch{}, map[*Session]map[uint32]*Watch{}
}

func (s *watchSet) addWatch(watch *Watch) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := watch.session.CheckOpen(); err != nil {
		return err
	}
	if len(s.watches) >= wire.MaxSubscriptionsPerConnection {
		return ErrTooManyWatches
	}
	for s.lastID++; s.watches[s.lastID] != nil; {
		s.lastID++
	}
	watch.id, s.watches[s.lastID] = s.lastID, watch
	if s.bySession[watch.session] == nil {
		s.bySession[watch.session] = map[uint32]*Watch{}
	}
	s.bySession[watch.session][watch.id] = watch
	s.scheduleRead(watch)
	if !s.isRunning {
		s.isRunning = true
		s.pool.goroutines.Go(s.run)
	}
	return nil
}

func (s *watchSet) isActive(watch *Watch) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return watch.finalErr == nil
}

func (s *watchSet) endWatch(watch *Watch, cause error) {
	s.mutex.Lock()
	isActive := watch.finalErr == nil
	if isActive {
		watch.finalErr = cause
		delete(s.watches, watch.id)
		if delete(s.bySession[watch.session], watch.id); len(s.bySession[watch.session]) == 0 {
			delete(s.bySession, watch.session)
		}
	}
	s.mutex.Unlock()
	if isActive {
		signalWakeup(watch.wakeup)
		signalWakeup(s.wakeup)
		s.pool.driver.unsubscribe([]subscription{{session: watch.session, id: watch.id}})
	}
}

func (s *watchSet) endWatches(watches []*Watch, cause error) {
	for _, watch := range watches {
		s.endWatch(watch, cause)
	}
}

func (s *watchSet) getWatches() []*Watch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.watches))
}

func (s *watchSet) getSessionWatches(session *Session) []*Watch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.bySession[session]))
}

// scheduleRead requires s.mutex.
func (s *watchSet) scheduleRead(watch *Watch) {
	if watch.isDue || watch.finalErr != nil || watch.changeCount >= maxBufferedChangeCount || watch.getTarget() < watch.readCursor.Sequence {
		return
	}
	if watch.valuePacer != nil {
		signalWakeup(watch.wakeup)
		return
	}
	if len(s.due) == 0 {
		signalWakeup(s.wakeup)
	}
	watch.isDue, s.due = true, append(s.due, watch)
}

func (s *watchSet) handleHints(member int, hints *wire.Hints) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.intervals.RecordInterval(member, hints.GetIntervalMs())
	for index := range min(len(hints.GetSubscriptions()), len(hints.GetSequences())) {
		if watch := s.watches[hints.Subscriptions[index]]; watch != nil {
			if watch.hints.RecordHint(member, hints.Sequences[index]); hints.Sequences[index] >= watch.readCursor.Sequence {
				s.scheduleRead(watch)
			}
		}
	}
}

func (s *watchSet) forgetMember(member int) {
	s.forgetHints(func(hints *quorum.HintTally) { hints.ForgetMember(member) })
}

// forgetHints calls forget with the hints of each watch.
func (s *watchSet) forgetHints(forget func(*quorum.HintTally)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, watch := range s.watches {
		forget(&watch.hints)
	}
}

func signalWakeup(wakeup chan<- struct{}) {
	select {
	case wakeup <- struct{}{}:
	default:
	}
}
