// Package eventloop serves many connections on one goroutine, without a goroutine or timer for each.
//
// A Loop works in turns. A turn runs the posted functions, passes the complete messages of every ready connection to
// its Receiver, calls Handler.EndTurn, and then writes once to each connection that has output. All of these run on the
// loop's goroutine, so they need no lock and must not block.
//
// An idle loop starts a turn as soon as anything is ready. Under load it starts one per tick, so that batches form.
package eventloop

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/network/transport"
)

const (
	defaultTick = time.Millisecond
	// readBufferBytes is the size of the largest message that is received without an allocation.
	readBufferBytes = 256 << 10
	// maxWaitDuration stands for the absence of a deadline.
	maxWaitDuration = time.Hour
)

// ErrStopped reports that Run has ended.
var ErrStopped = errors.New("the event loop has stopped")

// Options configure a Loop. The zero value is valid.
type Options struct {
	// Tick is the time between the starts of two turns under load; 1 ms if zero. If it is negative, the loop never
	// waits for a tick.
	Tick time.Duration
	// IsPortable selects the implementation of systems without epoll, which has two goroutines per connection and costs
	// several times the CPU time. Tests set it, as package synctest requires.
	IsPortable bool
}

// Handler is the application of a Loop.
type Handler interface {
	// EndTurn follows the messages of a turn, and precedes its writes. It returns the time at which it needs another
	// turn, or the zero time. Under load that turn can be up to one tick late.
	EndTurn(now time.Time) (deadline time.Time)
}

// HandlerFunc is a Handler.
type HandlerFunc func(now time.Time) (deadline time.Time)

// EndTurn calls f.
func (f HandlerFunc) EndTurn(now time.Time) time.Time { return f(now) }

// Loop is an event loop. Only Post, Wake, GetStatistics and the methods that adopt connections are safe for concurrent
// use.
type Loop struct {
	poller poller
	pacer  pacer
	now    time.Time
	// timers holds every open connection.
	timers timerHeap
	// These list the connections that the next phase of each kind must visit.
	readList, writeList workList[*Conn]
	// callbacks holds the notifications of receivers, which must not run inside a method of Conn.
	callbacks  workList[func()]
	readBuffer []byte
	// encoded is kept here so that Conn.Send allocates no interface value.
	encoded    transport.Encoded
	isStopping bool

	turnCount, tickCount atomic.Uint64
	busyDuration         atomic.Int64

	mutex  sync.Mutex
	posted workList[func()]
	// isWaiting is true while the loop needs poller.wake to notice a posted function.
	isWaiting, isStopped bool
}

// Statistics holds the totals of a Loop.
type Statistics struct {
	// TurnCount counts the turns, and TickCount those that have waited for a tick.
	TurnCount, TickCount uint64
	// BusyDuration is the total time of the turns.
	BusyDuration time.Duration
}

// New returns a loop. The caller must call Run, which releases the loop's descriptors.
func New(options Options) (*Loop, error) {
	loop := &Loop{
		poller: newChannelPoller(), pacer: pacer{tick: cmp.Or(options.Tick, defaultTick)}, now: time.Now(),
		readBuffer: make([]byte, readBufferBytes),
	}
	if options.IsPortable {
		return loop, nil
	}
	var err error
	if loop.poller, err = newSystemPoller(); err != nil {
		return nil, fmt.Errorf("create an event loop: %w", err)
	}
	return loop, nil
}

// Run runs turns on the calling goroutine until ctx ends. It then closes every connection with ErrStopped. It is called
// once.
func (l *Loop) Run(ctx context.Context, handler Handler) {
	defer context.AfterFunc(ctx, func() { l.Post(func() { l.isStopping = true }) })()
	for !l.isStopping {
		startTime := time.Now()
		deadline := l.runTurn(startTime, handler)
		if !l.isStopping {
			l.waitForTurn(startTime, deadline)
		}
	}
	l.mutex.Lock()
	l.isStopped = true
	l.mutex.Unlock()
	l.runPostedFunctions()
	for len(l.timers) > 0 {
		l.timers[0].Close(ErrStopped)
	}
	l.runCallbacks()
	l.poller.close()
}

// Post makes the loop call function in its next turn, after those posted earlier. It never blocks, so each caller must
// bound its outstanding functions. It returns false, and function is never called, if the loop has stopped.
func (l *Loop) Post(function func()) (isPosted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isStopped {
		return false
	}
	l.posted.add(function)
	if l.isWaiting {
		l.isWaiting = false
		l.poller.wake()
	}
	return true
}

// Wake makes the loop run another turn.
func (l *Loop) Wake() { l.Post(func() {}) }

// SetTick replaces Options.Tick with a duration that is not zero.
func (l *Loop) SetTick(tick time.Duration) { l.pacer.tick = tick }

// GetTime returns the time of the current turn, without reading the clock.
func (l *Loop) GetTime() time.Time { return l.now }

// GetStatistics returns the totals since New.
func (l *Loop) GetStatistics() Statistics {
	return Statistics{
		TurnCount: l.turnCount.Load(), TickCount: l.tickCount.Load(), BusyDuration: time.Duration(l.busyDuration.Load()),
	}
}

// runTurn returns the handler's deadline.
func (l *Loop) runTurn(startTime time.Time, handler Handler) time.Time {
	l.now = startTime
	l.turnCount.Add(1)
	l.poller.pollSockets()
	l.runPostedFunctions()
	l.readList.take().visit((*Conn).readMessages)
	l.expireTimers()
	l.runCallbacks()
	l.now = time.Now()
	deadline := handler.EndTurn(l.now)
	l.writeList.take().visit((*Conn).writeOutput)
	l.busyDuration.Add(int64(time.Since(startTime)))
	return deadline
}

func callFunction(function func()) { function() }

func (l *Loop) runPostedFunctions() {
	l.mutex.Lock()
	functions := l.posted.take()
	l.mutex.Unlock()
	functions.visit(callFunction)
}

func (l *Loop) runCallbacks() {
	for !l.callbacks.isEmpty() {
		l.callbacks.take().visit(callFunction)
	}
}

// waitForTurn returns when the next turn is due. startTime is that of the last turn, and deadline is the handler's.
func (l *Loop) waitForTurn(startTime, deadline time.Time) {
	if !l.readList.isEmpty() || !l.writeList.isEmpty() {
		return
	}
	if l.pacer.isTicking(l.now) {
		l.tickCount.Add(1)
		l.poller.sleepUntil(startTime.Add(l.pacer.tick))
		return
	}
	if deadline.IsZero() {
		deadline = l.now.Add(maxWaitDuration)
	}
	if len(l.timers) > 0 {
		deadline = getEarlierTime(deadline, l.timers[0].deadline)
	}
	if l.callbacks.isEmpty() && l.setWaiting(true) {
		l.poller.waitForEvent(deadline)
		l.setWaiting(false)
	}
}

// setWaiting returns the new state, which is false while a posted function waits.
func (l *Loop) setWaiting(isWaiting bool) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isWaiting = isWaiting && l.posted.isEmpty()
	return l.isWaiting
}

// workList is a queue that is consumed in batches, and reuses its memory.
type workList[Item any] struct{ items, spare workBatch[Item] }

type workBatch[Item any] []Item

func (w *workList[Item]) add(item Item) { w.items = append(w.items, item) }

func (w *workList[Item]) isEmpty() bool { return len(w.items) == 0 }

// take removes all items. The result is valid until the next call.
func (w *workList[Item]) take() workBatch[Item] {
	w.items, w.spare = w.spare[:0], w.items
	return w.spare
}

// visit calls function with each item, and drops the references to them.
func (b workBatch[Item]) visit(function func(Item)) {
	for _, item := range b {
		function(item)
	}
	clear(b)
}
