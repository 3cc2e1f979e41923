package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func newFixtureWithTwoSpares(t *testing.T) *fixture {
	options := pkitest.Options{MemberCount: 7, SpareCount: 2, Parameters: membership.NewParameters(time.Hour)}
	return newEmptyFixture(t, pkitest.NewCluster(options), mvcc.NewMemoryStore())
}

func TestM9ExecutionRefusesSecondPendingReplacement(t *testing.T) {
	for revision, expected := range map[rules.Revision]wire.Code{
		rules.Base: wire.Code_CODE_APPROVAL_PENDING, rules.Current: wire.Code_CODE_CONFLICT,
	} {
		f := newFixtureWithTwoSpares(t)
		f.rules = revision
		first, second := f.Companies[7].BuildEntry(f.now), f.Companies[8].BuildEntry(f.now)
		first.Member.ReplacedCompany = "org7"
		f.decide(buildAddition(first))
		f.requireApproval(wire.Code_CODE_APPROVAL_PENDING, f.owner, buildAddition(second))
		second.Member.ReplacedCompany = "org6"
		f.requireApproval(expected, f.owner, buildAddition(second))
		f.requireResult(wire.Code_CODE_OK, f.signRotation(7))
		f.decide(buildAddition(second))
	}
}

// The approvals bypass the client's check, as those of v0.4.0 do.
func TestM9ExecutionGivesNoEarlierListItsQuorumBack(t *testing.T) {
	f := newFixtureWithTwoSpares(t)
	firstList, lagging := f.getMembers(), []int{4, 5}
	f.decide(buildAddition(f.Companies[7].BuildEntry(f.now)))
	for _, member := range []int{7, 0, 1, 2, 3, 6, 0, 1, 2, 3, 6} { // Two installations prove that a voter has left.
		f.requireResult(wire.Code_CODE_OK, f.signRotation(member))
	}
	require.Less(t, firstList.CountPossibleVoters(lagging, f.getMembers()), firstList.GetQuorumSize())
	for _, member := range []int{0, 1, 2, 3, 6, 7} {
		operator := f.Companies[member].Operator
		f.executeBlock(f.signCommand(operator, f.buildApproval(operator, buildRemoval("org7"))))
	}
	voterCount := firstList.CountPossibleVoters(lagging, f.getMembers())
	knownbugtest.ExpectFailure(t, `^"5" is not less than "5"`, func(t require.TestingT) {
		require.Less(t, voterCount, firstList.GetQuorumSize())
	})
}
