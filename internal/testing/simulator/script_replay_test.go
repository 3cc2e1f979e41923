package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

const replayingMember, replayedBlockCount = 3, 600

// urgencyRecorder lists Commit.IsUrgent of each checkpoint.
type urgencyRecorder struct {
	mvcc.Store
	urgencies []bool
}

func (r *urgencyRecorder) ApplyCommit(commit mvcc.Commit) error {
	r.urgencies = append(r.urgencies, commit.IsUrgent)
	return r.Store.ApplyCommit(commit)
}

// startClusterForReplay serves no snapshot, which the writes of one key would make cheaper than the log.
func startClusterForReplay(t *testing.T) *Simulation {
	options := DefaultOptions(4)
	options.Limits, options.MaxClockSkew, options.CheckpointIntervalBlocks = node.DefaultLimits(), 30*time.Second, 128
	options.ValuePaddingBytes, options.LinkBytesPerSecond = 16<<10, 1000*bytesPerMegabit
	s := startClusterWithOptions(t, options)
	dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, "snapshot_request") })
	return s
}

func TestReplayUsesUrgentCheckpointsAndLongJobsOnlyWhileFarBehind(t *testing.T) {
	t.Parallel()
	s, recorder := startClusterForReplay(t), &urgencyRecorder{}
	s.Kill(replayingMember)
	for range replayedBlockCount {
		requireSavedPut(t, s, 0)
	}
	s.machines[replayingMember].wrapStore = func(store mvcc.Store) mvcc.Store {
		recorder.Store = store
		return recorder
	}
	s.options.LaneLatencies[node.ExecutionLane] = 20 * time.Millisecond // The fetch is then faster than execution.
	s.Start(replayingMember)
	var jobLengths []uint64
	targetSequence, sequence := s.GetCommittedSequence(), s.GetStatus(replayingMember).ExecutedSequence
	waitUntil(t, s, func() bool {
		if executed := s.GetStatus(replayingMember).ExecutedSequence; executed > sequence {
			jobLengths, sequence = append(jobLengths, executed-sequence), executed
		}
		return sequence >= targetSequence && len(recorder.urgencies) == 4
	})
	require.Equal(t, []bool{true, true, false, false}, recorder.urgencies, "checkpoints of the replay")
	require.Greater(t, slices.Max(jobLengths), uint64(64), "blocks per execution job")
	require.LessOrEqual(t, slices.Max(jobLengths[len(jobLengths)-8:]), uint64(16))
}

// The replica was cut off but kept running, so it queues the clients' writes while it fetches the log for over 3 s.
func TestV5ReplayingReplicaSuspectsNoCorrectPrimary(t *testing.T) {
	t.Parallel()
	s := startClusterForReplay(t)
	resume := s.Pause(replayingMember)
	_, reconnect := dropMessages(s, func(packet Packet) bool { return packet.To == replayingMember })
	for range replayedBlockCount {
		requireSavedPut(t, s, 0)
	}
	s.options.ValuePaddingBytes, s.companies[replayingMember].machine.downlinkBytesPerSecond = 0, 10*bytesPerMegabit
	reconnect()
	resume()
	s.scheduleEvery(100*time.Millisecond, func() { s.Put(0) })
	require.NoError(t, s.RunFor(time.Second))
	suspicionCount, forwardCount := len(s.GetNotices(node.NoticePrimarySuspected)), 0
	observeMessages(s, func(packet Packet) {
		if packet.From == replayingMember && packet.Message.GetForward() != nil {
			forwardCount++
		}
	})
	require.NoError(t, s.RunFor(2*time.Second))
	status := s.GetStatus(replayingMember)
	require.Greater(t, s.GetCommittedSequence()-status.ExecutedSequence, uint64(256))
	require.Positive(t, status.QueuedRequestCount)
	require.Zero(t, forwardCount, "forwards during the replay")
	require.Len(t, s.GetNotices(node.NoticePrimarySuspected), suspicionCount)
	require.Zero(t, suspicionCount)
}
