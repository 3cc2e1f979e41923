package connpool

import (
	"context"
	"iter"
	"slices"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// callVoters sends a message that needs no session to each voter once, all in one packet. It yields the calls as they
// complete, until ctx ends. The loop's body must not block.
func (p *Pool) callVoters(ctx context.Context, members *membership.MemberList, message *wire.ClientMessage) iter.Seq[*clientcore.Call] {
	return func(yield func(*clientcore.Call) bool) {
		// calls holds those whose element of completions has not been received.
		var calls []*clientcore.Call
		completions := make(chan struct{}, members.GetVoterCount())
		for _, member := range members.GetVoters() {
			call := &clientcore.Call{Member: member, Message: &wire.ClientMessage{Body: message.Body}}
			call.Owner = &waiter{ctx: ctx, pendingCount: 1, completion: completions}
			calls = append(calls, call)
		}
		now := p.lockHost()
		if p.lifetime.Err() != nil {
			p.mutex.Unlock()
			return
		}
		p.host.StartQuorumCalls(now, calls)
		p.unlockHost(now)
		defer func() { p.cancelCalls(calls, completions) }()
		for len(calls) > 0 {
			select {
			case <-completions:
				p.recordWakeup()
			case <-ctx.Done():
				return
			}
			p.mutex.Lock()
			index := slices.IndexFunc(calls, isCompleted)
			p.mutex.Unlock()
			completed := calls[index]
			calls = slices.Delete(calls, index, index+1)
			if !yield(completed) {
				return
			}
		}
	}
}

// isCompleted requires the pool's mutex.
func isCompleted(call *clientcore.Call) bool { return call.Owner.(*waiter).pendingCount == 0 }

// cancelCalls also receives the completions of those that it is too late for.
func (p *Pool) cancelCalls(calls []*clientcore.Call, completions <-chan struct{}) {
	now, completedCount := p.lockHost(), 0
	for _, call := range calls {
		if isCompleted(call) {
			completedCount++
		} else {
			p.host.CancelCall(call)
		}
	}
	p.unlockHost(now)
	for range completedCount {
		<-completions
		p.recordWakeup()
	}
}
