package agent

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/monitoring"
)

// memberCheckInterval leaves time for a scrape and a rule evaluation within 30 s of a member's first lie.
const memberCheckInterval = 10 * time.Second

// No label names a workload, a key or a token.
var (
	falseAnswersMetric = prometheus.NewDesc("heptad_agent_member_false_answers_total",
		"Answers that no correct replica gives: outvoted by a quorum's for the same state, or with a forged digest, proof or signature.", []string{"member", "kind"}, nil)
	lateAnswersMetric = prometheus.NewDesc("heptad_agent_member_late_answers_total",
		"Periodic checks that the member refused, or left unanswered beyond their timeout.",
		[]string{"member"}, nil)
	lastCheckMetric = prometheus.NewDesc("heptad_agent_last_member_check_timestamp_seconds",
		"When the agent last compared all members' answers, or 0.", nil, nil)
	overdueLeasesMetric = prometheus.NewDesc("heptad_agent_overdue_leases",
		"Database leases that have ended, and whose users are not yet dropped.", nil, nil)
)

// startMonitoring uses a listener of its own, so that a scraper on another host cannot reach the Vault API.
func (a *Agent) startMonitoring() (stop func(), err error) {
	if address := a.config.MetricsAddress; address != "" {
		if err := config.CheckAddress(address); err != nil {
			return nil, fmt.Errorf("%w: metrics address: %w", config.ErrInvalid, err)
		}
	}
	a.requestDurations = monitoring.NewRequestDurations("agent", "Time to answer a request, by HTTP method and status code.", "method", "code")
	return monitoring.Start(config.Monitoring{MetricsAddress: a.config.MetricsAddress}, monitoring.Process{
		Collectors:    []prometheus.Collector{prometheus.CollectorFunc(a.collectMetrics), a.requestDurations},
		CheckLiveness: func(context.Context) error { return nil },
		CheckReadiness: func(context.Context) error {
			if a.checkHealth() != nil { // The cause can name a workload, so only the log has it.
				return errors.New("the agent cannot read from a quorum")
			}
			return nil
		},
	}, a.logger)
}

// buildHandler returns handleRequest, timed if the agent serves metrics. The duration of a WebSocket is no latency.
func (a *Agent) buildHandler() http.HandlerFunc {
	if a.config.MetricsAddress == "" {
		return a.handleRequest
	}
	handleTimedRequest := promhttp.InstrumentHandlerDuration(a.requestDurations, http.HandlerFunc(a.handleRequest))
	return func(writer http.ResponseWriter, request *http.Request) {
		if strings.EqualFold(request.Header.Get("Upgrade"), "websocket") {
			a.handleRequest(writer, request)
		} else {
			handleTimedRequest(writer, request)
		}
	}
}

func (a *Agent) collectMetrics(metrics chan<- prometheus.Metric) {
	for _, member := range a.host.GetMemberCounters() {
		metrics <- prometheus.MustNewConstMetric(falseAnswersMetric, prometheus.CounterValue, float64(member.OutvotedCount), member.Name, "outvoted")
		metrics <- prometheus.MustNewConstMetric(falseAnswersMetric, prometheus.CounterValue, float64(member.ForgedCount), member.Name, "forged")
		metrics <- prometheus.MustNewConstMetric(lateAnswersMetric, prometheus.CounterValue, float64(member.LateCount), member.Name)
	}
	metrics <- prometheus.MustNewConstMetric(overdueLeasesMetric, prometheus.GaugeValue,
		float64(a.leaseReapers.countOverdue()))
	metrics <- prometheus.MustNewConstMetric(lastCheckMetric, prometheus.GaugeValue, time.Duration(a.lastCheckTimeNs.Load()).Seconds())
}

// runMemberChecks lets an idle agent find a lying member too. It logs each one that has lied since the last check.
func (a *Agent) runMemberChecks(ctx context.Context) {
	ticker := time.NewTicker(memberCheckInterval)
	defer ticker.Stop()
	loggedCounts := map[string]uint64{}
	for {
		if session := a.findAnySession(); session != nil {
			if err := session.CheckMembers(ctx); err != nil {
				a.logger.Debug("cannot compare the members' answers", "error", err)
			} else {
				a.lastCheckTimeNs.Store(time.Now().UnixNano())
			}
		}
		for _, member := range a.host.GetMemberCounters() {
			if count := member.OutvotedCount + member.ForgedCount; count > loggedCounts[member.Name] {
				loggedCounts[member.Name] = count
				a.logger.Error("a member has given false answers", "member", member.Name, "outvoted_count", member.OutvotedCount, "forged_count", member.ForgedCount)
			}
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}
