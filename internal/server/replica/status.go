package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/base/buildinfo"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxStatusAge bounds how often clients can interrupt the node loop for a status.
const maxStatusAge = 5 * time.Millisecond

type statusCache struct {
	mutex     sync.Mutex
	status    node.Status
	fetchTime time.Time
}

func (r *replica) getNodeStatus(ctx context.Context) (node.Status, error) {
	cache := &r.statusCache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Since(cache.fetchTime) > maxStatusAge {
		response := make(chan node.Status, 1)
		select {
		case r.statusRequests <- response:
			cache.status, cache.fetchTime = <-response, time.Now()
		case <-ctx.Done():
			return node.Status{}, fmt.Errorf("%w: it is stopping", node.ErrNotServing)
		}
	}
	return cache.status, nil
}

func (r *replica) buildStatusReport(ctx context.Context) (*wire.StatusReport, error) {
	status, err := r.getNodeStatus(ctx)
	if err != nil {
		return nil, err
	}
	return r.convertStatus(status, time.Now()), nil
}

func (r *replica) convertStatus(status node.Status, now time.Time) *wire.StatusReport {
	servingErr := r.checkServing(now)
	report := &wire.StatusReport{
		Epoch:                 status.Epoch.Number,
		View:                  status.View,
		CommittedSequence:     status.CommittedSequence,
		ExecutedSequence:      status.ExecutedSequence,
		CheckpointSequence:    status.CheckpointSequence,
		IsServing:             servingErr == nil,
		IsRecovering:          status.IsRecovering,
		StartTimeNs:           r.monitor.startTime.UnixNano(),
		TlsHandshakeCount:     r.monitor.handshakeCount.Load(),
		ClientConnectionCount: uint64(r.monitor.clientConnectionCount.Load()),
		SessionCount:          uint64(r.counters.SessionCount.Load()),
		MaxProtocolVersion:    rules.MaxProtocolVersion,
		BuildVersion:          buildinfo.GetVersion(),
		Counters:              r.listCounters(),
	}
	r.addHealth(report, status, now)
	r.addAuditStatus(report)
	if errors.Is(servingErr, service.ErrCertificateExpired) {
		report.Alarms = append(report.Alarms, servingErr.Error())
	}
	for member, peer := range status.Peers {
		entry := &wire.MemberReport{Name: r.members.getName(member), Keys: status.Epoch.GetMemberKeys(member), IsConnected: member == r.self || peer.IsBound}
		entry.LinkDelayNs, entry.DiskLatencyNs = uint64(peer.LinkDelay), uint64(peer.DiskLatency)
		r.addKeyHealth(entry, status, member)
		report.Members = append(report.Members, entry)
	}
	return report
}

// listCounters returns the monitor's and the front end's counters that are not zero, sorted by name.
func (r *replica) listCounters() (counters []*wire.Counter) {
	values, front := r.monitor.copyCounters(), r.counters
	values["session.resumed"] = front.ResumedSessionCount.Load()
	values["rejected.Q1"] = front.InvalidTagCount.Load()
	if gateway := r.runningGateway.Load(); gateway != nil {
		statistics := gateway.GetStatistics()
		values["gateway.outvoted_read"] = statistics.OutvotedReadCount
		values["gateway.outvoted_write"] = statistics.OutvotedWriteCount
		values["gateway.false_result"] = statistics.FalseResultCount
		values["gateway.widened"] = statistics.WidenedCount
		values["gateway.failed_source"] = statistics.FailedSourceCount
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if values[name] > 0 {
			counters = append(counters, &wire.Counter{Name: name, Value: values[name]})
		}
	}
	return counters
}
