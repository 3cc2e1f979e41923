package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

func newGovernanceFixture(t *testing.T, memberCount int) *fixture {
	parameters := membership.NewParameters(time.Hour)
	parameters.CheckpointIntervalBlocks = 1
	f := newEmptyFixture(t, pkitest.NewCluster(pkitest.Options{MemberCount: memberCount, SpareCount: 1, Parameters: parameters}), mvcc.NewMemoryStore())
	f.installDataKey(f.owner, testNamespace)
	return f
}

func (f *fixture) getMembers() *membership.MemberList { return f.machine.GetHead().Epoch.MemberList }

func (f *fixture) buildApproval(operator pkitest.Key, change *wire.ClusterChange) *wire.MembershipCommand {
	encoded := wire.Encode(change)
	state := f.readAsOwner(&wire.Query{Kind: &wire.Query_Membership{Membership: &wire.MembershipQuery{}}}).Membership
	return &wire.MembershipCommand{Kind: &wire.MembershipCommand_Approve{Approve: &wire.Approve{
		Change: encoded, DecisionCounter: state.DecisionCounter, Approval: f.getMembers().SignApproval(f.Genesis.ClusterID, encoded, operator.Credential),
	}}}
}

func (f *fixture) requireApproval(expected wire.Code, operator pkitest.Key, change *wire.ClusterChange) {
	f.Helper()
	f.requireResult(expected, f.signCommand(operator, f.buildApproval(operator, change)))
}

// decide has the first q voters approve, of which only the last may decide.
func (f *fixture) decide(change *wire.ClusterChange) {
	f.Helper()
	approvers := f.getMembers().GetVoters()[:f.getMembers().GetQuorumSize()]
	for _, member := range approvers[1:] {
		f.requireApproval(wire.Code_CODE_APPROVAL_PENDING, f.Companies[member].Operator, change)
	}
	f.requireApproval(wire.Code_CODE_OK, f.Companies[approvers[0]].Operator, change)
}

func buildRemoval(company string) *wire.ClusterChange {
	return &wire.ClusterChange{Kind: &wire.ClusterChange_RemoveMember{RemoveMember: company}}
}

func buildAddition(entry *wire.CompanyEntry) *wire.ClusterChange {
	return &wire.ClusterChange{Kind: &wire.ClusterChange_AddMember{AddMember: entry}}
}

func buildRootReplacement(entry *wire.CompanyEntry) *wire.ClusterChange {
	return &wire.ClusterChange{Kind: &wire.ClusterChange_ReplaceRoot{ReplaceRoot: entry}}
}

func buildProtocolChange(version uint32) *wire.ClusterChange {
	return &wire.ClusterChange{Kind: &wire.ClusterChange_ProtocolVersion{ProtocolVersion: version}}
}

func TestM9ApprovalsCountOnlyWhileAdmittedAndCurrent(t *testing.T) {
	f, removal := newGovernanceFixture(t, 5), buildRemoval("org5")
	revoked, expiring := f.issueKey(1, pki.RoleOperator, "revoked"), f.Companies[2].IssueFor(pki.RoleOperator, "expiring", f.now, time.Minute)
	for _, operator := range []pkitest.Key{revoked, expiring, f.Companies[3].Operator} {
		f.requireApproval(wire.Code_CODE_APPROVAL_PENDING, operator, removal)
	}
	f.requireWrite(wire.Code_CODE_OK, f.Companies[1].Operator, &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: &wire.Revoke{Target: &wire.Revoke_Id{Id: revoked.Identity.ID}}}})
	f.advanceTime(2 * time.Minute)
	withdrawal := &wire.MembershipCommand{Kind: &wire.MembershipCommand_Withdraw{Withdraw: &wire.PendingApproval{Approver: 3, Change: wire.Encode(removal)}}}
	f.requireResult(wire.Code_CODE_NOT_FOUND, f.signCommand(f.owner, withdrawal))
	f.requireResult(wire.Code_CODE_OK, f.signCommand(f.Companies[3].Operator, withdrawal))
	result := f.requireResult(wire.Code_CODE_APPROVAL_PENDING, f.signCommand(f.owner, f.buildApproval(f.owner, removal)))
	require.EqualValues(t, 1, result.Operations[0].Version)

	f.requireResult(wire.Code_CODE_INVALID, f.signCommand(f.owner, f.buildApproval(f.Companies[1].Operator, removal)))
	f.requireApproval(wire.Code_CODE_DENIED, f.issueKey(1, pki.RoleWorkload, "billing"), removal)
	delayed := f.signCommand(f.Companies[1].Operator, f.buildApproval(f.Companies[1].Operator, removal))
	f.decide(&wire.ClusterChange{Kind: &wire.ClusterChange_SetQuota{SetQuota: &wire.SetQuota{Company: "org2", Quota: &wire.Quota{MaxKeys: 9}}}})
	f.requireResult(wire.Code_CODE_CONFLICT, delayed)
	f.decide(removal)
	require.Equal(t, []int{0, 1, 2, 3}, f.getMembers().GetVoters())
}

func TestM9InvalidChangesFailAtTheirFirstApproval(t *testing.T) {
	f := newGovernanceFixture(t, 4)
	editEntry := func(edit func(entry *wire.CompanyEntry)) *wire.ClusterChange {
		entry := f.Companies[4].BuildEntry(f.now)
		edit(entry)
		return buildAddition(entry)
	}
	for name, change := range map[string]*wire.ClusterChange{
		"empty":                {},
		"no entry":             buildAddition(nil),
		"no root entry":        buildRootReplacement(&wire.CompanyEntry{}),
		"no addresses":         {Kind: &wire.ClusterChange_SetAddresses{}},
		"no quota":             {Kind: &wire.ClusterChange_SetQuota{}},
		"existing member":      buildAddition(f.Companies[1].BuildEntry(f.now)),
		"same root":            buildRootReplacement(f.Companies[1].BuildEntry(f.now)),
		"three voters":         buildRemoval("org2"),
		"unknown company":      buildRemoval("org9"),
		"protocol in force":    buildProtocolChange(rules.MaxProtocolVersion),
		"name":                 editEntry(func(entry *wire.CompanyEntry) { entry.Member.Name = "org/5" }),
		"foreign trust domain": editEntry(func(entry *wire.CompanyEntry) { entry.Member.TrustDomain = "org1.example" }),
		"wrong trust domain":   editEntry(func(entry *wire.CompanyEntry) { entry.Member.TrustDomain = "other.example" }),
		"root":                 editEntry(func(entry *wire.CompanyEntry) { entry.Member.RootCertificate = []byte("root") }),
		"port":                 editEntry(func(entry *wire.CompanyEntry) { entry.Member.PeerAddress = "org5.example:65536" }),
		"host":                 editEntry(func(entry *wire.CompanyEntry) { entry.Member.ClientAddress = "\x1b[2J:1" }),
		"replaced company":     editEntry(func(entry *wire.CompanyEntry) { entry.Member.ReplacedCompany = "org9" }),
		"no recovery key":      editEntry(func(entry *wire.CompanyEntry) { entry.RecoveryWrappingKey = nil }),
		"foreign wrapping key": editEntry(func(entry *wire.CompanyEntry) {
			entry.IssuerWrappingKey = f.Genesis.Message.Members[0].IssuerWrappingKey
		}),
	} {
		require.Equal(t, wire.Code_CODE_INVALID, f.executeBlock(f.signCommand(f.owner, f.buildApproval(f.owner, change)))[0].Code, name)
	}
	for index := range uint32(wire.MaxProposalsPerCompany) {
		f.requireApproval(wire.Code_CODE_APPROVAL_PENDING, f.owner, buildProtocolChange(rules.MaxProtocolVersion+1+index))
	}
	f.requireApproval(wire.Code_CODE_TOO_MANY_PROPOSALS, f.owner, buildProtocolChange(99))
	require.Zero(t, f.machine.GetHead().Epoch.Number)
}

func TestM9CandidateVotesFromItsFirstKeys(t *testing.T) {
	f := newGovernanceFixture(t, 4)
	f.rules = rules.Revision4 // Later ones replace no member in one step.
	candidate := f.Companies[4]
	entry := candidate.BuildEntry(f.now)
	entry.Member.ReplacedCompany = "org2"
	f.decide(buildAddition(entry))
	require.Equal(t, []int{0, 1, 2, 3}, f.getMembers().GetVoters())
	f.requireApproval(wire.Code_CODE_NOT_ADMITTED, candidate.Operator, buildRemoval("org1"))
	f.requireSuspend(wire.Code_CODE_INVALID, 0, &wire.Suspend{Member: 4, DecisionCounter: 1})

	// The replaced company's command follows the promotion in the same block.
	results := f.executeBlock(f.signRotation(4), f.signRotation(1))
	require.Equal(t, []wire.Code{wire.Code_CODE_OK, wire.Code_CODE_NOT_ADMITTED}, []wire.Code{results[0].Code, results[1].Code})
	require.Equal(t, []int{0, 2, 3, 4}, f.getMembers().GetVoters())
	require.Empty(t, f.getKeys(1).ActiveKey)
	f.installDataKey(candidate.Operator, "org5/default")

	reopened, err := Open(f.store, f.Genesis)
	require.NoError(t, err)
	members := f.Genesis.Epoch.MemberList
	steps, err := reopened.GetMemberListSteps(2)
	require.NoError(t, err)
	for index, step := range steps {
		members, err = members.VerifyStep(f.Genesis.ClusterID, step)
		require.NoError(t, err)
		epoch, err := reopened.GetEpoch(uint64(index) + 1)
		require.NoError(t, err)
		require.Equal(t, members.Digest, epoch.MemberList.Digest)
	}
}

func TestM9RemovalEndsAdmissionAndGrants(t *testing.T) {
	f := newGovernanceFixture(t, 5)
	workload, issuer := f.issueKey(4, pki.RoleWorkload, "billing"), f.issueKey(4, pki.RoleIssuer, "")
	f.applyOperations(f.buildGrant("org5", workload.Identity.ID, permissionAny), f.buildGrant("org2", "spiffe://org2.example/", permissionRead))
	f.requireWrite(wire.Code_CODE_OK, workload, buildPut(testKey, "value"))
	f.decide(buildRemoval("org5"))

	withoutChain := f.signVariant(workload, f.signTransaction(workload, buildDelete(testKey)), func(body *wire.RequestBody) { body.SignerChain = nil })
	f.requireResult(wire.Code_CODE_NOT_ADMITTED, withoutChain)
	f.requireResult(wire.Code_CODE_NOT_ADMITTED, f.signRotation(4))
	for _, key := range []pkitest.Key{workload, issuer, f.Companies[4].Operator} {
		f.requireRead(wire.Code_CODE_NOT_ADMITTED, key, buildStatusQuery())
		f.requireWrite(wire.Code_CODE_NOT_ADMITTED, key, buildDelete(testKey))
	}
	namespace := f.readAsOwner(buildNamespaceQuery(testNamespace)).Namespace
	require.True(t, namespace.DataKeyStatus.IsStale)
	require.Len(t, namespace.Grants, 1)
	require.Len(t, namespace.Recipients, 3)

	f.decide(buildAddition(f.Companies[4].BuildEntry(f.now)))
	f.requireResult(wire.Code_CODE_OK, f.signRotation(4))
	f.requireRead(wire.Code_CODE_DENIED, workload, buildStatusQuery())
}

func TestM9NoChangeLeavesMoreThanFaultCountWithoutKeys(t *testing.T) {
	f := newGovernanceFixture(t, 7)
	for _, member := range []int{5, 6} {
		f.requireSuspend(wire.Code_CODE_OK, member, &wire.Suspend{Member: uint32(member)})
	}
	otherRoots := pkitest.NewCluster(pkitest.Options{Seed: 1})
	f.requireApproval(wire.Code_CODE_CONFLICT, f.owner, buildExpulsion("org2"))
	f.requireApproval(wire.Code_CODE_CONFLICT, f.owner, buildRootReplacement(otherRoots.Companies[1].BuildEntry(f.now)))
	f.decide(buildExpulsion("org7"))
	// Six voters tolerate one fault, which org6 is.
	f.requireSuspend(wire.Code_CODE_CONFLICT, 4, &wire.Suspend{Member: 4})
}

func TestM9ReplacedRootVouchesForNothing(t *testing.T) {
	f := newGovernanceFixture(t, 4)
	previous, next := f.Companies[1], pkitest.NewCluster(pkitest.Options{Seed: 1}).Companies[1]
	session := previous.Operator
	var err error
	session.Identity, err = f.getMembers().VerifyChain(session.Chain, f.now, pki.RoleOperator)
	require.NoError(t, err)
	// A thief of the previous root tries to prevent its replacement.
	nextRoot := pki.ComputeFingerprint(next.Root.Certificate)
	f.requireWrite(wire.Code_CODE_OK, session, &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: &wire.Revoke{Target: &wire.Revoke_Fingerprint{Fingerprint: nextRoot[:]}}}})
	f.decide(buildRootReplacement(next.BuildEntry(f.now)))

	require.Empty(t, f.getKeys(1).ActiveKey)
	f.requireRead(wire.Code_CODE_NOT_ADMITTED, session, buildNamespaceQuery("org2/default"))
	request := f.signTransaction(session, buildCreateNamespace("org2/new"))
	f.requireResult(wire.Code_CODE_NOT_ADMITTED, request)
	f.requireResult(wire.Code_CODE_NOT_ADMITTED, f.signVariant(session, request, func(body *wire.RequestBody) { body.SignerChain = nil }))
	f.requireResult(wire.Code_CODE_NOT_ADMITTED, f.signRotation(1))
	f.requireApproval(wire.Code_CODE_INVALID, f.owner, buildRootReplacement(previous.BuildEntry(f.now)))

	f.Companies[1] = next
	f.logMemberList(0, 2, 3)
	f.requireResult(wire.Code_CODE_OK, f.signRotation(1))
	f.installDataKey(next.Operator, "org2/default")
}

func TestM9UnsupportedProtocolVersionStopsExecution(t *testing.T) {
	f := newGovernanceFixture(t, 4)
	f.decide(buildProtocolChange(rules.MaxProtocolVersion + 1))
	_, err := f.machine.Execute(f.buildBlock())
	require.ErrorIs(t, err, rules.ErrUnsupported)
	_, err = Open(f.store, f.Genesis)
	require.ErrorContains(t, err, "install a newer heptad")
}
