package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// revokeBothKeys returns the digest of the last barrier.
func (f *fixture) revokeBothKeys(member int) wire.Digest {
	for range 2 {
		f.requireResult(wire.Code_CODE_OK, f.signRevokeKey(f.owner, uint32(member), f.getKeys(member).ActiveKey))
	}
	return f.machine.GetHead().Digest
}

func (f *fixture) canVote(member int, key pkitest.Key) bool {
	signed := membership.SignedMessage{Member: uint32(member), Signature: membership.InterimSigner(key.Credential).Sign(nil)}
	return f.machine.GetHead().Epoch.VerifySignature(nil, signed) == nil
}

func TestRevokedLastKeyStopsVotingAtOnce(t *testing.T) {
	f := newFixture(t)
	company, barrier := f.Companies[1], f.revokeBothKeys(1)
	epoch := f.machine.GetHead().Epoch
	require.Error(t, epoch.VerifySignature(nil, membership.SignedMessage{Member: 1, Signature: company.StandbyKey.Signer.Sign(nil)}))
	require.False(t, epoch.IsVotingKey(1, company.StandbyKey.Identity))
	require.False(t, f.canVote(1, company.StandbyKey))
	require.False(t, f.canVote(1, f.issueSigningKey(1)))
	require.False(t, f.canVote(1, company.IssueInterimKey(wire.Digest{1}, f.buildEpochClaim(), f.now)))
	require.False(t, f.canVote(1, f.Companies[2].IssueInterimKey(barrier, f.buildEpochClaim(), f.now)))
	require.False(t, f.canVote(2, f.Companies[2].IssueInterimKey(barrier, f.buildEpochClaim(), f.now)))

	interim := company.IssueInterimKey(barrier, f.buildEpochClaim(), f.now)
	f.requireResult(wire.Code_CODE_OK, f.signRotation(2))
	require.True(t, f.canVote(1, interim), "another member's barrier does not end the key")
	f.requireResult(wire.Code_CODE_OK, f.signRotation(1))
	require.False(t, f.canVote(1, interim))
}

func TestRevokedInterimKeyNeitherVotesNorEntersTheLog(t *testing.T) {
	f := newFixture(t)
	barrier := f.revokeBothKeys(1)
	interim := f.Companies[1].IssueInterimKey(barrier, f.buildEpochClaim(), f.now)
	command := &wire.MembershipCommand{Kind: &wire.MembershipCommand_RevokeKey{RevokeKey: &wire.RevokeKey{Member: 1, BarrierDigest: barrier[:]}}}
	for range 2 {
		f.requireResult(wire.Code_CODE_OK, f.signCommand(f.owner, command))
		require.EqualValues(t, 3, f.machine.GetHead().Epoch.Number)
		require.False(t, f.canVote(1, interim))
	}
	fresh := f.issueSigningKey(1)
	f.executeBlock(f.signCommand(interim, f.buildInstallKeys(interim, fresh)))
	f.executeBlock(f.signCommand(fresh, f.buildInstallKeys(fresh, interim)))
	require.Empty(t, f.getKeys(1).ActiveKey)
	binding := &membership.Binding{Member: 1, Channel: f.issueKey(1, pki.RoleReplicaChannel, "").Identity, Signing: interim.Identity}
	require.ErrorIs(t, f.machine.CheckBinding(binding), ErrKeyRetired)
}

func TestRevokedOrExpiredAuthorityCertifiesNoInterimKey(t *testing.T) {
	f := newFixture(t)
	company, startTime := f.Companies[1], f.now
	issueAuthority := func(lifetime time.Duration) *pki.Authority {
		authority, err := company.Root.IssueAuthority(company.GenerateKey(), pki.NewValidity(f.now, lifetime, time.Minute))
		require.NoError(t, err)
		return authority
	}
	revoked, expired, current := issueAuthority(time.Hour), issueAuthority(time.Minute), issueAuthority(time.Hour)
	f.requireWrite(wire.Code_CODE_OK, company.Operator, buildRevokeFingerprint(pki.ComputeFingerprint(revoked.Certificate)))
	for index := range wire.MaxListedRevocationCount {
		revocation := buildRevokeFingerprint(wire.Digest{1, byte(index)})
		revocation.GetRevoke().IsLeaf = true
		f.requireWrite(wire.Code_CODE_OK, company.Operator, revocation)
	}
	f.now = f.now.Add(2 * time.Minute)
	barrier := f.revokeBothKeys(1)
	for _, company.Issuer = range []*pki.Authority{revoked, expired, current} {
		require.Equal(t, company.Issuer == current, f.canVote(1, company.IssueInterimKey(barrier, f.buildEpochClaim(), startTime)))
	}
}

// canRevokedAuthorityVote reports whether a revoked CA's interim key votes after an operator tried to unlist the CA.
func canRevokedAuthorityVote(t *testing.T, revision rules.Revision, isRevokedAsLeafFirst bool) bool {
	f := newFixture(t)
	f.rules = revision
	company := f.Companies[1]
	fingerprint := pki.ComputeFingerprint(company.Issuer.Certificate)
	pair, err := company.Root.IssueKeyPair(pki.RoleOperator, "other", company.GenerateKey(),
		pki.NewValidity(f.now, time.Hour, time.Minute))
	require.NoError(t, err)
	var operator pkitest.Key
	operator.Credential, err = membership.NewCredential(pair)
	require.NoError(t, err)
	revokeFingerprint := func(target wire.Digest, isLeaf bool, certificate []byte) {
		revocation := buildRevokeFingerprint(target)
		revocation.GetRevoke().IsLeaf, revocation.GetRevoke().Certificate = isLeaf, certificate
		f.requireWrite(wire.Code_CODE_OK, operator, revocation)
	}
	if isRevokedAsLeafFirst {
		revokeFingerprint(fingerprint, true, nil)
	}
	revokeFingerprint(fingerprint, false, company.Issuer.Certificate.Raw)
	for index := 0; index < wire.MaxListedRevocationCount && !isRevokedAsLeafFirst; index++ {
		f.advanceTime(time.Second)
		revokeFingerprint(wire.Digest{1, byte(index)}, false, company.Issuer.Certificate.Raw)
	}
	interim := company.IssueInterimKey(f.revokeBothKeys(1), f.buildEpochClaim(), f.now)
	return f.canVote(1, interim)
}

func TestStolenOperatorKeyCannotUnlistRevokedAuthorityUnderProtocolVersion1(t *testing.T) {
	canVote := canRevokedAuthorityVote(t, rules.Base, false)
	knownbugtest.ExpectFailure(t, `^Should be false`, func(t require.TestingT) { require.False(t, canVote) })
}

func TestStolenOperatorKeyCannotUnlistRevokedAuthority(t *testing.T) {
	for _, revision := range []rules.Revision{rules.Base, rules.Current} {
		for _, isRevokedAsLeafFirst := range []bool{false, true} {
			require.Equal(t, revision == rules.Base, canRevokedAuthorityVote(t, revision, isRevokedAsLeafFirst),
				"revision=%d isRevokedAsLeafFirst=%t", revision, isRevokedAsLeafFirst)
		}
	}
}

// A restore stores a revocation as the earlier rules did: without the mark of a verified CA.
func TestUnmarkedAuthorityStaysListedAfterTheSwitch(t *testing.T) {
	f := newFixture(t)
	company := f.Companies[1]
	authority, err := company.Root.IssueAuthority(company.GenerateKey(), pki.NewValidity(f.now, time.Hour, time.Minute))
	require.NoError(t, err)
	fingerprint := pki.ComputeFingerprint(authority.Certificate)
	f.rules = rules.Base
	f.requireWrite(wire.Code_CODE_OK, company.Operator, buildRevokeFingerprint(fingerprint))
	f.rules = rules.Current
	for index := range wire.MaxListedRevocationCount {
		f.requireWrite(wire.Code_CODE_OK, company.Operator, buildRevokeFingerprint(wire.Digest{1, byte(index)}))
	}
	company.Issuer = authority
	require.False(t, f.canVote(1, company.IssueInterimKey(f.revokeBothKeys(1), f.buildEpochClaim(), f.now)))
}

func TestMembersThatAwaitKeysCountAsVotersInSuspensions(t *testing.T) {
	f := newFixture(t)
	interim := f.Companies[1].IssueInterimKey(f.revokeBothKeys(1), f.buildEpochClaim(), f.now)
	f.revokeBothKeys(2)
	f.requireSuspend(wire.Code_CODE_OK, 1, &wire.Suspend{Member: 1})
	require.False(t, f.canVote(1, interim))
	f.requireSuspend(wire.Code_CODE_CONFLICT, 2, &wire.Suspend{Member: 2})
}
