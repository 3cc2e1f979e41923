package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// maxExecutionSkew bounds how far apart the sites execute one block.
const maxExecutionSkew = 30 * time.Millisecond

// findQuorumRoundTrip returns the round trip to the q nearest members that are not among killedMembers.
func findQuorumRoundTrip(s *Simulation, killedMembers []int) time.Duration {
	var roundTrips []time.Duration
	for member := range s.options.Sites.MemberSites {
		if !slices.Contains(killedMembers, member) {
			roundTrips = append(roundTrips, s.options.Sites.getHostRoundTrip(member))
		}
	}
	slices.Sort(roundTrips)
	return roundTrips[s.genesis.Epoch.GetQuorumSize()-1]
}

// measureHotKeyReads reads a key that is written every 5 ms, one read at a time. The latencies are in ascending order.
func measureHotKeyReads(t *testing.T, s *Simulation, writer *directWriter, readCount int) (latencies []time.Duration) {
	t.Helper()
	closeConnections(s, s.clients[0])
	s.startRead(s.clients[0], buildGet(0))
	require.NoError(t, s.RunFor(time.Second))
	s.scheduleEvery(writer.interval, func() { writer.startPut() })
	for range readCount {
		require.NoError(t, s.RunFor(7*time.Millisecond))
		startTime, read := s.now, s.startRead(s.clients[0], buildGet(0))
		waitUntil(t, s, func() bool { return read.Result != nil })
		latencies = append(latencies, s.now-startTime)
	}
	slices.Sort(latencies)
	return latencies
}

func TestR5KeyThatChangesInEveryBlockIsReadInOneRoundTrip(t *testing.T) {
	t.Parallel()
	for name, killedMembers := range map[string][]int{"all_sites": nil, "site_1_lost": {2, 3}} {
		t.Run(name, func(t *testing.T) {
			runAtEachHostSite(t, func(t *testing.T, hostSite int) {
				s, writer := startClusterOnSites(t, hostSite)
				for _, member := range killedMembers {
					s.Kill(member)
				}
				latencies := measureHotKeyReads(t, s, writer, 30)
				t.Logf("host_site=%d shortest=%s median=%s longest=%s", hostSite, latencies[0],
					latencies[len(latencies)/2], slices.Max(latencies))
				require.Less(t, slices.Max(latencies), findQuorumRoundTrip(s, killedMembers)+maxExecutionSkew)
			})
		})
	}
}
