package replica

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/server/monitoring"
	"github.com/rivenmoor/heptad/internal/wire"
)

type requestMetrics struct {
	durations *prometheus.HistogramVec
	// answeredReads and answeredWrites spare an answer the lookup of its labels. They are laid out by member.
	answeredReads, answeredWrites [wire.MaxMemberCount]atomic.Pointer[prometheus.Observer]
}

func newRequestMetrics() *requestMetrics {
	return &requestMetrics{durations: monitoring.NewRequestDurations("replica",
		"Time that a frame of reads or writes waits for its reply, by the sender's company.", "company", "kind", "outcome")}
}

func (m *requestMetrics) observeFrame(members *membership.MemberList, frame service.FinishedRequest) {
	if frame.Member >= members.GetMemberCount() {
		return
	}
	kind, answered := "read", &m.answeredReads[frame.Member]
	if frame.IsWrite {
		kind, answered = "write", &m.answeredWrites[frame.Member]
	}
	company, seconds := members.Members[frame.Member].Name, max(frame.Duration, 0).Seconds()
	if frame.Refusal != 0 {
		outcome := strings.ToLower(strings.TrimPrefix(frame.Refusal.String(), "REFUSAL_REASON_"))
		m.durations.WithLabelValues(company, kind, outcome).Observe(seconds)
		return
	}
	if answered.Load() == nil {
		answered.Store(new(m.durations.WithLabelValues(company, kind, "ok")))
	}
	(*answered.Load()).Observe(seconds)
}

func (r *replica) observeFrame(frame service.FinishedRequest) {
	r.monitor.requests.observeFrame(r.node.GetServingState().Members, frame)
}

// collectUsage reports each company of the member list, which bounds the label's values.
func (c statusCollector) collectUsage(sink metricSink) {
	for company, member := range c.node.GetServingState().Members.Members {
		addBytes := func(direction string, byteCount uint64) {
			sink.addMetric(prometheus.CounterValue, "company_bytes_total", "Bytes on the links of a company's gateways.",
				float64(byteCount), prometheus.Labels{"company": member.Name, "direction": direction})
		}
		addWork := func(executor string, duration time.Duration) {
			sink.addMetric(prometheus.CounterValue, "company_work_seconds_total", "Time spent on a company's requests.",
				duration.Seconds(), prometheus.Labels{"company": member.Name, "executor": executor})
		}
		usage := c.path.GetUsage(company)
		addBytes("received", usage.ReceivedBytes)
		addBytes("sent", usage.SentBytes)
		addWork("loop", usage.LoopTime)
		addWork("worker", usage.WorkerTime)
	}
}

// collectQuota reports only this replica's company, as a quota query does.
func (c statusCollector) collectQuota(sink metricSink) {
	query := &wire.Query{Kind: &wire.Query_Quota{Quota: &wire.QuotaQuery{}}}
	result, err := service.ReadLocally(c.node, &membership.Identity{Member: c.self}, query)
	usage := result.GetQuota()
	if err != nil || usage == nil { // The replica does not serve.
		return
	}
	addResource := func(resource string, used, limit float64) {
		labels := prometheus.Labels{"resource": resource}
		sink.addMetric(prometheus.GaugeValue, "quota_used", "Usage of this company's quota.", used, labels)
		sink.addMetric(prometheus.GaugeValue, "quota_limit", "This company's quota.", limit, labels)
	}
	addResource("bytes", float64(usage.ByteCount), float64(usage.Quota.GetMaxBytes()))
	addResource("keys", float64(usage.KeyCount), float64(usage.Quota.GetMaxKeys()))
	addResource("revocation_bytes", float64(usage.RevocationByteCount), float64(usage.MaxRevocationBytes))
}
