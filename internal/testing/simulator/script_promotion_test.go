package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// In these tests, members 4 and 5 miss a promotion that leads to seven voters. With two Byzantine members, and the
// replaced one if there is any, they would be a quorum of the previous list.

func startClusterWithSpare(t *testing.T, voterCount int) *Simulation {
	t.Helper()
	options := DefaultOptions(voterCount)
	options.SpareCount = 1
	return startClusterWithOptions(t, options)
}

func TestM9CandidateWaitsWhilePreviousListWouldKeepItsQuorum(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ added, replaced int }{"addition": {6, -1}, "replacement": {7, 6}} {
		t.Run(name, func(t *testing.T) {
			s := startClusterWithSpare(t, testCase.added)
			s.Kill(4)
			s.Kill(5)
			s.AddMember(testCase.added, testCase.replaced)
			require.NoError(t, s.RunFor(3*time.Second))
			require.True(t, s.ledger.getLatestEpoch().IsCandidate(testCase.added), "M9 violated")
			requireSavedPut(t, s, 0)

			s.Start(4)
			waitUntil(t, s, func() bool { return !s.IsChangingMembers() })
			requireSavedPut(t, s, 0)
		})
	}
}

// addCandidates adds a candidate per entry of replacedMembers, and returns a function that connects a spare.
func addCandidates(t *testing.T, voterCount, spareCount int, replacedMembers ...int) (*Simulation, func(int)) {
	t.Helper()
	options := DefaultOptions(voterCount)
	options.SpareCount = spareCount
	s := startClusterWithOptions(t, options)
	isConnected := map[int]bool{}
	dropMessages(s, func(packet Packet) bool {
		isCutOff := func(member int) bool { return member >= voterCount && !isConnected[member] }
		return isCutOff(packet.From) || isCutOff(packet.To)
	})
	for index, replaced := range replacedMembers {
		s.AddMember(voterCount+index, replaced)
		waitUntil(t, s, func() bool { return s.ledger.getLatestEpoch().IsCandidate(voterCount + index) })
		requireSavedPut(t, s, 0)
	}
	return s, func(candidate int) { isConnected[candidate] = true }
}

func TestM9CandidatesTogetherLeaveFirstListNoQuorum(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		voterCount               int
		replaced, order, stopped []int
		interval                 time.Duration
	}{
		"replacement first":  {7, []int{6, -1}, []int{7, 8}, []int{4, 5}, time.Second},
		"replacement second": {7, []int{-1, 6}, []int{8, 7}, []int{4, 5}, time.Second},
		"additions in turn":  {4, []int{-1, -1, -1}, []int{6, 5, 4}, []int{3}, time.Second},
		"absent replacement": {4, []int{3, -1, -1, -1}, []int{5, 6, 7}, []int{3}, time.Second},
		"additions at once":  {4, []int{-1, -1, -1}, []int{4, 5, 6}, []int{3}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s, connectCandidate := addCandidates(t, testCase.voterCount, len(testCase.replaced), testCase.replaced...)
			firstList := s.ledger.getLatestEpoch().MemberList
			for _, member := range testCase.stopped {
				s.Kill(member)
			}
			for _, candidate := range testCase.order {
				connectCandidate(candidate)
				require.NoError(t, s.RunFor(testCase.interval))
			}
			require.NoError(t, s.RunFor(3*time.Second))
			voterCount := firstList.CountPossibleVoters(testCase.stopped, s.ledger.getLatestEpoch().MemberList)
			require.Less(t, voterCount, firstList.GetQuorumSize(), "M9 violated")
			requireSavedPut(t, s, 0)

			s.Start(testCase.stopped[0])
			for _, candidate := range testCase.order {
				waitUntil(t, s, func() bool { return s.ledger.getLatestEpoch().IsVoter(candidate) })
			}
			requireSavedPut(t, s, 0)
		})
	}
}

// The approvers of member 7 count member 6 as promoted, so they see no larger f.
func TestM9LaterCandidateWaitsBesideOneThatWaits(t *testing.T) {
	t.Parallel()
	const stopped, later = 3, 7
	s, connectCandidate := addCandidates(t, 4, 4, -1, -1, -1)
	firstList := s.ledger.getLatestEpoch().MemberList
	s.Kill(stopped)
	for _, candidate := range []int{4, 5} {
		connectCandidate(candidate)
		waitUntil(t, s, func() bool { return s.ledger.getLatestEpoch().IsVoter(candidate) })
	}
	requireSavedPut(t, s, 0)
	connectCandidate(later)
	s.AddMember(later, -1)
	require.NoError(t, s.RunFor(3*time.Second))
	require.True(t, s.ledger.getLatestEpoch().IsCandidate(later), "M9 violated")
	voterCount := firstList.CountPossibleVoters([]int{stopped}, s.ledger.getLatestEpoch().MemberList)
	require.Less(t, voterCount, firstList.GetQuorumSize())
	s.Start(stopped)
	waitUntil(t, s, func() bool { return s.ledger.getLatestEpoch().IsVoter(later) })
}

func TestM9CandidateCountsNoVoterThatReachesOnlyTheCandidate(t *testing.T) {
	t.Parallel()
	const added = 7
	s, connectCandidate := addCandidates(t, 7, 1, 6)
	isIsolated := func(member int) bool { return member == 4 || member == 5 }
	_, heal := dropMessages(s, func(packet Packet) bool {
		return isIsolated(packet.From) != isIsolated(packet.To) && packet.From != added && packet.To != added
	})
	requireSavedPut(t, s, 0)
	require.NoError(t, s.RunFor(time.Second))
	connectCandidate(added)
	require.NoError(t, s.RunFor(5*time.Second))
	require.True(t, s.ledger.getLatestEpoch().IsCandidate(added), "M9 violated")
	heal()
	waitUntil(t, s, func() bool { return !s.IsChangingMembers() })
}

func TestM9CandidateThatWasCutOffCountsNoStalledVoter(t *testing.T) {
	t.Parallel()
	const added = 7
	s, connectCandidate := addCandidates(t, 7, 1, 6)
	isIsolated := func(member int) bool { return member == 4 || member == 5 }
	isCandidateCutOff, arePeersCutOff := false, false
	_, heal := dropMessages(s, func(packet Packet) bool {
		if packet.From == added || packet.To == added {
			return isCandidateCutOff || !arePeersCutOff && (isIsolated(packet.From) || isIsolated(packet.To))
		}
		return arePeersCutOff && isIsolated(packet.From) != isIsolated(packet.To)
	})
	connectCandidate(added)
	require.NoError(t, s.RunFor(time.Second))
	isCandidateCutOff = true
	require.NoError(t, s.RunFor(time.Second))
	arePeersCutOff = true
	requireSavedPut(t, s, 0)
	require.NoError(t, s.RunFor(4*time.Second))
	isCandidateCutOff = false
	require.NoError(t, s.RunFor(3*time.Second))
	require.True(t, s.ledger.getLatestEpoch().IsCandidate(added), "M9 violated")
	heal()
	waitUntil(t, s, func() bool { return !s.IsChangingMembers() })
}

// Statuses reach the candidate after each epoch's start, so its voters seem to lag for a moment.
func TestM9FrequentRotationsDoNotBlockPromotion(t *testing.T) {
	t.Parallel()
	const added = 4
	s, connectCandidate := addCandidates(t, 4, 1, -1)
	dropMessages(s, func(packet Packet) bool {
		return packet.To == added && packet.From >= 2 && s.now%(300*time.Millisecond) < 150*time.Millisecond
	})
	connectCandidate(added)
	for start := s.now; !s.ledger.getLatestEpoch().IsVoter(added); {
		require.Less(t, s.now-start, 5*time.Second, "the candidate is not promoted")
		rotateKeys(t, s, 0)
		require.NoError(t, s.RunFor(100*time.Millisecond))
	}
}

func TestM9FaultyMembersCannotBlockTheirOwnReplacement(t *testing.T) {
	t.Parallel()
	s := startClusterWithSpare(t, 7)
	s.Kill(5)
	s.Kill(6)
	s.AddMember(7, 6)
	waitForVoters(t, s, 0, 1, 2, 3, 4, 5, 7)
	requireSavedPut(t, s, 0)
}

// putAfterMissedPromotion cuts members 4 and 5 off just as the candidate sends its command, and then starts a put.
func putAfterMissedPromotion(t *testing.T, s *Simulation, added, replaced int) *Write {
	t.Helper()
	isCutOff := false
	dropMessages(s, func(packet Packet) bool {
		isCutOff = isCutOff || packet.Message.GetOwnRequest() != nil
		return isCutOff && (packet.To == 4 || packet.To == 5)
	})
	s.AddMember(added, replaced)
	waitUntil(t, s, func() bool { return s.ledger.getLatestEpoch().IsVoter(added) })
	write := s.startWrite(s.clients[1], s.buildTransaction(s.buildPut(0, nil)), nil, longDeadline)
	require.NoError(t, s.RunFor(2*time.Second))
	return write
}

func TestM2LargerListStartsOnlyOncePreviousListHasNoQuorum(t *testing.T) {
	t.Parallel()
	s := startClusterWithSpare(t, 6)
	write := putAfterMissedPromotion(t, s, 6, -1)
	require.Nil(t, write.recordedResult, "M2 violated: the new list saved a write while the previous one had a quorum")
	s.Kill(5)
	s.Heal()
	waitUntil(t, s, func() bool { return write.recordedResult != nil })
}

func TestReplacementStartsOnlyOncePreviousListHasNoQuorum(t *testing.T) {
	t.Parallel()
	write := putAfterMissedPromotion(t, startClusterWithSpare(t, 7), 7, 6)
	knownbugtest.ExpectFailure(t, `the new list saved a write`, func(t require.TestingT) {
		require.Nil(t, write.recordedResult, "the new list saved a write while the previous one had a quorum")
	})
}

func TestReplacementCompletesBesideFaultCountStoppedVoters(t *testing.T) {
	t.Parallel()
	const stopped, replaced, added = 2, 3, 4
	s := startClusterWithSpare(t, 4)
	s.Kill(stopped)
	s.AddMember(added, replaced)
	require.NoError(t, s.RunFor(3*time.Second))
	requireSavedPut(t, s, 0)
	knownbugtest.ExpectFailure(t, `^Should be true`, func(t require.TestingT) {
		require.True(t, s.ledger.getLatestEpoch().IsVoter(added))
	})
}

// Members 4 and 5 stop after the client's check of a removal's last approval. Each hand-over counts one ended voter.
func TestRemovalAndPendingReplacementLeaveFirstListNoQuorum(t *testing.T) {
	t.Parallel()
	const removed, replaced, added = 7, 8, 9
	s := startClusterWithSpare(t, 9)
	lagging := []int{4, 5}
	_, connectCandidate := dropMessages(s, func(packet Packet) bool {
		return packet.From == added || packet.To == added
	})
	s.AddMember(added, replaced)
	waitUntil(t, s, func() bool { return s.ledger.getLatestEpoch().IsCandidate(added) })
	requireSavedPut(t, s, 0)
	firstList := s.ledger.getLatestEpoch().MemberList
	s.RemoveMember(removed)
	for _, member := range lagging {
		s.Kill(member)
	}
	waitUntil(t, s, func() bool { return !s.ledger.getLatestEpoch().IsVoter(removed) })
	connectCandidate()
	require.NoError(t, s.RunFor(3*time.Second))
	requireSavedPut(t, s, 0)
	voterCount := firstList.CountPossibleVoters(lagging, s.ledger.getLatestEpoch().MemberList)
	require.Less(t, voterCount, firstList.GetQuorumSize(), "M9 violated")

	s.Start(lagging[0])
	waitUntil(t, s, func() bool { return s.ledger.getLatestEpoch().IsVoter(added) })
	requireSavedPut(t, s, 0)
}
