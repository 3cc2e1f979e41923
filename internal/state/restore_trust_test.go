package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// The tests of this file concern the restores of v0.4.0 and v0.5.0, whose execution is frozen.

const (
	basisAttested   = wire.TrustBasis_TRUST_BASIS_ATTESTED
	basisUnverified = wire.TrustBasis_TRUST_BASIS_UNVERIFIED
	basisCleared    = wire.TrustBasis_TRUST_BASIS_CLEARED
)

// newGranteeFixture returns a workload of org2 that can read testKey of org1.
func newGranteeFixture(t *testing.T) (*fixture, pkitest.Key) {
	f := newRevision4Fixture(t)
	grantee := f.issueKey(1, pki.RoleWorkload, "reader")
	f.applyOperations(buildPut(testKey, "x"))
	f.applyOperations(f.buildGrant("org2", grantee.Identity.ID, permissionRead))
	require.True(t, f.canReadTestKey(grantee))
	return f, grantee
}

func (f *fixture) canReadTestKey(reader pkitest.Key) bool {
	result, _ := f.readAt(reader, buildGet(testKey, 0), mvcc.Latest)
	return result.Code == wire.Code_CODE_OK
}

// runForEachWithdrawal runs test with each kind of change that ends the grantee's access. owner is its member.
func runForEachWithdrawal(t *testing.T, test func(f *fixture, grantee pkitest.Key, change *wire.TrustChange, owner int)) {
	for kind := wire.TrustKind_TRUST_KIND_REVOKED_ID; kind <= wire.TrustKind_TRUST_KIND_GRANT_LIMIT; kind++ {
		t.Run(kind.String(), func(t *testing.T) {
			f, grantee := newGranteeFixture(t)
			change := &wire.TrustChange{Kind: kind, Basis: basisAttested, Company: "org2"}
			switch kind {
			case wire.TrustKind_TRUST_KIND_REVOKED_ID:
				change.Principal = grantee.Identity.ID
			case wire.TrustKind_TRUST_KIND_REVOKED_CERTIFICATE:
				change.Fingerprint = grantee.Identity.Fingerprints[0][:]
			case wire.TrustKind_TRUST_KIND_WORKLOAD_CUTOFF:
				change.BeforeS = f.now.Unix() + 1
			case wire.TrustKind_TRUST_KIND_OPERATOR_CUTOFF:
				grantee, change.BeforeS = f.Companies[1].Operator, f.now.Unix()+1
				f.applyOperations(f.buildGrant("org2", grantee.Identity.ID, permissionRead))
			default:
				change.Company, change.Namespace, change.Principal = "org1", testNamespace, grantee.Identity.ID
			}
			test(f, grantee, change, f.Genesis.Epoch.FindMember(change.Company))
		})
	}
}

func TestOwnersWithdrawalInApprovalCannotBeCleared(t *testing.T) {
	runForEachWithdrawal(t, func(f *fixture, grantee pkitest.Key, change *wire.TrustChange, owner int) {
		statements := f.buildConfirmations()
		statements[owner].Changes = append(statements[owner].Changes, change)
		f.restoreAsRevision4(time.Hour, statements)
		require.False(f, f.canReadTestKey(grantee))
		f.requireConfirmation(wire.Code_CODE_OK, owner, restore.CopyChange(change, basisCleared))
		require.False(f, f.canReadTestKey(grantee))
	})
}

func TestClaimOfAnotherCompanyIsHeldUntilOwnerClearsIt(t *testing.T) {
	runForEachWithdrawal(t, func(f *fixture, grantee pkitest.Key, change *wire.TrustChange, owner int) {
		statements, cleared := f.buildConfirmations(), restore.CopyChange(change, basisCleared)
		statements[3].Changes = append(statements[3].Changes, change)
		f.restoreAsRevision4(time.Hour, statements)
		require.False(f, f.canReadTestKey(grantee))
		f.requireConfirmation(wire.Code_CODE_INVALID, 3, cleared)
		f.restoreAsRevision4(time.Hour, f.buildConfirmations())
		require.False(f, f.canReadTestKey(grantee), "a second restore keeps the hold")
		f.requireConfirmation(wire.Code_CODE_OK, owner, cleared)
		require.True(f, f.canReadTestKey(grantee))
		require.Zero(f, f.countRecords(tableHold))
	})
}

func TestWithdrawalThatOnlyAbsentOwnerKnowsIsNeverLost(t *testing.T) {
	runForEachWithdrawal(t, func(f *fixture, grantee pkitest.Key, change *wire.TrustChange, owner int) {
		statements := f.buildConfirmations()
		statements[owner] = nil
		f.restoreAsRevision4(time.Hour, statements)
		require.False(f, f.canReadTestKey(grantee))
		f.requireConfirmation(wire.Code_CODE_OK, owner, change)
		f.requireConfirmation(wire.Code_CODE_OK, owner, f.Companies[owner].AttestAuthority())
		require.False(f, f.canReadTestKey(grantee))
	})
}

func TestUnconfirmedCompanyHasNoAccessAndReceivesNoWrap(t *testing.T) {
	for member := range 2 {
		f, grantee := newGranteeFixture(t)
		statements := f.buildConfirmations()
		statements[member].IsConfirmation = false
		f.restoreAsRevision4(time.Hour, statements)
		listRecipients := func() (companies []string) {
			result := f.requireRead(wire.Code_CODE_OK, f.issueNewOperator(0), buildNamespaceQuery(testNamespace))
			for _, recipient := range result.Namespace.Recipients {
				companies = append(companies, recipient.Company)
			}
			return companies
		}
		require.False(t, f.canReadTestKey(grantee))
		require.Equal(t, member != 0, f.canReadTestKey(f.owner))
		require.NotContains(t, listRecipients(), f.Companies[member].Name)
		f.requireConfirmation(wire.Code_CODE_OK, member)
		require.True(t, f.canReadTestKey(grantee))
		require.Contains(t, listRecipients(), f.Companies[member].Name)
	}
}

func TestServersOfUnconfirmedCompanyAreAdmittedOnlyIfItApproves(t *testing.T) {
	f := newRevision4Fixture(t)
	statements := f.buildConfirmations()
	statements[1].IsConfirmation, statements[2] = false, nil
	f.restoreAsRevision4(time.Hour, statements)
	for _, role := range []pki.Role{pki.RoleIssuer, pki.RoleReplicaChannel} {
		for member, statement := range statements {
			_, answer := f.readAt(f.issueKey(member, role, ""), buildGet(testKey, 0), mvcc.Latest)
			require.Equal(t, statement == nil, answer.IsReaderRevoked, "role=%v member=%d", role, member)
		}
	}
}

func TestEarlierAuthorityIsAdmittedOnlyIfRootNamesIt(t *testing.T) {
	f, _ := newGranteeFixture(t)
	statements := f.buildConfirmations()
	statements[1].Changes = nil
	f.restoreAsRevision4(time.Hour, statements)
	f.advanceTime(time.Hour)
	newLeaf := f.issueKey(1, pki.RoleWorkload, "reader")
	require.False(t, f.canReadTestKey(newLeaf))
	f.requireConfirmation(wire.Code_CODE_OK, 1, f.Companies[1].AttestAuthority())
	require.True(t, f.canReadTestKey(newLeaf))
}

func TestConfirmationNeedsRestoreAndOwnRootsSignatureForItsSigner(t *testing.T) {
	f := newRevision4Fixture(t)
	f.requireConfirmation(wire.Code_CODE_INVALID, 0)
	f.restoreAsRevision4(time.Hour, f.buildConfirmations())
	operator, statement, clusterID := f.issueNewOperator(0), &wire.TrustStatement{IsConfirmation: true}, f.Genesis.ClusterID
	f.requireWrite(wire.Code_CODE_DENIED, operator, f.Companies[1].SignConfirmation(clusterID, operator, statement))
	f.requireWrite(wire.Code_CODE_DENIED, operator, f.Companies[0].SignConfirmation(wire.Digest{1}, operator, statement))
	f.requireWrite(wire.Code_CODE_DENIED, f.owner, f.Companies[0].SignConfirmation(clusterID, operator, statement))
	f.requireWrite(wire.Code_CODE_OK, operator, f.Companies[0].SignConfirmation(clusterID, operator, statement))
}

func TestConfirmationHoldsOnlyOwnUnverifiedWithdrawals(t *testing.T) {
	runForEachWithdrawal(t, func(f *fixture, grantee pkitest.Key, change *wire.TrustChange, owner int) {
		f.restoreAsRevision4(time.Hour, f.buildConfirmations())
		f.requireConfirmation(wire.Code_CODE_INVALID, 3, restore.CopyChange(change, basisUnverified))
		f.requireConfirmation(wire.Code_CODE_INVALID, 3, change)
		require.Zero(f, f.countRecords(tableHold))
		require.True(f, f.canReadTestKey(grantee))
		f.requireConfirmation(wire.Code_CODE_OK, owner, restore.CopyChange(change, basisUnverified))
		require.False(f, f.canReadTestKey(grantee))
		f.requireConfirmation(wire.Code_CODE_OK, owner, restore.CopyChange(change, basisCleared))
		require.True(f, f.canReadTestKey(grantee))
	})
}

func TestHoldsOfConfirmationsAreBoundedByQuota(t *testing.T) {
	f := newRevision4Fixture(t)
	f.setMaxBytes(1)
	f.restoreAsRevision4(time.Hour, f.buildConfirmations())
	operator, acceptedCount := f.issueNewOperator(0), 0
	for batch := range byte(100) {
		statement := &wire.TrustStatement{}
		for index := range byte(100) {
			statement.Changes = append(statement.Changes, &wire.TrustChange{
				Kind: wire.TrustKind_TRUST_KIND_REVOKED_CERTIFICATE, Basis: basisUnverified, Company: "org1", Fingerprint: []byte{batch, index, 31: 0},
			})
		}
		result := f.executeBlock(f.signTransaction(operator, f.Companies[0].SignConfirmation(f.Genesis.ClusterID, operator, statement)))[0]
		if result.Code != wire.Code_CODE_OK {
			require.Equal(t, wire.Code_CODE_TOO_MANY_REVOCATIONS, result.Code)
			break
		}
		acceptedCount += len(statement.Changes)
	}
	require.Positive(t, acceptedCount)
	require.Less(t, acceptedCount*len(wire.Digest{}), minRevocationQuota)
	require.Equal(t, acceptedCount, f.countRecords(tableHold))
}
