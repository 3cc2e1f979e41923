package responder

import (
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	delayPeriod      = 500 * time.Millisecond
	delayPeriodCount = 3
)

// delayWindow keeps the longest delay of the last 1 to 1.5 s. It is safe for concurrent use. Each entry has the number
// of its period in the upper half, and milliseconds in the lower.
type delayWindow [delayPeriodCount]atomic.Uint64

// IsIdle implements accounting.Extension.
func (*delayWindow) IsIdle() bool { return true }

// getDelays returns the times for which the jobs of owner have waited for a worker.
func getDelays(owner *accounting.Account) *delayWindow { return owner.Extension.(*delayWindow) }

func convertToMs(delay time.Duration) uint32 {
	return uint32(min(max(delay, 0), 24*time.Hour).Milliseconds())
}

func (w *delayWindow) recordDelay(delay, uptime time.Duration) {
	if delay < time.Millisecond {
		return
	}
	period := uint32(uptime / delayPeriod)
	entry, packed := &w[period%delayPeriodCount], uint64(period)<<32|uint64(convertToMs(delay))
	for {
		previous := entry.Load()
		isCovered := uint32(previous>>32) == period && previous >= packed
		if isCovered || entry.CompareAndSwap(previous, packed) {
			return
		}
	}
}

func (w *delayWindow) getMaxDelayMs(uptime time.Duration) (delayMs uint32) {
	period := uint32(uptime / delayPeriod)
	for index := range w {
		// Another goroutine's time can be one period ahead.
		if packed := w[index].Load(); period+1-uint32(packed>>32) <= delayPeriodCount {
			delayMs = max(delayMs, uint32(packed))
		}
	}
	return delayMs
}

// buildLoad returns the member's own delay for the host of r (F1). Waits for workers count only for the host's account,
// or one flooding workload would keep its whole company's hosts at a bad gateway.
func (s *Server) buildLoad(r *request, now time.Time) *wire.MemberLoad {
	uptime := s.getUptime(now)
	return &wire.MemberLoad{DelayMs: max(
		convertToMs(r.queueDelay), s.pauses.getMaxDelayMs(uptime),
		s.companies[r.account.Member].delays.getMaxDelayMs(uptime), getDelays(r.account).getMaxDelayMs(uptime),
	)}
}
