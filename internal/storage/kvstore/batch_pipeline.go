package kvstore

import (
	"iter"
	"slices"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

// maxQueuedBatchCount batches of 128 KiB outlast one step of the writeback.
const maxQueuedBatchCount = 32

// computeBatchesAhead returns the elements of batches, which another goroutine computes while the caller stores the
// earlier ones. That goroutine has ended when the iteration returns.
func computeBatchesAhead(batches iter.Seq2[[]mvcc.Write, error]) iter.Seq2[[]mvcc.Write, error] {
	type batch struct {
		writes []mvcc.Write
		err    error
	}
	return func(yield func([]mvcc.Write, error) bool) {
		queue, stopped, ended := make(chan batch, maxQueuedBatchCount), make(chan struct{}), make(chan struct{})
		go func() {
			defer close(ended)
			defer close(queue)
			for writes, err := range batches {
				select {
				case queue <- batch{writes: slices.Clone(writes), err: err}:
				case <-stopped:
					return
				}
			}
		}()
		defer func() {
			close(stopped)
			<-ended
		}()
		for next := range queue {
			if !yield(next.writes, next.err) {
				return
			}
		}
	}
}
