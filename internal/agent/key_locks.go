package agent

import "sync"

// keyLocks orders this agent's patches of each key. A patch is a read and a compare-and-swap, so of n
// concurrent ones only one would succeed per round, at a cost of n² writes.
type keyLocks struct {
	mutex sync.Mutex
	byKey map[string]*keyLock
}

type keyLock struct {
	queue *fairQueue
	// callCount includes the waiters. keyLocks.mutex guards it.
	callCount int
}

func (l *keyLocks) addCall(key string) *keyLock {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	lock := l.byKey[key]
	if lock == nil {
		lock = &keyLock{queue: newFairQueue(1)}
		l.byKey[key] = lock
	}
	lock.callCount++
	return lock
}

func (l *keyLocks) removeCall(key string, lock *keyLock) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if lock.callCount--; lock.callCount == 0 {
		delete(l.byKey, key)
	}
}

// runWithKeyLock calls run, with a new timeout, after the earlier calls for c.key have returned.
func (c *call) runWithKeyLock(run func() error) (err error) {
	lock := c.agent.keyLocks.addCall(c.key)
	defer c.agent.keyLocks.removeCall(c.key, lock)
	if err := lock.queue.acquire(c.request.Context(), 1, c.agent.config.Timeout); err != nil {
		return err
	}
	defer func() { lock.queue.release(1, isAnswered(err)) }()
	c.restartTimeout()
	return run()
}
