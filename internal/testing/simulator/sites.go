package simulator

import (
	"cmp"
	"slices"
	"time"
)

const (
	// FirstSiteSeed and all later seeds add sites and withheld bodies. Earlier ones keep their options, which regression tests rely on.
	FirstSiteSeed     = 1_000_000_000
	withheldBodyDelay = 500 * time.Millisecond
)

// Sites places the replicas and hosts in data centers. With the zero value, every link has Options.NetworkLatency.
type Sites struct {
	// RoundTrips is indexed by two sites. Links within one site have Options.NetworkLatency.
	RoundTrips  [][]time.Duration
	MemberSites []int
	HostSite    int
}

// BuildConsortiumSites returns the sites of workloads/consortium.json, with all hosts at hostSite.
func BuildConsortiumSites(hostSite int) Sites {
	const ms = time.Millisecond
	return Sites{
		RoundTrips: [][]time.Duration{
			{0, 31 * ms, 39 * ms, 78 * ms},
			{31 * ms, 0, 26 * ms, 43 * ms},
			{39 * ms, 26 * ms, 0, 57 * ms},
			{78 * ms, 43 * ms, 57 * ms, 0},
		},
		MemberSites: []int{0, 0, 1, 1, 2, 2, 3},
		HostSite:    hostSite,
	}
}

func (o *Options) drawSites(r random) {
	if r.drawBool(0.5) {
		o.Sites = BuildConsortiumSites(r.IntN(4))
	}
	o.WithholdingProbability = drawElement(r, 0, 0.02, 0.4)
	o.ValuePaddingBytes = max(o.ValuePaddingBytes, 1200) // Every proposal with a put is compact.
}

func (s Sites) getLongestRoundTrip() (longest time.Duration) {
	for _, roundTrips := range s.RoundTrips {
		longest = max(longest, slices.Max(roundTrips))
	}
	return longest
}

func (s Sites) findNearestSite(site int) int {
	others := slices.Delete(slices.Clone(s.RoundTrips[site]), site, site+1)
	return slices.Index(s.RoundTrips[site], slices.Min(others))
}

// getSite returns the site of a process, or that of the hosts if owner is nil.
func (s Sites) getSite(owner *process) int {
	if owner == nil || len(s.MemberSites) == 0 {
		return s.HostSite
	}
	return s.MemberSites[owner.member%len(s.MemberSites)]
}

// getHostRoundTrip returns the round trip between the hosts' site and that of member.
func (s Sites) getHostRoundTrip(member int) time.Duration {
	if len(s.MemberSites) == 0 {
		return 0
	}
	return s.RoundTrips[s.HostSite][s.MemberSites[member%len(s.MemberSites)]]
}

// linkFaults degrade all links of one process.
type linkFaults struct {
	// retransmissionProbability is the share of the messages between sites that arrive a round trip late, and delay those behind them.
	retransmissionProbability float64
	// uplinkBytesPerSecond, if not zero, replaces Options.LinkBytesPerSecond for what the process sends.
	uplinkBytesPerSecond int
}

// drawLinkLatency returns the one-way latency of a message. A nil process stands for a host.
func (s *Simulation) drawLinkLatency(sender, receiver *process) time.Duration {
	sites := s.options.Sites
	return s.drawSiteLatency(sites.getSite(sender), sites.getSite(receiver), sender, receiver)
}

// getHostSite returns the site of a company's hosts and separate gateways.
func (s *Simulation) getHostSite(member int) int {
	if sites := s.options.Sites.MemberSites; s.options.Gateways.IsPerCompany && len(sites) > 0 {
		return sites[member%len(sites)]
	}
	return s.options.Sites.HostSite
}

func (s *Simulation) drawSiteLatency(senderSite, receiverSite int, sender, receiver *process) time.Duration {
	latency := s.networkRandom.drawLatency(s.options.NetworkLatency)
	if senderSite == receiverSite {
		return latency
	}
	roundTrip := s.options.Sites.RoundTrips[senderSite][receiverSite]
	for _, end := range []*process{sender, receiver} {
		for end != nil && end.retransmissionProbability > 0 && s.networkRandom.drawBool(end.retransmissionProbability) {
			latency += roundTrip * 5 / 4 // TCP's loss detection waits a quarter of a round trip for reordering.
		}
	}
	return latency + roundTrip/2
}

func (s *Simulation) getUplinkBytesPerSecond(sender *process) int {
	return cmp.Or(sender.uplinkBytesPerSecond, s.options.LinkBytesPerSecond)
}
