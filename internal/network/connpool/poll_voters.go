package connpool

import (
	"context"
	"iter"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// These bound how soon a member is asked again, in case the epoch has changed.
const (
	minVoterPollInterval = 200 * time.Millisecond
	maxVoterPollInterval = time.Second
)

// sharedCallTimeout allows for a copy through the standby gateway (F1).
const sharedCallTimeout = time.Second

// askVoters yields the voters' replies to control, which needs no session, repeatedly and until ctx ends. A host with
// channels to a quorum first asks all in one request. Any other must hear single members, because it may learn from
// one that its member list has no quorum any more (R7).
func (p *Pool) askVoters(
	ctx context.Context, members *membership.MemberList, control *wire.RequestControl,
) iter.Seq[memberReply] {
	return func(yield func(memberReply) bool) {
		if d := p.driver; queryCore(d, d.core.HasChannelQuorum) {
			sharedContext, cancel := context.WithCancel(ctx)
			defer cancel()
			timeout, replyCount := time.AfterFunc(sharedCallTimeout, cancel), 0
			defer timeout.Stop()
			for reply := range d.callVoters(sharedContext, members, control) {
				if !yield(reply) {
					return
				}
				if replyCount++; replyCount == members.GetQuorumSize() { // They differ, and the others may be down.
					timeout.Reset(minVoterPollInterval)
				}
			}
		}
		pollVoters(ctx, members, func(ctx context.Context, member int) memberReply {
			return p.driver.callMember(ctx, nil, member, control)
		})(yield)
	}
}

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
