package rotator

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rivenmoor/heptad/internal/server/monitoring"
)

const metricPrefix = "heptad_rotator_"

// No metric has a key as its label: the endpoint has no authentication, and there can be many keys.
var (
	credentialsDescription = prometheus.NewDesc(metricPrefix+"credentials", "Configured credentials.", []string{"engine"}, nil)
	overdueDescription     = prometheus.NewDesc(metricPrefix+"overdue_seconds",
		"Longest time for which a rotation has been due, according to this rotator's last reads.", []string{"engine"}, nil)
)

type metrics struct {
	rotations, failures *prometheus.CounterVec
	stepDurations       *prometheus.HistogramVec
}

func newMetrics() *metrics {
	return &metrics{
		rotations: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "rotations_total", Help: "Passwords that this rotator has published.",
		}, []string{"engine"}),
		failures: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "failures_total", Help: "Failed attempts, except those that another rotator has superseded.",
		}, []string{"engine", "step"}),
		stepDurations: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: metricPrefix + "step_duration_seconds", Help: "Time of one step of an attempt, whatever its outcome.",
			Buckets: prometheus.ExponentialBuckets(0.004, 2, 14),
		}, []string{"engine", "step"}),
	}
}

func buildMonitoredProcess(getRotator func() *Rotator) monitoring.Process {
	collectMetrics := func(output chan<- prometheus.Metric) { getRotator().collectMetrics(output) }
	return monitoring.Process{
		Collectors:    []prometheus.Collector{prometheus.CollectorFunc(collectMetrics)},
		CheckLiveness: func(context.Context) error { return nil },
		CheckReadiness: func(ctx context.Context) error {
			if session := getRotator().session; session != nil {
				return session.CheckAdmission(ctx)
			}
			return errors.New("the rotator has not yet checked its configuration against the cluster")
		},
	}
}

func (r *Rotator) collectMetrics(output chan<- prometheus.Metric) {
	counts, overdueSeconds, now := map[string]float64{}, map[string]float64{}, time.Now()
	for _, c := range r.credentials {
		counts[c.Engine]++
		overdueSeconds[c.Engine] = max(overdueSeconds[c.Engine], now.Sub(time.Unix(0, c.dueTimeNs.Load())).Seconds())
	}
	for engineName, count := range counts {
		output <- prometheus.MustNewConstMetric(credentialsDescription, prometheus.GaugeValue, count, engineName)
		output <- prometheus.MustNewConstMetric(overdueDescription, prometheus.GaugeValue, overdueSeconds[engineName], engineName)
		output <- r.metrics.rotations.WithLabelValues(engineName)
	}
	r.metrics.failures.Collect(output)
	r.metrics.stepDurations.Collect(output)
}

// recordDueTime takes the zero time for now, unless the rotation was due before.
func (c *Credential) recordDueTime(dueTime time.Time) {
	if dueTime.IsZero() {
		c.dueTimeNs.Store(min(c.dueTimeNs.Load(), time.Now().UnixNano()))
	} else {
		c.dueTimeNs.Store(dueTime.UnixNano())
	}
}
