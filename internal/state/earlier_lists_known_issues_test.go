package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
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

// The INSTALL-KEYS that promotes org8 logs the list in which it is a candidate, and org8 may still be on that list.
func TestRemovalWaitsForVoterThatMissedItsOwnPromotion(t *testing.T) {
	f := newFixtureWithTwoSpares(t)
	f.decide(buildAddition(f.Companies[7].BuildEntry(f.now)))
	f.logMemberList(7)
	f.decide(buildExpulsion("org7"))
	f.logMemberList(0, 1, 2, 3, 4, 5)
	code := f.executeBlock(f.signCommand(f.owner, f.buildApproval(f.owner, buildRemoval("org7"))))[0].Code
	knownbugtest.ExpectFailure(t, `^Not equal: expected: "CODE_VOTERS_LAGGING" actual : "CODE_APPROVAL_PENDING"`,
		func(t require.TestingT) { require.Equal(t, wire.Code_CODE_VOTERS_LAGGING.String(), code.String()) })
}
