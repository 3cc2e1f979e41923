package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// newOriginalFixture also returns an operator of org2 that only the original rules admit.
func newOriginalFixture(t *testing.T) (*fixture, pkitest.Key) {
	f := newEmptyFixture(t, pkitest.NewCluster(pkitest.Options{MemberCount: 5}), mvcc.NewMemoryStore())
	f.rules = rules.Revision0
	return f, f.Companies[1].GetExternalRoot().CreateAuthority("external", f.Companies[1].GenerateKey()).Issue(pki.RoleOperator, "alice")
}

func TestUpgradeForgetsOperatorOfExternalAuthority(t *testing.T) {
	f, external := newOriginalFixture(t)
	f.requireWrite(wire.Code_CODE_OK, external, buildCreateNamespace("org2/before"))
	f.rules = rules.Current
	request := f.signVariant(external, f.signTransaction(external, buildCreateNamespace("org2/after")), func(body *wire.RequestBody) { body.SignerChain = nil })
	f.requireResult(wire.Code_CODE_NOT_ADMITTED, request)
}

func TestStepAfterUpgradeHoldsOnlyApprovalsThatClientsVerify(t *testing.T) {
	f, external := newOriginalFixture(t)
	removal := buildRemoval("org5")
	for _, operator := range []pkitest.Key{external, f.Companies[2].Operator, f.Companies[3].Operator} {
		f.requireApproval(wire.Code_CODE_APPROVAL_PENDING, operator, removal)
	}
	f.rules = rules.Current
	for _, operator := range []pkitest.Key{f.owner, f.Companies[1].Operator} {
		if f.getMembers().Version == 0 {
			f.executeBlock(f.signCommand(operator, f.buildApproval(operator, removal)))
		}
	}
	steps, err := f.machine.GetMemberListSteps(1)
	require.NoError(t, err)
	_, err = f.Genesis.Epoch.VerifyStep(f.Genesis.ClusterID, steps[0])
	require.NoError(t, err)
}

func TestUpgradeListsIdentitiesThatWroteUnderOriginalRules(t *testing.T) {
	f, _ := newOriginalFixture(t)
	app := f.issueKey(0, pki.RoleWorkload, "app")
	f.requireWrite(wire.Code_CODE_DENIED, app, buildDelete(testKey))
	f.rules = rules.Current
	f.executeBlock()
	workloads := f.readAsOwner(buildWorkloadsQuery("spiffe://org1.example/", "")).Workloads
	require.Len(t, workloads, 1)
	require.Equal(t, app.Identity.ID, workloads[0].Id)
}
