package replica

import (
	"context"
	"time"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/core/frontend"
	"github.com/rivenmoor/heptad/internal/core/watching"
)

// sendHints runs the tracker's rounds (R6). A gateway's link is flushed once for all its hosts' hints.
func (r *replica) sendHints(ctx context.Context) {
	effects := &frontend.Effects{}
	for hasDelayedHints := false; ; {
		if !hasDelayedHints {
			select {
			case <-r.hasPendingHints:
			case <-ctx.Done():
				return
			}
		}
		effects.Now = time.Now()
		hasDelayedHints = r.watches.RunRound(effects)
		if effects.Flush(nil); !retry.SleepFor(ctx, watching.RoundInterval) {
			return
		}
	}
}

func (c *clientConn) getSubscriber() *watching.Subscriber {
	if c.subscriber == nil {
		c.subscriber = c.replica.watches.NewSubscriber(c.Connection)
	}
	return c.subscriber
}
