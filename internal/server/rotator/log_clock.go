package rotator

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/client"
)

const (
	minLogTimeAge = time.Second
	maxLogTimeAge = time.Minute
)

// logClock estimates a lower bound of the store's log time, in which periods count. It uses only the local monotonic
// clock, so a wall clock that is ahead cannot end the previous password early.
type logClock struct {
	getStatus func(context.Context) (client.ClusterStatus, error)

	mutex sync.Mutex
	// logTime is what the replicas reported at readTime.
	logTime, readTime time.Time
}

// computeDelay returns the time until log time has certainly reached dueTime.
func (c *logClock) computeDelay(ctx context.Context, dueTime time.Time) (time.Duration, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	age := time.Since(c.readTime)
	delay := dueTime.Sub(c.logTime) - age
	if age < minLogTimeAge || (age < maxLogTimeAge && delay <= 0) {
		return delay, nil
	}
	startTime := time.Now()
	status, err := c.getStatus(ctx)
	if err != nil {
		return 0, err
	}
	if !status.HasQuorum { // Fewer reports may all be those of Byzantine replicas.
		return 0, fmt.Errorf("read the log time: %w", client.ErrNoQuorum)
	}
	c.logTime, c.readTime = startTime.Add(status.LogTimeOffset).Round(0), time.Now()
	return dueTime.Sub(c.logTime), nil
}
