package fault

import (
	"context"
	"time"
)

// HealthCluster is a Cluster that reports when a replica contributes to a quorum.
type HealthCluster interface {
	// WaitUntilHealthy returns when each of replicas serves, votes and does not lag.
	WaitUntilHealthy(ctx context.Context, replicas []int) error
}

// recordEnd notes that the fault is being undone. The caller must then undo it, and call measureRejoin.
func (i *Injector) recordEnd(record *Record) {
	i.recordMutex.Lock()
	defer i.recordMutex.Unlock()
	record.EndMs = new(time.Since(i.start).Seconds() * 1000)
}

// measureRejoin sets RejoinMs in the background, for a fault that has ended.
func (i *Injector) measureRejoin(ctx context.Context, record *Record) {
	cluster, isSupported := i.cluster.(HealthCluster)
	if !isSupported || len(record.Targets) == 0 {
		return
	}
	i.asynchronousSteps.Go(func() {
		if cluster.WaitUntilHealthy(ctx, record.Targets) == nil {
			i.recordMutex.Lock()
			defer i.recordMutex.Unlock()
			record.RejoinMs = new(time.Since(i.start).Seconds()*1000 - *record.EndMs)
		}
	})
}
