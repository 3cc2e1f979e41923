package issuer

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rivenmoor/heptad/internal/server/monitoring"
	"github.com/rivenmoor/heptad/internal/wire"
)

const metricPrefix = "heptad_issuer_"

// callMetrics has labels from the enumerations of the wire format only, which bounds its size.
type callMetrics struct {
	counts    *prometheus.CounterVec
	durations *prometheus.HistogramVec
}

func newCallMetrics() callMetrics {
	return callMetrics{
		counts: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "calls_total", Help: "Calls by kind and outcome. A batch has the outcome of its first failed entry.",
		}, []string{"call", "outcome"}),
		durations: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: metricPrefix + "call_duration_seconds", Help: "Time to answer a call.", Buckets: prometheus.ExponentialBuckets(0.00025, 4, 9),
		}, []string{"call"}),
	}
}

func (m callMetrics) recordCall(kind string, failure *wire.IssuerFailure, duration time.Duration) {
	kind, outcome := cmp.Or(kind, "unknown"), "ok"
	if failure != nil {
		outcome = strings.ToLower(strings.TrimPrefix(failure.Reason.String(), "REASON_"))
	}
	m.counts.WithLabelValues(kind, outcome).Inc()
	m.durations.WithLabelValues(kind).Observe(duration.Seconds())
}

func getCallKind(call *wire.IssuerCall) string {
	message := call.ProtoReflect()
	if field := message.WhichOneof(message.Descriptor().Oneofs().ByName("kind")); field != nil {
		return string(field.Name())
	}
	return ""
}

// buildMonitoredProcess keeps the issuer ready while the cluster does not answer, because the replica needs its
// issuer most then.
func (s *service) buildMonitoredProcess() monitoring.Process {
	newGauge := func(name, help string, getValue func() float64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, getValue)
	}
	return monitoring.Process{
		Collectors: []prometheus.Collector{
			s.metrics.counts, s.metrics.durations,
			newGauge("escrow_pending_requests", "Escrow requests that await a decision.",
				func() float64 { return float64(s.getEscrowSummary().PendingCount) }),
			newGauge("escrow_unanswered_requests", "Pending escrow requests that lack this company's vote.",
				func() float64 { return float64(s.getEscrowSummary().AwaitingVoteCount) }),
			newGauge("escrow_weakened_secrets", "Escrowed secrets with a lost share, or one of a removed company.",
				func() float64 { return float64(s.getEscrowSummary().WeakenedCount) }),
			newGauge("connections", "Open connections.", func() float64 { return float64(s.connections.countEntries()) }),
			newGauge("waiting_logins", "Logins that wait for admission.", func() float64 { return float64(s.loginStarts.CountWaiters()) }),
			newGauge("authority_expiry_timestamp_seconds", "When the CA or the enrollment certificate expires.", func() float64 { return float64(s.longLivedNotAfter.Unix()) }),
		},
		// The issuer exits on any failure that it cannot repair, so answering shows that it is alive.
		CheckLiveness: func(context.Context) error { return nil },
		CheckReadiness: func(context.Context) error {
			if time.Now().After(s.longLivedNotAfter) {
				return errors.New("the certificate in authority_file or enrollment_certificate_file has expired")
			}
			if s.isRootReplaced.Load() {
				return errReplacedRoot
			}
			if s.isRevoked.Load() {
				return errRevokedIssuer
			}
			if s.isStarting.Load() {
				return errors.New("the first check of the key in wrapping_key_file is in progress")
			}
			if err := s.wrappingKeyErr.Load(); err != nil {
				return *err
			}
			return nil
		},
	}
}
