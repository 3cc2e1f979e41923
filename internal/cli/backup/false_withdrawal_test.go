package backup

import (
	"crypto/x509"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestApproverCannotRevokeIDOfServer(t *testing.T) {
	restore := newTestCluster(t).planEarlierSource(nil, nil)
	approveRevocation := func(role pki.Role) error {
		id := "spiffe://org1.example" + pki.BuildPath(role, "name")
		return restore.approvePlan(3, stateChanges(newRevocation(id)))
	}
	for _, role := range []pki.Role{pki.RoleReplicaSigning, pki.RoleReplicaChannel, pki.RoleReplicaEnrollment, pki.RoleIssuer, pki.RoleRecovery} {
		require.ErrorIs(t, approveRevocation(role), membership.ErrInvalidRestore, role)
	}
	require.NoError(t, approveRevocation(pki.RoleWorkload))
	require.NoError(t, approveRevocation(pki.RoleOperator))
}

// replaceWrappingKey returns the member's new description, and a revocation of its wrapping key.
func (c *testCluster) replaceWrappingKey(member int) (*wire.CompanyDescription, []*wire.TrustChange) {
	require.NoError(c, provisioning.ReplaceWrappingKey(c.getPath(member), c.getPath(member, provisioning.RootFile), c.now))
	description := c.loadDescription(c.getPath(member, provisioning.DescriptionFile))
	certificate, err := x509.ParseCertificate(description.Keys.IssuerWrappingKey.Chain.Certificates[0])
	require.NoError(c, err)
	fingerprint := pki.ComputeFingerprint(certificate)
	return description, []*wire.TrustChange{{
		Kind: wire.TrustKind_TRUST_KIND_REVOKED_CERTIFICATE, Basis: wire.TrustBasis_TRUST_BASIS_ATTESTED,
		Company: description.Member.Name, Fingerprint: fingerprint[:],
	}}
}

func TestFalseRevocationReinstatesNoReplacedWrappingKey(t *testing.T) {
	c := newTestCluster(t)
	description, revocations := c.replaceWrappingKey(1)
	restore := c.planEarlierSource(nil, []*operation.Request{c.signPublication(1, description)}).approveByMembers(0, 1, 2)
	require.NoError(t, restore.approvePlan(3, stateChanges(revocations...)))
	restore.inspectRestoredState(func(machine *state.Machine) { c.requireWrappingKeys(machine, description) })
}

func TestRestoreSkipsWrappingKeyThatItsOwnerRevokes(t *testing.T) {
	c := newTestCluster(t)
	published := c.loadDescription(c.getPath(1, provisioning.DescriptionFile))
	_, revocations := c.replaceWrappingKey(1)
	restore := c.planEarlierSource(nil, nil).approveByMembers(0, 2, 3)
	require.NoError(t, restore.approvePlan(1, stateChanges(revocations...)))
	restore.inspectRestoredState(func(machine *state.Machine) { c.requireWrappingKeys(machine, published) })
}

// A rule against false revocations must keep this one. Its owner's disk is lost, and its block and request are deleted.
func TestRestoreKeepsRevocationThatOnlyOneCheckpointHolds(t *testing.T) {
	c := newTestCluster(t)
	restore := c.planEarlierSource(nil, []*operation.Request{c.signRevocation(stalePrincipal)})
	checkpointPath := c.exportDisk(0, restore.plan.Sequence+1)
	require.NoError(t, os.RemoveAll(c.getPath(0, provisioning.ReplicaDataDirectory)))
	require.NoError(t, restore.approveByMembers(0, 1, 2).approvePlan(3, ApprovalOptions{KnownPaths: []string{checkpointPath}}))
	restore.inspectRestoredState(func(machine *state.Machine) { c.requireOnlyHold(machine, stalePrincipal) })
}
