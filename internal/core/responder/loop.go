package responder

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/base/cpucache"
	"github.com/rivenmoor/heptad/internal/core/evaluation"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// An idle loop takes a turn per idleTurnInterval. One that comes more than maxTurnLateness after its deadline shows
	// that the process has not run (F1).
	idleTurnInterval = 50 * time.Millisecond
	maxTurnLateness  = 20 * time.Millisecond
	// backlogPollInterval replaces idleTurnInterval while a link's gateway is behind with reading.
	backlogPollInterval = 2 * time.Millisecond
	// A loop keeps maxFreeRequestCount requests for reuse, with their buffers of reusedBufferBytes.
	maxFreeRequestCount = 4096
	reusedBufferBytes   = 512
)

// event is what another goroutine hands to a loop.
type event interface{ applyTo(l *Loop) }

type eventFunc func(l *Loop)

func (f eventFunc) applyTo(l *Loop) { f(l) }

type heldRequest struct {
	request *request
	// These repeat the request's fields, so that a pass over many follows no pointer.
	sequence uint64
	deadline time.Duration
}

// Loop serves the rows of its links. A turn consists of calls of their HandleMessage, and one of EndTurn.
type Loop struct {
	server *Server
	wake   func()
	// awaitedSequence is the lowest that a held request waits for.
	awaitedSequence atomic.Uint64

	inboxMutex sync.Mutex
	inbox      []event

	// now and uptime are those of the latest EndTurn, and deadline is its result.
	now, deadline time.Time
	uptime        time.Duration
	links         []*Link
	queues        rowQueues
	evaluator     *evaluator
	// held wait for a block, an epoch's hand-over or a link. They were last examined at heldCheckTime, which saw
	// readStateCount.
	held           []heldRequest
	heldCheckTime  time.Duration
	readStateCount uint64

	// These are reused.
	takenEvents  []event
	freeRequests []*request
	answer       wire.AnswerRow
	results      []byte
	plannedReads []evaluation.PlannedRead
}

// NewLoop returns a loop without links. wake makes the driver run a turn soon; any goroutine may call it, and it must
// not block. Every call of NewLoop precedes the first call of another method.
func (s *Server) NewLoop(wake func(), now time.Time) *Loop {
	l := &Loop{server: s, wake: wake, now: now, deadline: now.Add(idleTurnInterval), evaluator: s.newEvaluator()}
	l.awaitedSequence.Store(math.MaxUint64)
	s.loops = append(s.loops, l)
	return l
}

// post is safe for concurrent use.
func (l *Loop) post(posted event) {
	l.inboxMutex.Lock()
	l.inbox = append(l.inbox, posted)
	isFirst := len(l.inbox) == 1
	l.inboxMutex.Unlock()
	if isFirst {
		l.wake()
	}
}

// EndTurn serves the waiting rows for a bounded time, and sends one message to each link that has answers. It returns
// when it needs the next turn, which is now if rows remain.
func (l *Loop) EndTurn(now time.Time) (deadline time.Time) {
	s := l.server
	l.uptime = s.getUptime(now)
	if now.Sub(l.deadline) > maxTurnLateness {
		s.pauses.recordDelay(now.Sub(l.now), l.uptime)
	}
	l.now = now
	l.applyEvents()
	l.resumeHeldRequests()
	l.serveQueues()
	l.evaluator.endBatch(now)

	interval := idleTurnInterval
	for _, link := range l.links {
		link.sendMemberListSteps()
		link.outbox.Flush()
		if link.updateBacklog() {
			interval = backlogPollInterval
		}
	}
	// A change of the state during this turn may have seen an earlier awaitedSequence.
	if l.queues.hasRows() || (len(l.held) > 0 && s.readStateCount.Load() != l.readStateCount) {
		interval = 0
	}
	l.deadline = now.Add(interval)
	return l.deadline
}

func (l *Loop) applyEvents() {
	l.inboxMutex.Lock()
	l.inbox, l.takenEvents = l.takenEvents, l.inbox
	l.inboxMutex.Unlock()
	for _, taken := range l.takenEvents {
		taken.applyTo(l)
	}
	clear(l.takenEvents)
	l.takenEvents = l.takenEvents[:0]
}

// holdRequest keeps r until the block r.reads.sequence is executed. If it is already, any change of the state ends the
// wait.
func (l *Loop) holdRequest(r *request) {
	l.held = append(l.held, heldRequest{request: r, sequence: r.reads.sequence, deadline: r.reads.holdDeadline})
	if r.reads.sequence < l.awaitedSequence.Load() {
		l.awaitedSequence.Store(r.reads.sequence)
	}
}

func (l *Loop) resumeHeldRequests() {
	readStateCount := l.server.readStateCount.Load()
	if readStateCount == l.readStateCount && (l.uptime-l.heldCheckTime).Abs() < idleTurnInterval {
		return
	}
	l.readStateCount, l.heldCheckTime = readStateCount, l.uptime
	executed, awaited := l.server.node.GetExecutedSequence(), uint64(math.MaxUint64)
	for _, held := range l.held {
		if held.sequence <= executed {
			cpucache.PrefetchValue(held.request)
		}
	}
	l.held = slices.DeleteFunc(l.held, func(held heldRequest) bool {
		isDue := held.sequence <= executed || l.uptime >= held.deadline
		if isDue {
			held.request.stage = stageWork
			l.queues.pushRequest(held.request, laneContinued, l.now)
		} else {
			awaited = min(awaited, held.sequence)
		}
		return isDue
	})
	l.awaitedSequence.Store(awaited)
}

// checkHeldRequestsSoon makes the next turn examine the held requests.
func (l *Loop) checkHeldRequestsSoon() { l.readStateCount = l.server.readStateCount.Load() - 1 }

// newRequest copies payload.
func (l *Loop) newRequest(link *Link, payload []byte, now time.Time) (r *request) {
	if lastIndex := len(l.freeRequests) - 1; lastIndex >= 0 {
		r, l.freeRequests = l.freeRequests[lastIndex], l.freeRequests[:lastIndex]
	} else {
		r = &request{}
	}
	if r.buffer == nil && len(payload) <= reusedBufferBytes {
		r.buffer = make([]byte, 0, reusedBufferBytes)
	}
	r.link, r.arrivalTime, r.buffer = link, now, append(r.buffer, payload...)
	return r
}

// releaseRequest ends r. No other goroutine refers to it.
func (l *Loop) releaseRequest(r *request) {
	r.quota.Release(r.quotaAmount)
	if len(l.freeRequests) < maxFreeRequestCount {
		*r = request{
			buffer: reuseBuffer(r.buffer), statements: reuseBuffer(r.statements),
			updates: updatePlan{pending: reuseBuffer(r.updates.pending), selection: r.updates.selection[:0]},
		}
		l.freeRequests = append(l.freeRequests, r)
	}
}

// reuseBuffer returns nil for a large buffer, because the requests that wait would retain it without a charge.
func reuseBuffer[Element any](buffer []Element) []Element {
	if cap(buffer) > reusedBufferBytes {
		return nil
	}
	return buffer[:0]
}
