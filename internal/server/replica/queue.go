package replica

import (
	"context"
	"runtime"
	"sync"
)

// wakeup tells one consumer that there is work. Signals coalesce.
type wakeup chan struct{}

func newWakeup() wakeup { return make(wakeup, 1) }

func (w wakeup) signal() {
	select {
	case w <- struct{}{}:
	default:
	}
}

// workQueue passes items from the node loop, which must never block, to one worker. The node bounds
// the work that it has outstanding.
type workQueue[Item any] struct {
	mutex    sync.Mutex
	items    []Item
	hasItems wakeup
}

func newWorkQueue[Item any]() *workQueue[Item] { return &workQueue[Item]{hasItems: newWakeup()} }

func (q *workQueue[Item]) push(item Item) {
	q.mutex.Lock()
	q.items = append(q.items, item)
	q.mutex.Unlock()
	q.hasItems.signal()
}

func (q *workQueue[Item]) takeAvailable() []Item {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items := q.items
	q.items = nil
	return items
}

// takeAll waits for items, and returns nil once ctx has ended.
func (q *workQueue[Item]) takeAll(ctx context.Context) []Item {
	for ctx.Err() == nil {
		select {
		case <-q.hasItems:
		case <-ctx.Done():
			return nil
		}
		if items := q.takeAvailable(); len(items) > 0 {
			return items
		}
	}
	return nil
}

// getCoreCount sizes pools of workers. GOMAXPROCS may exceed the cores, to keep processors free for reads.
func getCoreCount() int { return min(runtime.GOMAXPROCS(0), runtime.NumCPU()) }
