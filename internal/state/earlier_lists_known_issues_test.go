package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// A voter that misses a direct removal accepts a checkpoint that c voters of the previous list state (C2).
func TestRemovedAndFaultyMembersConfirmNothingUnderPreviousList(t *testing.T) {
	for _, memberCount := range []int{5, 8} {
		members := newGovernanceFixture(t, memberCount).getMembers()
		untrustedCount := members.GetFaultCount()
		if !members.RequiresExpulsion(memberCount - 1) { // The removed company stops counting toward f.
			untrustedCount++
		}
		knownbugtest.ExpectFailure(t, `^"2" is not less than "2"|^"3" is not less than "3"`, func(t require.TestingT) {
			require.Less(t, untrustedCount, members.GetConfirmationSize())
		})
	}
}
