package agent

import (
	"context"
	"sync"
	"time"
)

// batcher combines concurrent calls into batches. A batch starts as soon as no other is running, so a lone call does
// not wait. Each call joins a batch that starts after it, so its result is never older than the call.
type batcher[Input, Output any] struct {
	// run returns one output for each input, or an error for all. Its context ends once no call waits for it.
	run func(ctx context.Context, inputs []Input) ([]Output, error)
	// A batch that has maxLength inputs, or has waited for maxDelay, starts beside the running ones.
	maxLength int
	maxDelay  time.Duration

	mutex        sync.Mutex
	pending      *batch[Input, Output]
	runningCount int
}

type batch[Input, Output any] struct {
	ctx    context.Context
	cancel context.CancelFunc
	// batcher.mutex guards inputs, waiterCount and timer.
	inputs      []Input
	waiterCount int
	timer       *time.Timer
	// The close of done publishes outputs and err.
	done    chan struct{}
	outputs []Output
	err     error
}

// submitInput returns the output for input. After an error of ctx, the input may still be processed.
func (b *batcher[Input, Output]) submitInput(ctx context.Context, input Input) (output Output, _ error) {
	joined, index := b.joinBatch(input)
	select {
	case <-joined.done:
		if joined.err != nil {
			return output, joined.err
		}
		return joined.outputs[index], nil
	case <-ctx.Done():
		b.leaveBatch(joined)
		return output, ctx.Err()
	}
}

func (b *batcher[Input, Output]) joinBatch(input Input) (joined *batch[Input, Output], index int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.pending == nil {
		b.pending = &batch[Input, Output]{done: make(chan struct{})}
		b.pending.ctx, b.pending.cancel = context.WithCancel(context.Background())
	}
	joined = b.pending
	joined.inputs = append(joined.inputs, input)
	joined.waiterCount++
	if b.runningCount == 0 || len(joined.inputs) == b.maxLength {
		b.startPending()
	} else if joined.timer == nil {
		joined.timer = time.AfterFunc(b.maxDelay, func() {
			b.mutex.Lock()
			defer b.mutex.Unlock()
			if b.pending == joined {
				b.startPending()
			}
		})
	}
	return joined, len(joined.inputs) - 1
}

func (b *batcher[Input, Output]) leaveBatch(joined *batch[Input, Output]) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if joined.waiterCount--; joined.waiterCount > 0 {
		return
	}
	joined.cancel()
	if b.pending == joined {
		b.pending = nil
	}
}

// startPending needs the mutex.
func (b *batcher[Input, Output]) startPending() {
	started := b.pending
	b.pending = nil
	b.runningCount++
	if started.timer != nil {
		started.timer.Stop()
	}
	go func() {
		started.outputs, started.err = b.run(started.ctx, started.inputs)
		started.cancel()
		close(started.done)
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if b.runningCount--; b.runningCount == 0 && b.pending != nil {
			b.startPending()
		}
	}()
}
