package state

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/wire"
)

func wrapRepair(repair *wire.RepairWraps) *wire.Operation {
	repair.Namespace = testNamespace
	return &wire.Operation{Kind: &wire.Operation_RepairWraps{RepairWraps: repair}}
}

func buildOrg2Wraps(ciphertext string) []*wire.KeyWrap {
	return []*wire.KeyWrap{{DataKeyVersion: 1, Company: "org2", Ciphertext: []byte(ciphertext)}}
}

func (f *fixture) grantWithoutWraps() {
	grant := f.buildGrant("org2", org2Prefix, permissionRead)
	grant.GetSetGrant().Wraps = nil
	f.applyOperations(grant)
}

func (f *fixture) loadNamespaceRecord() *wire.NamespaceRecord {
	record, err := readLatest(f.machine, func(state *stateView) (*wire.NamespaceRecord, error) { return state.loadNamespace(testNamespace), nil })
	require.NoError(f, err)
	return record
}

func TestGrantWithoutWrapsIsIncompleteUntilOwnerCompletesIt(t *testing.T) {
	f := newFixture(t)
	f.grantWithoutWraps()
	require.True(t, f.readDataKeyStatus().IsStale)
	completion := wrapRepair(&wire.RepairWraps{CompletedCompanies: []string{"org2"}})
	f.requireWrite(wire.Code_CODE_OK, f.Companies[1].Operator, completion)
	require.Equal(t, []string{"org2"}, f.loadNamespaceRecord().IncompleteRecipients)
	f.applyOperations(completion)
	require.Empty(t, f.loadNamespaceRecord().IncompleteRecipients)

	f.applyOperations(buildRemoveGrant(org2Prefix))
	f.grantWithoutWraps()
	f.applyOperations(buildRemoveGrant(org2Prefix))
	require.Empty(t, f.loadNamespaceRecord().IncompleteRecipients)
}

func TestWrapsToReplacedWrappingKeyAreRefused(t *testing.T) {
	f := newFixture(t)
	f.grantWithoutWraps()
	repair := &wire.RepairWraps{Wraps: buildOrg2Wraps("wrap"), AccessVersion: f.loadNamespaceRecord().AccessVersion}
	f.requireWrite(wire.Code_CODE_OK, f.Companies[1].Operator, wrapPublish(&wire.PublishWrappingKeys{IssuerKey: f.certifyWrappingKey(f.Companies[1], pki.RoleIssuer)}))
	f.requireWrite(wire.Code_CODE_STALE_DATA_KEY, f.owner, wrapRepair(repair))
	repair.AccessVersion = f.loadNamespaceRecord().AccessVersion
	f.applyOperations(wrapRepair(repair))
}

func TestRepeatedFirstGrantKeepsUsageAndRepairs(t *testing.T) {
	f := newFixture(t)
	grant := f.buildGrant("org2", org2Prefix, permissionRead)
	f.applyOperations(grant, wrapRepair(&wire.RepairWraps{Wraps: buildOrg2Wraps("repair")}))
	expected := f.readQuota().ByteCount
	f.applyOperations(buildRemoveGrant(org2Prefix), grant)
	f.applyOperations(wrapRepair(&wire.RepairWraps{Wraps: grant.GetSetGrant().Wraps}))
	require.Equal(t, expected, f.readQuota().ByteCount)
	wraps := f.requireRead(wire.Code_CODE_OK, f.issueKey(1, pki.RoleIssuer, ""), buildWrapsQuery(f.issueKey(1, pki.RoleWorkload, "app"))).Wraps.Wraps
	require.Len(t, wraps, 2)
	require.Equal(t, "repair", string(wraps[1].Ciphertext))
}

func TestRepairIsAllowedAboveQuota(t *testing.T) {
	f := newGovernanceFixture(t, 4)
	f.grantWithoutWraps()
	f.decide(&wire.ClusterChange{Kind: &wire.ClusterChange_SetQuota{SetQuota: &wire.SetQuota{Company: "org1", Quota: &wire.Quota{MaxBytes: 1}}}})
	f.applyOperations(wrapRepair(&wire.RepairWraps{Wraps: buildOrg2Wraps(strings.Repeat("w", envelope.WrapSize))}))
	f.requireWrite(wire.Code_CODE_QUOTA_EXCEEDED, f.owner, wrapRepair(&wire.RepairWraps{Wraps: buildOrg2Wraps(strings.Repeat("w", wire.MaxWrapBytes))}))
}

func TestWriterReplacesOnlyDataKeyOfAnotherAuthor(t *testing.T) {
	f := newFixture(t)
	writer := f.issueKey(1, pki.RoleWorkload, "app")
	f.applyOperations(f.buildGrant("org2", writer.Identity.ID, permissionPut))
	f.installDataKey(writer, testNamespace)
	f.requireWrite(wire.Code_CODE_DENIED, writer, f.buildInstall(writer, testNamespace))
}
