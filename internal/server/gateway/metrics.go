package gateway

import (
	"context"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rivenmoor/heptad/internal/server/monitoring"
)

const metricPrefix = "heptad_gateway_"

var memberLinkedDescription = prometheus.NewDesc(
	metricPrefix+"member_linked", "1 if the gateway has a link to this voter.", []string{"member"}, nil)

const (
	quorumWaitName = metricPrefix + "quorum_wait_seconds"
	quorumWaitHelp = "Time from the first reply to a request until the reply that completes its quorum."
)

// metricWriter emits the metrics of one scrape that have no labels. Their names get metricPrefix.
type metricWriter chan<- prometheus.Metric

func (w metricWriter) emitMetric(kind prometheus.ValueType, name, help string, value float64) {
	w <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, nil), kind, value)
}

func (w metricWriter) emitGauge(name, help string, value int64) {
	w.emitMetric(prometheus.GaugeValue, name, help, float64(value))
}

func (w metricWriter) emitCounter(name, help string, value uint64) {
	w.emitMetric(prometheus.CounterValue, name, help, float64(value))
}

func newHandshakeDurations() prometheus.Histogram {
	return prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: metricPrefix + "handshake_duration_seconds", Help: "Time of a completed TLS handshake with a host.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
	})
}

func (s *server) buildMonitoredProcess() monitoring.Process {
	return monitoring.Process{
		Collectors:     []prometheus.Collector{prometheus.CollectorFunc(s.collectMetrics), s.handshakeDurations},
		CheckLiveness:  func(context.Context) error { return nil },
		CheckReadiness: s.checkReadiness,
	}
}

// checkReadiness requires links to a quorum of voters.
func (s *server) checkReadiness(context.Context) error {
	members, linked := s.files.members.Load(), s.network.getLinkedMembers()
	var unlinkedNames []string
	for _, voter := range members.GetVoters() {
		if !linked.Has(voter) {
			unlinkedNames = append(unlinkedNames, members.Members[voter].Name)
		}
	}
	if linkCount := members.GetVoterCount() - len(unlinkedNames); linkCount < members.GetQuorumSize() {
		return fmt.Errorf("%d links, expected at least %d; no link to %v", linkCount, members.GetQuorumSize(), unlinkedNames)
	}
	return nil
}

func (s *server) collectMetrics(metrics chan<- prometheus.Metric) {
	writer, members, linked := metricWriter(metrics), s.files.members.Load(), s.network.getLinkedMembers()
	s.network.collectMetrics(writer)
	writer.emitGauge("waiting_hosts", "New hosts that wait for admission.", int64(s.hosts.CountQueued()))
	writer.emitGauge("member_list_version", "Version of the member list in use.", int64(members.Version))
	writer.emitGauge("certificate_expiry_timestamp_seconds", "When the credential expires.",
		s.files.identity.Load().notAfter.Unix())
	writer.emitCounter("handshakes_total", "Completed TLS handshakes with hosts.", s.handshakeCount.Load())
	writer.emitCounter("failed_handshakes_total", "Failed TLS handshakes with hosts.", s.failedHandshakeCount.Load())
	for _, voter := range members.GetVoters() {
		value := 0.0
		if linked.Has(voter) {
			value = 1
		}
		metrics <- prometheus.MustNewConstMetric(
			memberLinkedDescription, prometheus.GaugeValue, value, members.Members[voter].Name)
	}
}
