// Package fleet runs the hosts of a consortium in several generator processes: their reads, writes, watches, logins
// and revocations. Each process records what it observes in a file, which is checked after the run.
package fleet

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/rivenmoor/heptad/internal/testing/harness/generator"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

const (
	// A generator process has at most this many hosts and requests per second, which keeps its collections short.
	maxHostsPerShare = 500
	maxRatePerShare  = 500
	// One namespace in sharedNamespacePeriod is open to all companies. Hosts draw those with the exponent sharedTheta.
	sharedNamespacePeriod = 10
	sharedTheta           = 0.99
)

// The streams of the workload's seed.
const (
	ownerStream = (iota + 1) << 40
	hostStream
	watcherStream
	requestStream
	loginStream
)

// Share is the contiguous hosts of one company that one generator process runs.
type Share struct {
	Company, FirstHost, HostCount int
	// LoadFraction is the share's part of each rate.
	LoadFraction float64
}

// Plan is the population of a workload. It depends only on the workload, so every process computes the same one.
type Plan struct {
	*workload.Workload
	Shares  []Share
	dataset *generator.Dataset
	// namespaceOwners holds each namespace's company, and privateNamespaces each company's namespaces that are not shared.
	namespaceOwners   []int
	privateNamespaces [][]uint32
	// hostNamespaces holds each host's namespaces in ascending order.
	hostNamespaces [][]uint32
}

// FormatCompanyName returns the name that package devcluster gives the company with this index.
func FormatCompanyName(company int) string { return fmt.Sprintf("org%d", company+1) }

// formatIdentityPrefix returns the start of the SPIFFE IDs of a company.
func formatIdentityPrefix(company int) string {
	return "spiffe://" + FormatCompanyName(company) + ".example/"
}

func formatHostName(host int) string { return fmt.Sprintf("host%d", host) }

// divideByShares splits total in proportion to shares, and gives each at least one.
func divideByShares(total int, shares []float64) (counts []int) {
	cumulativeShare, assignedCount := 0.0, 0
	for index, share := range shares {
		cumulativeShare += share
		end := int(math.Round(cumulativeShare * float64(total)))
		end = min(max(end, assignedCount+1), total-(len(shares)-1-index))
		counts, assignedCount = append(counts, end-assignedCount), end
	}
	return counts
}

// maxRateShareCount bounds the processes that a high rate needs. More would spend their time on wake-ups.
const maxRateShareCount = 59

// ListShares divides the hosts of a workload among generator processes.
func ListShares(definition *workload.Workload) (shares []Share) {
	peakRate := 0.0
	for _, phase := range definition.Phases {
		peakRate = max(peakRate, phase.Rate, *phase.EndRate)
	}
	rateShareCount := min(peakRate/maxRatePerShare, maxRateShareCount)
	companyShares, firstHost := definition.GetCompanyShares(), 0
	for company, hostCount := range divideByShares(*definition.HostCount, companyShares) {
		neededCount := max(float64(hostCount)/maxHostsPerShare, rateShareCount*companyShares[company])
		shareCount := min(int(math.Ceil(neededCount)), hostCount)
		for index := range shareCount {
			count := (index+1)*hostCount/shareCount - index*hostCount/shareCount
			shares = append(shares, Share{company, firstHost, count, companyShares[company] * float64(count) / float64(hostCount)})
			firstHost += count
		}
	}
	return shares
}

// NewPlan assigns the hosts and namespaces of a workload.
func NewPlan(definition *workload.Workload) (plan *Plan, err error) {
	plan = &Plan{Workload: definition, Shares: ListShares(definition)}
	plan.assignOwners()
	plan.assignHostNamespaces()
	plan.dataset, err = generator.NewDatasetWithOwners(definition, func(namespace int) string {
		return FormatCompanyName(plan.namespaceOwners[namespace])
	})
	return plan, err
}

func (p *Plan) isShared(namespace int) bool {
	return p.HostNamespaces == nil || namespace%sharedNamespacePeriod == 0
}

// assignOwners divides the shared and the private namespaces separately, so that each company has private ones.
func (p *Plan) assignOwners() {
	random := rand.New(rand.NewPCG(p.Seed, ownerStream))
	p.namespaceOwners, p.privateNamespaces = make([]int, *p.NamespaceCount), make([][]uint32, p.ReplicaCount)
	for _, isShared := range []bool{false, true} {
		namespaces := slices.DeleteFunc(random.Perm(*p.NamespaceCount), func(next int) bool { return p.isShared(next) != isShared })
		for company, count := range divideByShares(max(len(namespaces), p.ReplicaCount), p.GetCompanyShares()) {
			count = min(count, len(namespaces))
			for _, namespace := range namespaces[:count] {
				p.namespaceOwners[namespace] = company
				if !isShared {
					p.privateNamespaces[company] = append(p.privateNamespaces[company], uint32(namespace))
				}
			}
			namespaces = namespaces[count:]
		}
	}
}

func (p *Plan) assignHostNamespaces() {
	if p.HostNamespaces == nil {
		all := make([]uint32, *p.NamespaceCount)
		for namespace := range all {
			all[namespace] = uint32(namespace)
		}
		p.hostNamespaces = slices.Repeat([][]uint32{all}, *p.HostCount)
		return
	}
	random := rand.New(rand.NewPCG(p.Seed, hostStream))
	sharedCount := (*p.NamespaceCount + sharedNamespacePeriod - 1) / sharedNamespacePeriod
	drawRank := generator.NewSampler(&workload.Distribution{Name: workload.Zipf, Theta: new(sharedTheta)}, sharedCount, random)
	for _, share := range p.Shares {
		private := p.privateNamespaces[share.Company]
		for range share.HostCount {
			own := drawDistinct(min(p.HostNamespaces.Own, len(private)), func() uint32 { return private[random.IntN(len(private))] })
			shared := drawDistinct(min(p.HostNamespaces.Shared, sharedCount), func() uint32 { return drawRank() * sharedNamespacePeriod })
			p.hostNamespaces = append(p.hostNamespaces, slices.Sorted(slices.Values(append(own, shared...))))
		}
	}
}

// drawDistinct requires that draw can return count different items.
func drawDistinct(count int, draw func() uint32) (items []uint32) {
	for isDrawn := map[uint32]bool{}; len(items) < count; {
		if item := draw(); !isDrawn[item] {
			isDrawn[item] = true
			items = append(items, item)
		}
	}
	return items
}

// countHostKeys returns the number of ranks among a host's keys, which is the same for all hosts of a company.
func (p *Plan) countHostKeys(host int) int {
	return len(p.hostNamespaces[host]) * ((p.KeyCount + *p.NamespaceCount - 1) / *p.NamespaceCount)
}

// findHostKey returns the host's key of this rank. Every host ranks its keys by their indexes.
func (p *Plan) findHostKey(host int, rank uint32) uint32 {
	namespaces := p.hostNamespaces[host]
	key := int(rank)/len(namespaces)**p.NamespaceCount + int(namespaces[int(rank)%len(namespaces)])
	if key >= p.KeyCount { // This namespace has one key less than the first ones.
		key -= *p.NamespaceCount
	}
	return uint32(key)
}

// getHostPart returns how many of total items, such as sessions, belong to a host.
func (p *Plan) getHostPart(total, host int) int {
	return (host+1)*total / *p.HostCount - host*total / *p.HostCount
}

// getBroadcastKey returns the index of the key that every host watches.
func (p *Plan) getBroadcastKey() uint32 { return uint32(p.KeyCount) }

func (p *Plan) buildKeyName(key uint32) string {
	if key == p.getBroadcastKey() {
		return controlNamespace + "/broadcast"
	}
	return p.dataset.BuildKey(key)
}
