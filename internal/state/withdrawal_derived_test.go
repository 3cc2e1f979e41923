package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// issueEnrollmentKey returns the fingerprint of a new enrollment key.
func (f *withdrawalFixture) issueEnrollmentKey() wire.Digest {
	return f.issueKey(f.company.Index, pki.RoleReplicaEnrollment, "").Identity.Fingerprints[0]
}

// issueEnrolledKey returns a key that the issuer has certified for the holder of enrollment.
func (f *withdrawalFixture) issueEnrolledKey(enrollment wire.Digest, role pki.Role) pkitest.Key {
	key := f.issueKey(f.company.Index, role, "")
	var err error
	key.Chain, err = f.company.Issuer.IssueReplicaKey(role, enrollment, key.Signer.GetPublicKey(), pki.NewValidity(f.now, time.Hour, time.Minute))
	require.NoError(f, err)
	key.Identity, err = f.getMembers().VerifyChain(key.Chain, f.now, role)
	require.NoError(f, err)
	return key
}

func TestNoEventUndoesRevocationOfEnrollmentKey(t *testing.T) {
	for event, runEvent := range withdrawalEvents {
		t.Run(event, func(t *testing.T) {
			f := newWithdrawalFixture(t, event)
			revoked, other := f.issueEnrollmentKey(), f.issueEnrollmentKey()
			runEvent(f, func() {
				f.requireWrite(wire.Code_CODE_OK, f.company.Operator, buildRevokeFingerprint(revoked))
			})
			probeAdmission := func(enrollment wire.Digest) []bool {
				channel := f.issueEnrolledKey(enrollment, pki.RoleReplicaChannel)
				active, standby := f.issueEnrolledKey(enrollment, pki.RoleReplicaSigning), f.issueEnrolledKey(enrollment, pki.RoleReplicaSigning)
				return []bool{
					f.machine.CheckBinding(&membership.Binding{Member: 4, Channel: channel.Identity, Signing: active.Identity}) == nil,
					f.executeBlock(f.signCommand(active, f.buildInstallKeys(active, standby)))[0].Code == wire.Code_CODE_OK,
				}
			}
			require.NotContains(t, probeAdmission(revoked), true)
			require.NotContains(t, probeAdmission(other), false)
		})
	}
}

func TestRevocationOfEnrollmentKeyStopsConcurrentInstallKeys(t *testing.T) {
	f := newWithdrawalFixture(t, "nothing")
	enrollment := f.issueEnrollmentKey()
	active, standby := f.issueEnrolledKey(enrollment, pki.RoleReplicaSigning), f.issueEnrolledKey(enrollment, pki.RoleReplicaSigning)
	install := f.signCommand(active, f.buildInstallKeys(active, standby))
	revocation := f.signTransaction(f.company.Operator, buildRevokeFingerprint(enrollment))

	// The command executes first, so its keys must end with the revocation.
	f.requireResult(wire.Code_CODE_OK, install)
	next := f.issueEnrolledKey(enrollment, pki.RoleReplicaSigning)
	nextInstall := f.signCommand(next, f.buildInstallKeys(next, f.issueEnrolledKey(enrollment, pki.RoleReplicaSigning)))
	f.requireResult(wire.Code_CODE_OK, revocation)
	channel := f.issueKey(4, pki.RoleReplicaChannel, "")
	require.ErrorIs(t, f.machine.CheckBinding(&membership.Binding{Member: 4, Channel: channel.Identity, Signing: active.Identity}), ErrRevoked)

	// This command was signed before the revocation, and executes after it.
	f.requireResult(wire.Code_CODE_NOT_ADMITTED, nextInstall)
}

// An issuer asks for the admission of a token's creator or of a login's certificate, and spends the token in the log.
func TestRemovalAndNewRootEndTokensAndLogins(t *testing.T) {
	for name, withdraw := range map[string]func(f *withdrawalFixture){
		"removed company": func(f *withdrawalFixture) { f.decide(buildRemoval("org5")) },
		"replaced root": func(f *withdrawalFixture) {
			f.Companies[4] = pkitest.NewCluster(pkitest.Options{MemberCount: 5, Seed: 1}).Companies[4]
			f.decide(buildRootReplacement(f.Companies[4].BuildEntry(f.now)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newWithdrawalFixture(t, "nothing")
			creator, login, issuer := f.company.Operator, f.holders[0], f.issueKey(4, pki.RoleIssuer, "")
			probeAdmission := func() (verdicts []bool) {
				for _, reader := range []pkitest.Key{issuer, f.issueKey(4, pki.RoleIssuer, "")} {
					for _, subject := range []pkitest.Key{creator, login} {
						result, _ := f.readAt(reader, &wire.Query{Kind: &wire.Query_Admission{Admission: &wire.AdmissionQuery{Subject: buildSubject(subject)}}}, mvcc.Latest)
						verdicts = append(verdicts, result.Code == wire.Code_CODE_OK)
					}
				}
				return append(verdicts, f.executeBlock(f.signTransaction(issuer, buildSpendToken(f.now.Add(time.Hour), 1)))[0].Code == wire.Code_CODE_OK)
			}
			require.NotContains(t, probeAdmission(), false)
			withdraw(f)
			require.NotContains(t, probeAdmission(), true)
		})
	}
}

func TestSpentTokenOutlastsRemovalAndReturn(t *testing.T) {
	f := newWithdrawalFixture(t, "nothing")
	expiry := f.now.Add(time.Hour)
	spendToken := func(keyByte byte) bool {
		return f.requireWrite(wire.Code_CODE_OK, f.issueKey(4, pki.RoleIssuer, ""), buildSpendToken(expiry, keyByte)).Operations[0].Version == 1
	}
	withdrawalEvents["removal and return"](f, func() { require.True(t, spendToken(1)) })
	require.False(t, spendToken(2))
	require.True(t, spendToken(1))
}

func TestNoEventReinstatesReplacedWrappingKey(t *testing.T) {
	for event, runEvent := range withdrawalEvents {
		t.Run(event, func(t *testing.T) {
			f := newWithdrawalFixture(t, event)
			buildPublish := func(key *wire.WrappingKey) *wire.Operation {
				return wrapPublish(&wire.PublishWrappingKeys{IssuerKey: key})
			}
			replaced := f.certifyWrappingKey(f.company, pki.RoleIssuer)
			f.requireWrite(wire.Code_CODE_OK, f.company.Operator, buildPublish(replaced))
			f.advanceTime(time.Minute)
			current := f.certifyWrappingKey(f.company, pki.RoleIssuer)
			runEvent(f, func() { f.requireWrite(wire.Code_CODE_OK, f.company.Operator, buildPublish(current)) })

			f.requireWrite(wire.Code_CODE_INVALID, f.company.Operator, buildPublish(replaced))
			actual := f.readAsOwner(&wire.Query{Kind: &wire.Query_WrappingKeys{WrappingKeys: &wire.WrappingKeysQuery{Company: "org5"}}}).WrappingKeys[0].Key
			require.True(t, current.EqualVT(actual))
		})
	}
}
