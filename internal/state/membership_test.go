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

func (f *fixture) signCommand(signer pkitest.Key, command *wire.MembershipCommand) *operation.Request {
	body := f.buildBody(signer)
	body.MembershipCommand = wire.Encode(command)
	return f.signBody(signer, body)
}

func (f *fixture) issueSigningKey(member int) pkitest.Key {
	return f.issueKey(member, pki.RoleReplicaSigning, "")
}

func (f *fixture) getKeys(member int) *wire.MemberKeys { return f.machine.GetHead().Epoch.Keys[member] }

func (f *fixture) buildInstallKeys(active, standby pkitest.Key) *wire.MembershipCommand {
	return &wire.MembershipCommand{Kind: &wire.MembershipCommand_InstallKeys{InstallKeys: &wire.InstallKeys{
		Generation:        f.getKeys(active.Identity.Member).Generation,
		StandbyChain:      standby.Chain,
		MemberListVersion: f.getMembers().Version,
		StandbyProof: standby.Signer.Sign(
			operation.BuildStandbyProofBytes(f.Genesis.ClusterID, active.Identity.PublicKey)),
	}}}
}

func (f *fixture) signRotation(member int) *operation.Request {
	active := f.issueSigningKey(member)
	return f.signCommand(active, f.buildInstallKeys(active, f.issueSigningKey(member)))
}

func (f *fixture) signRevokeKey(signer pkitest.Key, member uint32, publicKey []byte) *operation.Request {
	return f.signCommand(signer, &wire.MembershipCommand{Kind: &wire.MembershipCommand_RevokeKey{RevokeKey: &wire.RevokeKey{Member: member, PublicKey: publicKey}}})
}

func (f *fixture) requireSuspend(expected wire.Code, company int, suspend *wire.Suspend) {
	f.Helper()
	f.requireResult(expected, f.signCommand(f.Companies[company].Operator, &wire.MembershipCommand{Kind: &wire.MembershipCommand_Suspend{Suspend: suspend}}))
}

func (f *fixture) requireRotationRequested(expected bool, member int) {
	f.Helper()
	isRequested, err := f.machine.IsRotationRequested(member)
	require.NoError(f, err)
	require.Equal(f, expected, isRequested)
}

func TestInstallKeysStartsOneEpochPerBlock(t *testing.T) {
	f := newFixture(t)
	rotate := &wire.MembershipCommand{Kind: &wire.MembershipCommand_RequestRotation{RequestRotation: &wire.RequestRotation{}}}
	f.requireResult(wire.Code_CODE_DENIED, f.signCommand(f.issueKey(0, pki.RoleWorkload, "app"), rotate))
	f.requireResult(wire.Code_CODE_OK, f.signCommand(f.owner, rotate))
	f.requireRotationRequested(true, 0)
	f.requireRotationRequested(false, 1)

	install := f.signRotation(0)
	results := f.executeBlock(install, f.signRotation(1), f.signRotation(0))
	require.Equal(t, []wire.Code{wire.Code_CODE_OK, wire.Code_CODE_OK, wire.Code_CODE_CONFLICT}, []wire.Code{results[0].Code, results[1].Code, results[2].Code})
	head := f.machine.GetHead()
	require.Equal(t, []uint64{0, 1, head.Sequence}, []uint64{head.BlockEpoch, head.Epoch.Number, head.Epoch.ParentSequence})
	require.Equal(t, install.Body.SignerKey, head.Epoch.GetActiveKey(0))
	f.requireRotationRequested(false, 0)

	f.requireAdmission(nil, install)
	require.Equal(t, results[0], f.requireResult(wire.Code_CODE_OK, install))
	require.Equal(t, uint64(1), f.machine.GetHead().Epoch.Number)

	first, err := f.machine.GetEpoch(0)
	require.NoError(t, err)
	require.Equal(t, head.Epoch.PreviousDigest, first.Digest)
	_, err = f.machine.GetEpoch(2)
	require.ErrorIs(t, err, ErrUnknownEpoch)
	record := f.readAsOwner(&wire.Query{Kind: &wire.Query_Epoch{Epoch: &wire.EpochQuery{Number: new(uint64(0)), IncludeCertificates: true}}}).Epoch
	require.Equal(t, first.Encoded, record.Epoch)
	require.Equal(t, f.Companies[0].ActiveKey.Chain.Certificates, record.Certificates[0].ActiveChain.Certificates)
}

func TestInstallKeysRefusesInvalidKeys(t *testing.T) {
	f := newFixture(t)
	active, revoked := f.issueSigningKey(0), f.issueSigningKey(0)
	f.applyOperations(buildRevokeFingerprint(revoked.Identity.Fingerprints[0]))
	withoutProof := f.issueSigningKey(0)
	withoutProof.Signer = active.Signer
	for _, standby := range []pkitest.Key{active, revoked, withoutProof, f.Companies[0].StandbyKey, f.issueSigningKey(1), f.issueKey(0, pki.RoleWorkload, "app")} {
		f.requireResult(wire.Code_CODE_INVALID, f.signCommand(active, f.buildInstallKeys(active, standby)))
	}
	used := f.Companies[0].StandbyKey
	f.requireUnrecorded(ErrNotAdmitted, wire.Code_CODE_NOT_ADMITTED, f.signCommand(used, f.buildInstallKeys(used, active)))
	f.requireUnrecorded(ErrNotAdmitted, wire.Code_CODE_NOT_ADMITTED, f.signRevokeKey(active, 1, f.getKeys(1).ActiveKey))
	f.requireResult(wire.Code_CODE_DENIED, f.signCommand(f.owner, f.buildInstallKeys(f.owner, active)))
	require.Zero(t, f.machine.GetHead().Epoch.Number)
}

func TestRevokeKeyPromotesStandbyAndRevision2DefersLastKey(t *testing.T) {
	f := newFixture(t)
	f.rules = rules.Revision2
	victim, channel := f.Companies[1], f.issueKey(1, pki.RoleReplicaChannel, "")
	checkBinding := func(signing pkitest.Key) error {
		return f.machine.CheckBinding(&membership.Binding{Member: 1, Channel: channel.Identity, Signing: signing.Identity})
	}
	activeKey, standbyKey := victim.ActiveKey.Identity.PublicKey, victim.StandbyKey.Identity.PublicKey
	f.requireResult(wire.Code_CODE_INVALID, f.signRevokeKey(f.owner, 4, activeKey))
	f.requireResult(wire.Code_CODE_NOT_FOUND, f.signRevokeKey(f.owner, 2, activeKey))
	for range 2 {
		f.requireResult(wire.Code_CODE_OK, f.signRevokeKey(f.owner, 1, activeKey))
		require.Equal(t, standbyKey, f.getKeys(1).ActiveKey)
	}
	require.ErrorIs(t, checkBinding(victim.ActiveKey), ErrKeyRetired)
	require.NoError(t, checkBinding(victim.StandbyKey))
	require.NoError(t, checkBinding(f.issueSigningKey(1)))

	f.requireResult(wire.Code_CODE_DEFERRED, f.signRevokeKey(f.owner, 1, standbyKey))
	require.Equal(t, uint64(1), f.machine.GetHead().Epoch.Number)
	f.requireRotationRequested(true, 1)
	f.requireResult(wire.Code_CODE_OK, f.signRotation(1))
	require.ErrorIs(t, checkBinding(victim.StandbyKey), ErrKeyRetired)

	execution, err := f.machine.Execute(f.buildBlock(f.signTransaction(victim.Operator, buildRevokeFingerprint(channel.Identity.Fingerprints[0]))))
	require.NoError(t, err)
	require.True(t, execution.HasAdmissionChanged)
	require.ErrorIs(t, checkBinding(f.issueSigningKey(1)), ErrRevoked)
}

func TestSuspensionByApproval(t *testing.T) {
	f := newFixture(t)
	suspend := &wire.Suspend{Member: 3}
	f.requireSuspend(wire.Code_CODE_APPROVAL_PENDING, 0, suspend)
	f.requireSuspend(wire.Code_CODE_APPROVAL_PENDING, 0, suspend)
	f.applyOperations(buildRevokeID(f.owner.Identity.ID))
	f.requireSuspend(wire.Code_CODE_APPROVAL_PENDING, 1, suspend)

	// The owner's own commands neither void the approvals nor lift their result.
	f.requireSuspend(wire.Code_CODE_OK, 3, suspend)
	f.requireSuspend(wire.Code_CODE_OK, 2, suspend)
	f.requireSuspend(wire.Code_CODE_OK, 3, &wire.Suspend{Member: 3, IsLift: true})
	require.True(t, f.getKeys(3).IsSuspended)
	require.Empty(t, f.getKeys(3).ActiveKey)
	f.requireResult(wire.Code_CODE_DENIED, f.signRotation(3))
	state := f.requireRead(wire.Code_CODE_OK, f.Companies[1].Operator, &wire.Query{Kind: &wire.Query_Membership{}}).Membership
	require.Equal(t, uint64(1), state.DecisionCounter)
	require.True(t, state.Members[3].IsSuspendedByApproval)

	f.requireSuspend(wire.Code_CODE_CONFLICT, 1, &wire.Suspend{Member: 3, IsLift: true})
	lift := &wire.Suspend{Member: 3, IsLift: true, DecisionCounter: 1}
	f.requireSuspend(wire.Code_CODE_APPROVAL_PENDING, 1, lift)
	f.requireSuspend(wire.Code_CODE_OK, 2, lift)

	f.requireSuspend(wire.Code_CODE_CONFLICT, 2, &wire.Suspend{Member: 2})
	f.requireResult(wire.Code_CODE_OK, f.signRotation(3))
	f.requireSuspend(wire.Code_CODE_OK, 2, &wire.Suspend{Member: 2})
}

func TestEpochChangesAreRateLimited(t *testing.T) {
	f := newEmptyFixture(t, pkitest.NewCluster(pkitest.Options{Parameters: membership.NewParameters(2 * time.Second)}), mvcc.NewMemoryStore())
	for range epochChangeBurst {
		f.requireResult(wire.Code_CODE_OK, f.signRotation(0))
	}
	f.requireResult(wire.Code_CODE_RATE_LIMITED, f.signRotation(0))
	f.requireResult(wire.Code_CODE_RATE_LIMITED, f.signRevokeKey(f.owner, 1, f.getKeys(1).ActiveKey))

	f.requireResult(wire.Code_CODE_OK, f.signRevokeKey(f.Companies[1].Operator, 0, f.getKeys(0).ActiveKey))
	f.requireResult(wire.Code_CODE_OK, f.signRotation(0))
	for range 8 {
		f.now = f.now.Add(250 * time.Millisecond)
		f.requireResult(wire.Code_CODE_OK, f.signRotation(0))
	}
}
