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
		rules.Base: wire.Code_CODE_APPROVAL_PENDING, rules.Revision4: wire.Code_CODE_CONFLICT,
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

func buildExpulsion(company string) *wire.ClusterChange {
	return &wire.ClusterChange{Kind: &wire.ClusterChange_ExpelMember{ExpelMember: company}}
}

// logMemberList has members log that they have started the current list.
func (f *fixture) logMemberList(members ...int) {
	f.Helper()
	for _, member := range members {
		f.requireResult(wire.Code_CODE_OK, f.signRotation(member))
	}
}

func TestM11ExecutionGivesNoEarlierListItsQuorumBack(t *testing.T) {
	f := newFixtureWithTwoSpares(t)
	f.decide(buildAddition(f.Companies[7].BuildEntry(f.now)))
	f.logMemberList(7)
	f.requireApproval(wire.Code_CODE_VOTERS_LAGGING, f.owner, buildRemoval("org5"))
	f.logMemberList(0, 1, 2, 3, 6, 7)

	// org5, org6, org7 and two Byzantine members would be five of the first seven.
	f.requireApproval(wire.Code_CODE_VOTERS_LAGGING, f.owner, buildRemoval("org7"))
	f.requireApproval(wire.Code_CODE_APPROVAL_PENDING, f.owner, buildExpulsion("org7"))
	f.requireApproval(wire.Code_CODE_APPROVAL_PENDING, f.owner, buildAddition(f.Companies[8].BuildEntry(f.now)))
	f.logMemberList(4)
	// org5 may have sent votes that are still in transit to org6.
	f.requireApproval(wire.Code_CODE_VOTERS_LAGGING, f.owner, buildRemoval("org7"))
	f.requireApproval(wire.Code_CODE_APPROVAL_PENDING, f.owner, buildRemoval("org6"))
	f.logMemberList(5)
	f.decide(buildRemoval("org7"))
}

// The approvals bypass the client's check, as those of v0.4.0 do. org5 and org6 have not left the first list.
func TestExecutionGivesNoEarlierListItsQuorumBackUnderProtocolVersion2(t *testing.T) {
	f := newFixtureWithTwoSpares(t)
	f.rules = rules.Revision4
	firstList := f.getMembers()
	f.decide(buildAddition(f.Companies[7].BuildEntry(f.now)))
	f.logMemberList(7, 0, 1, 2, 3, 6)
	hasLeft := func(member int) bool { return member != 4 && member != 5 }
	require.False(t, firstList.CanMislead(f.getMembers(), hasLeft))
	for _, member := range []int{0, 1, 2, 3, 6, 7} {
		operator := f.Companies[member].Operator
		f.executeBlock(f.signCommand(operator, f.buildApproval(operator, buildRemoval("org7"))))
	}
	canMislead := firstList.CanMislead(f.getMembers(), hasLeft)
	knownbugtest.ExpectFailure(t, `the first list can mislead a voter`, func(t require.TestingT) {
		require.False(t, canMislead, "the first list can mislead a voter")
	})
}

func TestM11MemberWithNewRootGetsKeysOnceNoVoterLags(t *testing.T) {
	f := newFixtureWithTwoSpares(t)
	f.Companies[6] = pkitest.NewCluster(pkitest.Options{MemberCount: 7, Seed: 1}).Companies[6]
	f.decide(buildRootReplacement(f.Companies[6].BuildEntry(f.now)))
	f.logMemberList(0, 1, 2, 3, 4)
	f.requireResult(wire.Code_CODE_VOTERS_LAGGING, f.signRotation(6))
	f.logMemberList(5, 6)
}

func TestM11ReplicaLogsNoListThatHasNotStarted(t *testing.T) {
	f := newFixtureWithTwoSpares(t)
	active := f.issueSigningKey(1)
	command := f.buildInstallKeys(active, f.issueSigningKey(1))
	command.GetInstallKeys().MemberListVersion++
	f.requireResult(wire.Code_CODE_CONFLICT, f.signCommand(active, command))
}

func TestM11ChangesAreSingleSteps(t *testing.T) {
	f := newFixtureWithTwoSpares(t)
	f.requireApproval(wire.Code_CODE_INVALID, f.owner, buildRemoval("org7")) // f would fall.
	replacing := f.Companies[7].BuildEntry(f.now)
	replacing.Member.ReplacedCompany = "org7"
	f.requireApproval(wire.Code_CODE_INVALID, f.owner, buildAddition(replacing))

	f.rules = rules.Revision4
	f.requireApproval(wire.Code_CODE_INVALID, f.owner, buildExpulsion("org7"))
	f.decide(buildAddition(replacing))
	f.rules = rules.Current
	f.requireResult(wire.Code_CODE_INVALID, f.signRotation(7))
	f.requireApproval(wire.Code_CODE_CONFLICT, f.owner, buildAddition(f.Companies[8].BuildEntry(f.now)))
	f.decide(buildRemoval("org8"))
	f.decide(buildAddition(f.Companies[8].BuildEntry(f.now)))
}

func TestM11ExpelledMemberKeepsQuorumSizeUntilItReturnsOrIsRemoved(t *testing.T) {
	f := newFixtureWithTwoSpares(t)
	requireSizes := func(voterCount, size, quorumSize int) {
		members := f.getMembers()
		actual := []int{members.GetVoterCount(), members.GetSize(), members.GetQuorumSize()}
		require.Equal(t, []int{voterCount, size, quorumSize}, actual)
	}
	f.decide(buildExpulsion("org7"))
	requireSizes(6, 7, 5)
	f.requireApproval(wire.Code_CODE_NOT_ADMITTED, f.Companies[6].Operator, buildExpulsion("org1"))
	f.requireApproval(wire.Code_CODE_INVALID, f.owner, buildRemoval("org7"))
	f.requireSuspend(wire.Code_CODE_OK, 5, &wire.Suspend{Member: 5})
	f.requireSuspend(wire.Code_CODE_CONFLICT, 4, &wire.Suspend{Member: 4})
	f.requireApproval(wire.Code_CODE_CONFLICT, f.owner, buildExpulsion("org5"))
	f.decide(buildExpulsion("org6"))
	f.requireApproval(wire.Code_CODE_INVALID, f.owner, buildExpulsion("org5"))

	f.decide(buildAddition(f.Companies[6].BuildEntry(f.now)))
	requireSizes(5, 7, 5)
	f.logMemberList(6)
	requireSizes(6, 7, 5)
	f.decide(buildAddition(f.Companies[7].BuildEntry(f.now)))
	f.logMemberList(7, 0, 1, 2, 3, 4, 6, 7)
	requireSizes(7, 8, 6)
	f.decide(buildRemoval("org6"))
	requireSizes(7, 7, 5)
}

// A removal followed by an expulsion is a removal to v0.5.0, and to every client that derives the list.
func TestM11AmbiguousExpulsionIsRefused(t *testing.T) {
	encoded := append(wire.Encode(buildRemoval("org7")), wire.Encode(buildExpulsion("org1"))...)
	decoded, err := membership.DecodeChange(encoded)
	require.NoError(t, err)
	require.Equal(t, "org7", decoded.GetRemoveMember())
	for revision, expected := range map[rules.Revision]wire.Code{
		rules.Revision4: wire.Code_CODE_APPROVAL_PENDING, rules.Current: wire.Code_CODE_INVALID,
	} {
		f := newGovernanceFixture(t, 8)
		f.rules = revision
		command := f.buildApproval(f.owner, buildRemoval("org7"))
		approve := command.GetApprove()
		approve.Change = encoded
		approve.Approval = f.getMembers().SignApproval(f.Genesis.ClusterID, encoded, f.owner.Credential)
		f.requireResult(expected, f.signCommand(f.owner, command))
	}
}

// The INSTALL-KEYS that promotes org8 logs the list in which it is a candidate, and org8 may still be on that list.
func TestM11RemovalWaitsForVoterThatMissedItsOwnPromotion(t *testing.T) {
	f := newFixtureWithTwoSpares(t)
	f.decide(buildAddition(f.Companies[7].BuildEntry(f.now)))
	f.logMemberList(7, 0, 1, 2, 3, 4, 5, 6)
	f.requireApproval(wire.Code_CODE_VOTERS_LAGGING, f.owner, buildRemoval("org7"))
	f.logMemberList(7)
	f.decide(buildRemoval("org7"))
}

// The expelled company and two Byzantine members would confirm a checkpoint under the list of eight (C2).
func TestM11RemovalOfExpelledMemberAmongEightWaitsForEveryVoter(t *testing.T) {
	f := newGovernanceFixture(t, 8)
	f.decide(buildExpulsion("org8"))
	f.logMemberList(0, 1, 2, 3, 4, 5)
	f.requireApproval(wire.Code_CODE_VOTERS_LAGGING, f.owner, buildRemoval("org8"))
	f.logMemberList(6)
	f.decide(buildRemoval("org8"))
}
