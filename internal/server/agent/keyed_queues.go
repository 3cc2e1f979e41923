package agent

import (
	"cmp"
	"sync"
)

// keyedQueues has one fairQueue for each key that a call uses.
type keyedQueues struct {
	newQueue func(capacity int64) *fairQueue
	capacity int64
	mutex    sync.Mutex
	byKey    map[string]*keyedQueue
}

type keyedQueue struct {
	*fairQueue
	// callCount includes the waiters. keyedQueues.mutex guards it.
	callCount int
}

func newKeyedQueues(newQueue func(capacity int64) *fairQueue, capacity int64) *keyedQueues {
	return &keyedQueues{newQueue: newQueue, capacity: capacity, byKey: map[string]*keyedQueue{}}
}

func (q *keyedQueues) addCall(key string) *keyedQueue {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue := q.byKey[key]
	if queue == nil {
		queue = &keyedQueue{fairQueue: q.newQueue(q.capacity)}
		q.byKey[key] = queue
	}
	queue.callCount++
	return queue
}

func (q *keyedQueues) removeCall(key string, queue *keyedQueue) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if queue.callCount--; queue.callCount == 0 {
		delete(q.byKey, key)
	}
}

// runInKeyedQueue is runInQueue for the queue of key.
func (c *call) runInKeyedQueue(queues *keyedQueues, key string, run func() error) error {
	queue := queues.addCall(key)
	defer queues.removeCall(key, queue)
	return c.runInQueue(queue.fairQueue, run)
}

// runInQueue calls run, with a new timeout, once queue has room for it.
func (c *call) runInQueue(queue *fairQueue, run func() error) (err error) {
	if err := queue.acquire(c.request.Context(), 1, cmp.Or(c.queueTimeout, c.agent.config.Timeout)); err != nil {
		return err
	}
	defer func() { queue.release(1, isAnswered(err)) }()
	c.restartTimeout()
	return run()
}
