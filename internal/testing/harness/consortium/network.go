package consortium

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/testing/harness/fleet"
	"github.com/rivenmoor/heptad/internal/testing/harness/report"
	"github.com/rivenmoor/heptad/internal/testing/harness/wan"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// controlNode is the harness's own node. Its paths have no delay and no loss.
const controlNode = 0

// getNode returns the emulator's node of a location.
func getNode(location fleet.Location) int {
	return 1 + location.Company*int(fleet.ZoneCount) + int(location.Zone)
}

// endpoint describes a node. The company and the site of controlNode are -1.
type endpoint struct {
	fleet.Location
	site int
}

// pathSelector reports whether an impairment applies to the packets from source to destination.
type pathSelector func(source, destination endpoint) bool

// siteNetwork is the emulated network of a workload's sites. One goroutine at a time may change its impairments.
type siteNetwork struct {
	*wan.Network
	definition *workload.Workload
	endpoints  []endpoint
	// These are indexed by company. egressBytes counts what it sends to other companies.
	uplinks, downlinks []wan.Link
	egressBytes        []atomic.Int64
	takenPacketCount   int64
	impairments        map[*wan.Impairment]pathSelector
}

func startSiteNetwork(definition *workload.Workload) (network *siteNetwork, err error) {
	companyCount := definition.ReplicaCount
	network = &siteNetwork{
		definition: definition, endpoints: []endpoint{controlNode: {fleet.Location{Company: -1, Zone: fleet.HomeZone}, -1}},
		uplinks: make([]wan.Link, companyCount), downlinks: make([]wan.Link, companyCount),
		egressBytes: make([]atomic.Int64, companyCount), impairments: map[*wan.Impairment]pathSelector{},
	}
	for company := range companyCount {
		network.uplinks[company].MbitPerSecond = definition.Network.CompanyMbitPerSecond
		network.downlinks[company].MbitPerSecond = definition.Network.CompanyMbitPerSecond
		for zone := range fleet.ZoneCount {
			location := fleet.Location{Company: company, Zone: zone}
			network.endpoints = append(network.endpoints, endpoint{location, location.FindSite(definition)})
		}
	}
	network.Network, err = wan.Start(network.buildPaths(), definition.Seed)
	return network, err
}

func (n *siteNetwork) buildPaths() (paths [][]wan.Path) {
	for _, source := range n.endpoints {
		var row []wan.Path
		for _, destination := range n.endpoints {
			row = append(row, n.buildPath(source, destination))
		}
		paths = append(paths, row)
	}
	return paths
}

func (n *siteNetwork) buildPath(source, destination endpoint) (path wan.Path) {
	for impairment, isSelected := range n.impairments {
		if isSelected(source, destination) {
			path.Impairments = append(path.Impairments, impairment)
		}
	}
	if source == n.endpoints[controlNode] || destination == n.endpoints[controlNode] {
		return path
	}
	if source.site != destination.site {
		path.Delay = time.Duration(n.definition.GetRoundTripMs(source.site, destination.site) / 2 * float64(time.Millisecond))
		path.LossFraction = n.definition.Network.LossPercent / 100
	}
	if usesCompanyLinks(source, destination) {
		path.Links = []*wan.Link{&n.uplinks[source.Company], &n.downlinks[destination.Company]}
	}
	if source.Company != destination.Company {
		path.SentBytes = &n.egressBytes[source.Company]
	}
	return path
}

// usesCompanyLinks reports whether a packet leaves its company's network in one site for another company or site.
func usesCompanyLinks(source, destination endpoint) bool {
	isLocal := source.Company == destination.Company && source.site == destination.site
	return !isLocal && source.Company >= 0 && destination.Company >= 0
}

// addImpairments applies impairments until the result is called, which returns the packets that they affected.
func (n *siteNetwork) addImpairments(impairments map[*wan.Impairment]pathSelector) func() packetCounts {
	maps.Copy(n.impairments, impairments)
	n.SetPaths(n.buildPaths())
	return func() (counts packetCounts) {
		for impairment := range impairments {
			delete(n.impairments, impairment)
			counts.droppedCount += int(impairment.DroppedCount.Load())
			counts.delayedCount += int(impairment.DelayedCount.Load())
		}
		n.SetPaths(n.buildPaths())
		return counts
	}
}

// dropPackets is addImpairments for one that drops everything.
func (n *siteNetwork) dropPackets(isSelected pathSelector) func() packetCounts {
	return n.addImpairments(map[*wan.Impairment]pathSelector{{LossFraction: 1}: isSelected})
}

type packetCounts struct{ droppedCount, delayedCount int }

func (c packetCounts) buildDetails() map[string]int {
	return map[string]int{"dropped_packets": c.droppedCount, "delayed_packets": c.delayedCount}
}

// selectPartition selects the packets between the replicas of targets and the other replicas, in the directions of mode.
func selectPartition(targets []int, mode string) pathSelector {
	return func(source, destination endpoint) bool {
		isOutbound, isInbound := slices.Contains(targets, source.Company), slices.Contains(targets, destination.Company)
		isBetweenReplicas := source.Zone == fleet.ReplicaZone && destination.Zone == fleet.ReplicaZone
		isExempt := (mode == workload.ModeInbound && isOutbound) || (mode == workload.ModeOutbound && isInbound)
		return isBetweenReplicas && isOutbound != isInbound && !isExempt
	}
}

func (n *siteNetwork) dialFromReplica(ctx context.Context, replica int, address string) (net.Conn, error) {
	return n.DialFromNode(ctx, getNode(fleet.Location{Company: replica, Zone: fleet.ReplicaZone}), address)
}

// takeTraffic returns the traffic since the previous call.
func (n *siteNetwork) takeTraffic() (traffic report.Traffic) {
	for company := range n.egressBytes {
		traffic.EgressBytes = append(traffic.EgressBytes, n.egressBytes[company].Swap(0))
	}
	traffic.PacketCount = n.CountDeliveredPackets() - n.takenPacketCount
	n.takenPacketCount += traffic.PacketCount
	return traffic
}
