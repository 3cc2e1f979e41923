package connpool

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// idleProbeSpacing follows a probe that found no new block, so an idle or stalled cluster gets few of them.
	busyProbeSpacing = 30 * time.Millisecond
	idleProbeSpacing = 250 * time.Millisecond
	// maxSettledProbeCount ends a check in which a lagging member is never at the quorum's sequence number.
	maxSettledProbeCount = 10
)

// CheckMembers probes until each answering member was compared with a quorum in two states, because a
// repeated answer is right in one of them. It returns ErrNoQuorum if no probe has settled when ctx ends.
func (s *Session) CheckMembers(ctx context.Context) error {
	var answered, comparedTwice quorum.MemberSet
	comparedSequences, settledCount, lastSequence := map[int]uint64{}, 0, uint64(0)
	for ctx.Err() == nil {
		spacing := idleProbeSpacing
		probe, err := s.runProbe(ctx)
		switch {
		case err == nil:
			if probe.LastChange != lastSequence {
				spacing = busyProbeSpacing
			}
			answered, settledCount, lastSequence = answered|probe.Answered, settledCount+1, probe.LastChange
			for member := range probe.Compared.All() {
				if previous, wasCompared := comparedSequences[member]; wasCompared && previous != probe.LastChange {
					comparedTwice.Add(member)
				}
				comparedSequences[member] = probe.LastChange
			}
			if answered == comparedTwice || comparedTwice != 0 && settledCount >= maxSettledProbeCount {
				return nil
			}
		case !errors.Is(err, clientcore.ErrProbeUnsettled):
			return err
		}
		select {
		case <-time.After(spacing):
		case <-ctx.Done():
		}
	}
	if settledCount > 0 {
		return nil
	}
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	return fmt.Errorf("%w: %w (%s)", ErrNoQuorum, DescribeContextEnd(ctx), s.pool.host.DescribeMembers())
}

// runProbe returns clientcore.ErrProbeUnsettled if ctx ends.
func (s *Session) runProbe(ctx context.Context) (*clientcore.Probe, error) {
	probe := &clientcore.Probe{}
	err := s.runOperation(ctx, &probe.Operation, func(now time.Time) { s.pool.host.StartProbe(now, s.core, probe) }, func() error {
		s.pool.host.Cancel(&probe.Operation)
		return clientcore.ErrProbeUnsettled
	})
	if errors.Is(err, clientcore.ErrHistoryChanged) {
		return nil, fmt.Errorf("%w: %w", ErrNoQuorum, err)
	}
	if err != nil {
		return nil, err
	}
	result, err := wire.DecodeQueryResult(probe.Result)
	if result.GetCode() == wire.Code_CODE_NOT_ADMITTED {
		err = clientcore.ErrNotAdmitted
	}
	return probe, err
}
