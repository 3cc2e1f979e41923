package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func startClusterWithSpares(t *testing.T, voterCount, spareCount int) *Simulation {
	t.Helper()
	options := DefaultOptions(voterCount)
	options.SpareCount = spareCount
	return startClusterWithOptions(t, options)
}

// requireChangeWaitsFor requires that the cluster serves without the pending change until members have started.
func requireChangeWaitsFor(t *testing.T, s *Simulation, members ...int) {
	t.Helper()
	voters := slices.Clone(s.ledger.getLatestEpoch().GetVoters())
	for _, member := range members {
		require.NoError(t, s.RunFor(5*time.Second))
		require.Equal(t, voters, s.ledger.getLatestEpoch().GetVoters(), "M11 violated")
		requireSavedPut(t, s, 0)
		s.Start(member)
	}
	waitUntil(t, s, func() bool { return !s.IsChangingMembers() })
	requireSavedPut(t, s, 0)
}

// Members 4 and 5 stop at any moment of the addition. With member 6 and two Byzantine members, they would be a quorum
// of the first list. The candidate's commands are lost for longer than their deadline.
func TestM11ReplacementWaitsWhileFirstListWouldRegainItsQuorum(t *testing.T) {
	t.Parallel()
	const replaced, added = 6, 7
	for name, isDue := range map[string]func(s *Simulation) bool{
		"before the addition":  func(*Simulation) bool { return true },
		"before the promotion": func(s *Simulation) bool { return s.GetStatus(added).QueuedRequestCount > 0 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startClusterWithSpares(t, 7, 1)
			_, reconnect := dropMessages(s, func(packet Packet) bool {
				return packet.From == added && packet.Message.GetOwnRequest() != nil
			})
			s.AddMember(added)
			waitUntil(t, s, func() bool { return isDue(s) })
			s.Kill(4)
			s.Kill(5)
			require.NoError(t, s.RunFor(70*time.Second))
			reconnect()
			waitForVoters(t, s, 0, 1, 2, 3, 4, 5, 6, 7)
			s.RemoveMember(replaced)
			requireChangeWaitsFor(t, s, 4, 5)
			require.Equal(t, []int{0, 1, 2, 3, 4, 5, 7}, s.ledger.getLatestEpoch().GetVoters())
		})
	}
}

// Two Byzantine members among seven could confirm a forged block to a replica that lags on the list of four or five.
func TestM11FaultCountRisesOnlyOnceNoVoterLagsOnSmallerList(t *testing.T) {
	t.Parallel()
	const lagging = 3
	s := startClusterWithSpares(t, 4, 3)
	s.Kill(lagging)
	s.AddMember(4)
	waitForVoters(t, s, 0, 1, 2, 3, 4)
	s.AddMember(5)
	waitForVoters(t, s, 0, 1, 2, 3, 4, 5)
	s.AddMember(6)
	requireChangeWaitsFor(t, s, lagging)
	require.Equal(t, 2, s.ledger.getLatestEpoch().GetFaultCount())
}

func TestM11FaultyMembersCannotBlockTheirOwnReplacement(t *testing.T) {
	t.Parallel()
	s := startClusterWithSpares(t, 7, 2)
	s.Kill(5)
	s.Kill(6)
	s.RemoveMember(5) // It is expelled, so that no removal waits for it.
	waitUntil(t, s, func() bool { return !s.IsChangingMembers() })
	replaceMember(t, s, 7, 6)
	replaceMember(t, s, 8, 5)
	require.Equal(t, []int{0, 1, 2, 3, 4, 7, 8}, s.ledger.getLatestEpoch().GetVoters())
	require.Equal(t, 7, s.ledger.getLatestEpoch().GetSize())
	requireSavedPut(t, s, 0)
}

func TestM11ExpelledMembersCountAsFaultyUntilTheyAreReplaced(t *testing.T) {
	t.Parallel()
	s := startClusterWithSpares(t, 7, 2)
	for _, member := range []int{6, 5} {
		s.Kill(member)
		s.RemoveMember(member)
		waitUntil(t, s, func() bool { return !s.IsChangingMembers() })
		require.Equal(t, 5, s.ledger.getLatestEpoch().GetQuorumSize())
		requireSavedPut(t, s, 0)
	}
	replaceMember(t, s, 7, 6)
	replaceMember(t, s, 8, 5)
	require.Equal(t, 2, s.ledger.getLatestEpoch().GetVoterFaultCount())
	s.Kill(0)
	s.Kill(1)
	requireSavedPut(t, s, 0)
}

func TestM11CandidateRaisesNoFaultCountBeforeSwitchOfRules(t *testing.T) {
	t.Parallel()
	options := DefaultOptions(5)
	options.SpareCount, options.HasBaseRules, options.AdmitsWritesBeforeSwitch = 2, true, true
	s := startClusterWithOptions(t, options)
	s.AddMember(5)
	waitForVoters(t, s, 0, 1, 2, 3, 4, 5)
	s.AddMember(6)
	require.NoError(t, s.RunFor(5*time.Second))
	require.True(t, s.ledger.getLatestEpoch().IsCandidate(6), "M11 violated")
}

// Members 4 and 5 miss the promotion. With two Byzantine members, they would be a quorum of the list of six.
func TestM2LargerListStartsOnlyOncePreviousListHasNoQuorum(t *testing.T) {
	t.Parallel()
	const added = 6
	s := startClusterWithSpares(t, 6, 1)
	_, sendKeys := dropMessages(s, func(packet Packet) bool {
		return packet.From == added && packet.Message.GetOwnRequest() != nil
	})
	s.AddMember(added)
	require.NoError(t, s.RunFor(2*time.Second))
	sendKeys()
	dropMessages(s, func(packet Packet) bool { return packet.To == 4 || packet.To == 5 })
	waitUntil(t, s, func() bool { return s.ledger.getLatestEpoch().IsVoter(added) })
	write := s.startWrite(s.clients[1], s.buildTransaction(s.buildPut(0, nil)), nil, longDeadline)
	require.NoError(t, s.RunFor(2*time.Second))
	require.Nil(t, write.recordedResult, "M2 violated: the new list saved a write while the previous one had a quorum")
	s.Kill(5)
	s.Heal()
	waitUntil(t, s, func() bool { return write.recordedResult != nil })
}

// All six voters have logged the addition before two of them stop. The hand-over to seven needs five of the six (M2).
func TestM2SeventhMemberWaitsWhileItsHandOverCannotFinish(t *testing.T) {
	t.Parallel()
	const added = 6
	s := startClusterWithSpares(t, 6, 1)
	_, sendKeys := dropMessages(s, func(packet Packet) bool {
		return packet.From == added && packet.Message.GetOwnRequest() != nil
	})
	s.AddMember(added)
	require.NoError(t, s.RunFor(2*time.Second))
	s.Kill(4)
	s.Kill(5)
	require.NoError(t, s.RunFor(5*time.Second))
	sendKeys()
	requireSavedPut(t, s, 0)
	require.NoError(t, s.RunFor(5*time.Second))
	write := s.startWrite(s.clients[1], s.buildTransaction(s.buildPut(0, nil)), nil, longDeadline)
	require.NoError(t, s.RunFor(10*time.Second))
	require.NotNil(t, write.recordedResult)
	require.True(t, s.ledger.getLatestEpoch().IsCandidate(added))
}
