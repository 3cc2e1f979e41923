package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/wire"
)

// startBesideLiarsThatStateSlowDisk makes two successive members, from first on, send only statuses.
func startBesideLiarsThatStateSlowDisk(t *testing.T, first int, optionChanges ...func(*Options)) *Simulation {
	liars := []int{first, (first + 1) % 7}
	options := buildLocalOptions(liars...)
	for _, changeOptions := range optionChanges {
		changeOptions(&options)
	}
	s := startClusterWithOptions(t, options)
	// From 10 s on, a primary would be suspected at once. With three slow disks, the timeout would not need to grow.
	rewriteStatuses(s, liars[:1], func(_ int, status *wire.Status) { status.DiskLatencyNs = int64(9 * time.Second) })
	dropMessages(s, func(packet Packet) bool {
		return slices.Contains(liars, packet.From) && !isMessageKind(packet, "status")
	})
	return s
}

func TestLiarsThatStateSlowDisksDoNotProlongOutage(t *testing.T) {
	t.Parallel()
	for name, startOutage := range map[string]func(s *Simulation, member int) (repair func()){
		"pause": (*Simulation).Pause,
		"restart": func(s *Simulation, member int) func() {
			s.Kill(member)
			return func() { s.Start(member) }
		},
		"silent issuer": func(s *Simulation, member int) func() {
			s.Kill(member)
			defer s.Start(member)
			return s.SilenceIssuer(member)
		},
		"one-way cut": func(s *Simulation, member int) func() {
			_, repair := dropMessages(s, func(packet Packet) bool { return packet.To == member })
			return repair
		},
	} {
		t.Run(name, func(t *testing.T) {
			for first := range 7 {
				s := startBesideLiarsThatStateSlowDisk(t, first)
				repair, write := startOutage(s, (first+4)%7), s.Put(0)
				require.NoError(t, s.RunFor(6*time.Second))
				require.False(t, write.IsDone)
				repair()
				require.NoError(t, s.RunUntil(3*time.Second, func() bool { return write.IsDone }), "first=%d", first)
			}
		})
	}
}

func TestLiarsDoNotProlongOutageOfHungDisk(t *testing.T) {
	t.Parallel()
	for first := range 7 {
		s, member := startBesideLiarsThatStateSlowDisk(t, first), (first+4)%7
		process := s.companies[member].machine.process
		s.SetDiskLatency(member, 7*time.Second)
		write := s.Put(0)
		waitUntil(t, s, func() bool { return process.isSyncing })
		s.SetDiskLatency(member, time.Millisecond)
		require.NoError(t, s.RunUntil(2*time.Minute, func() bool { return !process.isSyncing }))
		require.NoError(t, s.RunUntil(3*time.Second, func() bool { return write.IsDone }), "first=%d", first)
	}
}

func TestLiarsDoNotProlongOutageOfHungCheckpoints(t *testing.T) {
	t.Parallel()
	const firstLiar, member = 1, 5
	s := startBesideLiarsThatStateSlowDisk(t, firstLiar, func(options *Options) { options.CheckpointIntervalBlocks = 4 })
	process := s.companies[member].machine.process
	waitForIdleCheckpointLanes(t, s)
	hangCheckpoints(s, member)
	require.NoError(t, s.RunUntil(time.Minute, func() bool { return s.GetStatus(member).IsStalled }))
	write := s.Put(0)
	require.NoError(t, s.RunUntil(2*time.Minute, func() bool { return s.GetStatus(member).Primary == firstLiar }))
	require.False(t, write.IsDone)
	process.laneJobs[node.CheckpointLane] = process.laneJobs[node.CheckpointLane][1:]
	process.scheduleJob(node.CheckpointLane)
	require.NoError(t, s.RunUntil(3*time.Second, func() bool { return write.IsDone }))
}

// The liars state fast disks and never vote, so the quorum needs two slow disks and a longer timeout.
func TestLiarsThatLeaveAndReturnDoNotKeepTimeoutShort(t *testing.T) {
	t.Parallel()
	liars := []int{5, 6}
	s := startClusterWithOptions(t, buildLocalOptions(liars...))
	rewriteStatuses(s, liars, func(_ int, status *wire.Status) { status.IsSynchronized = s.now/(300*time.Millisecond)%2 == 0 })
	dropMessages(s, func(packet Packet) bool { return packet.From >= 5 && !isMessageKind(packet, "status") })
	s.SetDiskLatency(3, 1500*time.Millisecond)
	s.SetDiskLatency(4, 1500*time.Millisecond)
	write := s.Put(0)
	require.NoError(t, s.RunUntil(time.Minute, func() bool { return write.IsDone }))
}

// The timeout must grow for the two slow disks, which takes seven views. Each false return would repeat that.
func TestEndOfSlowSyncIsNoReturn(t *testing.T) {
	t.Parallel()
	s := startClusterWithOptions(t, buildLocalOptions(5, 6))
	dropMessages(s, func(packet Packet) bool { return packet.From >= 5 && !isMessageKind(packet, "status") })
	s.SetDiskLatency(3, 1500*time.Millisecond)
	s.SetDiskLatency(4, 1500*time.Millisecond)
	doneCount := keepWritesActive(s, 1, 2)
	require.NoError(t, s.RunUntil(time.Minute, func() bool { return *doneCount == 2 }))
	require.Less(t, s.GetStatus(0).View, uint64(10))
}
