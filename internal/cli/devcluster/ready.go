package devcluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/network/connpool"
)

const statusTimeout = time.Second

// WaitUntilReady waits until the replicas of the given member indexes, or of all voters if none is
// given, report that they answer reads and writes. It fails at once if one of them has exited.
func (c *Cluster) WaitUntilReady(ctx context.Context, members ...int) error {
	trust, err := config.LoadTrust(c.Companies[0].TrustPath)
	if err != nil {
		return err
	}
	voters := trust.Members.GetVoters()
	if len(members) == 0 {
		members = voters
	}
	if slices.Max(members) >= min(len(c.Companies), trust.Members.GetMemberCount()) {
		return fmt.Errorf("%w: member index %d is not in both the directory and the member list", ErrInvalidOptions, slices.Max(members))
	}
	operator, err := config.LoadCredential(c.Companies[voters[0]].OperatorPath)
	if err != nil {
		return err
	}
	pool := connpool.NewPool(connpool.Config{ClusterID: trust.ClusterID, Members: trust.Members})
	defer pool.Close()
	session := pool.NewSession(operator)
	for {
		statuses, err := session.GetStatus(ctx, statusTimeout)
		if err != nil {
			return err
		}
		var reasons []error
		for _, member := range members {
			replica := c.Companies[member].Replica
			run := replica.getRun()
			switch status := statuses[member]; {
			case status.Report.GetIsServing():
			case run != nil && !run.isRunning():
				return replica.describeExit(run)
			case status.Err != nil:
				reasons = append(reasons, fmt.Errorf("%s: %w", replica.LogPath, status.Err))
			default:
				reasons = append(reasons, fmt.Errorf("%s: not serving: is_recovering=%t", replica.LogPath, status.Report.IsRecovering))
			}
		}
		if len(reasons) == 0 {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait for the replicas: %w\n%w", ctx.Err(), errors.Join(reasons...))
		case <-time.After(pollInterval):
		}
	}
}
