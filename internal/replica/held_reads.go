package replica

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/node"
	"github.com/rivenmoor/heptad/internal/transport"
)

const (
	heldReadTimeout = 2 * time.Second
	// heldReadOverheadBytes is the memory of a held read apart from its frame.
	heldReadOverheadBytes         = 256
	maxHeldReadBytesPerConnection = 4 << 20
	maxHeldReadBytesPerCompany    = 32 << 20
)

// heldRequest waits for an epoch hand-over or a sequence number (M2, R5).
type heldRequest interface {
	// queueAnswer returns node.ErrReadHeld, the reason for a refusal, or nil.
	queueAnswer(now time.Time) error
	queueRefusal(cause error)
}

type heldRead struct {
	request    heldRequest
	deadline   time.Time
	quotaBytes int
	// sequence repeats the request's as_of_sequence, so that a pass over many reads follows no pointer.
	sequence uint64
}

// readStateNotifier wakes the connections that hold reads. It has its own goroutine, so the node
// loop's cost does not grow with their number.
type readStateNotifier struct {
	listenerCount atomic.Int64
	hasChanged    wakeup
	nextChange    atomic.Pointer[chan struct{}] // Closed after the next change.
}

func newReadStateNotifier() *readStateNotifier {
	notifier := &readStateNotifier{hasChanged: newWakeup()}
	notifier.nextChange.Store(new(make(chan struct{})))
	return notifier
}

// reportChange wakes no goroutine unless a read is held, since every block calls it.
func (n *readStateNotifier) reportChange() {
	if n.listenerCount.Load() > 0 {
		n.hasChanged.signal()
	}
}

func (n *readStateNotifier) run(ctx context.Context) {
	for {
		select {
		case <-n.hasChanged:
			close(*n.nextChange.Swap(new(make(chan struct{}))))
		case <-ctx.Done():
			return
		}
	}
}

// heldReadQueue passes reads from a connection's goroutine to the one that retries them. That one
// exists only while reads are held, and is per connection, so expensive queries delay nobody else.
type heldReadQueue struct {
	notifier *readStateNotifier
	conn     *transport.Conn
	quota    quota
	retrier  sync.WaitGroup
	isClosed atomic.Bool

	mutex       sync.Mutex
	newReads    []heldRead
	hasNewReads wakeup // Nil while there is no retrier.
}

// initialize takes the quota of the connection's company, or nil.
func (q *heldReadQueue) initialize(notifier *readStateNotifier, conn *transport.Conn, parent *quota) {
	q.notifier, q.conn, q.quota = notifier, conn, quota{limit: maxHeldReadBytesPerConnection, parent: parent}
}

// close drops the reads. It requires that the connection is closed.
func (q *heldReadQueue) close() {
	q.mutex.Lock()
	q.isClosed.Store(true)
	q.hasNewReads.signal()
	q.mutex.Unlock()
	q.retrier.Wait()
}

// holdRead retains request, whose message has size bytes.
func (q *heldReadQueue) holdRead(request heldRequest, sequence uint64, size int, now time.Time) error {
	read := heldRead{request: request, deadline: now.Add(heldReadTimeout), quotaBytes: size + heldReadOverheadBytes, sequence: sequence}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed.Load() || !q.quota.acquire(read.quotaBytes) {
		return fmt.Errorf("%w: too many held reads", errOverloaded)
	}
	q.newReads = append(q.newReads, read)
	if q.hasNewReads == nil {
		q.hasNewReads = newWakeup()
		q.retrier.Go(q.retryReads)
	} else {
		q.hasNewReads.signal()
	}
	return nil
}

// appendNewReads returns a nil wakeup if no read is left, and the retrier must then end.
func (q *heldReadQueue) appendNewReads(reads []heldRead) ([]heldRead, wakeup) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	reads, q.newReads = append(reads, q.newReads...), nil
	if len(reads) == 0 {
		q.hasNewReads = nil
	}
	return reads, q.hasNewReads
}

func (q *heldReadQueue) retryReads() {
	q.notifier.listenerCount.Add(1)
	defer q.notifier.listenerCount.Add(-1)
	for reads, hasNewReads := q.appendNewReads(nil); hasNewReads != nil; reads, hasNewReads = q.appendNewReads(reads) {
		nextChange := *q.notifier.nextChange.Load() // Before the attempts, so that no change is missed.
		reads = q.answerReads(reads)
		q.conn.Flush()
		if len(reads) > 0 {
			select {
			case <-nextChange:
			case <-hasNewReads:
			case <-time.After(time.Until(reads[0].deadline)):
			}
		}
	}
}

// answerReads returns the reads that are still held; none once the queue is closed.
func (q *heldReadQueue) answerReads(reads []heldRead) []heldRead {
	now := time.Now()
	// If a sequence number is held then so is every higher one, so reads of the far future are cheap.
	lowestHeld := uint64(math.MaxUint64)
	return slices.DeleteFunc(reads, func(read heldRead) bool {
		err, isOpen := node.ErrReadHeld, !q.isClosed.Load()
		if read.sequence < lowestHeld && isOpen {
			q.conn.WaitForSpace(clientBackpressureBytes)
			now = time.Now()
			if err = read.request.queueAnswer(now); errors.Is(err, node.ErrReadHeld) {
				lowestHeld = read.sequence
			}
		}
		if errors.Is(err, node.ErrReadHeld) {
			if now.Before(read.deadline) && isOpen {
				return false
			}
			err = fmt.Errorf("%w: the read was held for %s", errWaitTimeout, heldReadTimeout)
		}
		if err != nil && isOpen {
			read.request.queueRefusal(err)
		}
		q.quota.release(read.quotaBytes)
		return true
	})
}
