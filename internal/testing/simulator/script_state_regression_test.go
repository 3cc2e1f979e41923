package simulator

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// interruptedStore calls interrupt once, when key is first read from an installed checkpoint.
type interruptedStore struct {
	mvcc.Store
	key         string
	interrupt   func()
	isInstalled bool
}

type interruptedSnapshot struct {
	mvcc.StoreSnapshot
	store *interruptedStore
}

func (s *interruptedStore) InstallRanges(ids []wire.Digest) error {
	s.isInstalled = true
	return s.Store.InstallRanges(ids)
}

func (s *interruptedStore) OpenSnapshot() (mvcc.StoreSnapshot, error) {
	snapshot, err := s.Store.OpenSnapshot()
	return interruptedSnapshot{StoreSnapshot: snapshot, store: s}, err
}

func (s *interruptedStore) observeRead(key []byte) {
	if interrupt := s.interrupt; interrupt != nil && s.isInstalled && bytes.Contains(key, []byte(s.key)) {
		s.interrupt = nil
		interrupt()
	}
}

func (s interruptedSnapshot) Get(key []byte) ([]byte, error) {
	s.store.observeRead(key)
	return s.StoreSnapshot.Get(key)
}

func (s interruptedSnapshot) AppendValue(buffer, key []byte) ([]byte, error) {
	s.store.observeRead(key)
	return s.StoreSnapshot.AppendValue(buffer, key)
}

// prepareReplacement returns a cluster whose checkpoint has version 1 of key 1. The caller writes that key again.
// runDuringReplacement then runs step while members have installed the checkpoint, and have not repeated that write.
func prepareReplacement(t *testing.T, members ...int) (s *Simulation, runDuringReplacement func(step func())) {
	return prepareReplacementWithOptions(t, DefaultOptions(7), members...)
}

func prepareReplacementWithOptions(t *testing.T, options Options, members ...int) (*Simulation, func(step func())) {
	options.Scrub, options.CheckpointIntervalBlocks = fastScrub, 128
	s := startClusterWithOptions(t, options)
	requireSavedPut(t, s, 1)
	var runStep func()
	interruptedCount, isDone := 0, false
	// The simulation continues inside each interrupted job, as the other goroutines of a replica do.
	interrupt := func() {
		if interruptedCount++; interruptedCount == len(members) {
			runStep()
			isDone = true
		}
		waitUntil(t, s, func() bool { return isDone })
	}
	for _, member := range members {
		s.machines[member].wrapStore = func(store mvcc.Store) mvcc.Store {
			return &interruptedStore{Store: store, key: keyNames[1], interrupt: interrupt}
		}
		s.Kill(member)
		s.Start(member)
	}
	writeUntilCheckpoint(t, s, 0)
	require.NoError(t, s.RunFor(200*time.Millisecond))
	return s, func(step func()) {
		runStep = step
		dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, "repair_request") })
		for _, member := range members {
			s.machines[member].disk.store.DamageValue([]byte("dh"))
		}
		waitUntil(t, s, func() bool { return isDone })
	}
}

func TestReplacingReplicaAdmitsNoRequestOrRevokedBinding(t *testing.T) {
	t.Parallel()
	s, runDuringReplacement := prepareReplacement(t, 4)
	requireSavedPut(t, s, 1)
	request := s.GetCommittedBlock(s.GetCommittedSequence()).Requests[0]
	revoked := s.machines[3].process.binding
	s.Kill(3)
	waitForCode(t, s, s.revokeCertificate(s.companies[3], revoked.Channel), wire.Code_CODE_OK)
	require.NoError(t, s.RunFor(50*time.Millisecond))
	replacing, confirmedSequence := s.machines[4].process, s.GetStatus(4).ExecutedSequence
	runDuringReplacement(func() {
		replacing.handleEvent(node.PeerBound{Member: 3, Binding: revoked, IsNewConnection: true})
		require.False(t, s.GetStatus(4).Peers[3].IsBound)
		require.ErrorIs(t, replacing.node.AdmitRequest(request.Encoded, s.GetTime()).Err, node.ErrNotServing)
		require.GreaterOrEqual(t, replacing.node.GetExecutedSequence(), confirmedSequence)
	})
	waitUntil(t, s, func() bool { return hasNotice(s, 4, node.NoticeSnapshotInstalled, "C2") })
	require.False(t, s.GetStatus(4).Peers[3].IsBound)
	requireRepairWithoutRecovery(t, s)
}

func TestReplicasWithEarlierCheckpointKeepTheirVotes(t *testing.T) {
	t.Parallel()
	s := startClusterWithCheckpoint(t, fastScrub)
	earlierStore := s.machines[0].disk.store.Clone()
	for range 3 { // The WAL loses the blocks after that checkpoint.
		writeUntilCheckpoint(t, s, 0)
	}
	for member := range 3 {
		s.Kill(member)
		s.machines[member].disk.store = earlierStore.Clone()
		s.Start(member)
	}
	requireRepairWithoutRecovery(t, s)
}

func TestReplicaBehindRestoredLockRequestsNoKeys(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	_, allowCommits := dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, "commit") })
	s.Put(0)
	require.NoError(t, s.RunFor(50*time.Millisecond))
	for member := range 4 {
		s.Kill(member)
		s.Start(member)
	}
	require.NoError(t, s.RunFor(time.Second))
	for member, restarted := range s.machines {
		require.False(t, s.GetStatus(member).IsVoting)
		require.Len(t, restarted.disk.keys, 2)
	}
	allowCommits()
	require.NoError(t, s.Converge())
}

func TestKeysOfAbandonedRecoveryAreErased(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	s.Kill(2) // The recovery lacks a quorum.
	s.Kill(3)
	repairIssuer := s.SilenceIssuer(3)
	s.Start(3)
	waitUntil(t, s, func() bool { return len(s.machines[3].disk.keys) == 4 })
	repairIssuer()
	requireSavedPut(t, s, 0)
	require.NoError(t, s.RunFor(100*time.Millisecond))
	require.Len(t, s.machines[3].disk.keys, 2)
}

func TestReplacingReplicaAnswersNoReadFromEarlierState(t *testing.T) {
	t.Parallel()
	s, runDuringReplacement := prepareReplacement(t, 4)
	requireSavedPut(t, s, 1)
	require.NoError(t, s.RunFor(50*time.Millisecond))
	replacing := s.machines[4].process.node
	readLatest := func() (*wire.ReadAnswer, error) {
		return replacing.Read(s.clients[0].keys[0].Identity, buildGet(1), mvcc.Latest, true)
	}
	expected, err := readLatest()
	require.NoError(t, err)
	hasExpectedAnswer := func() bool {
		answer, err := readLatest()
		if err == nil {
			require.GreaterOrEqual(t, answer.ExecutedSequence, expected.ExecutedSequence)
			require.Equal(t, expected.Result, answer.Result)
		}
		return err == nil
	}
	runDuringReplacement(func() { require.False(t, hasExpectedAnswer()) })
	waitUntil(t, s, hasExpectedAnswer)
	requireRepairWithoutRecovery(t, s)
}

// The replacing member, a lagging one and the liar are a quorum whose states lack the second put.
func TestC7HostReadsNoEarlierVersionFromReplacingReplica(t *testing.T) {
	t.Parallel()
	const replacing, lagging, liar = 1, 2, 3
	options := DefaultOptions(4)
	options.Liars = []int{liar}
	s, runDuringReplacement := prepareReplacementWithOptions(t, options, replacing)
	requireVersion(t, s, 1, 1)
	_, reconnect := dropMessages(s, func(packet Packet) bool { return packet.To == lagging })
	requireSavedPut(t, s, 1)
	startCopyingLaggingReplica(t, s)
	s.BlockClients(0)
	var reads []*Read
	var isVoting bool
	runDuringReplacement(func() {
		isVoting = s.GetStatus(replacing).IsVoting
		for range options.MemberCount { // Only one member is asked for a frame's results.
			reads = append(reads, s.Get(1))
			require.NoError(t, s.RunFor(500*time.Millisecond), "C7 violated: a host read an earlier version")
		}
	})
	require.False(t, isVoting, "C7 violated: the replica reports that it serves")
	reconnect()
	s.BlockClients()
	for _, read := range reads {
		waitUntil(t, s, func() bool { return read.Result != nil })
		require.EqualValues(t, 2, read.Result.Value.CurrentVersion)
	}
}
