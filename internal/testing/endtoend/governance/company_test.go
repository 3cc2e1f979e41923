package governance_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func TestPowersOfCompanies(t *testing.T) {
	shared := endtoend.StartCluster(t, endtoend.Options{})
	for _, test := range []struct {
		name string
		run  func(c *cluster)
	}{
		{"two cannot change the member list", testMinorityProposal},
		{"two cannot halt the cluster by revoking keys", testMinorityRevocations},
		{"two cannot read another's secrets", testMinorityReads},
		{"q set a quota", testQuotaAndProtocolVersion},
		{"one replaces its issuer and operators", testIssuerReplacement},
		{"one admits and revokes an external CA", testExternalAuthority},
		{"one revokes renewals with their origin", testRenewalsEndWithTheirOrigin},
		{"one recovers from the loss of its issuer", testRecoveryKey},
	} {
		// The helpers of the shared cluster fail the parent test, so the steps are not subtests.
		t.Log(test.name)
		test.run(&cluster{Cluster: shared, t: t})
	}
}

func testMinorityProposal(c *cluster) {
	var result approval
	for _, member := range []int{5, 6, 5, 6, 6} {
		c.runJSON(member, &result, "member", "remove", "org1")
		require.False(c.t, result.IsDecided)
	}
	// More operators of the same company add nothing, and a workload has no vote.
	for _, name := range []string{"second", "third", "fourth"} {
		operator := c.createOperator(6, name)
		approved, err := operator.ApproveChange(endtoend.NewContext(c.t), client.NewExpulsionChange("org1"))
		require.NoError(c.t, err)
		require.EqualValues(c.t, 2, approved.Version)
	}
	_, err := c.enrollWorkload(4, "billing").ApproveChange(endtoend.NewContext(c.t), client.NewExpulsionChange("org1"))
	require.ErrorIs(c.t, err, client.ErrDenied)
	var proposals []client.Proposal
	c.runJSON(0, &proposals, "proposal", "list")
	require.Equal(c.t, []client.Proposal{{
		ID: result.ID, Description: "expel org1", Approvers: []string{"org6", "org7"},
		AffectedCompanies: []string{"org1"}, RequiredApprovalCount: 5,
	}}, proposals)

	c.requireExitStatus(exitNotFound, 0, "proposal", "withdraw", result.ID)
	c.RequireCommand(5, "proposal", "withdraw", result.ID)
	c.RequireCommand(6, "proposal", "withdraw", result.ID)
	c.requireExitStatus(exitNotFound, 0, "proposal", "approve", result.ID)
	c.requireExitStatus(exitUsage, 0, "member", "remove", "org9")
	c.requireExitStatus(exitUsage, 0, "member", "add", c.Companies[0].TrustPath)
	c.requireExitStatus(exitUsage, 0, "member", "add", c.getPath(1, provisioning.DescriptionFile))
	c.requireExitStatus(exitUsage, 0, "member", "set-address", "org2", "--client-address", "no port", "--peer-address", "127.0.0.1:1")
	require.Zero(c.t, c.getGovernance().MemberListVersion)
}

func (c *cluster) createOperator(member int, name string) *client.Session {
	path := filepath.Join(c.t.TempDir(), "operator.pem")
	c.RequireCommand(member, "company", "create-operator", name, "--root", c.getPath(member, provisioning.RootFile), "--output", path)
	credential, err := client.LoadCredential(path)
	require.NoError(c.t, err)
	return c.openCredentialSession(member, credential, c.loadTrust(member), client.Options{})
}

// testMinorityRevocations stops the issuers, so that no key is replaced before the revokers fall silent.
// The remaining quorum then needs two interim keys (M7).
func testMinorityRevocations(c *cluster) {
	victims, session := []int{1, 2}, c.OpenSession(0)
	c.KillIssuers(victims...)
	for _, member := range []int{5, 6} {
		revoker := c.OpenSession(member)
		for _, victim := range victims {
			_, err := revoker.RevokeMemberKey(endtoend.NewContext(c.t), c.Companies[victim].Name)
			require.NoError(c.t, err)
			approved, err := revoker.SuspendMember(endtoend.NewContext(c.t), c.Companies[victim].Name)
			require.NoError(c.t, err)
			require.False(c.t, approved.IsDecided)
		}
	}
	c.KillReplicas(5, 6)
	c.StartIssuers(victims...)
	saved := endtoend.PutValue(c.t, session, "org1/default/key", []byte("value"))
	endtoend.RequireValue(c.t, session, saved.Key, saved.Value)
	c.StartReplicas(5, 6)
	c.WaitUntilServing(endtoend.AllMembers...)
}

func testMinorityReads(c *cluster) {
	for _, member := range []int{5, 6} {
		c.requireExitStatus(exitDenied, member, "kv", "get", "org1/default/key")
		c.requireExitStatus(exitDenied, member, "namespace", "grant", "org1/default", c.Companies[member].Name)
		c.requireExitStatus(exitDenied, member, "company", "rewrap", "org1/default", "--recovery-key", c.getPath(member, provisioning.RecoveryKeyFile))
		c.requireExitStatus(exitUsage, member, "company", "publish-keys", c.getPath(0, provisioning.DescriptionFile))
		c.requireExitStatus(exitDenied, member, "company", "revoke-certificate", c.Companies[0].OperatorPath)
	}
	endtoend.RequireValue(c.t, c.OpenSession(0), "org1/default/key", []byte("value"))
}

func testQuotaAndProtocolVersion(c *cluster) {
	c.decide("proposal", "quota", "org4", "--max-keys", "3")
	var puts []client.Operation
	for _, name := range []string{"a", "b", "c", "d"} {
		puts = append(puts, client.NewPut("org4/default/"+name, []byte("value")))
	}
	_, err := c.OpenSession(3).Commit(endtoend.NewContext(c.t), puts...)
	require.ErrorIs(c.t, err, client.ErrQuotaExceeded)

	require.EqualValues(c.t, rules.MaxProtocolVersion, c.GetStatus().Members[0].MaxProtocolVersion)
	require.Contains(c.t, c.requireExitStatus(exitUsage, 0, "proposal", "protocol", "99"), "upgrade it first")
}

// testFailedReissueRevokesNothing publishes a copy of the description as an operator that the reissue does not replace.
func testFailedReissueRevokesNothing(c *cluster, member int) {
	t, company, rootPath := c.t, c.Companies[member], c.getPath(member, provisioning.RootFile)
	unwritablePath := c.getPath(member, provisioning.EnrollmentCertificateFile)
	require.NoError(t, os.Remove(unwritablePath))
	require.NoError(t, os.Mkdir(unwritablePath, 0o700))
	c.requireExitStatus(1, member, "company", "reissue", "--dir", company.Directory, "--root", rootPath)
	require.NoError(t, os.Remove(unwritablePath))

	directory := t.TempDir()
	credentialPath, configPath := filepath.Join(directory, "other.pem"), filepath.Join(directory, "client.toml")
	c.RequireCommand(member, "company", "create-operator", "other", "--root", rootPath, "--output", credentialPath)
	settings := fmt.Appendf(nil, "trust_file = %q\ncredential_file = %q\nissuer_address = %q\n",
		company.TrustPath, credentialPath, company.IssuerAddress)
	require.NoError(t, os.WriteFile(configPath, settings, 0o600))
	description, err := os.ReadFile(c.getPath(member, provisioning.DescriptionFile))
	require.NoError(t, err)
	copyPath := filepath.Join(directory, "copy.json")
	require.NoError(t, os.WriteFile(copyPath, description, 0o600))
	output := c.requireExitStatus(exitUsage, member, "company", "publish-keys", copyPath, "--config", configPath)
	require.Contains(t, output, "a failed reissue")
}

func testIssuerReplacement(c *cluster) {
	const member, key = 1, "org2/default/key"
	t, directory, rootPath := c.t, c.Companies[member].Directory, c.getPath(member, provisioning.RootFile)
	previousOperator, previousWorkload := c.OpenSession(member), c.enrollWorkload(member, "billing")
	_, err := previousOperator.Grant(endtoend.NewContext(t), "org2/default", client.Grant{Grantee: previousWorkload.GetID(), Permission: client.PermissionRead})
	require.NoError(t, err)
	endtoend.PutValue(t, previousOperator, key, []byte("before"))
	endtoend.RequireValue(t, previousWorkload, key, []byte("before"))

	testFailedReissueRevokesNothing(c, member)
	endtoend.RequireValue(t, previousWorkload, key, []byte("before"))

	c.RequireCommand(member, "company", "reissue", "--dir", directory, "--root", rootPath)
	c.RequireCommand(member, "company", "replace-wrapping-key", "--dir", directory, "--root", rootPath)
	c.restartCompany(member)
	c.RequireCommand(member, "company", "publish-keys", c.getPath(member, provisioning.DescriptionFile))
	c.requireExitStatus(exitDenied, member, "company", "revoke-certificate", rootPath)
	c.RequireCommand(member, "member", "rotate")

	requireDenied(t, previousOperator, key)
	requireDenied(t, previousWorkload, key)
	endtoend.RequireValue(t, c.enrollWorkload(member, "billing"), key, []byte("before"))
	endtoend.PutValue(t, c.OpenSession(member), key, []byte("after"))
	endtoend.RequireValue(t, c.OpenSession(member), key, []byte("after"))
	c.WaitUntilServing(member)

	operator := c.OpenSession(member)
	_, err = c.createOperator(member, "rescue").RevokeWorkload(endtoend.NewContext(t), operator.GetID())
	require.NoError(t, err)
	requireDenied(t, operator, key)
}

func testRecoveryKey(c *cluster) {
	const member, ownKey = 2, "org3/default/key"
	t, company, rootPath := c.t, c.Companies[member], c.getPath(member, provisioning.RootFile)
	endtoend.PutValue(t, c.OpenSession(member), ownKey, []byte("own"))
	_, err := c.OpenSession(0).CreateNamespace(endtoend.NewContext(t), "org1/shared", client.Grant{Grantee: "spiffe://org3.example/", Permission: client.PermissionRead})
	require.NoError(t, err)
	endtoend.PutValue(t, c.OpenSession(0), sharedKey, []byte("shared"))

	require.NoError(t, company.Issuer.Wipe())
	for _, name := range []string{provisioning.IssuerWrappingKeyFile, provisioning.IssuerAuthorityFile} {
		require.NoError(t, os.Remove(c.getPath(member, name)))
	}
	c.RequireCommand(member, "company", "reissue", "--dir", company.Directory, "--root", rootPath)
	c.RequireCommand(member, "company", "replace-wrapping-key", "--dir", company.Directory, "--root", rootPath)
	c.StartIssuers(member)
	c.restartCompany(member)
	c.RequireCommand(member, "company", "publish-keys", c.getPath(member, provisioning.DescriptionFile))
	for _, key := range []string{ownKey, sharedKey} {
		_, err = c.OpenSession(member).Get(endtoend.NewContext(t), key)
		require.ErrorIs(t, err, client.ErrDataKey)
	}

	require.Contains(t, c.requireExitStatus(1, member, "company", "rewrap", "--recovery-key", c.getPath(0, provisioning.RecoveryKeyFile)), "the recovery key does not open it")
	c.RequireCommand(member, "company", "rewrap", "--recovery-key", c.getPath(member, provisioning.RecoveryKeyFile))
	endtoend.RequireValue(t, c.OpenSession(member), ownKey, []byte("own"))
	c.requireExitStatus(3, 0, "company", "rewrap", "org1/missing")
	require.Regexp(t, `Rewrapped [1-9]\d* data keys despite this error`, c.requireExitStatus(1, 0, "company", "rewrap", "org1/default", "org1/shared", "org1/missing"))
	c.RequireCommand(0, "company", "rewrap", "org1/shared")
	endtoend.RequireValue(t, c.OpenSession(member), sharedKey, []byte("shared"))
}
