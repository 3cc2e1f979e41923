package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// Under BottleneckLoad the tolerated delay is at least 320 ms, which exceeds a write's deadline across sites.
func TestSaturatedBackupsReplacePrimaryWithSlowDisk(t *testing.T) {
	t.Parallel()
	s, writer := startClusterOnSites(t, 2)
	s.Kill(6)
	s.options.ValuePaddingBytes, s.options.IsSaturated = 12<<10, true
	s.SetDiskLatency(0, 100*time.Millisecond)
	require.Greater(t, slices.Max(writer.measureLatencies(t, 2*time.Second)), maxExecutionLatency)
	require.NotZero(t, s.GetPrimary())
}

// delayProposals holds each proposal of member 0 for 150 ms.
func delayProposals(s *Simulation) {
	s.AddFilter(func(packet Packet) bool {
		isDelayed := packet.From == 0 && isMessageKind(packet, "proposal")
		if isDelayed {
			s.scheduleAfter(150*time.Millisecond, func() { s.Inject(packet) })
		}
		return !isDelayed
	})
}

// The writes have the bytes of 3,000 a second in workloads/consortium.json, so those in transit cost more than a block.
func TestV5PrimaryThatDelaysProposalsIsReplacedAtAHighWriteRate(t *testing.T) {
	t.Parallel()
	for _, diskLatency := range []time.Duration{time.Millisecond, 15 * time.Millisecond} {
		s, writer := startClusterOnSites(t, 2, 0)
		writer.interval, s.options.ValuePaddingBytes = time.Millisecond, 3300
		for member := range s.companies {
			s.SetDiskLatency(member, diskLatency)
		}
		writer.measureLatencies(t, 400*time.Millisecond)
		require.Zero(t, s.GetPrimary())
		delayProposals(s)
		writer.measureLatencies(t, 700*time.Millisecond)
		require.Equal(t, 1, s.GetPrimary(), "disk_latency=%s", diskLatency)
	}
}

func TestSaturatedBackupsReplacePrimaryThatDelaysProposals(t *testing.T) {
	t.Parallel()
	s, writer := startClusterOnSites(t, 2, 0)
	s.options.IsSaturated = true
	delayProposals(s)
	require.Greater(t, slices.Max(writer.measureLatencies(t, 2*time.Second)), maxExecutionLatency)
	knownbugtest.ExpectFailure(t, `Should not be zero`, func(t require.TestingT) { require.NotZero(t, s.GetPrimary()) })
}

// Blocks are spaced by half a round trip. While the longer route counts as a queue, they are more.
func TestO1LongerRouteBecomesTheRoundTrip(t *testing.T) {
	t.Parallel()
	options := buildLocalOptions()
	options.Sites, options.MaxClockSkew = BuildConsortiumSites(0), 30*time.Second
	memberSites := options.Sites.MemberSites
	options.Sites.MemberSites = make([]int, len(memberSites))
	s := startClusterWithOptions(t, options)
	writer := startDirectWriter(t, s)
	countBlocks := func() uint64 {
		startSequence := findQuorumExecutedSequence(s)
		writer.measureLatencies(t, time.Second)
		return findQuorumExecutedSequence(s) - startSequence
	}
	s.options.Sites.MemberSites = memberSites
	require.Greater(t, countBlocks(), uint64(100))
	require.NoError(t, s.RunFor(5*time.Minute))
	require.Less(t, countBlocks(), uint64(80))
}
