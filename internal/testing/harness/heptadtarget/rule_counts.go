package heptadtarget

import (
	"github.com/rivenmoor/heptad/client"
)

// recordReplicaCounters keeps each process's last counters, which end with it. It requires s.mutex.
func (s *system) recordReplicaCounters(key incarnation, member client.MemberStatus) {
	if s.replicaCounters == nil {
		s.replicaCounters = map[incarnation]map[string]uint64{}
	}
	if member.IsReachable {
		s.replicaCounters[key] = member.Counters
		if member.Equivocation != nil {
			member.Counters["client.verified_equivocation"] = 1
		}
	}
}

// countSessionError attributes a failed request to the company of its session.
func (s *system) countSessionError(session int) {
	s.companyErrorCounts[findBlock(session, len(s.sessions), len(s.companyErrorCounts))].Add(1)
}

// sumRuleCounts adds up the counters of all replicas and hosts. It requires s.mutex.
func (s *system) sumRuleCounts() map[string]uint64 {
	counts := map[string]uint64{}
	for _, counters := range s.replicaCounters {
		for name, count := range counters {
			counts[name] += count
		}
	}
	for company := range s.companyErrorCounts {
		counts["client.error."+s.cluster.Companies[company].Name] = s.companyErrorCounts[company].Load()
	}
	for _, host := range s.hosts {
		statistics := host.GetStatistics()
		counts["client.malformed_reply"] += statistics.MalformedReplyCount
		counts["client.wrong_epoch"] += statistics.WrongEpochReplyCount
		counts["client.inactive_key"] += statistics.InactiveKeyReplyCount
		counts["client.invalid_signature"] += statistics.InvalidSignatureReplyCount
		counts["client.invalid_tag"] += statistics.ForgedRecordCount
		counts["client.outvoted_read"] += statistics.OutvotedReadReplyCount
		counts["client.unconfirmed_read"] += statistics.UnconfirmedReadCount
		counts["client.untrusted_server"] += statistics.UntrustedServerCount
		counts["client.invalid_binding"] += statistics.InvalidBindingCount
		counts["client.widened_read"] += statistics.WidenedReadCount
	}
	return counts
}
