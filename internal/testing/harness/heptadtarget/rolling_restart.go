package heptadtarget

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/client"
)

func (s *system) RestartGracefully(ctx context.Context, replica int) error {
	company := s.cluster.Companies[replica]
	if err := s.waitForStatus(ctx, func(status *client.ClusterStatus) error { return status.CheckSafeToStop(company.Name, 0) }); err != nil {
		return fmt.Errorf("wait until it is safe to stop: %w", err)
	}
	stopTime := time.Now()
	company.Replica.Stop()
	startTime := time.Now()
	if err := company.Replica.Start(); err != nil {
		return err
	}
	if err := s.WaitUntilHealthy(ctx, []int{replica}); err != nil {
		return fmt.Errorf("wait until it is healthy: %w", err)
	}
	s.Log.Printf("%s stopped in %s and was healthy %s later", company.Replica.Name, startTime.Sub(stopTime).Round(time.Millisecond), time.Since(startTime).Round(time.Millisecond))
	return nil
}

func (s *system) WaitUntilHealthy(ctx context.Context, replicas []int) error {
	return s.waitForStatus(ctx, func(status *client.ClusterStatus) (err error) {
		for _, replica := range replicas {
			member := &status.Members[replica]
			if err = errors.Join(err, member.CheckHealthy()); member.IsRecovering || member.IsFetchingSnapshot {
				err = errors.Join(err, errors.New("recovering"))
			}
		}
		return err
	})
}

func (s *system) waitForStatus(ctx context.Context, check func(*client.ClusterStatus) error) error {
	for ; ; time.Sleep(pollInterval) {
		status, err := s.readStatus(ctx)
		if err == nil {
			err = check(&status)
		}
		if err == nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
	}
}
