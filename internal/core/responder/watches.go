package responder

import (
	"errors"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/scheduling"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/core/watching"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const subscriptionsPerTurn = 512

// RunHintRound is watching.Tracker.RunRound for Config.Watches.
func (s *Server) RunHintRound(now time.Time) (hasDelayedHints bool) {
	return s.config.Watches.RunRound(&Worker{now: now})
}

// getSubscriber returns nil unless the channel is open and has had a session. It requires c.controlMutex.
func (c *Channel) getSubscriber() *watching.Subscriber {
	if state, _ := c.getState(); state != channelAuthenticated {
		return nil
	}
	if c.subscriber == nil {
		c.subscriber = c.server.config.Watches.NewSubscriber(c)
	}
	return c.subscriber
}

func (c *Channel) hasSubscriber() bool {
	c.controlMutex.Lock()
	defer c.controlMutex.Unlock()
	return c.subscriber != nil
}

// updateSubscriptions applies one turn's share of the control's changes, and reports the first refusal to the host.
func (r *request) updateSubscriptions(now time.Time) (isUnfinished bool) {
	control, c := r.control, r.channel
	if !control.ReplacesSubscriptions && len(control.Subscriptions)+len(control.EndedSubscriptions) == 0 {
		return false
	}
	isUnfinished, err := c.applySubscriptions(control, now)
	if err != nil && r.message.GetSubscriptionRefusal() == nil {
		r.getMessage().SubscriptionRefusal = c.server.buildRefusal(err)
		if errors.Is(err, service.ErrOverloaded) {
			c.server.evictFor(c.holder, resourceSubscriptions, now)
		}
	}
	return isUnfinished
}

func (c *Channel) applySubscriptions(control *controlProgress, now time.Time) (isUnfinished bool, firstErr error) {
	c.controlMutex.Lock()
	defer c.controlMutex.Unlock()
	subscriber := c.getSubscriber()
	if subscriber == nil {
		return false, service.ErrNoSession
	}
	if control.ReplacesSubscriptions && control.subscribedCount == 0 {
		subscriber.UnsubscribeAll()
	}
	remaining := control.Subscriptions[control.subscribedCount:]
	for _, subscription := range remaining[:min(len(remaining), subscriptionsPerTurn)] {
		if err := subscriber.Subscribe(subscription, now); firstErr == nil {
			firstErr = err
		}
		control.subscribedCount++
	}
	if control.subscribedCount < len(control.Subscriptions) {
		return true, firstErr
	}
	for _, id := range control.EndedSubscriptions {
		subscriber.Unsubscribe(id)
	}
	return false, firstErr
}

// startWatchCheck reports whether it has given r up, which then returns to its loop in r.stage.
func (r *request) startWatchCheck(worker *Worker) (isStarted bool) {
	c, number := r.channel, r.content.Number
	c.controlMutex.Lock()
	defer c.controlMutex.Unlock()
	subscriber := c.getSubscriber()
	if subscriber == nil {
		r.refuseWatchCheck(service.ErrNoSession)
		return false
	}
	c.mutex.Lock()
	c.checks = append(c.checks, r)
	c.mutex.Unlock()
	err := subscriber.HandleCheck(number, r.control.WatchCheck, worker)
	if err != nil {
		c.takeCheck(number)
		r.refuseWatchCheck(err)
	}
	return err == nil
}

// refuseWatchCheck fails no read or write that the check travels with. The host then finds no status.
func (r *request) refuseWatchCheck(cause error) {
	if r.readCount == 0 && len(r.content.Write) == 0 && r.control.Call == nil {
		r.refuse(cause)
	}
}

// takeCheck removes the request with this number from c.checks, and also returns c.hintCount.
func (c *Channel) takeCheck(number uint64) (r *request, hintCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.checks, func(other *request) bool { return other.content.Number == number })
	r = c.checks[index]
	c.checks = slices.Delete(c.checks, index, index+1)
	return r, c.hintCount
}

// QueueWatchStatus implements watching.Connection.
func (c *Channel) QueueWatchStatus(number uint64, status *wire.WatchStatus, turn watching.Effects) {
	r, hintCount := c.takeCheck(number)
	switch keys := c.server.loadKeys(turn.GetTime()); {
	case keys.err != nil:
		r.refuseWatchCheck(keys.err)
	case !keys.serving.IsMemberListConfirmed:
		r.refuseWatchCheck(node.ErrNotServing)
	default:
		status.EpochDigest = r.nameEpoch(keys.serving)
		r.getMessage().WatchStatus, r.getMessage().HintCount = status, hintCount
	}
	r.returnToLoop(r.stage)
}

// QueueHints implements watching.Connection. A replica that does not serve drops the hints, since they need a binding.
// Those that a closed link loses are counted, so the host notices them (R6).
func (c *Channel) QueueHints(hints *wire.Hints, turn watching.Effects) {
	keys := c.server.loadKeys(turn.GetTime())
	if keys.err != nil {
		return
	}
	c.mutex.Lock()
	c.hintCount++
	message := &wire.MemberMessage{Hints: hints, HintCount: c.hintCount}
	message.Bindings = c.getBindingsLocked(keys, c.namedBindingVersion, 0) // Announcements travel with answers.
	c.mutex.Unlock()
	c.pushMessage(message, slices.Max(hints.Sequences))
}

// pushMessage sends a notice without a request.
func (c *Channel) pushMessage(message *wire.MemberMessage, hintSequence uint64) {
	c.mutex.Lock()
	target := c.route
	c.mutex.Unlock()
	notice := c.buildNotice(target.number, 0, message)
	notice.HintSequence = hintSequence
	target.link.loop.post(eventFunc(func(*Loop) {
		if !target.link.isClosed.Load() {
			target.link.outbox.Add(exchange.KindNotice, notice)
		}
	}))
}

// GetIdentity implements watching.Connection.
func (c *Channel) GetIdentity(session uint32, now time.Time) *membership.Identity {
	if reader := c.useSession(session, now); reader != nil {
		return reader.Identity
	}
	return nil
}

// GetSubscriptionQuota implements watching.Connection.
func (c *Channel) GetSubscriptionQuota() *accounting.Quota { return &c.account.SubscriptionBytes }

// SubmitJob implements watching.Connection. It requires that the channel has had a request.
func (c *Channel) SubmitJob(runTurn func(turn watching.Effects) (isUnfinished bool)) {
	c.mutex.Lock()
	payer := c.getAccountLocked(c.route.link)
	c.mutex.Unlock()
	c.server.scheduler.SubmitJob(jobFunc(runTurn), payer.GetFlow(scheduling.OtherRequests))
}
