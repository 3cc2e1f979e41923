package state

import (
	"fmt"
	"strconv"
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

func (f *fixture) isAdmitted(key pkitest.Key) bool {
	_, answer := f.readAt(key, buildGet(testKey, 0), mvcc.Latest)
	return !answer.IsReaderRevoked
}

func (f *fixture) listOwnGrants() []*wire.ScopeGrants {
	return f.readAsOwner(buildGrantListQuery("org1/", "")).ScopeGrants
}

// No withdrawal of the lost history is known to anybody here, so the result holds for each of them.
func TestC5RestoreReturnsDataAndNoAccess(t *testing.T) {
	for _, revision := range []rules.Revision{rules.Base, rules.Revision4, rules.Current} {
		t.Run(fmt.Sprint("source of revision ", revision), func(t *testing.T) {
			f := newRevisionFixture(t, revision)
			f.installDataKey(f.owner, testNamespace)
			earlier, blocked := f.issueKey(1, pki.RoleWorkload, "reader"), org2Prefix+"blocked"
			f.applyOperations(buildPut(testKey, "x"), f.buildGrant("org2", org2Prefix, permissionRead))
			f.applyOperations(
				buildCreateScope(testScope),
				f.buildScopeGrant(testScope, earlier.Identity.ID, permissionRead, 48*time.Hour),
				f.buildScopeGrant(testNamespace, "spiffe://org1.example"+pki.GroupPath+"team", permissionAdmin, 0),
				f.buildScopeGrant("org1/", "spiffe://org1.example/auditor", permissionAudit, 0),
				buildSetBlock(blocked, true),
			)
			f.requireWrite(wire.Code_CODE_OK, f.Companies[1].Operator, buildRevokeID(org2Prefix+"revoked"))
			f.installDataKey(f.owner, testNamespace)
			require.Len(t, f.listOwnGrants(), 3)
			require.True(t, f.canReadTestKey(earlier))

			f.restoreAfter(time.Hour)
			f.resumeCompanies(0, 1)
			later := f.issueKey(1, pki.RoleWorkload, "reader")
			require.Equal(t, "x", string(f.readAsOwner(buildGet(testKey, 0)).Value.Ciphertext))
			require.Empty(t, f.listOwnGrants())
			require.False(t, f.canReadTestKey(later))
			require.NotContains(t, f.listRecipientCompanies(testNamespace), "org2")
			require.True(t, f.readDataKeyStatus().IsStale)
			put := wrapPut(&wire.Put{Key: testKey, Ciphertext: []byte("y"), DataKeyVersion: 2})
			f.requireWrite(wire.Code_CODE_STALE_DATA_KEY, f.owner, put)

			f.applyOperations(f.buildGrant("org2", org2Prefix, permissionRead))
			require.True(t, f.canReadTestKey(later))
			require.False(t, f.canReadTestKey(earlier))
			for _, name := range []string{"blocked", "revoked"} {
				require.False(t, f.canReadTestKey(f.issueKey(1, pki.RoleWorkload, name)), name)
			}
		})
	}
}

func TestC5RestoreAdmitsNoEarlierCertificate(t *testing.T) {
	const approver, absent = 1, 4
	roles := []pki.Role{pki.RoleWorkload, pki.RoleOperator, pki.RoleIssuer, pki.RoleReplicaChannel, pki.RoleReplicaSigning}
	issueKeys := func(f *fixture, member int) (keys []pkitest.Key) {
		for _, role := range roles {
			keys = append(keys, f.issueKey(member, role, map[bool]string{true: "name"}[canHoldGrant(role)]))
		}
		return keys
	}
	for _, member := range []int{approver, absent} {
		f := newRevisionFixture(t, rules.Current)
		earlier := append(
			issueKeys(f, member),
			f.Companies[member].IssueRootOperator("earlier", f.Time.Add(-restore.RootBackdating)),
		)
		statements := f.buildApprovals()
		statements[absent], statements[3].TimeS = nil, -1e9 // A Byzantine approver backdates the restore.
		f.restoreUnderRules(rules.Current, time.Hour, statements)
		f.advanceTime(time.Hour)
		earlier = append(earlier, issueKeys(f, member)...) // The thief of the CA signs these after the restore.
		for _, hasResumed := range []bool{false, true} {
			if hasResumed {
				f.resumeCompanies(member)
			}
			for _, key := range earlier {
				require.False(t, f.isAdmitted(key), "id=%s has_resumed=%t", key.Identity.ID, hasResumed)
				require.NotEqual(
					t,
					wire.Code_CODE_OK,
					f.executeBlock(f.signTransaction(key, buildRevokeID(key.Identity.ID)))[0].Code,
				)
			}
		}
		for _, key := range issueKeys(f, member) {
			require.True(t, f.isAdmitted(key), key.Identity.ID)
		}
		f.requireConfirmation(wire.Code_CODE_INVALID, member, f.Companies[member].AttestAuthority())
	}
}

func TestC5ApproversOwnClockDatesItsEarlierCertificates(t *testing.T) {
	f := newRevisionFixture(t, rules.Current)
	f.Companies[1].Reissue(f.now.Add(2 * time.Hour)) // The clock of its root's machine is two hours ahead.
	statements := f.buildApprovals()
	statements[1].TimeS = 2 * 3600
	f.restoreUnderRules(rules.Current, time.Hour, statements)
	require.False(t, f.isAdmitted(f.issueKey(1, pki.RoleWorkload, "reader")))
	f.resumeCompanies(0) // It postpones nobody else.
}

func TestC5CompanyReceivesNoWrapUntilItPublishesLaterKey(t *testing.T) {
	f := newFixture(t)
	f.restoreAfter(time.Hour)
	f.reissueCredentials(0)
	f.reissueCredentials(1)
	put := wrapPut(&wire.Put{Key: testKey, Ciphertext: []byte("y"), DataKeyVersion: 1, IsDataKeyFresh: true})
	f.requireWrite(wire.Code_CODE_DENIED, f.owner, f.buildInstall(f.owner, testNamespace))
	f.requireWrite(wire.Code_CODE_DENIED, f.owner, put)
	f.resumeCompanies(0)
	f.applyOperations(f.buildScopeGrant(testNamespace, org2Prefix, permissionRead, 0))

	grantee := f.Companies[1]
	f.requireWrite(wire.Code_CODE_INVALID, grantee.Operator, grantee.BuildPublication(f.Time, f.Time))
	onlyIssuerKey := grantee.BuildPublication(f.now, f.Time)
	onlyIssuerKey.GetPublishWrappingKeys().RecoveryKey = nil
	f.requireWrite(wire.Code_CODE_OK, grantee.Operator, onlyIssuerKey)
	require.NotContains(t, f.listRecipientCompanies(testNamespace), "org2")
	f.resumeCompanies(1)
	require.Contains(t, f.listRecipientCompanies(testNamespace), "org2")
}

// The description may be outdated, and the lost history may have had this return already, with any withdrawal after it.
func TestC5ReturningCompanyIsAdmittedOnlyUnderLaterAuthority(t *testing.T) {
	const member = 4
	for _, revision := range []rules.Revision{rules.Base, rules.Current} {
		f := newRevisionFixture(t, revision)
		described, statements := f.issueAuthority(member), f.buildApprovals()
		statements[member] = nil
		f.restoreUnderRules(rules.Current, time.Hour, statements)
		f.resumeCompanies(0, 1, 2, 3)
		f.decide(buildRemoval("org5"))
		f.decide(buildAddition(f.buildEntryOfAuthority(member, described)))
		require.False(t, f.isReplicaAdmitted(member, described))
		require.False(t, f.isReplicaAdmitted(member, f.Companies[member].Issuer))
		require.True(t, f.isReplicaAdmitted(member, f.issueAuthority(member)))
	}
}

// It may have been a member in the lost history.
func TestC5AddedCompanyIsAdmittedOnlyUnderLaterAuthority(t *testing.T) {
	const member = 4
	f := newEmptyFixture(t, pkitest.NewCluster(pkitest.Options{SpareCount: 1}), mvcc.NewMemoryStore())
	f.executeBlock()
	f.restoreAfter(time.Hour)
	f.resumeCompanies(0, 1, 2, 3)
	f.decide(buildAddition(f.Companies[member].BuildEntry(f.now)))
	require.False(t, f.isReplicaAdmitted(member, f.Companies[member].Issuer))
	require.True(t, f.isReplicaAdmitted(member, f.issueAuthority(member)))
}

func TestC5EarlierAuthorityCertifiesNoInterimKey(t *testing.T) {
	const member = 1
	f := newRevisionFixture(t, rules.Base)
	company, earlier := f.Companies[member], f.Companies[member].Issuer
	f.restoreAfter(time.Hour)
	f.resumeCompanies(0, member)
	barrier := f.revokeBothKeys(member)
	require.True(t, f.canVote(member, company.IssueInterimKey(barrier, f.buildEpochClaim(), f.now)))
	company.Issuer = earlier
	require.False(t, f.canVote(member, company.IssueInterimKey(barrier, f.buildEpochClaim(), f.now)))
}

// The owner may have returned in the lost history, and removed any of them.
func TestC5RestoreEndsGrantsOfRemovedOwner(t *testing.T) {
	for _, revision := range []rules.Revision{rules.Base, rules.Revision4} {
		f, _ := buildSourceWithRemovedOwner(t, revision)
		statements := f.buildApprovals()
		statements[4], statements[5] = nil, nil
		f.restoreUnderRules(rules.Current, time.Hour, statements)
		f.resumeCompanies(1)
		f.requireRead(wire.Code_CODE_DENIED, f.Companies[1].Operator, buildGet(removedOwnersNamespace+"/key", 0))
		snapshot := f.machine.database.OpenDurableSnapshot()
		require.Empty(t, openRecords(snapshot).loadNamespace(removedOwnersNamespace).Grants)
		snapshot.Release()
	}
}

// forEachEndOfHolds runs test with each event after which no root can clear a hold of an earlier release.
func forEachEndOfHolds(t *testing.T, test func(t *testing.T, endHolds func(f *fixture))) {
	t.Run("switch", func(t *testing.T) {
		test(t, func(f *fixture) {
			f.rules = rules.Current
			f.executeBlock()
		})
	})
	t.Run("restore", func(t *testing.T) {
		test(t, func(f *fixture) {
			f.restoreAfter(time.Hour)
			f.resumeCompanies(0, 1)
		})
	})
}

func TestHoldOfEarlierReleaseKeepsDenyingUntilOrdinaryCommandEndsIt(t *testing.T) {
	forEachEndOfHolds(t, func(t *testing.T, endHolds func(f *fixture)) {
		runForEachWithdrawal(t, func(f *fixture, grantee pkitest.Key, change *wire.TrustChange, owner int) {
			statements := f.buildConfirmations()
			statements[3].Changes = append(statements[3].Changes, change)
			f.restoreAsRevision4(time.Hour, statements)
			endHolds(f)
			require.False(f, f.canReadTestKey(grantee))
			f.requireConfirmation(wire.Code_CODE_INVALID, owner, restore.CopyChange(change, basisCleared))

			name := map[bool]string{true: "other", false: "reader"}[change.Kind == wire.TrustKind_TRUST_KIND_REVOKED_ID]
			renewed := f.issueKey(1, pki.RoleWorkload, name)
			renewed.Identity.FirstIssuedUnix = f.now.Unix() // As after an enrollment.
			f.applyOperations(f.buildScopeGrant(testNamespace, org2Prefix, permissionRead, 0))
			if change.Kind == wire.TrustKind_TRUST_KIND_BLOCK {
				require.False(f, f.canReadTestKey(renewed))
				f.applyOperations(buildSetBlock(change.Principal, false))
			}
			require.True(f, f.canReadTestKey(renewed))
			if change.Kind == wire.TrustKind_TRUST_KIND_REVOKED_ID {
				require.False(f, f.canReadTestKey(f.issueKey(1, pki.RoleWorkload, "reader")))
			}
		})
	})
}

func TestTooManyHeldBlocksOfEarlierReleaseEndAllGrants(t *testing.T) {
	forEachEndOfHolds(t, func(t *testing.T, endHolds func(f *fixture)) {
		f, grantee := newGranteeFixture(t)
		statements := f.buildConfirmations()
		for index := range wire.MaxPrincipalCount + 1 {
			statements[3].Changes = append(statements[3].Changes, &wire.TrustChange{
				Kind: wire.TrustKind_TRUST_KIND_BLOCK, Basis: basisAttested, Company: "org1", Namespace: testNamespace,
				Principal: "spiffe://org3.example/" + strconv.Itoa(index),
			})
		}
		f.restoreAsRevision4(time.Hour, statements)
		endHolds(f)
		require.Zero(t, f.countRecords(tableHold))
		require.Empty(t, f.listOwnGrants())
		f.applyOperations(f.buildScopeGrant(testNamespace, grantee.Identity.ID, permissionRead, 0))
		require.True(t, f.canReadTestKey(f.issueKey(1, pki.RoleWorkload, "reader")))
	})
}

func TestUnconfirmedCompanyOfEarlierReleaseIsResetAtSwitch(t *testing.T) {
	for member := range 2 { // The owner, and the grantee's company.
		f, grantee := newGranteeFixture(t)
		statements := f.buildConfirmations()
		statements[member].IsConfirmation = false
		f.restoreAsRevision4(time.Hour, statements)
		workload, channel := f.issueKey(member, pki.RoleWorkload, "reader"), f.issueKey(member, pki.RoleReplicaChannel, "")
		f.rules = rules.Current
		f.executeBlock()
		require.True(t, f.isAdmitted(channel), "the quorum may need an approver's replica")
		require.True(t, f.isAdmitted(f.Companies[2].Operator), "a confirmed company keeps its certificates")

		f.resumeCompanies(member)
		require.False(t, f.isAdmitted(workload))
		require.False(t, f.canReadTestKey(grantee))
		require.Len(t, f.listOwnGrants(), member)
		f.applyOperations(f.buildScopeGrant(testNamespace, grantee.Identity.ID, permissionRead, 0))
		require.True(t, f.canReadTestKey(f.issueKey(1, pki.RoleWorkload, "reader")))
		require.Contains(t, f.listRecipientCompanies(testNamespace), f.Companies[member].Name)
	}
}
