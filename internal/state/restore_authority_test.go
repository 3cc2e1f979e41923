package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// newRevisionFixture returns a cluster of five members that executes under revision.
func newRevisionFixture(t *testing.T, revision rules.Revision) *fixture {
	options := pkitest.Options{MemberCount: 5, HasBaseRules: revision == rules.Base}
	f := newEmptyFixture(t, pkitest.NewCluster(options), mvcc.NewMemoryStore())
	f.rules = revision
	f.executeBlock()
	return f
}

// issueAuthority returns a CA that the member's root signs now, as `heptad company reissue` does.
func (f *fixture) issueAuthority(member int) *pki.Authority {
	f.advanceTime(time.Minute)
	company, validity := f.Companies[member], pki.NewValidity(f.now, pkitest.LongLifetime, restore.RootBackdating)
	authority, err := company.Root.IssueAuthority(company.GenerateKey(), validity)
	require.NoError(f, err)
	return authority
}

func (f *fixture) isReplicaAdmitted(member int, authority *pki.Authority) bool {
	company := f.Companies[member]
	defer func(issuer *pki.Authority) { company.Issuer = issuer }(company.Issuer)
	company.Issuer = authority
	_, answer := f.readAt(f.issueKey(member, pki.RoleReplicaChannel, ""), buildGet(testKey, 0), mvcc.Latest)
	return !answer.IsReaderRevoked
}

func TestReturningReplicaIsAdmittedOnlyUnderDescribedOrLaterAuthority(t *testing.T) {
	const member = 4
	f := newRevisionFixture(t, rules.Revision4)
	company := f.Companies[member]
	replaced, described, added := company.Issuer, f.issueAuthority(member), f.issueAuthority(member)
	statements := f.buildConfirmations()
	statements[member] = nil
	f.restoreAsRevision4(time.Hour, statements)
	f.decide(buildRemoval("org5"))

	// A reissue signs the CA and the wrapping key with one validity.
	company.Issuer = company.Root
	skew := time.Duration(f.Genesis.Message.Parameters.MaxClockSkewNs)
	entry := company.BuildEntry(described.Certificate.NotBefore.Add(skew))
	require.Len(t, entry.IssuerWrappingKey.Chain.Certificates, 1)
	f.decide(buildAddition(entry))
	require.True(t, f.isReplicaAdmitted(member, described))
	require.True(t, f.isReplicaAdmitted(member, f.issueAuthority(member)))
	require.False(t, f.isReplicaAdmitted(member, replaced))
	require.False(t, f.isReplicaAdmitted(member, added))
}

// buildEntryOfAuthority returns the member's description as the reissue that signed authority has left it.
func (f *fixture) buildEntryOfAuthority(member int, authority *pki.Authority) *wire.CompanyEntry {
	company := f.Companies[member]
	defer func(issuer *pki.Authority) { company.Issuer = issuer }(company.Issuer)
	company.Issuer = company.Root
	skew := time.Duration(f.Genesis.Message.Parameters.MaxClockSkewNs)
	return company.BuildEntry(authority.Certificate.NotBefore.Add(skew))
}

func TestCandidateAtRestoreIsAdmittedUnderEarlierAuthorityOnlyAfterNewAddition(t *testing.T) {
	const member = 4
	f := newRevisionFixture(t, rules.Revision4)
	revoked, current := f.issueAuthority(member), f.issueAuthority(member)
	statements := f.buildConfirmations()
	statements[member] = nil
	f.decide(buildRemoval("org5"))
	f.decide(buildAddition(f.buildEntryOfAuthority(member, revoked)))
	f.executeBlock()
	latest, err := f.machine.GetEpoch(2)
	require.NoError(t, err)
	genesis, epoch := *f.Genesis, *f.Genesis.Epoch
	epoch.MemberList, epoch.Keys = latest.MemberList, append(epoch.Keys[:member:member], &wire.MemberKeys{})
	genesis.Epoch, f.Genesis = &epoch, &genesis
	f.restoreAsRevision4(time.Hour, statements)
	require.False(t, f.isReplicaAdmitted(member, revoked))
	require.False(t, f.isReplicaAdmitted(member, current))
	require.True(t, f.isReplicaAdmitted(member, f.issueAuthority(member)))

	f.decide(buildRemoval("org5"))
	f.decide(buildAddition(f.buildEntryOfAuthority(member, current)))
	require.False(t, f.isReplicaAdmitted(member, revoked))
	require.True(t, f.isReplicaAdmitted(member, current))
}

func TestWorkloadListShowsHeldRevocationUntilItIsCleared(t *testing.T) {
	const id = "spiffe://org1.example/held"
	for _, revision := range []rules.Revision{rules.Base, rules.Revision4} {
		f := newRevisionFixture(t, revision)
		f.requireWrite(wire.Code_CODE_OK, f.Companies[0].Operator, buildRegistration(id))
		change := &wire.TrustChange{
			Kind: wire.TrustKind_TRUST_KIND_REVOKED_ID, Basis: basisUnverified, Company: "org1", Principal: id,
		}
		statements := f.buildConfirmations()
		statements[0].Changes = append(statements[0].Changes, change)
		f.restoreUnderRules(revision, time.Hour, statements)
		isListedAsRevoked := func() bool {
			result, _ := f.readAt(f.Companies[0].Operator, buildWorkloadsQuery(id, ""), mvcc.Latest)
			require.Len(t, result.Workloads, 1)
			return result.Workloads[0].IsRevoked
		}
		require.Equal(t, revision == rules.Revision4, isListedAsRevoked())
		f.requireConfirmation(wire.Code_CODE_OK, 0, restore.CopyChange(change, basisCleared))
		require.False(t, isListedAsRevoked())
	}
}

// listInterimVerdicts restores a cluster in which org2 has an unnamed, a named, a named but held, and a later CA. It
// returns, in that order, whether each certifies an interim key, and whether it certifies an admitted replica.
func listInterimVerdicts(t *testing.T, revision rules.Revision, isApprover bool) (canVote, isAdmitted []bool) {
	const member = 1
	f := newRevisionFixture(t, revision)
	company, statements := f.Companies[member], f.buildConfirmations()
	authorities := []*pki.Authority{f.issueAuthority(member), company.Issuer, f.issueAuthority(member)}
	company.Issuer = authorities[2]
	hold := company.AttestAuthority()
	hold.Kind = wire.TrustKind_TRUST_KIND_REVOKED_CERTIFICATE
	named := append(statements[member].Changes, company.AttestAuthority())
	company.Issuer = authorities[1]
	statements[0].Changes, statements[member].Changes = append(statements[0].Changes, hold), named
	if !isApprover {
		statements[member] = nil
	}
	f.restoreUnderRules(revision, time.Hour, statements)
	if !isApprover {
		f.requireConfirmation(wire.Code_CODE_OK, member, named...)
		f.requireResult(wire.Code_CODE_OK, f.signRotation(member))
	}
	authorities = append(authorities, f.issueAuthority(member))
	f.owner = f.Companies[0].Operator
	barrier := f.revokeBothKeys(member)
	for _, company.Issuer = range authorities {
		canVote = append(canVote, f.canVote(member, company.IssueInterimKey(barrier, f.buildEpochClaim(), f.now)))
		isAdmitted = append(isAdmitted, f.isReplicaAdmitted(member, company.Issuer))
	}
	return canVote, isAdmitted
}

func TestInterimKeyVotesOnlyUnderAuthorityThatRestoreAdmits(t *testing.T) {
	for _, isApprover := range []bool{true, false} {
		canVote, isAdmitted := listInterimVerdicts(t, rules.Revision4, isApprover)
		require.Equal(t, []bool{false, true, isApprover, true}, isAdmitted)
		require.Equal(t, isAdmitted, canVote)
	}
}

func TestHeldAuthorityIsRevokedForRebuildingReplica(t *testing.T) {
	const member = 1
	f := newRevisionFixture(t, rules.Revision4)
	statements, named := f.buildConfirmations(), f.Companies[member].AttestAuthority()
	statements[member] = nil
	f.restoreAsRevision4(time.Hour, statements)
	f.requireConfirmation(wire.Code_CODE_OK, member, named)
	f.requireResult(wire.Code_CODE_OK, f.signRotation(member))
	hold := restore.CopyChange(named, basisUnverified)
	hold.Kind = wire.TrustKind_TRUST_KIND_REVOKED_CERTIFICATE
	for _, change := range []*wire.TrustChange{hold, restore.CopyChange(hold, basisCleared)} {
		f.requireConfirmation(wire.Code_CODE_OK, member, change)
		authorities, err := f.machine.ListMemberAuthorities(nil)
		require.NoError(t, err)
		require.Equal(t, change == hold, authorities[member].IsRevoked)
		require.False(t, authorities[0].IsRevoked)
	}
}
