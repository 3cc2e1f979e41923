package agent

import (
	"bufio"
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Each workload has its own budget of requests and bytes in progress, so its backlog waits in the agent,
// without a body or a value in memory, and in front of no other workload. journal/agent/0135-agent-isolation.md
// has the measurements.
const (
	maxWorkloadRequestCount = 256
	maxWorkloadBytes        = 8 << 20
	// maxAgentBytes is shared by the reservations of all workloads.
	maxAgentBytes = 256 << 20
	// maxLargeListCount bounds the lists that exceed maxWorkloadBytes, which no reservation covers.
	maxLargeListCount = 2
	// maxUnreservedBytes is what a request may hold without a reservation, so that large requests never
	// delay a small one. maxConnectionCount bounds the total.
	maxUnreservedBytes = 32 << 10
	// maxWaitingCount keeps one workload's backlog from taking all of maxConnectionCount.
	maxWaitingCount = 2048
)

var errBacklog = newStatusError(http.StatusTooManyRequests, "nothing was changed: too many requests wait in the agent")

// fairQueue is a first-in, first-out semaphore whose waiters time out only while it makes no progress.
// A caller with a long backlog is therefore slowed, and not failed.
type fairQueue struct {
	semaphore    *semaphore.Weighted
	waitingLimit int64
	waitingCount atomic.Int64
	successCount atomic.Uint64
}

func newFairQueue(capacity int64) *fairQueue {
	return &fairQueue{semaphore: semaphore.NewWeighted(capacity), waitingLimit: maxWaitingCount}
}

// newAnonymousQueue is for a queue that anyone can join, and so could fill to have others refused. Only the
// connection limit bounds its waiters.
func newAnonymousQueue(capacity int64) *fairQueue {
	return &fairQueue{semaphore: semaphore.NewWeighted(capacity), waitingLimit: math.MaxInt64}
}

// acquire fails after an interval of timeout in which no holder succeeded.
func (q *fairQueue) acquire(ctx context.Context, weight int64, timeout time.Duration) error {
	if q.semaphore.TryAcquire(weight) {
		return nil
	}
	defer q.waitingCount.Add(-1)
	if q.waitingCount.Add(1) > q.waitingLimit {
		return errBacklog
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var checkedCount atomic.Uint64
	checkedCount.Store(q.successCount.Load())
	var timer *time.Timer
	timer = time.AfterFunc(math.MaxInt64, func() { // Reset starts it, after timer is assigned.
		if count := q.successCount.Load(); checkedCount.Swap(count) != count && ctx.Err() == nil {
			timer.Reset(timeout)
		} else {
			cancel()
		}
	})
	timer.Reset(timeout)
	defer timer.Stop()
	if q.semaphore.Acquire(ctx, weight) != nil {
		return newStatusError(http.StatusServiceUnavailable, "nothing was changed: no earlier request in the agent's queue succeeded within %s", timeout)
	}
	return nil
}

func (q *fairQueue) release(weight int64, isSuccess bool) {
	if isSuccess {
		q.successCount.Add(1)
	}
	q.semaphore.Release(weight)
}

// workloadBudget is shared by all tokens of one workload.
type workloadBudget struct {
	requests, bytes *fairQueue
	// expectedValueBytes is a decaying maximum of the values that the workload has read. A read reserves
	// it, because the size of a value is unknown until it has arrived.
	expectedValueBytes atomic.Int64
	subscriptionCount  atomic.Int64
	watchCount         atomic.Int64
}

// watchBudget shares the watches of the agent's one Client. A workload holds no more than remain free, so it takes
// at most half of what the others leave.
type watchBudget struct{ workloadCount, agentCount *atomic.Int64 }

func (b watchBudget) acquireWatch() error {
	workloadCount, agentCount := b.workloadCount.Add(1), b.agentCount.Add(1)
	if workloadCount > wire.MaxSubscriptionsPerConnection-agentCount {
		b.releaseWatch()
		return newStatusError(http.StatusTooManyRequests, "subscriptions need too many watches: workload=%d agent=%d",
			workloadCount-1, agentCount-1)
	}
	return nil
}

func (b watchBudget) releaseWatch() {
	b.workloadCount.Add(-1)
	b.agentCount.Add(-1)
}

func newWorkloadBudget() *workloadBudget {
	return &workloadBudget{requests: newFairQueue(maxWorkloadRequestCount), bytes: newFairQueue(maxWorkloadBytes)}
}

// recordValueSize may lose a concurrent update, which costs only accuracy.
func (b *workloadBudget) recordValueSize(byteCount int) {
	responseBytes := int64(byteCount)/3*4 + envelopeBytes // Binary data grows to base64.
	b.expectedValueBytes.Store(max(responseBytes, b.expectedValueBytes.Load()/8*7))
}

// computeWeight gives a request that exceeds its workload's budget all of that budget.
func computeWeight(byteCount int64) int64 {
	if byteCount <= maxUnreservedBytes {
		return 0
	}
	return min(byteCount, maxWorkloadBytes)
}

// reserveBytes replaces the call's reservation, and waits if necessary. It holds no reservation while it
// waits, so two calls cannot deadlock. The caller must hold no large buffer either.
func (c *call) reserveBytes(byteCount int64) error {
	c.releaseBytes(true)
	weight, workloadBytes := computeWeight(byteCount), c.token.workload.budget.bytes
	if weight == 0 {
		return nil
	}
	if err := workloadBytes.acquire(c.request.Context(), weight, c.agent.config.Timeout); err != nil {
		return err
	}
	if err := c.agent.bytes.acquire(c.request.Context(), weight, c.agent.config.Timeout); err != nil {
		workloadBytes.release(weight, false)
		return err
	}
	c.reservedBytes = weight
	return nil
}

// tryReserveBytes extends the call's reservation to byteCount, if that needs no wait.
func (c *call) tryReserveBytes(byteCount int) bool {
	extraBytes, workloadBytes := computeWeight(int64(byteCount))-c.reservedBytes, c.token.workload.budget.bytes
	if extraBytes <= 0 {
		return true
	}
	if !workloadBytes.semaphore.TryAcquire(extraBytes) {
		return false
	}
	if !c.agent.bytes.semaphore.TryAcquire(extraBytes) {
		workloadBytes.release(extraBytes, false)
		return false
	}
	c.reservedBytes += extraBytes
	return true
}

// continueLargeList waits for a permit that lasts as long as the call's reservation. That is its workload's whole
// budget, so one workload has at most one permit. Each further call shows progress to the lists that wait.
func (c *call) continueLargeList() (err error) {
	if c.hasLargeList {
		c.agent.largeLists.successCount.Add(1)
		return nil
	}
	err = c.agent.largeLists.acquire(c.request.Context(), 1, c.agent.config.Timeout)
	c.hasLargeList = err == nil
	return err
}

func (c *call) releaseBytes(isSuccess bool) {
	if c.hasLargeList {
		c.agent.largeLists.release(1, isSuccess)
		c.hasLargeList = false
	}
	if c.reservedBytes > 0 {
		c.agent.bytes.release(c.reservedBytes, isSuccess)
		c.token.workload.budget.bytes.release(c.reservedBytes, isSuccess)
		c.reservedBytes = 0
	}
}

// runWithinBudget calls run once the workload has room for the request's body, and for the value that it reads.
func (c *call) runWithinBudget(run func() error) (err error) {
	budget := c.token.workload.budget
	if err := budget.requests.acquire(c.request.Context(), 1, c.agent.config.Timeout); err != nil {
		return err
	}
	defer func() {
		c.releaseBytes(isAnswered(err))
		budget.requests.release(1, isAnswered(err))
	}()
	bodyBytes := c.estimateBodyBytes()
	byteCount := bodyBytes
	if c.readsValue {
		byteCount += budget.expectedValueBytes.Load()
		if bodyBytes > maxUnreservedBytes { // A patch must not wait for a larger reservation while it holds a large body.
			byteCount = computePatchBytes(bodyBytes, client.MaxValueBytes)
		}
	}
	if err := c.reserveBytes(byteCount); err != nil {
		return err
	}
	if !c.token.isValid(time.Now()) { // It may have ended during the wait.
		return errInvalidToken
	}
	if c.request.ContentLength > 0 || bodyBytes > maxUnreservedBytes { // A small chunked body has been read.
		c.restartReadTimeout()
	}
	return run()
}

// estimateBodyBytes reads the start of a chunked body, so that a small one needs no reservation.
func (c *call) estimateBodyBytes() int64 {
	if c.request.ContentLength >= 0 {
		return c.request.ContentLength
	}
	c.restartReadTimeout()
	reader := bufio.NewReaderSize(c.body, maxUnreservedBytes)
	c.body = io.NopCloser(reader)
	if start, err := reader.Peek(maxUnreservedBytes); errors.Is(err, io.EOF) {
		return int64(len(start))
	}
	return maxAuthenticatedBodyBytes
}

// restartReadTimeout keeps a wait in a queue from counting against the time for the request's body.
func (c *call) restartReadTimeout() {
	_ = http.NewResponseController(c.writer).SetReadDeadline(time.Now().Add(readTimeout)) // Fails only for a closed connection.
}

// isAnswered reports that a request was not ended by a timeout.
func isAnswered(err error) bool {
	if err == nil || errors.Is(err, errReservationTooSmall) {
		return true
	}
	status := classifyError(err).status
	return status != http.StatusServiceUnavailable && status != statusOutcomeUnknown
}
