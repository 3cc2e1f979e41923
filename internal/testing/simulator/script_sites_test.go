package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	siteCount = 4
	// maxExecutionLatency is what the read of S4 and the reply leave of a write's 300 ms at the most distant site.
	maxExecutionLatency = (300 - 57 - 29) * time.Millisecond
	// maxReplyLatency is half the longest round trip between two sites.
	maxReplyLatency = 40 * time.Millisecond
)

func startClusterOnSites(t *testing.T, hostSite int, liars ...int) (*Simulation, *directWriter) {
	t.Helper()
	options := buildLocalOptions(liars...)
	options.Sites, options.MaxClockSkew, options.Limits = BuildConsortiumSites(hostSite), 30*time.Second, node.DefaultLimits()
	options.ValuePaddingBytes = 620
	s := startClusterWithOptions(t, options)
	writer := startDirectWriter(t, s)
	writer.measureLatencies(t, 300*time.Millisecond)
	return s, writer
}

func runAtEachHostSite(t *testing.T, run func(t *testing.T, hostSite int)) {
	for hostSite := range siteCount {
		t.Run(fmt.Sprintf("host_site=%d", hostSite), func(t *testing.T) {
			t.Parallel()
			run(t, hostSite)
		})
	}
}

// The values are large, so that the queues grow as fast as with 3,000 writes a second.
func TestV4LossOfPrimarySiteCostsOneTimeout(t *testing.T) {
	t.Parallel()
	runAtEachHostSite(t, func(t *testing.T, hostSite int) {
		s, writer := startClusterOnSites(t, hostSite)
		s.options.ValuePaddingBytes = 20 << 10
		s.scheduleAfter(300*time.Millisecond, func() { s.Pause(0); s.Pause(1) })
		longest := slices.Max(writer.measureLatencies(t, time.Second))
		t.Logf("longest_write=%s", longest)
		require.Less(t, longest+maxReplyLatency, 700*time.Millisecond)
		for _, notice := range s.GetNotices(node.NoticeViewEntered) {
			require.Equal(t, "view=2", notice.Detail)
		}
	})
}

func TestV4TwoPrimariesThatOnlySendStatusesAreReplaced(t *testing.T) {
	t.Parallel()
	runAtEachHostSite(t, func(t *testing.T, hostSite int) {
		liars := []int{0, 1}
		s, writer := startClusterOnSites(t, hostSite, liars...)
		s.options.ValuePaddingBytes = 20 << 10
		rewriteStatuses(s, liars, func(_ int, status *wire.Status) { status.RequestedView, status.DiskLatencyNs = 0, int64(5*time.Second) })
		s.scheduleAfter(300*time.Millisecond, func() {
			dropMessages(s, func(packet Packet) bool { return packet.From <= 1 && !isMessageKind(packet, "status", "new_view") })
		})
		longest := slices.Max(writer.measureLatencies(t, 2*time.Second))
		t.Logf("longest_write=%s", longest)
		require.Less(t, longest+maxReplyLatency, 2*time.Second)
	})
}

// The hosts are at the primary's site, where backups see the least delay. Each start time gives another schedule.
func TestV5PrimaryWithSlowDiskIsReplacedWithinSecond(t *testing.T) {
	t.Parallel()
	for startIndex := range 12 {
		s, writer := startClusterOnSites(t, 0)
		s.Kill(5)
		require.NoError(t, s.RunFor(time.Duration(startIndex)*37*time.Millisecond))
		s.SetDiskLatency(0, 100*time.Millisecond)
		writer.measureLatencies(t, time.Second)
		require.Equal(t, 1, s.GetPrimary(), "start_index=%d", startIndex)
	}
}

// Member 5 is down throughout.
func TestV5DegradedPrimaryMakesWritesLateOnlyBriefly(t *testing.T) {
	t.Parallel()
	for name, degrade := range map[string]func(s *Simulation, primary *process){
		"none":       func(*Simulation, *process) {},
		"slow_disk":  func(s *Simulation, _ *process) { s.SetDiskLatency(0, 100*time.Millisecond) },
		"lossy_link": func(_ *Simulation, primary *process) { primary.retransmissionProbability = 0.02 },
		"very_lossy": func(_ *Simulation, primary *process) { primary.retransmissionProbability = 0.4 },
		"slow_link": func(s *Simulation, primary *process) {
			s.options.LinkBytesPerSecond, primary.uplinkBytesPerSecond = 20*bytesPerMegabit, 2*bytesPerMegabit
		},
	} {
		t.Run(name, func(t *testing.T) {
			runAtEachHostSite(t, func(t *testing.T, hostSite int) {
				s, writer := startClusterOnSites(t, hostSite)
				s.Kill(5)
				degrade(s, s.companies[0].machine.process)
				first := slices.Max(writer.measureLatencies(t, 3*time.Second))
				latencies := writer.measureLatencies(t, 2*time.Second)
				t.Logf("host_site=%d view=%d first_longest=%s median=%s longest=%s", hostSite, s.GetStatus(2).View, first, latencies[len(latencies)/2], slices.Max(latencies))
				require.Less(t, slices.Max(latencies), maxExecutionLatency)
			})
		})
	}
}
