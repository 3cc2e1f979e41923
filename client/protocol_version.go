package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
)

// requireProtocolVersion returns ErrInvalid if the cluster's protocol version is below minVersion. It precedes the
// requests that replicas of an earlier release would accept with another meaning. A version never falls, so one
// sufficient answer serves all later calls. batchTimeout, if not 0, bounds the read.
func (s *Session) requireProtocolVersion(
	ctx context.Context, subject string, minVersion uint32, batchTimeout time.Duration,
) error {
	if s.client.protocolVersion.Load() >= minVersion {
		return nil
	}
	return s.newGapFinder(batchTimeout).runBatch(ctx, func(ctx context.Context) error {
		answer, err := s.readMembership(ctx)
		if err != nil {
			return err
		}
		version := answer.Result.GetMembership().GetProtocolVersion()
		if version < minVersion {
			return fmt.Errorf("%w: %s %w", ErrInvalid, subject, rules.NewSwitchError(minVersion))
		}
		s.client.protocolVersion.Store(version)
		return nil
	})
}

// explainRefusal adds the command for the switch to writeErr if a quorum has refused the write, and the cluster awaits
// that switch. The outcome stays unknown, because a replica of an earlier release may have forwarded the write.
func (s *Session) explainRefusal(ctx context.Context, writeErr error) error {
	const minVersion = rules.MinServingProtocolVersion
	if errors.Is(writeErr, hostapi.ErrRefused) && errors.Is(s.requireProtocolVersion(ctx, "", minVersion, 0), ErrInvalid) {
		return fmt.Errorf("the write %w: %w", rules.NewSwitchError(minVersion), writeErr)
	}
	return writeErr
}
