package proxy

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/rivenmoor/heptad/internal/cli/devcluster"
)

const (
	// limitedSegmentBytes lets the connections of one endpoint take turns often.
	limitedSegmentBytes = 16 << 10
	// limitedBurstBytes covers the lateness of a timer, and bounds the kernel's buffer before the proxy.
	limitedBurstBytes = 64 << 10
)

// endpoint is the access link of a replica or a client host, which all its connections share.
type endpoint struct {
	uplink, downlink *rate.Limiter
	sentBytes        atomic.Int64
}

func newEndpoint() *endpoint {
	return &endpoint{uplink: rate.NewLimiter(rate.Inf, limitedBurstBytes), downlink: rate.NewLimiter(rate.Inf, limitedBurstBytes)}
}

// route is one direction of a link. The zero value has no limit and no latency.
type route struct {
	sender, receiver *endpoint
	latency          time.Duration
}

func (r route) getReverse() route {
	return route{sender: r.receiver, receiver: r.sender, latency: r.latency}
}

func (r route) getSegmentBytes() int {
	if r.sender == nil {
		return segmentBytes
	}
	return limitedSegmentBytes
}

// waitForBandwidth returns once both endpoints have carried byteCount bytes.
func (r route) waitForBandwidth(byteCount int) {
	if r.sender != nil {
		now := time.Now()
		r.sender.sentBytes.Add(int64(byteCount))
		time.Sleep(max(r.sender.uplink.ReserveN(now, byteCount).DelayFrom(now), r.receiver.downlink.ReserveN(now, byteCount).DelayFrom(now)))
	}
}

// Network joins the replicas and one client host by lossless links of limited bandwidth. It runs in the calling process.
type Network struct {
	// HostAddresses holds the host's dial addresses, by company.
	HostAddresses map[string]string
	// endpoints is indexed by member, and ends with the host.
	endpoints  []*endpoint
	peerRelays []*relay
}

// StartNetwork serves until ctx ends, without a limit at first. It changes the replicas' dial addresses, which apply from their next start.
func StartNetwork(ctx context.Context, cluster *devcluster.Cluster, roundTrip time.Duration) (*Network, error) {
	members, network := cluster.Genesis.Epoch.MemberList, &Network{}
	if err := checkConfig(Config{Companies: make([]Company, len(cluster.Companies))}, members); err != nil {
		return nil, err
	}
	for range len(cluster.Companies) + 1 {
		network.endpoints = append(network.endpoints, newEndpoint())
	}
	addresses := linkAddresses{}
	for _, link := range listLinks(len(cluster.Companies), []Fault{{Targets: members.GetVoters(), HostCount: 1}}) {
		outbound := route{sender: network.endpoints[link.Source], receiver: network.endpoints[link.Destination], latency: roundTrip / 2}
		if link.IsHost {
			outbound.sender = network.endpoints[len(cluster.Companies)]
		}
		started, err := startRelay(ctx, link, link.getDestinationAddress(members), outbound)
		if err != nil {
			return nil, err
		}
		addresses[link] = started.listener.Addr().String()
		if !link.IsHost && !link.IsGateway {
			network.peerRelays = append(network.peerRelays, started)
		}
	}
	network.HostAddresses = addresses.getDialAddresses(cluster, Link{IsHost: true})
	return network, addresses.redirectReplicas(cluster)
}

// SetBandwidth limits each endpoint's uplink and downlink. 0 removes the limit.
func (n *Network) SetBandwidth(bitsPerSecond int) {
	limit := rate.Limit(bitsPerSecond) / 8
	if bitsPerSecond == 0 {
		limit = rate.Inf
	}
	for _, endpoint := range n.endpoints {
		endpoint.uplink.SetLimit(limit)
		endpoint.downlink.SetLimit(limit)
	}
}

// CutPeerLinks drops all bytes between replicas until repair is called.
func (n *Network) CutPeerLinks() (repair func()) {
	setRules := func(next rule) {
		for _, peerRelay := range n.peerRelays {
			peerRelay.setRule(next)
		}
	}
	setRules(rule{treatment: cutLink, fault: &activeFault{details: map[string]int{}}})
	return func() { setRules(rule{}) }
}

// GetSentBytes returns the traffic of all endpoints so far.
func (n *Network) GetSentBytes() (byteCount int64) {
	for _, endpoint := range n.endpoints {
		byteCount += endpoint.sentBytes.Load()
	}
	return byteCount
}
