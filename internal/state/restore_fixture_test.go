package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// buildConfirmations returns, for each member, a confirmation that names only its issuer's CA.
func (f *fixture) buildConfirmations() (statements []*wire.TrustStatement) {
	for _, company := range f.Companies[:f.Genesis.Epoch.GetMemberCount()] {
		changes := []*wire.TrustChange{company.AttestAuthority()}
		statements = append(statements, &wire.TrustStatement{IsConfirmation: true, Changes: changes})
	}
	return statements
}

// restoreAfter restores the head with a plan that is delay later, which all members approve. It keeps the cluster ID.
func (f *fixture) restoreAfter(delay time.Duration) {
	f.restoreUnderRules(rules.Current, delay, f.buildApprovals())
}

// buildApprovals returns the statements of a present release's approvals.
func (f *fixture) buildApprovals() (statements []*wire.TrustStatement) {
	for range f.Genesis.Epoch.Members {
		statements = append(statements, &wire.TrustStatement{})
	}
	return statements
}

// reissueCredentials does what `heptad company reissue` does.
func (f *fixture) reissueCredentials(member int) {
	f.advanceTime(time.Second)
	f.Companies[member].Reissue(f.now)
	f.owner = f.Companies[0].Operator
}

// resumeCompanies does what `heptad company reissue` and `publish-keys` do after a restore.
func (f *fixture) resumeCompanies(members ...int) {
	f.Helper()
	for _, member := range members {
		f.reissueCredentials(member)
		company := f.Companies[member]
		f.requireWrite(wire.Code_CODE_OK, company.Operator, company.BuildPublication(f.now, f.Time))
	}
}

// newRevision4Fixture is newFixture under the rules of v0.5.0, the last release with confirmations and holds.
func newRevision4Fixture(t testing.TB) *fixture {
	f := newEmptyFixture(t, pkitest.NewCluster(pkitest.Options{}), mvcc.NewMemoryStore())
	f.rules = rules.Revision4
	f.installDataKey(f.owner, testNamespace)
	return f
}

// restoreAsRevision4 is restoreAfter as v0.5.0 does it. A member whose statement is nil does not approve.
func (f *fixture) restoreAsRevision4(delay time.Duration, statements []*wire.TrustStatement) {
	f.restoreUnderRules(rules.Revision4, delay, statements)
}

// restoreUnderRules is restoreAfter with a plan of any revision. The time of each statement is relative to the plan's.
func (f *fixture) restoreUnderRules(revision rules.Revision, delay time.Duration, statements []*wire.TrustStatement) {
	require.NoError(f, f.machine.PersistHead(nil))
	source := f.machine.database.OpenDurableSnapshot()
	digest, genesis := source.Digest, *f.Genesis
	source.Release()
	f.machine.database.Close()
	f.now = f.now.Add(delay)
	plan := &membership.RestorePlan{
		RestorePlan: &wire.RestorePlan{RulesRevision: uint32(revision), StateDigest: digest[:], TimeNs: f.now.UnixNano()},
		Members:     genesis.Epoch.MemberList, OriginID: genesis.ClusterID,
	}
	approvals := make([]*wire.RestoreApprovalBody, len(statements))
	for member, statement := range statements {
		if statement != nil {
			statement.TimeS += f.now.Unix()
			approvals[member] = &wire.RestoreApprovalBody{Keys: genesis.Message.Members[member], Statement: statement}
		}
	}
	genesis.Restore = &membership.Restore{Plan: plan, Keys: genesis.Epoch.Keys, Approvals: approvals}
	require.NoError(f, ApplyRestore(f.store, &genesis))
	var err error
	f.rules = max(f.rules, revision)
	f.machine, err = Open(f.store, &genesis)
	require.NoError(f, err)
}

// issueNewOperator returns an operator that the member's root signs after the restore.
func (f *fixture) issueNewOperator(member int) pkitest.Key {
	f.advanceTime(time.Second)
	return f.Companies[member].IssueRootOperator("restore", f.now)
}

// requireConfirmation sends a confirmation with changes, as a new operator of the member.
func (f *fixture) requireConfirmation(expected wire.Code, member int, changes ...*wire.TrustChange) {
	f.Helper()
	operator, statement := f.issueNewOperator(member), &wire.TrustStatement{IsConfirmation: true, Changes: changes}
	f.requireWrite(expected, operator, f.Companies[member].SignConfirmation(f.Genesis.ClusterID, operator, statement))
}
