package monitoring

import "github.com/prometheus/client_golang/prometheus"

// NewRequestDurations returns the histogram heptad_PROCESS_request_duration_seconds, whose counts are also the numbers
// of requests and errors. Its buckets include the deadlines of a read, a write and a first secret.
func NewRequestDurations(process, help string, labelNames ...string) *prometheus.HistogramVec {
	return prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "heptad_" + process + "_request_duration_seconds", Help: help,
		Buckets: []float64{0.001, 0.0025, 0.01, 0.025, 0.05, 0.1, 0.15, 0.3, 1, 3, 10},
	}, labelNames)
}
