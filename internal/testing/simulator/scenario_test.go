package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/wire"
)

const stepTimeout = 10 * time.Second

// requireSavedPut writes a key and waits for the receipt.
func requireSavedPut(t *testing.T, s *Simulation, key int) *Write {
	t.Helper()
	write := s.Put(key)
	require.NoError(t, s.RunUntil(stepTimeout, func() bool { return write.IsDone }))
	require.Equal(t, wire.Code_CODE_OK, write.Result.GetCode())
	return write
}

// requireVersion reads a key and compares its current version.
func requireVersion(t *testing.T, s *Simulation, key int, expectedVersion uint64) {
	t.Helper()
	read := s.Get(key)
	require.NoError(t, s.RunUntil(stepTimeout, func() bool { return read.Result != nil }))
	require.Equal(t, expectedVersion, read.Result.Value.GetCurrentVersion())
}

func requireFailure(t *testing.T, err error, expectedRule Rule) {
	t.Helper()
	var failure *Failure
	require.ErrorAs(t, err, &failure)
	require.Equal(t, expectedRule, failure.Rule, failure)
}

func TestWriteSurvivesPrimaryThatAloneSawTheCommitQuorum(t *testing.T) {
	t.Parallel()
	s := New(DefaultOptions(4))
	requireSavedPut(t, s, 0)
	removeFilter := s.AddFilter(func(packet Packet) bool { return packet.To == 0 || packet.Message.GetCommit() == nil })
	s.AddCrashPoint(&CrashPoint{Member: 0, IsRecordSynced: true, IsMatch: func(record *wire.Record) bool {
		return record.GetCommit() != nil && len(s.GetCommittedBlock(record.GetCommit().Ballot.Sequence).Requests) > 0
	}})
	write := s.Put(0)
	require.NoError(t, s.RunUntil(stepTimeout, func() bool { return s.GetStatus(0).Epoch == nil }))
	committedSequence := s.GetCommittedSequence()
	require.NoError(t, s.RunUntil(stepTimeout, func() bool { return s.GetStatus(1).View > 0 }))
	require.Less(t, s.GetStatus(1).CommittedSequence, committedSequence)

	removeFilter()
	require.NoError(t, s.RunUntil(stepTimeout, func() bool { return write.IsDone }))
	require.Equal(t, committedSequence, write.Result.Sequence)
	requireVersion(t, s, 0, 2)
	require.NoError(t, s.Converge())
}

func TestRelayedVoteIsRejectedUnderK6(t *testing.T) {
	t.Parallel()
	options := DefaultOptions(4)
	options.Liars = []int{3}
	s := New(options)
	var relayed *wire.PeerMessage
	s.AddFilter(func(packet Packet) bool {
		if packet.From == 2 && packet.Message.GetCommit() != nil {
			relayed = packet.Message
		}
		return true
	})
	requireSavedPut(t, s, 0)
	s.Inject(Packet{From: 3, To: 1, Message: relayed})
	require.NoError(t, s.RunFor(50*time.Millisecond))
	require.True(t, slices.ContainsFunc(s.GetNotices(node.NoticeMessageRejected), func(notice Notice) bool {
		return notice.Reporter == 1 && notice.Member == 3 && notice.Rule == "K6"
	}))
}

func TestLostAndOldDisksRecoverBySnapshot(t *testing.T) {
	t.Parallel()
	s := New(DefaultOptions(7))
	requireSavedPut(t, s, 0)
	rollBack := s.SaveDisk(5)
	require.NoError(t, s.RunFor(5*time.Second))
	requireSavedPut(t, s, 0)
	rollBack()
	s.Wipe(6)
	require.NoError(t, s.Converge())
	// A replica serves one sync before it reports the end of its recovery.
	hasFinished := func() bool { return len(s.GetNotices(node.NoticeRecoveryFinished)) >= 2 }
	require.NoError(t, s.RunUntil(20*time.Millisecond, hasFinished))
	for _, kind := range []node.NoticeKind{node.NoticeRecoveryStarted, node.NoticeSnapshotInstalled, node.NoticeRecoveryFinished} {
		require.Len(t, s.GetNotices(kind), 2, kind)
	}
	requireVersion(t, s, 0, 3)
}

func TestClusterStartsAfterEveryCertificateHasExpired(t *testing.T) {
	t.Parallel()
	options := DefaultOptions(4)
	options.RotationInterval = 2 * time.Second
	s := New(options)
	requireSavedPut(t, s, 1)
	for member := range options.MemberCount {
		s.Crash(member)
	}
	require.NoError(t, s.RunFor(time.Minute))
	require.NoError(t, s.Converge())
	requireVersion(t, s, 1, 1)
}

func TestEclipsedClientGetsNoAnswer(t *testing.T) {
	t.Parallel()
	options := DefaultOptions(7)
	options.Liars, options.Lies = []int{5, 6}, Lies{LiesToClients: true, LiesInCatchUp: true}
	s := New(options)
	requireSavedPut(t, s, 0)
	isLagging := func(member int) bool { return member == 3 || member == 4 }
	isCurrent := func(member int) bool { return member < 3 }
	s.AddFilter(func(packet Packet) bool {
		isCut := isLagging(packet.From) && isCurrent(packet.To) || isCurrent(packet.From) && isLagging(packet.To)
		// The liars relay nothing true that would let the lagging replicas follow.
		return !isCut && (!isLagging(packet.To) || packet.Message.GetExecutedAnswer() == nil)
	})
	for _, member := range []int{0, 1, 2} {
		s.RequestRotation(member)
	}
	require.NoError(t, s.RunUntil(stepTimeout, func() bool {
		return !slices.ContainsFunc(s.GetStatus(0).Epoch.Keys[:3], func(keys *wire.MemberKeys) bool { return keys.Generation == 0 })
	}))

	s.BlockClients(0, 1, 2)
	read := s.Get(0)
	require.NoError(t, s.RunFor(2*time.Second))
	require.Nil(t, read.Result)
	require.Zero(t, s.GetStatus(3).Epoch.Number)
	require.NoError(t, s.Converge())
	require.NoError(t, s.RunUntil(stepTimeout, func() bool { return read.Result != nil }))
}

func TestRunUntilReportsTimeout(t *testing.T) {
	t.Parallel()
	s := New(DefaultOptions(4))
	s.Partition(0, 1)
	write := s.Put(0)
	requireFailure(t, s.RunUntil(2*time.Second, func() bool { return write.IsDone }), RuleLiveness)
}
