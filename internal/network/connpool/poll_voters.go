package connpool

import (
	"context"
	"iter"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

// These bound how soon a member is asked again, in case the epoch has changed.
const (
	minVoterPollInterval = 200 * time.Millisecond
	maxVoterPollInterval = time.Second
)

// pollVoters calls fetch repeatedly for each voter, concurrently, and yields the results until ctx ends.
func pollVoters[Result any](ctx context.Context, members *membership.MemberList, fetch func(ctx context.Context, member int) Result) iter.Seq[Result] {
	return func(yield func(Result) bool) {
		var workers sync.WaitGroup
		defer workers.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		results := make(chan Result)
		for _, member := range members.GetVoters() {
			workers.Go(func() {
				backoff := retry.Backoff{MinDelay: minVoterPollInterval, MaxDelay: maxVoterPollInterval}
				for ctx.Err() == nil {
					select {
					case results <- fetch(ctx, member):
					case <-ctx.Done():
					}
					_ = backoff.Wait(ctx) // The loop checks ctx.
				}
			})
		}
		for {
			select {
			case result := <-results:
				if !yield(result) {
					return
				}
			case <-ctx.Done():
				return
			}
		}
	}
}
