package fault

import (
	"context"
	"errors"
)

// RestartingCluster is a Cluster that supports the action rolling_restart.
type RestartingCluster interface {
	// RestartGracefully waits until the replica is safe to stop, stops it with SIGTERM, starts it, and
	// waits until it is healthy.
	RestartGracefully(ctx context.Context, replica int) error
}

// restartGracefully is synchronous, so the targets restart one at a time and later faults wait.
func restartGracefully(ctx context.Context, injector *Injector, replica int) (int, error) {
	cluster, isSupported := injector.cluster.(RestartingCluster)
	if !isSupported {
		return 0, errors.ErrUnsupported
	}
	if injector.causes[replica][stopped] != nil || injector.causes[replica][paused] != nil {
		return 0, errors.New("the replica is stopped or paused")
	}
	return countEffect(cluster.RestartGracefully(ctx, replica))
}
