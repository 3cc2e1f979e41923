package report

import (
	"slices"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// floorModel computes the latency that the network's delays alone impose.
type floorModel struct {
	definition *workload.Workload
	// liveSites holds the site of each replica that runs.
	liveSites []int
}

// newFloorModel ignores downReplicas if they leave no quorum.
func newFloorModel(definition *workload.Workload, downReplicas []int) floorModel {
	model := floorModel{definition: definition}
	for replica := range definition.ReplicaCount {
		if !slices.Contains(downReplicas, replica) {
			model.liveSites = append(model.liveSites, definition.FindHomeSite(replica))
		}
	}
	if len(model.liveSites) < membership.ComputeQuorumSize(definition.ReplicaCount) {
		return newFloorModel(definition, nil)
	}
	return model
}

func (m floorModel) getDelayMs(from, to int) float64 {
	return m.definition.GetRoundTripMs(from, to) / 2
}

// computeQuorumMs returns when site has messages of a quorum, if the replicas in each site send at getSendMs.
func (m floorModel) computeQuorumMs(site int, getSendMs func(site int) float64) float64 {
	arrivalBySite := map[int]float64{}
	var arrivals []float64
	for _, sender := range m.liveSites {
		if _, isKnown := arrivalBySite[sender]; !isKnown {
			arrivalBySite[sender] = getSendMs(sender) + m.getDelayMs(sender, site)
		}
		arrivals = append(arrivals, arrivalBySite[sender])
	}
	slices.Sort(arrivals)
	return arrivals[membership.ComputeQuorumSize(m.definition.ReplicaCount)-1]
}

// computeFloorsMs returns the floor of each class for a host in hostSite. That of a read and a first secret is the round
// trip to a quorum, and that of a write is PBFT's five delays. A watcher can know a change as early as its writer.
func (m floorModel) computeFloorsMs(hostSite, primarySite int) (floors [history.ClassCount]float64) {
	getProposalMs := func(site int) float64 { return m.getDelayMs(hostSite, primarySite) + m.getDelayMs(primarySite, site) }
	getPreparedMs := func(site int) float64 { return m.computeQuorumMs(site, getProposalMs) }
	getCommittedMs := func(site int) float64 { return m.computeQuorumMs(site, getPreparedMs) }
	floors[history.WriteClass] = m.computeQuorumMs(hostSite, getCommittedMs)
	floors[history.ReadClass] = m.computeQuorumMs(hostSite, func(site int) float64 { return m.getDelayMs(hostSite, site) })
	floors[history.FirstSecretClass] = floors[history.ReadClass]
	return floors
}

// computeWriteDeadlineMs returns the deadline of a write while the site of lostReplicas is lost. It is a third longer
// if, wherever the primary is, the floor of some site exceeds half of it.
func computeWriteDeadlineMs(definition *workload.Workload, lostReplicas []int) float64 {
	model, deadlineMs := newFloorModel(definition, lostReplicas), definition.GetDeadlinesMs().Write
	for _, primarySite := range model.liveSites {
		if !slices.ContainsFunc(model.liveSites, func(hostSite int) bool {
			return model.computeFloorsMs(hostSite, primarySite)[history.WriteClass] > deadlineMs/2
		}) {
			return deadlineMs
		}
	}
	return deadlineMs * 4 / 3
}
