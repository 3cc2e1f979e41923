package connpool

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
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
			if probe.lastChange != lastSequence {
				spacing = busyProbeSpacing
			}
			answered, settledCount, lastSequence = answered|probe.answered, settledCount+1, probe.lastChange
			for member := range probe.compared.All() {
				if previous, wasCompared := comparedSequences[member]; wasCompared && previous != probe.lastChange {
					comparedTwice.Add(member)
				}
				comparedSequences[member] = probe.lastChange
			}
			if answered == comparedTwice || comparedTwice != 0 && settledCount >= maxSettledProbeCount {
				return nil
			}
		case !errors.Is(err, hostapi.ErrProbeUnsettled):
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
	return fmt.Errorf("%w: %w (%s)", ErrNoQuorum, DescribeContextEnd(ctx), s.pool.driver.describeMembers())
}

// runProbe returns hostapi.ErrProbeUnsettled if ctx ends.
func (s *Session) runProbe(ctx context.Context) (probeResult, error) {
	probe, err := s.pool.driver.probe(ctx, s)
	if errors.Is(err, hostapi.ErrHistoryChanged) {
		return probe, fmt.Errorf("%w: %w", ErrNoQuorum, err)
	}
	if err != nil {
		return probe, err
	}
	result, err := wire.DecodeQueryResult(probe.encoded)
	if result.GetCode() == wire.Code_CODE_NOT_ADMITTED {
		err = hostapi.ErrNotAdmitted
	}
	return probe, err
}
