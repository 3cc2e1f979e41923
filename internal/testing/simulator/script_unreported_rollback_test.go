package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// countVotesAfterRollback rolls a disk back to before a vote that no peer has received. It returns the number of
// later votes under the same keys.
func countVotesAfterRollback(t *testing.T, isReported bool) int {
	const member = 3
	s := startCluster(t, 4)
	owner := s.companies[member]
	rollBack, issuerPosition := s.SaveDisk(member), owner.issuerPosition
	forgottenVoteCount := countVotes(s, member)
	dropMessages(s, func(packet Packet) bool { return packet.From == member })
	requireSavedPut(t, s, 0)
	waitUntil(t, s, func() bool { return *forgottenVoteCount > 0 && issuerPosition.IsBefore(owner.issuerPosition) })
	if isReported {
		require.NoError(t, s.RunFor(time.Second))
	} else {
		owner.issuerPosition = issuerPosition
	}
	rollBack()
	s.Heal()
	voteCount := countVotes(s, member)
	s.Start(member)
	require.NoError(t, s.RunFor(time.Second))
	return *voteCount
}

// Known issue: votes do not wait for the report to the issuer, so only a peer could show the forgotten one.
func TestC3RollbackWithinLastReportEndsVotesUnderOldKeys(t *testing.T) {
	t.Parallel()
	require.Zero(t, countVotesAfterRollback(t, true))
	voteCount := countVotesAfterRollback(t, false)
	knownbugtest.ExpectFailure(t, `^Should be zero, but was \d+$`, func(t require.TestingT) {
		require.Zero(t, voteCount)
	})
}
