package state

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// issueWithZeroNotBefore returns a leaf under the root whose NotBefore crypto/x509 would take for "now".
func issueWithZeroNotBefore(t *testing.T, company *pkitest.Company, role pki.Role, name string, notAfter time.Time) membership.Credential {
	signer := signature.NewEd25519Signer(company.GenerateKey())
	chain, err := company.Root.Issue(role, name, signer.GetPublicKey(), pki.Validity{NotAfter: notAfter})
	require.NoError(t, err)
	return membership.Credential{Signer: signer, Chain: chain}
}

func buildPublishIssuerKey(company *pkitest.Company, credential membership.Credential) *wire.Operation {
	key := envelope.SignWrappingKey(credential, company.IssuerWrappingKey.GetPublicKey())
	return wrapPublish(&wire.PublishWrappingKeys{IssuerKey: key})
}

func (f *fixture) signApprovalWith(company *pkitest.Company, credential membership.Credential, change *wire.ClusterChange) *operation.Request {
	encoded, body := wire.Encode(change), f.buildBody(company.Operator)
	approve := &wire.Approve{Change: encoded, Approval: f.Genesis.Epoch.SignApproval(f.Genesis.ClusterID, encoded, credential)}
	body.MembershipCommand = wire.Encode(&wire.MembershipCommand{Kind: &wire.MembershipCommand_Approve{Approve: approve}})
	return f.signBody(company.Operator, body)
}

// requireSameReplayLater runs writeLog at the wall clock's time, and replays its blocks two hours later.
func requireSameReplayLater(t *testing.T, writeLog func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := newEmptyFixture(t, pkitest.NewCluster(pkitest.Options{MemberCount: 7, Time: time.Now()}), mvcc.NewMemoryStore())
		var blocks []*operation.Block
		var expected [][][]byte
		f.observeBlock = func(block *operation.Block, execution *Execution, _ *mvcc.Snapshot) {
			blocks, expected = append(blocks, block), append(expected, execution.Results)
		}
		f.installDataKey(f.owner, testNamespace)
		writeLog(t, f)

		time.Sleep(2 * time.Hour)
		machine, err := Open(mvcc.NewMemoryStore(), f.Genesis)
		require.NoError(t, err)
		for index, block := range blocks {
			execution, _ := executeAndPersist(t, machine, block)
			require.Equal(t, expected[index], execution.Results, "sequence=%d", block.Sequence)
		}
		steps, err := machine.GetMemberListSteps(machine.GetHead().Epoch.Version)
		require.NoError(t, err)
		for _, step := range steps {
			_, err = f.Genesis.Epoch.VerifyStep(f.Genesis.ClusterID, step)
			require.NoError(t, err, "a client verifies the decided step")
		}
	})
}

func TestReplayKeepsWriteAfterWrappingKeyWithZeroNotBefore(t *testing.T) {
	requireSameReplayLater(t, func(t *testing.T, f *fixture) {
		grantee := f.Companies[1]
		f.applyOperations(f.buildGrant(grantee.Name, grantee.Operator.Identity.ID, permissionRead))
		f.requireWrite(wire.Code_CODE_OK, grantee.Operator, buildPublishIssuerKey(grantee, issueWithZeroNotBefore(t, grantee, pki.RoleIssuer, "", f.now.Add(time.Hour))))
		f.applyOperations(f.buildInstall(f.owner, testNamespace), wrapPut(&wire.Put{Key: testKey, Ciphertext: []byte("value"), DataKeyVersion: 2}))
	})
}

func TestReplayKeepsApprovalsWithZeroNotBefore(t *testing.T) {
	requireSameReplayLater(t, func(t *testing.T, f *fixture) {
		change := buildExpulsion("org7")
		signApproval := func(member int, lifetime time.Duration) *operation.Request {
			return f.signApprovalWith(f.Companies[member], issueWithZeroNotBefore(t, f.Companies[member], pki.RoleOperator, "admin", f.now.Add(lifetime)), change)
		}
		f.requireResult(wire.Code_CODE_INVALID, signApproval(0, -time.Second))
		for member := range 4 {
			f.requireResult(wire.Code_CODE_APPROVAL_PENDING, signApproval(member, time.Hour))
		}
		f.requireResult(wire.Code_CODE_OK, signApproval(4, time.Hour))
	})
}
