//go:build streams

package gateway

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/rivenmoor/heptad/internal/core/gateway"
	"github.com/rivenmoor/heptad/internal/network/acceptor"
	"github.com/rivenmoor/heptad/internal/network/gatewaylink"
	"github.com/rivenmoor/heptad/internal/network/gatewaynet"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
)

var quorumWaitDescription = prometheus.NewDesc(quorumWaitName, quorumWaitHelp, nil, nil)

// packetPath is the requestPath that copies the packets of channels.
type packetPath struct{ *gatewaynet.Gateway }

func newPacketPath(links gatewaylink.Config, wrappers SinkWrappers) requestPath {
	return packetPath{gatewaynet.NewGateway(links, wrappers.WrapPacketSink)}
}

func (p packetPath) serveHost(conn *transport.Conn, accepted *acceptor.Conn) {
	p.ServeHost(conn, accepted)
}

func (p packetPath) getLinkedMembers() quorum.MemberSet { return p.GetStatistics().LinkedMembers }

func (p packetPath) collectMetrics(metrics metricWriter) {
	statistics := p.GetStatistics()
	metrics.emitGauge("hosts", "Connected hosts.", int64(statistics.HostCount))
	metrics.emitGauge("routes", "Channels between a host and a replica that use this gateway.",
		int64(statistics.RouteCount))
	metrics.emitCounter("request_packets_total", "Packets from hosts to replicas.", statistics.RequestPacketCount)
	metrics.emitCounter("reply_packets_total", "Packets from replicas to hosts.", statistics.ReplyPacketCount)
	metrics <- convertQuorumWaits(statistics.QuorumWaits)
}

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
