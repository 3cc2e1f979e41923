package agent

import (
	"context"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/base/retry"
)

// maxPollHalvingCount bounds how much the workloads' own requests can slow a poll.
const maxPollHalvingCount = 4

// pollPacer spaces the queries of one poll. An agent does not know of the others' polls, so it halves its rate when
// the company's request quota refuses a query.
type pollPacer struct {
	// pausePerQuery applies to each concurrent check. It is set before they start.
	pausePerQuery time.Duration

	mutex        sync.Mutex
	halvingCount int
	halvingTime  time.Time
}

// recordRefusal ignores the refusals of the next pause, because the earlier rate has caused them.
func (p *pollPacer) recordRefusal() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pausePerQuery > 0 && time.Since(p.halvingTime) > p.pausePerQuery<<p.halvingCount {
		p.halvingCount, p.halvingTime = min(p.halvingCount+1, maxPollHalvingCount), time.Now()
	}
}

func (p *pollPacer) pauseAfterQueries(ctx context.Context, queryCount int) {
	p.mutex.Lock()
	pause := time.Duration(queryCount) * p.pausePerQuery << p.halvingCount
	p.mutex.Unlock()
	retry.SleepFor(ctx, pause)
}
