package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// withdrawalFixture has a workload of org5 with a write grant. Its first certificate and a renewal are in use.
type withdrawalFixture struct {
	*fixture
	company      *pkitest.Company
	oldAuthority *pki.Authority
	holders      []pkitest.Key
}

// withdrawalEvents holds what could undo a withdrawal. Each calls withdraw once.
var withdrawalEvents = map[string]func(f *withdrawalFixture, withdraw func()){
	"nothing": func(_ *withdrawalFixture, withdraw func()) { withdraw() },
	"upgrade from revision 0": func(f *withdrawalFixture, withdraw func()) {
		withdraw()
		f.rules = rules.Current
		f.executeBlock()
	},
	"upgrade from revision 1": func(f *withdrawalFixture, withdraw func()) {
		withdraw()
		f.rules = rules.Current
		f.executeBlock()
	},
	"removal and return": func(f *withdrawalFixture, withdraw func()) {
		withdraw()
		if f.getMembers().IsVoter(f.company.Index) {
			f.logMemberList(0, 1, 2, 3) // After a new root, the removal waits for them (M11).
			f.decide(buildRemoval(f.company.Name))
		}
		f.readmitCompany(f.Companies[f.company.Index].BuildEntry(f.now))
	},
}

func newWithdrawalFixture(t *testing.T, event string) *withdrawalFixture {
	f := &withdrawalFixture{fixture: newEmptyFixture(t, pkitest.NewCluster(pkitest.Options{MemberCount: 5}), mvcc.NewMemoryStore())}
	switch event {
	case "upgrade from revision 0":
		f.rules = rules.Revision0
	case "upgrade from revision 1":
		f.rules = rules.Revision1
	}
	f.company, f.oldAuthority = f.Companies[4], f.Companies[4].Issuer
	f.installDataKey(f.owner, testNamespace)
	first := f.issueKey(4, pki.RoleWorkload, "app")

	// The company replaces its CA, which renews the workload.
	var err error
	f.company.Issuer, err = f.company.Root.IssueAuthority(f.company.GenerateKey(), pki.NewValidity(f.now, time.Hour, time.Hour))
	require.NoError(t, err)
	f.company.Operator = f.issueKey(4, pki.RoleOperator, "admin")
	renewed := f.issueKey(4, pki.RoleWorkload, "app")
	renewed.Chain, err = f.company.Issuer.Renew(first.Chain, renewed.Signer.GetPublicKey(), pki.NewValidity(f.now, time.Hour, time.Minute))
	require.NoError(t, err)
	renewed.Identity, err = f.getMembers().VerifyChain(renewed.Chain, f.now, pki.RoleWorkload)
	require.NoError(t, err)
	first.Identity, err = f.getMembers().VerifyChain(first.Chain, f.now, pki.RoleWorkload)
	require.NoError(t, err)

	f.grantAccess()
	if f.holders = []pkitest.Key{first, renewed}; f.rules == rules.Revision0 {
		f.holders = f.holders[:1] // The first release's issuers wrote no lineage, so this renewal follows the upgrade.
	}
	require.NotContains(t, f.probeAccess(), false)
	f.holders = []pkitest.Key{first, renewed}
	return f
}

func (f *withdrawalFixture) grantAccess() {
	f.applyOperations(f.buildGrant("org5", org5Prefix, permissionRead|permissionWrite))
}

// probeAccess reports, for each holder, whether it can read, write with and without its chain, and obtain a data key.
func (f *withdrawalFixture) probeAccess() (verdicts []bool) {
	for _, holder := range f.holders {
		isAnswered := func(reader pkitest.Key, query *wire.Query) bool {
			result, _ := f.readAt(reader, query, mvcc.Latest)
			return result.Code == wire.Code_CODE_OK
		}
		results := f.executeBlock(f.signTransaction(holder, buildDelete(testKey)),
			f.signVariant(holder, f.signTransaction(holder, buildDelete(testKey)), func(body *wire.RequestBody) { body.SignerChain = nil }))
		// An issuer serves only chains under the root that it started with.
		issuer := f.company.Issue(pki.RoleIssuer, "", f.now)
		verdicts = append(verdicts, isAnswered(holder, buildStatusQuery()), results[0].Code == wire.Code_CODE_OK, results[1].Code == wire.Code_CODE_OK,
			isAnswered(issuer, buildWrapsQuery(holder)))
	}
	return verdicts
}

func TestNoEventUndoesWithdrawalOfWorkloadsAccess(t *testing.T) {
	revoke := func(f *withdrawalFixture, step *wire.Operation) {
		f.requireWrite(wire.Code_CODE_OK, f.company.Operator, step)
	}
	for name, row := range map[string]struct {
		withdraw func(f *withdrawalFixture)
		// outlastsGrant is set if a later grant must not restore the access.
		outlastsGrant bool
	}{
		"revoked ID":          {func(f *withdrawalFixture) { revoke(f, buildRevokeID(f.holders[0].Identity.ID)) }, true},
		"revoked certificate": {func(f *withdrawalFixture) { revoke(f, buildRevokeFingerprint(f.holders[0].Identity.Fingerprints[0])) }, true},
		"revoked CA": {func(f *withdrawalFixture) {
			revoke(f, buildRevokeFingerprint(pki.ComputeFingerprint(f.oldAuthority.Certificate)))
		}, true},
		"blocked ID":      {func(f *withdrawalFixture) { f.applyOperations(buildSetBlock(f.holders[0].Identity.ID, true)) }, true},
		"blocked company": {func(f *withdrawalFixture) { f.applyOperations(buildSetBlock(org5Prefix, true)) }, true},
		"removed grant":   {func(f *withdrawalFixture) { f.applyOperations(buildRemoveGrant(org5Prefix)) }, false},
		"removed company": {func(f *withdrawalFixture) { f.decide(buildRemoval("org5")) }, false},
		"replaced root": {func(f *withdrawalFixture) {
			f.Companies[4] = pkitest.NewCluster(pkitest.Options{MemberCount: 5, Seed: 1}).Companies[4]
			f.decide(buildRootReplacement(f.Companies[4].BuildEntry(f.now)))
		}, true},
	} {
		for event, runEvent := range withdrawalEvents {
			t.Run(name+"/"+event, func(t *testing.T) {
				f := newWithdrawalFixture(t, event)
				runEvent(f, func() { row.withdraw(f) })
				require.True(t, f.readDataKeyStatus().IsStale)
				require.NotContains(t, f.probeAccess(), true)
				if row.outlastsGrant {
					f.grantAccess()
					require.NotContains(t, f.probeAccess(), true)
				}
			})
		}
	}
}

func TestNoEventReinstatesSigningKey(t *testing.T) {
	for name, withdraw := range map[string]func(f *withdrawalFixture){
		"revoked key": func(f *withdrawalFixture) {
			f.requireResult(wire.Code_CODE_OK, f.signRevokeKey(f.owner, 4, f.company.ActiveKey.Signer.GetPublicKey()))
		},
		"own suspension": func(f *withdrawalFixture) { f.requireSuspend(wire.Code_CODE_OK, 4, &wire.Suspend{Member: 4}) },
		"approved suspension": func(f *withdrawalFixture) {
			f.requireSuspend(wire.Code_CODE_APPROVAL_PENDING, 0, &wire.Suspend{Member: 4})
			f.requireSuspend(wire.Code_CODE_OK, 1, &wire.Suspend{Member: 4})
		},
		"removed company": func(f *withdrawalFixture) { f.decide(buildRemoval("org5")) },
	} {
		for event, runEvent := range withdrawalEvents {
			t.Run(name+"/"+event, func(t *testing.T) {
				f := newWithdrawalFixture(t, event)
				key := f.company.ActiveKey
				runEvent(f, func() { withdraw(f) })
				require.NotEqual(t, wire.Code_CODE_OK, f.executeBlock(f.signCommand(key, f.buildInstallKeys(key, f.issueSigningKey(4))))[0].Code)
				require.NotContains(t, [][]byte{f.getKeys(4).ActiveKey, f.getKeys(4).StandbyKey}, key.Signer.GetPublicKey())
				channel := f.issueKey(4, pki.RoleReplicaChannel, "")
				require.Error(t, f.machine.CheckBinding(&membership.Binding{Member: 4, Channel: channel.Identity, Signing: key.Identity}))
			})
		}
	}
}

func TestWithdrawalAppliesToLaterRequestsOfItsBlock(t *testing.T) {
	for name, buildWithdrawal := range map[string]func(f *withdrawalFixture) (pkitest.Key, *wire.Operation){
		"revoked ID": func(f *withdrawalFixture) (pkitest.Key, *wire.Operation) {
			return f.company.Operator, buildRevokeID(f.holders[0].Identity.ID)
		},
		"revoked certificate": func(f *withdrawalFixture) (pkitest.Key, *wire.Operation) {
			return f.company.Operator, buildRevokeFingerprint(f.holders[0].Identity.Fingerprints[0])
		},
		"revoked CA": func(f *withdrawalFixture) (pkitest.Key, *wire.Operation) {
			return f.company.Operator, buildRevokeFingerprint(pki.ComputeFingerprint(f.oldAuthority.Certificate))
		},
		"block": func(f *withdrawalFixture) (pkitest.Key, *wire.Operation) {
			return f.owner, buildSetBlock(org5Prefix, true)
		},
		"removed grant": func(f *withdrawalFixture) (pkitest.Key, *wire.Operation) {
			return f.owner, buildRemoveGrant(org5Prefix)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newWithdrawalFixture(t, "nothing")
			signDelete := func(holderIndex int) *operation.Request {
				return f.signTransaction(f.holders[holderIndex], buildDelete(testKey))
			}
			var verdicts []bool
			for _, result := range f.executeBlock(signDelete(0), signDelete(1), f.signTransaction(buildWithdrawal(f)), signDelete(0), signDelete(1)) {
				verdicts = append(verdicts, result.Code == wire.Code_CODE_OK)
			}
			require.Equal(t, []bool{true, true, true, false, false}, verdicts)
		})
	}
}
