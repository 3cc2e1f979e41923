package generator

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

// Rewrite is the outcome of one compare-and-swap on every key.
type Rewrite struct {
	// SavedKeyCount keys had a new version after Duration.
	SavedKeyCount int
	Duration      time.Duration
}

// scheduleRewrite adds the operations of rewrite_worker_count to the history, in random order.
func (g *Generator) scheduleRewrite() {
	g.firstRewriteOperation = len(g.operations)
	for _, key := range rand.New(rand.NewPCG(g.definition.Seed, 1<<32)).Perm(g.definition.KeyCount) {
		g.isWritten[key] = true
		g.addRequest(history.CompareAndSwap, uint32(key))
	}
}

// GetRewrite returns the outcome of rewrite_worker_count in the last RunSchedule.
func (g *Generator) GetRewrite() Rewrite { return g.rewrite }

// rewriteKeys sends nothing after the end of the phases.
func (g *Generator) rewriteKeys(ctx context.Context, start time.Time) Rewrite {
	operations := g.operations[g.firstRewriteOperation:][:g.definition.KeyCount]
	retry.SleepFor(ctx, time.Until(start))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	deadlines, end := deadlineCache{parent: ctx}, start.Add(g.definition.GetDuration())
	var startedCount, savedCount atomic.Int64
	var workers sync.WaitGroup
	for worker := range g.definition.RewriteWorkerCount {
		workers.Go(func() {
			for now := time.Now(); now.Before(end) && ctx.Err() == nil; now = time.Now() {
				index := int(startedCount.Add(1)) - 1
				if index >= len(operations) {
					return
				}
				requestContext := deadlines.getContext(index, now.Add(requestTimeout))
				err := retryRefusals(requestContext, func() error {
					return g.sendRequest(requestContext, g.getBulkSession(worker), operations[index:index+1])
				})
				if err == nil && operations[index].Outcome == history.OK {
					savedCount.Add(1)
				}
			}
		})
	}
	workers.Wait()
	return Rewrite{SavedKeyCount: int(savedCount.Load()), Duration: time.Since(start)}
}
