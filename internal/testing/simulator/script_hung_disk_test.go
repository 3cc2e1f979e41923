package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// hangCheckpoints keeps every further checkpoint of members from becoming durable, as a full disk does.
func hangCheckpoints(s *Simulation, members ...int) {
	for _, member := range members {
		running := s.companies[member].machine.process
		// A job waits for its predecessor, and nothing schedules this one.
		running.laneJobs[node.CheckpointLane] = append(running.laneJobs[node.CheckpointLane], node.Job{})
	}
}

func waitForIdleCheckpointLanes(t *testing.T, s *Simulation) {
	t.Helper()
	waitUntil(t, s, func() bool {
		for _, target := range s.machines {
			if len(target.process.laneJobs[node.CheckpointLane]) > 0 {
				return false
			}
		}
		return true
	})
}

func TestReplicaThatCannotVoteIsStalled(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(s *Simulation){
		"WAL":         func(s *Simulation) { s.SetDiskLatency(3, time.Hour) },
		"unheard":     func(s *Simulation) { s.blockLinks(func(from, _ *machine) bool { return from.member == 3 }) },
		"checkpoints": func(s *Simulation) { hangCheckpoints(s, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startCluster(t, 4)
			require.NoError(t, s.RunFor(6*time.Second))
			waitForIdleCheckpointLanes(t, s)
			require.False(t, s.GetStatus(3).IsStalled)
			injectFault(s)
			require.NoError(t, s.RunFor(12*time.Second))
			require.True(t, s.GetStatus(3).IsStalled)
			require.False(t, s.GetStatus(2).IsStalled)
		})
	}
}

func TestC6ReadsContinueWhenCheckpointsHangAtDifferentBlocks(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	waitForIdleCheckpointLanes(t, s)
	hangCheckpoints(s, 2, 3)
	waitUntil(t, s, func() bool { return s.GetCommittedSequence() > 3*s.options.CheckpointIntervalBlocks+2 })
	lastWrite := s.PutFromIdleClient(0)
	require.NoError(t, s.RunFor(4*time.Second))
	require.True(t, lastWrite.IsDone)
	write := s.PutFromIdleClient(1)
	read := s.Get(0)
	waitUntil(t, s, func() bool { return read.Result != nil })
	require.False(t, write.IsDone)
	for member := range 4 {
		require.Equal(t, s.GetCommittedSequence(), s.GetStatus(member).ExecutedSequence, "member=%d", member)
	}
}

// A replica whose checkpoints hang prepares no block, but still locks those that a quorum has prepared.
func TestO5LockFollowsItsBlockInTheWAL(t *testing.T) {
	t.Parallel()
	const member = 3
	s := startCluster(t, 4)
	waitForIdleCheckpointLanes(t, s)
	hangCheckpoints(s, member)
	firstSequence := s.GetCommittedSequence() + 2
	var loggedSequence, lockedSequence uint64
	s.AddCrashPoint(&CrashPoint{Member: member, IsMatch: func(record *wire.Record) bool {
		if block, err := operation.DecodeCommittedBlock(record.GetBlock(), s.genesis.ClusterID); err == nil {
			loggedSequence = block.Sequence
		} else if sequence := record.GetLock().GetBallot().GetSequence(); sequence >= firstSequence {
			lockedSequence = sequence
			require.GreaterOrEqual(t, loggedSequence, lockedSequence)
		}
		return false
	}})
	require.NoError(t, s.RunFor(10*time.Second))
	require.Greater(t, lockedSequence, 5*s.options.CheckpointIntervalBlocks)
}
