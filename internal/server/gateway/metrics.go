package gateway

import (
	"context"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rivenmoor/heptad/internal/core/gateway"
	"github.com/rivenmoor/heptad/internal/server/monitoring"
)

const metricPrefix = "heptad_gateway_"

var memberLinkedDescription = prometheus.NewDesc(
	metricPrefix+"member_linked", "1 if the gateway has a link to this voter.", []string{"member"}, nil)

var quorumWaitDescription = prometheus.NewDesc(metricPrefix+"quorum_wait_seconds",
	"Time from the first reply to a request until the reply that completes its quorum.", nil, nil)

func convertQuorumWaits(waits gateway.WaitHistogram) prometheus.Metric {
	buckets, totalCount := map[float64]uint64{}, uint64(0)
	for index, count := range waits.Counts {
		totalCount += count
		if index < len(waits.Counts)-1 {
			buckets[(gateway.FirstWaitBound << index).Seconds()] = totalCount
		}
	}
	return prometheus.MustNewConstHistogram(quorumWaitDescription, totalCount, float64(waits.SumUs)/1e6, buckets)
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
	members, linked := s.files.members.Load(), s.network.GetStatistics().LinkedMembers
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
	statistics, members := s.network.GetStatistics(), s.files.members.Load()
	emitMetric := func(kind prometheus.ValueType, name, help string, value float64) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, nil), kind, value)
	}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	emitMetric(gauge, "hosts", "Connected hosts.", float64(statistics.HostCount))
	emitMetric(gauge, "waiting_hosts", "New hosts that wait for admission.", float64(s.hosts.CountQueued()))
	emitMetric(gauge, "routes", "Channels between a host and a replica that use this gateway.", float64(statistics.RouteCount))
	emitMetric(gauge, "member_list_version", "Version of the member list in use.", float64(members.Version))
	emitMetric(gauge, "certificate_expiry_timestamp_seconds", "When the credential expires.", float64(s.files.identity.Load().notAfter.Unix()))
	emitMetric(counter, "request_packets_total", "Packets from hosts to replicas.", float64(statistics.RequestPacketCount))
	emitMetric(counter, "reply_packets_total", "Packets from replicas to hosts.", float64(statistics.ReplyPacketCount))
	emitMetric(counter, "handshakes_total", "Completed TLS handshakes with hosts.", float64(s.handshakeCount.Load()))
	emitMetric(counter, "failed_handshakes_total", "Failed TLS handshakes with hosts.", float64(s.failedHandshakeCount.Load()))
	metrics <- convertQuorumWaits(statistics.QuorumWaits)
	for _, voter := range members.GetVoters() {
		value := 0.0
		if statistics.LinkedMembers.Has(voter) {
			value = 1
		}
		metrics <- prometheus.MustNewConstMetric(memberLinkedDescription, gauge, value, members.Members[voter].Name)
	}
}
