package replica

import (
	"context"
	"errors"
	"time"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	positionReportInterval = 100 * time.Millisecond
	// issuerProbeInterval keeps the issuer's health known while the position does not change.
	issuerProbeInterval = time.Second
	// After positionAlarmDelay without an acknowledgment, only the peers could reveal a rollback (C3).
	positionAlarmDelay = 5 * time.Second
)

// fetchPosition sets r.issuerPosition once at least one issuer has answered (C3). It fails only when ctx ends.
func (r *replica) fetchPosition(ctx context.Context) (hasPosition bool) {
	const failureMessage = "waiting for the issuer, which must confirm that this disk is current"
	return r.retryUntilSuccess(ctx, failureMessage, func(ctx context.Context) error {
		position, err := r.getPosition(ctx)
		isIncomplete := errors.Is(err, issuerapi.ErrPositionIncomplete)
		if err != nil && !isIncomplete {
			return err
		}
		r.issuerPosition.Store(&issuerPosition{Position: position, isIncomplete: isIncomplete})
		return nil
	})
}

func (r *replica) getPosition(ctx context.Context) (node.Position, error) {
	stored, err := r.positionQuery.GetPosition(ctx, r.enrollment)
	return node.Position{KeyGeneration: stored.GetKeyGeneration(), RecordIndex: stored.GetRecordIndex()}, err
}

// waitForAllIssuers asks for the position until every issuer answers, or until new keys have ended the recovery.
func (r *replica) waitForAllIssuers(ctx context.Context) {
	for retry.SleepFor(ctx, retryDelay) && r.position.Load() == nil {
		position, err := r.getPosition(ctx)
		if err == nil {
			r.issuerPosition.Store(&issuerPosition{Position: position})
			r.inbox.pushLocal(node.AllIssuersAnswered{Position: position})
			return
		}
		r.monitor.logWarning("the replica votes once a quorum of other members has ordered new keys for it, or all issuers confirm its disk; start them, or remove them from issuer_address", "error", err)
	}
}

// reportPositions keeps the issuer's position current. Nothing waits for it.
func (r *replica) reportPositions(ctx context.Context) {
	var reported node.Position
	var reportTime time.Time
	for retry.SleepFor(ctx, positionReportInterval) {
		if position := r.position.Load(); (position == nil || *position == reported) && time.Since(reportTime) < issuerProbeInterval {
			continue
		}
		r.unacknowledgedSince.Store(new(time.Now()))
		r.retryUntilSuccess(ctx, "cannot report the WAL position to the issuer", func(ctx context.Context) error {
			if position := r.position.Load(); position != nil {
				reported = *position
			}
			_, err := r.issuer.ReportPosition(ctx, r.enrollment, &wire.WalPosition{KeyGeneration: reported.KeyGeneration, RecordIndex: reported.RecordIndex})
			return err
		})
		r.unacknowledgedSince.Store(nil)
		reportTime = time.Now()
	}
}

// isPositionUnacknowledged reports whether no issuer has stored the latest report within positionAlarmDelay.
func (r *replica) isPositionUnacknowledged() bool {
	since := r.unacknowledgedSince.Load()
	return since != nil && time.Since(*since) > positionAlarmDelay
}
