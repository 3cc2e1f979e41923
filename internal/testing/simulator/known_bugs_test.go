package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// addReturningReplicaWhoseVotersHaveLeft requires returning to be the last of five members.
func addReturningReplicaWhoseVotersHaveLeft(t *testing.T, returning int) *Simulation {
	options := DefaultOptions(5)
	options.SpareCount = 3
	s := startClusterWithOptions(t, options)
	s.RemoveMember(returning)
	waitForVoters(t, s, 0, 1, 2, 3)
	s.Partition(returning) // It would otherwise finish a transfer that a replaced member has confirmed.
	for index := range options.SpareCount {
		replaceMember(t, s, options.MemberCount+index, 1+index)
		requireSavedPut(t, s, 0)
		s.Kill(1 + index)
	}
	s.Heal()
	running := s.companies[returning].machine.process
	s.companies[returning].keepsDiskOnReturn, s.companies[returning].keepsProcessOnReturn = true, true
	s.AddMember(returning)
	require.NoError(t, s.RunFor(10*time.Second))
	require.True(t, running.isRunning())
	return s
}

func TestReturningReplicaFollowsListsThatItsVotersHaveLeft(t *testing.T) {
	t.Parallel()
	const returning = 4
	s := addReturningReplicaWhoseVotersHaveLeft(t, returning)
	knownbugtest.ExpectFailure(t, `^Should be true`, func(t require.TestingT) {
		require.True(t, s.ledger.getLatestEpoch().IsVoter(returning))
	})
}

func TestReturningReplicaWhoseVotersHaveLeftJoinsAfterRestart(t *testing.T) {
	t.Parallel()
	const returning = 4
	s := addReturningReplicaWhoseVotersHaveLeft(t, returning)
	require.True(t, s.ledger.getLatestEpoch().IsCandidate(returning), "one voter's report must not suffice")
	requireVersion(t, s, 0, 4)
	requireSavedPut(t, s, 0)
	s.Kill(returning)
	s.Start(returning) // The simulator has installed the current trust file.
	require.NoError(t, s.RunUntil(5*time.Second, func() bool { return s.ledger.getLatestEpoch().IsVoter(returning) }))
	requireVersion(t, s, 0, 5)
}

// Two members have prepared the put, and the disks of the others take no record.
func TestKeyWithOverdueWriteIsReadableOnFullDisks(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	requireSavedPut(t, s, 1)
	require.NoError(t, s.RunFor(20*time.Millisecond))
	s.SetDiskLatency(2, time.Hour)
	s.SetDiskLatency(3, time.Hour)
	s.startWrite(s.clients[0], s.buildTransaction(s.buildPut(0, nil)), nil, time.Second)
	require.NoError(t, s.RunFor(5*time.Second))
	requireVersion(t, s, 1, 1)
	read := s.Get(0)
	require.NoError(t, s.RunFor(5*time.Second))
	knownbugtest.ExpectFailure(t, `^Expected value not to be nil`, func(t require.TestingT) {
		require.NotNil(t, read.Result)
	})
}

// Two members have locked a block, and their disks fill before their COMMITs leave. They have no room for the segment that a start opens.
func TestOtherKeysAreReadableAfterRestartOnFullDisks(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	requireSavedPut(t, s, 1)
	require.NoError(t, s.RunFor(20*time.Millisecond))
	_, repair := dropMessages(s, func(packet Packet) bool {
		isCommit := packet.From >= 2 && isMessageKind(packet, "commit")
		if isCommit {
			s.SetDiskLatency(packet.From, time.Hour)
		}
		return isCommit || packet.To >= 2 && isMessageKind(packet, "commit")
	})
	s.Put(0)
	require.NoError(t, s.RunFor(2*time.Second))
	requireVersion(t, s, 1, 1)
	repair()
	for _, member := range []int{2, 3} {
		s.Crash(member)
		s.Start(member)
	}
	read := s.Get(1)
	require.NoError(t, s.RunFor(5*time.Second))
	knownbugtest.ExpectFailure(t, `^Expected value not to be nil`, func(t require.TestingT) {
		require.NotNil(t, read.Result)
	})
}

// Nothing that the two replicas can reach tells this from a rollback of both disks.
func TestClusterStartsWhileMoreThanFaultCountIssuersStaySilent(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	requireSavedPut(t, s, 0)
	for member := range 2 {
		s.SilenceIssuer(member)
		s.Crash(member)
		s.Start(member)
	}
	write := s.Put(0)
	require.NoError(t, s.RunFor(10*time.Second))
	knownbugtest.ExpectFailure(t, `^Should be true`, func(t require.TestingT) { require.True(t, write.IsDone) })
}

// The signed deadline is that of a host whose clock is two minutes ahead.
func TestWriteOfHostWithFastClockEndsWithinTwoMinutes(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	requireSavedPut(t, s, 0)
	dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, "proposal", "new_view") })
	write := s.startWrite(s.clients[0], s.buildTransaction(s.buildPut(0, nil)), nil, 2*time.Minute+55*time.Second)
	require.NoError(t, s.RunFor(2*time.Minute+time.Second))
	s.Heal()
	require.NoError(t, s.RunFor(30*time.Second))
	knownbugtest.ExpectFailure(t, `^Expected nil, but got`, func(t require.TestingT) {
		require.Nil(t, write.recordedResult)
	})
}
