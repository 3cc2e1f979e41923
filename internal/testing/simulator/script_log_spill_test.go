package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
)

func countSpillReads(s *Simulation) (count int) {
	for _, source := range s.machines {
		if source.process != nil {
			count += source.process.logSpill.readCount
		}
	}
	return count
}

func getLogSpill(s *Simulation, member int) *logSpill { return &s.machines[member].process.logSpill }

// startWithSpilledLog stops the last member for more blocks than its peers keep in memory, but fewer bytes than the state.
func startWithSpilledLog(t *testing.T) (s *Simulation, lagging int) {
	options := DefaultOptions(4)
	options.ValuePaddingBytes, options.MaxClockSkew, options.RotationInterval = 200<<10, 5*time.Minute, time.Hour
	s, lagging = startClusterWithOptions(t, options), 3
	for key := range 3 {
		requireSavedPut(t, s, 1+key)
	}
	require.NoError(t, s.RunFor(100*time.Millisecond))
	s.Kill(lagging)
	s.options.ValuePaddingBytes = 0
	saveValues(t, s, 100)
	require.NotEmpty(t, getLogSpill(s, 1).segments)
	return s, lagging
}

func saveValues(t *testing.T, s *Simulation, valueCount int) {
	for range valueCount {
		requireSavedPut(t, s, 0)
	}
	require.NoError(t, s.RunFor(500*time.Millisecond))
}

func restartAndCatchUp(t *testing.T, s *Simulation, member int) {
	sequence := s.GetCommittedSequence()
	s.Start(member)
	waitUntil(t, s, func() bool { return s.GetStatus(member).ExecutedSequence >= sequence })
}

func TestO7AbsentMemberCatchesUpFromSpilledLog(t *testing.T) {
	t.Parallel()
	s, lagging := startWithSpilledLog(t)
	restartAndCatchUp(t, s, lagging)
	require.Empty(t, s.GetNotices(node.NoticeSnapshotInstalled))
	require.Positive(t, countSpillReads(s))
	waitUntil(t, s, func() bool { return len(getLogSpill(s, 1).segments) == 0 })
}

func TestO7SpilledLogIsReleased(t *testing.T) {
	t.Parallel()
	for name, endLease := range map[string]func(t *testing.T, s *Simulation){
		"larger than the state": func(t *testing.T, s *Simulation) { saveValues(t, s, 600) },
		"expired":               func(t *testing.T, s *Simulation) { require.NoError(t, s.RunFor(15*time.Minute)) },
		"failed write": func(t *testing.T, s *Simulation) {
			for member := range 3 {
				getLogSpill(s, member).isFull = true
			}
			saveValues(t, s, 40)
			require.True(t, hasNotice(s, 1, node.NoticeLogSpillFailed, "O7"))
		},
		"WAL waits for space": func(t *testing.T, s *Simulation) {
			for _, source := range s.machines {
				source.diskHang.isWALHung = true
			}
			s.Put(0)
			require.NoError(t, s.RunFor(4*time.Second))
			for _, source := range s.machines {
				source.diskHang.isWALHung = false
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, lagging := startWithSpilledLog(t)
			endLease(t, s)
			require.Empty(t, getLogSpill(s, 1).segments)
			restartAndCatchUp(t, s, lagging)
			require.True(t, hasNotice(s, lagging, node.NoticeSnapshotInstalled, "C2"))
		})
	}
}

// The links, the written bytes and the retained log are a fiftieth of those of workloads/consortium.json.
func TestC8SiteCatchesUpAfterFiveMinutesWithoutLateWrites(t *testing.T) {
	t.Parallel()
	const writeInterval, writeDeadline = 200 * time.Millisecond, 300 * time.Millisecond
	options := DefaultOptions(7)
	options.Sites, options.NetworkLatency, options.MaxClockSkew = BuildConsortiumSites(1), 100*time.Microsecond, 30*time.Second
	options.Limits, options.CheckpointIntervalBlocks = node.Limits{RetainedLogBytes: 2 << 20, SegmentBytes: 1 << 20}, 128
	s := startClusterWithOptions(t, options)
	s.options.ValuePaddingBytes = 800 << 10
	for index := range 30 {
		requireSavedPut(t, s, 1+index%3)
	}
	require.NoError(t, s.RunFor(time.Second))
	s.options.ValuePaddingBytes, s.options.LinkBytesPerSecond = 12<<10, 20*bytesPerMegabit
	s.Partition(0, 1)
	isHealed, lateWriteCount := false, 0
	s.scheduleEvery(writeInterval, func() {
		if write := s.Put(0); isHealed {
			s.scheduleAfter(writeDeadline, func() {
				if !write.IsDone {
					lateWriteCount++
				}
			})
		}
	})
	require.NoError(t, s.RunFor(5*time.Minute))
	s.Heal()
	// Unlike a fleet's writes, those of one key change few chunks.
	dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, "snapshot_request") })
	isHealed = true
	healTime := s.now
	require.NoError(t, s.RunUntil(30*time.Second, func() bool {
		return min(s.GetStatus(0).ExecutedSequence, s.GetStatus(1).ExecutedSequence) >= s.GetCommittedSequence()
	}))
	t.Logf("catch_up_duration=%s", s.now-healTime)
	require.NoError(t, s.RunFor(writeDeadline))
	require.Zero(t, lateWriteCount)
}
