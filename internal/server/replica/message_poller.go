package replica

import (
	"context"
	"time"

	"github.com/rivenmoor/heptad/internal/core/frontend"
	"github.com/rivenmoor/heptad/internal/network/transport"
)

const (
	// A poll runs jobs itself for maxInlineDuration. Later ones wait for their turn, on any worker.
	maxInlineDuration = workerPollInterval
	// On a saturated replica, a backlog must wait in the scheduler, which reports it to the hosts, and not in the kernel.
	saturatedInlineDuration = maxInlineDuration / 10
	// A message that is read within maxPipelineGap of the previous one's return was already buffered.
	maxPipelineGap = 20 * time.Microsecond
)

// messagePoller passes the messages of many connections to the front end. One goroutine at a time polls it.
type messagePoller struct {
	poller      *transport.Poller
	pollEffects frontend.Effects
	// pollTime is that of the current poll's first message, or zero.
	pollTime       time.Time
	inlineDuration time.Duration
}

// pollMessages leaves pollEffects for the caller to flush.
func (p *messagePoller) pollMessages(getTimeout func() time.Duration, inlineDuration time.Duration) {
	p.pollTime, p.pollEffects.IsBusy, p.inlineDuration = time.Time{}, false, inlineDuration
	p.poller.Poll(getTimeout)
}

func (p *messagePoller) pollUntilDone(ctx context.Context) {
	defer context.AfterFunc(ctx, p.poller.Interrupt)()
	getTimeout := func() time.Duration {
		if ctx.Err() != nil {
			return 0
		}
		return time.Hour
	}
	for ctx.Err() == nil {
		p.pollMessages(getTimeout, maxInlineDuration)
		p.pollEffects.Flush(nil)
	}
}

// serveMessages is transport.Poller.Serve for the front end. handle must not block.
func (p *messagePoller) serveMessages(conn *transport.Conn, handle func(frame []byte, effects *frontend.Effects) (canContinue bool)) error {
	var ownEffects frontend.Effects
	var returnTime time.Time
	return p.poller.Serve(conn, func(frame []byte, isPolled bool) bool {
		now := time.Now()
		if !isPolled {
			// A job that runs here is not charged, so a pipelined message must wait for its turn.
			ownEffects.Now, ownEffects.IsBusy = now, now.Sub(returnTime) < maxPipelineGap
			defer func() { returnTime = time.Now() }()
			defer ownEffects.Flush(conn)
			return handle(frame, &ownEffects)
		}
		if p.pollTime.IsZero() {
			p.pollTime = now
		}
		p.pollEffects.Now, p.pollEffects.IsBusy = now, now.Sub(p.pollTime) > p.inlineDuration
		return handle(frame, &p.pollEffects)
	})
}
