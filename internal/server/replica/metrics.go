package replica

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/server/monitoring"
	"github.com/rivenmoor/heptad/internal/wire"
)

const metricPrefix = "heptad_replica_"

// instruments are updated as requests arrive. All other metrics are computed from a status at each scrape.
type instruments struct {
	walSyncDuration prometheus.Histogram
	stageDurations  *prometheus.HistogramVec
	requests        *requestMetrics
}

func newInstruments() instruments {
	return instruments{
		requests: newRequestMetrics(),
		walSyncDuration: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "wal_sync_duration_seconds", Help: "Time to append and sync one batch of WAL records.",
			Buckets: prometheus.ExponentialBuckets(0.000125, 2, 15),
		}),
		stageDurations: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: metricPrefix + "write_stage_duration_seconds", Help: "Time that a block's oldest write spends in a stage.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 12),
		}, []string{"stage"}),
	}
}

func (i instruments) observeStages(durations []node.StageDuration) {
	for _, finished := range durations {
		i.stageDurations.WithLabelValues(string(finished.Stage)).Observe(finished.Duration.Seconds())
	}
}

func (r *replica) buildMonitoredProcess() monitoring.Process {
	return monitoring.Process{
		Collectors: []prometheus.Collector{
			r.monitor.walSyncDuration, r.monitor.stageDurations, r.monitor.requests.durations, statusCollector{r},
		},
		CheckLiveness:  r.checkLiveness,
		CheckReadiness: r.checkReadiness,
	}
}

// statusCollector describes no metric in advance, because a starting replica has only some of them.
type statusCollector struct{ *replica }

func (statusCollector) Describe(chan<- *prometheus.Desc) {}

type metricSink chan<- prometheus.Metric

func (s metricSink) addMetric(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, labels), kind, value)
}

func (s metricSink) addGauge(name, help string, value float64) {
	s.addMetric(prometheus.GaugeValue, name, help, value, nil)
}

func convertFlag(isSet bool) float64 {
	if isSet {
		return 1
	}
	return 0
}

func (c statusCollector) Collect(output chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), monitoring.CheckTimeout)
	defer cancel()
	sink := metricSink(output)
	sink.addGauge("ready", "1 if /readyz passes.", convertFlag(c.checkReadiness(ctx) == nil))
	sink.addGauge("issuer_reachable", "1 if the last call to the issuer succeeded.", convertFlag(c.isIssuerReachable.Load()))
	sink.addGauge("rotation_interval_seconds", "The cluster's key rotation interval.", time.Duration(c.genesis.Message.Parameters.RotationIntervalNs).Seconds())
	sink.addGauge("max_clock_skew_seconds", "The cluster's allowed clock skew.", time.Duration(c.genesis.Message.Parameters.MaxClockSkewNs).Seconds())
	if !c.isRunning.Load() {
		return
	}
	sink.addMetric(prometheus.CounterValue, "reads_total", "Reads evaluated.", float64(c.counters.ReadCount.Load()), nil)
	sink.addMetric(prometheus.CounterValue, "writes_total", "Writes received.", float64(c.counters.WriteCount.Load()), nil)
	sink.addMetric(prometheus.CounterValue, "audit_unexported_bytes_total", "Read records deleted before their export.",
		float64(c.countAuditLossBytes()), nil)
	c.collectQuota(sink)
	c.collectUsage(sink)
	status, err := c.getNodeStatus(ctx)
	if err != nil {
		return
	}
	c.collectProposals(sink, status.Epoch.MemberList)
	report := c.convertStatus(status, time.Now())
	sink.addGauge("epoch", "The epoch that the replica has started.", float64(report.Epoch))
	sink.addGauge("view", "The view that the replica has entered.", float64(report.View))
	sink.addGauge("primary", "1 if the replica is the primary of its view.", convertFlag(status.Primary == c.self))
	sink.addGauge("recovering", "1 during a recovery (C5).", convertFlag(report.IsRecovering))
	sink.addGauge("disk_full", "1 while a write waits for disk space (C6).", convertFlag(report.IsDiskFull))
	c.collectDamage(sink, status.Damage)
	sink.addGauge("committed_sequence", "The last committed block.", float64(report.CommittedSequence))
	sink.addGauge("executed_sequence", "The last executed block.", float64(report.ExecutedSequence))
	sink.addGauge("checkpoint_sequence", "The last durable checkpoint.", float64(report.CheckpointSequence))
	sink.addGauge("lag_blocks", "Blocks that f+1 peers have executed and this replica has not.", float64(computeLag(status)))
	sink.addGauge("voting_peers", "Connected peers that can vote.", float64(countVotingPeers(status)))
	sink.addGauge("quorum_size", "Members in a quorum.", float64(status.Epoch.GetQuorumSize()))
	sink.addGauge("queued_requests", "Writes that wait for a block.", float64(status.QueuedRequestCount))
	sink.addGauge("certificate_expiry_timestamp_seconds", "When the channel or signing certificate expires.", float64(report.CertificateNotAfterNs)/1e9)
	sink.addGauge("alarms", "Alarms in the replica's status.", float64(len(report.Alarms)))
	sink.addGauge("client_connections", "Open client connections.", float64(report.ClientConnectionCount))
	sink.addGauge("sessions", "Open client sessions.", float64(report.SessionCount))
	sink.addMetric(prometheus.CounterValue, "tls_handshakes_total", "Completed TLS handshakes.", float64(report.TlsHandshakeCount), nil)
	for _, counter := range report.Counters {
		sink.addMetric(prometheus.CounterValue, "events_total", "Protocol events, rejections and refusals.", float64(counter.Value), prometheus.Labels{"event": counter.Name})
	}
	for member, entry := range report.Members {
		if !status.Epoch.IsRemoved(member) {
			c.collectMember(sink, member, entry, status.Peers[member])
		}
	}
}

func (c statusCollector) collectDamage(sink metricSink, damage node.DamageStatus) {
	addCounter := func(name, help string, value uint64) {
		sink.addMetric(prometheus.CounterValue, name, help, float64(value), nil)
	}
	isDamaged := damage.IsDamaged() || c.isWALDamaged.Load()
	sink.addGauge("state_damaged", "1 while damage to the state or the WAL is not repaired (C7).", convertFlag(isDamaged))
	counters := c.monitor.copyCounters()
	addCounter("state_damage_total", "Times that the replica has found damage to its data directory.",
		counters["notice."+string(node.NoticeStateDamaged)]+counters[damagedFileCounter])
	addCounter("scrubbed_chunks_total", "Chunks that the scrub has verified.", damage.ScrubbedChunkCount)
	addCounter("scrub_passes_total", "Times that the scrub has reached the last chunk.", damage.ScrubPassCount)
	addCounter("index_repairs_total", "Times that an index file of the state was damaged.", c.countIndexRepairs())
}

func (c statusCollector) collectMember(sink metricSink, member int, entry *wire.MemberReport, peer node.PeerStatus) {
	addGauge := func(name, help string, value float64) {
		sink.addMetric(prometheus.GaugeValue, "member_"+name, help, value, prometheus.Labels{"member": entry.Name})
	}
	addGauge("connected", "1 if the member has a bound channel to this replica.", convertFlag(entry.IsConnected))
	addGauge("key_generation", "The member's key generation.", float64(entry.Keys.GetGeneration()))
	addGauge("key_overdue", "1 if the member's keys are older than two rotation intervals.", convertFlag(entry.IsKeyOverdue))
	addGauge("awaits_key", "1 from the revocation of the member's last key until it installs new ones (M7).",
		convertFlag(entry.Keys.GetAwaitedKey() != nil))
	addGauge("revocation_deferred", "1 if an earlier release deferred the revocation of the member's key.", convertFlag(entry.HasDeferredRevocation))
	addGauge("equivocated", "1 if this replica holds a proof of equivocation against the member.", convertFlag(c.proofs.hasProof(member)))
	addGauge("stripes", "Connections beside the first in this replica's link to the member.", float64(c.links.getStatistics(member).StripeCount))
	if peer.Status != nil {
		offset := time.Unix(0, peer.Status.WallTimeNs).Sub(peer.StatusTime.Add(-peer.RoundTrip / 2))
		addGauge("clock_offset_seconds", "The member's stated time minus this replica's.", offset.Seconds())
		addGauge("round_trip_seconds", "Median round trip time to the member.", peer.RoundTrip.Seconds())
		addGauge("link_delay_seconds", "The round trip to the member above its recent minimum.", peer.LinkDelay.Seconds())
		addGauge("disk_latency_seconds", "The member's stated time for a sync or an execution.", peer.DiskLatency.Seconds())
	}
}
