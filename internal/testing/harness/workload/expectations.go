package workload

import (
	"errors"
	"fmt"
	"time"
)

// maxOutstandingCount bounds the goroutines of a closed loop.
const maxOutstandingCount = 100_000

// Saturation describes closed loops with the first phase's requests, which precede the phases. The rate
// of each phase is then a multiple of their highest throughput.
type Saturation struct {
	Duration Duration `json:"duration"`
	// EstimatedRate sizes the first loop's schedule. A loop that exhausts its schedule is repeated.
	EstimatedRate     float64 `json:"estimated_rate"`
	OutstandingCounts []int   `json:"outstanding_counts"`
}

// Expectations holds the bounds on a whole run. The report has a verdict for each one that is set.
type Expectations struct {
	FleetExpectations
	MinViewChangeCount *float64 `json:"min_view_change_count"`
	MaxViewChangeCount *float64 `json:"max_view_change_count"`
	// MaxRevocationMs applies to the revocation that ends each flood.
	MaxRevocationMs   *float64 `json:"max_revocation_ms"`
	MaxRewriteSeconds *float64 `json:"max_rewrite_seconds"`
	// MinRewriteOnTimeShare applies to the scheduled requests while the rewrite lasts.
	MinRewriteOnTimeShare *float64 `json:"min_rewrite_on_time_share"`
}

// PhaseExpectations holds the bounds on one phase. A share applies to its reads and to its writes.
type PhaseExpectations struct {
	FleetExpectations
	// MinSaturationShare bounds the rate of answers within 500 ms, relative to that class's saturation rate.
	MinSaturationShare *float64 `json:"min_saturation_share"`
	MinOnTimeShare     *float64 `json:"min_on_time_share"`
	MaxErrorCount      *float64 `json:"max_error_count"`
	MaxReadP99Ms       *float64 `json:"max_read_p99_ms"`
	MaxWriteP99Ms      *float64 `json:"max_write_p99_ms"`
}

func (s *Saturation) validate() error {
	if s == nil {
		return nil
	}
	errs := []error{
		checkRange("saturation.duration", s.Duration.Duration, time.Millisecond, time.Hour),
		checkRange("saturation.estimated_rate", s.EstimatedRate, 1, maxOperationCount),
		checkRange("the length of saturation.outstanding_counts", len(s.OutstandingCounts), 1, maxPhaseCount),
	}
	for index, count := range s.OutstandingCounts {
		errs = append(errs, checkRange(fmt.Sprintf("saturation.outstanding_counts[%d]", index), count, 1, maxOutstandingCount))
	}
	return getFirstError(errs...)
}

// validateExpectations rejects a bound on something that the run does not measure.
func (w *Workload) validateExpectations() error {
	for index, phase := range w.Phases {
		if phase.Expect.MinSaturationShare != nil && w.Saturation == nil {
			return fmt.Errorf("phases[%d]: expect.min_saturation_share requires saturation", index)
		}
	}
	switch {
	case w.IsSoak && (w.Saturation != nil || w.RewriteWorkerCount > 0):
		return errors.New("is_soak excludes saturation and rewrite_worker_count")
	case w.Saturation != nil && w.RewriteWorkerCount > 0:
		return errors.New("saturation excludes rewrite_worker_count")
	case w.Expect.MaxRevocationMs != nil && !w.HasAction(ClientFlood):
		return fmt.Errorf("expect.max_revocation_ms requires a fault with the action %q", ClientFlood)
	case (w.Expect.MaxRewriteSeconds != nil || w.Expect.MinRewriteOnTimeShare != nil) && w.RewriteWorkerCount == 0:
		return errors.New("expect.max_rewrite_seconds and expect.min_rewrite_on_time_share require rewrite_worker_count")
	}
	return getFirstError(w.Saturation.validate(), checkRange("rewrite_worker_count", w.RewriteWorkerCount, 0, maxOutstandingCount))
}

// BuildSaturationPhase returns the phase that the closed loops of w.Saturation repeat.
func (w *Workload) BuildSaturationPhase() Phase {
	phase := w.Phases[0]
	phase.Duration, phase.Rate, phase.EndRate = w.Saturation.Duration, w.Saturation.EstimatedRate, new(w.Saturation.EstimatedRate)
	phase.WatcherCount = 0
	return phase
}

// GetReadShare returns the fraction of the requests that are reads.
func (m Mix) GetReadShare() float64 {
	return (m.Get + m.List) / (m.Get + m.List + m.Put + m.CAS + m.Delete + m.Txn)
}
