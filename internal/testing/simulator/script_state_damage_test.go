package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (o *Options) disableStateDamage() {
	o.Faults = slices.DeleteFunc(o.Faults, func(name FaultKind) bool { return name == stateDamageFault })
	o.Scrub = node.ScrubPace{}
}

func TestFixedSeedsWithoutStateDamage(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= fixedSeedCount; seed++ {
		if options := DrawOptions(seed); slices.Contains(options.Faults, stateDamageFault) {
			options.disableStateDamage()
			require.Nil(t, RunSeed(options).Failure, "seed=%d", seed)
		}
	}
}

// writeUntilCheckpoint writes key 0 until member has saved another checkpoint.
func writeUntilCheckpoint(t *testing.T, s *Simulation, member int) {
	t.Helper()
	for previous := s.GetStatus(member).CheckpointSequence; s.GetStatus(member).CheckpointSequence == previous; {
		requireSavedPut(t, s, 0)
		require.NoError(t, s.RunFor(20*time.Millisecond))
	}
}

func startClusterWithCheckpoint(t *testing.T, scrub node.ScrubPace, liars ...int) *Simulation {
	options := DefaultOptions(7)
	options.Scrub, options.Liars = scrub, liars
	s := startClusterWithOptions(t, options)
	writeUntilCheckpoint(t, s, 0)
	require.NoError(t, s.RunFor(50*time.Millisecond))
	return s
}

// damageValues damages the stored values of member whose position has this remainder.
func damageValues(s *Simulation, member, remainder, modulus int) {
	store := s.companies[member].machine.disk.store
	keys, _ := store.ListKeys()
	for position := remainder; position < len(keys); position += modulus {
		store.DamageValue(keys[position])
	}
}

func requireRepairWithoutRecovery(t *testing.T, s *Simulation) {
	t.Helper()
	require.NoError(t, s.Converge())
	require.NoError(t, s.RunFor(2*time.Second))
	require.False(t, slices.ContainsFunc(s.machines, (*machine).hasDamagedValue))
	require.Empty(t, s.GetNotices(node.NoticeRecoveryStarted))
	require.Empty(t, s.GetNotices(node.NoticeKeyDistrusted))
}

func TestScrubRepairsChunkThatIsDamagedOnEveryReplica(t *testing.T) {
	t.Parallel()
	s := startClusterWithCheckpoint(t, fastScrub)
	for member := range 7 {
		damageValues(s, member, member, 7)
	}
	require.NoError(t, s.RunFor(fastScrub.MinPeriod+100*time.Millisecond))
	require.False(t, slices.ContainsFunc(s.machines, (*machine).hasDamagedValue))
	require.Empty(t, s.GetNotices(node.NoticeSnapshotInstalled))
	requireRepairWithoutRecovery(t, s)
}

func TestForgedValuesDoNotRepairChunk(t *testing.T) {
	t.Parallel()
	s := startClusterWithCheckpoint(t, fastScrub, 1, 2)
	forgedCount := 0
	s.AddFilter(func(packet Packet) bool {
		if packet.Message.GetRepairResponse() == nil {
			return true
		}
		if packet.From == 1 || packet.From == 2 {
			packet.Message = packet.Message.CloneVT()
			values := packet.Message.GetRepairResponse().Values
			values[len(values)-1] ^= 1
			s.Inject(packet)
			forgedCount++
		}
		return false
	})
	dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, "snapshot_response") })
	damageValues(s, 3, 2, 2)
	waitUntil(t, s, func() bool { return forgedCount >= 4 })
	require.True(t, s.GetStatus(3).Damage.IsDamaged())
	requireRepairWithoutRecovery(t, s)
}

// After a restart no record is in memory, so execution, checkpoints, reads or the start itself meet the damage.
func TestEachRecordIsRepairedOnMoreThanFaultCountReplicas(t *testing.T) {
	t.Parallel()
	keys, _ := startClusterWithCheckpoint(t, fastScrub).machines[0].disk.store.ListKeys()
	for position, key := range keys {
		for _, isBeforeStart := range []bool{false, true} {
			t.Run(fmt.Sprintf("key=%.2s,is_before_start=%t", key, isBeforeStart), func(t *testing.T) {
				t.Parallel()
				s := startClusterWithCheckpoint(t, fastScrub)
				for member := range 3 {
					s.Kill(member)
					if isBeforeStart {
						damageValues(s, member, position, len(keys))
					}
					s.Start(member)
					if !isBeforeStart {
						damageValues(s, member, position, len(keys))
					}
				}
				requireRepairWithoutRecovery(t, s)
			})
		}
	}
}

// suspendThreeReplicas leaves members 4 to 6 at a damaged checkpoint, and the others at later ones.
func suspendThreeReplicas(t *testing.T, laterCheckpointCount int) (s *Simulation, allowRepair func()) {
	s = startClusterWithCheckpoint(t, fastScrub)
	_, allowRepair = dropMessages(s, func(packet Packet) bool {
		return isMessageKind(packet, "repair_request", "snapshot_request")
	})
	for _, suspended := range s.machines[4:] {
		suspended.diskHang.isLaneHung[node.CheckpointLane] = true
	}
	for range laterCheckpointCount {
		writeUntilCheckpoint(t, s, 0)
	}
	requireSavedPut(t, s, 1)
	require.NoError(t, s.RunFor(200*time.Millisecond))
	for member := 4; member < 7; member++ {
		s.Kill(member)
		s.machines[member].diskHang = diskHang{}
		s.Start(member)
		keys, _ := s.machines[member].disk.store.ListKeys()
		const headKey = "dh" // Each checkpoint reads and replaces this record.
		require.Contains(t, keys, []byte(headKey))
		s.machines[member].disk.store.DamageValue([]byte(headKey))
	}
	require.NoError(t, s.RunFor(time.Second))
	require.True(t, s.GetStatus(4).Damage.IsDamaged())
	require.Less(t, s.GetStatus(4).CheckpointSequence, s.GetStatus(0).CheckpointSequence)
	return s, allowRepair
}

func TestPeersRetainCheckpointThatQuorumStates(t *testing.T) {
	t.Parallel()
	s, allowRepair := suspendThreeReplicas(t, 3)
	dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, "snapshot_request") })
	allowRepair()
	waitUntil(t, s, func() bool { return len(s.GetNotices(node.NoticeStateRepaired)) >= 3 })
	requireRepairWithoutRecovery(t, s)
}

func TestLaterCheckpointReplacesValueThatNoPeerHas(t *testing.T) {
	t.Parallel()
	requireReplacementByLaterCheckpoint(t, 1, stepTimeout)
}

// The damaged replicas first ask each other for their checkpoint. Their suspended execution raises the base timeout
// before that transfer has stalled.
func TestC7SuspendedExecutionDoesNotExtendTransferFromDamagedPeers(t *testing.T) {
	t.Parallel()
	requireReplacementByLaterCheckpoint(t, 2, 15*time.Second)
}

func requireReplacementByLaterCheckpoint(t *testing.T, laterCheckpointCount int, timeout time.Duration) {
	s, allowRepair := suspendThreeReplicas(t, laterCheckpointCount)
	for member := range 4 { // A restart keeps only the latest checkpoint.
		s.Kill(member)
		s.Start(member)
	}
	require.Greater(t, s.GetStatus(4).ExecutedSequence, s.GetStatus(0).CheckpointSequence)
	allowRepair()
	var executedSequence uint64
	require.NoError(t, s.RunUntil(timeout, func() bool {
		sequence := s.machines[4].process.node.GetExecutedSequence()
		require.GreaterOrEqual(t, sequence, executedSequence, "reads must not see the state of the checkpoint")
		executedSequence = sequence
		return len(s.GetNotices(node.NoticeSnapshotInstalled)) >= 3
	}))
	requireVersion(t, s, 1, 1)
	requireRepairWithoutRecovery(t, s)
}

func TestReplicasWithoutStateKeepVotesAndLock(t *testing.T) {
	t.Parallel()
	s := startClusterWithCheckpoint(t, fastScrub)
	for range 3 { // The WAL loses its first blocks.
		writeUntilCheckpoint(t, s, 0)
	}
	_, allowCommits := dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, "commit") })
	write := s.Put(1)
	require.NoError(t, s.RunFor(50*time.Millisecond))
	for member := range 6 { // One source is fewer than f+1, so each replica relies on the digest in its own WAL.
		s.Kill(member)
		s.machines[member].disk.store = mvcc.NewMemoryStore()
		s.Start(member)
		require.True(t, s.GetStatus(member).Damage.IsRebuilding)
	}
	records := slices.Clone(getAppendedRecords(s, 0))
	waitUntil(t, s, func() bool { return !s.GetStatus(0).Damage.IsRebuilding })
	require.Equal(t, records, getAppendedRecords(s, 0))
	allowCommits()
	waitForCode(t, s, write, wire.Code_CODE_OK)
	requireRepairWithoutRecovery(t, s)
}

func TestSnapshotTransferFromDamagedSources(t *testing.T) {
	t.Parallel()
	s := startClusterWithCheckpoint(t, node.ScrubPace{})
	s.Kill(6)
	for range 4 {
		writeUntilCheckpoint(t, s, 0)
	}
	require.NoError(t, s.RunFor(100*time.Millisecond))
	for member := range 6 {
		keys, _ := s.machines[member].disk.store.ListKeys()
		damageValues(s, member, len(keys)-1-member, len(keys))
	}
	_, allowOlderCheckpoints := dropMessages(s, func(packet Packet) bool {
		request := packet.Message.GetSnapshotRequest()
		return request != nil && request.Sequence != s.GetStatus(0).CheckpointSequence
	})
	s.Start(6)
	waitUntil(t, s, func() bool { return hasNotice(s, 6, node.NoticeSnapshotInstalled, "C2") })
	allowOlderCheckpoints()
	require.NotEmpty(t, s.GetNotices(node.NoticeStateRepaired))
	require.NoError(t, s.Converge())
}
