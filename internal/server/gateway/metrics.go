package gateway

import (
	"context"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rivenmoor/heptad/internal/core/assembler"
	"github.com/rivenmoor/heptad/internal/network/gatewayloop"
	"github.com/rivenmoor/heptad/internal/server/monitoring"
)

const metricPrefix = "heptad_gateway_"

var memberLinkedDescription = prometheus.NewDesc(
	metricPrefix+"member_linked", "1 if the gateway has a link to this voter.", []string{"member"}, nil)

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

func newQuorumWaits() prometheus.Histogram {
	return prometheus.NewHistogram(prometheus.HistogramOpts{
		Name:    metricPrefix + "quorum_wait_seconds",
		Help:    "Time from the first reply to a request until the reply that completes its quorum.",
		Buckets: prometheus.ExponentialBuckets(250e-6, 2, 15),
	})
}

func (s *server) buildMonitoredProcess() monitoring.Process {
	return monitoring.Process{
		Collectors: []prometheus.Collector{
			prometheus.CollectorFunc(s.collectMetrics), s.handshakeDurations, s.quorumWaits,
		},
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
	writer, members, statistics := metricWriter(metrics), s.files.members.Load(), s.network.GetStatistics()
	emitLoopMetrics(writer, statistics)
	writer.emitGauge("waiting_hosts", "New hosts that wait for admission.", int64(s.hosts.CountQueued()))
	writer.emitGauge("member_list_version", "Version of the member list in use.", int64(members.Version))
	writer.emitGauge("certificate_expiry_timestamp_seconds", "When the credential expires.",
		s.files.identity.Load().notAfter.Unix())
	writer.emitCounter("handshakes_total", "Completed TLS handshakes with hosts.", s.handshakeCount.Load())
	writer.emitCounter("failed_handshakes_total", "Failed TLS handshakes with hosts.", s.failedHandshakeCount.Load())
	for _, voter := range members.GetVoters() {
		value := 0.0
		if statistics.LinkedMembers.Has(voter) {
			value = 1
		}
		metrics <- prometheus.MustNewConstMetric(
			memberLinkedDescription, prometheus.GaugeValue, value, members.Members[voter].Name)
	}
}

func emitLoopMetrics(metrics metricWriter, statistics gatewayloop.Statistics) {
	metrics.emitGauge("hosts", "Connected hosts.", int64(statistics.HostCount))
	metrics.emitGauge("open_requests", "Requests that wait for admission or for answers.",
		int64(statistics.OpenRequestCount))
	metrics.emitGauge("loops", "Event loops, each with its own links.", int64(statistics.ShardCount))
	metrics.emitMetric(prometheus.CounterValue, "loop_busy_seconds_total", "Time in which the event loops have worked.",
		statistics.BusyDuration.Seconds())
	metrics.emitCounter("loop_turns_total", "Turns of the event loops.", statistics.TurnCount)
	metrics.emitCounter("request_packets_total", "Requests from hosts.", statistics.RequestCount)
	metrics.emitCounter("reply_packets_total", "Batches of replies to hosts.", statistics.ReplyCount)
	metrics.emitCounter("refused_requests_total", "Requests that an overload has kept from the replicas.",
		statistics.RefusedCount)
	metrics.emitCounter("failed_requests_total", "Other requests that have ended without a quorum.",
		statistics.FailedCount)
	metrics.emitCounter("rows_total", "Rows sent to replicas.", statistics.RowCount)
	metrics.emitCounter("later_round_rows_total", "Rows that have asked a replica again.", statistics.LaterRoundCount)
	metrics.emitCounter("dropped_notices_total", "Notices beyond a replica's allowance.", statistics.DroppedNoticeCount)
	for index, name := range assembler.QueueNames {
		if name != "" {
			metrics.emitQueueCounters(name, statistics.Queues[index])
		}
	}
}

func (w metricWriter) emitQueueCounters(queueName string, statistics assembler.QueueStatistics) {
	emitCounter := func(name, help string, value float64) {
		description := prometheus.NewDesc(metricPrefix+name, help, []string{"queue"}, nil)
		w <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, value, queueName)
	}
	emitCounter("queued_requests_total", "Requests that have waited for admission.", float64(statistics.RequestCount))
	emitCounter("queue_wait_seconds_total", "The sum of those waits.", statistics.WaitDuration.Seconds())
	emitCounter("queue_refusals_total", "Waits that have ended with a refusal.", float64(statistics.RefusedCount))
}
