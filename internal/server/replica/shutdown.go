package replica

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/core/node"
)

const (
	handOverTimeout      = 2 * time.Second
	handOverPollInterval = 2 * maxStatusAge
)

var errLeaving = fmt.Errorf("%w: it is shutting down", node.ErrNotServing)

// handOver refuses new client requests, and keeps voting until another member is the primary and the
// accepted writes are answered. It does not wait if the remaining members have no quorum.
func (r *replica) handOver(ctx context.Context) {
	startTime := time.Now()
	r.isLeaving.Store(true)
	r.path.StartLeaving()
	r.inbox.pushLocal(node.ShutdownStarted{})
	ctx, cancel := context.WithTimeout(ctx, handOverTimeout)
	defer cancel()
	outcome := "timeout"
	for retry.SleepFor(ctx, handOverPollInterval) {
		status, err := r.getNodeStatus(ctx)
		if err != nil {
			break
		}
		if countVotingPeers(status) < status.Epoch.GetQuorumSize() {
			outcome = "no_quorum"
			break
		}
		if status.Primary != r.self && !r.path.HasWaitingWrites() {
			outcome = "complete"
			break
		}
	}
	r.monitor.logLimited(slog.LevelInfo, "replica is stopping", "hand_over", outcome, "duration", time.Since(startTime).String())
}
