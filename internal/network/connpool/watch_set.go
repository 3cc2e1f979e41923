package connpool

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/core/host"
	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/core/watcher"
	"github.com/rivenmoor/heptad/internal/wire"
)

// watchSet gives a watcher.Set its timer, and a goroutine for each request or check while that is open.
type watchSet struct {
	pool *Pool

	mutex sync.Mutex
	core  *watcher.Set
	timer *time.Timer
	// timerDeadline is zero unless the timer runs.
	timerDeadline time.Time
	isClosed      bool
}

func (s *watchSet) initialize(pool *Pool) {
	s.pool, s.core = pool, watcher.NewSet(pool.config.Members, rand.Uint64())
	s.timer = time.AfterFunc(time.Hour, func() {
		s.lock()
		s.timerDeadline = time.Time{}
		s.unlock()
	})
	s.timer.Stop()
}

func (s *watchSet) lock() {
	s.mutex.Lock()
	s.core.BeginEvent(time.Now(), s.pool.GetMembers())
}

// unlock carries out the effects of the calls since lock.
func (s *watchSet) unlock() {
	defer s.mutex.Unlock()
	effects := s.core.TakeEffects()
	for _, woken := range effects.Woken {
		woken.Owner.(*Watch).wake()
	}
	if s.isClosed {
		return
	}
	// A timer that is too early costs one call, and moving it after every event would cost more.
	if deadline := effects.Deadline; !deadline.IsZero() && (s.timerDeadline.IsZero() || deadline.Before(s.timerDeadline)) {
		s.timerDeadline = deadline
		s.timer.Reset(time.Until(deadline))
	}
	for _, request := range effects.Requests {
		s.pool.goroutines.Go(func() { s.runRequest(request) })
	}
	if ended := effects.Unsubscribed; len(ended) > 0 {
		s.pool.goroutines.Go(func() { s.unsubscribe(ended) })
	}
	if check := effects.Check; check != nil {
		s.pool.goroutines.Go(func() { s.runCheck(check) })
	}
}

func convertSubscription(watch *watcher.Watch, fromSequence uint64) subscription {
	return subscription{
		session: watch.Session.Owner.(*Session), id: watch.GetID(), keyOrPrefix: watch.KeyOrPrefix,
		fromSequence: fromSequence,
	}
}

func (s *watchSet) unsubscribe(watches []*watcher.Watch) {
	subscriptions := make([]subscription, len(watches))
	for index, watch := range watches {
		subscriptions[index] = convertSubscription(watch, 0)
	}
	s.pool.driver.unsubscribe(subscriptions)
}

func convertWatchRead(read *watcher.Read) readRequest {
	request := readRequest{
		session: read.Session.Owner.(*Session), query: read.Query, throughSequence: read.ThroughSequence, isBackground: true,
	}
	for index, cursor := range read.Cursors {
		watch, from := read.Watches[index], &wire.ChangeCursor{Sequence: cursor.Sequence, Offset: cursor.Offset}
		request.watchReads = append(request.watchReads, &wire.WatchRead{KeyOrPrefix: watch.KeyOrPrefix, From: from})
		request.watchSessions = append(request.watchSessions, watch.Session.Owner.(*Session))
	}
	return request
}

func (s *watchSet) runRequest(request *watcher.Request) {
	subscriptions, reads := make([]subscription, len(request.Subscriptions)), make([]readRequest, len(request.Reads))
	for index, added := range request.Subscriptions {
		subscriptions[index] = convertSubscription(added.Watch, added.FromSequence)
	}
	for index, read := range request.Reads {
		reads[index] = convertWatchRead(read)
		if len(subscriptions) > 0 {
			reads[index].subscription = &subscriptions[index]
		}
	}
	if len(reads) == 0 {
		s.pool.driver.subscribe(subscriptions)
	} else {
		ctx, cancel := s.pool.withTransferTimeout(context.Background(), watcher.ReadTimeout, len(subscriptions) > 0)
		defer cancel()
		for index, outcome := range s.pool.driver.readAll(ctx, reads) {
			request.Reads[index].Outcome = convertOutcome(s.pool.decodeRead(outcome.encodedResult, outcome.err))
		}
	}
	s.lock()
	defer s.unlock()
	s.core.HandleResults(request)
}

func convertOutcome(answer ReadResult, err error) watcher.Outcome {
	return watcher.Outcome{Result: answer.Result, LastChange: answer.LastChange, Epoch: answer.Epoch, Err: err}
}

func (s *watchSet) runCheck(check *watcher.Check) {
	ctx, cancel := context.WithTimeout(s.pool.lifetime, check.Timeout+host.MaxCheckDelay)
	defer cancel()
	for reply := range s.pool.driver.checkWatches(ctx, check.Members, check.Message) {
		s.mutex.Lock()
		isSettled := s.core.AddStatus(check, reply.member, reply.message.GetWatchStatus(), reply.epoch, reply.err)
		s.mutex.Unlock()
		if isSettled {
			break
		}
	}
	s.lock()
	defer s.unlock()
	s.core.EndCheck(check)
}

func (s *watchSet) handleHints(member int, hints *wire.Hints) {
	s.lock()
	defer s.unlock()
	s.core.HandleHints(member, hints)
}

func (s *watchSet) forgetMember(member int) {
	s.lock()
	defer s.unlock()
	s.core.ForgetMember(member)
}

func (s *watchSet) closeSession(session *Session) {
	s.lock()
	defer s.unlock()
	s.core.EndSession(&session.watches, hostapi.ErrClosed)
}

func (s *watchSet) close() {
	s.lock()
	defer s.unlock()
	s.isClosed = true
	s.timer.Stop()
	s.core.EndAll(hostapi.ErrClosed)
}
