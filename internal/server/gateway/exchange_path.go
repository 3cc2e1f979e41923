package gateway

import (
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rivenmoor/heptad/internal/core/assembler"
	"github.com/rivenmoor/heptad/internal/network/acceptor"
	"github.com/rivenmoor/heptad/internal/network/gatewaylink"
	"github.com/rivenmoor/heptad/internal/network/gatewayloop"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
)

// exchangePath is the requestPath that assembles quorums.
type exchangePath struct {
	*gatewayloop.Gateway
	quorumWaits prometheus.Histogram
}

func newExchangePath(links gatewaylink.Config, wrapSink gatewayloop.SinkWrapper) (requestPath, error) {
	quorumWaits := prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: quorumWaitName, Help: quorumWaitHelp, Buckets: prometheus.ExponentialBuckets(250e-6, 2, 15),
	})
	gateway, err := gatewayloop.New(gatewayloop.Config{
		Config: links, CoreCount: runtime.GOMAXPROCS(0), WrapSink: wrapSink,
		ObserveQuorumWait: func(wait time.Duration) { quorumWaits.Observe(wait.Seconds()) },
	})
	return exchangePath{gateway, quorumWaits}, err
}

func (p exchangePath) serveHost(conn *transport.Conn, accepted *acceptor.Conn) {
	p.AdoptHost(conn, accepted, func() {})
}

func (p exchangePath) getLinkedMembers() quorum.MemberSet { return p.GetStatistics().LinkedMembers }

func (p exchangePath) collectMetrics(metrics metricWriter) {
	statistics := p.GetStatistics()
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
	metrics <- p.quorumWaits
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
